//! What the cores rely on: whole frames in order, and a prompt event when a link fails.

use std::net::TcpListener;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use paddock_credentials::Role;
use paddock_net::{LinkEvent, Loss, MAX_FRAME_BYTES, Urgency};
use paddock_types::Peer;

use crate::harness::{Client, Cluster, wait_until};

#[test]
fn frames_of_every_size_come_back_whole_and_in_order_through_full_sockets() {
    let cluster = Cluster::new();
    let (node, mut gateway) = (cluster.node("n1"), cluster.gateway("g1"));
    let sizes = [0, 1, 4096, 16_383, 16_384, 70_001, MAX_FRAME_BYTES - 1].repeat(16);
    let frames: Vec<Vec<u8>> =
        (0u8..).zip(sizes).map(|(seed, size)| (seed..251).cycle().take(size + 1).collect()).collect();

    for frame in &frames {
        gateway.links.send(node.id.drive(1), |head| {
            head.push(frame[0]);
            Bytes::copy_from_slice(&frame[1..])
        });
    }

    assert!(gateway.replies(frames.len()).expect("the link holds") == frames);
}

#[test]
fn each_drive_has_a_link_of_its_own_and_one_that_is_refused_costs_the_others_nothing() {
    let cluster = Cluster::new();
    let (node, mut gateway) = (cluster.node("n1"), cluster.gateway("g1"));
    for number in 1..=3 {
        gateway.links.send(node.id.drive(number), |_| number.to_string().into());
    }

    let reply =
        |number| LinkEvent::DriveReply { from: node.id.drive(number), frame: number.to_string().into() };
    let (expected, mut events) = ([reply(1), reply(2), LinkEvent::Down(node.id.drive(3))], Vec::new());
    wait_until("two drives have answered, and the third is down", || {
        events.extend(gateway.turn());
        expected.iter().all(|event| events.contains(event))
    });
    assert!(gateway.reaches(node.id));
    assert_eq!(node.seen.links.load(Ordering::SeqCst), 2);
}

#[test]
fn a_node_that_ends_is_reported_at_once_and_reached_again_once_it_is_back() {
    let cluster = Cluster::new();
    let (node, mut gateway) = (cluster.node("n1"), cluster.gateway("g1"));
    let id = node.id;
    assert!(gateway.reaches(id));

    drop(node);
    let mut events = Vec::new();
    wait_until("the gateway has noticed", || {
        events = gateway.turn();
        !events.is_empty()
    });
    assert_eq!(
        events,
        [LinkEvent::Down(id.drive(1)), LinkEvent::Lost { peer: Peer::Node(id), loss: Loss::HungUp }]
    );
    gateway.links.probe(id, None);
    let refused = LinkEvent::Lost { peer: Peer::Node(id), loss: Loss::Refused };
    wait_until("the host says that nobody listens", || gateway.turn().contains(&refused));

    // A caller that resends at every failure must not make the links spin.
    let start = Instant::now();
    (0..10).for_each(|_| assert!(!gateway.reaches(id)));
    assert!(start.elapsed() > Duration::from_millis(250));

    let _node = cluster.node("n1");
    assert!(gateway.reaches(id));
}

#[test]
fn a_node_that_accepts_but_never_speaks_is_reported_down_but_not_as_ended() {
    let cluster = Cluster::new();
    let (node, mut gateway) = (cluster.node("n1"), cluster.gateway("g1"));
    let (id, address) = (node.id, node.address);
    drop(node);
    let _frozen = TcpListener::bind(address).unwrap();

    gateway.links.send(id.drive(1), |_| Bytes::new());

    let silent = LinkEvent::Lost { peer: Peer::Node(id), loss: Loss::Unexplained };
    wait_until("the handshake times out", || gateway.turn().contains(&silent));
}

#[test]
fn a_node_that_hangs_up_and_lives_on_is_never_taken_for_one_that_has_ended() {
    let cluster = Cluster::new();
    let (node, mut gateway) = (cluster.node("n1"), cluster.gateway("g1"));
    assert!(gateway.reaches(node.id));

    gateway.links.send(node.id.drive(1), |_| vec![0; MAX_FRAME_BYTES + 1].into());
    let hung_up = LinkEvent::Lost { peer: Peer::Node(node.id), loss: Loss::HungUp };
    wait_until("the node hangs up", || gateway.turn().contains(&hung_up));
    gateway.links.probe(node.id, None);

    wait_until("the probe gets through", || {
        assert_eq!(gateway.turn(), []);
        node.seen.links.load(Ordering::SeqCst) == 2
    });
}

#[test]
fn a_thread_with_many_background_links_to_make_makes_them_all_and_keeps_the_newest() {
    let cluster = Cluster::new();
    let nodes = Vec::from_iter((0..6).map(|nth| cluster.node(&format!("n{nth}"))));
    let drives = Vec::from_iter(nodes.iter().flat_map(|node| [node.id.drive(1), node.id.drive(2)]));
    let mut dialer = cluster.gateway("g1");
    let accepted = || nodes.iter().map(|node| node.seen.links.load(Ordering::SeqCst)).sum::<usize>();
    let reach_all = |dialer: &mut Client| {
        for &drive in &drives {
            dialer.links.send_in_turn(drive, Urgency::Background, |_| Bytes::new());
        }
        assert!(dialer.replies(drives.len()).is_some());
    };
    reach_all(&mut dialer);
    assert_eq!(accepted(), 12);

    dialer.links.close_all_but(4);
    reach_all(&mut dialer);
    assert_eq!(accepted(), 12 + 8);
}

#[test]
fn connections_leave_from_the_process_s_own_address() {
    let cluster = Cluster::new();
    let source = [127, 77, 0, 9].into();
    let mut gateway = cluster.client(&cluster.issue(Role::Gateway, "g1"), Some(source));
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();

    gateway.links.send_to_address(listener.local_addr().unwrap(), |_| Bytes::new());
    gateway.turn();

    assert_eq!(listener.accept().unwrap().1.ip(), source);
}

#[test]
fn a_contact_is_known_by_name_once_it_has_answered_and_its_link_is_used_again() {
    let cluster = Cluster::new();
    let (node, mut gateway) = (cluster.node("n1"), cluster.gateway("g1"));

    gateway.links.send_to_address(node.address, |_| Bytes::from("who is there?"));
    let is_answer = |event: &LinkEvent| matches!(event, LinkEvent::Reply { from, frame, .. } if *from == node.id && frame == "who is there?");
    wait_until("the contact answers", || gateway.turn().iter().any(is_answer));
    gateway.links.send_to_peer(Peer::Node(node.id), None, |_| Bytes::from("again"));

    assert_eq!(gateway.replies(1).unwrap(), ["again"]);
    assert_eq!(node.seen.links.load(Ordering::SeqCst), 1);
}

#[test]
fn renewing_a_credential_disturbs_no_link() {
    let cluster = Cluster::new();
    let (node, mut gateway) = (cluster.node("n1"), cluster.gateway("g1"));
    assert!(gateway.reaches(node.id));

    node.endpoint.renew(&cluster.issue(Role::Node, "n1"));
    gateway.endpoint.renew(&cluster.issue(Role::Gateway, "g1"));

    assert!(gateway.reaches(node.id));
    assert_eq!(node.seen.links.load(Ordering::SeqCst), 1);
    assert!(cluster.gateway("g2").reaches(node.id));
}

#[test]
fn a_dial_that_has_timed_out_is_repeated_with_time_for_a_long_round_trip() {
    let both = time_two_dials();
    assert!(both > Duration::from_millis(400 + 900), "both ended within {both:?}");
}

/// The span is far above the limit, so that a busy host cannot make up the difference.
#[test]
fn a_dial_has_time_for_any_round_trip_within_a_lease() {
    let both = time_two_dials();
    paddock_known_issue::expect_failure("both ended", || {
        assert!(both > Duration::from_secs(5), "both ended")
    });
}

fn time_two_dials() -> Duration {
    let cluster = Cluster::new();
    let (node, mut gateway) = (cluster.node("n1"), cluster.gateway("g1"));
    let (id, address) = (node.id, node.address);
    drop(node);
    // The kernel answers no dial while a listener's queue is full.
    let deaf = TcpListener::bind(address).unwrap();
    socket2::SockRef::from(&deaf).listen(0).unwrap();
    let _queued = std::net::TcpStream::connect(address).unwrap();

    let (began, silent) = (Instant::now(), LinkEvent::Lost { peer: Peer::Node(id), loss: Loss::Unexplained });
    for _ in 0..2 {
        gateway.links.send(id.drive(1), |_| Bytes::new());
        wait_until("the dial times out", || gateway.turn().contains(&silent));
    }
    began.elapsed()
}

#[test]
fn a_knock_is_answered_by_the_host_whether_or_not_its_node_runs_and_makes_no_link() {
    let cluster = Cluster::new();
    let (node, mut other) = (cluster.node("n1"), cluster.gateway("g1"));
    let (id, seen) = (node.id, node.seen.clone());
    let mut knock = || {
        other.links.knock(id, None);
        let mut events = Vec::new();
        wait_until("the host has answered", || {
            events = other.turn();
            !events.is_empty()
        });
        assert_eq!(events, [LinkEvent::Reached(id)]);
    };

    knock();
    drop(node);
    knock();
    assert_eq!(seen.links.load(Ordering::SeqCst), 0);
}

#[test]
fn a_redial_replaces_an_open_link_only_if_it_is_told_to() {
    let cluster = Cluster::new();
    let (node, mut other) = (cluster.node("n1"), cluster.gateway("g1"));
    for (drops_open_links, links) in [(true, 1), (false, 1), (true, 2)] {
        other.links.redial(node.id, drops_open_links);
        other.links.send_to_peer(Peer::Node(node.id), None, |_| Bytes::from("hello"));
        assert_eq!(other.replies(1).unwrap(), ["hello"]);
        assert_eq!(node.seen.links.load(Ordering::SeqCst), links);
    }
}
