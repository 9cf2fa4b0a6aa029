//! Passes a pool's connections to the process's successor, and takes those of its predecessor.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use paddock_gateway::Legacy;
use paddock_succession::saved;

use crate::clients::{InheritedClient, Saved, Step};
use crate::threads::Threads;
use crate::worker::Command;
use crate::{Guest, Lookup, PendingClient, Subject, Time, WorkerPool};

/// How long the voters may take. Guests are served meanwhile.
const VOTERS_TIMEOUT: Duration = Duration::from_secs(4);
/// The same for the opens and the earlier requests.
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(2);
/// How long every guest may be kept waiting, for the requests in flight and the events that are on their way.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a successor waits for links that keep coming up. In a large cluster it needs thousands, and so may many others.
pub const DIAL_TIMEOUT: Duration = Duration::from_secs(30);

/// The pool's connections stand still until this is dropped.
pub struct Pause<'a>(&'a WorkerPool);

/// What a paused pool passes on.
#[derive(Default)]
pub struct SavedPool {
    pub clients: Vec<saved::Client>,
    /// How many connections a successor could not have gone on with. They have been hung up on.
    pub left_out: usize,
    pub legacy: Legacy,
}

/// Why a succession would stall guests.
#[derive(Debug, thiserror::Error)]
pub enum Hindrance {
    #[error("the voters do not answer, so they cannot record the old process's last writes")]
    NoQuorum,
    #[error("a request to {0} does not end")]
    Stalled(String),
    #[error("the requests and events in flight did not end in time")]
    Slow,
    #[error("cannot save a connection: {0}")]
    Files(#[from] io::Error),
}

/// Tells what has become of the inherited connections.
pub struct Inheritance(Receiver<()>, Arc<Threads>);

impl WorkerPool {
    pub fn check_voters(&self) -> Result<(), Hindrance> {
        let (began, mut barrier) = (Instant::now(), self.read_barrier());
        while !barrier.has_passed(began) {
            if began.elapsed() >= VOTERS_TIMEOUT {
                return Err(Hindrance::NoQuorum);
            }
            thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }

    /// Finds out whether a pause would be short, and lets the clients that are opening a disk finish. Stop the front ends first.
    pub fn prepare_to_pause(&self) -> Result<(), Hindrance> {
        let ((stalled, answers), since) = (mpsc::channel(), self.environment().clock().now());
        let until = since + PREPARATION_TIMEOUT;
        self.tell_all(move || Command::Succession(Step::Prepare { since, until, stalled: stalled.clone() }));
        let mut stalled = collect(&answers, 2 * PREPARATION_TIMEOUT).map_err(|_| Hindrance::Slow)?;
        // This also waits for the events that the workers have just proposed.
        self.check_voters()?;
        stalled.pop().map_or(Ok(()), |disk| Err(Hindrance::Stalled(disk)))
    }

    pub fn pause(&self) -> Result<(Pause<'_>, SavedPool), Hindrance> {
        let (pause, (sender, answers)) = (Pause(self), mpsc::channel());
        self.tell_all(move || Command::Succession(Step::Drain(sender.clone())));
        let mut pool = SavedPool::default();
        for saved in collect(&answers, PAUSE_TIMEOUT).map_err(|_| Hindrance::Slow)? {
            match saved? {
                Saved::Client(client) => pool.clients.push(*client),
                Saved::LeftOut => pool.left_out += 1,
                Saved::Legacy(legacy) => pool.legacy.merge(legacy),
            }
        }
        Ok((pause, pool))
    }

    /// Has the views cover the exports that this host has attached, for as long as the result is kept.
    pub fn look_up_own_exports(&self) -> Vec<Lookup> {
        self.own_exports().iter().filter_map(|it| Subject::of_export(it)).map(|it| self.look_up(it)).collect()
    }

    /// Opens the links that the predecessor's guests will need, so that they wait for no handshake.
    pub fn dial_replicas(&self) -> io::Result<()> {
        // One thread would take on all connections before it served any. Others would then have to dial, for the backlog.
        self.threads.packing().keep_apart(true);
        self.start_all()?;
        let ((done, answers), mut by_worker) = (mpsc::channel(), BTreeMap::<_, Vec<_>>::new());
        for export in self.own_exports() {
            by_worker.entry(self.worker_for(&export)).or_default().push(export);
        }
        for exports in by_worker.into_values() {
            self.post(exports[0].clone(), |_| {
                Command::Succession(Step::Dial {
                    exports,
                    undialled: usize::MAX,
                    until: Time::NEVER,
                    done: done.clone(),
                })
            });
        }
        drop(done);
        _ = collect(&answers, DIAL_TIMEOUT);
        Ok(())
    }

    fn own_exports(&self) -> Vec<String> {
        self.view().exports_at(self.environment().attachment().gateway)
    }

    /// Goes on with a predecessor's connections, each through the client that `front_end` makes of it. Call this after
    /// [`Self::dial_replicas`], and before anything else.
    pub fn inherit(
        &self,
        (clients, legacy): (Vec<saved::Client>, Legacy),
        mut front_end: impl FnMut(&str, saved::Transport) -> io::Result<Box<dyn PendingClient>>,
    ) -> Inheritance {
        let ((outcome, outcomes), mut by_export) = (mpsc::channel(), BTreeMap::<_, Vec<_>>::new());
        for saved::Client { export, standing, size, has_missed_growth, has_guest_written, transport, peer } in
            clients
        {
            let guest = Guest::of(peer);
            if has_guest_written {
                guest.note_earlier_write();
            }
            let all = by_export.entry(export.clone()).or_default();
            match front_end(&export, transport) {
                Ok(pending) => all.push(InheritedClient {
                    standing,
                    pending,
                    guest,
                    has_missed_growth,
                    size,
                    outcome: outcome.clone(),
                }),
                Err(error) => tracing::warn!(disk = export, "hung up on a client: {error}"),
            }
        }
        self.report_era(&self.view());
        let legacy = Arc::new(legacy);
        self.tell_all(|| Command::Succession(Step::Continue(legacy.clone())));
        for (export, all) in by_export {
            self.post(export, |export| Command::Inherit(export, legacy.clone(), all));
        }
        Inheritance(outcomes, self.threads.clone())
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
        let served = collect(&self.0, timeout).unwrap_or_else(|some| some).len();
        self.1.packing().keep_apart(false);
        served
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
