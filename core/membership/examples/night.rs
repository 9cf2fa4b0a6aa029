//! Measures a night of snapshots at 1,000 nodes of 12 drives, 2,500 gateways and 200,000 attached disks that keep seven each.
//!
//! `cargo run --release -p paddock-membership --example night [DISKS]`
//!
//! It applies each entry while the last view is still held, as a process does, and has one node's cores follow. It
//! needs about 2 GiB.
#![allow(clippy::disallowed_methods, reason = "a measurement needs a clock")]

#[path = "../tests/cluster/mod.rs"]
mod cluster;
mod fleet;

use std::sync::Arc;
use std::time::Instant;

use cluster::*;
use fleet::*;
use paddock_gateway::Gateway;
use paddock_membership::*;
use paddock_types::{DiskId, GatewayId};

/// So many events of each kind get an entry of their own.
const SAMPLES: usize = 200;

/// The fleet, and what one of its nodes runs for each view.
struct Node {
    fleet: Fleet,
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
    let snapshot =
        timed("encoding the state", || paddock_types::encoding::encode_numbered(&fleet.cluster.state));
    println!(
        "it has {} MiB, and was estimated at {}",
        snapshot.len() >> 20,
        fleet.cluster.state.estimated_bytes() >> 20
    );
    timed("decoding it", || paddock_types::encoding::decode::<State>(&snapshot).unwrap());

    fleet.take_snapshots(KEEP + 1);
    let mut node = Node::new(fleet);
    node.follow();
    println!(
        "with {} jobs open:",
        node.fleet.cluster.state.disks().filter(|it| it.history.needs_background_job()).count()
    );
    let on = |command: fn(DiskId) -> Command| {
        move |state: &State, disk: &Disk| Event::command(command(disk.id), state.position())
    };
    node.sample("a reconciliation's end", reconciled);
    node.sample("a snapshot's command", on(|disk| Command::Snapshot { disk, name: "noon".into() }));
    node.sample("its seal", quiesced);
    node.sample(
        "a removal and its coalesce",
        on(|disk| Command::RemoveSnapshot { disk, name: "night-1".into() }),
    );
    node.sample("a gateway's restart", |state, disk| {
        let name = state.gateway(disk.attachment.unwrap().gateway).unwrap().name.clone();
        Event::GatewayHello { name, session: Session(disk.id.0 + 1), serial: None }
    });
    let cluster = &mut node.fleet.cluster;
    timed("  status, the first after a change of the placement", || cluster.health());
    timed("  status, calm", || cluster.health());
    let departures = (1..=NODES / ZONES + 1).map(|number| cluster.departure(&format!("n{number}"))).collect();
    timed("  a zone and one more node leave", || cluster.order_all(departures));
    println!("  {}", timed("  status then", || cluster.health()).verdict);
    timed("  a node follows that epoch", || node.follow());
}

impl Node {
    fn new(fleet: Fleet) -> Self {
        let cluster = &fleet.cluster;
        let node = format!("n{NODES}");
        let me = GatewayProcess { gateway: GatewayId::of(&node), session: cluster.member(&node).session };
        let gateway = Gateway::new(me, Arc::new(View::new(cluster.state.clone())), Default::default());
        Self { fleet, jobs: NodeJobs::new(id(&node)), gateway }
    }

    fn sample(&mut self, what: &str, event: impl Fn(&State, &Disk) -> Event) {
        let mut times = [(); 3].map(|()| Vec::new());
        for id in self.fleet.disks.clone().into_iter().step_by(self.fleet.disks.len() / SAMPLES + 1) {
            let state = &self.fleet.cluster.state;
            times[0].push(self.fleet.apply(vec![event(state, state.disk(id).unwrap())]));
            times[1].push(time_of(|| self.follow()));
            let Cluster { balancer, now, state, reports, .. } = &mut self.fleet.cluster;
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

    fn follow(&mut self) {
        let (now, view) = (self.fleet.cluster.now, Arc::new(View::new(self.fleet.cluster.state.clone())));
        self.gateway.install(now, Arc::clone(&view));
        for job in self.jobs.follow(&view) {
            match job {
                NodeJob::Attach(disk) => self.gateway.attach_in_background(now, &disk),
                NodeJob::Transfer(disk) => self.gateway.transfer(now, disk),
                NodeJob::Hasten(layer) => self.gateway.hasten(now, layer),
                NodeJob::ProbeLinks => {}
            }
        }
        while self.gateway.poll(now).is_some() {}
    }
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    println!("{what}: {:.1?}", start.elapsed());
    result
}
