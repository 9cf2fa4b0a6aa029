//! A store that loses power at any point, on a drive that flips bits and loses, repeats or misplaces pages,
//! in a file system that fills up.
//!
//! Recovery must never panic, and a read must never return other data than its stamp stands for. Until the
//! drive has done damage, the store must open and have every write that it has acknowledged. In the end a
//! start and an inspection get [forged](forgery) records and leaves, and must not panic on those either.

mod forgery;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use paddock_page_store::{Inspection, Keys, Settings, Store};
use paddock_store_api::{BlockStore, Device, Done, Identity, MemoryDevice, Op, OpError};
use paddock_types::{
    BLOCK_BYTES, BlockRange, Blocks, Content, Epoch, Generation, LayerId, Losses, NodeId, ObjectId,
    ObjectIndex, ReserveAccess, SlotId, Stamp, StoreId, Time, Version,
};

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

/// Writes stay within so many blocks of an object, which keeps a run quick.
const BLOCKS: u16 = 48;
const DEVICE_BYTES: u64 = 1 << 30;
/// How much of the input chooses the forgeries.
const FORGERY_BYTES: usize = 48;
const SLOTS: u32 = 2;
const TICK: Duration = Duration::from_millis(100);

struct Harness {
    device: MemoryDevice,
    store: Store,
    now: Time,
    /// The stamp of each block's latest acknowledged write. `None` once the drive has done damage.
    acknowledged: Option<BTreeMap<(ObjectId, u16), Stamp>>,
    writes: Vec<(ObjectId, BlockRange, Stamp)>,
}

pub fn run(bytes: &[u8]) -> Reached {
    let input = &mut Input(bytes);
    let (seed, forgeries) = (input.byte().into(), &mut Input(input.bytes(FORGERY_BYTES)));
    let is_file = seed < 96;
    let mut harness =
        Harness::on(if is_file { MemoryDevice::new(seed) } else { MemoryDevice::fixed(seed, DEVICE_BYTES) });
    let mut reached = play(&mut harness, input);
    harness.device.lose_power();
    while !is_file && !forgeries.is_empty() {
        let mut device = harness.device.clone();
        if forgery::forge(&mut device, forgeries, &mut reached).is_err() {
            break;
        }
        for choice in 0..6 {
            inspect(device.clone(), object(&mut Input(&[choice])));
        }
        let is_accepted = Store::open(&mut device, settings(0)).is_ok();
        reached.insert(if is_accepted { "a forgery is accepted" } else { "a forgery is refused" });
    }
    reached
}

/// `start` must differ each time, as the store id that a real node draws does.
fn settings(start: u64) -> Settings {
    let settings = Settings::new(
        Identity { cluster: 1, drive: NodeId(1).drive(1) },
        StoreId(start),
        Keys::PREDICTABLE,
        256 << 20,
    );
    Settings { delta_bytes: 256, ..settings.tiny() }
}

fn inspect(device: MemoryDevice, object: ObjectId) {
    if let Ok(mut inspection) = Inspection::open(device, None) {
        _ = inspection.blocks(object, BlockRange::new(0, BLOCKS));
    }
}

fn play(harness: &mut Harness, input: &mut Input<'_>) -> Reached {
    let (mut earlier, mut reached) = (harness.device.clone(), Reached::new());
    while !input.is_empty() {
        match input.byte() {
            0..144 => harness.write(input),
            144..192 => harness.run(usize::MAX),
            192..196 if harness.device.fixed_bytes().is_none() => {
                let left = u64::from(input.byte()) << 12;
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
                inspect(harness.device.clone(), object(input));
                let Ok(store) = Store::open(&mut harness.device, settings(harness.now.as_micros())) else {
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

fn object(input: &mut Input<'_>) -> ObjectId {
    let choice = u32::from(input.byte());
    ObjectId { slot: SlotId(choice % SLOTS), layer: LayerId(1), index: ObjectIndex(choice / SLOTS % 3) }
}

/// What a block with this stamp holds, wherever it is.
fn data_of(stamp: Stamp, block: u16) -> Vec<u8> {
    (stamp.sequence << 16 | u64::from(block)).to_le_bytes().repeat(BLOCK_BYTES / 8)
}

fn damage(device: &mut MemoryDevice, earlier: &MemoryDevice, input: &mut Input<'_>) {
    let pages = device.pages();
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

impl Harness {
    fn on(mut device: MemoryDevice) -> Self {
        let store = Store::open(&mut device, settings(1)).expect("the drive is sound");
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
