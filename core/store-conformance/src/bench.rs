//! A store and its device, driven one operation at a time.

use std::collections::BTreeMap;
use std::io;

use paddock_store_api::{Action, BlockStore, Device, Done, Identity, MemoryDevice, Op, OpError, Outcome};
use paddock_types::{
    BlockRange, Blocks, Content, Digest, Generation, LayerId, NodeId, ObjectId, ReserveAccess, SlotId, Stamp,
    StoreId, Time, Version, Voucher,
};

use crate::Engine;
use crate::model::{SlotModel, build_at, data_of, object};

pub const MIB: u64 = 1 << 20;
pub const FIRST: BlockRange = BlockRange { start: 0, end: 1 };
pub const IDENTITY: Identity = Identity { cluster: 7, drive: NodeId(1).drive(1) };

pub struct Bench<E: Engine> {
    pub store: E::Store,
    pub device: MemoryDevice,
    pub settings: E::Settings,
}

/// The engine's default settings for a store of this capacity.
pub fn settings<E: Engine>(capacity_bytes: u64) -> E::Settings {
    E::settings(IDENTITY, StoreId(99), capacity_bytes)
}

/// An untagged version. [`write`] and [`build_at`] tag it for each block.
pub fn version(sequence: u64, content: Content) -> Version {
    Version { content, ..Version::untagged(Stamp { generation: Generation(1), sequence }) }
}

pub fn write(object: ObjectId, blocks: std::ops::Range<u16>, version: Version) -> Op {
    let blocks = build_at(object.index, BlockRange::new(blocks.start, blocks.end), true, |_| version);
    Op::Write { object, blocks, reserve_access: ReserveAccess::Ordinary }
}

pub fn replace(object: ObjectId, blocks: std::ops::Range<u16>, version: Version) -> Op {
    let blocks = build_at(object.index, BlockRange::new(blocks.start, blocks.end), true, |_| version);
    Op::Replace { object, blocks, reserve_access: ReserveAccess::Ordinary }
}

pub fn read(ObjectId { slot, layer, index }: ObjectId, range: BlockRange) -> Op {
    Op::Read { slot, layers: [layer].into_iter().collect(), index, range, with_data: true }
}

impl<E: Engine> Bench<E> {
    pub fn new(settings: E::Settings) -> Self {
        Self::on(MemoryDevice::new(1), settings)
    }

    pub fn on(mut device: MemoryDevice, settings: E::Settings) -> Self {
        Self { store: E::Store::open(&mut device, settings).unwrap(), device, settings }
    }

    pub fn reopen(&mut self) {
        self.store = E::Store::open(&mut self.device, self.settings).unwrap();
    }

    pub fn lose_power(&mut self) {
        self.device.lose_power();
        self.reopen();
    }

    pub fn run_until_idle(&mut self) {
        self.device.run(Time::ZERO, &mut self.store).unwrap();
    }

    /// Lets the time pass for which the store waits, up to `end`.
    pub fn run_until(&mut self, end: Time) {
        self.run_until_idle();
        while self.store.deadline() < end {
            self.store.expire(self.store.deadline());
            self.run_until_idle();
        }
    }

    pub fn attempt(&mut self, op: Op) -> Result<Done, OpError> {
        self.store.submit(0, op);
        self.run_until(Time::NEVER);
        self.store.poll_done().expect("the operation finishes").1.map(checked)
    }

    pub fn apply(&mut self, op: Op) {
        assert_eq!(self.attempt(op), Ok(Done::Ok));
    }

    /// The versions and the data, whatever the cause of any damage.
    pub fn read(&mut self, object: ObjectId, range: BlockRange) -> Result<Blocks, OpError> {
        self.attempt(read(object, range)).map(|done| match done {
            Done::Blocks(blocks) if blocks.has_damage() => Blocks { has_unreadable: false, ..blocks },
            Done::Blocks(blocks) => blocks,
            Done::Ok | Done::Outranked => panic!("a read gave no blocks"),
        })
    }

    /// What lies beneath the marks of the object's counterparts in these layers.
    pub fn read_beneath(
        &mut self,
        ObjectId { slot, index, .. }: ObjectId,
        layers: &[LayerId],
        range: BlockRange,
    ) -> Result<Blocks, OpError> {
        match self.attempt(Op::ReadBeneath { slot, layers: layers.into(), index, range })? {
            Done::Blocks(blocks) => Ok(blocks),
            Done::Ok | Done::Outranked => panic!("a read gave no blocks"),
        }
    }

    pub fn digests(&self, SlotId(slot): SlotId) -> BTreeMap<ObjectId, Digest> {
        let digests: BTreeMap<_, _> =
            self.store.objects(object(slot, 0, 0)..=object(slot, u64::MAX, u32::MAX)).collect();
        assert_eq!(self.store.slot_digest(SlotId(slot)), digests.values().copied().sum());
        digests
    }

    /// Reads a whole slot, and checks that all data is what its stamp stands for.
    pub fn contents(&mut self, slot: SlotId) -> Result<SlotModel, OpError> {
        let mut model = SlotModel { assignment: self.store.assignment(slot), ..SlotModel::default() };
        for object in self.digests(slot).into_keys() {
            let blocks = self.read(object, BlockRange::OBJECT)?;
            let mut versions = blocks.versions();
            assert!(
                blocks == build_at(object.index, BlockRange::OBJECT, true, |_| versions.next().unwrap()),
                "wrong data in {object:?}"
            );
            let written = blocks.iter().filter(|&(_, version, _)| version != Version::UNWRITTEN);
            model.blocks.extend(written.map(|(block, version, _)| ((object, block), version)));
            if blocks.has_damage() {
                let beneath = self.read_beneath(object, &[object.layer], BlockRange::OBJECT)?;
                for ((block, version, data), mark) in beneath.iter().zip(blocks.versions()) {
                    assert!(
                        data.is_none_or(|data| data == data_of(version.stamp, block)),
                        "wrong data beneath"
                    );
                    if version != mark && version != Version::UNWRITTEN {
                        model.beneath.insert((object, block), version);
                    }
                }
            }
        }
        assert_eq!(self.digests(slot), model.digests());
        Ok(model)
    }

    /// Where the data of an object's first block lies.
    pub fn offset_of(&self, object: ObjectId) -> u64 {
        E::data_offset(&self.device, object)
    }

    pub fn device_bytes(&self) -> u64 {
        self.device.pages().len() as u64 * 4096
    }
}

/// A device that fails after a number of changes, as if the process had been killed at that point.
pub struct Dying<'a> {
    pub device: &'a mut MemoryDevice,
    pub changes_left: usize,
}

impl Device for Dying<'_> {
    fn perform(&mut self, action: &Action) -> io::Result<Outcome> {
        if !matches!(action, Action::Read { .. }) {
            self.changes_left = self.changes_left.checked_sub(1).ok_or(io::ErrorKind::BrokenPipe)?;
        }
        self.device.perform(action)
    }

    fn fixed_bytes(&self) -> Option<u64> {
        self.device.fixed_bytes()
    }
}

/// A store's answer without its checksum, which must match.
pub fn checked(done: Done) -> Done {
    let Done::Blocks(answer) = done else { return done };
    assert!(answer.voucher != Voucher::None && answer.matches_checksum(), "no checksum covers the answer");
    Done::Blocks(Blocks { voucher: Voucher::None, ..answer })
}
