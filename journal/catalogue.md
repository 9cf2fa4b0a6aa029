# The catalogue: labels, names, the trash, and snapshots of several disks

## The problem

Trial drivers for Kubernetes, Cinder and Proxmox all met `has_snapshots` or `has_clones`, and none could clone a disk in use. All four of Tempest's tests of dependencies failed.
One mistaken `disk remove` deleted a disk for good. A VM with two disks had no consistent snapshot. Of 200 batches of 1,000 new disks, sent two at a time, 7 got `outcome_unknown`.

Only the chosen designs were built. The options beside them were argued, and not measured.

## Removing what has dependants

| Option | Verdict |
| --- | --- |
| Flatten the clones first | It takes minutes and space, and a full cluster could remove nothing. |
| Keep a removed snapshot as a hidden row | Every reader of the list must skip it, and a clone of a disk needs an invented name. |
| **Keep a layer while a snapshot names it or a clone lies on it** | Chosen. The index of clones existed, so it is one predicate. |

A removed disk keeps its record as `NAME:ID`. A table of its own would have needed a second case in every resync, move, scrub and loss.
With `NAME:ID`, a driver's handle of a snapshot is the same before and after its disk's removal.

A disk with snapshots is still not removed by default. Keeping them silently would hide their space, and removing them silently would widen an old command.

## Cloning a disk in use

Three calls of the API (snapshot, clone, remove the snapshot) leak a snapshot when their caller dies. Creating the clone only at the seal leaves its name free meanwhile, so a repeated request would not find it.
So the clone is created at once, and is unfinished until the seal.

Each such clone costs its origin a layer, of which there may be 256. Cinder's cache of images clones one idle volume thousands of times. So clones of a disk that nobody has attached since its last seal share a layer.
The first guess was to test whether the generation had changed since the seal. That is wrong: a disk that is sealed in use is written and detached within the same generation.

## Renaming

Renaming a disk in use would need its clients to follow it, but QEMU reconnects by the name on its command line. An alias for as long as old keys last would keep the old name taken.
So a rename is refused in use, and revokes the keys that have lapsed, as a removal does. Three further cases came from reading:

- A gateway's report names the disk by its id. One from before the rename would attach a client under the new name, and nothing would ever end that attachment. A new name therefore raises the version of the disk and of all its snapshots.
- A request that is held up resolves its name late, and could hit the disk that has got that name since. The command rule went by a disk's creation, and now goes by when it got its name. The same test for snapshots replaced a comparison with all later commands.
- A forced quorum can give a rename up, and the guest's disk then has another name. So a replica takes writes only once its store has recorded the new name, as for a roll-back, and that loss is reported.

## The trash

Its time could go by the calendar, at no cost in the log. But one node with a clock a day ahead would then empty it. So the leader runs one stopwatch for the whole trash, which adds an event every ten seconds while that is not empty.

The first version gave way when any of a store's three limits passed 75%, its file system's included. The machine of these tests had a file system 78% full of other files, where no removed disk would have lasted two seconds.
It now goes by the store's use against the capacity that it reports, which is no more than the file system can give.

The leader does not know what a disk would free. It purges the oldest, and twice as many every two seconds while that was not enough.
That lost disks without warning, so [it was taken out](bugs/trash-is-purged-early.md).

## Several disks at one moment

| Option | Verdict |
| --- | --- |
| One gateway pauses all the disks | The disks belong to different worker threads, and to two hosts in a migration. |
| Seal each disk when it is quiesced, and resume all after the last | As safe, but a failure leaves some snapshots taken. |
| **Record each pause in the state, and seal all in one entry** | Chosen. A gateway already waits for a new generation once it has quiesced a disk, so it needed one more condition. |

A member that cannot be quiesced must not stop the others. Retrying inside the cluster would pause them again and again with nobody watching, so the leader withdraws the group after a second, and the command retries.

`--keep N` over all of a disk's snapshots would, with `--all`, delete golden images and the snapshots of Kubernetes. Counting only those taken with `--keep` would let an hourly job remove the nightly ones. So it counts one series of names.

## Bursts

The state remembered 4,096 commands, and each disk of a batch was one. A batch is now a few commands, and commands of the last minute stay remembered up to 65,536.
The extra field made a test of the log's size fail. The encoding had each command's id twice, and now has it once, so a record is smaller than before.

## Found by the tests

A random walk over the state found that a deleted disk stayed in the index of labels. Lists skipped it, so it only leaked memory.

## Figures

`paddock-bench catalogue`, with 40,000 disks. Three nodes, a gateway and the commands shared three cores of a busy machine, in the dev profile. Each figure is from one run.

The second column is from after removals had ceased to make epochs, and background jobs had got an index.

| Step, in seconds | At first | Later |
| --- | --- | --- |
| Creating them | 3.0 | 4.0 |
| `disk list`; with `--json`; the 400 of one label | 0.64; 0.68; 0.03 | 0.92; 0.60; 0.04 |
| Creating, attaching, writing and reading one volume; 100 at once | 0.06; 2.1 | 0.08; 2.5 |
| A night's snapshots; the next, which also removes them | 64; 132 | 5.7; 9.8 |
| Finding one snapshot by its name | 0.37 | 0.15 |
| `disk snapshots --json`, right after each | 0.95; 1.26 | 0.43; 0.72 |
