# `disk flatten` succeeded although a removal had cancelled it

An independent test of the operator's tools removed and restored a clone while `disk flatten` waited. The command then said that the clone depended on no other disk.

A removal ends a flattening, and the command waited only for that end. It now fails if the disk is still a clone. That costs nothing.

Test: `a_flattening_that_a_removal_has_cancelled_does_not_pass_for_done`.
