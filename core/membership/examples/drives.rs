//! Measures how evenly the drives of a cluster fill, and how a dead drive is recovered.
//!
//! The state and the balancer are the product's. The data is modelled: the cluster is 70% full, and each disk is written
//! from its start up to a random point. A fill gets an equal share of each drive and link on its way.
//!
//! `cargo run --release -p paddock-membership --example drives -- [DRIVE_MB_PER_SECOND [LINK_MBIT_PER_SECOND]]`

#[path = "../tests/cluster/mod.rs"]
mod cluster;

use std::collections::BTreeMap;
use std::mem;

use cluster::{Cluster, GIB, seconds};
use paddock_membership::{Command, DriveDeparture, Event, State, Trouble};
use paddock_types::{DriveId, NodeId, OBJECT_BYTES, ObjectIndex, SlotId};

const TB: u64 = 1_000_000_000_000;
const STRIPE_BYTES: u64 = 64 * GIB;

fn main() {
    let argument = |at, default| std::env::args().nth(at).map_or(default, |it| it.parse().expect("a number"));
    let (drive, link): (u64, u64) = (argument(1, 400), argument(2, 10_000));
    println!("Recovery may use {drive} MB/s of a drive, and {link} Mbit/s of a node's link.");
    for (nodes, terabytes, disks) in [
        (3, &[&[8; 8][..]][..], 100),
        (5, &[&[8; 8]], 100),
        (4, &[&[8; 8], &[8; 8], &[8; 8], &[8; 4]], 100),
        (1000, &[&[4; 12], &[8; 12], &[15; 12], &[4, 4, 4, 4, 8, 8, 8, 8, 15, 15, 15, 15]], 200_000),
    ] {
        println!("{nodes} nodes with drives of {terabytes:?} TB in turn, and {disks} disks");
        let mut model = Model::new(nodes, terabytes, disks, (drive * 1_000_000, link * 125_000));
        let placed = model.fullest();
        let (mut quiet, total) = (0, 3 * model.slot_bytes.values().sum::<u64>());
        while quiet < 300 {
            quiet = if model.step() { 0 } else { quiet + 1 };
        }
        println!(
            "  fullest drive / mean: {placed:.3} as placed; {:.3} after evening out, which moved {:.2}% of the data",
            model.fullest(),
            100.0 * mem::take(&mut model.copied) as f64 / total as f64
        );
        model.recover_largest_drive();
    }
}

struct Model {
    cluster: Cluster,
    slot_bytes: BTreeMap<SlotId, u64>,
    /// Of a drive and of a link, in bytes a second.
    rates: (u64, u64),
    /// What each open fill has copied.
    progress: BTreeMap<SlotId, u64>,
    copied: u64,
}

impl Model {
    fn new(nodes: usize, terabytes: &[&[u64]], disks: u64, rates: (u64, u64)) -> Self {
        let mut cluster = Cluster::new(0, 0);
        for node in 0..nodes {
            for (number, size) in (1..).zip(terabytes[node % terabytes.len()]) {
                cluster.store(&format!("n{node}/{number}")).capacity_bytes = size * TB;
            }
            cluster.join(&format!("n{node}"), &format!("z{}", node % 25));
        }
        let capacity: u64 = cluster.state.drives().map(|(_, it)| it.info.size_bytes).sum();
        let size = (capacity / 3 / disks * 14 / 10).next_multiple_of(OBJECT_BYTES);
        let (mut slot_bytes, mut random) = (BTreeMap::new(), fastrand::Rng::with_seed(1));
        for name in (0..disks).map(|number| format!("d{number}")) {
            cluster.command(Command::create_disk(&name, size)).unwrap();
            cluster.log.clear();
            let (disk, written) = (cluster.disk(&name), random.u64(..size));
            let width = u64::from(disk.stripe_width);
            for start in (0..written.div_ceil(STRIPE_BYTES)).map(|stripe| stripe * STRIPE_BYTES) {
                for head in
                    (0..width).map(|column| start + column * OBJECT_BYTES).filter(|&head| head < written)
                {
                    *slot_bytes.entry(disk.slot_of(ObjectIndex::containing(head))).or_default() +=
                        STRIPE_BYTES.min(written - start) / width;
                }
            }
        }
        cluster.fills = false;
        let mut model = Self { cluster, slot_bytes, rates, progress: BTreeMap::new(), copied: 0 };
        for (slot, homes) in Vec::from_iter(model.cluster.state.slots()) {
            for home in homes {
                *model.used_bytes(home) += model.bytes_of(slot);
            }
        }
        model
    }

    fn bytes_of(&self, slot: SlotId) -> u64 {
        self.slot_bytes.get(&slot).copied().unwrap_or(0)
    }

    fn used_bytes(&mut self, drive: DriveId) -> &mut u64 {
        &mut self.cluster.store(&self.cluster.state.drive_label(drive)).used_bytes
    }

    fn fullest(&self) -> f64 {
        let stores = || {
            self.cluster
                .reports
                .values()
                .flat_map(|it| it.report.stores.values())
                .map(|it| (it.used_bytes as f64, it.capacity_bytes as f64))
        };
        let mean = stores().map(|it| it.0).sum::<f64>() / stores().map(|it| it.1).sum::<f64>();
        stores().map(|(used, capacity)| used / capacity).fold(0.0, f64::max) / mean
    }

    fn recover_largest_drive(&mut self) {
        let (drive, record) = self.cluster.state.drives().max_by_key(|(_, it)| it.info.size_bytes).unwrap();
        let (rejoin_epoch, size) = (record.rejoin_epoch, record.info.size_bytes / TB);
        let departure = DriveDeparture {
            drive,
            rejoin_epoch,
            trouble: Trouble::Errors,
            problem: String::new(),
            watermark: None,
        };
        let (began, held) = (self.cluster.now, *self.used_bytes(drive));
        self.cluster.order(Event::DriveLeaves(Box::new(departure))).unwrap();
        while self.cluster.state.slot_count(drive) > 0 {
            assert!(self.cluster.now - began < seconds(86_400), "recovery is held");
            self.step();
        }
        println!(
            "  a dead {size} TB drive: three copies again after {:.1} minutes; copied / held: {:.3}; fullest drive / mean: {:.3}",
            (self.cluster.now - began).as_secs_f64() / 60.0,
            self.copied as f64 / held as f64,
            self.fullest()
        );
    }

    /// Lets a second pass. Returns whether any fill was open.
    fn step(&mut self) -> bool {
        self.cluster.run_for(seconds(1));
        let before = self.cluster.state.clone();
        // A fill reads half of its data from each of two holders. It uses three drives, and one direction of three links.
        let uses = |slot| {
            let step = before.planned_move(slot)?;
            let sources = before.replicas_of(slot)?.into_iter().filter(|&it| it != step.outgoing_replica);
            let ends = sources.map(|source| (source, 1)).chain([(step.incoming_replica, 2)]);
            Some((
                slot,
                Vec::from_iter(ends.flat_map(|(drive, halves)| {
                    [(Resource::Drive(drive), halves), (Resource::Link(drive.host(), halves == 2), halves)]
                })),
            ))
        };
        let fills = BTreeMap::from_iter(before.moves().filter_map(|(slot, _)| uses(slot)));
        let mut loads = BTreeMap::<_, u64>::new();
        for &(resource, halves) in fills.values().flatten() {
            *loads.entry(resource).or_default() += halves;
        }
        self.progress.retain(|slot, _| fills.contains_key(slot));
        for (&slot, uses) in &fills {
            let share = |(resource, _): &(Resource, _)| {
                2 * if matches!(resource, Resource::Drive(_)) { self.rates.0 } else { self.rates.1 }
                    / loads[resource]
            };
            let left = self.bytes_of(slot) - self.progress.get(&slot).copied().unwrap_or(0);
            let bytes = uses.iter().map(share).fold(left, u64::min);
            *self.progress.entry(slot).or_default() += bytes;
            self.copied += bytes;
        }
        let mut reports = self.cluster.move_reports();
        for report in &mut reports {
            if let Event::MovesResynced { moves, .. } = report {
                moves.retain(|(slot, _)| {
                    self.progress.get(slot).is_none_or(|&done| done == self.bytes_of(*slot))
                });
            }
        }
        reports.retain(|report| matches!(report, Event::MovesResynced { moves, .. } if !moves.is_empty()));
        if !reports.is_empty() {
            self.cluster.order_all(reports);
        }
        for (&slot, step) in fills.keys().filter_map(|slot| Some((slot, before.planned_move(*slot)?))) {
            let is_reported = |state: &State| state.move_in(slot).is_some_and(|it| it.is_reported());
            if is_reported(&self.cluster.state) && !is_reported(&before) {
                *self.used_bytes(step.outgoing_replica) -= self.bytes_of(slot);
                *self.used_bytes(step.incoming_replica) += self.bytes_of(slot);
            }
        }
        !fills.is_empty()
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Resource {
    Drive(DriveId),
    /// With whether the data comes in.
    Link(NodeId, bool),
}
