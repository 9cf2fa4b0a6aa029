# Credentials

Joining has to be one command, a hypervisor host must not be able to harm the cluster's shape, and a stolen key must be
removable while disks are served. [docs/security.md](../docs/security.md) says what came of it. This is why.

## Who keeps the authority's key

| Option | Against it |
| --- | --- |
| Every node, since any node can do anything else | Revoking a stolen node would mean nothing: the thief signs a new credential. |
| Only the admin, with a token that is itself a short-lived signing key | The chain expires with the token. Judging it by the date of issue trusts a date that the bearer writes. |
| The first node, and any other that the operator gives it to | While those are down, no host can join or renew. |

We chose the last. It bends the rule that all nodes are alike, but only for joining and renewing, and no I/O depends on
those. For the same reason credentials last five years and do not renew themselves. With short ones, losing that node
would be harmless on the day, and stop every disk months later.

## Tokens are not stored

A token is its terms and an HMAC under a key derived from the authority's. So making one needs no quorum, and no secret
enters the event log, which every gateway reads. The price is that a token cannot be limited to one use.
At first it could not be withdrawn either. That needs no list of tokens, though: each has a serial that follows the clock,
so the state keeps the ranges that were withdrawn, and "all until now" is one range.

## Revoking by serial was wrong

The first design kept a set of revoked serial numbers. Renewal defeats that: a thief renews once, and holds a serial that
the operator has never seen. Nor does an operator know the serial on a stolen machine.

Now a serial is the time at which the holder's token was made, renewal keeps it, and the state has one number for each
revoked name: all serials up to here. That covers renewals and tokens that are still about. It still allows a change of key
with no downtime, because a new token gives a later serial. The test changes the keys of three nodes and a gateway under
checked load, and sees no error and no new epoch.

## Strangers never reach a thread that serves I/O

Each lane's thread could have run its own handshakes, with the code that dialing needs anyway. But then anybody could
spend the data thread's time at a quarter of a millisecond a connection. So the main thread finishes every handshake, and
hands on only connections that have proved their role.

A plain cap on open handshakes would let whoever fills it keep everybody else out. Instead, the address that has the most
loses its oldest. With two addresses sending 4,900 valid hellos a second and then stalling, 100 of 100 admin requests from
a third got through, the slowest in 320 ms (36 ms without the flood, on a busy machine). The node's peak memory went from
14 to 32 MiB.

## What the hostile tests found

- **Limits on frames and sockets did not bound memory.** A read of 1 MiB takes a few dozen bytes to ask for, so one batch
  of 2,000 grew a node to 883 MiB before any reply had reached the link's bounded queue. The replica now counts what it has
  given its store, and refuses above 96 MiB; gateways retry.
- **A refused client was often not told why.** In TLS 1.3 it sends its request before the server has judged it. Closing on
  those unread bytes resets the connection, and 135 of 300 attempts with a revoked credential reported a broken pipe. A test
  that failed once in a while led to this. The listener now reads on until the client hangs up.
- **Roles were checked by the kind of event alone**, so any gateway could declare another's disk drained or swept, which
  would have voided R8. Seats now check who holds that generation. This one we found while writing down the limits.
