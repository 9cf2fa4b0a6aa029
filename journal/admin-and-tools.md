# The admin crates, and what ships

*5 January 2027.*

## The problem

The admin API's types, client and server were one crate. A control plane that wanted the client also linked the daemon, the store and Raft.
In the other direction, the product depended on its own test tools: import and backup took their NBD client from the load tester, and the
`paddock` binary held the benchmarks, with a Ceph launcher and a plotting library. Three scripts in Python and shell drove those benchmarks, and none had a test.

## The API

Cargo features on one crate would have been the smaller change. But Cargo unifies features over a workspace, so no ordinary build would notice the
client reaching into the daemon. Separate crates make that a compile error: `admin-types`, `admin-client` and `admin-server`.

- The server cannot implement conversions from the daemon's errors for `Problem`, since it owns neither type. Its handlers return a wrapper, `ApiError`.
- The web page is served by nodes and by the relay on an admin's machine, so it is a fourth crate. The relay is given a closure that fetches its data,
  and so the server does not link the client.
- The client needed one function of the daemon's, to replace a file durably. That is now `runtime/durable`, which depends on nothing.

## The NBD client and sizes

Both moved to `runtime/`, and `tools/load` borrows them. The NBD client still shares no code with `core/nbd`, the server's side, so a misreading of the protocol
in one is not hidden by the same mistake in the other. The configuration file had a size parser of its own, and now uses the command line's.

## The benchmarks

They are a program, `paddock-bench`, which measures the `paddock` in its own folder unless it is given another. The scripts became its commands `suite`, `host` and `summary`.

- `tools/audit/host.sh` also sets hosts up, and was not merged into `paddock-bench host`. The audit is worth having because it shares no code with the rest,
  and the two have little in common but the calls of `paddock init` and `paddock join`.
- The benchmarks' tests stay among the cluster tests, where they take turns for the machine and are cleaned up after. Cargo builds only a package's own programs for its
  tests, so they run `cargo build` for this one. Looking for it beside `paddock` would have tested a stale build without saying so.
- `summary` reads epochs from the nodes' logs, so it breaks when a log line is reworded. A test now runs the steps for three hosts on loopback, and reads their summary.
- The benchmarks read today's names of JSON fields and metrics. A build from before the renaming has to be measured with its own `paddock bench`.
