# A planned move lost the writes of a disk that had replaced a demoted one

Outside testing found it. A group was demoted, and the standby applied its last point. The source's disks were then removed and restored, and a guest wrote. A second `demote` and the `promote` succeeded with the old data, and the old source then overwrote its own.
If the disks were made anew after the promotion instead, `rejoin` closed them for good.

The new disks had no mark, so the group went on in the term of its claim. Its second last point had the name of the first, whose acknowledgement was still in the store.

A term that has had its last point is now never continued. One function computes the term, and its table lists each reason for a new one. If the store has lost the evidence, the standby compares the stored last point's checksums with its own, and refuses.
The obvious form of this cure would break ordinary moves: a runner lists the disks before the notes, so it can see a last point beside disks that had yet to be demoted. It therefore looks at the disks again before it claims a new term.

The same reading showed that a disk which had lost all its snapshots counted as new, so a point was sent without it. Such a point is now passed over. And a checksum is now compared whenever the two sizes allow it.

Tests: `a_move_has_the_data_of_disks_that_have_replaced_demoted_ones`, `a_second_last_point_does_not_pass_for_the_first_although_the_store_has_forgotten_that`, `disks_that_were_made_anew_after_a_move_rejoin_and_keep_their_data`, `no_point_is_sent_without_a_disk_that_has_lost_its_snapshots`.
