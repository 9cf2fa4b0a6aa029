//! Measures what a gateway downloads and holds at 1,000 nodes of 12 drives and 200,000 attached disks that keep seven
//! snapshots each, and what its share of the gateways costs a voter.
//!
//! `cargo run --release -p paddock-membership --example excerpts [DISKS]`
//!
//! It runs the control machines of one node and of those gateways, and encodes every message between them. After each
//! step it checks their excerpts against the whole state. It needs about 2 GiB.
#![allow(clippy::disallowed_methods, reason = "a measurement needs a clock")]

#[path = "../tests/cluster/mod.rs"]
mod cluster;
mod fleet;

use std::alloc::System;
use std::collections::BTreeMap;
use std::time::Duration;

use cluster::*;
use fleet::*;
use paddock_consensus::{Config, Control, Message, Output, Tuning, imported};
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
    node: Control,
    now: Time,
    gateways: BTreeMap<GatewayId, Control>,
}

fn main() {
    let disks = std::env::args().nth(1).map_or(200_000, |it| it.parse().expect("DISKS is a number"));
    let mut fleet = Fleet::new(disks);
    fleet.apply(vec![Event::AddVoter(id("n1"))]);
    (0..KEEP).for_each(|night| _ = fleet.night(night));
    let snapshot = paddock_types::encoding::encode_numbered(&fleet.cluster.state);
    let memory = memory_of(paddock_types::encoding::decode::<State>(&snapshot).unwrap());
    println!("the whole state: {} MiB in memory, and {} MiB encoded", memory >> 20, snapshot.len() >> 20);

    let mut feed = Feed::new(&fleet.cluster.state, disks.div_ceil(DISKS_PER_GATEWAY * VOTERS));
    println!("one node feeds {} gateways of {DISKS_PER_GATEWAY} disks:", feed.gateways.len());
    let download = feed.exchange("all start");
    for (&host, gateway) in &mut feed.gateways {
        for disk in fleet.cluster.state.disks_attached_to(host) {
            gateway.hold(Time::ZERO, Subject::Name(disk.name.clone()));
        }
    }
    let command = |fleet: &Fleet, command| vec![Event::command(command, fleet.cluster.state.position())];
    let events = command(&fleet, Command::create_disk("new", 50 * GIB));
    feed.order("a disk is created", &mut fleet, events);
    let groups = fleet.disks.iter().step_by(VOTERS * 10 + 1).take(BATCH).map(|&disk| vec![disk]).collect();
    let events = command(&fleet, Command::SnapshotDisks { groups, name: "noon".into(), retention: None });
    feed.order("a night's batch of snapshots", &mut fleet, events);
    for (what, nodes) in [("a node leaves", NODES..=NODES), ("a zone leaves", 101..=100 + NODES / ZONES)] {
        let events = nodes.map(|number| fleet.cluster.departure(&format!("n{number}"))).collect();
        feed.order(what, &mut fleet, events);
    }
    for _ in 0..3 {
        let events = vec![Event::OpenLevellings { except: Vec::new(), crowded: Vec::new() }];
        feed.order("8,192 levellings open", &mut fleet, events);
    }
    feed.ask_greedily();

    let memory = feed.gateways.into_values().map(memory_of).max().unwrap();
    println!("a gateway's state: {:.2} MiB (target: 2)", mebibytes(memory));
    println!("its download: {:.2} MiB (target: 0.3)", mebibytes(download));
}

impl Feed {
    fn new(state: &State, gateways: usize) -> Self {
        let start = |name: &str, role, file: &[u8]| {
            let config = Config {
                cluster: state.settings().cluster,
                name: name.into(),
                role,
                session: Session(1),
                serial: 1,
                contacts: vec!["n1".into()],
                tuning: Tuning::default(),
            };
            Control::new(config, file, Time::ZERO).unwrap()
        };
        let Member { zone, weight, address, .. } = state.member(id("n2")).unwrap().clone();
        let role = paddock_consensus::Role::Node {
            zone,
            weight,
            address,
            digest_key: paddock_types::DigestKey([0; 16]),
            pool: None,
        };
        let gateway =
            |name: String| (GatewayId::of(&name), start(&name, paddock_consensus::Role::Gateway, &[]));
        Self {
            node: start("n2", role, &imported(state.clone(), 1, 0)),
            now: Time::ZERO,
            gateways: (0..gateways).map(|number| gateway(format!("hv-{number}"))).collect(),
        }
    }

    fn order(&mut self, what: &str, fleet: &mut Fleet, events: Vec<Event>) {
        fleet.cluster.order_all(events);
        self.node.offer(self.now, &[fleet.cluster.log.pop().unwrap().0.into()]);
        self.exchange(what);
        assert_eq!(self.node.view().unwrap().position(), fleet.cluster.state.position());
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
            longest = longest.max(time_of(|| _ = frames(&mut self.node, self.now)));
            self.now = self.now.max(self.node.deadline());
        }
        println!("  one asks for as many disks as it may: the node's longest turn takes {longest:.1?}");
    }

    /// Passes messages on until there are none. The node has applied its entry before, so that is not timed.
    /// Returns the most bytes that one gateway got.
    fn exchange(&mut self, what: &str) -> usize {
        let (mut feeding, mut costs) = (Duration::ZERO, BTreeMap::<_, (Duration, usize)>::new());
        loop {
            let mut answers = Vec::new();
            feeding += time_of(|| answers = frames(&mut self.node, self.now));
            let mut is_quiet = true;
            for (to, frame) in answers {
                let Some(Peer::Gateway(host)) = to else { continue };
                let (gateway, (took, bytes)) =
                    (self.gateways.get_mut(&host).unwrap(), costs.entry(host).or_default());
                *took += time_of(|| {
                    gateway.receive(Time::ZERO, Peer::Node(id("n1")), Message::decode(&frame).unwrap())
                });
                *bytes += frame.len();
            }
            for (&host, gateway) in &mut self.gateways {
                for (_, frame) in frames(gateway, Time::ZERO) {
                    feeding += time_of(|| {
                        self.node.receive(self.now, Peer::Gateway(host), Message::decode(&frame).unwrap())
                    });
                    is_quiet = false;
                }
            }
            // The node pauses between bursts of work.
            if self.node.deadline() - self.now < Duration::from_millis(1) {
                self.now = self.now.max(self.node.deadline());
            } else if is_quiet {
                break;
            }
        }
        for (&host, gateway) in &self.gateways {
            gateway.view().unwrap().check_excerpt_of(self.node.view().unwrap(), host);
        }
        self.now += STEP;
        let installing =
            costs.values().map(|it| it.0).sum::<Duration>() / u32::try_from(costs.len()).unwrap();
        let bytes = costs.values().map(|it| it.1).max().unwrap();
        println!(
            "  {what}: the node takes {feeding:.1?}; a gateway takes {installing:.0?}, and gets up to {bytes} bytes"
        );
        bytes
    }
}

/// What the machine sends, and to whom unless it is to a contact.
fn frames(control: &mut Control, now: Time) -> Vec<(Option<Peer>, Vec<u8>)> {
    let mut frames = Vec::new();
    while let Some(output) = control.poll(now) {
        let (to, message) = match output {
            Output::Send { to, message } => (Some(to), message),
            Output::Contact { message, .. } => (None, message),
            _ => continue,
        };
        let mut frame = Vec::new();
        message.encode(&mut frame);
        frames.push((to, frame));
    }
    frames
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
