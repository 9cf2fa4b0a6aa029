//! Rolling from one format to the next. A process with `hold_format` stands for one of an older release.

use std::fs;

use paddock_dev::Options;
use paddock_membership::Format;

use crate::rig::{self, MOVED_BYTES, PADDOCK, Rig, keeps_writing, steady, succeed};

#[test]
fn a_loaded_cluster_rolls_to_the_next_format_with_no_error_and_uses_it_only_when_all_have() {
    let rig = Rig::with(&Options { hold_format: Some(Format::THIRD), ..rig::options() });
    let mut disks = rig.filled_disks(4);
    disks.options.reconnect = true;
    let load = disks.start(&steady()).unwrap();
    assert_the_format_waits(&rig, &[]);

    let dir = rig.dir().display();
    let upgrade = format!(
        "sed -i '/^hold_format/d' {dir}/{{}}/node.toml \
         && {PADDOCK} dev stop --dir {dir} {{}} && {PADDOCK} dev start --dir {dir} {{}}"
    );
    succeed(rig.command("maintenance roll --exec").arg(upgrade));
    keeps_writing(&load);
    assert_the_format_waits(&rig, &["g1"]);

    // A node that is away may come back with the old program.
    rig.stop(&["n5"]).unwrap();
    release(&rig, "g1");
    keeps_writing(&load);
    assert_the_format_waits(&rig, &["n5"]);

    rig.start(&["n5"]).unwrap();
    rig.until_status("the format has risen", |status| status.format == Format::NEWEST.0);
    rig.run("disk snapshot vm-1 upgraded");
    keeps_writing(&load);
    rig.settle();
    assert_eq!(Vec::from_iter(rig.status().exceptions.into_iter().map(|it| it.code)), ["DRIVES_PLAIN"]);
    assert_eq!(rig.total(&rig.nodes(), MOVED_BYTES), 0);
    load.stop().assert_clean();
    disks.read_back().unwrap().assert_clean();
}

/// Release 0.3.0 opens no version after 10, and would take a later event in such a file for damage.
#[test]
fn event_logs_keep_the_version_of_format_3_until_the_format_rises() {
    let rig = Rig::with(&Options { hold_format: Some(Format::THIRD), ..rig::options() });
    let all_have = |version| {
        let log_of = |node| fs::read(rig.dir().join(node).join("data/events")).unwrap();
        rig.nodes().into_iter().all(|node| log_of(node)[8] == version)
    };
    rig.run("disk create kept 1G");
    rig.until_status("every node has written its log", |_| all_have(10));

    for node in rig.nodes() {
        release(&rig, &node);
    }
    assert!(all_have(10));
    release(&rig, "g1");

    rig.until_status("every log has the new version", |_| all_have(12));
    release(&rig, "n1");
    rig.settle();
    assert_eq!(rig.status().format, Format::NEWEST.0);
    assert!(rig.run("disk list").contains("kept"));
}

#[track_caller]
fn assert_the_format_waits(rig: &Rig, awaited: &[&str]) {
    rig.until_status("status names who is awaited", |status| {
        let upgrading = status.exceptions.iter().filter(|exception| exception.code == "UPGRADING");
        upgrading.flat_map(|exception| &exception.names).eq(awaited)
    });
    assert_eq!(rig.status().format, Format::THIRD.0);
}

pub(crate) fn release(rig: &Rig, name: &str) {
    let file = rig.process(name).command.pop().unwrap();
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("hold_format", "# hold_format")).unwrap();
    rig.stop(&[name]).and_then(|()| rig.start(&[name])).unwrap();
}
