//! Passes a pool's connections to the process's successor, and takes those of its predecessor.

use std::collections::BTreeMap;
use std::io;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use paddock_succession::saved;

use crate::clients::{InheritedClient, Step};
use crate::worker::Command;
use crate::{Lookup, PendingClient, Subject, WorkerPool};

/// How long the voters, the opens and the earlier requests may take. Guests are served meanwhile.
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(2);
/// How long every guest may be kept waiting, for the requests in flight and again for the disks' detachment.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a successor waits for its links. One drive that hangs costs all of this, but guests are served meanwhile.
const DIAL_TIMEOUT: Duration = Duration::from_secs(4);

/// The pool's connections stand still until this is dropped.
pub struct Pause<'a>(&'a WorkerPool);

/// Why a succession would stall guests.
#[derive(Debug, thiserror::Error)]
pub enum Hindrance {
    #[error("the voters do not answer, so a new process could not attach any disk")]
    NoQuorum,
    #[error("a request to {0} does not end")]
    Stalled(String),
    #[error("the requests in flight did not end in time")]
    Slow,
    #[error("cannot save a connection: {0}")]
    Files(#[from] io::Error),
}

/// Tells what has become of the inherited connections.
pub struct Inheritance(Receiver<()>);

impl WorkerPool {
    pub fn check_voters(&self) -> Result<(), Hindrance> {
        let (began, mut barrier) = (Instant::now(), self.read_barrier());
        while !barrier.has_passed(began) {
            if began.elapsed() >= PREPARATION_TIMEOUT {
                return Err(Hindrance::NoQuorum);
            }
            thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }

    /// Finds out whether a pause would be short, and lets the clients that are opening a disk finish. Stop the front ends first.
    pub fn prepare_to_pause(&self) -> Result<(), Hindrance> {
        self.check_voters()?;
        let ((stalled, answers), since) = (mpsc::channel(), self.environment().clock().now());
        let until = since + PREPARATION_TIMEOUT;
        self.tell_all(move || Command::Succession(Step::Prepare { since, until, stalled: stalled.clone() }));
        let mut stalled = collect(&answers, 2 * PREPARATION_TIMEOUT).map_err(|_| Hindrance::Slow)?;
        stalled.pop().map_or(Ok(()), |disk| Err(Hindrance::Stalled(disk)))
    }

    /// Returns every connection, or `None` in place of one that a successor cannot go on with.
    pub fn pause(&self) -> Result<(Pause<'_>, Vec<Option<saved::Client>>), Hindrance> {
        let (pause, (sender, answers)) = (Pause(self), mpsc::channel());
        self.tell_all(move || Command::Succession(Step::Drain(sender.clone())));
        let saved = collect(&answers, PAUSE_TIMEOUT).map_err(|_| Hindrance::Slow)?;
        Ok((pause, saved.into_iter().collect::<io::Result<_>>()?))
    }

    /// Has the views cover the exports that this host has attached, for as long as the result is kept.
    pub fn look_up_own_exports(&self) -> Vec<Lookup> {
        self.own_exports().iter().filter_map(|it| Subject::of_export(it)).map(|it| self.look_up(it)).collect()
    }

    /// Opens the links that the predecessor's guests will need, so that they wait for no handshake.
    pub fn dial_replicas(&self) {
        let ((done, answers), mut by_worker) = (mpsc::channel(), BTreeMap::<_, Vec<_>>::new());
        // In a large cluster each worker has a thread, and so links, of its own.
        for export in self.own_exports() {
            by_worker.entry(self.worker_for(&export)).or_default().push(export);
        }
        for exports in by_worker.into_values() {
            self.post(exports[0].clone(), |_| Command::Succession(Step::Dial(exports, done.clone())));
        }
        drop(done);
        _ = collect(&answers, DIAL_TIMEOUT);
    }

    fn own_exports(&self) -> Vec<String> {
        self.view().exports_at(self.environment().attachment().gateway)
    }

    /// Goes on with a predecessor's connections, each through the client that `front_end` makes of it. Call this before
    /// anything else.
    pub fn inherit(
        &self,
        clients: Vec<saved::Client>,
        mut front_end: impl FnMut(&str, saved::Transport) -> io::Result<Box<dyn PendingClient>>,
    ) -> Inheritance {
        let ((outcome, outcomes), mut by_export) = (mpsc::channel(), BTreeMap::<_, Vec<_>>::new());
        for saved::Client { export, standing, size, has_missed_growth, has_guest_written, transport } in
            clients
        {
            match front_end(&export, transport) {
                Ok(pending) => by_export.entry(export).or_default().push(InheritedClient {
                    standing,
                    pending,
                    has_guest_written,
                    has_missed_growth,
                    size,
                    outcome: outcome.clone(),
                }),
                Err(error) => tracing::warn!(disk = export, "hung up on a client: {error}"),
            }
        }
        self.report_era(&self.view());
        for (export, all) in by_export {
            self.post(export, |export| Command::Inherit(export, all));
        }
        Inheritance(outcomes)
    }
}

impl Pause<'_> {
    /// Hangs up on the clients that were not saved, and detaches every disk. Returns whether that was done in time.
    /// The pool serves nobody afterwards.
    pub fn let_go(self) -> bool {
        let (done, answers) = mpsc::channel();
        self.0.tell_all(move || Command::Succession(Step::LetGo(done.clone())));
        std::mem::forget(self);
        collect(&answers, PAUSE_TIMEOUT).is_ok()
    }
}

impl Drop for Pause<'_> {
    fn drop(&mut self) {
        self.0.tell_all(|| Command::Succession(Step::GoOn));
    }
}

impl Inheritance {
    /// Waits until each connection is served or has ended, or for the `timeout`, and returns how many are served by then.
    pub fn wait(self, timeout: Duration) -> usize {
        collect(&self.0, timeout).unwrap_or_else(|some| some).len()
    }
}

/// All that comes until every sender is dropped. After the `timeout`, the error has what came in time.
fn collect<T>(answers: &Receiver<T>, timeout: Duration) -> Result<Vec<T>, Vec<T>> {
    let (deadline, mut all) = (Instant::now() + timeout, Vec::new());
    loop {
        match answers.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
            Ok(answer) => all.push(answer),
            Err(RecvTimeoutError::Disconnected) => return Ok(all),
            Err(RecvTimeoutError::Timeout) => return Err(all),
        }
    }
}
