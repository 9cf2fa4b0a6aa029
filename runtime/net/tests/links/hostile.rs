//! A peer that has no credential, has the wrong one or misbehaves gets nothing, and holds up no other peer.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::Duration;

use paddock_credentials::Role;
use paddock_net::{Lane, enrolment};

use crate::harness::{Cluster, WAIT_TIMEOUT, hang_up, wait_until};

#[test]
fn each_role_gets_through_its_own_lanes_and_no_others() {
    let cluster = Cluster::new();
    let node = cluster.node("n1");
    let refusal = |role, protocol| hang_up(node.connect(&cluster.issue(role, "x"), protocol));

    for lane in [Lane::Control, Lane::Liveness, Lane::Data] {
        assert!(refusal(Role::Admin, lane.protocol()).contains("AccessDenied"));
    }
    assert!(refusal(Role::Gateway, b"http/1.1").contains("AccessDenied"));
    assert!(refusal(Role::Node, b"http/1.1").contains("AccessDenied"));
    assert!(refusal(Role::Node, b"paddock/data/0").contains("NoApplicationProtocol"));
    assert_eq!(node.seen.links.load(Ordering::SeqCst) + node.seen.admins.load(Ordering::SeqCst), 0);

    refusal(Role::Admin, b"http/1.1");
    assert_eq!(node.seen.admins.load(Ordering::SeqCst), 1);
}

#[test]
fn no_frame_is_sent_to_whoever_poses_as_a_node() {
    let (cluster, other_cluster) = (Cluster::new(), Cluster::new());
    cluster.revoke("n1");
    for (expected, shown) in [
        ("n1", cluster.issue(Role::Node, "n1")),
        ("n2", cluster.issue(Role::Node, "n9")),
        ("n3", cluster.issue(Role::Gateway, "n3")),
        ("n4", other_cluster.issue(Role::Node, "n4")),
    ] {
        let impostor = cluster.node_showing(expected, &shown);
        assert!(!cluster.gateway("g1").reaches(impostor.id), "{shown:?} passed for {expected}");
        assert_eq!(impostor.seen.frames.load(Ordering::SeqCst), 0);
    }
}

#[test]
fn a_credential_of_another_cluster_is_refused_even_if_its_subject_trusts_this_one() {
    let (cluster, other_cluster) = (Cluster::new(), Cluster::new());
    let node = cluster.node("n1");
    let folder = tempfile::tempdir().unwrap();
    let sections = |cluster: &Cluster| {
        let path = folder.path().join("credential");
        cluster.issue(Role::Node, "n2").save(&path).unwrap();
        let text = std::fs::read_to_string(path).unwrap();
        let (own, authority) = text.split_at(text.rfind("-----BEGIN").unwrap());
        (own.to_owned(), authority.to_owned())
    };
    let path = folder.path().join("spliced");
    paddock_credentials::secret::write(&path, &(sections(&other_cluster).0 + &sections(&cluster).1)).unwrap();
    let spliced = paddock_credentials::Credential::load(&path).unwrap();

    assert!(hang_up(node.connect(&spliced, Lane::Data.protocol())).contains("UnknownCA"));
    assert_eq!(node.seen.links.load(Ordering::SeqCst), 0);
}

#[test]
fn revoking_a_credential_cuts_its_open_links_and_no_others() {
    let cluster = Cluster::new();
    let (node, mut stolen, mut honest) = (cluster.node("n1"), cluster.gateway("g1"), cluster.gateway("g2"));
    assert!(stolen.reaches(node.id) && honest.reaches(node.id));

    cluster.revoke("g1");
    node.endpoint.directory_changed();

    wait_until("the link is cut", || !stolen.turn().is_empty());
    assert!(!stolen.reaches(node.id));
    assert!(honest.reaches(node.id));
    assert_eq!(node.seen.links.load(Ordering::SeqCst), 2);
}

#[test]
fn whoever_is_refused_learns_why_every_time() {
    let cluster = Cluster::new();
    let (node, revoked) = (cluster.node("n1"), cluster.issue(Role::Gateway, "g1"));
    cluster.revoke("g1");

    for _ in 0..100 {
        let refusal = enrolment::renew(&revoked, node.address).unwrap_err().to_string();
        assert!(refusal.contains("CertificateRevoked"), "{refusal}");
    }
}

#[test]
fn a_flood_of_stalled_handshakes_keeps_nobody_out_and_is_not_kept() {
    let cluster = Cluster::new();
    let node = cluster.node("n1");
    let stall = |_| {
        let mut stream = TcpStream::connect(node.address).unwrap();
        stream.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
        stream.write_all(&[22, 3, 1, 2, 0, 1]).unwrap();
        stream
    };
    // Both ends are in this process, which may have only 1,024 files.
    let crowd: Vec<_> = (0..300).map(stall).collect();

    assert!(cluster.gateway("g1").reaches(node.id));
    crowd.iter().for_each(|stream| drop(hang_up(stream)));
}

#[test]
fn the_hello_of_a_client_that_has_given_up_is_not_answered() {
    let cluster = Cluster::new();
    let node = cluster.node("n1");
    let mut stream = node.connect(&cluster.issue(Role::Gateway, "g1"), Lane::Data.protocol());

    // The cork makes the hello and the end arrive together, as they do for a node with a long backlog.
    socket2::SockRef::from(&stream.sock).set_tcp_cork(true).unwrap();
    stream.conn.write_tls(&mut stream.sock).unwrap();
    stream.sock.shutdown(std::net::Shutdown::Write).unwrap();

    assert_eq!(stream.sock.peek(&mut [0]).unwrap(), 0);
}

#[test]
fn noise_gets_a_hang_up_before_and_after_the_handshake() {
    let cluster = Cluster::new();
    let node = cluster.node("n1");
    let credential = cluster.issue(Role::Gateway, "g1");
    let mut random = fastrand::Rng::with_seed(1);
    for round in 0..200 {
        let mut noise: Vec<u8> = std::iter::repeat_with(|| random.u8(..)).take(40_000).collect();
        // Most noise would fail at its first byte, so half of it starts like a TLS record.
        if random.bool() {
            noise[..4].copy_from_slice(&[random.u8(20..24), 3, 3, random.u8(..4)]);
        }
        let mut stream = node.connect(&credential, Lane::Data.protocol());
        if round % 2 == 0 {
            stream.conn.complete_io(&mut stream.sock).unwrap();
        }
        // The node may hang up before it has read all of it.
        _ = stream.sock.write_all(&noise);
        hang_up(stream.sock);
    }

    assert_eq!(node.seen.frames.load(Ordering::SeqCst), 0);
    assert!(cluster.gateway("g2").reaches(node.id));
}

#[test]
fn a_link_goes_on_under_new_keys_whenever_its_peer_asks_for_them() {
    let cluster = Cluster::new();
    let node = cluster.node("n1");
    let mut stream = node.connect(&cluster.issue(Role::Gateway, "g1"), Lane::Data.protocol());

    for round in 0..100 {
        let frame = [40_000u32.to_le_bytes().to_vec(), vec![round; 40_000]].concat();
        stream.write_all(&frame).and_then(|()| stream.flush()).unwrap();
        let mut echo = vec![0; frame.len()];
        stream.read_exact(&mut echo).unwrap();
        assert!(echo == frame);
        stream.conn.refresh_traffic_keys().unwrap();
    }

    // The node has changed its own key too: that takes a record of 27 bytes, before the echo's.
    stream.write_all(&[0; 4]).and_then(|()| stream.flush()).unwrap();
    let mut header = [0; 5];
    stream.sock.read_exact(&mut header).unwrap();
    assert_eq!(header, [23, 3, 3, 0, 22]);
}

#[test]
fn a_record_that_was_changed_or_repeated_ends_its_link() {
    let cluster = Cluster::new();
    let (node, credential) = (cluster.node("n1"), cluster.issue(Role::Gateway, "g1"));
    // The low byte of the header's version, the frame, and the tag. Without any, the record comes twice.
    for changed in [Some(2), Some(9), Some(25), None] {
        let mut stream = node.connect(&credential, Lane::Data.protocol());
        stream.write_all(&[0; 4]).and_then(|()| stream.read_exact(&mut [0; 4])).unwrap();
        let (before, mut record) = (node.seen.frames.load(Ordering::SeqCst), Vec::new());
        stream.conn.writer().write_all(&[1, 0, 0, 0, 7]).unwrap();
        stream.conn.write_tls(&mut record).unwrap();

        match changed {
            Some(at) => record[at] ^= 1,
            None => record = record.repeat(2),
        }
        stream.sock.write_all(&record).unwrap();

        hang_up(stream.sock);
        assert!(node.seen.frames.load(Ordering::SeqCst) <= before + usize::from(changed.is_none()));
    }
}

#[test]
fn a_peer_that_announces_a_huge_frame_is_cut_off() {
    let cluster = Cluster::new();
    let node = cluster.node("n1");
    let mut stream = node.connect(&cluster.issue(Role::Gateway, "g1"), Lane::Data.protocol());

    stream.write_all(&u32::MAX.to_le_bytes()).unwrap();

    hang_up(stream);
    assert!(cluster.gateway("g2").reaches(node.id));
}

#[test]
fn a_peer_that_never_reads_its_replies_cannot_fill_the_node_s_memory() {
    let cluster = Cluster::new();
    let node = cluster.node("n1");
    let mut stream = node.connect(&cluster.issue(Role::Gateway, "g1"), Lane::Data.protocol());
    stream.sock.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
    let mebibyte = [(1u32 << 20).to_le_bytes().to_vec(), vec![0; 1 << 20]].concat();

    let sent =
        (0..200).take_while(|_| stream.write_all(&mebibyte).and_then(|()| stream.flush()).is_ok()).count();

    assert!(sent < 200 && node.seen.frames.load(Ordering::SeqCst) < 64, "the node took {sent} MiB");
    assert!(cluster.gateway("g2").reaches(node.id));
}

#[test]
fn a_gateway_has_a_bounded_share_of_each_turn_however_many_links_it_floods_and_loses_no_frame() {
    let cluster = Cluster::new();
    let (node, credential) = (cluster.node("n1"), cluster.issue(Role::Gateway, "g1"));
    let mut streams = Vec::from_iter((0..20).map(|_| node.connect(&credential, Lane::Data.protocol())));
    let empty_frames = [0; 4 * 10_000];

    for stream in &mut streams {
        stream.write_all(&empty_frames).and_then(|()| stream.flush()).unwrap();
    }

    wait_until("all have come", || node.seen.frames.load(Ordering::SeqCst) == 20 * 10_000);
    assert!(node.seen.longest_turn.load(Ordering::SeqCst) <= 1024);
}

#[test]
fn a_gateway_that_reads_no_reply_cannot_fill_the_node_s_memory_by_opening_more_links() {
    let cluster = Cluster::new();
    let (node, credential) = (cluster.node("n1"), cluster.issue(Role::Gateway, "g1"));
    let mebibyte = [(1u32 << 20).to_le_bytes().to_vec(), vec![0; 1 << 20]].concat();

    let fill = || {
        let mut stream = node.connect(&credential, Lane::Data.protocol());
        stream.sock.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
        while stream.write_all(&mebibyte).and_then(|()| stream.flush()).is_ok() {}
    };

    // Each link is held back only once 8 MiB wait on it.
    thread::scope(|scope| (0..32).for_each(|_| _ = scope.spawn(fill)));

    let most_mib = node.seen.most_queued_bytes.load(Ordering::SeqCst) >> 20;
    assert!(most_mib < 150, "{most_mib} MiB waited");
    assert!(cluster.gateway("g2").reaches(node.id));
}
