//! The data thread: the replica, its store and its links in one loop, so that no operation changes threads.
//!
//! A turn reads every link that is ready, has the device do what that asks for, and writes each link once.
//! The busier the node, the more each turn holds, and so the fewer syncs and system calls each operation costs.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use mio::Token;
use paddock_credentials::Credential;
use paddock_device::{Driver, Progress};
use paddock_net::{Accepted, Lane, LinkEvent, LinkId, Links};
use paddock_replica::{Caller, Output, Replica, ScrubProgress, Tuning};
use paddock_store::{Owner, Settings, Store};
use paddock_types::{Epoch, NodeId, Peer, StoreId, Time};
use paddock_wire::{Reply, Request};
use tokio::sync::oneshot;

use crate::turns::{Thread, Turns};
use crate::{Clock, DaemonError, Handle, NodeConfig, Subscription, control, store_path};

const DEVICE: Token = Token(1);
/// Finished device operations can lead to more. After so many rounds of that, the links get their turn.
const ROUNDS: usize = 8;

pub(crate) enum Mail {
    Link(Box<Accepted>),
    Returned(Epoch),
    Scrub { start: bool, answer: oneshot::Sender<ScrubProgress> },
}

/// The data thread, as the others see it.
pub(crate) struct Data {
    pub(crate) thread: Arc<Thread<Mail>>,
    device: Progress,
    lease_micros: AtomicU64,
}

/// A recovered store that waits for the process's first view.
pub(crate) struct OpenStore {
    driver: Driver,
    store: Store,
    turns: Turns<Mail>,
}

pub(crate) struct DataThread {
    handle: Handle,
    data: Arc<Data>,
    replica: Replica,
    driver: Driver,
    turns: Turns<Mail>,
    links: Links,
    views: Subscription,
}

impl OpenStore {
    pub(crate) fn open(
        node: &NodeConfig,
        credential: &Credential,
        clock: Clock,
    ) -> Result<(Self, Arc<Data>), DaemonError> {
        let cluster = u64::from_le_bytes(*credential.authority().0.first_chunk().expect("it has 32 bytes"));
        let owner = Owner { cluster, node: NodeId::of(&credential.identity().name) };
        let settings = Settings::new(owner, StoreId(rand::random()), node.capacity_bytes);
        let (driver, store) = Driver::open(&store_path(node), settings)?;
        let turns = Turns::new(clock)?;
        driver.register(turns.registry(), DEVICE)?;
        driver.register_alarm(turns.registry(), DEVICE)?;
        let data =
            Data { thread: turns.thread(), device: driver.progress(), lease_micros: AtomicU64::new(0) };
        Ok((Self { driver, store, turns }, Arc::new(data)))
    }
}

impl Data {
    pub(crate) fn lease(&self) -> Time {
        Time::from_micros(self.lease_micros.load(Ordering::SeqCst))
    }

    pub(crate) fn set_lease(&self, until: Time, clock: Clock) {
        // While the old lease holds no request waits for the new one, and an idle thread can sleep on.
        if Time::from_micros(self.lease_micros.swap(until.as_micros(), Ordering::SeqCst)) <= clock.now() {
            self.thread.mailbox.wake();
        }
    }

    /// How long the device, or the thread itself, has completed nothing although there was work.
    pub(crate) fn stuck_for(&self, now: Time) -> Duration {
        self.device.stalled_for().max(self.thread.busy_for(now))
    }
}

impl DataThread {
    pub(crate) fn new(handle: Handle, data: Arc<Data>, open: OpenStore) -> Result<Self, DaemonError> {
        let OpenStore { driver, store, turns } = open;
        let replica =
            Replica::new(NodeId::of(handle.name()), store, handle.view(), handle.now(), Tuning::default());
        let links = Links::new(handle.0.endpoint.clone(), Lane::Data, turns.registry())?;
        let thread = turns.thread();
        let views = handle.subscribe(move || thread.mailbox.wake());
        Ok(Self { handle, data, replica, driver, turns, links, views })
    }

    pub(crate) fn run(mut self) -> Result<(), DaemonError> {
        loop {
            let unfinished = self.work().map_err(DaemonError::Device)?;
            let deadline = if unfinished { Time::ZERO } else { self.replica.deadline() };
            for mail in self.turns.next(&mut self.links, deadline)?.1 {
                self.open(mail);
            }
            while let Some(event) = self.links.poll() {
                self.hear(event);
            }
        }
    }

    /// Gives the replica the latest view and lease, and returns the time. It comes before every input.
    fn catch_up(&mut self) -> Time {
        let now = self.handle.now();
        self.replica.set_lease(self.data.lease());
        if let Some(view) = self.views.changed() {
            self.replica.install(now, view);
        }
        now
    }

    fn open(&mut self, mail: Mail) {
        let now = self.catch_up();
        match mail {
            Mail::Link(accepted) => self.links.adopt(*accepted),
            Mail::Returned(epoch) => self.replica.returned(now, epoch),
            Mail::Scrub { start, answer } => {
                if start {
                    self.replica.start_scrub(now);
                }
                _ = answer.send(self.replica.scrub_progress());
            }
        }
    }

    fn hear(&mut self, event: LinkEvent) {
        let now = self.catch_up();
        match event {
            LinkEvent::Request { link, from, frame } => match Request::decode(frame) {
                Ok(request) => self.replica.request(now, Caller { link: link.0, peer: from }, request),
                Err(error) => self.links.expel(from, &error),
            },
            LinkEvent::Reply { from, frame } => match Reply::decode(frame) {
                Ok(reply) => self.replica.reply(now, from, reply),
                Err(error) => self.links.expel(Peer::Node(from), &error),
            },
            LinkEvent::Down(node) => self.replica.disconnected(now, node),
            LinkEvent::Lost { .. } => {}
        }
    }

    /// Returns whether there is more to do at once.
    fn work(&mut self) -> std::io::Result<bool> {
        self.act();
        let mut rounds = 0;
        while rounds < ROUNDS && self.driver.drive(self.replica.store_mut())? {
            self.act();
            rounds += 1;
        }
        self.publish();
        self.links.flush();
        Ok(self.driver.tend(self.replica.store_mut())? || rounds == ROUNDS)
    }

    fn act(&mut self) {
        let now = self.catch_up();
        let control = &self.handle.0.control.mailbox;
        while let Some(output) = self.replica.poll(now) {
            match output {
                Output::Reply { link, reply } => self.links.reply(LinkId(link), |head| reply.encode(head)),
                Output::Request { to, request } => self.links.send(to, |head| request.encode(head)),
                Output::Propose(event) => self.handle.propose(event),
                Output::Behind(position) => control.offer(control::Mail::Behind { position, hint: None }),
                Output::Return { found, lost } => control.post(control::Mail::Return { found, lost }),
            }
        }
    }

    /// Comes before the replies leave, so that a mark sent to the seats covers every write acknowledged by then.
    fn publish(&self) {
        let mut reports = self.handle.0.reports();
        reports.store = Some(self.replica.report());
        reports.counters = self.replica.counters();
    }
}
