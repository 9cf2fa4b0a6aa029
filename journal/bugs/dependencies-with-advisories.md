# Two dependencies had security advisories

## How it showed

A check of `Cargo.lock` against the RustSec database named `lru` 0.16 (RUSTSEC-2026-0253) and `protobuf` 2.28 (RUSTSEC-2024-0437).
Found by the outside check of cdf07e0.

## Cause

`lru` was unsound if `pop` unwound. `protobuf` can overflow the stack while it decodes.

## Fix

`lru` is now 0.19, whose changelog has that fix.

`protobuf` stays. The newest `raft`, 0.7, requires version 2, and 2.28 is the last of those. Paddock decodes nothing with it: Raft's messages have an encoding of their own.

## Cost

None.

## Test

None.

## Attack

By someone who had not written the fix, from the sources of the locked versions. The lock file has one `lru`, 0.19.4, and its changelog lists the fix.

`raft` 0.7 does decode protobuf, in one place: the entries of a proposal that are marked as a change of voters. No peer can reach that. `RaftKind` has no proposal, and every entry that the library is given is an ordinary one with no data.

The advisory database was not at hand, so its check was not repeated. Nothing in CI would notice a new advisory.
