//! What outlasts a process: the stores' devices and the consensus log.

use std::time::Duration;

use paddock_consensus::Write;
use paddock_membership::Disk;
use paddock_page_store::{InspectedBlock, Settings, Store};
use paddock_store_api::{BlockStore, Done, MemoryDevice, Op, OpenError};
use paddock_types::{
    BLOCK_BYTES, BlockRange, Blocks, NodeKey, OBJECT_BLOCKS, ObjectId, ObjectIndex, Time, Version,
};

use crate::rng::Rng;
use crate::setup::Setup;

#[derive(Clone, Debug)]
pub(crate) struct Media {
    /// One for each of the host's bays.
    pub(crate) devices: Vec<MemoryDevice>,
    /// The durable contents of the log's file.
    pub(crate) log: Vec<u8>,
    /// A write to that file which is not durable yet.
    pub(crate) writing: Option<Write>,
}

impl Media {
    pub(crate) fn blank(rng: &mut Rng, drives: usize, setup: &Setup) -> Self {
        Self {
            devices: (0..drives).map(|_| setup.blank_device(rng)).collect(),
            log: Vec::new(),
            writing: None,
        }
    }

    pub(crate) fn finish_writing(&mut self) {
        let Some(write) = self.writing.take() else { return };
        if write.replaces_file() {
            self.log.clear();
        }
        self.log.extend(write.to_bytes());
    }

    /// Ends the outstanding write as a crash would. It happens completely or not at all, except that an append may also be
    /// torn: only a prefix reaches the file, perhaps followed by zeroes.
    pub(crate) fn interrupt_writing(&mut self, rng: &mut Rng) {
        match self.writing.as_ref().filter(|_| !rng.one_in(3)) {
            Some(write) if !write.replaces_file() && rng.one_in(2) => {
                let mut bytes = write.to_bytes();
                let (length, kept) = (bytes.len(), rng.below(bytes.len() + 1));
                bytes.truncate(kept);
                bytes.resize(if rng.one_in(2) { length } else { kept }, 0);
                self.log.extend(bytes);
            }
            Some(_) => self.finish_writing(),
            None => {}
        }
        self.writing = None;
    }

    /// A copy of these media as they would be if the power failed now.
    pub(crate) fn after_power_loss(&self) -> Self {
        let mut copy = Self { writing: None, ..self.clone() };
        copy.devices.iter_mut().for_each(MemoryDevice::lose_power);
        copy
    }
}

/// Whether the file system has filled before a store was made in it.
pub(crate) fn cannot_be_formatted(device: &MemoryDevice) -> bool {
    device.is_filled() && device.pages().is_empty()
}

/// Every block that would have a stamp after a loss of power, in any layer. `None` if some stamps cannot be read.
pub(crate) fn blocks_on(device: &MemoryDevice) -> Option<Vec<(ObjectId, InspectedBlock)>> {
    let mut device = device.clone();
    device.lose_power();
    let mut store = paddock_page_store::Inspection::open(device, Some(NodeKey::PREDICTABLE)).ok()?;
    let mut found = Vec::new();
    for (object, _) in Vec::from_iter(store.objects()) {
        let blocks = store.blocks(object, BlockRange::OBJECT).ok()??.into_iter();
        found.extend(blocks.filter(|it| it.version != Version::UNWRITTEN).map(|block| (object, block)));
    }
    Some(found)
}

/// A copy of a store, recovered as if the power had failed now. The original is not touched.
pub(crate) struct Inspection {
    device: MemoryDevice,
    pub(crate) store: Store,
}

impl Inspection {
    pub(crate) fn of(device: &MemoryDevice, settings: Settings) -> Result<Self, OpenError> {
        let mut device = device.clone();
        device.lose_power();
        device.cancel_sync_failure();
        device.free_file_system();
        device.set_delay(Duration::ZERO);
        device.set_gap(Duration::ZERO);
        Ok(Self { store: Store::open(&mut device, settings)?, device })
    }

    /// `None` if the store has lost stamps of the block's slot.
    pub(crate) fn read_block(
        &mut self,
        state: &paddock_membership::State,
        disk: &Disk,
        block: u64,
    ) -> Option<Blocks> {
        let (object, range) = locate(disk, block);
        let ObjectId { slot, layer, index } = object;
        // These disks are never rolled back, so all their layers are in one chain.
        let layers =
            disk.history.sealed.iter().copied().chain([layer]).flat_map(|it| state.ids_of(it)).collect();
        self.store.submit(0, Op::Read { slot, layers, index, range, with_data: true });
        self.device.run(Time::ZERO, &mut self.store).expect("a copy's syncs do not fail");
        // A page of stamps that cannot be read is tried again and again.
        while !self.store.has_done() && self.store.deadline() < Time::NEVER {
            self.store.expire(self.store.deadline());
            self.device.run(Time::ZERO, &mut self.store).expect("a copy's syncs do not fail");
        }
        match self.store.poll_done().expect("a device without delays finishes a read at once") {
            (_, Ok(Done::Blocks(blocks))) => Some(blocks),
            _ => None,
        }
    }
}

/// Leaves the drive as if the power had failed just before its last commit was sealed.
pub(crate) fn lose_seal(device: &mut MemoryDevice) {
    device.lose_unsynced();
    let store = paddock_page_store::Inspection::open(device.clone(), Some(NodeKey::PREDICTABLE));
    for page in store.iter().flat_map(|store| store.seal_offsets()) {
        device.damage(page, &[0xff; BLOCK_BYTES]);
    }
}

/// Where a store keeps a block of a disk.
pub(crate) fn locate(disk: &Disk, block: u64) -> (ObjectId, BlockRange) {
    let index = ObjectIndex::containing(block * BLOCK_BYTES as u64);
    let within = u16::try_from(block % u64::from(OBJECT_BLOCKS)).expect("an object has few blocks");
    (ObjectId { slot: disk.slot_of(index), layer: disk.top, index }, BlockRange::new(within, within + 1))
}
