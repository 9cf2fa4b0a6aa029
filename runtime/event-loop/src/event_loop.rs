//! The skeleton of a thread's event loop: sleep until there is work, and let other threads see how long the work takes.
//!
//! A *turn* is one pass of a loop, from waking up to going back to sleep. A turn that never ends means a hung thread,
//! which the liveness thread and systemd's watchdog look out for.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use mio::{Events, Poll, Registry, Token};
use paddock_net::Links;
use paddock_types::Time;

use crate::mailbox::Mailbox;
use crate::{Clock, Poller};

const MAILBOX: Token = Token(0);

/// The part of a loop that its own thread uses. `Input` is what other threads can put in its mailbox.
pub struct EventLoop<Input> {
    poll: Poll,
    events: Events,
    poller: Poller,
    clock: Clock,
    handle: Arc<LoopHandle<Input>>,
}

/// The part of a loop that other threads use.
pub struct LoopHandle<Input> {
    pub mailbox: Mailbox<Input>,
    stopwatch: Stopwatch,
}

/// Shows other threads how long the current turn has lasted.
pub struct Stopwatch {
    /// When the current turn began, in microseconds. It is [`Time::NEVER`] while the thread sleeps.
    busy_since: AtomicU64,
}

impl<Input> EventLoop<Input> {
    pub fn new(clock: Clock) -> io::Result<Self> {
        let poll = Poll::new()?;
        let mailbox = Mailbox::new(poll.registry(), MAILBOX)?;
        let handle = Arc::new(LoopHandle { mailbox, stopwatch: Stopwatch::default() });
        Ok(Self { poll, events: Events::with_capacity(256), poller: Poller::default(), clock, handle })
    }

    pub fn handle(&self) -> Arc<LoopHandle<Input>> {
        Arc::clone(&self.handle)
    }

    /// For registering the links, and anything else that should wake the loop. Token 0 is taken.
    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Ends a turn, and sleeps until a link is ready, the mailbox has inputs or `deadline` comes. Returns the time at
    /// which the next turn begins, and the inputs.
    pub fn wait(&mut self, links: &mut Links, deadline: Time) -> io::Result<(Time, Vec<Input>)> {
        self.poll_then_wait(links, Time::ZERO, deadline)
    }

    /// Like [`Self::wait`], but it does not sleep before `poll_until`.
    pub fn poll_then_wait(
        &mut self,
        links: &mut Links,
        poll_until: Time,
        deadline: Time,
    ) -> io::Result<(Time, Vec<Input>)> {
        self.handle.stopwatch.stop();
        let deadline = links.timeout().map_or(deadline, |timeout| deadline.min(self.clock.now() + timeout));
        self.poller.poll(&mut self.poll, &mut self.events, self.clock, poll_until.min(deadline))?;
        if self.events.is_empty() {
            wait(&mut self.poll, &mut self.events, self.clock.timeout(deadline, None))?;
        }
        let now = self.clock.now();
        self.handle.stopwatch.start(now);
        let mut has_inputs = false;
        for event in &self.events {
            has_inputs |= !links.ready(event) && event.token() == MAILBOX;
        }
        Ok((now, if has_inputs { self.handle.mailbox.take() } else { Vec::new() }))
    }
}

impl<Input> LoopHandle<Input> {
    pub fn busy_for(&self, now: Time) -> Duration {
        self.stopwatch.busy_for(now)
    }
}

impl Default for Stopwatch {
    fn default() -> Self {
        Self { busy_since: AtomicU64::new(Time::NEVER.as_micros()) }
    }
}

impl Stopwatch {
    pub fn start(&self, now: Time) {
        self.busy_since.store(now.as_micros(), Ordering::Relaxed);
    }

    pub fn stop(&self) {
        self.start(Time::NEVER);
    }

    /// How long the present turn has lasted. Zero while the thread sleeps.
    pub fn busy_for(&self, now: Time) -> Duration {
        now - Time::from_micros(self.busy_since.load(Ordering::Relaxed))
    }
}

/// Like [`Poll::poll`], but looks at the sockets once more if a signal interrupts the wait.
///
/// A process that was paused wakes with such an interruption. If it checked its timers before reading what arrived
/// meanwhile, it would blame its peers for its own pause.
pub fn wait(poll: &mut Poll, events: &mut Events, mut timeout: Option<Duration>) -> io::Result<()> {
    loop {
        match poll.poll(events, timeout) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => timeout = Some(Duration::ZERO),
            outcome => return outcome,
        }
    }
}
