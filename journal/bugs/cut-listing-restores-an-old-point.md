# A cut listing passed for the whole

Outside testing of 0.4.0 found this. A server cut its listings and gave no token. A restore took night 1 of 3, and `forget --leftovers` deleted the points beyond the cut.

**Cause.** The library ignores `IsTruncated`.

**Fix.** The listing goes on after its last key. A server that ignores that too is refused, once a listing needs a second page.

**Test.** `every_command_outlasts_a_store_that_spoils_each_first_answer_or_cuts_its_listings`, and `a_listing_that_is_old_or_cannot_be_continued_restores_no_old_point_and_deletes_nothing`.
