//! The page store under the faults of the [`store`](super::store) target, and then with forged records and leaves.
//!
//! A forgery has valid checksums, so it reaches the decoders. Neither a start nor an inspection may panic on it.

use bytes::Bytes;
use paddock_page_store::format::{Kind, PAGE, Page, Superblock};
use paddock_page_store::log::{self, Log};
use paddock_page_store::{Inspection, Keys, Settings, Store};
use paddock_store_api::{Action, BlockStore, Device, MemoryDevice, OpenError};
use paddock_types::{BlockRange, ObjectId, StoreId};

use super::log::Records;
use super::store::{BLOCKS, CAPACITY_BYTES, Engine, Harness, IDENTITY, object, play};
use crate::Reached;
use crate::input::Input;

pub const MILESTONES: &[&str] = &[
    "a write survives",
    "a damaged block is reported",
    "lost stamps are reported",
    "a leaf is forged",
    "a forgery is accepted",
    "a forgery is refused",
];

const DEVICE_BYTES: u64 = 1 << 30;
/// How much of the input chooses the forgeries.
const FORGERY_BYTES: usize = 48;

impl Engine for Store {
    fn settings(start: u64) -> Settings {
        let settings = Settings::new(IDENTITY, StoreId(start), Keys::PREDICTABLE, CAPACITY_BYTES).tiny();
        Settings { is_thin: true, delta_bytes: 256, ..settings }
    }

    fn inspect(device: MemoryDevice, object: ObjectId) {
        if let Ok(mut inspection) = Inspection::open(device) {
            _ = inspection.blocks(object, BlockRange::new(0, BLOCKS));
        }
    }
}

pub fn run(bytes: &[u8]) -> Reached {
    let input = &mut Input(bytes);
    let (seed, forgeries) = (input.byte(), &mut Input(input.bytes(FORGERY_BYTES)));
    let is_file = seed < 96;
    let device =
        if is_file { MemoryDevice::new(seed.into()) } else { MemoryDevice::fixed(seed.into(), DEVICE_BYTES) };
    let mut harness = Harness::<Store>::on(device);
    let mut reached = play(&mut harness, input);
    harness.device.lose_power();
    while !is_file && !forgeries.is_empty() {
        let mut device = harness.device.clone();
        if forge(&mut device, forgeries, &mut reached).is_err() {
            break;
        }
        for choice in 0..6 {
            Store::inspect(device.clone(), object(&mut Input(&[choice])));
        }
        let is_accepted = Store::open(&mut device, Store::settings(0)).is_ok();
        reached.insert(if is_accepted { "a forgery is accepted" } else { "a forgery is refused" });
    }
    reached
}

/// Changes a few bytes of a record or a leaf, and writes the log anew at the device's end.
fn forge(device: &mut MemoryDevice, input: &mut Input<'_>, reached: &mut Reached) -> Result<(), OpenError> {
    let (superblock, mut found) = (Superblock::find(device)?, Records::without_data());
    Log::recover(device, &superblock, log::Settings::default(), &mut found)?;
    let mut records = Vec::from_iter(found.records.into_iter().map(|(record, _)| record));
    let leaf = Inspection::open(device.clone())?.leaf_offsets(object(input), 0);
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
    let mut page: Page = DEVICE_BYTES / PAGE;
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
