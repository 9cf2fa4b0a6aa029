**Superseded in part by [CI's stages, side by side](ci-in-parallel.md).** That entry changes the cores which are reserved for each kind of test.

# Test tiers

## The problem

`cargo test` ran one suite after another, and each ended with a few long tests on an idle machine. The only choice was between one crate and everything, which took 16 to 22 minutes.

## What was measured

Each test was timed once on 32 busy cores, before the page store.

| Tests | Count | Seconds, added up | Cores each |
| --- | --- | --- | --- |
| real clusters | 485 | 3,400 | 4 |
| seeds | 12 | 880 | up to 8 |
| stories | 725 | 730 | 1 |
| consensus, without its simulated year | 167 | 310 | 1 |

## The decision

cargo-nextest runs all suites in one pool. `.config/nextest.toml` says how many cores each kind of test needs, and starts the long ones first.
The quick tier has every unit test and story, one test of 400 seeds, and the modules of real clusters that cover each interface in seconds.
It leaves out emulated guests, containers, benchmarks, and tests that wait for leases.

## What we got wrong

- Failures were first printed at the end of the run. An interrupted run then showed none.
- Suites that had never run side by side now do. A test that remounted a crashed file system [needed a mount namespace of its own](changed-tests/after-the-first-full-run.md).
- An expected failure used to pass whether or not its bug showed. Making it strict showed one that no longer reached its bug after a change of the store's tables.

cargo-deny checks licences, sources and bans. Its advisories are left out, since they would make the same commit pass one day and fail the next.
