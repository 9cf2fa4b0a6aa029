# Reads that wait for a stalled slot keep other slots' requests from being sent

## How it showed

In seed 200074954, at d9d823ea, two reads waited for a hung verifier. A third, of a sound slot, was not sent to one of its replicas for two minutes.
With the real bounds it takes 32 MiB of stalled reads for one replica, from any of a gateway's disks.

## Cause

A replica holds a read that it cannot serve yet, and the read takes up the gateway's window for that replica. A ping frees the window, but the waiting requests went oldest first, and the stalled ones are the oldest.
So their repeats filled it again each time.

## Fix

A request that has been sent waits behind all that had begun by then. First tries still go oldest first, and no repeat waits behind requests that are later than its previous try.

## Cost

None. Beside stalled reads a request is still slower, by a ping for each window of them. A new epoch makes them first tries again, so epochs that come faster than they can all be sent still hold it up.
That was found by reading, and has no test. With the story below and 40 epochs from growing other disks, a tenth or a hundredth of a lease apart, the write still ended before the last epoch.

## Test

`reads_that_wait_for_a_verifier_do_not_keep_the_windows_of_the_other_replicas_full`

## Attack

By reading only, and nothing was found. Only the order of waking has changed, and every operation that waits is still woken.
