# A read in pieces panicked if its client closed meanwhile

**Fixed,** and in no release. No wrong data was returned.

The gateway asked at the end of each piece whether the client [takes pieces](../gateway-path.md#the-lone-1-mib-read). If the client had closed by the second piece, that piece was kept for a whole answer,
which the first had already given up. Putting the answer together then panicked. The daemon closes a client only once its requests have ended, but the core allows it earlier.

All stories passed. The simulator's test `a_lost_block_fails_no_read_of_what_was_written_after_it` found it, and fails without the fix. A read now decides once, at its start.
