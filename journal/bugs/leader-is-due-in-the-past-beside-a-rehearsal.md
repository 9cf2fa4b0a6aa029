# The leader asked to be woken in the past, beside a rehearsal

Seed 3888 failed with "the Control thread would spin" once the random runs played successions. The succession only led the run there: its last entry was a rehearsal.

A rehearsal holds back the proposals that can wait. If a batch was due and none of its proposals could be taken, the leader made no entry, and gave the batch's time as its next deadline. That time had passed.
In the daemon that costs a needless turn at once, and no answer is wrong.

The leader now works out the next batch's time anew, and uses it only if it lies ahead. The rehearsal's end has its own deadline.
That seed passed with the change, and no story shows the case.
