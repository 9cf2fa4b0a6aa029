# A mark that keeps new clients out

## The problem

After an accepted loss, a block that has gone back reads like any other. The disk's mark was only a warning in status. Outside testing read and wrote a marked disk, exported it, and imported it unmarked. A snapshot from before the loss was stored afterwards with its changed blocks, as a sound point. The loss itself is proved to be unavoidable, but the silent read afterwards is not.

## The decision

**The gateway refuses each new client of a marked disk or of its snapshots** (`Arrival::objection`). It spares two kinds:

- A client that reconnects. A mark can come late, while the guest runs, and to refuse that guest's next reconnection would stop it without saving anything.
- A copy, since copies pass the mark on.

Read-only tokens are refused too, because a guest can have one. An operator checks a clone, whose loss can be acknowledged by itself.

The gateway takes a client that is on record for one that reconnects. A gateway with an old view could put a new client on record just after the mark, and would then admit it. So a mark changes the version that a report must name, for the disk and all its snapshots (`History::marked_at`).

**Backups carry the mark in their header,** which serves exports, points and mirrors alike. It is no part of `Settings`, since a diff has none. A marked backup has a new magic line, so that 0.4.0 refuses it and does not drop the mark. Every other backup stays readable by 0.4.0. A raw image cannot carry anything, so it needs `--unmarked`.

**The runner keeps a chain with a sound point** while all the points that would replace it are marked. To count no marked point at all would be simpler, but the store would then grow until somebody acknowledged the loss.

**The rise to format 5 marks the clones of each base for which the state would guess a bound,** if the origin has had a loss accepted. To apply the guesses would give running guests `EIO` for sound blocks.

## False marks

A false mark now delays a VM. A host from which a disk was taken could raise one again after each acknowledgement. We weighed ignoring such a host once it has been readmitted. But an operator readmits a host whose guests have stopped, which can still be cut off and be the only witness of a loss. So the host is believed once for each time that it has lost the disk.

## What it costs

One command before a marked disk's VM starts or migrates. After an unsafe forced quorum, that goes for every disk. An open and a request cost nothing more.

## What remains

- A mark that comes late does not reach the backups that were made before it, nor the guests that started before it.
- A flattened clone no longer records its base, and an old export never did. So the rise to format 5 cannot mark those.

## Tests

The stories in `marked_disks.rs`, the last two tests of `lying_gateways.rs`, the one about the upgrade in `lost_bounds.rs`, and `backups/marks.rs` with real processes.
