//! Rolling from one format to the next. A process with `hold_format` stands for one of an older release.
//!
//! Only format 1 is real so far, so the cluster starts from `Format::REHEARSAL`, which lacks the snapshot command.

use std::fs;

use paddock_dev::Options;
use paddock_membership::Format;

use crate::rig::{self, MOVED_BYTES, PADDOCK, Rig, keeps_writing, steady, succeed};

#[test]
fn a_loaded_cluster_rolls_to_the_next_format_with_no_error_and_uses_it_only_when_all_have() {
    let rig = Rig::with(&Options { hold_format: Some(Format::REHEARSAL), ..rig::options() });
    let mut disks = rig.filled_disks(4);
    disks.options.reconnect = true;
    let load = disks.start(&steady()).unwrap();
    assert_snapshots_wait(&rig, &[]);

    let dir = rig.dir().display();
    let upgrade = format!(
        "sed -i '/^hold_format/d' {dir}/{{}}/node.toml \
         && {PADDOCK} dev stop --dir {dir} {{}} && {PADDOCK} dev start --dir {dir} {{}}"
    );
    succeed(rig.command("maintenance roll --exec").arg(upgrade));
    keeps_writing(&load);
    assert_snapshots_wait(&rig, &["g1"]);

    // A node that is away may come back with the old program.
    rig.stop(&["n5"]).unwrap();
    release(&rig, "g1");
    keeps_writing(&load);
    assert_snapshots_wait(&rig, &["n5"]);

    rig.start(&["n5"]).unwrap();
    rig.until_status("the format has risen", |status| status.format == Format::NEWEST.0);
    rig.run("disk snapshot vm-1 upgraded");
    keeps_writing(&load);
    rig.settle();
    assert_eq!(rig.status().exceptions, []);
    assert_eq!(rig.total(&rig.nodes(), MOVED_BYTES), 0);
    load.stop().assert_clean();
    disks.read_back().unwrap().assert_clean();
}

#[track_caller]
fn assert_snapshots_wait(rig: &Rig, awaited: &[&str]) {
    rig.until_status("status names who is awaited", |status| {
        let upgrading = status.exceptions.iter().filter(|exception| exception.code == "UPGRADING");
        upgrading.flat_map(|exception| &exception.names).eq(awaited)
    });
    let refusal = rig.attempt("disk snapshot vm-1 early");
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("needs format 1"), "{refusal:?}");
    assert_eq!(rig.status().format, Format::REHEARSAL.0);
}

fn release(rig: &Rig, name: &str) {
    let file = rig.process(name).command.pop().unwrap();
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("hold_format = 0", "")).unwrap();
    rig.stop(&[name]).and_then(|()| rig.start(&[name])).unwrap();
}
