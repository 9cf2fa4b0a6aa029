//! Measures a night of snapshots at 1,000 nodes of 12 drives, 2,500 gateways and 200,000 attached disks that keep seven each.
//!
//! `cargo run --release -p paddock-membership --example night [DISKS]`
//!
//! It applies each entry while the last view is still held, as a process does, and has one node's cores follow. It
//! needs about 2 GiB.
#![allow(clippy::disallowed_methods, reason = "a measurement needs a clock")]

#[path = "../tests/cluster/mod.rs"]
mod cluster;

use std::sync::Arc;
use std::time::{Duration, Instant};

use cluster::*;
use paddock_gateway::Gateway;
use paddock_membership::*;
use paddock_types::{DiskId, GatewayId};

const NODES: usize = 1000;
const DRIVES: u16 = 12;
const ZONES: usize = 20;
const DISKS_PER_GATEWAY: usize = 80;
const KEEP: u32 = 7;
/// As many disks as one command of `paddock disk snapshot --all` names.
const BATCH: usize = 256;
/// So many events of each kind get an entry of their own.
const SAMPLES: usize = 200;

struct Fleet {
    cluster: Cluster,
    disks: Vec<DiskId>,
    random: fastrand::Rng,
    /// What one node runs for each view.
    jobs: NodeJobs,
    gateway: Gateway,
}

fn main() {
    let disks = std::env::args().nth(1).map_or(200_000, |it| it.parse().expect("DISKS is a number"));
    let mut fleet = Fleet::new(disks);
    (0..KEEP).for_each(|night| _ = fleet.night(night));
    let (epoch, (applying, bytes)) = (fleet.cluster.state.epoch(), fleet.night(KEEP));
    assert!(fleet.cluster.state.disks().all(|disk| disk.history.sealed.len() == KEEP as usize));
    println!("epochs of a night: {}", fleet.cluster.state.epoch().0 - epoch.0);
    println!("its log: {} MiB, applied in {applying:.1?}", bytes >> 20);
    let snapshot = timed("encoding the state", || postcard::to_stdvec(&fleet.cluster.state).unwrap());
    println!(
        "it has {} MiB, and was estimated at {}",
        snapshot.len() >> 20,
        fleet.cluster.state.estimated_bytes() >> 20
    );
    timed("decoding it", || postcard::from_bytes::<State>(&snapshot).unwrap());

    fleet.take_snapshots(KEEP + 1);
    fleet.follow();
    println!(
        "with {} jobs open:",
        fleet.cluster.state.disks().filter(|it| it.history.needs_background_job()).count()
    );
    let on = |command: fn(DiskId) -> Command| {
        move |state: &State, disk: &Disk| Event::command(command(disk.id), state.position())
    };
    fleet.sample("a reconciliation's end", reconciled);
    fleet.sample("a snapshot's command", on(|disk| Command::Snapshot { disk, name: "noon".into() }));
    fleet.sample("its seal", quiesced);
    fleet.sample(
        "a removal and its coalesce",
        on(|disk| Command::RemoveSnapshot { disk, name: "night-1".into() }),
    );
    fleet.sample("a gateway's restart", |state, disk| {
        let name = state.gateway(disk.attachment.unwrap().gateway).unwrap().name.clone();
        Event::GatewayHello { name, session: Session(disk.id.0 + 1) }
    });
    let cluster = &mut fleet.cluster;
    timed("  status, the first after a change of the placement", || cluster.health());
    timed("  status, calm", || cluster.health());
    let departures = (1..=NODES / ZONES + 1).map(|number| cluster.departure(&format!("n{number}"))).collect();
    timed("  a zone and one more node leave", || cluster.order_all(departures));
    println!("  {}", timed("  status then", || cluster.health()).verdict);
    timed("  a node follows that epoch", || fleet.follow());
}

fn quiesced(_: &State, disk: &Disk) -> Event {
    Event::Quiesced { disk: disk.id, generation: disk.generation }
}

fn reconciled(_: &State, disk: &Disk) -> Event {
    Event::Transferred { disk: disk.id, transfer: disk.history.reconciliation.unwrap() }
}

impl Fleet {
    fn new(disks: usize) -> Self {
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
        let hosts =
            (0..disks.div_ceil(DISKS_PER_GATEWAY)).map(|number| cluster.hello(&format!("hv-{number}"), 1));
        let hosts = Vec::from_iter(hosts);
        let node = format!("n{NODES}");
        let me = GatewayProcess { gateway: GatewayId::of(&node), session: cluster.member(&node).session };
        let gateway = Gateway::new(me, Arc::new(View::new(cluster.state.clone())), Default::default());
        let disks = cluster.state.disks().map(|disk| disk.id).collect();
        let mut fleet = Self {
            cluster,
            disks,
            random: fastrand::Rng::with_seed(1),
            jobs: NodeJobs::new(id(&node)),
            gateway,
        };
        let host_of = |disk: &Disk| hosts[usize::try_from(disk.id.0).unwrap() % hosts.len()];
        fleet.for_all(|_, disk| KeyReport::of_one(disk, host_of(disk), vm_on(host_of(disk)), Step::Connect));
        fleet.for_all(|_, disk| Event::Attach {
            disk: disk.id,
            to: host_of(disk),
            replaces: disk.generation,
        });
        fleet
    }

    /// Returns how long its entries took to apply, and their bytes.
    fn night(&mut self, number: u32) -> (Duration, usize) {
        let [asked, sealed] = self.take_snapshots(number);
        // The command is repeated once the snapshots are taken, and then removes the oldest.
        let costs = [asked, sealed, self.ask_for_snapshots(number), self.for_all(reconciled)];
        (costs.iter().map(|it| it.0).sum(), costs.iter().map(|it| it.1).sum())
    }

    fn take_snapshots(&mut self, night: u32) -> [(Duration, usize); 2] {
        [self.ask_for_snapshots(night), self.for_all(quiesced)]
    }

    fn ask_for_snapshots(&mut self, night: u32) -> (Duration, usize) {
        self.in_batches(|state, disks| {
            let groups = disks.iter().map(|&disk| vec![disk]).collect();
            let (name, retention) = (format!("night-{night}"), Some(Retention { keep: KEEP, prefix: None }));
            vec![Event::command(Command::SnapshotDisks { groups, name, retention }, state.position())]
        })
    }

    fn for_all(&mut self, event: impl Fn(&State, &Disk) -> Event) -> (Duration, usize) {
        self.in_batches(|state, disks| {
            disks.iter().map(|&id| event(state, state.disk(id).unwrap())).collect()
        })
    }

    fn in_batches(&mut self, events: impl Fn(&State, &[DiskId]) -> Vec<Event>) -> (Duration, usize) {
        let (mut applying, mut bytes) = (Duration::ZERO, 0);
        for disks in self.disks.clone().chunks(BATCH) {
            applying += self.apply(events(&self.cluster.state, disks));
            bytes += postcard::to_stdvec(&self.cluster.log[0].0).unwrap().len();
        }
        (applying, bytes)
    }

    fn sample(&mut self, what: &str, event: impl Fn(&State, &Disk) -> Event) {
        let mut times = [(); 3].map(|()| Vec::new());
        for id in self.disks.clone().into_iter().step_by(self.disks.len() / SAMPLES + 1) {
            let state = &self.cluster.state;
            times[0].push(self.apply(vec![event(state, state.disk(id).unwrap())]));
            times[1].push(time_of(|| self.follow()));
            let Cluster { balancer, now, state, reports, .. } = &mut self.cluster;
            times[2].push(time_of(|| _ = balancer.poll(*now, state, reports)));
        }
        let [applying, following, leading] = times.map(|mut times| {
            times.sort();
            format!("{:.0?} (p99 {:.0?})", times[times.len() / 2], times[times.len() * 99 / 100])
        });
        println!(
            "  {what}: applied in {applying}; a node follows in {following}, and the leader in {leading}"
        );
    }

    fn apply(&mut self, events: Vec<Event>) -> Duration {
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

    fn follow(&mut self) {
        let (now, view) = (self.cluster.now, Arc::new(View::new(self.cluster.state.clone())));
        self.gateway.install(now, Arc::clone(&view));
        for job in self.jobs.follow(&view) {
            match job {
                NodeJob::Attach(disk) => self.gateway.attach_in_background(now, &disk),
                NodeJob::Transfer(disk) => self.gateway.transfer(now, disk),
                NodeJob::ProbeLinks => {}
            }
        }
        while self.gateway.poll(now).is_some() {}
    }
}

fn time_of(work: impl FnOnce()) -> Duration {
    let start = Instant::now();
    work();
    start.elapsed()
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    println!("{what}: {:.1?}", start.elapsed());
    result
}
