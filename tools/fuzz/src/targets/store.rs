//! A store that loses power at any point, on a drive that flips bits and loses, repeats or misplaces pages,
//! in a file system that fills up.
//!
//! Recovery must never panic, and a read must never return other data than its stamp stands for. Until the
//! drive has done damage, the store must open and have every write that it has acknowledged.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use paddock_store::{Inspection, Keys, Settings, Store};
use paddock_store_api::{BlockStore, Device, Done, FileSystemSpace, Identity, MemoryDevice, Op, OpError};
use paddock_types::{
    BLOCK_BYTES, BlockRange, Blocks, Content, Epoch, Generation, LayerId, Losses, NodeId, OBJECT_BLOCKS,
    ObjectId, ObjectIndex, ReserveAccess, SlotId, Stamp, StoreId, Time, Version,
};

use crate::Reached;
use crate::input::Input;

pub const MILESTONES: &[&str] =
    &["a write survives", "a damaged block is reported", "lost stamps are reported"];

/// Writes stay within so many blocks of an object, which keeps a run quick.
pub(super) const BLOCKS: u16 = 48;
pub(super) const IDENTITY: Identity = Identity { cluster: 1, node: NodeId(1) };
pub(super) const CAPACITY_BYTES: u64 = 256 << 20;
const SLOTS: u32 = 2;
const TICK: Duration = Duration::from_millis(100);

/// What the harness needs of an engine besides [`BlockStore`].
pub(super) trait Engine: BlockStore {
    /// `start` must differ each time, as the store id that a real node draws does.
    fn settings(start: u64) -> Self::Settings;

    /// Reads an object of a stopped store, as `paddock inspect` does.
    fn inspect(device: MemoryDevice, object: ObjectId);
}

impl Engine for Store {
    fn settings(start: u64) -> Settings {
        Settings::new(IDENTITY, StoreId(start), Keys::PREDICTABLE, CAPACITY_BYTES).tiny()
    }

    fn inspect(device: MemoryDevice, object: ObjectId) {
        if let Ok(mut inspection) = Inspection::open(device) {
            _ = inspection.blocks(object, BlockRange::new(0, BLOCKS));
        }
    }
}

pub(super) struct Harness<S> {
    pub(super) device: MemoryDevice,
    store: S,
    now: Time,
    /// The stamp of each block's latest acknowledged write. `None` once the drive has done damage.
    acknowledged: Option<BTreeMap<(ObjectId, u16), Stamp>>,
    writes: Vec<(ObjectId, BlockRange, Stamp)>,
}

/// A file and a block device that each hold one full object. Only a full object gets a shadow extent, but it makes
/// a run several times slower, so few runs begin with one.
static DRIVES_WITH_A_FULL_OBJECT: LazyLock<[MemoryDevice; 2]> = LazyLock::new(|| {
    [MemoryDevice::new(1), MemoryDevice::fixed(2, 1 << 30)].map(|device| {
        let mut harness = Harness::<Store>::on(device);
        harness.submit(object(&mut Input(&[])), BlockRange::OBJECT, Content::Data, 0);
        harness.run(usize::MAX);
        harness.device
    })
});

pub fn run(bytes: &[u8]) -> Reached {
    let input = &mut Input(bytes);
    let mut harness = Harness::<Store>::on(match input.byte() {
        seed @ 0..112 => MemoryDevice::new(seed.into()),
        seed @ 112..224 => MemoryDevice::fixed(seed.into(), 1 << 30),
        224.. => input.choose(&*DRIVES_WITH_A_FULL_OBJECT),
    });
    play(&mut harness, input)
}

pub(super) fn play<S: Engine>(harness: &mut Harness<S>, input: &mut Input<'_>) -> Reached {
    let (mut earlier, mut reached) = (harness.device.clone(), Reached::new());
    while !input.is_empty() {
        match input.byte() {
            0..144 => harness.write(input),
            144..192 => harness.run(usize::MAX),
            192..196 if harness.device.fixed_bytes().is_none() => {
                let left = FileSystemSpace {
                    free_bytes: u64::from(input.byte()) << 12,
                    overflow_bytes: harness.store.wanted_overflow_bytes(),
                };
                harness.device.fill_file_system(harness.now, left, TICK * 4);
            }
            192..216 => harness.run(input.below(8)),
            216..224 => earlier = harness.device.clone(),
            224..232 => harness.check(&mut reached),
            step @ 232.. => {
                harness.device.lose_power();
                if step >= 244 {
                    harness.acknowledged = None;
                    for _ in 0..=input.below(4) {
                        damage(&mut harness.device, &earlier, input);
                    }
                }
                // `paddock inspect` reads a stopped store through other code, which must not panic either.
                S::inspect(harness.device.clone(), object(input));
                let Ok(store) = S::open(&mut harness.device, S::settings(harness.now.as_micros())) else {
                    assert!(harness.acknowledged.is_none(), "a sound store does not open");
                    return reached;
                };
                harness.store = store;
                harness.check(&mut reached);
                harness.begin_assignments();
            }
        }
    }
    reached
}

pub(super) fn object(input: &mut Input<'_>) -> ObjectId {
    let choice = u32::from(input.byte());
    ObjectId { slot: SlotId(choice % SLOTS), layer: LayerId(1), index: ObjectIndex(choice / SLOTS % 3) }
}

/// What a block with this stamp holds, wherever it is.
fn data_of(stamp: Stamp, block: u16) -> Vec<u8> {
    (stamp.sequence << 16 | u64::from(block)).to_le_bytes().repeat(BLOCK_BYTES / 8)
}

fn damage(device: &mut MemoryDevice, earlier: &MemoryDevice, input: &mut Input<'_>) {
    // The rest of the full object would otherwise take nearly every hit, and is never read.
    let is_unread = |page: &[u8]| {
        let first = u64::from_le_bytes(*page.first_chunk().expect("a page is long"));
        (BLOCKS.into()..OBJECT_BLOCKS.into()).contains(&first) && page[..8] == page[8..16]
    };
    let mut pages = device.pages();
    pages.retain(|&offset| !is_unread(&device.page(offset)[0]));
    let offset = input.choose(&pages);
    let [old, _] = device.page(offset);
    let new = match input.below(5) {
        0 => Bytes::from(vec![0; old.len()]),
        1 => earlier.page(offset)[0].clone(),
        2 => device.page(input.choose(&pages))[0].clone(),
        3 => return device.damage(offset + input.below(32) as u64, input.bytes(4)),
        _ => return device.damage(offset + input.below(old.len() - 4) as u64, input.bytes(4)),
    };
    device.damage(offset, &Vec::from_iter(old.iter().zip(&new).map(|(old, new)| old ^ new)));
}

impl<S: Engine> Harness<S> {
    pub(super) fn on(mut device: MemoryDevice) -> Self {
        let store = S::open(&mut device, S::settings(1)).expect("the drive is sound");
        let mut harness =
            Self { device, store, now: Time::ZERO, acknowledged: Some(BTreeMap::new()), writes: Vec::new() };
        harness.begin_assignments();
        harness
    }

    /// Does what a replica does when it rejoins: clears the store's record of losses, and begins an assignment for
    /// each slot.
    fn begin_assignments(&mut self) {
        let epoch = self.store.watermark().boot.next();
        self.store.submit(u64::MAX, Op::Boot { epoch });
        for slot in (0..SLOTS).map(SlotId) {
            if self.store.assignment(slot).is_none() {
                self.store.submit(u64::MAX, Op::BeginAssignment { slot, assignment: Epoch(1) });
            }
        }
        self.run(usize::MAX);
    }

    fn write(&mut self, input: &mut Input<'_>) {
        let (object, start) = match (input.below(4), self.writes.last()) {
            (0, _) => (object(&mut Input(&[])), 0),
            (1, Some(&(object, range, _))) => (object, range.end % BLOCKS),
            _ => (object(input), u16::from(input.byte()) % BLOCKS),
        };
        let range = BlockRange::new(start, BLOCKS.min(start + input.choose(&[1, 1, 2, 4, 8, 16])));
        let (range, content) = match input.byte() {
            0..192 => (range, Content::Data),
            192..252 => (range, Content::Zero),
            252.. => (BlockRange::OBJECT, Content::Zero),
        };
        self.submit(object, range, content, self.writes.len() as u64 + 1);
    }

    fn submit(&mut self, object: ObjectId, range: BlockRange, content: Content, sequence: u64) {
        let stamp = Stamp { generation: Generation(1), sequence };
        let with_data = range.iter().filter(|_| content == Content::Data);
        let data = Vec::from_iter(with_data.map(|block| data_of(stamp, block))).concat();
        let blocks = Blocks::uniform(range, Version { content, ..Version::untagged(stamp) }, data.into());
        self.store.submit(
            self.writes.len() as u64,
            Op::Write { object, blocks, reserve_access: ReserveAccess::Ordinary },
        );
        self.writes.push((object, range, stamp));
    }

    /// Lets the drive finish so many operations.
    fn run(&mut self, operations: usize) {
        self.now += TICK;
        self.store.expire(self.now);
        for _ in 0..operations {
            if !self.device.step(self.now, &mut self.store).expect("no sync fails") {
                break;
            }
        }
        while let Some((token, result)) = self.store.poll_done() {
            let write = usize::try_from(token).ok().and_then(|index| self.writes.get(index));
            if let (Some(&(object, range, stamp)), Some(acknowledged)) = (write, &mut self.acknowledged) {
                if result == Err(OpError::Full) {
                    continue;
                }
                assert_eq!(result, Ok(Done::Ok), "a write failed on a sound drive");
                for block in range.iter().take_while(|&block| block < BLOCKS) {
                    let latest = acknowledged.entry((object, block)).or_default();
                    *latest = stamp.max(*latest);
                }
            }
        }
    }

    fn check(&mut self, reached: &mut Reached) {
        // A read waits for the writes before it, and those may be waiting for space.
        self.device.free_file_system();
        self.now += TICK * 4;
        self.run(usize::MAX);
        for object in (0..6).map(|choice| object(&mut Input(&[choice]))) {
            let ObjectId { slot, layer, index } = object;
            let (layers, range) = ([layer].into_iter().collect(), BlockRange::new(0, BLOCKS));
            self.store.submit(u64::MAX, Op::Read { slot, layers, index, range, with_data: true });
            self.device.run(self.now, &mut self.store).expect("no sync fails");
            let Ok(Done::Blocks(blocks)) = self.store.poll_done().expect("a read ends").1 else {
                assert!(self.acknowledged.is_none(), "a read failed on a sound drive");
                assert_ne!(self.store.lost(), Losses::None, "a read failed, and no loss is reported");
                reached.insert("lost stamps are reported");
                continue;
            };
            for (block, Version { stamp, content, .. }, data) in blocks.iter() {
                assert!(data.is_none_or(|data| data == data_of(stamp, block)), "wrong data in {object:?}");
                if content == Content::Damaged {
                    reached.insert("a damaged block is reported");
                }
                if let Some(&latest) = self.acknowledged.as_ref().and_then(|it| it.get(&(object, block))) {
                    assert!(stamp >= latest && content != Content::Damaged, "an acknowledged write is lost");
                    reached.insert("a write survives");
                }
            }
        }
    }
}
