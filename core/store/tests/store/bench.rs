//! A store and its device, driven one operation at a time.

use std::collections::BTreeMap;

use paddock_store::{Inspection, Settings, Store};
use paddock_store_api::{BlockStore, Done, Identity, MemoryDevice, Op, OpError};
use paddock_types::{
    Allowance, BlockRange, Blocks, Content, Digest, Generation, NodeId, ObjectId, SlotId, Stamp, StoreId,
    Time, Version,
};

use crate::model::{SlotModel, build, object};

pub(crate) const MIB: u64 = 1 << 20;
pub(crate) const FIRST: BlockRange = BlockRange { start: 0, end: 1 };
pub(crate) const IDENTITY: Identity = Identity { cluster: 7, node: NodeId(1) };

pub(crate) struct Bench {
    pub(crate) store: Store,
    pub(crate) device: MemoryDevice,
    pub(crate) settings: Settings,
}

pub(crate) fn settings(capacity_bytes: u64) -> Settings {
    Settings::new(IDENTITY, StoreId(99), capacity_bytes)
}

pub(crate) fn version(sequence: u64, content: Content) -> Version {
    Version { stamp: Stamp { generation: Generation(1), sequence }, content }
}

pub(crate) fn write(object: ObjectId, blocks: std::ops::Range<u16>, version: Version) -> Op {
    let blocks = build(BlockRange::new(blocks.start, blocks.end), true, |_| version);
    Op::Write { object, blocks, allowance: Allowance::Ordinary }
}

pub(crate) fn read(ObjectId { slot, layer, index }: ObjectId, range: BlockRange) -> Op {
    Op::Read { slot, layers: [layer].into_iter().collect(), index, range, with_data: true }
}

impl Bench {
    pub(crate) fn new(settings: Settings) -> Self {
        Self::on(MemoryDevice::new(1), settings)
    }

    pub(crate) fn on(mut device: MemoryDevice, settings: Settings) -> Self {
        Self { store: Store::open(&mut device, settings).unwrap(), device, settings }
    }

    pub(crate) fn reopen(&mut self) {
        self.store = Store::open(&mut self.device, self.settings).unwrap();
    }

    pub(crate) fn lose_power(&mut self) {
        self.device.lose_power();
        self.reopen();
    }

    pub(crate) fn settle(&mut self) {
        self.device.run(Time::ZERO, &mut self.store).unwrap();
    }

    pub(crate) fn attempt(&mut self, op: Op) -> Result<Done, OpError> {
        self.store.submit(0, op);
        self.settle();
        self.store.poll_done().expect("the operation finishes").1
    }

    pub(crate) fn apply(&mut self, op: Op) {
        assert_eq!(self.attempt(op), Ok(Done::Ok));
    }

    pub(crate) fn read(&mut self, object: ObjectId, range: BlockRange) -> Result<Blocks, OpError> {
        self.attempt(read(object, range)).map(|done| match done {
            Done::Blocks(blocks) => blocks,
            Done::Ok => panic!("a read gave no blocks"),
        })
    }

    pub(crate) fn digests(&self, SlotId(slot): SlotId) -> BTreeMap<ObjectId, Digest> {
        let digests: BTreeMap<_, _> =
            self.store.objects(object(slot, 0, 0)..=object(slot, u64::MAX, u32::MAX)).collect();
        assert_eq!(self.store.slot_digest(SlotId(slot)), digests.values().copied().sum());
        digests
    }

    /// Reads a whole slot, and checks that all data is what its stamp stands for.
    pub(crate) fn contents(&mut self, slot: SlotId) -> Result<SlotModel, OpError> {
        let mut model = SlotModel { assignment: self.store.assignment(slot), blocks: BTreeMap::new() };
        for object in self.digests(slot).into_keys() {
            let blocks = self.read(object, BlockRange::OBJECT)?;
            let mut versions = blocks.versions();
            assert!(
                blocks == build(BlockRange::OBJECT, true, |_| versions.next().unwrap()),
                "wrong data in {object:?}"
            );
            let written = blocks.iter().filter(|&(_, version, _)| version != Version::UNWRITTEN);
            model.blocks.extend(written.map(|(block, version, _)| ((object, block), version)));
        }
        assert_eq!(self.digests(slot), model.digests());
        Ok(model)
    }

    /// Where the data of an object's first block lies.
    pub(crate) fn offset_of(&self, object: ObjectId) -> u64 {
        let mut inspection = Inspection::open(self.device.clone()).unwrap();
        inspection.blocks(object, FIRST).unwrap().unwrap()[0].offset.unwrap()
    }

    /// The first object to be written gets the extent after that of its table.
    pub(crate) fn first_table_offset(&self) -> u64 {
        self.offset_of(object(0, 0, 0)) - 4 * MIB
    }

    pub(crate) fn device_bytes(&self) -> u64 {
        self.device.pages().len() as u64 * 4096
    }
}
