//! One worker: some disks, with their clients and their gateway core.
//!
//! A worker has all its clients' event sources in one epoll of its own, and no link. So it can change threads between
//! any two turns.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};
use paddock_event_loop::{Mailbox, Subscription};
use paddock_gateway::{Gateway, Tuning};
use paddock_membership::GatewayReport;
use paddock_process::{BackgroundJob, GatewayEffect};
use paddock_types::DriveId;
use paddock_wire::Request;

use crate::clients::{Clients, InheritedClient, Step};
use crate::packing::Demand;
use crate::router::Arrival;
use crate::stats::WorkerStats;
use crate::traffic::TrafficWindow;
use crate::{Environment, Key, PendingClient, Settings, Time, View};

/// Clients have the tokens below this one.
const MAILBOX: Token = Token(1 << 62);
const REPORT_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Worker {
    pub(crate) index: usize,
    /// When the worker next needs a turn, unless an event or a reply comes first.
    pub(crate) due_at: Time,
    pub(crate) demand: Demand,
    poll: Poll,
    events: Events,
    core: Gateway,
    clients: Clients,
    mailbox: Arc<Mailbox<Command>>,
    environment: Arc<dyn Environment>,
    stats: Arc<WorkerStats>,
    /// When statistics are next reported for the heartbeat. Never while the worker is idle, so that it can sleep.
    report_at: Time,
    traffic: TrafficWindow,
    views: Subscription,
    /// Disconnects when the worker ends.
    _alive: mpsc::Sender<()>,
}

/// What other threads ask of a worker.
pub(crate) enum Command {
    Open {
        name: String,
        key: Key,
        client: Box<dyn PendingClient>,
    },
    Inherit(String, Arc<paddock_gateway::Legacy>, Vec<InheritedClient>),
    Succession(Step),
    /// The sender gets the number of the export's clients that are hung up on, so that they learn of its growth.
    ReconnectGrown(String, mpsc::Sender<usize>),
    Job(BackgroundJob),
    /// One of this export's clients may have ended, with no connection whose close would say so.
    ReviewFates(String),
    Goodbye(String, Key),
    /// From the links of another thread.
    Hear(Vec<Arrival>),
    Stop,
}

impl Worker {
    pub(crate) fn new(
        index: usize,
        environment: Arc<dyn Environment>,
        settings: Settings,
        stats: Arc<WorkerStats>,
        ledger: Arc<std::sync::Mutex<paddock_figures::Ledger>>,
        alive: mpsc::Sender<()>,
    ) -> io::Result<(Self, Arc<Mailbox<Command>>)> {
        let poll = Poll::new()?;
        let mailbox = Arc::new(Mailbox::new(poll.registry(), MAILBOX)?);
        let waker = mailbox.clone();
        let worker = Self {
            index,
            due_at: Time::ZERO,
            demand: Demand::default(),
            events: Events::with_capacity(1024),
            views: environment.views().subscribe(move || waker.wake()),
            core: Gateway::new(environment.attachment(), latest_view(&*environment), Tuning::default()),
            clients: Clients::new(poll.registry().try_clone()?, settings.reconnect_on_growth, stats.clone()),
            _alive: alive,
            report_at: Time::NEVER,
            traffic: TrafficWindow::new(index, ledger),
            poll,
            mailbox: mailbox.clone(),
            environment,
            stats,
        };
        Ok((worker, mailbox))
    }

    /// Has the thread with this registry woken by the worker's events, with the worker's index as the token.
    pub(crate) fn join(&self, registry: &Registry) -> io::Result<()> {
        registry.register(&mut SourceFd(&self.poll.as_raw_fd()), Token(self.index), Interest::READABLE)
    }

    pub(crate) fn leave(&self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut SourceFd(&self.poll.as_raw_fd()))
    }

    /// Whether the worker has been asked to stop, and every disk is detached.
    pub(crate) fn has_stopped(&self) -> bool {
        self.clients.have_stopped() && self.core.is_idle()
    }

    /// Until when one of its guests is worth [polling](crate::polling) for.
    pub(crate) fn poll_until(&self) -> Time {
        self.clients.poll_until()
    }

    pub(crate) fn take_events(&mut self, now: Time) {
        self.due_at = now;
        paddock_event_loop::wait(&mut self.poll, &mut self.events, Some(Duration::ZERO))
            .expect("cannot look for events");
        let mut has_commands = false;
        for event in &self.events {
            if event.token() == MAILBOX {
                has_commands = true;
            } else {
                self.clients.on_event(now, &mut self.core, event);
            }
        }
        // The thread is not told again of events that did not fit.
        if self.events.iter().count() == self.events.capacity() {
            self.mailbox.wake();
        }
        if has_commands {
            self.read_mailbox(now);
        }
    }

    pub(crate) fn hear(&mut self, now: Time, arrival: Arrival) {
        self.due_at = now;
        match arrival {
            Arrival::Reply(from, reply) => self.core.reply(now, from, reply),
            Arrival::Down(drive) => self.core.disconnected(now, drive),
        }
    }

    /// The first half of a turn, which ends with the requests for the nodes.
    pub(crate) fn serve(&mut self, now: Time, send: &mut impl FnMut(DriveId, Request)) {
        self.stats.turns.add(1);
        if self.report_at == Time::NEVER {
            self.publish_report(now, true);
        }
        self.run_core(now, send);
        if self.core.is_throttling() {
            // A quiet disk's reply must not wait until a busy disk's next requests have gone to every node.
            self.clients.send(now, &mut self.core);
        }
        self.clients.receive(now, &mut self.core);
        self.run_core(now, send);
    }

    /// The second half of a turn, once those requests have left.
    pub(crate) fn answer(&mut self, now: Time, send: &mut impl FnMut(DriveId, Request)) {
        self.clients.send(now, &mut self.core);
        // Sending may have found that a client has left, which starts a detach.
        self.run_core(now, send);
        self.clients.advance_step(now, &mut self.core);
        self.report(now);
        self.demand.note(now, self.clients.requests(), self.clients.held_bytes());
        let deadlines = [
            self.clients.deadline(now),
            self.clients.step_deadline(),
            self.report_at,
            self.traffic.deadline(),
        ];
        self.due_at = deadlines.into_iter().fold(self.core.deadline(), Time::min);
    }

    fn read_mailbox(&mut self, now: Time) {
        let commands = self.mailbox.take();
        // The view is read after the commands, so it is at least as new as the view in which a front end
        // found the disk that it asks to open.
        if let Some(view) = self.views.changed() {
            for export in self.core.install(now, view) {
                self.clients.announce(now, &mut self.core, &export);
            }
        }
        for command in commands {
            match command {
                Command::Open { name, key, client } => {
                    self.clients.open(now, &mut self.core, name, key, client)
                }
                Command::Inherit(name, legacy, all) => {
                    self.clients.inherit(now, &mut self.core, &name, &legacy, all)
                }
                Command::Succession(step) => self.clients.begin_step(now, &mut self.core, step),
                Command::ReconnectGrown(name, count) => {
                    _ = count.send(self.clients.reconnect_grown(now, &mut self.core, &name))
                }
                Command::Job(job) => job.start(now, &mut self.core),
                Command::ReviewFates(name) => self.clients.review_fates(now, &mut self.core, &name),
                Command::Goodbye(name, key) => self.clients.note_goodbye(now, &mut self.core, &name, key),
                Command::Hear(arrivals) => {
                    for arrival in arrivals {
                        self.hear(now, arrival);
                    }
                }
                Command::Stop => self.clients.stop(now, &mut self.core),
            }
        }
    }

    fn run_core(&mut self, now: Time, send: &mut impl FnMut(DriveId, Request)) {
        while let Some(output) = self.core.poll(now) {
            match output.into() {
                GatewayEffect::Request { to, request } => send(to, request),
                GatewayEffect::Piece { tag, at, data, .. } => self.clients.put_piece(tag, at, &data),
                GatewayEffect::Done { tag, result, .. } => {
                    self.clients.done(now, &mut self.core, tag, result)
                }
                GatewayEffect::Opened { client, result: Err(error) }
                    if self.clients.ask_again(now, &mut self.core, &self.environment, client, &error) => {}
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
            self.traffic.close(now, self.stats.totals(), self.clients.take_activity(now, &mut self.core));
        } else if self.clients.has_activity() {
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
