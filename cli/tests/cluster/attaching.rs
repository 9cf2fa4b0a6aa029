//! Disks that an operator, or a cloud's control plane, gives to one gateway.

use std::thread;
use std::time::Duration;

use paddock_admin_types::{Connection, Disk};
use paddock_dev::Options;
use paddock_load::{Client, Uri};

use crate::rig::{self, Rig, WAIT_TIMEOUT, keeps_writing, steady, until};

fn two_hosts() -> Rig {
    Rig::with(&Options { nodes: 3, gateways: 2, ..rig::options() })
}

fn open(rig: &Rig, gateway: &str, disk: &str) -> Result<Client, String> {
    Client::open(&Uri::unix(rig.process(gateway).socket, disk), WAIT_TIMEOUT)
        .map_err(|error| error.to_string())
}

#[track_caller]
fn assert_kept_from(rig: &Rig, gateway: &str, disk: &str) {
    let refusal = open(rig, gateway, disk).err().expect("the disk was opened");
    assert!(refusal.contains("is not attached to this gateway"), "{refusal}");
}

#[test]
fn an_attached_disk_stays_with_its_gateway_through_restarts_until_it_is_detached() {
    let rig = two_hosts();
    rig.run("disk create web-1 1G");
    let connection: Connection = rig.json("disk attach web-1 --to g1");
    assert_eq!(rig.json::<Connection>("disk attach web-1 --to g1"), connection);
    assert_kept_from(&rig, "g2", "web-1");

    let mut guest = Client::open(&connection.uri.parse().unwrap(), WAIT_TIMEOUT).unwrap();
    guest.write(0, b"monday").unwrap();
    for conflict in ["disk attach web-1 --to g2", "disk detach web-1"] {
        assert_eq!(rig.attempt(conflict).status.code(), Some(6), "{conflict}");
    }

    rig.kill(&["g1", "n1", "n2", "n3"]).and_then(|()| rig.start(&["n1", "n2", "n3"])).unwrap();
    until("g1 is known to be gone", || rig.json::<Disk>("disk info web-1").held);
    assert_eq!(rig.attempt("disk detach web-1").status.code(), Some(6));
    rig.run("gateway hold 1s");
    until("the hold is over", || !rig.json::<Disk>("disk info web-1").in_use);
    assert_kept_from(&rig, "g2", "web-1");

    rig.run("disk detach web-1");
    assert_kept_from(&rig, "g2", "web-1");
    rig.run("disk attach web-1 --to g2");
    assert_eq!(open(&rig, "g2", "web-1").unwrap().read(0, 6).unwrap(), b"monday");

    rig.run("disk detach web-1 --to-anyone");
    assert_eq!(open(&rig, "n1", "web-1").unwrap().read(0, 6).unwrap(), b"monday");
}

#[test]
fn a_migration_moves_the_attachment_and_a_take_over_ends_it() {
    let rig = two_hosts();
    rig.run("disk create web-1 1G");
    rig.run("disk attach web-1 --to g1");
    let mut source = open(&rig, "g1", "web-1").unwrap();
    source.write(0, b"monday").unwrap();

    rig.run("disk migrate web-1 --to g2");
    let mut destination = open(&rig, "g2", "web-1").unwrap();
    assert_eq!(destination.read(0, 6).unwrap(), b"monday");
    destination.write(0, b"friday").unwrap();
    assert_eq!(rig.json::<Disk>("disk info web-1").attached_to.as_deref(), Some("g2"));
    assert_kept_from(&rig, "g1", "web-1");

    rig.run("disk take-over web-1 --yes");
    assert!(destination.write(0, b"stolen").is_err());
    assert_kept_from(&rig, "g2", "web-1");
    rig.run("disk attach web-1 --to g1");
    assert!(open(&rig, "g1", "web-1").is_err(), "the migration's source has come back");
    drop(source);
    assert_eq!(open(&rig, "g1", "web-1").unwrap().read(0, 6).unwrap(), b"friday");
}

#[test]
fn snapshots_and_clones_are_as_private_as_their_disk_and_a_clone_still_reads_its_base() {
    let rig = two_hosts();
    rig.run("disk create image 64M");
    open(&rig, "g2", "image").unwrap().write(0, b"debian").unwrap();
    rig.run("disk snapshot image clean");
    let mut early = open(&rig, "g2", "image@clean").unwrap();

    rig.run("disk detach image");
    rig.run("disk clone image@clean web-1");
    for disk in ["image@clean", "web-1"] {
        assert_kept_from(&rig, "g2", disk);
    }
    assert!(early.read(0, 6).is_err());
    assert_eq!(open(&rig, "n1", "image@clean").unwrap().read(0, 6).unwrap(), b"debian");

    rig.run("disk attach web-1 --to g1");
    let mut guest = open(&rig, "g1", "web-1").unwrap();
    assert_eq!(guest.read(0, 6).unwrap(), b"debian");
    rig.run("disk flatten web-1");
    until("it is flat", || rig.json::<Disk>("disk info web-1").clone_of.is_none());
    assert_eq!(guest.read(0, 6).unwrap(), b"debian");
}

#[test]
fn running_clones_notice_nothing_when_they_are_attached_and_their_image_is_detached_while_a_node_dies() {
    let rig = two_hosts();
    let mut disks = rig.filled_disks(2);
    for disk in ["vm-1", "vm-2"] {
        rig.run(&format!("disk snapshot {disk} clean"));
        rig.run(&format!("disk clone {disk}@clean {disk}-clone"));
    }
    let mut clones = paddock_load::Disks::used([rig.uri("vm-1-clone"), rig.uri("vm-2-clone")]);
    clones.options = disks.options;
    let load = clones.start(&steady()).unwrap();

    rig.kill(&["n2"]).unwrap();
    for disk in ["vm-1", "vm-2"] {
        rig.run(&format!("disk attach {disk}-clone --to g1"));
        rig.run(&format!("disk detach {disk}"));
        keeps_writing(&load);
    }
    rig.start(&["n2"]).unwrap();
    keeps_writing(&load);

    load.stop().assert_clean();
    clones.read_back().unwrap().assert_clean();
    rig.run("disk attach vm-1 --to g1");
    rig.run("disk attach vm-2 --to g1");
    disks.read_back().unwrap().assert_clean();
}

#[test]
fn a_gateway_that_hears_late_that_a_disk_was_attached_to_it_refuses_no_guest() {
    const LAG: Duration = Duration::from_secs(1);
    let rig = two_hosts();
    rig.run("disk create web-1 4M");
    let _keeps_the_disk_in_view = open(&rig, "g1", "web-1").unwrap();
    rig.run("disk take-over web-1 --yes");
    rig.run("disk attach web-1 --to g2");
    assert_kept_from(&rig, "g1", "web-1/new");

    let partition = rig.cut_off(&["g1".to_owned()]);
    rig.run("disk detach web-1");
    rig.run("disk attach web-1 --to g1");

    thread::scope(|scope| {
        let guest = scope.spawn(|| open(&rig, "g1", "web-1/new").map(drop));
        thread::sleep(LAG);
        drop(partition);
        guest.join().unwrap().expect("the guest was refused by an old view");
    });
}

#[test]
fn an_attachment_and_a_revocation_wait_out_a_lease_that_is_longer_than_a_request() {
    let rig = Rig::with(&Options { nodes: 3, lease: Duration::from_secs(24), ..rig::options() });
    rig.run("disk create web-1 1G");
    rig.pause(&["n3"]).unwrap();

    thread::scope(|scope| {
        scope.spawn(|| {
            rig.run(&format!("credential revoke gateway g1 --through {} --force --yes", 1_u64 << 52))
        });
        rig.run("disk attach web-1 --to n1");
        assert_eq!(rig.status().nodes.away, 1);
    });
}
