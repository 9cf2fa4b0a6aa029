# A guest that had moved and only read was still answered after its disk was taken

## How it showed

In the simulator, a guest migrated, and the source closed the disk. Before the guest's first write, its gateway stopped hearing from the log. After `take-over`
or `gateway evict`, its reads were still answered, by replicas that knew of the command.
Found by an attack on [another fix](old-host-writes-after-take-over.md).

## Cause

Those commands began a new generation only if the disk was attached. A destination reads a clean disk without attaching it.

## Fix

Taking a disk from a destination that has no source beside it always begins a new generation. Beside a source, each of its reads needs the log anyway.

## Cost

None.

## Test

*sim* `a_guest_that_has_moved_and_only_reads_is_answered_no_more_once_its_disk_has_been_taken`

## Attack

By reading: with a source, with none, and with the destination attached in order to read. Beside a source that has a claim each read waits for the log, and otherwise the generation ends. Nothing was found.
