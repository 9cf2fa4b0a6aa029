# Tests that changed with `accept-loss`

| Test | Why it was wrong | What is as strict now |
| --- | --- | --- |
| `an_unverified_copy_is_no_source_for_an_incoming_replica_and_an_operator_can_give_up_on_its_verifier`, `a_verifier_that_lost_its_drive_in_the_blackout_verifies_nothing_although_it_rejoins_first` | They expected the guest to be cut off where nothing is known to be lost. | The read still waits for the operator, and then returns the value that a new guest read before. |
| `an_operator_can_give_up_on_the_replica_that_an_unverified_drive_waits_for` | A kill no longer leaves a drive unverified, and the disk is no longer named as damaged. | The nodes lose power, and the guest stays connected and reads its last write. |
| The simulator's audit of copies | It forgave every write of a slot with an accepted loss. | It forgives only those that no replica in reach has. For the others, a replica of that slot counts as a copy while it is not yet whole, or has only the stamp. |
| The simulator's check of grace | It knew one command that removes a node. | It knows `accept-loss --node` too. |

Every story that built the command by hand now calls `Cluster::accept_loss`.

The check that an intact drive is trusted no longer counts a slot that an acceptance gives to a node in the entry of its rejoin (seed 235).

Two outside reproductions were ported, and both still show their bugs with the old program. The one with 40,000 disks never got past waiting for exactly two voters to report that they are waiting.
It now waits for status to ask for the operator. The one about the last copy required a second `accept-loss` to succeed, but the slot may heal by itself just before that. Its read is unchanged.
