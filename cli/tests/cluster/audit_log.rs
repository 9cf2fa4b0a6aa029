//! `paddock audit`.

use std::fs;

use paddock_admin_types::{AuditEntry, AuditFilter, NewDisk};
use paddock_audit_log::AuditFiles;
use paddock_dev::Options;

use crate::rig::{self, Rig};

fn log_at(rig: &Rig, node: &str) -> Vec<AuditEntry> {
    let log = rig.admin_at(node).audit_log(&AuditFilter::default()).unwrap();
    assert_eq!(log.missing, 0, "{node}");
    log.entries
}

fn delete_files(rig: &Rig, node: &str) {
    AuditFiles::paths_in(&rig.dir().join(node).join("data")).for_each(|path| fs::remove_file(path).unwrap());
}

#[test]
fn each_command_is_listed_once_with_its_time_caller_and_outcome() {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    let began = paddock_daemon::unix_time();
    rig.run("disk create web-20 16M");
    rig.attempt("disk grow web-20 1M");
    rig.run("disk remove web-20 --yes");
    rig.admin().grow_disk("web-20\n\x1b[2J", 1).unwrap_err();
    rig.admin().create_disk("web-20\n\x1b[2J", 4096).unwrap_err();
    rig.run("disk list");

    let log: Vec<AuditEntry> = rig.json("audit --last 5");

    let expected = [
        ("disk create web-20 16777216", "ok"),
        ("disk grow web-20 1048576", "refused: "),
        ("disk remove web-20", "ok"),
        ("PATCH /v1/disks/web-20", "refused: there is no disk named web-20"),
        ("disk create web-20\n", "refused: "),
    ];
    assert_eq!(log.len(), expected.len());
    for (entry, (command, outcome)) in log.iter().zip(expected) {
        assert!(entry.command.starts_with(command) && entry.outcome.starts_with(outcome), "{entry:?}");
        assert!(
            entry.who.starts_with("admin ") && (began..=paddock_daemon::unix_time()).contains(&entry.time)
        );
    }
    assert_eq!(rig.json::<Vec<AuditEntry>>("audit web-20"), log);
    assert_eq!(rig.json::<Vec<AuditEntry>>(&format!("audit --after {}", log[2].number)), log[3..]);
    let text = rig.run("audit web-20");
    assert!(text.lines().count() == 5 && !text.contains('\x1b'), "{text}");
}

#[test]
fn a_batch_of_snapshots_is_listed_as_refused_for_the_disks_that_got_none() {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    for line in ["disk create a 16M", "disk create b 16M", "disk snapshot a monday"] {
        rig.run(line);
    }
    for disks in ["a b monday", "a mistyped tuesday", "a b tuesday"] {
        rig.attempt(&format!("disk snapshot {disks}"));
    }

    let log: Vec<AuditEntry> = rig.json("audit snapshot");

    assert_eq!(
        Vec::from_iter(log.iter().map(|it| it.outcome.as_str())),
        [
            "ok",
            "refused: for a and b: a@monday already exists",
            "refused: there is no disk named mistyped",
            "ok"
        ]
    );
}

#[test]
fn every_node_gives_the_same_log_although_it_was_wiped_or_joined_late() {
    let rig = Rig::with(&Options { nodes: 6, ..rig::options() });
    // These fill several segments, and the event log is compacted meanwhile.
    let disks = Vec::from_iter((0..25_000).map(|n| NewDisk::new(format!("disk-{n}"), 4096)));
    rig.admin().create_disks(&disks).unwrap();
    rig.run("recovery pause");

    rig.kill(&["n2"]).unwrap();
    rig.wipe(&["n2"]).unwrap();
    rig.start(&["n2"]).unwrap();
    rig.add(1).unwrap();
    rig.until_status("all nodes are present", |status| status.nodes.up + status.nodes.catching_up == 7);

    let log = log_at(&rig, "n1");
    assert_eq!(log.iter().filter(|it| it.command.starts_with("disk create disk-")).count(), disks.len());
    assert!(log.iter().map(|it| it.number).eq(1..=log.len() as u64));
    for node in rig.nodes() {
        assert!(log_at(&rig, &node) == log, "{node} has another log");
    }
}

#[test]
fn records_that_no_node_has_are_reported() {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    rig.run("disk create early 16M");
    for node in rig.nodes() {
        log_at(&rig, &node);
    }
    rig.nodes().iter().for_each(|node| delete_files(&rig, node));
    rig.run("disk create late 16M");

    let output = rig.attempt("audit");

    assert!(
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains("the audit log lacks")
    );
    assert!(String::from_utf8_lossy(&output.stdout).contains("disk create late"));
}
