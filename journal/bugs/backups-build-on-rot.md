# Three ways in which a backup store held less than it seemed to

A tester found all three by damaging a store. Each has a test that failed before its cure.

## Diffs built on a rotten object

Each night the runner checked only the number and length of a chain's objects. After one flipped bit, up to 30 further points were stored, none of which could be restored, and status said nothing.

| Option | Downloads for each chain of 30 nights | Rot is found within |
| --- | --- | --- |
| As before: read a chain before its predecessor is deleted | 1 | 60 nights |
| Read the whole chain before each diff | 31 | a night |
| Ask the store for its checksums | 1 | never: S3 answers with what it noted at the upload, and a folder has none |
| **Read a part before each diff** | 5.3 | a week |

These figures are computed, and only the last option was built. A first sketch read every seventh object, by the diff's place in its chain. A policy of 15 minutes would then have read each disk 14 times a day, so the share goes by time.

An object can still rot just after it was read, and only the next reading shows that. We took that for a proof that the loss cannot be cured. A review pointed out that the proof assumes that each byte is stored once.

### Parity

Each 16 objects of a point now have [one of parity](../../runtime/backup/src/parity.rs), and the receipt holds the manifest a second time. Every reader rebuilds an object that it cannot read, and writes it back.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What is summed | The plain data. A sum of 16 objects that compress well does not compress, so it could add far more than 6%. | The stored bytes. A rebuilt object is the same object, and its own authentication catches a wrong one. |
| Where it lies | Beside the data, with a new version of the manifest. Release 0.4.0 counts a folder's objects, and would mark the point as damaged. | In a folder of its own, so that release still reads new points. |
| Mirrors | | They have none, since the source sends a damaged point again. |

It costs a sixteenth more space and upload, rounded up to whole objects, so a diff of one object doubles. A read that fails is followed by one of the parity, so a restore from a store that has gone gives up after twice the time.
Tests: `the_loss_of_any_one_object_costs_no_point_and_is_mended`, and `any_one_object_of_each_set_may_rot_or_go_and_is_put_back_but_two_give_no_data`.

## A deleted manifest hid its point

`restore` then took the point before it, with no error. The data of the hidden point was no evidence, since a killed upload looks just the same.
An empty receipt now follows each manifest, under the same name. The listing takes either for the point, so the code for a damaged manifest does the rest. A runner that is killed between the two leaves a point without a receipt.
A chain with a damaged or missing manifest used to stay for ever, as if it had another key. It now goes once its successors have been read back.

## A group lost every whole moment

While one disk's uploads failed, the others' chains were pruned, until no moment was left of which all had a point. A chain now stays while it has the group's newest whole moment.
That goes by the disks that the group has now. Going by the members that the old manifests name would keep a chain for ever after a disk has left.
