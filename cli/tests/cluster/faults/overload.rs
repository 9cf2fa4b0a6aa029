//! The failure detector must not take a busy machine for a dead one (lease rule).

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::Instant;

use paddock_load::{Pace, Workload};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::{DISKS, crowded};
use crate::rig::{self, Rig};

const CORES: usize = 2;
const SPINNERS: usize = 4 * CORES;

#[test]
fn with_cores_and_drive_saturated_for_ten_leases_no_node_is_reported_gone() {
    confine_to_few_cores();
    let rig = Rig::on_drive(&rig::options());
    let mut disks = rig.filled_disks(2 * DISKS);
    rig.settle();
    let epoch = rig.status().epoch;

    let duration = 10 * rig::options().lease;
    let load = disks.start(&Workload { pace: Pace::Peak, duration, ..crowded() }).unwrap();
    let end = Instant::now() + duration;
    thread::scope(|scope| {
        for _ in 0..SPINNERS {
            scope.spawn(|| while Instant::now() < end {});
        }
        scope.spawn(|| keep_drive_busy(&rig.dir().join("filler"), end));
    });

    load.finish().assert_clean();
    rig.settle();
    assert_eq!(rig.status().epoch, epoch, "{}", rig.run("epochs --node n1"));
    disks.read_back().unwrap().assert_clean();
}

/// Confines this thread, and every process that it starts, to a few cores. Other tests keep the rest of the
/// machine.
fn confine_to_few_cores() {
    let (allowed, mut few) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    for core in (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).take(CORES) {
        few.set(core);
    }
    sched_setaffinity(None, &few).unwrap();
}

fn keep_drive_busy(path: &Path, end: Instant) {
    let (file, filler) = (File::create(path).unwrap(), vec![0x5a; 64 << 20]);
    while Instant::now() < end {
        file.write_all_at(&filler, 0).unwrap();
        file.sync_data().unwrap();
    }
}
