//! The log's promises, checked on the simulated device with a tiny store on top.

mod crashes;
mod damage;
mod devices;
mod operation;
mod parity;
mod rig;
mod toy;

/// The rigs of the seeds from this one on have page parity.
const PARITY_SEEDS: u64 = 1 << 32;

/// Runs the test on this many seeds of either kind. `SEEDS=17` replays one, and `SEEDS=0..100000` tries many.
fn for_each_seed(usual: u64, test: impl Fn(u64)) {
    paddock_store_conformance::for_seeds(0..usual, |seed| {
        test(seed);
        test(PARITY_SEEDS + seed);
    });
}
