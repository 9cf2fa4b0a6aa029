# A share's passing error hid a point

Outside testing of 0.4.0 found this. Two failed calls during a listing made a restore take the night before, and `forget --leftovers` delete the newest night. One made the runner mark a sound chain as damaged.

**Cause.** The library leaves out a file whose `stat` fails.

**Fix.** Our own listing passes on every error but `ENOENT`, and the call is repeated. An object that a listing lacks is asked for by name before its point is marked. [The design](../the-store-is-not-a-local-disk.md) has the options and the cost.

**Test.** `a_file_that_cannot_be_examined_fails_its_listing_and_is_not_absent`. It tests the new module, so only the outside script was run against the old code.
