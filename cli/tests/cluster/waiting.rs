//! A command that waits succeeds only when its goal is reached, and fails when that has become impossible.

use std::fs;

use paddock_admin_types::{Intent, NodeState};
use paddock_dev::Options;

use crate::rig::{self, Background, Rig, until};

#[test]
fn a_drain_that_has_become_impossible_fails() {
    let rig = Rig::with(&Options { nodes: 4, zones: 4, ..rig::options() });
    rig.filled_disks(2);
    rig.run("recovery pause");
    let drain = Background::spawn(&mut rig.command("node drain n4 --wait"));
    until("n4 is draining", || rig.member("n4").intent == Intent::Drain);

    rig.stop(&["n3"]).unwrap();
    rig.run("node remove n3 --yes");
    assert_eq!(drain.finish().code(), Some(1));
    assert!(rig.member("n4").slots > 0);
    assert_eq!(rig.attempt("recovery watch").status.code(), Some(1));
}

#[test]
fn a_rebuild_is_not_called_finished_because_its_node_has_stopped() {
    let rig = Rig::with(&Options { nodes: 6, ..rig::options() });
    rig.filled_disks(2);
    rig.settle();
    rig.stop(&["n2"]).unwrap();
    let file = rig.process("n2").command.last().unwrap().clone();
    // The data does not fit on the new drive, so the rebuild is still under way when the node stops.
    let new = format!("--data {}/new-drive --capacity 1M", rig.dir().display());
    let replace =
        Background::spawn(&mut rig.command(&format!("node replace-drive --file {file} {new} --yes --wait")));
    until("n2 has its new drive", || fs::read_to_string(&file).unwrap().contains("new-drive"));
    rig.start(&["n2"]).unwrap();
    until("n2 is being rebuilt", || rig.member("n2").rebuilding);

    rig.kill(&["n2"]).unwrap();
    until("n2 is reported gone", || rig.member("n2").state == NodeState::Away);
    rig.run("node remove n2 --yes");
    assert_eq!(replace.finish().code(), Some(1));
}
