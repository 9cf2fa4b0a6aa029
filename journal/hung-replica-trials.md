# Waits beside a hung replica

Of a million fresh seeds at `e98529f`, fifteen failed with "I/O waited for a node to be reported gone". None gave a wrong
answer. They have four causes. One is fixed, and no check was changed, so the other seeds may still fail.

## An owner and a caretaker replaced each other for ever (fixed)

Seeds 100720364 and 100457922. A node was reported gone just as its replica hung, so it could not return, but its gateway
still served a guest. A snapshot was pending, so a caretaker adopted the disk. The owner attached again, and the caretaker
adopted again, every few milliseconds: over 4,000 log entries in 30 s. The guest's request never ended.

- **The owner waits for the caretaker to finish.** This was tried first, and both seeds still failed. The caretaker's sweep
  must hear every replica, including the hung one, so the guest waited just as long.
- **The caretaker backs off** for four leases after the owner has taken the disk back. This was chosen, and both seeds pass.
  It cannot stay away for good: if the owner then dies, no second report says so, and the snapshot would stay pending.

While the owner stays reported gone, each new adoption restarts the sweep. A sweep that takes over four leases therefore
ends only when the owner is live again or dead, and the snapshot waits for that. The guest does not.

## Requests wait behind one that waits for verification (not fixed)

After a blackout, a read of a slot with an unverified copy waits for that copy's verifier, as promise 7 says. In eleven seeds the
verifier was the hung replica. The check excuses requests that touch such a slot, but the same disk also had requests for other
slots, which the gateway had not started:

| They waited | Seeds | Evidence |
| --- | --- | --- |
| In the scheduler, because the stalled requests filled the disk's window | 100925020, 100458705, 100360717, 100674099, 100576420, 100449423 | The gateway's state showed 1 to 8 waiting jobs. The window was 2 or 4, where the default is 8 with a spare of 1,024. |
| For a drain, which waits for the stalled request | 100347213, 100686117, 100006334 | The attachment was `Draining`, with deferred requests. |
| Probably in the scheduler | 100359773, 100171227 | The same pattern of requests and a window of 2, but the gateway's state was not inspected. The back-off changes these runs so that they pass, which is no fix. |

So a wait for one slot can spread to its whole disk. The drain does so at any tuning. Either the gateway should let other slots'
requests pass, or the promise should state this and the check should excuse exactly the requests that are queued behind an excused
one. Excusing the whole disk would hide real stalls.

## A slow write that never stood still (the check's deadline, not changed)

Seed 100726847. The scheduler cut large writes into slices of one block, and the drive took 12.5 ms for each. The trace shows 120 blocks
written every 1.6 s until the 60 leases were over. The trial with a paused node allows for the seed's bounds (`time_to_serve`), and the trial with a hung
replica does not.

## A second replica had no lease (not fixed)

Seed 100889737. The storm had blocked heartbeats for about a lease, and the trial paused n3 at the instant that it ended, because the state
still showed n1 and n3 as `Up`. n1 refused every request with `NotServing` for the trial's half a lease, so only one replica was available, which is a wait
by promise 4. The trial is repeated only if a second node leaves, not if its lease has lapsed. Why n1's lease was not renewed
within that time was not established.
