# A story about returning drives that depended on chance

| Test | Why it failed | What is now as strict |
| --- | --- | --- |
| story `a_copy_from_an_earlier_clean_stop_does_not_pass_for_the_drive_that_was_replaced` | Its last step needs a host that has lost its note, and left that to the simulator's coin for clean stops. Longer control messages changed the toss. | The host now loses power before that step, and every assertion is the same. The other side of the coin is [a bug](../bugs/older-copy-spoils-the-return-of-a-drive.md), which got an expected failure. |

That bug has since been fixed. The story has its first staging again, with the clean stop, and the former expected failure passes after a kill and after a loss of power.

Checked by a review that had no part in 06f03fdb, by reading. The first story has exactly its former steps and assertions. The second is stricter: it must now pass, and also covers the loss of power that the first has given up.
The stores' conformance test only gains the new field, and asserts both of its values. The mutant that was edited removes the same condition as before.

## A slot that is assigned anew

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| *membership* `no_history_breaks_a_rule_and_every_one_heals` | It allowed a new assignment only after a backfill or an accepted loss. [A superseded drive](../bugs/drive-that-is-put-back-spreads-an-orphan.md) now gets one too, so that it empties the slot. | That is allowed only for a replica that stays, is untrusted and has a superseded drive, and only if both others were trusted or were rebuilt in that entry. Seeds and histories are unchanged. |

Checked by a review that had no part in the change, by reading. The test was wrong, since the new assignment is the fix. Its replacement is a little weaker than it need be: it asks that the replica is untrusted only after the entry,
and a node's record of a superseded drive is never cleared. So emptying a trusted copy of such a node would pass, beside two trusted ones. It should also require that the copy was untrusted before, or that its node rejoined in that entry. It now does.
A second review read that change (acd11972). It only adds that condition, so the test is as strict as was asked.
