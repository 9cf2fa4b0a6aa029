# Changed tests: a blackout that raced with a levelling

`an_operator_can_give_up_on_the_replica_that_an_unverified_drive_waits_for` and `the_command_that_status_prints_frees_the_slots_with_two_whole_copies` both failed on an overloaded machine.

They stop a replica, write, and cut all power. The others level the stopped one away within half a second. If that ends first, only one whole copy is left, and the commands rightly say so.
That case has its own expected failure, `one_dead_drive_beside_an_unverified_and_a_vacant_seat_cuts_no_guest_off`.

The tests now look in the record of epochs, and stage the scene anew if the levelling had ended. No assertion has changed.
