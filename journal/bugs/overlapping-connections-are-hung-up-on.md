# A client that overwrites its own data over several connections is hung up on

## How it showed

In the check of the promises, one process wrote a disk at random places through 64 connections on the Unix socket, one request at a time. The first write that overlapped
another connection's failed with `ENOTCONN`. Promise V17 says that up to 64 connections all see each other's writes, and at `cdf07e0` they did.

The same check's `full_stores` often reports V32 as broken for this reason, which has nothing to do with space. Its guests write over one to three connections, and it counts an overwrite that meets a hang-up as failed, although the guest repeats it.
With seeds 8301 to 8306 five runs failed so, each on a write that was lost with its connection, and none on `ENOSPC`. With one connection for each guest and nothing else changed, all six held.

## Cause

It is the price of [the rule that keeps a dead connection's write from landing late](late-write-through-a-proxy.md).

## What was tried

No rule can be safe and let this client through. Take one process with two connections, A and B, both open and idle. A write on B is answered, and then a write of the same block arrives on A.

- In one run the process is the client, and has sent the second write after the first was answered. It must land.
- In the other it is a proxy, and had that write from its client before the client gave A up and went on over B. It must not land.

The bytes, their order and their times can be the same. So can all that the kernel shows: the peer is the same process, it has not closed A, and A's queue was empty when B's write was answered, since the late write was in the proxy's memory.
NBD gives a server no message that only the real client could answer. The tests have both runs: `connections_of_one_client_overwrite_each_other_s_data_and_stay_open`, and the second round of
`a_write_that_a_proxy_delivers_late_never_lands_on_newer_data` or, with the connections in this order, `a_late_write_never_lands_on_newer_data_after_a_failover_*`. Each exemption therefore lets a late write through:

- **Connections whose peer has not closed, or whose write was not yet queued.** Both hold for the proxy.
- **Connections that were all opened before any made a request.** That lets a first write through that a relay has held up, and one from before a failover.
- **Writes that are no exact repeat of another connection's.** A guest that has crashed, or was given an error, repeats nothing.
- **Processes that do not look like relays.** The gateway [looks for that](replaced-guest-writes-over-tcp-or-a-proxy.md), but a tunnel that accepts no connection passes, as a test shows. The sign is good enough to add caution, and not to lift it.
- **Processes that are known not to be relays.** Only the operator knows that, and says so in `[nbd] shared_writers`. With the checker's program named there, the same check passed.

The old bug overwrote acknowledged data, so its fix stays, and writers are not offered several connections.

## Cost

None.

## Test

`connections_of_one_client_overwrite_each_other_s_data_and_stay_open`, which is expected to fail.

## Attack

Someone else looked for a class of processes that are provably no relay, whose connections could be exempt while they are open and read up to date. There is none that the gateway can recognise:

- A relay can get its client's bytes through a pipe, a file or shared memory. The checker's own process has pipes, as does almost any program.
- The kernel names the process that connected, and not the one that writes. A socket can be handed on, as `nbd-client` hands its own to Linux's driver, which fails over between them.
- The packaged gateway cannot look into other users' processes at all.

So the exemption would rest on a guess, and a wrong guess overwrites acknowledged data. The same rule also [hung up on a successor](successor-is-hung-up-on.md).
