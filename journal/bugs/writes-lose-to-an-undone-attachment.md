# New writes were acknowledged and dropped after old voters had undone an attachment

## How it showed

Two voters came back with event logs that lacked only some openings of a disk. Its next guest's writes were acknowledged, and reads then gave the older bytes. Status showed three copies.
Found by an independent test of the voters.

## Cause

A generation is a position in the log. No store recorded an attachment, so [nothing showed that the log had gone back](two-old-voters-undo-events.md), and no era began.
The new attachment got a lower generation than the stamps in the stores, and a replica keeps the higher stamp.

## Fix

A replica stores a gateway's write only once its store has recorded the entry that began the write's generation. Old voters then wait for `force-quorum`, which begins an era. A store that comes too late for that is set aside, which begins one too.

Two other cures were considered and not built. Refusing a write that loses to a stamp from the future fails once the new log has grown past that stamp. An era after every cold start would make every blackout a forced quorum.

## Cost

The first write of each attachment waits for one more commit on each drive. A `force-quorum` that gives up only an attachment now sets the drives aside that it wrote, and so needs `accept-loss`.

## Test

`old_voters_wait_for_the_operator_if_they_lack_only_an_attachment_that_has_written`.
