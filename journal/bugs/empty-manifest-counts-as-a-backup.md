# An empty manifest counted as a backup

Outside testing of 0.4.0 found this. A server refused a manifest, and left an empty object. The runner did not try again, status was content, and the restore failed.

**Cause.** Any object with a point's name was a point.

**Fix.** A point without a receipt is sound only once its manifest has been read. It stays listed, since hiding it would let a restore pass over a point that was once whole.

**Test.** `a_store_that_is_full_gets_its_point_later_and_can_be_emptied`.
