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

What remains cannot be cured: an object can rot just after it was read, and only the next reading shows that. `read_back_every` sets the price.

## A deleted manifest hid its point

`restore` then took the point before it, with no error. The data of the hidden point was no evidence, since a killed upload looks just the same.
An empty receipt now follows each manifest, under the same name. The listing takes either for the point, so the code for a damaged manifest does the rest. A runner that is killed between the two leaves a point without a receipt.
A chain with a damaged or missing manifest used to stay for ever, as if it had another key. It now goes once its successors have been read back.

## A group lost every whole moment

While one disk's uploads failed, the others' chains were pruned, until no moment was left of which all had a point. A chain now stays while it has the group's newest whole moment.
That goes by the disks that the group has now. Going by the members that the old manifests name would keep a chain for ever after a disk has left.
