//! A gateway logs what a slow request waits for.

use std::{fs, thread};

use super::small_cluster;
use crate::rig::until;

#[test]
fn a_write_that_lacks_a_quorum_is_logged_once_with_the_replicas_that_have_not_answered() {
    let rig = small_cluster(1);
    rig.run("disk create vm 64M");
    let mut client = rig.client("vm");
    client.write(0, &[1; 4096]).unwrap();
    let log = rig.process("g1").log;
    let warnings = || {
        let log = fs::read_to_string(&log).unwrap();
        Vec::from_iter(log.lines().filter(|line| line.contains("a request waits for")).map(str::to_owned))
    };

    rig.pause(&["n2", "n3"]).unwrap();
    thread::scope(|scope| {
        let write = scope.spawn(|| client.write(0, &[2; 4096]));
        until("the gateway warns", || !warnings().is_empty());
        rig.resume(&["n2", "n3"]).unwrap();
        write.join().unwrap().unwrap();
    });

    let warnings = warnings();
    let [warning] = &warnings[..] else { panic!("{warnings:?}") };
    println!("{warning}");
    for part in ["WARN", "a write quorum in slot", "n2 has not answered", "n3 has not answered", "\"vm\""] {
        assert!(warning.contains(part), "{warning}");
    }
}
