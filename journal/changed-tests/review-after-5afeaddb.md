# A review of the tests that changed from 5afeaddb to 917b891c

A model that wrote none of the changes reviewed them by reading. It compiled nothing, and ran no mutant. It saw no assertion about data that was loosened to hide a fault.

## Weaker

| Change | Since then |
| --- | --- |
| [The story of a clone during a night](clone-during-a-night.md) got an easier scene, and no entry. | The old scene is back beside it. Its limit holds only for a larger night, as the entry explains. |
| [The search of a move and its calling off](mirrors-have-records.md) became smaller, and its entry denied that. | The entry is corrected. The test stays smaller. |
| [The model of mirrors lost twelve flaws](mirrors-have-records.md#the-flaws-of-the-model), and no entry said so. | The search of an upgrade has a test with flaws again. |
| [The story of a stand-in's orphan write](stand-in-that-owes-an-offer.md) ran only in format 4. | It runs in format 5 too. |
| [Two tests of zones](zones-of-virtual-machines.md) lost assertions. | Those are back. |

## Accepted

| Change | Verdict |
| --- | --- |
| [A blackout of 300 ms](packet-outlasts-a-blackout.md) | The timing changed after a failure, but the helper was wrong. No real connection delivers a packet to the next process. To drop such packets would be cleaner. The reviewer did not replay the failure. |
| [Two slow hosts](slow-hosts-by-chance.md) | The hosts now surely follow once in each turn, which is kinder, but is what the story always meant. It keeps its assertion, and has another. |
| [An excerpt's growth](excerpts-at-each-epoch.md) | The new tests run a gateway, and bound an epoch's bytes. They do not bound the first excerpt. |
| [A scattered catch-up](scattered-catch-up.md) | Stricter. The new stories were not run on the old code, and three mutants stand in for that. |
| The settings of seeded runs | The largest `max_steps_per_task` went from 8 to 64, as the default did. The time that a copy is allowed is the same. |
| Quotas, removed snapshots' layers, [a retired address](admin-at-a-retired-address.md), a project's limit, a move that is called off | Expected failures became assertions, with the same limits or stricter ones. |
| [The parity of backups](backups-have-parity.md), [the keeper](keeper-without-systemd.md), the package's zones, a restore's pool, the counts of objects | As strict. |
| A promotion during which the group loses a disk | It allows one more outcome, and still checks the data, and that one site is open. |
| The removed test of a promotion in the order of 0.4.0 | Its successors use format 4 and a stored fixture, and no program of that release. |
| A copy's last assertion, which is now an expected failure | It used to assert the fault. |
| Refitted mutants | They break the same rules. |

## Known issues without a test

The stalls beside idle large disks and beside thousands of detachments have no test that is expected to fail. Both are times on real processes. The rot of two objects of a backup had none either, and has one now.
