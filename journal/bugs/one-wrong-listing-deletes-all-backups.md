# One wrong answer to a listing deleted all old backups

Outside testing of 0.4.0 found this. A load balancer answered one listing with its maintenance page and the status 200. `forget --leftovers` then deleted the data of every point.

**Cause.** The library read the page as an empty listing, and one listing was taken as proof that no manifest existed.

**Fix.** An answer counts only if it is S3's own document, and is otherwise asked for again. An upload is a leftover only by a listing that shows a fresh probe. [The design](../the-store-is-not-a-local-disk.md) has the options and the cost.

**Test.** `every_command_outlasts_a_store_that_spoils_each_first_answer_or_cuts_its_listings`, and `a_listing_that_is_old_or_cannot_be_continued_restores_no_old_point_and_deletes_nothing`.
