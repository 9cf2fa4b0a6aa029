//! Starting, watching and stopping a load.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{self, JoinHandle};
use std::{io, mem, panic};

use rand::distr::weighted::WeightedIndex;
use rustix::process::{Resource, Rlimit};

use crate::disk::{Job, Record};
use crate::history::{History, Value};
use crate::nbd::{self, Uri};
use crate::report::{Latencies, Report, Written};
use crate::start::{Options, StartError};
use crate::worker::{Schedule, Shared, Team, Worker};
use crate::workload::Workload;

/// Exports, and the history of all that was done to them. They are open only while a load runs.
pub struct Disks {
    records: Vec<Record>,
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
        let record = |(number, uri)| Record {
            number,
            uri,
            history: History::new(run, number as u64, initial),
            stalled: false,
        };
        Self { records: uris.into_iter().enumerate().map(record).collect(), options: Options::default() }
    }

    /// Makes later loads reach the same exports at another address, such as another gateway's.
    pub fn move_to(&mut self, address: &nbd::Address) {
        self.records.iter_mut().for_each(|record| record.uri.address = address.clone());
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
        let mut crews = (0..self.options.threads.max(1).min(self.records.len()) as u64)
            .map(|index| {
                Ok(Crew::new(Worker::new(job.clone(), self.options, workload.seed ^ (index << 32))?))
            })
            .collect::<io::Result<Vec<_>>>()?;
        let team = Arc::new(Team::new(crews.len(), self.records.len() * self.options.depth));
        for record in self.records.drain(..) {
            let idlest =
                crews.iter_mut().min_by(|a, b| a.share.total_cmp(&b.share)).expect("a disk has a crew");
            idlest.adopt(weight(record.number) / total, record);
        }
        if let Err(error) = open_all(&mut crews) {
            self.restore(crews.into_iter().map(|crew| crew.worker.close()));
            return Err(error);
        }
        let shared = crews.iter().map(|crew| crew.worker.shared()).collect();
        let workload = matches!(job, Job::Mixed(_)).then_some(workload);
        let threads =
            (0..).zip(crews).map(|(member, crew)| crew.spawn(member, team.clone(), workload)).collect();
        Ok(Load { disks: self, shared, threads })
    }

    fn restore(&mut self, records: impl Iterator<Item = Vec<Record>>) {
        self.records.extend(records.flatten());
        self.records.sort_by_key(|record| record.number);
    }
}

/// A worker, and how much of the load falls on each of its disks.
struct Crew {
    worker: Worker,
    weights: Vec<f64>,
    share: f64,
}

impl Crew {
    fn new(worker: Worker) -> Self {
        Self { worker, weights: Vec::new(), share: 0.0 }
    }

    fn adopt(&mut self, share: f64, record: Record) {
        self.worker.adopt(record);
        self.weights.push(share);
        self.share += share;
    }

    fn spawn(self, member: usize, team: Arc<Team>, workload: Option<&Workload>) -> JoinHandle<Vec<Record>> {
        let Self { mut worker, weights, share } = self;
        let schedule = workload.map(|workload| Schedule {
            pace: workload.pace,
            member,
            share,
            disks: WeightedIndex::new(weights).expect("a crew has a disk"),
            duration: workload.duration,
        });
        thread::spawn(move || {
            match schedule {
                Some(schedule) => worker.run(&schedule, &team),
                None => worker.consistency_check(),
            }
            worker.close()
        })
    }
}

fn open_all(crews: &mut [Crew]) -> Result<(), StartError> {
    thread::scope(|scope| {
        let threads: Vec<_> = crews.iter_mut().map(|crew| scope.spawn(|| crew.worker.open())).collect();
        threads
            .into_iter()
            .try_for_each(|thread| thread.join().unwrap_or_else(|cause| panic::resume_unwind(cause)))
    })
}

/// The usual soft limit of 1,024 files is too low for thousands of disks.
fn allow_many_sockets() {
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    // If this fails, the first disk too many says so.
    let _ = rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// A load that runs in the background. Dropping it stops it.
pub struct Load<'a> {
    disks: &'a mut Disks,
    shared: Vec<Arc<Shared>>,
    threads: Vec<JoinHandle<Vec<Record>>>,
}

impl Load<'_> {
    /// Everything since the start.
    pub fn report(&self) -> Report {
        let mut report = Report::default();
        self.shared.iter().for_each(|shared| report.add(&shared.tally().report));
        report
    }

    /// The latencies of the operations answered since the last call.
    pub fn take_latencies(&self) -> Latencies {
        let mut all = Latencies::default();
        for shared in &self.shared {
            let mut latencies = Latencies::default();
            mem::swap(&mut latencies, &mut shared.tally().latencies);
            all.add(&latencies);
        }
        all
    }

    /// Notes every write acknowledged from now until [`Self::take_writes`].
    pub fn note_writes(&self) {
        self.shared.iter().for_each(|shared| shared.tally().written = Some(Vec::new()));
    }

    pub fn take_writes(&self) -> Vec<Written> {
        let notes: Vec<_> = self.shared.iter().filter_map(|shared| shared.tally().written.take()).collect();
        notes.concat()
    }

    /// Lets no further operation fall due, and returns at once.
    pub fn wind_down(&self) {
        self.shared.iter().for_each(|shared| shared.stop.store(true, Ordering::Relaxed));
    }

    pub fn is_finished(&self) -> bool {
        self.threads.iter().all(JoinHandle::is_finished)
    }

    /// Waits, within [`Options::timeout`], for the operations already due, and closes the disks.
    pub fn stop(self) -> Report {
        self.wind_down();
        self.finish()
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
