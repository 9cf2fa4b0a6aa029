# A given-up write landed after a reader's read, or after a snapshot and a reconnection

## How it showed

Outside testing held a write back in a proxy, while its client closed that connection and reconnected. A reader with a read-only token then saw the block change between two reads. In a second script the write landed after a snapshot, if the client had reconnected only after that snapshot.

## Cause

Three kinds of read had three rules. A drain set a flag, and each later write asked whether its connection may have been given up. A seal asked that only once. A reader's read, and a standby's on the writer's own host, asked nothing.

## Fix

All four are now *outside reads*. Each sets the one flag on the earlier writing connections, and each write asks anew.

| Other cure | Why not |
| --- | --- |
| Add a reader's bytes to those that the writer may no longer write. | A sound writer would be hung up on whenever it wrote what the reader had read. |
| Probe a TCP connection after each reader's read, as after a snapshot. | Each write beside a busy reader would wait for a round trip, and a write has only five probes before a hang-up. |

Both were only reasoned through.

## Cost

After an outside read, a connection with a token or name is hung up on at its next write if its client has ever opened a newer one. Writes that are unread when a connection ends are dropped unanswered.
That would have hit a listed program that sends its last writes, shuts its half of the socket and awaits the answers. So for a process that the gateway sees, only a full close counts.

## Tests

The stories in `given_up_writes.rs` try each kind of read in every order with a reconnection and a succession. Before the fix they failed for both scripts' cases, and also for the standby on its writer's host, which nobody had tried.
The seeds' VMs now check the same rule. That check found nothing in 1,036 seeds of the old code at first, because a simulated VM repeats its writes, and the rule for overwritten bytes then drops the late ones. So a late write now also goes to a block that nobody repeats. Whether the seeds now find these bugs by themselves has not been tried.
