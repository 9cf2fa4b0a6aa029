# A story that changed when reads were cut into pieces

`reads_are_not_sent_again_to_a_replica_that_needs_longer_for_each_than_the_gap_between_repeats` allows six requests for each read of 1 MiB, and a gateway now cuts such a read into four.
The story therefore sets the piece to 1 MiB, and `nor_are_the_pieces_of_such_reads` allows six requests for each of four pieces.

An independent review, whose verdict is model-labelled, found the pair as strict as before. The first has its old workload and limit. The second allows 480 requests, and the bug behind the story caused 1,018 even without pieces.
