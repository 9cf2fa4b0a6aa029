//! What the control, liveness and data threads have in common: sleep, wake, and show that they do.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use mio::{Events, Poll, Registry, Token};
use paddock_net::Links;
use paddock_types::Time;

use crate::Clock;
use crate::mailbox::Mailbox;

const MAIL: Token = Token(0);

/// The waiting half of a thread's loop.
pub struct Turns<Mail> {
    poll: Poll,
    events: Events,
    clock: Clock,
    thread: Arc<Thread<Mail>>,
}

/// A thread, as the others see it.
pub struct Thread<Mail> {
    pub mailbox: Mailbox<Mail>,
    stopwatch: Stopwatch,
}

/// Shows other threads how long a turn has lasted.
pub struct Stopwatch {
    /// When the present turn began, in microseconds; never, while the thread sleeps.
    busy_since: AtomicU64,
}

impl<Mail> Turns<Mail> {
    pub fn new(clock: Clock) -> io::Result<Self> {
        let poll = Poll::new()?;
        let mailbox = Mailbox::new(poll.registry(), MAIL)?;
        let thread = Arc::new(Thread { mailbox, stopwatch: Stopwatch::default() });
        Ok(Self { poll, events: Events::with_capacity(256), clock, thread })
    }

    pub fn thread(&self) -> Arc<Thread<Mail>> {
        Arc::clone(&self.thread)
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Sleeps until there is work or `deadline` comes, and returns the time and the mail.
    pub fn next(&mut self, links: &mut Links, deadline: Time) -> io::Result<(Time, Vec<Mail>)> {
        self.thread.stopwatch.stop();
        wait(&mut self.poll, &mut self.events, self.clock.timeout(deadline, links.timeout()))?;
        let now = self.clock.now();
        self.thread.stopwatch.start(now);
        let mut has_mail = false;
        for event in &self.events {
            has_mail |= !links.ready(event) && event.token() == MAIL;
        }
        Ok((now, if has_mail { self.thread.mailbox.take() } else { Vec::new() }))
    }
}

impl<Mail> Thread<Mail> {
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

/// A process that was paused wakes with an interruption. It must look again before it judges its timers.
pub fn wait(poll: &mut Poll, events: &mut Events, mut timeout: Option<Duration>) -> io::Result<()> {
    loop {
        match poll.poll(events, timeout) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => timeout = Some(Duration::ZERO),
            outcome => return outcome,
        }
    }
}
