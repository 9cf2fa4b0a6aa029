# Two dependencies had security advisories

## How it showed

A check of `Cargo.lock` against the RustSec database named `lru` 0.16 (RUSTSEC-2026-0253) and `protobuf` 2.28 (RUSTSEC-2024-0437).

## Cause

`lru` was unsound if `pop` unwound. `protobuf` can overflow the stack while it decodes.

## Fix

`lru` is now 0.19, whose changelog has that fix.

`protobuf` stays. The newest `raft`, 0.7, requires version 2, and 2.28 is the last of those. Paddock decodes nothing with it: Raft's messages have an encoding of their own.

## Cost

None.

## Test

None.
