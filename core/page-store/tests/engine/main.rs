//! Runs the conformance suite on the page store, and tests what depends on its layout.

mod conformance;
mod costs;
mod leaves;
mod lies;
mod many_objects;
mod replays;
mod reuse;
mod scrubs;
mod space;

use paddock_page_store::Settings;
use paddock_store_api::BlockStore;
use paddock_store_conformance::bench;

use crate::conformance::Pages;

type Bench = bench::Bench<Pages>;

fn settings(capacity_bytes: u64) -> Settings {
    bench::settings::<Pages>(capacity_bytes)
}

/// Lets the store finish its background work, and has the device show that.
fn checkpoint(bench: &mut Bench) {
    bench.run_until_idle();
    bench.store.prepare_scrub();
    bench.run_until_idle();
}
