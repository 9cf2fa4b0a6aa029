//! Starting, watching and stopping a load.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{self, JoinHandle};
use std::{io, mem, panic};

use rand::distr::weighted::WeightedIndex;
use rustix::process::{Resource, Rlimit};

use crate::disk::{DiskRecord, Job};
use crate::history::{History, Value};
use crate::nbd::{self, Uri};
use crate::report::{Latencies, Report, Written};
use crate::start::{Options, StartError};
use crate::worker::{Lockstep, Schedule, Shared, Worker};
use crate::workload::Workload;

/// Exports, and the history of all that was done to them. They are open only while a load runs.
pub struct Disks {
    records: Vec<DiskRecord>,
    pub options: Options,
}

impl Disks {
    /// Exports that read as zeroes so far, which is checked too.
    pub fn blank(uris: impl IntoIterator<Item = Uri>) -> Self {
        Self::holding(Value::Blank, uris)
    }

    /// Exports that may hold anything. A load destroys it.
    pub fn used(uris: impl IntoIterator<Item = Uri>) -> Self {
        Self::holding(Value::Unknown, uris)
    }

    fn holding(initial: Value, uris: impl IntoIterator<Item = Uri>) -> Self {
        let run = rand::random();
        let record = |(number, uri)| DiskRecord {
            number,
            uri,
            history: History::new(run, number as u64, initial),
            stalled: false,
        };
        Self { records: uris.into_iter().enumerate().map(record).collect(), options: Options::default() }
    }

    /// Makes later loads reach the same exports at another address, such as another gateway's.
    pub fn move_to(&mut self, address: &nbd::Address) {
        for record in &mut self.records {
            record.uri.address = address.clone();
        }
    }

    /// Returns once every disk is open and the workload is running in the background.
    pub fn start(&mut self, workload: &Workload) -> Result<Load<'_>, StartError> {
        self.launch(&Job::Mixed(workload.mix.clone()), workload)
    }

    /// Starts to write every disk's area once.
    pub fn start_fill(&mut self) -> Result<Load<'_>, StartError> {
        self.launch(&Job::Fill, &Workload::default())
    }

    /// Starts to read and check every sector that any load has written, or tried to.
    pub fn start_read_back(&mut self) -> Result<Load<'_>, StartError> {
        self.launch(&Job::ReadBack, &Workload::default())
    }

    pub fn fill(&mut self) -> Result<Report, StartError> {
        self.start_fill().map(Load::finish)
    }

    pub fn read_back(&mut self) -> Result<Report, StartError> {
        self.start_read_back().map(Load::finish)
    }

    fn launch(&mut self, job: &Job, workload: &Workload) -> Result<Load<'_>, StartError> {
        allow_many_sockets();
        let weight = |disk| if let Job::Mixed(mix) = job { mix.weight(disk) } else { 1.0 };
        let total: f64 = (0..self.records.len()).map(weight).sum();
        let mut plans = (0..self.options.threads.max(1).min(self.records.len()) as u64)
            .map(|index| {
                Ok(WorkerPlan::new(Worker::new(job.clone(), self.options, workload.seed ^ (index << 32))?))
            })
            .collect::<io::Result<Vec<_>>>()?;
        let lockstep = Arc::new(Lockstep::new(plans.len(), self.records.len() * self.options.depth));
        for record in self.records.drain(..) {
            let least_loaded =
                plans.iter_mut().min_by(|a, b| a.share.total_cmp(&b.share)).expect("there is a worker");
            least_loaded.add_disk(weight(record.number) / total, record);
        }
        if let Err(error) = open_all(&mut plans) {
            self.restore(plans.into_iter().map(|plan| plan.worker.close()));
            return Err(error);
        }
        let shared = plans.iter().map(|plan| plan.worker.shared()).collect();
        let workload = matches!(job, Job::Mixed(_)).then_some(workload);
        let threads = (0..)
            .zip(plans)
            .map(|(worker_index, plan)| plan.spawn(worker_index, lockstep.clone(), workload))
            .collect();
        Ok(Load { disks: self, shared, threads })
    }

    fn restore(&mut self, records: impl Iterator<Item = Vec<DiskRecord>>) {
        self.records.extend(records.flatten());
        self.records.sort_by_key(|record| record.number);
    }
}

/// A worker that has not started yet, and the share of the load that falls on each of its disks.
struct WorkerPlan {
    worker: Worker,
    weights: Vec<f64>,
    share: f64,
}

impl WorkerPlan {
    fn new(worker: Worker) -> Self {
        Self { worker, weights: Vec::new(), share: 0.0 }
    }

    fn add_disk(&mut self, share: f64, record: DiskRecord) {
        self.worker.add_disk(record);
        self.weights.push(share);
        self.share += share;
    }

    fn spawn(
        self,
        worker_index: usize,
        lockstep: Arc<Lockstep>,
        workload: Option<&Workload>,
    ) -> JoinHandle<Vec<DiskRecord>> {
        let Self { mut worker, weights, share } = self;
        let schedule = workload.map(|workload| Schedule {
            pace: workload.pace,
            worker_index,
            share,
            disks: WeightedIndex::new(weights).expect("a worker has a disk"),
            duration: workload.duration,
        });
        thread::spawn(move || {
            match schedule {
                Some(schedule) => worker.run(&schedule, &lockstep),
                None => worker.run_scan(),
            }
            worker.close()
        })
    }
}

fn open_all(plans: &mut [WorkerPlan]) -> Result<(), StartError> {
    thread::scope(|scope| {
        let threads: Vec<_> = plans.iter_mut().map(|plan| scope.spawn(|| plan.worker.open())).collect();
        threads
            .into_iter()
            .try_for_each(|thread| thread.join().unwrap_or_else(|cause| panic::resume_unwind(cause)))
    })
}

/// The usual soft limit of 1,024 files is too low for thousands of disks.
pub fn allow_many_sockets() {
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    // If this fails, opening the first disk beyond the limit reports the error.
    let _ = rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// A load that runs in the background. Dropping it stops it.
pub struct Load<'a> {
    disks: &'a mut Disks,
    shared: Vec<Arc<Shared>>,
    threads: Vec<JoinHandle<Vec<DiskRecord>>>,
}

impl Load<'_> {
    /// Everything since the start.
    pub fn report(&self) -> Report {
        let mut report = Report::default();
        for shared in &self.shared {
            report.add(&shared.stats().report);
        }
        report
    }

    /// The latencies of the operations answered since the last call.
    pub fn take_latencies(&self) -> Latencies {
        let mut all = Latencies::default();
        for shared in &self.shared {
            let mut latencies = Latencies::default();
            mem::swap(&mut latencies, &mut shared.stats().latencies);
            all.add(&latencies);
        }
        all
    }

    /// Notes every write acknowledged from now until [`Self::take_writes`].
    pub fn note_writes(&self) {
        for shared in &self.shared {
            shared.stats().written = Some(Vec::new());
        }
    }

    pub fn take_writes(&self) -> Vec<Written> {
        let notes: Vec<_> = self.shared.iter().filter_map(|shared| shared.stats().written.take()).collect();
        notes.concat()
    }

    /// Lets no further operation fall due, and returns at once.
    pub fn wind_down(&self) {
        for shared in &self.shared {
            shared.stop.store(true, Ordering::Relaxed);
        }
    }

    pub fn is_finished(&self) -> bool {
        self.threads.iter().all(JoinHandle::is_finished)
    }

    /// Waits, within [`Options::timeout`], for the operations already due, and closes the disks.
    pub fn stop(self) -> Report {
        self.wind_down();
        self.finish()
    }

    /// Closes the disks at once. Returns what was seen before, so the operations that still waited are no errors.
    pub fn abandon(self) -> Report {
        let report = self.report();
        for shared in &self.shared {
            shared.is_abandoned.store(true, Ordering::Relaxed);
        }
        report
    }

    /// Waits for the load to end by itself.
    pub fn finish(mut self) -> Report {
        self.join();
        self.report()
    }

    fn join(&mut self) {
        let join = |thread: JoinHandle<_>| thread.join().unwrap_or_else(|cause| panic::resume_unwind(cause));
        self.disks.restore(self.threads.drain(..).map(join));
    }
}

impl Drop for Load<'_> {
    fn drop(&mut self) {
        self.wind_down();
        // A failed test should report at once, not wait for answers that may never come.
        if !thread::panicking() {
            self.join();
        }
    }
}
