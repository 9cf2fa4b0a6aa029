# An unanswered write can land after a snapshot that lacks it

## How it showed

In the check of the promises, a guest's connections ended while writes waited for a quorum. It reconnected and did not repeat them. Its gateway was then cut off, and a snapshot was taken.
The snapshot had the older data, and reads of the disk afterwards had those writes. Without the snapshot the record is consistent: nothing landed on newer data, and no acknowledged write was lost.

## Cause

A request that has started runs to its end, also after its connection has ended. Later reads and writes queue behind it. A snapshot that is taken while the gateway is reported gone does not, and the gateway
then retries the write in the next generation. [Hanging up on a superseded connection](superseded-connection-waits-for-a-stalled-slot.md) without waiting for its stalled requests makes that likelier for clients with several connections.

## Fix

When a gateway's view shows that the disk has been sealed, each connection that may have been given up writes no more. Its unanswered writes get no answer, and it is hung up on, so a client that is still there repeats them.

| A connection | may have been given up if |
| --- | --- |
| over TCP, through a proxy or with a name | it has ended, or a newer one has been opened, or the gateway has missed the snapshot |
| of any other client, whose close always arrives | it has ended, or a newer one has been opened and the gateway has missed the snapshot |

After a missed snapshot such a write may be an orphan on one replica. But the disk became unclean when the gateway lost it, and was checked before the snapshot, so both agree on it.

Giving up such writes at every new generation was rejected: a client may send writes and close, and those should land.

## A close that is still in the network

A review of the proof below named a case that it does not cover. A direct client closes its socket before the snapshot, and its write arrives after that, ahead of the close.

A closed socket answers any data with a reset, but a keepalive only with an acknowledgement. An NBD server may send no data of its own. It can, however, send the first byte of a reply that it owes.
So over TCP, the first write after a snapshot or a drain is held until that byte has been acknowledged. The reply that follows is structured if the client allows that, since the result is not known yet.
An urgent byte would need no help from the protocol, but a firewall that clears the flag would put it into the stream, so that was not tried.

An independent test passed that probe in two ways. A byte that could not leave the host counted as acknowledged, which was meant only for a closed window. And a write that was held across a second snapshot was not probed again.
Both are mended, and the test below has only the first. A magic number has four bytes, so a fifth snapshot with no reply in between gets no probe. The gateway then hangs up.

With libnbd on the loopback interface, the first write after a snapshot took 43 to 50 ms in 16 trials.
That write, and the requests behind it, wait for a round trip and for the client's delayed acknowledgement. If the client sends it and closes without waiting, it is dropped. Each request tests one more boolean.

## Where no probe can vouch

A review noted that cf3d4ccb, below, had been dropped only for its cost. It is back for a peer that has read ahead on the Unix socket, and so is a proxy that copies bytes. The gateway hangs up at its first write after a snapshot.
QEMU with a `reconnect-delay` repeats that write. A client that cannot reconnect gets an error, as an independent test showed with fio behind socat.

The rest of that attempt stays out, since it breaks two promises for direct clients with a name or a token: that a snapshot "can be taken while the guest runs", and that a live migration causes no error. Every platform uses tokens, and libvirt before 9.2 does not reconnect.

`a_write_that_a_proxy_delivers_after_a_snapshot_lands_only_if_its_client_repeats_it` and `a_write_that_has_waited_through_five_snapshots_does_not_land_unprobed` failed without this.

## What remains

No rule is right in both of these runs. Each has one relayed client with one connection, and a gateway that is well:

1. The client sends a write, which a proxy holds up. The client gives the connection up and does not reconnect. A snapshot is taken. The proxy then delivers the write, and keeps the close back. The write must not land.
2. A snapshot is taken. The client then sends the same write. It must land, and be answered.

The gateway gets the same bytes at the same times in both, for as long as the proxy likes, and no other process has any contact with the client. So it can only treat both alike:

- **Wait for a close.** In the second run none comes, so any limit on the wait is too short for the first.
- **Ask whether the client is there.** An NBD server can ask nothing. What TCP can ask, the proxy answers. Without a proxy, the probe finds a client that has closed its socket, but not one that has only stopped waiting, and the gateway cannot know that there is no proxy.
- **Hang up after every snapshot.** That is safe, and gives an error in the second run to a client that does not reconnect, with no fault at all. The first run harms only such clients, since one that reconnects is covered above.

That last cure was built in cf3d4ccb, for snapshots and for a destination's reads, and taken out again. It cured the story of the late write.
But on a healthy cluster, libnbd's first write after a snapshot then failed in 5 of 5 trials with a name, and 5 of 5 with a token. A migration's source with a token was hung up on once its standby had read.
libvirt before 9.2 does not reconnect either, so each nightly snapshot would pause its guests. That is worse than the bug, in which nobody was ever told that the write had or had not happened.

The pair needs no proxy. With a delay in the network, and a client that stops waiting but keeps its socket, the gateway again gets the same packets at the same times.

The same pair exists with a read at a migration's destination in place of the snapshot.

For a first write that waits at a destination, the source reads the block meanwhile, and the client has either ended unseen or still waits. Again nothing differs for any process until the write is decided.
Moving the disk and then hanging up would be safe, and would give an error to every relayed client that migrates and does not reconnect.

In each case the write was never answered, and lands on nothing newer.

## Cost

The hang-ups in the table. A client that does not reconnect gets an error from them. Writes that a client has sent before it closed, and has not waited for, are dropped if a snapshot comes first.

## Test

The stories in `missed_snapshots.rs`, with five mutants, and *cluster* `a_write_whose_client_closed_before_a_snapshot_does_not_land_after_it_though_the_close_was_lost`. `an_unanswered_write_that_the_network_delivers_after_a_snapshot_lands_while_its_attachment_lasts` and `the_unanswered_first_write_of_a_guest_over_tcp_that_has_ended_unseen_lands_after_the_source_has_read` are expected to fail.

## Attack

Someone who had not written the first fix found four ways round it. That fix acted only on a missed snapshot, and only on writes that had arrived. Each now has a story, which fails without its cure:

- A write that was held back for an ordinary snapshot landed after it, although its connection had ended. So would one that waited for the disk's limit.
- A replaced connection's write that arrived only after the snapshot landed, and a successor that had closed again did not count.
- The gateway looked for the disk's last snapshot, and so missed one that had been taken, exported and removed while it was cut off. It now goes by the top layer.
- Over TCP, a write landed after a missed snapshot if no close had arrived. That had been left for the sake of clients that do not reconnect. But a right answer comes first, and direct clients need not pay for it.

The first fix's reasoning about orphans held. The attacker wrote these cures.

A third person read those cures against each stage of the attachment, and found no way round them. A gateway that has lost its attachment still knows its last generation, so it sees a seal in whichever view that comes.
No test needed the exemption for connections that are admitted after the seal. It matters only if one view shows both, which now has a story and a mutant.

## Check of the proof

An independent review (model-labelled, by reading) has checked the proof, and it holds behind a proxy, and for a client that has only stopped waiting. It did not cover a direct client over TCP that has closed its socket, which the probe now finds.
