# Changed check: the fuzzer's gateway may report signed watermarks

Seeds 185, 571 and 753 of the fuzz target `membership` failed with "a gateway changed another's disk". The gateway's watermarks showed that a drive had gone back, which marked a disk as one that may have lost data.

[Signed watermarks](../signed-watermarks.md) exist to do that, and the check was older than they are. The target applies events directly, whereas a voter first checks the drives' signatures, so a real gateway cannot invent such a proof.

The check now lets `WatermarksSeen` and `LateWatermarks` set the mark, if they name a drive that has a seat in one of the disk's slots, or the disk itself, if that is open to the gateway or has barred it.
In seed 753 the gateway had never had the disk. The state keeps no list of former owners, so a gateway with a true watermark of a drive that has gone back, or that the state has forgotten, can mark any disk that is open to it. That costs a needless warning.
It still fails if a gateway clears a mark, sets one in any other way, or changes another field.

## Review

An independent review, whose verdict is model-labelled, compared it with its former version. The check is **weaker**: a gateway may now set one field of another's disk. That follows the design, but the excuse for a drive with a seat is wider than the failing seeds need, as [the second reading](late-reports-and-a-third-drive.md) shows. It should be narrowed.
