# A site that was promoted without the store was told to yield to the old source

Outside testing found it. The source had called a move off, which begins a term, and the standby had not seen that. Its forced promotion took the same term. It then found the old source's claim, and stopped before it wrote its own. So only the site with the live VMs showed a split.

A promotion is now always claimed. If it began at a later point than the other site's did, its first claim takes the term after that site's. An old source of release 0.4.0 understands that too. If both began at the same point and have the same term, both show the split.

Test: `a_promotion_without_the_store_outranks_moves_that_the_old_source_has_called_off`.
