//! Runs the conformance suite on the page store, and tests what depends on its layout.

mod aging;
mod carried;
mod conformance;
mod costs;
mod encryption;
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
use paddock_types::NodeKey;

use crate::conformance::Pages;

/// These tests run on encrypted stores, unless they say otherwise.
const KEY: Option<NodeKey> = Some(NodeKey::PREDICTABLE);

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
