# `accept-loss` cut guests off although nothing was lost

## How it showed

In the checks of the promises on real processes, and in the audit. One drive was wiped while the slot's only other holder lost power.

## Cause

Only another drive could verify that holder.

## Fix

The disk's gateway [vouches for it](../vouching.md), if it has run throughout. That page also says what remains.

## Cost

One small request a second for each such seat, while its slot is lost.

## Test

The stories in `vouching.rs`, and the two that begin with `one_dead_drive_beside`.
