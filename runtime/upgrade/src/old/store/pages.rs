//! Device operations in units of pages, which is how the rest of this engine counts.

use std::io;

use bytes::Bytes;
use paddock_store_api::{Action, Device, Outcome};

use crate::old::store::layout::{PAGE, PAGE_BYTES};

pub(crate) fn read(page: u64, count: usize) -> Action {
    Action::Read { offset: page * PAGE, length: count * PAGE_BYTES }
}

/// The bytes that a read returned. Unreadable pages become noise, which checksums then reject.
pub(crate) fn from_outcome(outcome: Outcome, count: usize) -> Bytes {
    match outcome {
        Outcome::Read(bytes) => {
            assert_eq!(bytes.len(), count * PAGE_BYTES, "the driver read another length");
            bytes
        }
        Outcome::Unreadable => vec![0xA5; count * PAGE_BYTES].into(),
        Outcome::Done | Outcome::NoSpace => panic!("the driver finished a read without bytes"),
    }
}

/// Reads synchronously. A failed read is retried page by page, so that one bad page does not cost its
/// neighbours.
pub(crate) fn read_pages(device: &mut dyn Device, page: u64, count: usize) -> io::Result<Bytes> {
    match device.perform(&read(page, count))? {
        Outcome::Unreadable if count > 1 => {
            let pages = (page..).take(count).map(|page| read_pages(device, page, 1));
            Ok(pages.collect::<io::Result<Vec<_>>>()?.concat().into())
        }
        outcome => Ok(from_outcome(outcome, count)),
    }
}
