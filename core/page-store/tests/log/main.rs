//! The log's promises, checked on the simulated device with a tiny store on top.

mod crashes;
mod damage;
mod devices;
mod operation;
mod rig;
mod toy;

/// Runs the test on this many seeds. `SEEDS=17` replays one, and `SEEDS=0..100000` tries many.
fn for_each_seed(usual: u64, test: impl Fn(u64)) {
    paddock_store_conformance::for_seeds(0..usual, test);
}
