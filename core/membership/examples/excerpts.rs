//! Measures what each kind of entry costs a voter that feeds its share of the gateways, and what it costs those, at 1,000
//! nodes of 12 drives.
//!
//! `cargo run --release -p paddock-membership --example excerpts [DISKS [PER_GATEWAY [SNAPSHOTS [LARGE]]]]`
//!
//! By default there are 200,000 open disks without snapshots, and 200 at each gateway. With `LARGE`, the voter feeds only
//! one gateway, whose host also has tokens for so many disks of 64 TiB.
//!
//! It runs the control machines of one node and of those gateways, and encodes every message between them. After each
//! fault it checks some of their excerpts against the whole state. It needs about 2 GiB.
#![allow(clippy::disallowed_methods, reason = "a measurement needs a clock")]

#[path = "../tests/cluster/mod.rs"]
mod cluster;
#[path = "../tests/feeding/mod.rs"]
mod feeding;
mod fleet;

use std::alloc::System;
use std::collections::BTreeMap;
use std::time::Duration;

use cluster::*;
use feeding::*;
use fleet::*;
use paddock_consensus::{Control, Message};
use paddock_learner::GatewayControl;
use paddock_learner::message::{ExcerptRequest, Request};
use paddock_membership::*;
use paddock_types::{GatewayId, Peer, Time};
use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

const VOTERS: usize = 8;
/// Longer than a voter holds a push back.
const STEP: Duration = Duration::from_millis(150);

/// One node stands for whichever voter a gateway asks.
struct Feed {
    fleet: Fleet,
    node: Control,
    now: Time,
    gateways: BTreeMap<GatewayId, GatewayControl>,
}

/// What it took to bring all gateways up to date.
#[derive(Default)]
struct Cost {
    node: Duration,
    /// How long the node let its gateways wait while it had nothing to do.
    paused: Duration,
    gateways: BTreeMap<GatewayId, (Duration, usize)>,
}

fn main() {
    let argument =
        |nth, default| std::env::args().nth(nth).map_or(default, |it| it.parse().expect("a number"));
    let (disks, per_gateway, large) = (argument(1, 200_000), argument(2, 200), argument(4, 0));
    let mut fleet = Fleet::with_gateways_of(disks, per_gateway);
    fleet.apply(vec![Event::AddVoter(id("n1"))]);
    (0..argument(3, 0)).for_each(|night| _ = fleet.night(night.try_into().unwrap()));
    for name in (0..large).map(|number| format!("large-{number}")) {
        fleet.cluster.command(Command::create_disk(&name, 64 << 40)).unwrap();
        let (disk, host) = (fleet.cluster.disk(&name).id, GatewayId::of("hv-0"));
        let token = NewToken { snapshot: None, host, role: Role::Writer, label: name, random: [7; 12] };
        fleet.cluster.command(Command::CreateToken { disk, token: token.into() }).unwrap();
    }
    fleet.cluster.log_boots();

    let mut feed = Feed::new(fleet, if large > 0 { 1 } else { disks.div_ceil(per_gateway * VOTERS) });
    println!("one node feeds {} gateways of {per_gateway} disks; times are in ms", feed.gateways.len());
    println!("{:<44} epoch    node  paused  a gateway  its bytes", "");
    feed.exchange().print("all start", false);
    feed.open_and_close();
    feed.take_snapshots();
    feed.run_a_wave();
    feed.lose_nodes();
    feed.ask_greedily();
    let memory = feed.gateways.into_values().map(memory_of).max().unwrap();
    println!("a gateway's state: {:.2} MiB", mebibytes(memory));
}

impl Feed {
    fn new(fleet: Fleet, gateways: usize) -> Self {
        let state = &fleet.cluster.state;
        let gateway = |name: String| {
            let mut gateway = new_gateway(state, &name);
            for disk in state.disks_attached_to(GatewayId::of(&name)) {
                gateway.hold(Time::ZERO, Subject::Name(disk.name.clone()));
            }
            (GatewayId::of(&name), gateway)
        };
        let gateways = (0..gateways).map(|number| gateway(format!("hv-{number}"))).collect();
        Self { node: new_node(state), now: Time::ZERO, gateways, fleet }
    }

    /// Each host of the cluster closes two disks in one entry, and opens them in another.
    fn open_and_close(&mut self) {
        let state = self.fleet.cluster.state.clone();
        let hosts = state.gateways.keys().filter(|&&host| state.host_name(host).starts_with("hv-"));
        let disks = Vec::from_iter(hosts.flat_map(|&host| state.disks_attached_to(host).take(2)));
        for (what, step) in [("each host closes two disks", Step::End), ("and opens them", Step::Connect)] {
            let report = |disk: &&Disk| {
                let host = disk.attachment.unwrap();
                KeyReport::of_one(self.fleet.cluster.state.disk(disk.id).unwrap(), host, vm_on(host), step)
                    .into()
            };
            let events = disks.iter().map(report).collect();
            self.order(what, events);
        }
    }

    fn take_snapshots(&mut self) {
        self.command("another host's disk is created", Command::create_disk("new", 50 * GIB));
        let groups =
            self.fleet.disks.iter().step_by(VOTERS * 10 + 1).take(BATCH).map(|&disk| vec![disk]).collect();
        self.command(
            "256 snapshots",
            Command::SnapshotDisks { groups, name: "noon".into(), retention: None },
        );
    }

    fn lose_nodes(&mut self) {
        for (what, names) in [("a node", vec![format!("n{NODES}")]), ("a zone", zone(2))] {
            let events = names.iter().map(|name| self.fleet.cluster.departure(name)).collect();
            self.play(&format!("{what} dies"), events);
            let events = self.arrivals(&names);
            self.play(&format!("{what} returns"), events);
        }
    }

    fn run_a_wave(&mut self) {
        let (names, nodes) = (zone(4), Vec::from_iter(zone(4).iter().map(|name| id(name))));
        let begin = Command::BeginMaintenance {
            nodes: nodes.clone(),
            lasts: seconds(900),
            grace: None,
            renews: false,
        };
        self.play("a wave begins", vec![Event::command(begin, self.fleet.cluster.state.position())]);
        let events = names.iter().map(|name| self.fleet.cluster.departure(name)).collect();
        self.play("it stops", events);

        self.fleet.cluster.order(Event::Barrier).unwrap();
        self.node = new_node(&self.fleet.cluster.state);
        self.resubscribe().print("a voter dies, and one node takes all", false);

        let events = self.arrivals(&names);
        self.play("the wave returns", events);
    }

    fn arrivals(&mut self, names: &[String]) -> Vec<Event> {
        names.iter().map(|name| Event::Arrive(self.fleet.cluster.arrival(name, "").into())).collect()
    }

    fn command(&mut self, what: &str, command: Command) {
        self.order(what, vec![Event::command(command, self.fleet.cluster.state.position())]);
    }

    /// Orders the events, and then what follows from them. Each resync ends at once.
    fn play(&mut self, what: &str, mut events: Vec<Event>) {
        for step in 1..=8 {
            self.order(&format!("{what}, {step}"), events);
            let cluster = &mut self.fleet.cluster;
            cluster.now += seconds(1);
            events = cluster.balancer.poll(cluster.now, &cluster.state, &cluster.reports);
            events.extend(cluster.move_reports());
            if events.is_empty() {
                break;
            }
        }
        for (&host, gateway) in self.gateways.iter().step_by(32) {
            gateway.view().unwrap().check_excerpt_of(&self.fleet.cluster.state, host);
        }
    }

    fn order(&mut self, what: &str, events: Vec<Event>) {
        let before = self.fleet.cluster.state.clone();
        self.fleet.cluster.order_all(events);
        self.node.offer(self.now, &[self.fleet.cluster.log.pop().unwrap().0.into()]);
        let state = &self.fleet.cluster.state;
        let (slots, is_epoch) =
            (state.slots.records_changed_since(&before.slots).len(), state.epoch() != before.epoch());
        self.exchange().print(&format!("{what} ({slots} slots)"), is_epoch);
        self.resubscribe();
    }

    fn resubscribe(&mut self) -> Cost {
        for gateway in self.gateways.values_mut() {
            gateway.learner_mut().renew_subscription(Time::ZERO);
        }
        self.exchange()
    }

    /// The node hears no other voter during one turn, so the longest must be far from an election's timeout.
    fn ask_greedily(&mut self) {
        let disks = self.node.view().unwrap().disks().take(ExcerptRequest::MAX_SUBJECTS);
        let subjects = disks.map(|disk| Subject::Name(disk.name.clone())).collect();
        let request = Request::Excerpt(Box::new(ExcerptRequest { subjects, ..ExcerptRequest::default() }));
        let greedy = Peer::Gateway(GatewayId::of("greedy"));
        self.node.receive(self.now, greedy, request.into());
        let (mut longest, end) = (Duration::ZERO, self.now + Duration::from_secs(5));
        while self.now < end {
            longest = longest.max(time_of(|| _ = answers(&mut self.node, self.now)));
            self.now = self.now.max(self.node.deadline());
        }
        println!("one asks for as many disks as it may: the node's longest turn takes {longest:.1?}");
    }

    /// Passes messages on until there are none. The node has applied its entry before, so that is not timed.
    fn exchange(&mut self) -> Cost {
        let (mut cost, state) = (Cost::default(), &self.fleet.cluster.state);
        loop {
            let mut frames = Vec::new();
            cost.node += time_of(|| frames = answers(&mut self.node, self.now));
            let mut is_quiet = frames.is_empty();
            for (host, frame) in frames {
                let (gateway, (took, bytes)) =
                    (self.gateways.get_mut(&host).unwrap(), cost.gateways.entry(host).or_default());
                *took += time_of(|| {
                    gateway.receive(Time::ZERO, Peer::Node(id("n1")), Message::decode(&frame).unwrap())
                });
                *bytes += frame.len();
            }
            for (&host, gateway) in &mut self.gateways {
                for frame in requests(gateway) {
                    cost.node += time_of(|| {
                        self.node.receive(self.now, Peer::Gateway(host), Message::decode(&frame).unwrap())
                    });
                    is_quiet = false;
                }
            }
            if is_quiet {
                if self
                    .gateways
                    .values()
                    .all(|it| it.view().is_some_and(|it| it.position() == state.position()))
                {
                    break;
                }
                let next = self.now.max(self.node.deadline());
                (cost.paused, self.now) = (cost.paused + (next - self.now), next);
                assert!(cost.paused < seconds(60), "a gateway gets no excerpt");
            }
        }
        self.now += STEP;
        cost
    }
}

impl Cost {
    fn print(&self, what: &str, is_epoch: bool) {
        let mut times = Vec::from_iter(self.gateways.values().map(|it| it.0));
        times.sort();
        let [node, paused, gateway] =
            [self.node, self.paused, times[times.len() / 2]].map(|it| it.as_secs_f64() * 1e3);
        let (bytes, mark) =
            (self.gateways.values().map(|it| it.1).max().unwrap(), if is_epoch { "yes" } else { "" });
        println!("{what:<44} {mark:>5} {node:7.1} {paused:7.1} {gateway:10.2} {bytes:10}");
    }
}

fn zone(number: usize) -> Vec<String> {
    (1..=NODES / ZONES).map(|nth| format!("n{}", number * NODES / ZONES + nth)).collect()
}

/// The bytes that dropping the value frees, with 16 for the allocator's own use in each allocation.
fn memory_of<T>(value: T) -> usize {
    let region = Region::new(ALLOCATOR);
    drop(value);
    region.change().bytes_deallocated + 16 * region.change().deallocations
}

fn mebibytes(bytes: usize) -> f64 {
    bytes as f64 / f64::from(1 << 20)
}
