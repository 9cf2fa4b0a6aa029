//! One thread's event loop over its clients, its gateway core and its own links to the nodes.
//!
//! A turn reads all that is ready, runs the core, and then writes once to each socket, so the busier
//! the worker is, the more each system call carries.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use mio::{Events, Poll, Token};
use paddock_event_loop::{Mailbox, Stopwatch, Subscription};
use paddock_gateway::{Gateway, Tuning};
use paddock_membership::{ClientIdentity, GatewayReport};
use paddock_net::{LinkEvent, Links};
use paddock_process::{BackgroundJob, GatewayEffect};
use paddock_types::Time;
use paddock_wire::Reply;

use super::GatewayConfig;
use super::clients::Clients;
use super::front::Applicant;
use super::neighbours::Neighbours;
use super::polling::Polling;
use super::stats::WorkerStats;
use super::window::Window;
use crate::Handle;

/// Clients have the tokens below this, and links those above.
const MAIL: Token = Token(Links::FIRST_TOKEN.0 - 1);
const REPORT_EVERY: Duration = Duration::from_millis(100);

pub(super) struct Worker {
    index: usize,
    poll: Poll,
    core: Gateway,
    clients: Clients,
    links: Links,
    neighbours: Neighbours,
    mailbox: Arc<Mailbox<Mail>>,
    handle: Handle,
    stats: Arc<WorkerStats>,
    /// When the heartbeat is next told what has happened. Never, while nothing has.
    report_at: Time,
    window: Window,
    views: Subscription,
    stopwatch: Arc<Stopwatch>,
}

pub(super) enum Mail {
    Arrival {
        name: String,
        applicant: Box<dyn Applicant>,
    },
    Job(BackgroundJob),
    /// A client of this export has ended without a connection to close.
    Exited {
        name: String,
        client: ClientIdentity,
    },
    Stop,
}

impl Worker {
    pub(super) fn new(
        index: usize,
        handle: Handle,
        config: &GatewayConfig,
        neighbours: Neighbours,
        stats: Arc<WorkerStats>,
    ) -> io::Result<(Self, Arc<Mailbox<Mail>>)> {
        let poll = Poll::new()?;
        let mailbox = Arc::new(Mailbox::new(poll.registry(), MAIL)?);
        let bell = mailbox.clone();
        let worker = Self {
            index,
            views: handle.subscribe(move || bell.wake()),
            core: Gateway::new(handle.attachment(), handle.view(), Tuning::default()),
            clients: Clients::new(poll.registry().try_clone()?, config.reconnect_on_growth, stats.clone()),
            links: handle.data_links(poll.registry())?,
            report_at: Time::NEVER,
            window: Window::default(),
            stopwatch: handle.0.watch_worker(),
            poll,
            neighbours,
            mailbox: mailbox.clone(),
            handle,
            stats,
        };
        Ok((worker, mailbox))
    }

    /// Returns once it was asked to stop and every disk is detached.
    pub(super) fn run(mut self) {
        let mut events = Events::with_capacity(1024);
        let mut polling = Polling::default();
        while !(self.clients.have_stopped() && self.core.is_idle()) {
            let (timeout, requests) = (self.timeout(), self.clients.requests());
            let now = polling.wait(self.handle.clock(), &mut self.poll, &mut events, timeout, requests);
            self.stopwatch.start(now);
            self.turn(now, &events);
            self.stopwatch.stop();
        }
    }

    fn timeout(&self) -> Option<Duration> {
        let now = self.handle.now();
        let deadline = self
            .core
            .deadline()
            .min(self.clients.deadline(now))
            .min(self.report_at)
            .min(self.window.deadline());
        self.handle.clock().timeout(deadline, self.links.timeout())
    }

    fn turn(&mut self, now: Time, events: &Events) {
        self.stats.turns.add(1);
        self.neighbours.exchange(&mut self.core);
        let mut has_mail = false;
        for event in events {
            if event.token() == MAIL {
                has_mail = true;
            } else if !self.links.ready(event) {
                self.clients.notice(now, &mut self.core, event);
            }
        }
        if has_mail {
            self.read_mail(now);
        }
        // Replies come before the core's timers, so that a worker that was held up does not blame the nodes.
        self.read_links(now);
        self.run_core(now);
        if self.core.is_giving_way() {
            // A quiet disk's answer must not wait until its neighbour's next requests have gone to every node.
            self.clients.send(now, &mut self.core);
        }
        self.clients.receive(now, &mut self.core);
        self.run_core(now);
        self.links.flush();
        self.clients.send(now, &mut self.core);
        // A client may have left, which starts a detach.
        self.run_core(now);
        self.report(now);
    }

    fn read_mail(&mut self, now: Time) {
        let mail = self.mailbox.take();
        // Looked for after the mail was taken, the view knows every disk that a client was let in for.
        if let Some(view) = self.views.changed() {
            self.core.install(now, view.clone());
            self.clients.follow(now, &mut self.core, &view);
        }
        for mail in mail {
            match mail {
                Mail::Arrival { name, applicant } => {
                    self.clients.arrive(now, &mut self.core, name, applicant)
                }
                Mail::Job(job) => job.start(now, &mut self.core),
                Mail::Exited { name, client } => self.core.client_exited(now, &name, client),
                Mail::Stop => self.clients.stop(now, &mut self.core),
            }
        }
    }

    fn read_links(&mut self, now: Time) {
        while let Some(event) = self.links.poll() {
            match event {
                LinkEvent::Reply { from, frame } => match Reply::decode(frame) {
                    Ok(reply) => self.core.reply(now, from, reply),
                    Err(error) => tracing::warn!(node = %from, "ignored a reply: {error}"),
                },
                LinkEvent::Down(node) => self.core.disconnected(now, node),
                LinkEvent::Lost { .. } => {}
                LinkEvent::Request { .. } => unreachable!("a worker accepts no links"),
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
                GatewayEffect::Doubt { client, raised_by } => {
                    self.clients.doubt(now, &mut self.core, client, raised_by)
                }
                GatewayEffect::ToControl(request) => self.handle.ask_control(request),
            }
        }
    }

    fn report(&mut self, now: Time) {
        if now >= self.window.deadline() {
            self.window.close(
                now,
                self.stats.totals(),
                &self.clients.take_activity(now),
                &self.handle.view(),
            );
        } else if self.clients.requests() > 0 {
            self.window.wake(now);
        }
        if now >= self.report_at {
            self.stats.gave_way.set(self.core.gave_way());
            self.handle.report_gateway(
                self.index,
                GatewayReport { traffic: self.window.latest(), ..self.core.report() },
            );
            self.report_at = Time::NEVER;
        } else {
            self.report_at = self.report_at.min(now + REPORT_EVERY);
        }
    }
}
