# Reads that wait for a stalled slot keep other slots' requests from being sent

## How it showed

In seed 200074954, at d9d823ea, two reads waited for a hung verifier. A third, of a sound slot, was not sent to one of its replicas for two minutes.
With the real bounds it takes 32 MiB of stalled reads for one replica, from any of a gateway's disks.

## Cause

A replica holds a read that it cannot serve yet, and the read takes up the gateway's window for that replica. A ping frees the window, but the waiting requests went oldest first, and the stalled ones are the oldest.
So their repeats filled it again each time.

## Fix

A request that has been sent waits behind all that had begun by then. First tries still go oldest first, and no repeat waits behind requests that are later than its previous try.

At first a new epoch made all of them first tries again. With 20 epochs a second, from an operator's commands, a write to a sound slot then did not end in ten seconds.
So an operation that has had to repeat an unanswered request keeps that repeat's place in later epochs. It has the one place at all replicas, or its requests might never go out in the same epoch.
A request that is still in transit or in a slow replica's queue is not repeated, so behind a slow link the oldest still go first.

## Cost

None. Beside stalled reads a request is still slower, by a ping for each window of them.

## Test

`reads_that_wait_for_a_verification_do_not_keep_the_windows_of_the_other_replicas_full` and `frequent_epochs_do_not_put_the_reads_that_wait_for_a_verification_first_again`, each with a mutant.

## Attack

The first part was attacked by reading only, and nothing was found. Only the order of waking has changed, and every operation that waits is still woken.

The second part was tried on real processes: a trial cut the gateways off from two replicas, so that 60 to 100 requests stalled, and made over ten epochs a second.
Requests for a sound slot that shared one of those replicas took at most 30 ms, and the stalled ones ended with the right data once the links were back. Reads that wait for a verifier were not staged.
