//! Where a drive's thread runs, and when it sleeps.

use std::fs;
use std::num::NonZeroU16;

use paddock_dev::Options;

use crate::rig::{self, Rig, until};

#[test]
fn a_pinned_thread_that_polls_sleeps_once_it_is_idle_and_a_missing_core_costs_no_drive() {
    let rig = Rig::with(&Options { nodes: 3, drives: NonZeroU16::new(2).unwrap(), ..rig::options() });
    let (core, node) = (rustix::thread::sched_getcpu(), rig.process("n1"));
    let file = node.command.last().unwrap();
    let settings = format!("[node]\ncores = [{core}, 65535]\npoll_microseconds = 65535\n");
    rig.stop(&["n1"]).unwrap();
    fs::write(file, fs::read_to_string(file).unwrap().replace("[node]\n", &settings)).unwrap();
    rig.start(&["n1"]).unwrap();
    rig.settle();

    rig.filled_disks(1);

    let statuses = || {
        let threads = fs::read_dir(format!("/proc/{}/task", rig.process("n1").pid.unwrap())).unwrap();
        let statuses = threads.filter_map(|it| fs::read_to_string(it.ok()?.path().join("status")).ok());
        statuses.filter(|status| status.starts_with("Name:\tdrive\n"))
    };
    assert!(statuses().any(|status| status.contains(&format!("Cpus_allowed_list:\t{core}\n"))));
    assert!(fs::read_to_string(&node.log).unwrap().contains("`cores` lists core 65535"));
    until("both drives' threads sleep", || statuses().filter(|it| it.contains("State:\tS")).count() == 2);
}
