//! Drives that fail or hang cost only their own copies, and never their process or its other drives.

use std::fs::File;
use std::process::Command;

use paddock_admin_types::NodeState;
use paddock_dev::{Fault, Process};
use paddock_known_issue::expect_failure;
use rustix::process::{Pid, Signal};

use super::drive::{Drive, Kind, with_private_mounts};
use super::{hosts, three_nodes};
use crate::rig::{Background, MOVED_BYTES, Rig, keeps_writing, send_signal, until};

#[test]
fn two_drives_that_fail_are_named_and_recovered_with_no_operator() {
    two_drives_die(&hosts(5, false), "errors");
}

#[test]
fn two_drives_that_hang_are_recovered_on_their_own_host_if_there_is_no_other() {
    two_drives_die(&hosts(3, false), "hang");
}

#[test]
fn as_root_two_devices_that_fail_are_recovered_on_their_own_host_if_there_is_no_other() {
    two_drives_die(&hosts(3, true), "errors");
}

#[test]
fn as_root_two_devices_that_hang_are_named_and_recovered_with_no_operator() {
    two_drives_die(&hosts(5, true), "hang");
}

fn two_drives_die(rig: &Rig, how: &str) {
    rig.under_load(|load| {
        let (session, victims) = (rig.member("n2").session, ["n2/1", "n2/3"].map(|name| rig.drive(name)));
        for drive in &victims {
            assert!(drive.slots > 0);
            rig.run(&format!("dev fail-drive --dir {} {} --how {how}", rig.dir().display(), drive.name));
        }
        keeps_writing(load);
        rig.until_status("both have failed", |status| status.drives.failed == 2);
        rig.settle();

        let (status, text, hosts) = (rig.status(), rig.run("status"), rig.nodes().len());
        assert_eq!((status.nodes.up, status.drives.up), (hosts, 4 * hosts - 2));
        assert_eq!(rig.member("n2").session, session);
        for paddock_admin_types::Drive { name, path, serial, .. } in victims {
            let serial = serial.unwrap_or_default();
            for said in [&text, &rig.log_of("n2")] {
                assert!([&name, &path, &serial].iter().all(|&it| said.contains(it)), "{said}");
            }
            let series = format!(r#"paddock_drive_failed{{drive="{name}",path="{path}",serial="{serial}"}}"#);
            assert_eq!((rig.metric("n2", &series), rig.drive(&name).slots), (1, 0));
        }
    });
    assert_eq!(rig.status().drives.failed, 2, "the restart of their node has mended them");
}

#[test]
fn drives_die_during_another_host_s_planned_reboot() {
    let rig = hosts(5, false);
    rig.under_load(|_| {
        rig.run("maintenance begin n4");
        rig.stop(&["n4"]).unwrap();
        rig.fail_drive("n2/1", Some(Fault::Errors)).unwrap();
        rig.fail_drive("n2/2", Some(Fault::Hang)).unwrap();
        until("the cluster has given one up", || rig.drive("n2/1").state == NodeState::Out);
        rig.start(&["n4"]).unwrap();
        rig.until_up("n4/1");
        rig.run("maintenance end n4");
        rig.until_status("both have failed", |status| status.drives.failed == 2);
    });
}

#[test]
fn a_host_s_only_drive_comes_back_from_errors_in_the_same_process_and_nothing_is_moved() {
    let rig = three_nodes();
    rig.under_load(|load| {
        let session = rig.member("n1").session;
        rig.fail_drive("n1/1", Some(Fault::Errors)).unwrap();
        until("it has left", || rig.drive("n1/1").state == NodeState::Away);
        keeps_writing(load);
        rig.fail_drive("n1/1", None).unwrap();
        rig.until_up("n1/1");

        assert_eq!(rig.member("n1").session, session);
        assert_eq!(rig.total(&rig.nodes(), MOVED_BYTES), 0);
    });
}

#[test]
fn as_root_a_node_stops_and_starts_while_its_threads_are_stuck_in_the_kernel_on_a_dead_drive() {
    with_private_mounts(|| {
        let rig = hosts(3, false);
        let drive = Drive::install(&rig, "n1", Kind::Raw);
        let mut successor = None;
        rig.under_load(|load| {
            let (process, session) = (rig.process("n1"), rig.member("n1").session);
            let hang = drive.medium();
            until("it has left", || rig.drive("n1/1").state != NodeState::Up);
            successor = Some(replace_process(&process, Signal::TERM));
            until("the next process has rejoined", || rig.member("n1").session != session);
            ["n1/2", "n1/3", "n1/4"].into_iter().for_each(|name| rig.until_up(name));
            keeps_writing(load);
            assert!(!status_of(&process).contains("Threads:\t1\n"), "no thread was stuck");

            drop(hang);
            rig.until_up("n1/1");
        });
    });
}

#[test]
fn as_root_a_node_that_is_killed_starts_while_its_threads_are_stuck_in_the_kernel_on_a_dead_drive() {
    with_private_mounts(|| {
        let rig = hosts(3, false);
        let drive = Drive::install(&rig, "n1", Kind::Raw);
        let mut successor = None;
        rig.under_load(|_| {
            let (process, session) = (rig.process("n1"), rig.member("n1").session);
            let hang = drive.medium();
            until("it has left", || rig.drive("n1/1").state != NodeState::Up);

            let next = successor.insert(replace_process(&process, Signal::KILL));
            until("it has rejoined or ended", || !next.is_running() || rig.member("n1").session != session);
            expect_failure("is in use by another process", || {
                assert!(next.is_running(), "{}", rig.log_of("n1"))
            });

            drop(hang);
            rig.kill(&["n1"]).unwrap();
            rig.start(&["n1"]).unwrap();
            rig.until_up("n1/1");
        });
    });
}

/// Starts the next process as soon as this one's main thread has ended.
fn replace_process(process: &Process, signal: Signal) -> Background {
    send_signal(Pid::from_raw(process.pid.unwrap()).unwrap(), signal);
    until("its main thread has ended", || status_of(process).contains("zombie"));
    let log = File::options().append(true).open(&process.log).unwrap();
    let (program, arguments) = process.command.split_first().unwrap();
    Background::spawn(Command::new(program).args(arguments).stderr(log))
}

fn status_of(process: &Process) -> String {
    std::fs::read_to_string(format!("/proc/{}/status", process.pid.unwrap())).unwrap()
}

#[test]
fn as_root_an_event_log_that_hangs_costs_its_node_the_vote_and_not_its_drives() {
    with_private_mounts(|| {
        let rig = hosts(3, true);
        let system_drive = Drive::install(&rig, "n3", Kind::Ext4);
        rig.under_load(|load| {
            let rejoin_epoch = rig.member("n3").rejoin_epoch;
            let _hang = system_drive.medium();
            until("it has lost its vote", || rig.member("n3").voter.is_none_or(|voter| !voter.votes()));
            let writes = || rig.metric("n3", "paddock_replica_writes_total");
            let goal = writes() + 1500;
            until("its drives have stored writes for some leases more", || writes() >= goal);
            keeps_writing(load);

            let node = rig.member("n3");
            assert_eq!((node.state, node.rejoin_epoch), (NodeState::Up, rejoin_epoch));
        });
    });
}

#[test]
fn a_drive_that_keeps_failing_is_tried_again_soon_while_it_is_needed() {
    let rig = three_nodes();
    rig.run("disk create vm 4M");
    let mut guest = rig.client("vm");
    rig.settle();
    rig.stop(&["n3"]).unwrap();
    for failure in 1..=3 {
        rig.fail_drive("n1/1", Some(Fault::Errors)).unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| guest.write(0, &[failure; 4096]).unwrap());
            until("it has left", || rig.drive("n1/1").state != NodeState::Up);
            rig.fail_drive("n1/1", None).unwrap();
            rig.until_up("n1/1");
        });
    }
    assert_eq!(guest.read(0, 4096).unwrap(), [3; 4096]);

    // Nobody waits now, but no other drive can hold the third copy.
    rig.start(&["n3"]).unwrap();
    rig.settle();
    rig.fail_drive("n1/1", Some(Fault::Errors)).unwrap();
    until("it has left", || rig.drive("n1/1").state != NodeState::Up);
    rig.fail_drive("n1/1", None).unwrap();
    rig.until_up("n1/1");
}

#[test]
fn as_root_a_drive_that_takes_writes_but_can_read_nothing_has_failed() {
    with_private_mounts(|| {
        let rig = three_nodes();
        let drives =
            [("n1", Kind::Raw), ("n2", Kind::Ext4)].map(|(node, kind)| Drive::install(&rig, node, kind));
        rig.filled_disks(1);
        for drive in &drives {
            let name = format!("{}/1", drive.node);
            drive.medium().is_unreadable = true;
            until("it has failed", || rig.drive(&name).failed);
            drive.medium().is_unreadable = false;
            rig.until_up(&name);
        }
    });
}
