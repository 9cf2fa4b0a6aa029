# A 404 to a deletion passed for done

Outside testing of 0.4.0 found this. A proxy answered 404. `forget` said that it had deleted the point, and all its data stayed, unlisted.

**Cause.** Any 404 was taken for an object that is gone already. But S3 deletes many keys in one request, where a 404 means that the request has failed.

**Fix.** Only `NoSuchKey`, in the answer to a read, means absence. Any other 404 is tried again.

**Test.** `every_command_outlasts_a_store_that_spoils_each_first_answer_or_cuts_its_listings`.
