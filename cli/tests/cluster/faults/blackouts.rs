//! Every node loses power, and one drive may come back a moment old (promise 7).

use std::fs;
use std::process::Command;

use paddock_load::Client;
use paddock_load::nbd;

use super::{NEW, OLD};
use crate::rig::{self, Rig, WAIT_TIMEOUT, succeed, until};

#[test]
fn a_drive_that_lost_its_last_write_in_a_blackout_waits_for_the_other_copy_although_the_gateway_restarted() {
    with_an_unnoticed_old_drive(|| {
        let (rig, mut probe, [old, partner, behind]) = cluster_with_a_probe();
        let session = rig.member(&old).session;
        rig.stop(&[&behind]).unwrap();
        lose_a_write(&rig, &mut probe, &old, || rig.power_off(&rig.all_but(&[])).unwrap());
        drop(probe);
        rig.start(&rig.all_but(std::slice::from_ref(&partner))).unwrap();
        await_report(&rig, "DRIVES_UNVERIFIED");
        until("the old drive is back", || rig.member(&old).session != session);

        waits_for(&rig, &mut rig.client("probe"), &old, &partner)
    });
}

#[test]
fn a_drive_that_lost_its_last_write_waits_for_the_other_copy_although_no_replica_was_known_to_be_behind() {
    with_an_unnoticed_old_drive(|| {
        let (rig, mut probe, [old, partner, behind]) = cluster_with_a_probe();
        let session = rig.member(&old).session;
        // The blackout comes before anyone reports this node gone, so the cluster does not know that it missed a write.
        rig.kill(&[&behind]).unwrap();
        let mut nodes = rig.nodes();
        lose_a_write(&rig, &mut probe, &old, || rig.power_off(&nodes).unwrap());
        nodes.retain(|node| *node != partner);
        rig.start(&nodes).unwrap();
        await_report(&rig, "DRIVES_UNVERIFIED");
        until("the old drive is back", || rig.member(&old).session != session);

        waits_for(&rig, &mut probe, &old, &partner)
    });
}

#[test]
fn an_operator_can_give_up_on_the_replica_that_an_unverified_drive_waits_for() {
    go_on_without_a_replica(|_, partner| format!("accept-loss --node {partner}")).settle();
}

#[test]
fn the_command_that_status_prints_frees_the_slots_with_two_whole_copies() {
    let rig = go_on_without_a_replica(|rig, _| {
        until("status names the command", || {
            rig.status().exceptions.iter().any(|it| it.next.contains("--whole-copies"))
        });
        until("the others have rejoined", || rig.status().nodes.away == 1);
        "accept-loss --whole-copies".into()
    });
    assert_eq!(
        (rig.status().nodes.out, rig.attempt("accept-loss --whole-copies").status.code()),
        (0, Some(1))
    );
    assert!(rig.run("recovery whole-copies accept").contains("then accept-loss --whole-copies"));
    assert!(rig.run("recovery whole-copies accept --after 20s").contains("--whole-copies after 20s"));
}

/// A blackout just after one replica has stopped, from which another never returns. Also returns the name of that one.
///
/// `None` if the first was levelled away in the moment before the blackout, which leaves only one whole copy.
fn black_out_beside_a_stopped_replica() -> Option<(Rig, Client, String)> {
    let (rig, mut probe, [survivor, partner, behind]) = cluster_with_a_probe();
    // After a goodbye it would have a stand-in already.
    rig.kill(&[&behind]).unwrap();
    probe.write(0, &NEW).unwrap();
    // A gateway that kept running would vouch for the drives.
    rig.power_off(&rig.all_but(&[])).unwrap();
    drop(probe);
    rig.start(&rig.all_but(std::slice::from_ref(&partner))).unwrap();
    await_report(&rig, "DRIVES_UNVERIFIED");
    let probe = rig.client("probe");
    let epochs = rig.run(&format!("epochs --node {survivor}"));
    let was_levelled = epochs.contains("levelled") || epochs.contains("got a stand-in");
    (!was_levelled).then_some((rig, probe, partner))
}

fn go_on_without_a_replica(command: impl FnOnce(&Rig, &str) -> String) -> Rig {
    let scene = (0..5).find_map(|_| black_out_beside_a_stopped_replica());
    let (rig, mut probe, partner) = scene.expect("the levelling came before the blackout every time");

    assert!(rig.run(&(command(&rig, &partner) + " --yes")).contains("nothing is known to be lost"));
    // The drive was intact after all, and the guest was not cut off.
    assert_eq!(probe.read(0, 4096).unwrap(), NEW);
    rig
}

#[test]
fn killing_every_node_needs_no_operator_although_one_replica_never_returns() {
    let (rig, mut probe, [dead, ..]) = cluster_with_a_probe();
    probe.write(0, &NEW).unwrap();
    rig.kill(&rig.nodes()).unwrap();
    rig.start(&rig.all_but(&[dead, "g1".into()])).unwrap();
    assert_eq!(probe.read(0, 4096).unwrap(), NEW);
}

#[test]
fn shutting_down_every_host_needs_no_operator_although_one_replica_never_returns() {
    let (rig, mut probe, [dead, ..]) = cluster_with_a_probe();
    probe.write(0, &NEW).unwrap();
    rig.stop(&rig.nodes()).unwrap();
    rig.power_off(&rig.nodes()).unwrap();
    rig.start(&rig.all_but(&[dead, "g1".into()])).unwrap();
    assert_eq!(probe.read(0, 4096).unwrap(), NEW);
}

fn cluster_with_a_probe() -> (Rig, Client, [String; 3]) {
    let rig = Rig::new();
    rig.run("disk create probe 4M");
    let mut probe = rig.client("probe");
    probe.write(0, &OLD).unwrap();
    rig.settle();
    let replicas = rig.replicas("probe", 0).try_into().unwrap();
    (rig, probe, replicas)
}

/// Has a write acknowledged just before `black_out`, and then puts the node's store back to before that write.
fn lose_a_write(rig: &Rig, probe: &mut Client, node: &str, black_out: impl FnOnce()) {
    let store = rig.manifest().unwrap().node(node).unwrap().data.join("store");
    let copy = rig.dir().join("old-store");
    rig.pause(&[node]).unwrap();
    succeed(Command::new("cp").arg("--sparse=always").args([&store, &copy]));
    rig.resume(&[node]).unwrap();
    probe.write(0, &NEW).unwrap();
    black_out();
    fs::rename(copy, store).unwrap();
}

/// If the voters happened to log the watermark just before the blackout, the node is rebuilding instead, and waits
/// as well.
fn await_report(rig: &Rig, code: &str) {
    rig.until_status("status says what waits", |status| {
        let says = |code| status.exceptions.iter().any(|exception| exception.code == code);
        status.nodes.away == 1 && (says(code) || says("REBUILDING"))
    });
}

/// Stages the scene anew if it returns false. Nothing can keep the voters from logging a watermark in the moment between
/// the write and the blackout. They then know that the drive is old, and the slot waits for an operator (promise 7).
fn with_an_unnoticed_old_drive(scene: impl Fn() -> bool) {
    assert!((0..5).any(|_| scene()), "the old drive was noticed every time");
}

/// A read waits for `node`. Returns false if `old` is known to have lost data, and the read may then go on waiting.
fn waits_for(rig: &Rig, probe: &mut Client, old: &str, node: &str) -> bool {
    probe.timeout = rig::options().lease;
    let answer = probe.read(0, 4096).map(|data| data[0]);
    assert!(matches!(answer, Err(nbd::Error::TimedOut(_))), "{answer:?}");
    let is_noticed = rig.status().exceptions.iter().any(|it| it.code == "REBUILDING" && it.names == [old]);

    rig.start(&[node]).unwrap();
    if is_noticed {
        rig.until_status("every node is back", |status| status.nodes.away == 0);
        assert!(probe.wait().ok().is_none_or(|data| data == NEW), "the write was lost");
        return false;
    }
    probe.timeout = WAIT_TIMEOUT;
    assert_eq!(probe.wait().unwrap(), NEW);
    rig.settle();
    rig.until_status("status has nothing more to report", |status| status.exceptions.is_empty());
    true
}
