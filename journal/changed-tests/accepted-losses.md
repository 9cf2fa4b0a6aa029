# Tests that changed with `accept-loss`

| Test | Why it was wrong | What is as strict now |
| --- | --- | --- |
| `an_unverified_copy_is_no_source_for_an_incoming_replica_and_an_operator_can_give_up_on_its_verifier`, `a_drive_that_was_wiped_in_the_blackout_verifies_nothing_although_it_rejoins_first` | They expected the guest to be cut off where nothing is known to be lost. | The read still waits for the operator, and then returns the value that a new guest read before. |
| `an_operator_can_give_up_on_the_replica_that_an_unverified_drive_waits_for` | A kill no longer leaves a drive unverified, and the disk is no longer named as damaged. | The nodes lose power, and the guest stays connected and reads its last write. |
| The simulator's audit of copies | It forgave every write of a slot with an accepted loss. | It forgives only those that no replica in reach has. For the others, a replica of that slot counts as a copy while it is not yet whole, or has only the stamp. |
| The transcript of `status` | The hint after "no data has been lost" said to remove nodes, which `--node` now does. | Only that line differs. |
| The simulator's check of grace | It knew one command that removes a node. | It knows `accept-loss --node` too. |

Every story that built the command by hand now calls `Cluster::accept_loss`.

The check that an intact drive is trusted no longer counts a slot that an acceptance gives to a node in the entry of its rejoin (seed 235).

Two outside reproductions were ported, and both still show their bugs with the old program. The one with 40,000 disks never got past waiting for exactly two voters to report that they are waiting.
It now waits for status to ask for the operator. The one about the last copy required a second `accept-loss` to succeed, but the slot may heal by itself just before that. Its read is unchanged.

## Review

- **The two stories and the test with real processes** are as strict. They expect an exact value where they expected an error, as the decision to cut no guest off requires.
- **The audit of copies was weaker than before for later writes.** Once a slot had any accepted loss, every damaged copy and every replica that was not up counted as a copy, for the rest of the run.
  Those allowances now cover only writes that began before the acceptance.
- **Not listed above:** the history check lowers a waiting read's floor with the acceptance, and the check of ownership allows a cut-off only where data counts as lost, clones included.
  The first is needed by reads that now go on, and the second is stricter for verifiers. The checks of grace and of intact drives, and the transcript, are sound.
- **The reproduction about the last copy** was run six times with its second `accept-loss` logged. Twice that failed with "no data has been lost": status was read just after the last copy's node had rejoined,
  and the next epoch had "2 slots rebuilt" before the command arrived. The new replicas had resynced from each other under the first acceptance, and needed only that node. All six read the right data, so the port is as strict.
- **The reproduction with 40,000 disks** differs only in how it waits for `force-quorum`. Its verdict is unchanged, and it passed when run again.
- **The expected failures in `known_issues.rs`** were read against the cure that each journal file proposes. Each asserts what a guest or an operator sees, and none stands in that cure's way.
  No cure was built to prove that.
- **The simulator's check of hung nodes** now lets I/O wait for a hung replica of a slot whose accepted loss is not yet rebuilt. That is sound, by reading: the rebuild must hear every replica that is not out,
  and the allowance ends with the second whole copy.
