//! The state of 1,000 nodes of 12 drives, with a gateway for every 80 attached disks.
#![allow(dead_code, unreachable_pub, reason = "each example uses its own part")]

use std::time::{Duration, Instant};

use paddock_membership::*;
use paddock_types::DiskId;

use crate::cluster::*;

pub const NODES: usize = 1000;
pub const DRIVES: u16 = 12;
pub const ZONES: usize = 20;
pub const DISKS_PER_GATEWAY: usize = 80;
pub const KEEP: u32 = 7;
/// As many disks as one command of `paddock disk snapshot --all` names.
pub const BATCH: usize = 256;

pub struct Fleet {
    pub cluster: Cluster,
    pub disks: Vec<DiskId>,
    random: fastrand::Rng,
}

impl Fleet {
    pub fn new(disks: usize) -> Self {
        Self::with_gateways_of(disks, DISKS_PER_GATEWAY)
    }

    pub fn with_gateways_of(disks: usize, per_gateway: usize) -> Self {
        let mut cluster = Cluster::new(0, ZONES);
        for node in 0..NODES {
            let name = format!("n{}", node + 1);
            for drive in 1..=DRIVES {
                cluster.store(&format!("{name}/{drive}"));
            }
            cluster.join(&name, &format!("z{}", node * ZONES / NODES));
        }
        for first in (0..disks).step_by(BATCH) {
            let seen = cluster.state.position();
            let create =
                |number| Event::command(Command::create_disk(&format!("vm-{number:06}"), 50 * GIB), seen);
            cluster.order_all((first..disks.min(first + BATCH)).map(create).collect());
        }
        let hosts = (0..disks.div_ceil(per_gateway)).map(|number| cluster.hello(&format!("hv-{number}"), 1));
        let hosts = Vec::from_iter(hosts);
        let disks = cluster.state.disks().map(|disk| disk.id).collect();
        let mut fleet = Self { cluster, disks, random: fastrand::Rng::with_seed(1) };
        let host_of = |disk: &Disk| hosts[usize::try_from(disk.id.0).unwrap() % hosts.len()];
        fleet.for_all(|_, disk| {
            KeyReport::of_one(disk, host_of(disk), vm_on(host_of(disk)), Step::Connect).into()
        });
        fleet.for_all(|_, disk| Event::Attach {
            disk: disk.id,
            to: host_of(disk),
            replaces: disk.generation,
        });
        fleet
    }

    /// Returns how long its entries took to apply, and their bytes.
    pub fn night(&mut self, number: u32) -> (Duration, usize) {
        let [asked, sealed] = self.take_snapshots(number);
        // The command is repeated once the snapshots are taken, and then removes the oldest.
        let costs = [asked, sealed, self.ask_for_snapshots(number), self.for_all(reconciled)];
        (costs.iter().map(|it| it.0).sum(), costs.iter().map(|it| it.1).sum())
    }

    pub fn take_snapshots(&mut self, night: u32) -> [(Duration, usize); 2] {
        [self.ask_for_snapshots(night), self.for_all(quiesced)]
    }

    pub fn ask_for_snapshots(&mut self, night: u32) -> (Duration, usize) {
        self.in_batches(|state, disks| {
            let groups = disks.iter().map(|&disk| vec![disk]).collect();
            let (name, retention) = (format!("night-{night}"), Some(Retention { keep: KEEP, prefix: None }));
            vec![Event::command(Command::SnapshotDisks { groups, name, retention }, state.position())]
        })
    }

    pub fn for_all(&mut self, event: impl Fn(&State, &Disk) -> Event) -> (Duration, usize) {
        self.in_batches(|state, disks| {
            disks.iter().map(|&id| event(state, state.disk(id).unwrap())).collect()
        })
    }

    pub fn in_batches(&mut self, events: impl Fn(&State, &[DiskId]) -> Vec<Event>) -> (Duration, usize) {
        let (mut applying, mut bytes) = (Duration::ZERO, 0);
        for disks in self.disks.clone().chunks(BATCH) {
            applying += self.apply(events(&self.cluster.state, disks));
            bytes += postcard::to_stdvec(&self.cluster.log[0].0).unwrap().len();
        }
        (applying, bytes)
    }

    pub fn apply(&mut self, events: Vec<Event>) -> Duration {
        self.cluster.log.clear();
        let _view = self.cluster.state.clone();
        let proposals = events
            .into_iter()
            .map(|event| Proposal { id: ProposalId(self.random.u128(..)), event })
            .collect();
        time_of(|| {
            assert!(self.cluster.commit(proposals).outcomes.iter().all(|(_, outcome)| outcome.is_ok()))
        })
    }
}

pub fn quiesced(_: &State, disk: &Disk) -> Event {
    Event::Quiesced { disk: disk.id, generation: disk.generation }
}

pub fn reconciled(_: &State, disk: &Disk) -> Event {
    Event::Transferred { disk: disk.id, transfer: disk.history.reconciliation.unwrap() }
}

pub fn time_of(work: impl FnOnce()) -> Duration {
    let start = Instant::now();
    work();
    start.elapsed()
}
