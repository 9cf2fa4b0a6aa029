# A migration's destination that was cut off for longer than its hold was barred, and rightly so

## How it showed

Once, in [the check of the promises](../promise-checks.md): `mix_with_moves` with loss of power, seed 7401. The destination was cut off for 7 s, with a hold of 2 s, while its first write waited for the switch-over.
When it returned it was barred, and the write and all later requests failed. No read was wrong.

## Cause

The source's guest closed the disk and opened it anew. The restarts of its gateway had no part in it. The run's record shows this:

| Seconds | What happened | Shown by |
| --- | --- | --- |
| 68.2 | The destination is cut off, until 75.3. Its write begins at 68.7, so the cluster never hears of it. | the log of faults; the requests |
| 68.3 to 68.7 | The source's guest has reconnected after a restart of its gateway, and reads. It then stays idle. | the requests |
| 71.0 | The checker draws a fault, with two others in force where it allows three, and logs none. Its only fault that is not logged has a guest close a connection and open another. | the log of faults; the checker's code |
| 71.6 and 72.1 | The source's gateway refuses one connection each time, because the destination holds the disk. That refusal is given only to a host with no claim, and nothing but a client's close releases one. The gateway has hung up on no client of this disk since its start. | the source's log |
| about 72.5 | The refusals end, a lease and a hold after the cut. The new connection takes the disk, which bars the destination. | the source's log |
| 74.4 | The source's gateway is killed again, after the bar. | the log of faults |

## Fix

None is right. Take a second run, in which the destination's host dies at 68.2, and the program at the source ends its guest and starts another. Until 75.3 every process that can reach a voter sees the same in both.
The second needs the disk opened once the hold is over, and needs the old guest barred should it ever return. That is [what the hold is for](../../docs/ownership.md).

Nor can a close by a running process count as a lost connection. Programs that serve one guest after another close like that, and would keep their disks for ever.

So the checker was wrong to expect service for a guest whose disk another client opened after its hold.

## Cost

None.

## Test

*sim* `a_destination_that_was_cut_off_loses_its_disk_to_a_client_that_closes_it_at_the_source_and_opens_it_anew` stages the run.
`a_destination_that_was_cut_off_keeps_its_disk_however_the_source_s_idle_guest_loses_its_connection` stages it without the close, with two restarts or a broken connection, and the write succeeds.

## Attack

A sceptic went through the record and the checker's code again, and agrees.

- The checker does not log the close. But [a replay of its random draws](../promise-checks.md#two-failures-that-the-checker-caused) shows it, for that very guest, which had one connection.
- It was the client that dropped its socket, on the gateway's own host and with no `NBD_CMD_DISC`. The checker ends its guests for good in just the same way, from the same process, and expects their disks to be free. So no rule can hold the disk for one and not the other.
- A connection that the gateway or the network ends is another matter, and the second story covers it.
