//! The pool of workers, and how work reaches the one that [`WorkerAssignment`] names for a disk.

use std::io;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use paddock_event_loop::Mailbox;
use paddock_membership::ClientIdentity;
use paddock_process::{BackgroundJob, WorkerAssignment};

use super::GatewayConfig;
use super::front::Applicant;
use super::neighbours::Neighbours;
use super::stats::Stats;
use super::worker::{Mail, Worker};
use crate::Handle;

pub(super) struct Crew {
    handle: Handle,
    config: GatewayConfig,
    neighbours: Vec<Neighbours>,
    stats: Arc<Stats>,
    roster: Mutex<Roster>,
}

struct Roster {
    /// A worker is started when it gets its first disk.
    workers: Vec<Option<Running>>,
    assignment: WorkerAssignment,
}

struct Running {
    mailbox: Arc<Mailbox<Mail>>,
    /// Disconnects when the thread ends. Unlike a join, that can be awaited with a deadline.
    ended: Receiver<()>,
}

impl Crew {
    pub(super) fn new(handle: Handle, config: &GatewayConfig) -> Self {
        let worker_limit = config.worker_limit();
        let stats = Arc::new(Stats::new(worker_limit));
        handle.metrics().register_collector(Box::new(stats.clone()));
        let roster = Roster {
            workers: (0..worker_limit).map(|_| None).collect(),
            assignment: WorkerAssignment::new(worker_limit),
        };
        Self {
            handle,
            config: config.clone(),
            neighbours: Neighbours::all(worker_limit),
            stats,
            roster: Mutex::new(roster),
        }
    }

    pub(super) fn hand_over(&self, name: String, applicant: Box<dyn Applicant>) {
        self.post(name, |name| Mail::Arrival { name, applicant });
    }

    pub(super) fn report_exit(&self, name: String, client: ClientIdentity) {
        self.post(name, |name| Mail::Exited { name, client });
    }

    pub(super) fn start_job(&self, job: BackgroundJob) {
        self.post(job.disk_name.clone(), |_| Mail::Job(job));
    }

    fn post(&self, name: String, mail: impl FnOnce(String) -> Mail) {
        let mut roster = self.roster.lock().expect("a panic stops the process");
        let index = roster.assignment.worker_for(&name, |worker| self.stats.worker(worker).open_disks.get());
        let running = match &mut roster.workers[index] {
            Some(running) => running,
            vacant => match self.start(index) {
                Ok(running) => vacant.insert(running),
                Err(error) => return tracing::error!(disk = name, %error, "cannot start a gateway worker"),
            },
        };
        running.mailbox.post(mail(name));
    }

    /// Whether every worker had finished by the deadline.
    pub(super) fn stop(&self, deadline: Instant) -> bool {
        let roster = self.roster.lock().expect("a panic stops the process");
        let running = || roster.workers.iter().flatten();
        running().for_each(|worker| worker.mailbox.post(Mail::Stop));
        let left = || deadline.saturating_duration_since(Instant::now());
        running().all(|worker| worker.ended.recv_timeout(left()) == Err(RecvTimeoutError::Disconnected))
    }

    fn start(&self, index: usize) -> io::Result<Running> {
        let (worker, mailbox) = Worker::new(
            index,
            self.handle.clone(),
            &self.config,
            self.neighbours[index].clone(),
            self.stats.worker(index).clone(),
        )?;
        let (alive, ended) = mpsc::channel();
        super::spawn(format!("gateway-{index}"), move || {
            worker.run();
            drop(alive);
        })?;
        Ok(Running { mailbox, ended })
    }
}
