# Acknowledged writes vanished after a disk was renamed during a background job

## How it showed

An independent test of the clients took a dead host's disk over while a snapshot was pending, renamed it, and opened it on the gateway of the node that was still checking it.
That node had two workers. In two runs, 6 and 7 of 2,000 acknowledged writes read back as the dead host's unanswered data, for good.

## Cause

A disk's name chooses its worker, and all workers attach under one identity. When the new name's worker attached the disk, the old name's took that generation for its own too.
Each counts its own stamps. The first restamped an orphan with a high one, so the replicas acknowledged the guest's later write and kept the orphan. A restoration from the trash under another name did the same.

## Fix

A worker knows a disk only under the name by which it got it. Under any other name the disk counts as removed there, so the worker ends its work and takes no later generation.
It also starts afresh if the disk has been named since it last looked, because it may have skipped a view with another name.

That can leave a disk attached to a process in which no worker serves it. So each process hands every disk that it has attached without a client to its name's worker, which attaches it anew and then detaches it.

| Other cure | Why not |
| --- | --- |
| Choose the worker by the disk's id. | A gateway must choose before its excerpt has the name, and a name can pass to another disk while a client waits. |
| Fence the attachment at the rename. | It needs a new event, and a worker that skips that view still takes the next generation. |
| Let the workers claim each generation in a shared table. | The cores share no state, and two workers could take the disk from each other for ever. |
| Let the first worker finish and detach. | If its attachment is logged after the rename, it cannot know whether the second serves that generation. |

These were only reasoned through. The hand-over also covers an attachment that a gateway had asked for under a view that lacked the name, so that special case and its mutant are gone.

The first version left the disks in the trash out of the hand-over, on the wrong guess that their events are refused. Those stayed attached, as seeds 306, and 50 of `busy-operator`, showed. That now has a story too.

## Cost

A rename makes a running check begin again, up to 200 ms later.

## Test

The simulator now checks at every step that no two workers serve one disk. The first two stories in `renaming.rs` fail that check without the fix.
