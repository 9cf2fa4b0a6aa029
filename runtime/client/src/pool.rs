//! The workers, and how work reaches the one that serves a disk.
//!
//! A disk's name keeps its worker for the life of the pool. [`WorkerAssignment`] explains why stamps would otherwise not
//! be unique.

use std::collections::BTreeMap;
use std::io;
use std::num::NonZeroUsize;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use paddock_event_loop::Mailbox;
use paddock_figures::{Figures, Ledger};
use paddock_membership::{NodeJob, NodeJobs, OwnerEvent, Uptime};
use paddock_process::{BackgroundJob, ControlRequest, WorkerAssignment};
use paddock_types::{NodeId, Position};
use prometheus_client::collector::Collector;

use crate::disk_metrics::OwnDisks;
use crate::stats::Stats;
use crate::threads::{Delivery, Threads};
use crate::worker::{Command, Worker, latest_view};
use crate::{Environment, Excerpt, Key, Lookup, PendingClient, ReadBarrier, Subject, exits, keys};

const MAX_DEFAULT_WORKERS: usize = 8;

#[derive(Clone, Copy, Debug, Default)]
pub struct Settings {
    /// The most threads that serve disks. By default half of the cores, and at most 8. Only as many run as the load needs.
    pub workers: Option<NonZeroUsize>,
    // Off by default, because the hang-up is an I/O error for a client that does not reconnect. It lets a running
    // client use its disk's new size. Turn it on if all clients reconnect. The gain was not measured. See
    // journal/vhost-user.md.
    /// Hang up on a client that cannot be told that its disk has grown, so that it reconnects and finds out.
    pub reconnect_on_growth: bool,
}

/// The library's entry point. Make only one for each [`Environment`], or stamps would not be unique.
///
/// It has no thread until a disk is opened.
pub struct WorkerPool {
    environment: Arc<dyn Environment>,
    settings: Settings,
    stats: Arc<Stats>,
    ledger: Arc<Mutex<Ledger>>,
    pub(crate) threads: Arc<Threads>,
    /// Locked to open a disk, never for I/O.
    table: Mutex<WorkerTable>,
    /// When each era was first seen. A repeated report may overtake the first, and must not name a later moment.
    eras_seen: Mutex<BTreeMap<Position, Uptime>>,
}

struct WorkerTable {
    /// A worker is started when it gets its first disk.
    workers: Vec<Option<RunningWorker>>,
    assignment: WorkerAssignment,
}

struct RunningWorker {
    mailbox: Arc<Mailbox<Command>>,
    /// Disconnects when the worker ends.
    ended: Receiver<()>,
}

impl Settings {
    fn max_workers(self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        self.workers.map_or((cores / 2).clamp(1, MAX_DEFAULT_WORKERS), usize::from)
    }
}

impl WorkerPool {
    pub fn new(environment: Arc<dyn Environment>, settings: Settings) -> Self {
        keys::read_boot_id();
        let max_workers = settings.max_workers();
        let table = WorkerTable {
            workers: (0..max_workers).map(|_| None).collect(),
            assignment: WorkerAssignment::new(max_workers),
        };
        Self {
            threads: Threads::new(environment.clone(), max_workers),
            environment,
            settings,
            stats: Arc::new(Stats::new(max_workers)),
            ledger: Arc::default(),
            table: Mutex::new(table),
            eras_seen: Mutex::default(),
        }
    }

    /// Hands a client to the worker of `name`, which is `DISK` or, read-only, `DISK@SNAPSHOT`. The
    /// client must have the same `key` whenever it reconnects: see [`keys`](crate::keys).
    ///
    /// The worker accepts or refuses the client. It drops the client instead if the disk has too many, or the
    /// pool is stopping. A name that the latest [view](Self::view) lacks may have been created a moment ago;
    /// a [`ReadBarrier`] settles that.
    pub fn open(&self, name: String, key: Key, client: Box<dyn PendingClient>) {
        self.report_era(&self.view());
        self.post(name, |name| Command::Open { name, key, client });
    }

    /// The cluster's state, as far as this process has followed it. Other hosts' disks need a [`Lookup`].
    pub fn view(&self) -> Excerpt {
        latest_view(&*self.environment).into()
    }

    pub fn environment(&self) -> &Arc<dyn Environment> {
        &self.environment
    }

    pub fn look_up(&self, subject: Subject) -> Lookup {
        Lookup::new(self.environment.clone(), subject)
    }

    pub fn read_barrier(&self) -> ReadBarrier {
        ReadBarrier::new(self.environment.clone())
    }

    /// The workers' metrics, for the caller to register.
    pub fn metrics(&self) -> Box<dyn Collector> {
        Box::new(self.stats.clone())
    }

    /// The metrics of each disk, for the caller to register. `host` is this gateway's name.
    pub fn disk_metrics(&self, host: &str) -> Box<dyn Collector> {
        Box::new(OwnDisks {
            host: host.to_owned(),
            clock: self.environment.clock(),
            ledger: self.ledger.clone(),
        })
    }

    /// Of the disks that have had requests within the last hour.
    pub fn figures(&self) -> Vec<Figures> {
        let ledger = self.ledger.lock().expect("a panic ends the process");
        ledger.figures(self.environment.clock().now()).map(|(_, figures)| figures).collect()
    }

    /// Releases the disks of clients whose process ends while it has no connection. Never returns, and needs a
    /// Tokio runtime with a timer and I/O. Without it, the disks that an earlier process left open stay held while this
    /// one runs, until it has opened them.
    pub async fn watch_client_exits(&self) {
        exits::watch(self, self.environment.attachment()).await;
    }

    /// Runs the background work that the cluster assigns to `node`, if this process is that node: the jobs of
    /// disks that have no guest, and flattening and reconciling layers. Never returns.
    pub async fn run_background_jobs(&self, node: NodeId) {
        let (mut view, mut jobs) = (latest_view(&*self.environment), NodeJobs::new(node));
        loop {
            for job in jobs.follow(&view) {
                self.start_job(job);
            }
            view = self.environment.views().reach(view.position().next()).await;
        }
    }

    /// Finishes the I/O in flight, hangs up on every client and detaches every disk. Returns whether all
    /// workers had finished by the deadline. Stop the front ends first, so that they open no further disk.
    pub fn stop(&self, deadline: Instant) -> bool {
        // A host that shuts down ends its VMs just before its gateway, and their disks must not stay held.
        exits::report(self, &self.view().watched_keys(self.environment.attachment()));
        let table = self.table.lock().expect("nothing panics under this lock");
        let running = || table.workers.iter().flatten();
        for worker in running() {
            worker.mailbox.post(Command::Stop);
        }
        let left = || deadline.saturating_duration_since(Instant::now());
        running().all(|worker| worker.ended.recv_timeout(left()) == Err(RecvTimeoutError::Disconnected))
    }

    /// Has the log note which of this host's processes are older than the latest forced quorum, unless it has.
    pub(crate) fn report_era(&self, view: &Excerpt) {
        let host = self.environment.attachment().gateway;
        if let Some(era) = view.unseen_era(host) {
            let at =
                *self.eras_seen.lock().expect("nothing panics here").entry(era).or_insert_with(keys::uptime);
            let event = OwnerEvent::EraSeen { host, era, at };
            self.environment.request(ControlRequest::Propose(event.into()));
        }
    }

    /// Hangs up on the export's clients that could not be told of its growth, so that they reconnect. Returns how many.
    pub fn reconnect_grown(&self, name: String) -> usize {
        let (sender, count) = mpsc::channel();
        self.post(name, |name| Command::ReconnectGrown(name, sender));
        count.recv().unwrap_or(0)
    }

    pub(crate) fn tell_all(&self, command: impl Fn() -> Command) {
        for worker in self.table.lock().expect("nothing panics under this lock").workers.iter().flatten() {
            worker.mailbox.post(command());
        }
    }

    /// For a successor, each of whose workers must hear of the predecessor.
    pub(crate) fn start_all(&self) -> io::Result<()> {
        let mut table = self.table.lock().expect("nothing panics under this lock");
        for (index, worker) in table.workers.iter_mut().enumerate().filter(|(_, it)| it.is_none()) {
            *worker = Some(self.start(index)?);
        }
        Ok(())
    }

    pub(crate) fn start_job(&self, job: NodeJob) {
        let job = BackgroundJob(job);
        self.post(job.worker_name().to_owned(), |_| Command::Job(job));
    }

    /// Says that a token's client has said goodbye, on a connection that no worker has. The token may have been removed.
    pub fn note_goodbye(&self, token: paddock_membership::Token) {
        let (view, key) = (self.view(), Key::issued(token));
        let export = match view.owners().token(token) {
            Some(issued) => view.export_name(issued.disk, issued.snapshot),
            None => {
                let mut watched = view.watched_keys(self.environment().attachment()).into_iter();
                watched.find(|it| it.key == key).map(|it| it.export)
            }
        };
        if let Some(export) = export {
            self.post(export, |export| Command::Goodbye(export, key));
        }
    }

    pub(crate) fn review_fates(&self, name: String) {
        self.post(name, Command::ReviewFates);
    }

    pub(crate) fn worker_for(&self, name: &str) -> usize {
        let mut table = self.table.lock().expect("nothing panics under this lock");
        table.assignment.worker_for(name, |worker| self.stats.worker(worker).open_disks.get())
    }

    pub(crate) fn post(&self, name: String, command: impl FnOnce(String) -> Command) {
        let index = self.worker_for(&name);
        let mut table = self.table.lock().expect("nothing panics under this lock");
        let running = match &mut table.workers[index] {
            Some(running) => running,
            vacant => match self.start(index) {
                Ok(running) => vacant.insert(running),
                Err(error) => return tracing::error!(disk = name, %error, "cannot start a gateway worker"),
            },
        };
        running.mailbox.post(command(name));
    }

    fn start(&self, index: usize) -> io::Result<RunningWorker> {
        let (alive, ended) = mpsc::channel();
        let (worker, mailbox) = Worker::new(
            index,
            self.environment.clone(),
            self.settings,
            self.stats.worker(index).clone(),
            self.ledger.clone(),
            alive,
        )?;
        let thread = self.threads.packing().add(index);
        let thread =
            self.threads.mailbox(thread).inspect_err(|_| _ = self.threads.packing().remove(index))?;
        self.threads.workers[index].get_or_init(|| mailbox.clone());
        thread.post(Delivery::Worker(Box::new(worker)));
        Ok(RunningWorker { mailbox, ended })
    }
}
