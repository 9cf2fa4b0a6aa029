//! One thread of a pool: an event loop over the workers that it runs now, and over its own links to the nodes.
//!
//! A turn reads all that is ready, runs the workers' cores, and then writes once to each socket. So the busier the
//! thread is, the more requests each system call carries.

use std::io;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use mio::{Events, Poll, Token};
use paddock_event_loop::{Clock, Mailbox, Poller, Stopwatch};
use paddock_net::{Lane, Links};
use paddock_types::Time;

use crate::packing::{Orders, PERIOD};
use crate::router::Router;
use crate::threads::{Delivery, Threads};
use crate::worker::Worker;

/// A worker's token is its index, and links have those above this one.
const MAILBOX: Token = Token(Links::FIRST_TOKEN.0 - 1);
/// Long, so that a guest that wakes after a pause does not have to wait for TLS handshakes.
const LINK_IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// A revert of the host breaks the links that were in use. The others are caught by a check at least this often.
const REVERT_CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Thread {
    index: usize,
    threads: Arc<Threads>,
    poll: Poll,
    clock: Clock,
    mailbox: Arc<Mailbox<Delivery>>,
    router: Router,
    /// By their indexes in the pool.
    workers: Vec<Option<Box<Worker>>>,
    period: Period,
    poller: Poller,
    has_ended: bool,
}

/// What is needed to tell the thread's load since its last report.
struct Period {
    began: Time,
    /// The length of its turns. CPU time would make a thread that is starved look idle.
    worked: Duration,
}

impl Thread {
    pub(crate) fn new(index: usize, threads: Arc<Threads>) -> io::Result<(Self, Arc<Mailbox<Delivery>>)> {
        let (poll, clock) = (Poll::new()?, threads.environment.clock());
        let mailbox = Arc::new(Mailbox::new(poll.registry(), MAILBOX)?);
        let links = Links::new(threads.environment.endpoint().clone(), Lane::Data, poll.registry())?
            .closing_idle_after(LINK_IDLE_TIMEOUT)
            .shared_by(threads.workers.len());
        let thread = Self {
            index,
            poll,
            clock,
            mailbox: mailbox.clone(),
            router: Router::new(links, threads.clone()),
            workers: threads.workers.iter().map(|_| None).collect(),
            period: Period { began: clock.now(), worked: Duration::ZERO },
            poller: Poller::default(),
            has_ended: false,
            threads,
        };
        Ok((thread, mailbox))
    }

    /// Returns once every worker of the pool has ended.
    pub(crate) fn run(mut self, stopwatch: &Stopwatch) {
        let mut events = Events::with_capacity(1024);
        let mut ended = self.clock.now();
        let mut revert_check_due = ended;
        while !self.has_ended {
            self.wait(&mut events, ended);
            let mut began = self.clock.now();
            // A new link needs several turns, so nothing has passed over it yet.
            if mem::take(&mut self.router.has_lost_link) || began >= revert_check_due {
                self.threads.environment.rule_out_revert();
                began = self.clock.now();
                revert_check_due = began + REVERT_CHECK_INTERVAL;
            }
            let mut now = began;
            stopwatch.start(now);
            // This comes first, so that a request after a pause goes through no carrier that is no longer needed.
            if now - self.period.began >= PERIOD {
                self.report(now);
            }
            if events.iter().any(|event| event.token() == MAILBOX) {
                for delivery in self.mailbox.take() {
                    self.take_delivery(now, delivery);
                }
                // A worker that has just arrived may have seen a later time on its last thread.
                now = self.clock.now();
            }
            self.take_events(now, &events);
            self.turn(now);
            ended = self.clock.now();
            self.period.worked += ended - began;
            stopwatch.stop();
        }
    }

    fn wait(&mut self, events: &mut Events, mut now: Time) {
        let mut deadline = self.router.links.timeout().map_or(Time::NEVER, |timeout| now + timeout);
        let mut poll_until = Time::ZERO;
        for worker in self.workers.iter().flatten() {
            (deadline, poll_until) = (deadline.min(worker.due_at), poll_until.max(worker.poll_until()));
        }
        events.clear();
        if now < poll_until.min(deadline) {
            let polled = self.poller.poll(&mut self.poll, events, self.clock, poll_until.min(deadline));
            now = polled.expect("cannot poll for events");
        }
        if events.is_empty() {
            let timeout = (deadline != Time::NEVER).then(|| deadline - now);
            paddock_event_loop::wait(&mut self.poll, events, timeout).expect("cannot wait for events");
        }
    }

    fn take_events(&mut self, now: Time, events: &Events) {
        for event in events.iter().filter(|event| event.token() != MAILBOX) {
            if !self.router.links.ready(event)
                && let Some(worker) = &mut self.workers[event.token().0]
            {
                worker.take_events(now);
            }
        }
    }

    fn take_delivery(&mut self, now: Time, delivery: Delivery) {
        match delivery {
            Delivery::Worker(worker) => {
                worker.join(self.poll.registry()).expect("cannot watch a worker's events");
                let index = worker.index;
                self.workers[index] = Some(worker);
            }
            Delivery::Requests(requests) => {
                for (to, request) in requests {
                    self.router.carry(now, to, &request);
                }
            }
            Delivery::End => self.has_ended = true,
        }
    }

    fn turn(&mut self, now: Time) {
        let Self { router, workers, .. } = self;
        // Replies are read before the cores' timers run. Otherwise a thread that was descheduled for a while
        // would time out nodes whose replies are waiting in its sockets.
        router.read(now, |worker, arrival| {
            let Some(worker) = &mut workers[worker] else { return Some(arrival) };
            worker.hear(now, arrival);
            None
        });
        for worker in workers.iter_mut().flatten().filter(|worker| worker.due_at <= now) {
            let index = worker.index;
            worker.serve(now, &mut |to, request| router.send(now, index, to, request));
        }
        router.flush();
        for worker in workers.iter_mut().flatten().filter(|worker| worker.due_at <= now) {
            let index = worker.index;
            worker.answer(now, &mut |to, request| router.send(now, index, to, request));
        }
        router.hand_to_carriers();
        for worker in workers.iter_mut().filter_map(|it| it.take_if(|worker| worker.has_stopped())) {
            if !self.threads.packing().remove(worker.index) {
                self.threads.end();
            }
        }
    }

    /// Tells the [`Packing`](crate::packing::Packing) of the thread's load, and follows its orders.
    fn report(&mut self, now: Time) {
        let Period { began, worked } =
            mem::replace(&mut self.period, Period { began: now, worked: Duration::ZERO });
        let percent = (100 * worked.as_micros() / (now - began).as_micros()).min(100) as u32;

        let demands = Vec::from_iter(self.workers.iter().flatten().map(|it| (it.index, it.demand)));
        let Orders { moves, carriers } = self.threads.packing().report(now, self.index, percent, &demands);
        // A thread cannot be started while the process is out of descriptors. This one then keeps the work.
        self.router
            .use_carriers(carriers.into_iter().filter_map(|carrier| self.threads.mailbox(carrier).ok()));
        for (worker, to) in moves {
            if let Ok(mailbox) = self.threads.mailbox(to) {
                let worker = self.workers[worker].take().expect("a thread moves only its own workers");
                worker.leave(self.poll.registry()).expect("its events were watched");
                mailbox.post(Delivery::Worker(worker));
            }
        }
    }
}
