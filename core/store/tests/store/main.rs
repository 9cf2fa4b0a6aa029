//! Runs the conformance suite on this engine, and tests what depends on its layout.

mod conformance;
mod deltas;
mod forgeries;
mod layout;
mod limits;
mod races;
mod read_errors;
mod scrubs;
mod shadows;
mod tables;

use bytes::Bytes;
use paddock_store::Settings;
use paddock_store_api::{Action, BlockStore, Device, Op};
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

/// Commits the operation, and leaves all background work undone. Returns the offset and the bytes of the commit
/// in the write-ahead log.
fn commit(bench: &mut Bench, op: Op) -> (u64, Bytes) {
    bench.store.submit(0, op);
    let mut last_write = None;
    while let Some(io) = bench.store.poll_io() {
        bench.store.complete(io.id, bench.device.perform(&io.action).unwrap());
        if let Action::Write { offset, parts, .. } = io.action {
            last_write = Some((offset, parts.concat().into()));
        }
    }
    bench.store.poll_done().expect("the operation finishes").1.unwrap();
    last_write.expect("the operation changes something")
}

/// Puts other bytes on the device behind the store's back, as a drive does that loses or misplaces a write.
fn overwrite(bench: &mut Bench, offset: u64, bytes: Bytes) {
    bench.device.perform(&Action::write(offset, bytes)).unwrap();
    bench.device.perform(&Action::Sync).unwrap();
}
