//! One data thread's loop.
//!
//! A turn reads every link that is ready, has the device do what that asks for, and writes each link once.
//! The busier the node, the more each turn holds, and so the fewer syncs and system calls each operation costs.

use std::sync::{Arc, Mutex, MutexGuard};
use std::{io, mem, thread};

use paddock_device::{Batch, Driver};
use paddock_event_loop::Turns;
use paddock_net::{Lane, LinkEvent, Links};
use paddock_process::ToReplica;
use paddock_replica::Caller;
use paddock_store::Store;
use paddock_store_api::BlockStore;
use paddock_types::{Peer, Time};
use paddock_wire::{Reply, Request};
use tracing::{debug, warn};

use super::hub::{Hub, Post};
use super::load::{Advice, Gauge, Reading, lighter_half};
use crate::ending::Spawner;
use crate::shared::{DataMail, DataPath, FIRST};
use crate::{DaemonError, Handle};

/// Finished device operations can lead to more. After so many rounds of that, the links get their turn.
const ROUNDS: usize = 8;

/// What every data thread is started with.
pub(super) struct Common {
    pub(super) handle: Handle,
    pub(super) data: Arc<DataPath>,
    pub(super) hub: Mutex<Hub>,
    pub(super) spawner: Spawner,
}

struct DataThread<'a> {
    me: usize,
    common: &'a Arc<Common>,
    turns: Turns<DataMail>,
    links: Links,
    gauge: Gauge,
    inputs: Vec<ToReplica>,
    posts: Vec<Post>,
}

type Held<'a> = MutexGuard<'a, Hub>;

impl Common {
    /// A thread never ends, because io_uring would cancel what it has submitted. Without links it sleeps.
    pub(super) fn start(self: &Arc<Self>, me: usize, turns: Turns<DataMail>) -> Result<(), DaemonError> {
        let links = Links::new(self.handle.0.endpoint.clone(), Lane::Data, turns.registry())?;
        let (common, thread) = (Arc::clone(self), turns.thread());
        self.spawner.spawn("data", move || {
            let (gauge, inputs, posts) = Default::default();
            DataThread { me, common: &common, turns, links, gauge, inputs, posts }.run()
        })?;
        self.data.add_thread(me, thread);
        Ok(())
    }

    /// The caller must hold the hub, or two could start the same thread.
    fn ensure_started(self: &Arc<Self>, thread: usize) -> Result<(), DaemonError> {
        if self.data.has_thread(thread) {
            Ok(())
        } else {
            self.start(thread, Turns::new(self.handle.clock())?)
        }
    }

    fn hold(&self) -> Held<'_> {
        self.hub.lock().expect("no replica panics")
    }

    /// Has the device take one step. The hub is let go while a batch is performed. Says whether there was one.
    fn step<'a>(
        &'a self,
        mut hub: Held<'a>,
        ask: impl FnOnce(&mut Driver, &mut Store) -> io::Result<Option<Batch>>,
    ) -> Result<(Held<'a>, bool), DaemonError> {
        let Hub { driver, replica, .. } = &mut *hub;
        let outcomes = match ask(driver, replica.store_mut()) {
            Ok(None) => return Ok((hub, false)),
            Ok(Some(batch)) => {
                drop(hub);
                let outcomes = batch.perform();
                hub = self.hold();
                outcomes
            }
            Err(error) => Err(error),
        };
        match outcomes {
            Ok(outcomes) => {
                outcomes.hand_to(hub.replica.store_mut());
                Ok((hub, true))
            }
            Err(error) => {
                // The hub stays locked, so that no thread touches the store while the process ends.
                mem::forget(hub);
                Err(DaemonError::Device(error))
            }
        }
    }
}

impl DataThread<'_> {
    fn run(mut self) -> Result<(), DaemonError> {
        loop {
            let answered_all = self.answer()?;
            let deadline = self.tend()?.min(if answered_all { self.review_at() } else { Time::ZERO });
            let (now, mail) = self.turns.next(&mut self.links, deadline)?;
            if let Some(reading) = self.gauge.turn(now) {
                self.review(now, reading);
            }
            for mail in mail {
                match mail {
                    DataMail::Link(accepted) => self.links.adopt(*accepted),
                    DataMail::Input(input) => self.inputs.push(input),
                    DataMail::Scrub { start, answer } => _ = answer.send(self.common.hold().scrub(start)),
                }
            }
            while let Some(event) = self.links.poll() {
                self.hear(event);
            }
        }
    }

    fn hear(&mut self, event: LinkEvent) {
        match event {
            LinkEvent::Request { link, from, frame } => match Request::decode(frame) {
                Ok(request) => {
                    self.inputs.push(ToReplica::Request(Caller { link: link.0, peer: from }, request))
                }
                Err(error) => self.links.expel(from, &error),
            },
            LinkEvent::Reply { from, frame } => match Reply::decode(frame) {
                Ok(reply) => self.inputs.push(ToReplica::Reply(from, reply)),
                Err(error) => self.links.expel(Peer::Node(from), &error),
            },
            LinkEvent::Down(node) => self.inputs.push(ToReplica::Disconnected(node)),
            LinkEvent::Lost { .. } => {}
        }
    }

    /// Takes the inputs through the replica and the device, and sends the replies. Says whether that was all.
    fn answer(&mut self) -> Result<bool, DaemonError> {
        let (mut hub, mut rounds) = (self.common.hold(), 0);
        hub.run(self.me, self.inputs.drain(..));
        while rounds < ROUNDS {
            let performed;
            (hub, performed) = self.common.step(hub, Driver::drive)?;
            if !performed && !hub.replica.machine().store().has_done() {
                break;
            }
            hub.run(self.me, None);
            rounds += 1;
        }
        hub.collect(self.me, &mut self.posts);
        drop(hub);
        self.deliver();
        self.links.flush();
        Ok(rounds < ROUNDS)
    }

    /// Does a slice of background work, and returns until when the thread may sleep.
    fn tend(&mut self) -> Result<Time, DaemonError> {
        let mut hub = self.common.hold();
        let (mut slice, mut performed) = (hub.driver.slice(), true);
        while performed {
            (hub, performed) =
                self.common.step(hub, |driver, store| driver.drive_background(store, &mut slice))?;
        }
        if !slice.is_spent() {
            return Ok(if hub.replica.machine().store().has_done() {
                Time::ZERO
            } else {
                hub.deadline(self.me)
            });
        }
        drop(hub);
        // A reply may have woken a thread of this machine on this very processor, in the belief that this one
        // is about to sleep. It would wait there for the whole checkpoint, or for milliseconds.
        thread::yield_now();
        Ok(Time::ZERO)
    }

    fn deliver(&mut self) {
        for post in self.posts.drain(..) {
            match post {
                Post::Reply(link, reply) => self.links.reply(link, |head| reply.encode(head)),
                Post::Request(to, request) => self.links.send(to, |head| request.encode(head)),
                Post::TakeOver(link) => self.links.take_over(link),
            }
        }
    }

    /// A further thread must wake to give its links back, even if they have fallen silent.
    fn review_at(&self) -> Time {
        if self.me != FIRST && self.links.accepted().next().is_some() {
            self.gauge.deadline()
        } else {
            Time::NEVER
        }
    }

    /// Gives links to another thread, if the load calls for that.
    fn review(&mut self, now: Time, reading: Reading) {
        let mut hub = self.common.hold();
        hub.collect(self.me, &mut self.posts);
        self.deliver();
        hub.lent.retain(|&link, owner| *owner != self.me || self.links.has(link));
        let cores = || thread::available_parallelism().map_or(1, usize::from);
        let (to, links): (_, Vec<_>) = match hub.loads.advise(now, self.me, reading, cores) {
            Advice::Stay => return,
            Advice::Watch => return drop(self.links.take_traffic()),
            Advice::Split(to) => (to, lighter_half(self.links.take_traffic()).collect()),
            Advice::Join(to) => (to, self.links.accepted().collect()),
        };
        if links.is_empty() {
            return;
        }
        if let Err(error) = self.common.ensure_started(to) {
            return warn!("cannot start another data thread: {error}");
        }
        debug!(?reading, links = links.len(), "data thread {} gives links to thread {to}", self.me);
        for link in links.into_iter().filter_map(|link| self.links.release(link)) {
            hub.pass_on(self.me, link, to);
        }
    }
}
