//! Upgrades the cluster that `tests/data/make.sh` had the old program write. The cluster tests run it afterwards.

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;
use std::{fs, io};

use bytes::Bytes;
use paddock_page_store::format::PAGE;
use paddock_page_store::{Inspection, Store};
use paddock_store_api::{Action, BlockStore, Device, MemoryDevice, Op, OpenError, Outcome, PAGE_BYTES};
use paddock_types::{
    BlockRange, Blocks, Content, Generation, LayerId, NodeId, ObjectId, ObjectIndex, ReserveAccess, SlotId,
    Stamp, Tag, Time,
};
use tempfile::TempDir;

use crate::store::{Converted, convert, needed_bytes, settings};
use crate::{Error, Node, Plan, Summary, old, weights};

const NODES: [&str; 4] = ["n1", "n2", "n3", "n4"];
/// It was killed, and has data in its log.
const KILLED: &str = "n2";
const CAPACITY_BYTES: u64 = 1 << 30;

/// Each written block's stamp, and its bytes unless it is zeroes.
type Contents = BTreeMap<(ObjectId, u16), (Stamp, Option<Bytes>)>;

struct OldCluster(TempDir);

/// A device whose power fails during one of its writes or syncs.
struct Cut<'a> {
    device: &'a mut MemoryDevice,
    changes_left: usize,
}

#[test]
fn a_loss_of_power_at_any_write_leaves_the_old_store_or_a_switch_that_can_be_finished() {
    let cluster = OldCluster::new();
    for is_raw in [false, true] {
        let expected = old_contents(&mut cluster.device(KILLED, 0, is_raw)).unwrap();
        let (mut before_switch, mut within_switch) = (0, 0);
        for changes_left in 0.. {
            let mut device = cluster.device(KILLED, changes_left as u64, is_raw);
            let mut cut = Cut { device: &mut device, changes_left };
            let converted = prepare(&mut cut).ok();
            if converted.as_ref().is_some_and(|it| it.staged.switch(&mut cut).is_ok()) {
                device.lose_unsynced();
                assert!(new_contents(device) == expected);
                break;
            }
            device.lose_power();
            let staged = match converted.map(|it| it.staged) {
                Some(staged) if staged.has_begun(&mut device).unwrap() => {
                    assert!(matches!(old_contents(&mut device), Err(OpenError::NewerFormat { .. })));
                    match Inspection::open(device.clone()) {
                        Err(OpenError::OlderFormat { .. }) => within_switch += 1,
                        _ => assert!(new_contents(device.clone()) == expected),
                    }
                    staged
                }
                staged => {
                    before_switch += 1;
                    assert!(old_contents(&mut device).unwrap() == expected, "cut after {changes_left}");
                    assert!(matches!(Inspection::open(device.clone()), Err(OpenError::OlderFormat { .. })));
                    staged.unwrap_or_else(|| prepare(&mut device).unwrap().staged)
                }
            };
            assert!(staged.is_intact(&mut device).unwrap());
            staged.switch(&mut device).unwrap();
            assert!(new_contents(device) == expected, "cut after {changes_left}");
        }
        assert!(before_switch > 5 && within_switch > 3, "{before_switch} and {within_switch} cuts");
    }
}

#[test]
fn a_converted_device_keeps_its_proof_and_can_be_filled_without_harm_to_its_old_data() {
    let cluster = OldCluster::new();
    for name in NODES {
        let mut device = cluster.device(name, 0, true);
        let (old, expected) =
            (old::store::Store::open(&mut device).unwrap(), old_contents(&mut device).unwrap());
        assert!(Some(needed_bytes(&old, &old.occupied())) <= device.fixed_bytes());
        prepare(&mut device).unwrap().staged.switch(&mut device).unwrap();

        let mut store = Store::open(&mut device, settings(&old, CAPACITY_BYTES)).unwrap();
        assert_eq!((store.watermark(), store.proof()), (old.watermark(), old.proof()));
        assert_eq!(store.proof().is_closed, name != KILLED);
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
fn a_corrupt_block_becomes_a_mark_and_an_unreadable_one_stops_the_upgrade() {
    let mut device = OldCluster::new().device("n1", 0, true);
    let mut old = old::store::Store::open(&mut device).unwrap();
    let (object, _) =
        old.objects().into_iter().max_by_key(|&(object, bytes)| (bytes, !object.layer.0)).unwrap();
    let block = old.blocks(&mut device, object).unwrap().remove(0);
    let offset = block.page.unwrap() * PAGE;

    device.fail_reads_of(offset);
    assert!(matches!(prepare(&mut device), Err(OpenError::Unreadable { offset: at }) if at == offset));
    device.restore_reads();
    device.damage(offset, &[1]);
    let converted = prepare(&mut device).unwrap();
    assert_eq!(converted.damaged_blocks, 1);
    converted.staged.switch(&mut device).unwrap();
    let found = Inspection::open(device).unwrap().blocks(object, BlockRange::new(0, 2)).unwrap().unwrap();
    let version = found[0].version;
    assert_eq!(
        (version.stamp, version.tag, version.content),
        (block.version().stamp, Tag::NONE, Content::Damaged)
    );
    assert!(found[1].intact && found[1].version.has_data());
}

#[test]
fn a_plan_needs_a_current_summary_of_every_node_in_any_order() {
    let mut summaries = OldCluster::new().summaries();
    let ends = Vec::from_iter(summaries.iter().map(|it| it.parse_log().unwrap().end()));
    assert!(ends.iter().any(|end| *end != ends[0]), "the logs should end in different places");
    let plan = Plan::new(&summaries).unwrap();
    assert_eq!(plan.moving_slots, 0);
    for _ in NODES {
        summaries.rotate_left(1);
        assert!(Plan::new(&summaries).unwrap().log == plan.log);
        let refusal = Plan::new(&summaries[1..]);
        assert!(matches!(refusal, Err(Error::MissingNodes(names)) if names == [summaries[0].name()]));
    }
    summaries[0].watermark.boot.0 -= 1;
    assert!(matches!(Plan::new(&summaries), Err(Error::StaleSummary(name)) if name == "n1"));
}

#[test]
fn a_repeat_keeps_what_is_prepared_unless_that_has_changed() {
    let cluster = OldCluster::new();
    let bytes_read = || {
        let mut read = 0;
        cluster.open("n1").unwrap().unwrap().prepare(&mut |bytes| read += bytes).unwrap();
        read
    };
    let all = bytes_read();
    assert!(all > 0);
    assert_eq!(bytes_read(), 0);
    fs::write(cluster.file("n1", "store.upgrade"), []).unwrap();
    assert_eq!(bytes_read(), all);
}

#[test]
fn a_switch_that_stops_between_the_store_and_the_log_is_finished_by_the_next_run() {
    let cluster = OldCluster::new();
    let plan = Plan::new(&cluster.summaries()).unwrap();
    let mut node = cluster.open("n1").unwrap().unwrap();
    node.prepare(&mut drop).unwrap();
    let spare = cluster.file("n1", "events.new");
    fs::remove_file(&spare).and_then(|()| fs::create_dir(&spare)).unwrap();
    assert!(node.switch(&plan).is_err());

    fs::remove_dir(spare).unwrap();
    assert!(cluster.open("n1").unwrap().is_none());
    assert!(fs::read(cluster.file("n1", "events")).unwrap().starts_with(&plan.log));
    assert!(!cluster.file("n1", "upgrade").exists() && !cluster.file("n1", "store.overflow").exists());
    assert!(cluster.open("n1").unwrap().is_none());
}

#[test]
fn a_store_with_pages_in_its_overflow_area_and_a_damaged_log_are_refused() {
    let cluster = OldCluster::new();
    let overwrite =
        |path, offset| fs::File::options().write(true).open(path)?.write_all_at(b"damage", offset);
    overwrite(cluster.file("n3", "events"), 2000).unwrap();
    assert!(matches!(Plan::new(&cluster.summaries()), Err(Error::NotAtRest(why)) if why.contains("n3")));
    overwrite(cluster.file("n1", "store.overflow"), 0).unwrap();
    assert!(matches!(cluster.open("n1"), Err(Error::NeedsOperator { .. })));
}

#[test]
fn every_state_that_the_old_cluster_went_through_is_refused_or_converts_to_a_sound_one() {
    let summaries = OldCluster::new().summaries();
    let (log, mut outcomes) = (&summaries[0].log, BTreeMap::new());
    for log in (0..=log.len()).filter_map(|length| old::log::Log::parse(&log[..length])) {
        outcomes.entry(log.end()).or_insert_with(|| {
            let old = log.replay();
            let convert =
                |()| crate::state::convert(&old, &BTreeMap::new(), &BTreeMap::new()).check_invariants();
            crate::state::check(&old).map(convert).is_ok()
        });
    }
    assert!(outcomes.values().any(|&converts| converts) && outcomes.values().any(|&converts| !converts));
}

#[test]
fn no_slot_changes_its_target_whatever_the_old_weights_and_sizes() {
    // Zones, and a pattern of weights and sizes in TB that repeats over the nodes.
    let clusters: [(_, _, &[_]); 7] = [
        (9, 3, &[(100, 8)]),
        (9, 3, &[(100, 4), (100, 15)]),
        (5, 4, &[(100, 8)]),
        (4, 4, &[(100, 8), (100, 8), (100, 8), (50, 4)]),
        (7, 7, &[(100, 4), (250, 8), (30, 15)]),
        (19, 5, &[(100, 4), (200, 8)]),
        (60, 10, &[(100, 4), (100, 8), (170, 15)]),
    ];
    for (count, zones, pattern) in clusters {
        let nodes = Vec::from_iter((0..count).zip(pattern.iter().cycle()).map(|(n, &(weight, size))| {
            weights::Node {
                id: NodeId::of(&format!("n{n}")),
                zone: format!("z{}", n % zones),
                weight,
                capacity_bytes: size * 1_000_000_000_000,
            }
        }));
        let candidates = nodes.iter().map(|it| old::placement::Candidate {
            node: it.id,
            zone: &it.zone,
            weight: it.weight,
        });
        let placement = old::placement::Placement::new(candidates);
        let slots = Vec::from_iter((0..5000).map(SlotId).map(|slot| (slot, placement.target(slot))));
        let (found, moving) = weights::fit(&nodes, &slots);
        println!(
            "{count} nodes in {zones} zones: mean weight {}",
            found.values().sum::<u32>() as usize / count
        );
        assert_eq!(moving, 0, "{count} nodes in {zones} zones");
    }
}

impl OldCluster {
    fn new() -> Self {
        let (folder, archive) =
            (TempDir::new().unwrap(), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/d397aac3.tar.xz"));
        assert!(
            Command::new("tar").args(["-xf", archive, "-C"]).arg(folder.path()).status().unwrap().success()
        );
        for file in NODES.map(|name| folder.path().join(name).join("node.toml")) {
            let text = fs::read_to_string(&file).unwrap();
            fs::write(file, text.replace("@DIR@", folder.path().to_str().unwrap())).unwrap();
        }
        Self(folder)
    }

    fn file(&self, node: &str, name: &str) -> PathBuf {
        self.0.path().join(node).join("data").join(name)
    }

    fn open(&self, node: &str) -> Result<Option<Node>, Error> {
        Node::open(&self.0.path().join(node).join("node.toml"))
    }

    fn summaries(&self) -> Vec<Summary> {
        NODES.map(|name| self.open(name).unwrap().unwrap().summary().clone()).into()
    }

    /// The node's store, in a file or on a device that has 80% of its extents in use. Three at least are free,
    /// since even an empty new store needs 9 MiB.
    fn device(&self, node: &str, seed: u64, is_raw: bool) -> MemoryDevice {
        let mut file = paddock_device::StoreFile::peek(&self.file(node, "store")).unwrap();
        let old = old::store::Store::open(&mut file).unwrap();
        let occupied = old.occupied();
        let end = occupied.last().unwrap().end * PAGE;
        let extents = occupied.len() + (occupied.len() / 4).max(3);
        let size = (old.first_extent_page() * PAGE + extents as u64 * paddock_types::OBJECT_BYTES).max(end);
        let mut device = if is_raw { MemoryDevice::fixed(seed, size) } else { MemoryDevice::new(seed) };
        let mut offset = 0;
        while let Ok(found) = rustix::fs::seek(&file, rustix::fs::SeekFrom::Data(offset))
            && found < end
        {
            let Ok(Outcome::Read(page)) = file.perform(&Action::Read { offset: found, length: PAGE_BYTES })
            else {
                panic!("the store cannot be read");
            };
            device.perform(&Action::write(found, page)).unwrap();
            offset = found + PAGE;
        }
        device.perform(&Action::Sync).unwrap();
        device
    }
}

impl Device for Cut<'_> {
    fn perform(&mut self, action: &Action) -> io::Result<Outcome> {
        if !matches!(action, Action::Read { .. }) {
            if self.changes_left == 0 {
                if let Action::Write { offset, parts, .. } = action.clone() {
                    self.device.perform(&Action::Write { offset, parts, is_durable: false })?;
                }
                return Err(io::Error::other("the power has failed"));
            }
            self.changes_left -= 1;
        }
        self.device.perform(action)
    }

    fn fixed_bytes(&self) -> Option<u64> {
        self.device.fixed_bytes()
    }
}

fn prepare(device: &mut impl Device) -> Result<Converted, OpenError> {
    convert(&mut old::store::Store::open(device)?, device, None, CAPACITY_BYTES, &mut drop)
}

fn old_contents(device: &mut MemoryDevice) -> Result<Contents, OpenError> {
    let (mut old, mut contents) = (old::store::Store::open(device)?, Contents::new());
    for (object, _) in old.objects() {
        for (number, block) in (0..).zip(old.blocks(device, object)?) {
            let bytes = block.page.map(|page| paddock_page_store::format::Reader::new(device).page(page));
            let bytes = bytes.transpose()?.flatten();
            assert!(bytes.as_ref().is_none_or(|bytes| old.is_intact(object, &block, bytes)));
            if block.version().content != Content::Unwritten {
                contents.insert((object, number), (block.version().stamp, bytes));
            }
        }
    }
    Ok(contents)
}

fn new_contents(device: MemoryDevice) -> Contents {
    let (mut store, mut contents) = (Inspection::open(device).unwrap(), Contents::new());
    for (object, _) in Vec::from_iter(store.objects()) {
        for block in store.blocks(object, BlockRange::OBJECT).unwrap().unwrap() {
            assert!(block.intact && !block.version.is_damaged());
            if block.version.content != Content::Unwritten {
                let bytes = block.offset.and_then(|offset| store.page_at(offset).unwrap());
                contents.insert((object, block.block), (block.version.stamp, bytes));
            }
        }
    }
    contents
}
