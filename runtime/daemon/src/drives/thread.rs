//! The loop of a drive's thread, which owns the drive's links, replica and store.
//!
//! A turn reads every link that is ready, has the device do what that asks for, and writes each link once.
//! The busier the drive, the more each turn holds, and so the fewer syncs and system calls each operation costs.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::Duration;

use mio::Token;
use paddock_client::Environment;
use paddock_device::Driver;
use paddock_event_loop::{EventLoop, Subscription};
use paddock_membership::Session;
use paddock_net::{Lane, LinkEvent, LinkId, Links, Urgency};
use paddock_page_store::Store;
use paddock_process::{ReplicaEffect, ReplicaTask, ToReplica, Unsent};
use paddock_replica::{Caller, Need, Tuning};
use paddock_store_api::BlockStore;
use paddock_types::{DriveId, Peer, Time, Watermark};
use paddock_wire::{Reply, ReplyBody, Request, RequestBody};

use super::Drives;
use super::core_waits::CoreWaits;
use super::drive::{DriveInput, OpenDrive};
use super::polling::Polling;
use crate::displacement::THAW_INTERVAL;
use crate::notes::StoreNote;
use crate::{DaemonError, Handle};

const DEVICE: Token = Token(1);
/// Completed device operations can lead to further ones. After this many rounds of that, the links are served again.
const MAX_DEVICE_ROUNDS: usize = 8;
/// Nor do replies wait for further rounds once they have this much data. Their gateway can work on them meanwhile.
const MAX_UNSENT_BYTES: usize = 128 << 10;
/// So many links outlast their resyncs. In a small cluster the next resync has the same sources, and in a large one it has others.
const KEPT_LINKS: usize = 8;
/// After so many new links, the replica is told which have closed.
const LINKS_PER_REVIEW: u64 = 256;

/// A store that has been recovered, and what else its thread needs.
pub(super) struct Parts {
    pub(super) driver: Driver,
    pub(super) store: Store,
    pub(super) event_loop: EventLoop<DriveInput>,
    pub(super) note: StoreNote,
}

pub(super) struct DriveThread {
    handle: Handle,
    drives: Arc<Drives>,
    open: Arc<OpenDrive>,
    event_loop: EventLoop<DriveInput>,
    /// Dropped before the driver, which waits for the device. So peers learn of a failure at once.
    links: Links,
    links_accepted: u64,
    views: Subscription,
    replica: ReplicaTask<Store>,
    driver: Driver,
    note: StoreNote,
    /// How far the store had come when its file was last seen in its place.
    seen_in_place: Watermark,
    polling: Polling,
    core_waits: CoreWaits,
    inputs: Vec<ToReplica>,
    unsent: Unsent<Outgoing>,
    sendable: Vec<Outgoing>,
}

enum Outgoing {
    Reply(LinkId, Reply),
    Request(DriveId, Urgency, Request),
}

impl DriveThread {
    pub(super) fn new(
        handle: Handle,
        drives: Arc<Drives>,
        id: DriveId,
        open: Arc<OpenDrive>,
        Parts { driver, mut store, event_loop, note }: Parts,
    ) -> Result<Self, DaemonError> {
        driver.register(event_loop.registry(), DEVICE)?;
        driver.register_alarm(event_loop.registry(), DEVICE)?;
        let links = Links::new(handle.0.plane.endpoint.clone(), Lane::Data, event_loop.registry())?;
        store.set_memory(drives.memory_for_one_store());
        let (noted, opening) = (note.read(store.watermark().store), Session(rand::random()));
        let seen_in_place = store.watermark();
        let mut replica =
            ReplicaTask::new(id, opening, store, handle.view(), handle.now(), Tuning::default());
        replica.set_note(noted);
        let thread = event_loop.handle();
        let views = handle.0.plane.views.subscribe(move || thread.mailbox.wake());
        let (inputs, unsent, sendable) = Default::default();
        let polling =
            Polling::new(Duration::from_micros(drives.host.config.poll_microseconds.unwrap_or(0).into()));
        Ok(Self {
            handle,
            drives,
            open,
            event_loop,
            links,
            links_accepted: 0,
            views,
            replica,
            driver,
            note,
            seen_in_place,
            polling,
            core_waits: CoreWaits::default(),
            inputs,
            unsent,
            sendable,
        })
    }

    /// Returns when the device fails, or the drive is told to stop.
    pub(super) fn run(&mut self) -> Result<(), DaemonError> {
        while !self.open.must_stop() {
            if self.drives.is_frozen() || self.open.is_frozen.load(Ordering::SeqCst) {
                thread::sleep(THAW_INTERVAL);
                continue;
            }
            let is_finished = self.serve()?;
            let deadline = self.run_background()?.min(if is_finished { Time::NEVER } else { Time::ZERO });
            let is_awaited = self.replica.machine().is_guest_waiting();
            let poll_until = self.polling.until(self.handle.now(), is_awaited);
            let (now, inputs) = self.event_loop.poll_then_wait(&mut self.links, poll_until, deadline)?;
            for input in inputs {
                self.handle_input(input);
            }
            while let Some(event) = self.links.poll() {
                self.handle_link_event(now, event);
            }
        }
        Ok(())
    }

    fn handle_input(&mut self, input: DriveInput) {
        match input {
            DriveInput::Link(accepted) => {
                self.links.add_accepted(*accepted);
                self.links_accepted += 1;
                if self.links_accepted.is_multiple_of(LINKS_PER_REVIEW) {
                    self.replica.retain_links(|link| self.links.is_open(LinkId(link)));
                }
            }
            DriveInput::Task(input) => self.inputs.push(input),
            DriveInput::Scrub { start, answer } => {
                // The answer shows the progress before a pass that this starts has done anything.
                let input = start.then_some(ToReplica::StartScrub);
                self.replica.handle(self.handle.now(), self.drives.lease(), self.views.changed(), input);
                _ = answer.send(self.replica.machine().scrub_progress());
            }
            DriveInput::Count(mut counter, answer) => {
                counter.advance(self.replica.store_mut());
                _ = answer.send(counter);
            }
            DriveInput::ReviewMemory => {
                self.replica.store_mut().set_memory(self.drives.memory_for_one_store())
            }
        }
    }

    fn handle_link_event(&mut self, now: Time, event: LinkEvent) {
        match event {
            LinkEvent::Request { link, from, frame, .. } => match Request::decode(frame) {
                Ok(request) => {
                    if matches!(request.body, RequestBody::Read { .. } | RequestBody::Write { .. }) {
                        self.polling.note_request(now, link);
                    }
                    self.inputs.push(ToReplica::Request(Caller { link: link.0, peer: from }, request))
                }
                Err(error) => self.links.disconnect(from, &error),
            },
            LinkEvent::DriveReply { from, frame } => match Reply::decode(frame) {
                Ok(reply) => self.inputs.push(ToReplica::Reply(from, reply)),
                Err(error) => self.links.disconnect(Peer::Node(from.host()), &error),
            },
            LinkEvent::Down(drive) => self.inputs.push(ToReplica::Disconnected(drive)),
            LinkEvent::Reply { .. } | LinkEvent::Lost { .. } | LinkEvent::Reached(_) => {}
        }
    }

    /// Takes the inputs through the replica and the device, and sends the replies. Returns false if work remains.
    fn serve(&mut self) -> Result<bool, DaemonError> {
        let (mut rounds, mut unsent_bytes, mut is_finished) = (0, self.run_replica(), false);
        while rounds < MAX_DEVICE_ROUNDS && unsent_bytes < MAX_UNSENT_BYTES {
            let store = self.replica.store_mut();
            let has_performed = self.driver.drive(store).map_err(DaemonError::Device)?;
            // The drive may have been replaced while this thread hung, and its note is then its successor's.
            if self.open.must_stop() {
                return Ok(false);
            }
            if !has_performed && !store.has_done() {
                is_finished = true;
                break;
            }
            unsent_bytes += self.run_replica();
            rounds += 1;
        }
        if !self.await_place()? {
            return Ok(false);
        }
        self.write_note();
        self.replica.release(&mut self.open.report(), &mut self.unsent, &mut self.sendable);
        for item in self.sendable.drain(..) {
            match item {
                Outgoing::Reply(link, reply) => self.links.reply(link, |head| reply.encode(head)),
                Outgoing::Request(to, urgency, request) => {
                    self.links.send_in_turn(to, urgency, |head| request.encode(head))
                }
            }
        }
        self.links.flush();
        Ok(is_finished)
    }

    /// Holds the replies back while their commits are in a file that the next start would not find. The supervisor looks
    /// only once a second, and then reports that. Returns false if the drive is to stop.
    fn await_place(&mut self) -> Result<bool, DaemonError> {
        let committed = self.replica.store_mut().watermark();
        while committed != self.seen_in_place
            && self.driver.file().has_left_its_place().map_err(DaemonError::Device)?
        {
            thread::sleep(THAW_INTERVAL);
            if self.open.must_stop() {
                return Ok(false);
            }
        }
        self.seen_in_place = committed;
        Ok(true)
    }

    /// Gives the replica its inputs, and queues its outputs. Returns how much data the replies among those have.
    fn run_replica(&mut self) -> usize {
        let (now, mut data_bytes) = (self.handle.now(), 0);
        self.replica.handle(now, self.drives.lease(), self.views.changed(), self.inputs.drain(..));
        while let Some(effect) = self.replica.poll(now) {
            match effect {
                ReplicaEffect::Reply { link, reply } => {
                    if let ReplyBody::Blocks(blocks) = &reply.body {
                        data_bytes += blocks.data.len();
                    }
                    self.unsent.push(Outgoing::Reply(LinkId(link), reply))
                }
                ReplicaEffect::Request { to, need, request } => {
                    self.inputs.extend(self.core_waits.read(now).map(ToReplica::WaitedForCore));
                    self.unsent.push(Outgoing::Request(to, urgency_of(need), request))
                }
                ReplicaEffect::LinksIdle => self.links.close_all_but(KEPT_LINKS),
                ReplicaEffect::ToLiveness(input) => self.handle.0.plane.tell_liveness(input),
                ReplicaEffect::Closed => {
                    self.write_note();
                    self.open.closed.notify_one();
                }
                ReplicaEffect::ToControl(request) => {
                    // A report that a slot is rebuilt or verified vouches for commits, as a reply does.
                    self.write_note();
                    self.handle.0.plane.request(request);
                }
            }
        }
        data_bytes
    }

    fn write_note(&mut self) {
        self.note.write(self.replica.machine().note());
    }

    /// Does a slice of background work, and returns until when the thread may sleep.
    fn run_background(&mut self) -> Result<Time, DaemonError> {
        let store = self.replica.store_mut();
        if !self.driver.drive_background(store).map_err(DaemonError::Device)? {
            let has_more = store.has_done() || self.driver.has_finished();
            return Ok(if has_more { Time::ZERO } else { self.replica.deadline() });
        }
        // A reply may have woken another thread of this machine, which the kernel queued on this processor in the belief
        // that this thread was about to sleep. Without a yield it would wait for the whole checkpoint.
        thread::yield_now();
        Ok(Time::ZERO)
    }
}

fn urgency_of(need: Need) -> Urgency {
    match need {
        Need::Guest => Urgency::Now,
        Need::Quorum => Urgency::Soon,
        Need::Background => Urgency::Background,
    }
}
