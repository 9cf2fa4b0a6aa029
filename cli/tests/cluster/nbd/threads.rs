//! Workers change threads, and their requests change links, while guests are being served.

use std::fs;

use paddock_load::{Disks, Load, Mix, Pace, Workload};

use super::{reconfigure, small_cluster};
use crate::rig::{Rig, keeps_writing, steady, until};

#[test]
fn a_stream_gets_threads_of_its_own_and_loses_nothing_when_their_links_break() {
    let rig = small_cluster(1);
    reconfigure(&rig, "workers = 4");
    rig.run("disk create stream 64M");
    let (mut quiet, mut stream) = (rig.filled_disks(2), Disks::blank([rig.uri("stream")]));

    let beside = quiet.start(&steady()).unwrap();
    for node in rig.nodes() {
        let load = stream_on_second_thread(&rig, &mut stream);
        keeps_writing(&load);
        rig.kill(&[&node]).unwrap();
        keeps_writing(&load);
        load.stop().assert_clean();
        rig.start(&[&node]).unwrap();
        rig.settle();
        keeps_writing(&beside);
    }
    beside.stop().assert_clean();
    stream.read_back().unwrap().assert_clean();
}

/// Starts a load with a deep queue. Its worker leaves the first thread if a quiet disk is being served there.
pub(crate) fn stream_on_second_thread<'a>(rig: &Rig, disks: &'a mut Disks) -> Load<'a> {
    let mix = Mix { writes: 70, sizes: "512,4K,256K".parse().unwrap(), ..Mix::default() };
    let load = disks.start(&Workload { pace: Pace::Peak, mix, ..steady() }).unwrap();
    until("the gateway has a second thread", || {
        let mut tasks = fs::read_dir(format!("/proc/{}/task", rig.process("g1").pid.unwrap())).unwrap();
        tasks.any(|task| fs::read(task.unwrap().path().join("comm")).is_ok_and(|it| it == b"gateway-1\n"))
    });
    load
}
