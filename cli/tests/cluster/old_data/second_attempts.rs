//! Upgrades in which a node dies between the operator's steps, or comes back afterwards.

use std::fs::{self, File};
use std::iter;
use std::path::Path;
use std::process::Command;

use super::{assert_unchanged, reserve_addresses, shell, unpack};
use crate::rig::{self, Background, Rig};

#[test]
fn the_steps_can_be_repeated_without_a_dead_node_although_every_host_has_the_earlier_summaries() {
    let scratch = unpack("varied");
    let dir = scratch.path();
    assert!(take_steps(dir, "n1 n3 n4", "").contains("waits for the summaries of n2"));
    take_steps(dir, "n1 n3 n4", "--without n2");
    assert_same_new_log(dir, "n1 n3 n4");
}

#[test]
fn a_node_can_be_left_out_after_another_has_switched_and_the_rest_start_without_a_forced_quorum() {
    let _turn = reserve_addresses("stuck");
    let scratch = unpack("stuck");
    let dir = scratch.path();
    prepare_and_copy(dir, "n1 n2 n3", "");
    assert!(shell(dir, "$PADDOCK upgrade n1/node.toml").contains("upgraded n1"));
    take_steps(dir, "n1 n2", "--without n3");
    assert_same_new_log(dir, "n1 n2");

    // The hosts reboot before the nodes start.
    shell(dir, r#"rm -r paddock-notes-* && sed -i 's/^capacity = .*/capacity = "1G"/' n?/node.toml"#);
    upgrade(dir, "n1 n2", "--without n3");
    let _running = ["node run n1/node.toml", "node run n2/node.toml", "gateway run g1/gateway.toml"]
        .map(|line| Background::spawn(Command::new(rig::PADDOCK).args(line.split(' ')).current_dir(dir)));
    rig::until("the gateway serves", || dir.join("g1/nbd.sock").exists());
    assert_unchanged(dir);
}

#[test]
fn a_node_that_had_switched_alone_and_one_that_is_restored_from_an_old_copy_follow_the_others() {
    let _turn = reserve_addresses("varied");
    let scratch = unpack("varied");
    let dir = &scratch.path().to_owned();
    shell(dir, "cp -r n4/data copy");
    upgrade(dir, "n1 n3 n4", "--summaries n2/data/summaries");
    assert!(upgrade(dir, "n2", "").contains("upgraded n2"));
    take_steps(dir, "n1 n3 n4", "--without n2");

    shell(
        dir,
        "rm -r n4/data && mv copy n4/data && for to in n2 n4; do cp -r n1/data/summaries $to/data; done",
    );
    upgrade(dir, "n2 n4", "");
    assert_same_new_log(dir, "n1 n2 n3 n4");
    let rig = Rig::inside(scratch, &rig::options());
    rig.settle();
    rig.stop(&["n1"]).unwrap();
    assert_unchanged(dir);
}

#[test]
fn a_node_that_had_switched_alone_and_has_been_started_stops_and_can_be_rebuilt() {
    let _turn = reserve_addresses("varied");
    let scratch = unpack("varied");
    let dir = &scratch.path().to_owned();
    let run = |node: &str| {
        let (mut command, log) = (Command::new(rig::PADDOCK), File::create(dir.join(node).join("log")));
        Background::spawn(
            command.args(["node", "run"]).arg(dir.join(node).join("node.toml")).stderr(log.unwrap()),
        )
    };
    let has_logged = |text| fs::read_to_string(dir.join("n2/log")).unwrap().contains(text);
    upgrade(dir, "n1 n3 n4", "--summaries n2/data/summaries");
    upgrade(dir, "n2", "");
    let (events, alone) = (shell(dir, "cksum n2/data/events"), run("n2"));
    rig::until("n2 has written to its event log", || shell(dir, "cksum n2/data/events") != events);
    drop(alone);

    take_steps(dir, "n1 n3 n4", "--without n2");
    upgrade(dir, "n2", "--summaries n1/data/summaries");
    let others = ["n1", "n3", "n4"].map(run);
    assert!(!run("n2").finish().success() && has_logged("another history"));
    drop(others);

    shell(dir, "rm -r n2/data/*");
    let rig = Rig::inside(scratch, &rig::options());
    rig.settle();
    rig.stop(&["n1"]).unwrap();
    assert_unchanged(dir);
}

#[test]
fn a_node_that_is_restored_from_before_the_upgrade_is_not_vouched_for() {
    let scratch = unpack("varied");
    let dir = scratch.path();
    shell(dir, "cp -r n4/data copy");
    take_steps(dir, "n1 n3 n4", "--without n2");
    assert_restored_n4_may_not_vote(dir);
}

/// n3 follows after all, and only n1 and n3 have the last disk. n3 dies, and n1 is restored while nothing runs.
#[test]
fn a_node_that_is_restored_from_the_middle_of_the_upgrade_is_not_vouched_for() {
    let _turn = reserve_addresses("stuck");
    let scratch = unpack("stuck");
    let dir = &scratch.path().to_owned();
    prepare_and_copy(dir, "n1 n2 n3", "");
    shell(dir, "cp -r n1/data copy");
    upgrade(dir, "n1 n2 n3", "");
    upgrade(dir, "n1 n2", "--without n3");
    shell(dir, r#"sed -i 's/^capacity = .*/capacity = "1G"/' n?/node.toml"#);
    let rig = Rig::inside(scratch, &rig::options());
    rig.run("disk create first 4M");
    rig.stop(&["g1", "n2"]).unwrap();
    rig.run("disk create last 4M");
    rig.kill(&["n1", "n3"]).unwrap();

    shell(dir, "rm -r n1/data && mv copy n1/data && cp -r n2/data/summaries n1/data");
    assert!(upgrade(dir, "n1", "--without n3").contains("upgraded n1"));
    rig.start(&["n1", "n2"]).unwrap();
    assert!(!rig.attempt("disk list").status.success(), "n1 has voted");

    rig.start(&["n3"]).unwrap();
    rig.run("disk info last");
}

fn assert_restored_n4_may_not_vote(dir: &Path) {
    shell(dir, "rm -r n4/data && cp -r copy n4/data && cp -r n1/data/summaries n4/data");
    for answer in ["upgraded n4", "nothing is left"] {
        assert!(upgrade(dir, "n4", "--without n2").contains(answer));
        assert_eq!(shell(dir, "find . -path '*-n4-*/*.voter'"), "", "n4 may vote at once");
    }
}

fn upgrade(dir: &Path, nodes: &str, options: &str) -> String {
    shell(dir, &format!("for node in {nodes}; do $PADDOCK upgrade $node/node.toml {options}; done"))
}

fn prepare_and_copy(dir: &Path, nodes: &str, options: &str) {
    upgrade(dir, nodes, options);
    shell(dir, &format!("for node in {nodes}; do cp -r $node/data/summaries .; done"));
    shell(dir, &format!("for node in {nodes}; do cp -r summaries $node/data; done"));
}

/// The script of docs/upgrade.md.
fn take_steps(dir: &Path, nodes: &str, options: &str) -> String {
    prepare_and_copy(dir, nodes, options);
    upgrade(dir, nodes, options)
}

#[track_caller]
fn assert_same_new_log(dir: &Path, nodes: &str) {
    for node in nodes.split(' ') {
        let output = upgrade(dir, node, "");
        assert!(output.contains("nothing is left"), "{output}");
        // A file that has held a longer log has more padding.
        let [first, own] = ["n1", node].map(|it| fs::read(dir.join(it).join("data/events")).unwrap());
        assert!(iter::zip(first, own).all(|(a, b)| a == b), "{node} has another log");
    }
}
