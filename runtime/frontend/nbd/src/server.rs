//! The thread that accepts connections and runs their handshakes, so that no worker ever waits for a handshake.
//!
//! The handshakes advance in turn, one small step each. When there are too many, the oldest is dropped. So
//! clients that connect and then stall cannot lock out the clients that do not.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::mem;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::{Events, Poll, Token};
use paddock_client::{ReadBarrier, WorkerPool};
use paddock_event_loop::{Mailbox, Subscription};
use paddock_socket_file::CHECK_INTERVAL;
use paddock_succession::SuspensionRequest;

use crate::negotiation::{Negotiation, Progress};
use crate::{Config, Listener, StartError};

const LISTENER: Token = Token(0);
const MAILBOX: Token = Token(1);
const MAX_NEGOTIATIONS: usize = 4096;
const MAX_ACCEPTS_PER_TURN: usize = 64;
/// A list of 40,000 disks takes a megabyte. To bound memory, only [`MAX_LONG_ANSWERS`] clients at a time may
/// leave more than this unread.
const LONG_ANSWER_BYTES: usize = 32 << 10;
const MAX_LONG_ANSWERS: usize = 16;
/// How often to try again while a handshake waits for the read barrier, or while accepting fails.
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// Listens for NBD clients. The caller gives it a thread, on which to [`run`](Self::run).
pub struct Server {
    poll: Poll,
    listener: Listener,
    config: Config,
    pool: Arc<WorkerPool>,
    barrier: ReadBarrier,
    mailbox: Arc<Mailbox<ToServer>>,
    /// Wakes the loop while a handshake waits for a view.
    views: Subscription,
    /// Tokens only grow, so the first is the oldest.
    negotiations: BTreeMap<Token, Negotiation>,
    last_token: Token,
    /// What gets a step in the next turn. The listener and the mailbox may be among them.
    runnable: BTreeSet<Token>,
    /// What gets a step after [`RETRY_INTERVAL`].
    to_retry: BTreeSet<Token>,
    long_answers: BTreeSet<Token>,
    /// While it is set, new clients are left in the listener's backlog.
    suspension: Option<SuspensionRequest>,
}

/// Stops a [`Server`] from another thread.
pub struct Stopper(Arc<Mailbox<ToServer>>);

pub(crate) enum ToServer {
    /// A worker has refused this client's disk. The handshake goes on, since the client may name another.
    Refused(Box<Negotiation>),
    Suspend(SuspensionRequest),
    Stop,
}

impl Stopper {
    /// Has the server finish its handshakes, and then stand still.
    pub fn suspend(&self, request: SuspensionRequest) {
        self.0.post(ToServer::Suspend(request));
    }

    /// Makes [`Server::run`] return. Clients with an open disk are not affected.
    pub fn stop(&self) {
        self.0.post(ToServer::Stop);
    }
}

impl Server {
    pub fn new(mut listener: Listener, config: &Config, pool: Arc<WorkerPool>) -> Result<Self, StartError> {
        let poll = Poll::new()?;
        listener.register(poll.registry(), LISTENER)?;
        let mailbox = Arc::new(Mailbox::new(poll.registry(), MAILBOX)?);
        let waker = Arc::clone(&mailbox);
        Ok(Self {
            mailbox,
            views: pool.environment().views().subscribe(move || waker.wake()),
            poll,
            listener,
            config: config.clone(),
            barrier: pool.read_barrier(),
            pool,
            negotiations: BTreeMap::new(),
            last_token: MAILBOX,
            runnable: BTreeSet::new(),
            to_retry: BTreeSet::new(),
            long_answers: BTreeSet::new(),
            suspension: None,
        })
    }

    pub fn stopper(&self) -> Stopper {
        Stopper(self.mailbox.clone())
    }

    /// Returns once it has been [stopped](Stopper::stop). Each second it tells `report` whether clients can still reach it.
    pub fn run(mut self, mut report: impl FnMut(Result<(), StartError>)) {
        let mut events = Events::with_capacity(256);
        let (mut retried, mut checked) = (Instant::now(), Instant::now());
        loop {
            let timeout = self.timeout().min(CHECK_INTERVAL.saturating_sub(checked.elapsed()));
            paddock_event_loop::wait(&mut self.poll, &mut events, Some(timeout))
                .expect("cannot wait for events");
            for event in &events {
                self.runnable.insert(event.token());
                if let Some(negotiation) = self.negotiations.get_mut(&event.token()) {
                    negotiation.socket.on_event(event);
                }
            }
            let now = Instant::now();
            let has_new_view = !self.to_retry.is_empty() && self.views.changed().is_some();
            if has_new_view || now >= retried + RETRY_INTERVAL {
                retried = now;
                self.runnable.append(&mut self.to_retry);
            }
            for token in mem::take(&mut self.runnable) {
                match token {
                    LISTENER if self.suspension.is_some() => {}
                    LISTENER => self.accept(),
                    MAILBOX => {
                        for message in self.mailbox.take() {
                            match message {
                                ToServer::Refused(negotiation) => self.add(*negotiation),
                                ToServer::Suspend(request) => self.suspension = Some(request),
                                ToServer::Stop => return,
                            }
                        }
                    }
                    _ => self.step(token, now),
                }
            }
            self.drop_overdue_and_excess(now);
            if let Some(request) =
                self.suspension.take_if(|it| self.negotiations.is_empty() || it.is_overdue())
            {
                request.stand_still(self.listener.save());
                self.runnable.insert(LISTENER);
            }
            if now >= checked + CHECK_INTERVAL {
                checked = now;
                report(self.listener.restore(self.poll.registry(), LISTENER));
            }
        }
    }

    fn timeout(&self) -> Duration {
        if !self.runnable.is_empty() {
            Duration::ZERO
        } else if !self.to_retry.is_empty() || self.suspension.is_some() {
            RETRY_INTERVAL
        } else {
            Duration::MAX
        }
    }

    fn accept(&mut self) {
        for _ in 0..MAX_ACCEPTS_PER_TURN {
            match self.listener.accept() {
                Ok((socket, tls)) => {
                    match Negotiation::new(socket, tls, self.mailbox.clone(), &self.config) {
                        Ok(negotiation) => self.add(negotiation),
                        Err(error) => tracing::debug!(%error, "cannot greet an NBD client"),
                    }
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                // The process is most likely out of file descriptors. Events are edge-triggered, so none
                // will come for the connections that are queued already.
                Err(error) => {
                    tracing::debug!(%error, "cannot accept an NBD client");
                    self.to_retry.insert(LISTENER);
                    return;
                }
            }
        }
        self.runnable.insert(LISTENER);
    }

    fn add(&mut self, mut negotiation: Negotiation) {
        self.last_token.0 += 1;
        if negotiation.socket.register(self.poll.registry(), self.last_token).is_ok() {
            self.negotiations.insert(self.last_token, negotiation);
            self.runnable.insert(self.last_token);
        }
    }

    fn step(&mut self, token: Token, now: Instant) {
        let Some(negotiation) = self.negotiations.get_mut(&token) else { return };
        let progress = negotiation.step(&self.pool, &mut self.barrier, now).and_then(|progress| {
            negotiation.socket.update_interest(self.poll.registry())?;
            Ok(progress)
        });
        if negotiation.unsent_bytes() < LONG_ANSWER_BYTES {
            self.long_answers.remove(&token);
        } else if self.long_answers.insert(token) && self.long_answers.len() > MAX_LONG_ANSWERS {
            let oldest = *self.long_answers.first().expect("there are too many");
            self.remove(oldest);
        }
        match progress {
            Ok(Progress::AwaitsSocket) => {}
            Ok(Progress::Runnable) => {
                self.runnable.insert(token);
            }
            Ok(Progress::AwaitsView) => {
                // The next view wakes this loop only if the last one was taken.
                if self.views.changed().is_some() { &mut self.runnable } else { &mut self.to_retry }
                    .insert(token);
            }
            Ok(Progress::Opens(name, key)) => {
                if let Some(mut negotiation) = self.remove(token)
                    && negotiation.socket.deregister(self.poll.registry()).is_ok()
                {
                    self.pool.open(name, key, Box::new(negotiation));
                }
            }
            Err(reason) => {
                reason.log("a handshake");
                self.remove(token);
            }
        }
    }

    fn drop_overdue_and_excess(&mut self, now: Instant) {
        while let Some((&token, oldest)) = self.negotiations.first_key_value()
            && (oldest.is_overdue(now) || self.negotiations.len() > MAX_NEGOTIATIONS)
        {
            self.remove(token);
        }
    }

    fn remove(&mut self, token: Token) -> Option<Negotiation> {
        self.long_answers.remove(&token);
        self.negotiations.remove(&token)
    }
}
