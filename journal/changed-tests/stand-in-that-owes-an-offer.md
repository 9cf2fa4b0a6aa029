# A stand-in that owes an offer

`the_orphan_write_of_an_earlier_stand_in_does_not_come_back_when_it_stands_in_again` now runs in format 4, with the same steps and checks. It has a drive stand in again before it could offer its old copy, which [format 5 does not allow](../bugs/stand-in-discards-the-last-good-copy.md#the-window).

`from_format_5_an_earlier_stand_in_with_an_orphan_write_stands_in_again_only_once_it_has_offered_that` has the same scene in format 5.
