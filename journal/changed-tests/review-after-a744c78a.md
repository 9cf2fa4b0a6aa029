# Review of the changed tests that had none at `a744c78a`, and of later ones

An independent review compared each entry with its diff. The verdicts come from reading, and are model-labelled.

| Change | Verdict |
| --- | --- |
| [A plain name beside an impostor](client-beside-an-impostor.md) | The tests were wrong, and are as strict. They are about revoked nodes, the refusal is documented, and both reads still compare their data. |
| [Excerpts](excerpts.md) | As strict. Three tests now use a node where they used a gateway, since only nodes still get entries and snapshots. Their limits and assertions are the same. |
| [A snapshot beside an absent zone](snapshot-beside-an-absent-zone.md) | As strict. The old faults and the old assertions are both kept, in two tests, and one read is new. |
| [The fuzzing of a coalesce](fuzzing-a-coalesce.md) | **Weaker, as its entry says.** One accepted event of any kind now reaches that milestone, so it shows little. Coalesced states are fuzzed more often than before, and the other milestones stay. |
| The benchmark's NVMe/TCP client, in "Have the benchmark's clients send before they wait for a read's data" | The client was wrong: it held its commands back, and so kept fewer outstanding than it claimed. The NBD client got the same mend. The load and its checks are unchanged. Figures from before it must not be compared with later ones. |
| [A long discard in a full cluster](long-discard-in-a-full-cluster.md) | The check was wrong. The new one is stricter about whole blocks. It is a little wide, since a full slot anywhere in the long request excuses it, and only its first and last can need space. |
| [Loop devices that pass no flush on](page-store-on-drives.md#loop-devices-that-pass-no-flush-on) | The harness was wrong. As strict: it only sets the device's mode. |
| [Stories whose mutants survived](mutants.md#before-format-2) | Stricter, as far as read. Three of the rewritten stories were compared in part, and they keep their earlier cases. |
| [Moves after a node's second drive has gone](moves-after-a-second-drive.md) | The check was wrong. It now excuses only the slots of the drive that has gone. |

## The upgrade's tests

No entry names these edits. The converter was rewritten in "Keep clients, jobs and absent nodes across the upgrade, in any space", and its tests with it.

| Edit | Verdict |
| --- | --- |
| The test of every cut demanded over 5 cuts before the switch and over 3 within it. That had become over 1 of each. | **Weaker, and now restored.** |
| The old files had to be unchanged until the switch. Now only their first 128 KiB must be. | Needed, since the new store lies between the old one's pages. As strict about data: the test reads each old store again by its checksums, and compares the summaries. |
| `a_switch_that_stops_between_the_store_and_the_log_*` was deleted. | A test that cuts the power at each change of a file covers that moment, but it runs only as root. |
| The full stores are no longer cut at each allocation, since there are now many. | Slightly weaker. They are cut at every sync and truncation, and the small store at every change. |
| The bound on fetched bytes went from 8 to 100 KiB, and then to 32 KiB. | Sound. It counts the digests of four nodes. |
| A device that is "80% full" always gets three free extents. | Right for a store of 8 extents. The archive `full` has real ones of 80%. |
| An XFS, a second node stopped for the read-back, and reserved addresses. | Stricter. |
