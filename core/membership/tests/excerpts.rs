//! What a gateway is sent for an epoch grows with the change, and not with its host's disks.

mod cluster;
mod feeding;

use std::mem;

use cluster::*;
use feeding::*;
use paddock_consensus::{Control, Message};
use paddock_learner::GatewayControl;
use paddock_membership::*;
use paddock_types::{GatewayId, Peer, Time};

/// A cluster, one of its nodes, and a gateway whose host has tokens for four disks.
struct Fed {
    cluster: Cluster,
    node: Control,
    gateway: GatewayControl,
    now: Time,
}

impl Fed {
    fn new(nodes: usize, disk_size: u64) -> Self {
        let mut cluster = Cluster::new(nodes, nodes);
        if !cluster.state.voters().any(|it| it == id("n1")) {
            cluster.order(Event::AddVoter(id("n1"))).unwrap();
        }
        let host = cluster.hello("g1", 1).gateway;
        for (number, name) in (1..).zip(["a", "b", "c", "d"]) {
            cluster.command(Command::create_disk(name, disk_size)).unwrap();
            let token = NewToken {
                snapshot: None,
                host,
                role: Role::Writer,
                label: name.into(),
                random: [number; 12],
            };
            cluster
                .command(Command::CreateToken { disk: cluster.disk(name).id, token: token.into() })
                .unwrap();
        }
        cluster.log_boots();
        cluster.log.clear();
        let (node, gateway) = (new_node(&cluster.state), new_gateway(&cluster.state, "g1"));
        Self { cluster, node, gateway, now: Time::ZERO }
    }

    /// Brings the gateway up to date, and returns the bytes that it got.
    fn bytes_to_follow(&mut self) -> usize {
        let entries =
            Vec::from_iter(mem::take(&mut self.cluster.log).into_iter().map(|(entry, _)| entry.into()));
        self.node.offer(self.now, &entries);
        let (host, state, mut bytes) = (GatewayId::of("g1"), &self.cluster.state, 0);
        loop {
            assert!(self.now < Time::ZERO + seconds(4), "the gateway does not follow");
            self.now += seconds(1) / 1000;
            let requests = requests(&mut self.gateway);
            if requests.is_empty() && self.gateway.view().is_some_and(|it| it.position() == state.position())
            {
                break;
            }
            for frame in requests {
                self.node.receive(self.now, Peer::Gateway(host), Message::decode(&frame).unwrap());
            }
            for (_, frame) in answers(&mut self.node, self.now) {
                bytes += frame.len();
                self.gateway.receive(Time::ZERO, Peer::Node(id("n1")), Message::decode(&frame).unwrap());
            }
        }
        self.gateway.view().unwrap().check_excerpt_of(state, host);
        bytes
    }

    fn level_a_node_away(&mut self) {
        self.cluster.stop("n30");
        self.cluster.order(Event::OpenLevellings { except: Vec::new(), crowded: Vec::new() }).unwrap();
        assert!(self.cluster.state.moves().count() > self.cluster.state.slots().count() / 20);
    }
}

#[test]
fn a_node_s_unproven_rejoin_sends_none_of_its_slots() {
    let mut fed = Fed::new(3, 10 << 40);
    let whole = fed.bytes_to_follow();

    fed.cluster.stop("n3");
    let arrival = fed.cluster.arrival_with("n3", |it| it.proof = Default::default());
    fed.cluster.arrive(arrival).unwrap();
    assert!(fed.cluster.state.doubted_at(drive("n3")).is_some());
    let doubted = fed.bytes_to_follow();
    fed.cluster.verify("n3").unwrap();

    let both = doubted + fed.bytes_to_follow();
    assert!(both < whole / 50, "{both} bytes for the doubt and its end, against {whole} for all slots");
}

#[test]
fn an_epoch_that_changes_some_slots_of_large_disks_sends_only_those() {
    let mut fed = Fed::new(30, 10 << 40);
    let whole = fed.bytes_to_follow();

    fed.level_a_node_away();

    let epoch = fed.bytes_to_follow();
    assert!(epoch < whole / 4, "{epoch} bytes for a tenth of the slots, against {whole} for all");
}

#[test]
fn a_request_that_has_crossed_an_epoch_s_push_is_answered_with_patches_too() {
    let mut fed = Fed::new(30, 10 << 40);
    let whole = fed.bytes_to_follow();
    fed.level_a_node_away();
    fed.gateway.learner_mut().renew_subscription(Time::ZERO);
    let request = requests(&mut fed.gateway).pop().unwrap();
    fed.bytes_to_follow();

    fed.node.receive(fed.now, Peer::Gateway(GatewayId::of("g1")), Message::decode(&request).unwrap());

    let again = answers(&mut fed.node, fed.now).iter().map(|(_, frame)| frame.len()).sum::<usize>();
    assert!(again > 0 && again < whole / 4, "{again} bytes were sent again, against {whole} for all");
}

#[test]
fn a_gateway_with_a_large_excerpt_waits_for_its_source_before_it_has_another_node_cut_all_of_it() {
    for (disk_size, asks_at_once) in [(1 << 40, true), (64 << 40, false)] {
        let mut fed = Fed::new(3, disk_size);
        fed.bytes_to_follow();
        requests(&mut fed.gateway);

        fed.gateway.behind(Time::ZERO, fed.cluster.state.position().next(), Some(id("n3")));

        assert_eq!(!requests(&mut fed.gateway).is_empty(), asks_at_once);
    }
}
