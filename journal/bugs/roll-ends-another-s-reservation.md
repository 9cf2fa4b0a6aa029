# A resumed roll ended another operator's reservation, and rebooted other zones under it

## How it showed

Found by a trial of the operator's tools, on real processes. A roll had stopped in its first wave, and its reservation had run out. Somebody else reserved a node of that wave. The roll was run again, ended that reservation, and went on with the other zones.

## Cause

A roll ended or renewed whichever reservation its wave's nodes had.

## Fix

A reservation has an id, which a renewal keeps. A roll notes the ids of its own, and neither ends nor renews any other. That one then refuses the next wave.

At first a roll that had noted none took whichever it found for its own. The trial that attacked the fix showed that with a Ctrl-C while the roll was asking. Now a wave is noted only once it is reserved, and no other reservation counts as the roll's.

## Cost

A new encoding of the state, and a new field of a node in the admin API. If a roll is killed just as it gets a reservation, the operator must end that by hand.

## Test

`a_resumed_roll_neither_ends_nor_takes_over_a_reservation_that_somebody_else_has_made_since` and `a_roll_that_has_noted_no_reservation_does_not_take_somebody_else_s_for_its_own`

## Attack

On real processes at 6634b685, a roll whose own reservation had run out was refused by somebody else's, and left it alone.
But one that was interrupted while it still asked for its reservation later took over another's, ended it, and went on with the other zones. That is mended.
The trial's script times its Ctrl-C by the progress file, and so can no longer stage this. The second test above writes the file that such a roll left.
At 75304a6d another trial interrupted 36 real rolls around their first reservation, and none took over or ended another's. Those that had not yet noted their own were refused until it was ended by hand.
