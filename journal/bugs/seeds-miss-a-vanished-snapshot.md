# Seeds passed although a snapshot vanished, or could not be opened

## How it showed

An independent reading of the simulator found that all three loads ask the product what exists, and that the last read gave up in silence after ten refused opens.

## Cause

No check compared what disappeared with what had been asked for.

## Fix

`tools/sim/src/check/catalogue.rs` replays each entry. A disk, its data in the trash, or a snapshot may go only if an accepted command or an expiry names it. Stories have that check too.
The last read fails unless it can open every disk and snapshot that is not removed.

## What the mended checks found

The first found nothing in 900 seeds. The second failed 20 of 276, each with a disk that was still held. That looked like a gateway that misses a client's end across its restart.
It was the load's mistake: it forgot a client whose host had just stopped, and never ended its process. So those disks had never been read back. With that mended, the 900 seeds pass.

## Cost

None in the product.

## Test

Three mutants, which their stories and plain seeds both catch with this check's message: `removal_skips_the_trash` (seed 3), `purge_keeps_no_snapshot` (seed 8) and `retention_removes_one_too_many` (seed 33).
The 20 seeds above showed that the second check can fail.
