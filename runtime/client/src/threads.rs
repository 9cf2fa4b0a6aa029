//! What the threads of a pool share: how to reach each thread and each worker, and which runs where.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use paddock_event_loop::{Mailbox, Stopwatch};
use paddock_types::DriveId;
use paddock_wire::Request;

use crate::Environment;
use crate::interrupter::Interrupter;
use crate::packing::Packing;
use crate::thread::Thread;
use crate::worker::{Command, Worker};

pub(crate) struct Threads {
    pub(crate) environment: Arc<dyn Environment>,
    /// A worker's mailbox stays the same, whichever thread runs it.
    pub(crate) workers: Box<[OnceLock<Arc<Mailbox<Command>>>]>,
    /// A thread is started when it is first needed.
    mailboxes: Mutex<Vec<Option<Arc<Mailbox<Delivery>>>>>,
    packing: Mutex<Packing>,
    /// It is started with the first thread.
    interrupter: OnceLock<Arc<Interrupter>>,
}

/// What one thread hands to another.
pub(crate) enum Delivery {
    Worker(Box<Worker>),
    /// For a carrier to send.
    Requests(Vec<(DriveId, Request)>),
    /// Every worker has ended.
    End,
}

impl Threads {
    pub(crate) fn new(environment: Arc<dyn Environment>, count: usize) -> Arc<Self> {
        Arc::new(Self {
            interrupter: OnceLock::new(),
            environment,
            workers: (0..count).map(|_| OnceLock::new()).collect(),
            mailboxes: Mutex::new(vec![None; count]),
            packing: Mutex::new(Packing::new(count)),
        })
    }

    pub(crate) fn packing(&self) -> MutexGuard<'_, Packing> {
        let drives = self.environment.views().latest().map_or(0, |view| view.paced_drives());
        let mut packing = self.packing.lock().expect("nothing panics under this lock");
        packing.follow_cluster(drives);
        packing
    }

    /// Starts the thread, unless it is running.
    pub(crate) fn mailbox(self: &Arc<Self>, index: usize) -> io::Result<Arc<Mailbox<Delivery>>> {
        let place = &mut self.mailboxes.lock().expect("nothing panics under this lock")[index];
        if let Some(mailbox) = place {
            return Ok(mailbox.clone());
        }
        let (thread, mailbox) = Thread::new(index, self.clone())?;
        let stopwatch = Arc::new(Stopwatch::default());
        let watched = stopwatch.clone();
        let interrupter = match self.interrupter.get() {
            Some(running) => running.clone(),
            None => {
                let started = Interrupter::start(self.environment.clock())?;
                self.interrupter.get_or_init(|| started).clone()
            }
        };
        let run = Box::new(move || interrupter.watch(&stopwatch, || thread.run(&stopwatch)));
        self.environment.spawn_thread(format!("gateway-{index}"), watched, run)?;
        Ok(place.insert(mailbox).clone())
    }

    pub(crate) fn end(&self) {
        for mailbox in self.mailboxes.lock().expect("nothing panics under this lock").iter().flatten() {
            mailbox.post(Delivery::End);
        }
    }
}
