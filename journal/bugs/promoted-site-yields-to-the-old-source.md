# A site that was promoted without the store was told to yield to the old source

Outside testing found it. The source had called a move off, which begins a term, and the standby had not seen that. Its forced promotion took the same term. It then found the old source's claim, and stopped before it wrote its own. So only the site with the live VMs showed a split.

A promotion is now always claimed. If it began at a later point than the other site's did, its first claim takes the term after that site's. An old source of release 0.4.0 understands that too. If both began at the same point and have the same term, both show the split.

A tester then got there by another way. After a planned move, the demoted site was promoted without the store, and the other had called moves off. Its origin was not the later one, so it kept the lower term. It must not outrank the other, since the same marks and notes arise if it called the move off by force and was then lost. So it now takes the other's term, unless the other has one of its newer points. Both sites show the split, and either can rejoin. Until one has, neither sends.

Tests: `a_promotion_without_the_store_outranks_moves_that_the_old_source_has_called_off`, `a_demoted_site_that_is_promoted_without_the_store_is_not_told_to_yield`.
