//! Forges a store's records and leaves. A forgery has valid checksums, so unlike damage it reaches the decoders.

use bytes::Bytes;
use paddock_page_store::Inspection;
use paddock_page_store::format::{Kind, PAGE, Page, Superblock};
use paddock_page_store::log::{self, Log};
use paddock_store_api::{Action, Device, MemoryDevice, OpenError};

use super::{DEVICE_BYTES, object};
use crate::Reached;
use crate::input::Input;
use crate::targets::log::Records;

/// Changes a few bytes of a record or a leaf, and writes the log anew in the middle of the device.
pub(super) fn forge(
    device: &mut MemoryDevice,
    input: &mut Input<'_>,
    reached: &mut Reached,
) -> Result<(), OpenError> {
    let (superblock, mut found) = (Superblock::find(device, None)?, Records::without_data());
    Log::recover(device, &superblock, log::Settings::default(), &mut found)?;
    let mut records = Vec::from_iter(found.records.into_iter().map(|(record, _)| record));
    let leaf = Inspection::open(device.clone(), None)?.leaf_offsets(object(input), 0);
    if let Some(offsets) = leaf.filter(|_| input.one_in(2)) {
        let mut page = device.page(offsets[0])[0].to_vec();
        let checksum = |page: &[u8]| superblock.key(Kind::Leaf).checksum(page).to_le_bytes();
        let (old, used) = (checksum(&page), page.iter().rposition(|&byte| byte != 0).unwrap_or(0));
        alter(&mut page[..=used], input);
        for record in &mut records {
            if let Some(at) = record.windows(old.len()).position(|bytes| bytes == old) {
                record[at..][..old.len()].copy_from_slice(&checksum(&page));
            }
        }
        for offset in offsets {
            device.perform(&Action::write(offset, Bytes::copy_from_slice(&page)))?;
        }
        reached.insert("a leaf is forged");
    } else {
        // The last records count most, since no image replaces them.
        let from_end = input.below(records.len().min(32));
        alter(records.iter_mut().nth_back(from_end).expect("it was counted"), input);
    }

    let mut log = Log::blank(&superblock, log::Settings::default());
    for record in &records {
        log.note(record);
    }
    let mut page: Page = DEVICE_BYTES / PAGE / 2;
    log.start(device, input.integer(), 0, &mut || {
        page -= 2;
        [page, page + 1]
    })?;
    Ok(())
}

fn alter(bytes: &mut [u8], input: &mut Input<'_>) {
    let at = input.below(bytes.len().min(1 << 16));
    let count = input.choose(&[1, 1, 1, 2, 9]);
    for byte in bytes[at..].iter_mut().take(count) {
        *byte = input.integer();
    }
}
