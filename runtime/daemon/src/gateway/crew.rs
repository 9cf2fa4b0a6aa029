//! Which worker serves which disk.
//!
//! A name keeps its worker for the life of the process. All workers attach as one gateway, but each
//! draws its own stamps, so two that took turns with a disk could give two writes the same stamp.

use std::collections::BTreeMap;
use std::io;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use paddock_event_loop::Mailbox;
use paddock_membership::ClientIdentity;
use paddock_membership::Disk;
use xxhash_rust::xxh3::xxh3_64;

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
    /// By a short hash of the name, so that the table stays small although nothing ever leaves it.
    worker_of: BTreeMap<u16, usize>,
    /// How many disks each worker was ever given.
    given: Vec<u64>,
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
            worker_of: BTreeMap::new(),
            given: vec![0; worker_limit],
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

    pub(super) fn adopt(&self, name: String) {
        self.post(name, Mail::BackgroundDisk);
    }

    pub(super) fn transfer(&self, disk: &Disk) {
        self.post(disk.name.clone(), |_| Mail::Transfer(disk.id));
    }

    fn post(&self, name: String, mail: impl FnOnce(String) -> Mail) {
        let mut roster = self.roster.lock().expect("a panic stops the process");
        let group = (xxh3_64(name.as_bytes()) >> 48) as u16;
        let index = roster.worker_of.get(&group).copied().unwrap_or_else(|| self.assign(&mut roster, group));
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

    /// Picks the worker with the fewest open disks. Among equals they take turns, so that disks which
    /// were first opened one after another are spread out too.
    fn assign(&self, roster: &mut Roster, group: u16) -> usize {
        // Counting open disks coarsely keeps a burst of opens, which the counts lag behind, from piling up.
        let load = |&index: &usize| (self.stats.worker(index).open_disks.get() / 16, roster.given[index]);
        let index = (0..roster.workers.len()).min_by_key(load).expect("there is at least one worker");
        roster.given[index] += 1;
        roster.worker_of.insert(group, index);
        index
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
