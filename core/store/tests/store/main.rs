//! Runs the conformance suite on this engine, and tests what depends on its layout.

mod conformance;
mod deltas;
mod layout;
mod limits;
mod races;
mod shadows;

use paddock_store::Settings;
use paddock_store_conformance::bench::{self, MIB};
use paddock_store_conformance::model::object;

use crate::conformance::Extents;

type Bench = bench::Bench<Extents>;

fn settings(capacity_bytes: u64) -> Settings {
    bench::settings::<Extents>(capacity_bytes)
}

/// The first object to be written gets the extent after that of its table.
fn first_table_offset(bench: &Bench) -> u64 {
    bench.offset_of(object(0, 0, 0)) - 4 * MIB
}
