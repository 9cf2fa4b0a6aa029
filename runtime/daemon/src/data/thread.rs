//! One data thread's loop.
//!
//! A turn reads every link that is ready, has the device do what that asks for, and writes each link once.
//! The busier the node, the more each turn holds, and so the fewer syncs and system calls each operation costs.

use std::sync::{Arc, Mutex, MutexGuard};
use std::{io, mem, thread};

use paddock_device::{Batch, Driver};
use paddock_event_loop::EventLoop;
use paddock_net::{Lane, LinkEvent, Links};
use paddock_page_store::Store;
use paddock_process::ToReplica;
use paddock_replica::Caller;
use paddock_store_api::BlockStore;
use paddock_types::{Peer, Time};
use paddock_wire::{Reply, Request};
use tracing::{debug, warn};

use super::load::{Decision, LoadMeter, LoadSample, lighter_half};
use super::shared_replica::{Outgoing, SharedReplica};
use crate::shared::{DataInput, DataPath, FIRST_THREAD};
use crate::shutdown::Spawner;
use crate::{DaemonError, Handle};

/// Completed device operations can lead to further ones. After this many rounds of that, the links are served again.
const MAX_DEVICE_ROUNDS: usize = 8;

/// What every data thread is started with.
pub(super) struct DataContext {
    pub(super) handle: Handle,
    pub(super) data: Arc<DataPath>,
    pub(super) shared: Mutex<SharedReplica>,
    pub(super) spawner: Spawner,
}

struct DataThread<'a> {
    me: usize,
    context: &'a Arc<DataContext>,
    event_loop: EventLoop<DataInput>,
    links: Links,
    meter: LoadMeter,
    inputs: Vec<ToReplica>,
    outgoing: Vec<Outgoing>,
}

type Locked<'a> = MutexGuard<'a, SharedReplica>;

impl DataContext {
    /// Starts data thread number `me`. A data thread never ends, because io_uring would cancel the operations that it has
    /// submitted. One without links just sleeps.
    pub(super) fn start(
        self: &Arc<Self>,
        me: usize,
        event_loop: EventLoop<DataInput>,
    ) -> Result<(), DaemonError> {
        let links = Links::new(self.handle.0.plane.endpoint.clone(), Lane::Data, event_loop.registry())?;
        let (context, thread) = (Arc::clone(self), event_loop.handle());
        self.spawner.spawn("data", move || {
            let (meter, inputs, outgoing) = Default::default();
            DataThread { me, context: &context, event_loop, links, meter, inputs, outgoing }.run()
        })?;
        self.data.add_thread(me, thread);
        Ok(())
    }

    /// The caller must have the replica locked, or two threads could start the same one.
    fn ensure_started(self: &Arc<Self>, thread: usize) -> Result<(), DaemonError> {
        if self.data.has_thread(thread) {
            Ok(())
        } else {
            self.start(thread, EventLoop::new(self.handle.clock())?)
        }
    }

    fn lock(&self) -> Locked<'_> {
        self.shared.lock().expect("a panic ends the process")
    }

    /// Performs one batch of device operations, if `ask` yields one, and says whether it did. The replica is unlocked
    /// meanwhile, so that other threads can go on using it.
    fn step<'a>(
        &'a self,
        mut shared: Locked<'a>,
        ask: impl FnOnce(&mut Driver, &mut Store) -> io::Result<Option<Batch>>,
    ) -> Result<(Locked<'a>, bool), DaemonError> {
        let SharedReplica { driver, replica, .. } = &mut *shared;
        let outcomes = match ask(driver, replica.store_mut()) {
            Ok(None) => return Ok((shared, false)),
            Ok(Some(batch)) => {
                drop(shared);
                let outcomes = batch.perform();
                shared = self.lock();
                outcomes
            }
            Err(error) => Err(error),
        };
        match outcomes {
            Ok(outcomes) => {
                outcomes.hand_to(shared.replica.store_mut());
                Ok((shared, true))
            }
            Err(error) => {
                // The lock is never released, so that no thread touches the store while the process ends.
                mem::forget(shared);
                Err(DaemonError::Device(error))
            }
        }
    }
}

impl DataThread<'_> {
    fn run(mut self) -> Result<(), DaemonError> {
        loop {
            self.context.data.wait_while_frozen();
            let is_finished = self.serve()?;
            let deadline =
                self.run_background()?.min(if is_finished { self.rebalance_at() } else { Time::ZERO });
            let (now, inputs) = self.event_loop.wait(&mut self.links, deadline)?;
            if let Some(sample) = self.meter.turn(now) {
                self.rebalance(now, sample);
            }
            for input in inputs {
                match input {
                    DataInput::Link(accepted) => self.links.add_accepted(*accepted),
                    DataInput::Task(input) => self.inputs.push(input),
                    DataInput::Scrub { start, answer } => _ = answer.send(self.context.lock().scrub(start)),
                }
            }
            while let Some(event) = self.links.poll() {
                self.handle_link_event(event);
            }
        }
    }

    fn handle_link_event(&mut self, event: LinkEvent) {
        match event {
            LinkEvent::Request { link, from, frame, .. } => match Request::decode(frame) {
                Ok(request) => {
                    self.inputs.push(ToReplica::Request(Caller { link: link.0, peer: from }, request))
                }
                Err(error) => self.links.disconnect(from, &error),
            },
            LinkEvent::Reply { from, frame, .. } => match Reply::decode(frame) {
                Ok(reply) => self.inputs.push(ToReplica::Reply(from, reply)),
                Err(error) => self.links.disconnect(Peer::Node(from), &error),
            },
            LinkEvent::Down(node) => self.inputs.push(ToReplica::Disconnected(node)),
            LinkEvent::Lost { .. } => {}
        }
    }

    /// Takes the inputs through the replica and the device, and sends the replies. Returns false if work remains.
    fn serve(&mut self) -> Result<bool, DaemonError> {
        let (mut shared, mut rounds) = (self.context.lock(), 0);
        shared.run(self.me, self.inputs.drain(..));
        while rounds < MAX_DEVICE_ROUNDS {
            let performed;
            (shared, performed) = self.context.step(shared, Driver::drive)?;
            if !performed && !shared.replica.machine().store().has_done() {
                break;
            }
            shared.run(self.me, None);
            rounds += 1;
        }
        shared.collect(self.me, &mut self.outgoing);
        drop(shared);
        self.send_outgoing();
        self.links.flush();
        Ok(rounds < MAX_DEVICE_ROUNDS)
    }

    /// Does a slice of background work, and returns until when the thread may sleep.
    fn run_background(&mut self) -> Result<Time, DaemonError> {
        let mut shared = self.context.lock();
        let (mut slice, mut performed) = (shared.driver.slice(), true);
        while performed {
            (shared, performed) =
                self.context.step(shared, |driver, store| driver.drive_background(store, &mut slice))?;
        }
        if !slice.is_spent() {
            return Ok(if shared.replica.machine().store().has_done() {
                Time::ZERO
            } else {
                shared.deadline(self.me)
            });
        }
        drop(shared);
        // A reply may have woken another thread of this machine, which the kernel queued on this processor in the belief
        // that this thread was about to sleep. Without a yield it would wait for the whole checkpoint.
        thread::yield_now();
        Ok(Time::ZERO)
    }

    fn send_outgoing(&mut self) {
        for item in self.outgoing.drain(..) {
            match item {
                Outgoing::Reply(link, reply) => self.links.reply(link, |head| reply.encode(head)),
                Outgoing::Request(to, request) => self.links.send(to, |head| request.encode(head)),
                Outgoing::TakeOver(link) => self.links.take_over(link),
            }
        }
    }

    /// A thread other than the first must wake to give its links back, even if they have fallen silent.
    fn rebalance_at(&self) -> Time {
        if self.me != FIRST_THREAD && self.links.accepted().next().is_some() {
            self.meter.deadline()
        } else {
            Time::NEVER
        }
    }

    /// Gives links to another thread, if the load calls for that.
    fn rebalance(&mut self, now: Time, sample: LoadSample) {
        let mut shared = self.context.lock();
        shared.collect(self.me, &mut self.outgoing);
        self.send_outgoing();
        shared.moved_links.retain(|&link, thread| *thread != self.me || self.links.has(link));
        let cores = || thread::available_parallelism().map_or(1, usize::from);
        let (to, links): (_, Vec<_>) = match shared.loads.decide(now, self.me, sample, cores) {
            Decision::Stay => return,
            Decision::MeasureLinks => {
                // Taking the counts resets them, so that a split goes by the traffic of the coming window.
                self.links.take_traffic();
                return;
            }
            Decision::Split(to) => (to, lighter_half(self.links.take_traffic()).collect()),
            Decision::Join(to) => (to, self.links.accepted().collect()),
        };
        if links.is_empty() {
            return;
        }
        if let Err(error) = self.context.ensure_started(to) {
            return warn!("cannot start another data thread: {error}");
        }
        debug!(?sample, links = links.len(), "data thread {} gives links to thread {to}", self.me);
        for link in links.into_iter().filter_map(|link| self.links.release(link)) {
            shared.move_link(self.me, link, to);
        }
    }
}
