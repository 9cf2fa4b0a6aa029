# A crash and one bad page dropped commits that had been answered

Encrypted stores now [have parity in place of this wait](../one-write-for-a-commit.md).

## How it showed

A store crashes within 20 ms of a write, or at any time while it is busy, and one whole page of its last commits is bad or unreadable at the next start. The start dropped that commit and all later ones as torn.
Only the node's note or a verification brought the writes back, so two such drives gave a stale read. An independent review of the journal found it, where it stood as the price of a tuning.

## Cause

A commit was answered when it was durable. Only its *seal*, in the next frame, tells rot from tearing, and holds the second copy of its records.

## Fix

The store reveals nothing of a commit before it is sealed: no answer, no read, no digest and no watermark. An idle log seals at once.
The timer is gone, and so is the special case by which a close waited for its seal.

The first plan was only to take the delay out. That leaves the length of one write after each answer, and a busy store is always within that. The test below fails with it too.

## Cost

A write waits for two durable writes of its drive in a row, and for up to three if commits overlap. A lone write of 4 KiB writes 12.6 KiB instead of 8.5. The format is the same.

## Test

`a_crash_and_a_corrupt_page_together_lose_no_stamp_silently`, which no longer excuses a fallen watermark. [Four tests](../changed-tests/page-store.md#with-answers-that-wait-for-the-seal) no longer wait for the seal.
