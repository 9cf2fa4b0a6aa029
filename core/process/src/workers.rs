//! Which of a gateway's workers serves which disk. The uniqueness of stamps depends on this.
//!
//! All workers of a process attach disks under one identity, but each runs its own gateway machine, which numbers
//! its own writes. Suppose that a disk moved from worker A to worker B. B would find the disk attached to its process
//! already, keep the generation, and count from the start. Its writes would then repeat stamps that A had used, and
//! replicas, which keep the higher stamp, would acknowledge them and keep A's older data. So a disk's name stays with
//! one worker for the life of the process.
//!
//! A disk that gets another name may so get another worker. The first then drops it, and takes no later generation for
//! its own. The second attaches it anew, and so has a generation to itself.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64;

/// Workers whose numbers of open disks fall in one step of this size count as equally loaded. The counts lag behind a
/// burst of opens, and comparing them exactly would send the whole burst to one worker.
const OPEN_DISKS_STEP: u64 = 16;

#[derive(Debug)]
pub struct WorkerAssignment {
    /// Keyed by a 16-bit hash of the disk's name, so that the table stays small although nothing is ever removed.
    worker_of: BTreeMap<u16, usize>,
    /// For each worker, how many of those hashes it has.
    assigned: Vec<usize>,
}

/// Compared field by field. The second field spreads out disks that are opened and closed one after another.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Load {
    open_disk_steps: u64,
    ever_assigned: usize,
}

impl WorkerAssignment {
    pub fn new(workers: usize) -> Self {
        assert!(workers > 0, "a gateway needs a worker");
        Self { worker_of: BTreeMap::new(), assigned: vec![0; workers] }
    }

    /// The index of the worker that serves the disk. A name that is new goes to the least loaded worker, by
    /// `open_disks`, which tells how many disks a worker has open now.
    ///
    /// Work that attaches no disk has an empty name. It shares the first disk's worker, and so costs no thread or links.
    pub fn worker_for(&mut self, disk_name: &str, open_disks: impl Fn(usize) -> u64) -> usize {
        if disk_name.is_empty() {
            return 0;
        }
        let hash = (xxh3_64(disk_name.as_bytes()) >> 48) as u16;
        if let Some(&worker) = self.worker_of.get(&hash) {
            return worker;
        }
        let load = |&worker: &usize| Load {
            open_disk_steps: open_disks(worker) / OPEN_DISKS_STEP,
            ever_assigned: self.assigned[worker],
        };
        let worker = (0..self.assigned.len()).min_by_key(load).expect("there is at least one worker");
        self.assigned[worker] += 1;
        self.worker_of.insert(hash, worker);
        worker
    }

    pub fn check_invariants(&self) {
        for (worker, &assigned) in self.assigned.iter().enumerate() {
            let listed = self.worker_of.values().filter(|&&other| other == worker).count();
            assert_eq!(listed, assigned, "worker {worker} has lost a disk to another worker");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_disks_are_spread_out_and_avoid_a_loaded_worker() {
        let mut workers = WorkerAssignment::new(3);
        assert_eq!(["", "a", "b", "c"].map(|disk| workers.worker_for(disk, |_| 0)), [0, 0, 1, 2]);
        assert_eq!(workers.worker_for("d", |worker| if worker == 0 { OPEN_DISKS_STEP } else { 0 }), 1);
    }

    #[test]
    fn a_disk_stays_with_its_worker_however_loaded_that_is() {
        let mut workers = WorkerAssignment::new(2);
        let first = workers.worker_for("a", |_| 0);
        assert_eq!(workers.worker_for("a", |worker| if worker == first { 1000 } else { 0 }), first);
        workers.check_invariants();
    }
}
