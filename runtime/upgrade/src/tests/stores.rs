//! Converts old stores on a simulated device.

use std::collections::BTreeMap;
use std::io;
use std::sync::Mutex;

use paddock_page_store::format::PAGE;
use paddock_page_store::{Inspection, Store};
use paddock_store_api::{Action, BlockStore, Device, MemoryDevice, Op, OpenError, Outcome};
use paddock_types::{
    BlockRange, Blocks, Content, Generation, LayerId, Losses, ObjectId, ObjectIndex, ReserveAccess, SlotId,
    Stamp, Tag, Time,
};
use rustix::fs::{SeekFrom, seek};
use xxhash_rust::xxh3::xxh3_64;

use super::OldCluster;
use crate::medium::{Medium, read_pages};
use crate::staging::Staged;
use crate::store::{Survey, settings};
use crate::{Options, old};

const CAPACITY_BYTES: u64 = 1 << 30;
/// All but the first were killed, and have data in their logs. The second has some in a shadow too.
const STORES: [(&str, &str); 4] = [
    ("varied", "n1/data/store"),
    ("varied", "n2/data/store"),
    ("full", "n1/device.img"),
    ("full", "n2/data/store"),
];

/// Each written block's stamp, and a hash of its bytes unless it is zeroes.
type Contents = BTreeMap<(ObjectId, u16), (Stamp, Option<u64>)>;

/// A file or a block device whose power can fail during a write, a sync or a truncation.
struct Drive(Mutex<State>);

#[derive(Clone)]
struct State {
    device: MemoryDevice,
    file_bytes: u64,
    durable_file_bytes: u64,
    changes: usize,
    cut_at: usize,
    /// Which of the changes were syncs or truncations.
    barriers: Vec<usize>,
    /// The most pages that the file has taken at a sync.
    peak_pages: usize,
}

#[test]
fn a_loss_of_power_at_any_change_leaves_the_old_store_or_a_switch_that_can_be_finished() {
    let cluster = OldCluster::new("varied");
    for is_raw in [false, true] {
        let cuts = cut_power(&Drive::load(&cluster, "n2/data/store", is_raw), |_, _| true);
        assert!(cuts.0 > 5 && cuts.1 > 3, "{cuts:?} cuts");
    }
}

#[test]
fn stores_that_are_four_fifths_full_and_full_of_holes_survive_a_loss_of_power_at_any_sync_or_truncation() {
    let cluster = OldCluster::new("full");
    for (path, is_raw) in [("n1/device.img", true), ("n2/data/store", false)] {
        let drive = Drive::load(&cluster, path, is_raw);
        assert!(drive.old().data_bytes() >= (128 << 20) * 4 / 5);
        cut_power(&drive, |change, barriers| barriers.contains(&change));
    }
}

#[test]
fn a_file_with_holes_is_packed_within_a_tenth_more_space_than_it_had() {
    let drive = Drive::load(&OldCluster::new("full"), "n2/data/store", false);
    let (old, before) = (drive.old(), drive.state());
    let allocated = before.device.pages().len() as u64 * PAGE;
    assert!(before.file_bytes > allocated * 3 / 2);
    let space =
        Survey::of(&old, &drive, &Options::default()).unwrap().space(&old, &drive, 128 << 20).unwrap();
    drive.upgrade(&Options::default()).unwrap();
    let after = drive.state();
    let promised = allocated + space.written_bytes + Staged::batch_bytes(space.total_bytes);
    let peak = (after.peak_pages as u64 * PAGE).max(after.file_bytes);
    assert!(
        peak <= promised.max(space.total_bytes) && peak < allocated * 11 / 10,
        "{allocated} grew to {peak}"
    );
}

#[test]
fn a_converted_device_keeps_its_proof_and_can_be_filled_without_harm_to_its_old_data() {
    for (nth, (archive, path)) in STORES.into_iter().enumerate() {
        let drive = Drive::load(&OldCluster::new(archive), path, true);
        let (old, expected) = (drive.old(), drive.old_contents());
        assert_eq!((old.proof().is_closed, old.logged_bytes() > 0 || nth == 0), (nth == 0, true), "{path}");
        drive.upgrade(&Options::default()).unwrap();

        let mut device = drive.state().device;
        let mut store = Store::open(&mut device, settings(&old, CAPACITY_BYTES)).unwrap();
        assert_eq!((store.watermark(), store.proof()), (old.watermark(), old.proof()));
        assert!(store.slots().eq(old.assignments()));
        let (layer, stamp) = (LayerId(u64::MAX), Stamp { generation: Generation(1), sequence: 1 });
        let blocks = Blocks::fresh(BlockRange::OBJECT, stamp, vec![1; BlockRange::OBJECT.bytes()].into());
        for index in (0..).map(ObjectIndex) {
            let (object, reserve_access) =
                (ObjectId { slot: SlotId(0), layer, index }, ReserveAccess::WholeReserve);
            store.submit(0, Op::Write { object, blocks: blocks.clone(), reserve_access });
            device.run(Time::ZERO, &mut store).unwrap();
            if store.poll_done().unwrap().1.is_err() {
                break;
            }
        }
        store.check_invariants();
        store.check_index();
        assert_eq!(store.leaked_bytes(), 0);
        assert!(store.capacity_bytes() - store.used_bytes() < 5 << 20);
        let mut found = new_contents(device);
        found.retain(|(object, _), _| object.layer != layer);
        assert!(found == expected);
    }
}

#[test]
fn damage_is_left_to_the_other_replicas_but_an_unreadable_page_only_at_the_operator_s_word() {
    let sound = Drive::load(&OldCluster::new("varied"), "n1/data/store", true);
    let old = sound.old();
    let table_of = |object| old.table(&mut (&sound as &dyn Medium), object).unwrap();
    let is_dense =
        |&object: &ObjectId| table_of(object).blocks.iter().all(|it| it.page.is_some() && it.home.is_none());
    let object = old.objects().into_iter().filter(is_dense).min_by_key(|object| object.layer).unwrap();
    let block = table_of(object).blocks.remove(0);
    let giving_up = Options { give_up_unreadable: true, ..Options::default() };

    for is_unreadable in [false, true] {
        let (drive, offset) = (sound.copy(), block.page.unwrap() * PAGE);
        drive.spoil(offset, is_unreadable);
        let refusal = drive.copy().upgrade(&Options::default());
        assert_eq!(
            matches!(refusal, Err(OpenError::Unreadable { offset: at }) if at == offset),
            is_unreadable
        );
        drive.upgrade(&giving_up).unwrap();
        let mut store = Inspection::open(drive.state().device, None).unwrap();
        let found = store.blocks(object, BlockRange::new(0, 2)).unwrap().unwrap();
        let version = found[0].version;
        assert_eq!(
            (version.stamp, version.tag, version.content),
            (block.version().stamp, Tag::NONE, Content::Damaged)
        );
        assert!(found[1].intact && found[1].version.has_data());
    }
}

#[test]
fn a_bad_page_of_stamps_makes_the_new_store_report_its_slot_as_lost() {
    let sound = Drive::load(&OldCluster::new("full"), "n1/device.img", true);
    let (old, giving_up) = (sound.old(), Options { give_up_unreadable: true, ..Options::default() });
    let object = old.objects()[0];
    let offset = old.table_pages(object).next().unwrap() * PAGE;
    for is_unreadable in [false, true] {
        let drive = sound.copy();
        drive.spoil(offset, is_unreadable);
        assert_eq!(drive.copy().upgrade(&Options::default()).is_err(), is_unreadable);
        drive.upgrade(&giving_up).unwrap();
        let store = Store::open(&mut drive.state().device, settings(&old, CAPACITY_BYTES)).unwrap();
        assert_eq!(store.lost(), Losses::Slots(vec![object.slot]));
    }
}

/// Cuts the power at each chosen change of the upgrade, and then repeats that. Returns how many cuts came before
/// the switch, and how many within it.
fn cut_power(original: &Drive, is_chosen: impl Fn(usize, &[usize]) -> bool) -> (usize, usize) {
    let (expected, options, whole) = (original.old_contents(), Options::default(), original.copy());
    whole.upgrade(&options).unwrap();
    let State { mut device, changes, barriers, .. } = whole.state();
    device.lose_unsynced();
    assert!(new_contents(device) == expected);

    let (mut before_switch, mut within_switch) = (0, 0);
    for cut_at in (0..changes).filter(|&change| is_chosen(change, &barriers)) {
        let drive = Drive(Mutex::new(State { cut_at, ..original.state() }));
        let mut staged = drive.prepare(&options).ok();
        staged.iter_mut().for_each(|staged| _ = staged.switch(&drive, &options));
        drive.lose_power();
        let is_refused =
            matches!(Inspection::open(drive.state().device, None), Err(OpenError::OlderFormat { .. }));
        if staged.as_ref().is_some_and(|staged| staged.has_begun(&drive).unwrap()) {
            let old = old::store::Store::open(&mut drive.state().device);
            assert!(matches!(old, Err(OpenError::NewerFormat { .. })));
            assert!(is_refused || new_contents(drive.state().device) == expected, "cut at {cut_at}");
            within_switch += 1;
        } else {
            assert!(is_refused && drive.old_contents() == expected, "cut at {cut_at}");
            before_switch += 1;
        }
        let mut staged = staged.unwrap_or_else(|| drive.prepare(&options).unwrap());
        assert!(staged.is_intact(&drive).unwrap());
        staged.switch(&drive, &options).unwrap();
        drive.lose_power();
        assert!(new_contents(drive.state().device) == expected, "cut at {cut_at}");
    }
    assert!(before_switch > 1 && within_switch > 1, "{before_switch} and {within_switch} cuts");
    (before_switch, within_switch)
}

impl Drive {
    /// As a block device, a file gets the least room that any new store needs.
    fn load(cluster: &OldCluster, path: &str, is_raw: bool) -> Self {
        let file = paddock_device::StoreFile::peek(&cluster.file(path)).unwrap();
        let bytes = file.file_bytes().unwrap();
        let size = if path.ends_with("store") { bytes + (12 << 20) } else { bytes };
        let (mut device, mut end) =
            (if is_raw { MemoryDevice::fixed(1, size) } else { MemoryDevice::new(1) }, 0);
        while let Ok(start) = seek(&file, SeekFrom::Data(end)) {
            end = seek(&file, SeekFrom::Hole(start)).unwrap();
            let Ok(Outcome::Read(pages)) = file.execute(&Action::read(&(start..end))) else {
                panic!("{path}")
            };
            device.perform(&Action::write(start, pages)).unwrap();
        }
        device.perform(&Action::Sync).unwrap();
        let (changes, barriers, peak_pages) = Default::default();
        let (file_bytes, durable_file_bytes, cut_at) = (bytes, bytes, usize::MAX);
        Self(Mutex::new(State {
            device,
            file_bytes,
            durable_file_bytes,
            changes,
            cut_at,
            barriers,
            peak_pages,
        }))
    }

    fn state(&self) -> State {
        self.0.lock().unwrap().clone()
    }

    fn copy(&self) -> Self {
        Self(Mutex::new(self.state()))
    }

    fn spoil(&self, offset: u64, is_unreadable: bool) {
        let device = &mut self.0.lock().unwrap().device;
        if is_unreadable { device.fail_reads_of(offset) } else { device.damage(offset, &[1; 1000]) }
    }

    /// An unsynced truncation has either happened or not.
    fn lose_power(&self) {
        let state = &mut *self.0.lock().unwrap();
        state.device.lose_power();
        if xxh3_64(&state.cut_at.to_le_bytes()).is_multiple_of(2) {
            state.file_bytes = state.durable_file_bytes;
        }
        state.cut_at = usize::MAX;
        state.sync();
    }

    fn old(&self) -> old::store::Store {
        old::store::Store::open(&mut (self as &dyn Medium)).unwrap()
    }

    fn prepare(&self, options: &Options) -> Result<Staged, OpenError> {
        let old = self.old();
        Ok(Survey::of(&old, self, options)?.convert(&old, self, 128 << 20, options)?.0)
    }

    fn upgrade(&self, options: &Options) -> Result<(), OpenError> {
        self.prepare(options)?.switch(self, options)
    }

    fn old_contents(&self) -> Contents {
        let (old, device, mut contents) = (self.old(), &mut (self as &dyn Medium), Contents::new());
        for object in old.objects() {
            let table = old.table(device, object).unwrap();
            assert!(!table.has_lost_stamps);
            for block in table.blocks.iter().filter(|it| it.version().content != Content::Unwritten) {
                let bytes = read_pages(device, block.page.as_slice()).unwrap().pop().flatten();
                assert!(bytes.as_ref().is_none_or(|bytes| old.is_intact(object, block, bytes)));
                contents
                    .insert((object, block.number), (block.version().stamp, bytes.map(|it| xxh3_64(&it))));
            }
        }
        contents
    }
}

impl State {
    fn count_change(&mut self, is_barrier: bool) -> io::Result<()> {
        if self.changes == self.cut_at {
            return Err(io::Error::other("the power has failed"));
        }
        self.barriers.extend(is_barrier.then_some(self.changes));
        self.changes += 1;
        Ok(())
    }

    fn sync(&mut self) {
        self.peak_pages =
            self.peak_pages.max(self.device.pages().partition_point(|&at| at < self.file_bytes));
        if let Some(length @ 1..) = self.durable_file_bytes.checked_sub(self.file_bytes) {
            self.device.perform(&Action::Discard { offset: self.file_bytes, length }).unwrap();
        }
        self.device.perform(&Action::Sync).unwrap();
        self.durable_file_bytes = self.file_bytes;
    }
}

impl Medium for Drive {
    fn execute(&self, action: &Action) -> io::Result<Outcome> {
        let state = &mut *self.0.lock().unwrap();
        match action.clone() {
            Action::Read { .. } => return state.device.perform(action),
            Action::Write { offset, parts, is_durable } => {
                let end = offset + parts.iter().map(|part| part.len() as u64).sum::<u64>();
                state.file_bytes = state.file_bytes.max(end);
                let counted = state.count_change(false);
                state.device.perform(&Action::Write {
                    offset,
                    parts,
                    is_durable: is_durable && counted.is_ok(),
                })?;
                counted?;
            }
            Action::Sync => state.count_change(true).map(|()| state.sync())?,
            _ => state.count_change(false)?,
        }
        Ok(Outcome::Done)
    }

    fn device_bytes(&self) -> Option<u64> {
        self.0.lock().unwrap().device.fixed_bytes()
    }

    fn file_bytes(&self) -> io::Result<u64> {
        Ok(self.0.lock().unwrap().file_bytes)
    }

    fn truncate(&self, bytes: u64) -> io::Result<()> {
        let state = &mut *self.0.lock().unwrap();
        state.file_bytes = bytes;
        state.count_change(true)
    }
}

fn new_contents(device: MemoryDevice) -> Contents {
    let (mut store, mut contents) = (Inspection::open(device, None).unwrap(), Contents::new());
    for (object, _) in Vec::from_iter(store.objects()) {
        for block in store.blocks(object, BlockRange::OBJECT).unwrap().unwrap() {
            assert!(block.intact && !block.version.is_damaged());
            if block.version.content != Content::Unwritten {
                let bytes = block.offset.and_then(|offset| store.page_at(offset).unwrap());
                contents.insert((object, block.block), (block.version.stamp, bytes.map(|it| xxh3_64(&it))));
            }
        }
    }
    contents
}
