//! One worker thread: an event loop over its clients, its gateway core and its own links to the nodes.
//!
//! A turn reads all that is ready, runs the core, and then writes once to each socket. So the busier the
//! worker is, the more requests each system call carries.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use mio::{Events, Poll, Token};
use paddock_event_loop::{Clock, Mailbox, Stopwatch, Subscription};
use paddock_gateway::{Gateway, Tuning};
use paddock_membership::GatewayReport;
use paddock_net::{Lane, LinkEvent, Links};
use paddock_process::{BackgroundJob, GatewayEffect};
use paddock_wire::Reply;

use crate::clients::Clients;
use crate::polling::Polling;
use crate::quiet_times::QuietTimes;
use crate::stats::WorkerStats;
use crate::traffic::TrafficWindow;
use crate::{Environment, Key, PendingClient, Settings, Time, View};

/// Clients have the tokens below this one, and links those above it.
const MAILBOX: Token = Token(Links::FIRST_TOKEN.0 - 1);
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// Long, so that a guest that wakes after a pause does not have to wait for TLS handshakes.
const LINK_IDLE_TIMEOUT: Duration = Duration::from_secs(600);

pub(crate) struct Worker {
    index: usize,
    poll: Poll,
    clock: Clock,
    core: Gateway,
    clients: Clients,
    links: Links,
    quiet_times: QuietTimes,
    mailbox: Arc<Mailbox<Command>>,
    environment: Arc<dyn Environment>,
    stats: Arc<WorkerStats>,
    /// When statistics are next reported for the heartbeat. Never while the worker is idle, so that it can sleep.
    report_at: Time,
    traffic: TrafficWindow,
    views: Subscription,
}

/// What other threads ask of a worker.
pub(crate) enum Command {
    Open {
        name: String,
        key: Key,
        client: Box<dyn PendingClient>,
    },
    Job(BackgroundJob),
    /// One of this export's clients may have ended, with no connection whose close would say so.
    ReviewFates(String),
    Stop,
}

impl Worker {
    pub(crate) fn new(
        index: usize,
        environment: Arc<dyn Environment>,
        settings: Settings,
        quiet_times: QuietTimes,
        stats: Arc<WorkerStats>,
    ) -> io::Result<(Self, Arc<Mailbox<Command>>)> {
        let poll = Poll::new()?;
        let mailbox = Arc::new(Mailbox::new(poll.registry(), MAILBOX)?);
        let waker = mailbox.clone();
        let links = Links::new(environment.endpoint().clone(), Lane::Data, poll.registry())?;
        let worker = Self {
            index,
            clock: environment.clock(),
            views: environment.views().subscribe(move || waker.wake()),
            core: Gateway::new(environment.attachment(), latest_view(&*environment), Tuning::default()),
            clients: Clients::new(poll.registry().try_clone()?, settings.reconnect_on_growth, stats.clone()),
            links: links.closing_idle_after(LINK_IDLE_TIMEOUT),
            report_at: Time::NEVER,
            traffic: TrafficWindow::default(),
            poll,
            quiet_times,
            mailbox: mailbox.clone(),
            environment,
            stats,
        };
        Ok((worker, mailbox))
    }

    /// Returns once the worker has been asked to stop and every disk is detached.
    pub(crate) fn run(mut self, stopwatch: &Stopwatch) {
        let mut events = Events::with_capacity(1024);
        let mut polling = Polling::default();
        while !(self.clients.have_stopped() && self.core.is_idle()) {
            let (timeout, requests) = (self.timeout(), self.clients.requests());
            let now = polling.wait(self.clock, &mut self.poll, &mut events, timeout, requests);
            stopwatch.start(now);
            self.turn(now, &events);
            stopwatch.stop();
        }
    }

    fn timeout(&self) -> Option<Duration> {
        let deadline = self
            .core
            .deadline()
            .min(self.clients.deadline(self.clock.now()))
            .min(self.report_at)
            .min(self.traffic.deadline());
        self.clock.timeout(deadline, self.links.timeout())
    }

    fn turn(&mut self, now: Time, events: &Events) {
        self.stats.turns.add(1);
        if self.report_at == Time::NEVER {
            self.publish_report(now, true);
        }
        self.quiet_times.exchange(&mut self.core);
        let mut has_commands = false;
        for event in events {
            if event.token() == MAILBOX {
                has_commands = true;
            } else if !self.links.ready(event) {
                self.clients.on_event(now, &mut self.core, event);
            }
        }
        if has_commands {
            self.read_mailbox(now);
        }
        // Replies are read before the core's timers run. Otherwise a worker that was descheduled for a while
        // would time out nodes whose replies are waiting in its sockets.
        self.read_links(now);
        self.run_core(now);
        if self.core.is_throttling() {
            // A quiet disk's reply must not wait until a busy disk's next requests have gone to every node.
            self.clients.send(now, &mut self.core);
        }
        self.clients.receive(now, &mut self.core);
        self.run_core(now);
        self.links.flush();
        self.clients.send(now, &mut self.core);
        // Sending may have found that a client has left, which starts a detach.
        self.run_core(now);
        self.report(now);
    }

    fn read_mailbox(&mut self, now: Time) {
        let commands = self.mailbox.take();
        // The view is read after the commands, so it is at least as new as the view in which a front end
        // found the disk that it asks to open.
        if let Some(view) = self.views.changed() {
            self.core.install(now, view.clone());
            self.clients.announce_growth(now, &mut self.core, &view);
        }
        for command in commands {
            match command {
                Command::Open { name, key, client } => {
                    self.clients.open(now, &mut self.core, name, key, client)
                }
                Command::Job(job) => job.start(now, &mut self.core),
                Command::ReviewFates(name) => self.clients.review_fates(now, &mut self.core, &name),
                Command::Stop => self.clients.stop(now, &mut self.core),
            }
        }
    }

    fn read_links(&mut self, now: Time) {
        while let Some(event) = self.links.poll() {
            match event {
                LinkEvent::DriveReply { from, frame } => match Reply::decode(frame) {
                    Ok(reply) => self.core.reply(now, from, reply),
                    Err(error) => tracing::warn!(drive = %from, "ignored a reply: {error}"),
                },
                LinkEvent::Down(drive) => self.core.disconnected(now, drive),
                LinkEvent::Lost { .. } => {}
                LinkEvent::Request { .. } | LinkEvent::Reply { .. } => {
                    unreachable!("a worker has links only to drives")
                }
            }
        }
    }

    fn run_core(&mut self, now: Time) {
        while let Some(output) = self.core.poll(now) {
            match output.into() {
                GatewayEffect::Request { to, request } => self.links.send(to, |head| request.encode(head)),
                GatewayEffect::Done { tag, result, .. } => {
                    self.clients.done(now, &mut self.core, tag, result)
                }
                GatewayEffect::Opened { client, result } => {
                    self.clients.opened(now, &mut self.core, client, result)
                }
                GatewayEffect::Superseded { tag, .. } => self.clients.superseded(now, &mut self.core, tag),
                GatewayEffect::ToControl(request) => self.environment.request(request),
            }
        }
    }

    fn report(&mut self, now: Time) {
        if now >= self.traffic.deadline() {
            let view = latest_view(&*self.environment);
            self.traffic.close(now, self.stats.totals(), &self.clients.take_activity(now), &view);
        } else if self.clients.requests() > 0 {
            self.traffic.ensure_open(now);
        }
        if now >= self.report_at {
            self.stats.throttled_requests.set(self.core.throttled_requests());
            self.publish_report(now, false);
        }
    }

    /// The report says whether another will follow. Without that, `paddock wait` could take an old report of a busy
    /// worker for a current one of an idle worker.
    fn publish_report(&mut self, now: Time, is_busy: bool) {
        let report = GatewayReport { traffic: self.traffic.latest(), ..self.core.report(now) };
        let will_change = is_busy || report.is_ageing();
        self.environment.report(self.index, report, if will_change { now } else { Time::NEVER });
        self.report_at = if will_change { now + REPORT_INTERVAL } else { Time::NEVER };
    }
}

pub(crate) fn latest_view(environment: &dyn Environment) -> Arc<View> {
    environment.views().latest().expect("a pool is made after the first view")
}
