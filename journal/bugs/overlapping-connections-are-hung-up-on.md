# A client that overwrites its own data over several connections is hung up on

## How it showed

In the check of the promises, one process wrote a disk at random places through 64 connections on the Unix socket, one request at a time. The first write that overlapped
another connection's failed with `ENOTCONN`. Promise V17 says that up to 64 connections all see each other's writes, and at `cdf07e0` they did.

## Cause

It is the price of [the rule that keeps a dead connection's write from landing late](late-write-through-a-proxy.md).

## What was tried

No fix was built, because none is safe. A relay on the Unix socket that delivers a write late sends the same bytes, from one process and in the same order, as a client that
writes through its connections in turn: compare the test below with `a_write_that_a_proxy_delivers_late_never_lands_on_newer_data`. Three exemptions were worked through:

- **Connections that were all opened before any made a request.** That lets a first write through that a relay has held up, and one from before a failover.
- **Writes that are no exact repeat of another connection's.** A guest that has crashed, or was given an error, repeats nothing.
- **Processes that are known not to be relays.** Only the operator knows that, and says so in `[nbd] shared_writers`. With the checker's program named there, the same check passed.

## Cost

None.

## Test

`connections_of_one_client_overwrite_each_other_s_data_and_stay_open`, which is expected to fail.
