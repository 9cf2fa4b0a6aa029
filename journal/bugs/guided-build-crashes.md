# The package that was guided by a profile crashed at its start

## How it showed

Releases were to be built by `cargo xtask deb --guided`, which commit 807161ab added. It first ran with fat link-time optimisation at a5422b00, under Rust 1.95.0, and the build succeeded.
With that program, `dev up` failed in four tries of four. The gateway's liveness thread had a segmentation fault, in a load from its stack among some comparisons for a minimum.

## Cause

The cause was not traced. The ordinary release build of a slightly earlier commit starts, and ran the benchmarks. So we suspect the compiler's use of the profile, but have not ruled out undefined behaviour in our code or in a library.

## Fix

The guided build is removed, and releases are built by `cargo xtask deb`. No figure in the benchmarks came from a guided build.

## Test

None. No test runs the release's own build, so a release now includes the quick start with its package.
