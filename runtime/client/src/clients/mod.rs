//! A worker's clients, from their arrival to their removal, and whose turn is next.

mod announcements;
mod endings;
mod succession;

use std::collections::BTreeSet;
use std::mem;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use mio::event::Event;
use mio::{Registry, Token};
use paddock_figures::{Activity, Named};
use paddock_gateway::{Arrival, ClientId, Gateway};
use paddock_membership::Uptime;
use paddock_types::{Generation, Position};
use slab::Slab;

pub(crate) use self::succession::{InheritedClient, Saved, Step};
use crate::context::{ClientUsage, WorkerResources};
use crate::frontend::primary_token;
use crate::open_disks::OpenDisks;
use crate::run_queue::RunQueue;
use crate::stats::WorkerStats;
use crate::{
    ClientContext, Data, Disconnect, Ending, Environment, Export, Frontend, Guest, IoError, Key, OpenError,
    Outcome, PendingClient, ReadBarrier, ReceiveStatus, Time, keys,
};

/// Well above the number of connections that any client opens, and far below the limit on open files.
const MAX_CLIENTS_PER_DISK: usize = 64;
/// For clients that have closed, and whose requests wait for a slot. Each reset of an NVMe controller can add one, up to
/// the depth of its queue.
const MAX_CLOSED_CLIENTS_PER_DISK: usize = 1024;
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// How long a superseded connection is kept for the answers to its earlier requests. It takes no new ones, so
/// one that waits for a stalled slot would hold up those for every other.
const SUPERSEDED_TIMEOUT: Duration = Duration::from_millis(250);
/// How long a dismissed client has to read its last replies. A gateway that stops must also detach the disk within
/// three seconds.
const LAST_REPLIES_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a refusal waits for a view that is known to be current. Without a quorum none comes.
const RECHECK_TIMEOUT: Duration = Duration::from_secs(10);
/// A client's end takes about as long as ten requests. When thousands end at once, the others are served in between.
const ENDS_PER_TURN: usize = 16;
const POLL_INTERVAL: Duration = Duration::from_millis(1);

pub(crate) struct Clients {
    /// A client's key is also its primary token.
    clients: Slab<Client>,
    disks: OpenDisks,
    /// How many clients there have ever been. It makes each [`ClientId`] unique.
    arrivals: u64,
    resources: WorkerResources,
    to_receive: RunQueue,
    /// The clients that will send nothing more, until they get their turn in `to_receive`.
    ending: RunQueue,
    to_send: RunQueue,
    /// When to hang up on a dismissed client at the latest.
    to_hang_up: BTreeSet<(Time, ClientId)>,
    /// False if every client in `to_receive` was deferred and no capacity has come back since, so that the
    /// worker sleeps instead of spinning on them.
    may_receive: bool,
    /// A client in `to_receive` waits for something that raises no event.
    must_poll: bool,
    stopping: bool,
    /// The step of a succession that is under way.
    step: Option<Step>,
    is_step_due: bool,
    /// The connections have been saved, so no byte of them may be read or written.
    stands_still: bool,
    reconnect_on_growth: bool,
}

struct Client {
    stage: Stage,
    shown: Key,
    arrival: Arrival,
    usage: ClientUsage,
    /// The disk's size, as the client was last told it.
    size: u64,
    /// Its protocol could not tell it that size.
    has_missed_growth: bool,
    /// As it was admitted. A read-only token makes it so on a disk that others can write.
    is_read_only: bool,
    /// The disk's latest seal and drain, as of the last view.
    outside_reads: Option<(Generation, Option<Position>)>,
    /// No further request is received, and the worker hangs up once those in flight have been answered.
    is_dismissed: bool,
    /// Set at a refusal that an old view may have caused, with the time of that.
    recheck: Option<(ReadBarrier, Instant)>,
    /// Set while a connection of the predecessor waits to be admitted. See [`InheritedClient::outcome`].
    inherited: Option<mpsc::Sender<()>>,
}

enum Stage {
    Opening(Box<dyn PendingClient>),
    Open(Box<dyn Frontend>),
    /// The client is kept until its I/O has finished, because that I/O still takes memory.
    Disconnected(Ending),
}

impl Clients {
    pub(crate) fn new(registry: Registry, reconnect_on_growth: bool, stats: Arc<WorkerStats>) -> Self {
        Self {
            clients: Slab::new(),
            disks: OpenDisks::default(),
            arrivals: 0,
            resources: WorkerResources::new(registry, stats),
            to_receive: RunQueue::default(),
            ending: RunQueue::default(),
            to_send: RunQueue::default(),
            to_hang_up: BTreeSet::new(),
            may_receive: false,
            must_poll: false,
            stopping: false,
            step: None,
            is_step_due: false,
            stands_still: false,
            reconnect_on_growth,
        }
    }

    pub(crate) fn have_stopped(&self) -> bool {
        self.stopping && self.clients.is_empty()
    }

    /// When the next turn must begin, unless an event comes first.
    pub(crate) fn deadline(&self, now: Time) -> Time {
        if self.stands_still {
            return Time::NEVER;
        }
        if !self.to_send.is_empty()
            || !self.ending.is_empty()
            || (self.may_receive && !self.to_receive.is_empty())
        {
            return now;
        }
        let hang_up_at = self.to_hang_up.first().map_or(Time::NEVER, |&(due, _)| due);
        if self.must_poll {
            hang_up_at.min(now + POLL_INTERVAL)
        } else if self.resources.budget.is_exhausted() || self.short_of_memory().next().is_some() {
            hang_up_at.min(now + STALL_CHECK_INTERVAL)
        } else {
            hang_up_at
        }
    }

    /// Asks the core to open a disk for a new client. The answer comes to [`opened`](Self::opened).
    pub(crate) fn open(
        &mut self,
        now: Time,
        core: &mut Gateway,
        name: String,
        shown: Key,
        mut pending: Box<dyn PendingClient>,
    ) {
        self.disconnect_dead_clients(now, core, &name);
        self.test_earlier_connections(now, core, &name, shown, pending.address());
        core.note_fates(now, &name, keys::fate_of);
        let key = self.clients.vacant_key();
        let others = self.disks.clients_of(&name);
        let closed = others.iter().filter(|&&it| {
            matches!(self.clients[it].stage, Stage::Disconnected(Ending::Closed | Ending::Broken))
        });
        if others.len() - closed.take(MAX_CLOSED_CLIENTS_PER_DISK).count() >= MAX_CLIENTS_PER_DISK {
            tracing::warn!(disk = name, "hung up on a client: the disk has {MAX_CLIENTS_PER_DISK} already");
            return;
        }
        let Ok(guest) = pending.peer().map(Guest::of) else { return };
        if self.stopping || pending.register(&self.resources.registry, Token(key)).is_err() {
            return;
        }
        let started = shown.process().map(|it| Uptime { boot: it.boot, ticks: it.started });
        let runs_guest = pending.is_hypervisor() && shown.process().is_some_and(|it| !keys::is_tool(it));
        let arrival = Arrival {
            is_loading: guest.incoming().is_some(),
            runs_guest,
            started,
            address: pending.address(),
            kernel_boot: keys::machine_boot().filter(|_| pending.is_kernel()),
        };
        let base = pending.base().map(str::to_owned);
        let id = self.add(core, name.clone(), shown, arrival, guest, pending);
        core.open(now, id, &name, shown, base.as_deref(), arrival);
    }

    fn add(
        &mut self,
        core: &Gateway,
        name: String,
        shown: Key,
        arrival: Arrival,
        guest: Arc<Guest>,
        pending: Box<dyn PendingClient>,
    ) -> ClientId {
        let key = self.clients.vacant_key();
        self.arrivals += 1;
        let id = ClientId((self.arrivals << u32::BITS) | key as u64);
        // The client may be admitted in this very view, and must then be told of a read that the next one shows.
        let outside_reads = announcements::outside_reads(core.view(), &name);
        self.clients.insert(Client {
            shown,
            arrival,
            stage: Stage::Opening(pending),
            usage: ClientUsage::new(id, self.disks.add_client(name, key), guest),
            size: u64::MAX,
            has_missed_growth: false,
            is_read_only: false,
            outside_reads,
            is_dismissed: false,
            recheck: None,
            inherited: None,
        });
        id
    }

    /// A connection that has ended must not count towards the disk's limit on clients, nor make the core think
    /// that its client is still connected.
    fn disconnect_dead_clients(&mut self, now: Time, core: &mut Gateway, name: &str) {
        for key in self.disks.clients_of(name).to_vec() {
            if matches!(&self.clients[key].stage, Stage::Open(frontend) if frontend.has_hung_up()) {
                self.disconnect(now, core, key, &Disconnect::Left);
            }
            // The requests that a killed VM has left must not keep the next from its disk.
            if let Some(
                client @ Client {
                    stage: Stage::Disconnected(Ending::Closed | Ending::Lost | Ending::Broken),
                    ..
                },
            ) = self.clients.get_mut(key)
                && client.has_ended()
            {
                client.stage = Stage::Disconnected(Ending::Closed);
                core.begin_closing(now, client.usage.id);
            }
        }
    }

    /// Ends the attachments of the export's clients that have ended, and hangs up on any socket that they have left
    /// without a token or a name.
    pub(crate) fn review_fates(&mut self, now: Time, core: &mut Gateway, name: &str) {
        for key in self.disks.clients_of(name).to_vec() {
            let client = &self.clients[key];
            if matches!(&client.stage, Stage::Open(it) if !it.has_hung_up())
                && !client.shown.may_be_remote()
                && client.has_ended()
            {
                self.disconnect(now, core, key, &Disconnect::Orphaned);
            }
        }
        core.note_fates(now, name, keys::fate_of);
    }

    /// Asks the core again, and returns true, if it may have refused the client only because its view is old. The core
    /// rules that out by itself where it can probe the disk's owner.
    pub(crate) fn ask_again(
        &mut self,
        now: Time,
        core: &mut Gateway,
        environment: &Arc<dyn Environment>,
        id: ClientId,
        error: &OpenError,
    ) -> bool {
        let Some(client) = self.clients.get_mut(key_of(id)).filter(|it| it.usage.id == id) else {
            return false;
        };
        let Stage::Opening(pending) = &client.stage else { return false };
        let name = &self.disks.by_key[client.usage.disk].name;
        if !error.may_come_of_an_old_view() || client.inherited.is_some() {
            return false;
        }
        let (barrier, refused_at) =
            client.recheck.get_or_insert_with(|| (ReadBarrier::new(environment.clone()), Instant::now()));
        let is_doubtful = !barrier.has_passed(*refused_at) && refused_at.elapsed() < RECHECK_TIMEOUT;
        if is_doubtful {
            core.close(now, id, Ending::Lost);
            core.open(now, id, name, client.shown, pending.base(), client.arrival);
        }
        is_doubtful
    }

    /// Takes the core's answer to [`open`](Self::open).
    pub(crate) fn opened(
        &mut self,
        now: Time,
        core: &mut Gateway,
        id: ClientId,
        result: Result<Export, OpenError>,
    ) {
        let key = key_of(id);
        let Some(client) = self.clients.get_mut(key).filter(|client| client.usage.id == id) else { return };
        let Stage::Opening(mut pending) = mem::replace(&mut client.stage, Stage::Disconnected(Ending::Lost))
        else {
            panic!("a client was opened twice")
        };
        let name = &self.disks.by_key[client.usage.disk].name;
        if let Some(generation) = core.changes_since(id) {
            pending.show_changes_since(generation);
        }
        match result {
            Ok(export) => match pending.accept(name, export) {
                Ok(frontend) => {
                    if frontend.takes_pieces() {
                        core.send_pieces_to(id);
                    }
                    client.stage = Stage::Open(frontend);
                    client.is_read_only = export.read_only;
                    if !self.finish_inheriting(now, core, key, export) {
                        self.clients[key].size = export.size;
                    }
                    self.schedule_receive(key);
                }
                Err(reason) => {
                    // If the fault is the gateway's, this may be a guest that has the disk and will try again.
                    if matches!(reason, Disconnect::Left) {
                        client.stage = Stage::Disconnected(Ending::Closed);
                    }
                    self.disconnect(now, core, key, &reason);
                }
            },
            Err(error) => {
                if matches!(error, OpenError::HostBarred { .. } | OpenError::Revoked { .. }) {
                    tracing::warn!(disk = name, "refused a client: {error}");
                } else {
                    tracing::info!(disk = name, "refused a client: {error}");
                }
                pending.refuse(&self.resources.registry, &error);
                self.remove_if_finished(now, core, key);
            }
        }
    }

    pub(crate) fn on_event(&mut self, now: Time, core: &mut Gateway, event: &Event) {
        let key = primary_token(event.token()).0;
        match self.clients.get_mut(key).map(|client| &mut client.stage) {
            Some(Stage::Open(frontend)) => {
                frontend.on_event(event);
                if event.is_read_closed() {
                    self.note_end_of_input(core, key, event.is_write_closed());
                    self.ending.push(key);
                } else {
                    self.schedule_receive(key);
                }
            }
            Some(Stage::Opening(pending)) if pending.has_hung_up() => {
                self.disconnect(now, core, key, &Disconnect::Left)
            }
            Some(Stage::Opening(pending)) => {
                pending.on_event(event);
                if event.is_read_closed() {
                    core.note_hang_up(self.clients[key].usage.id);
                }
            }
            Some(Stage::Disconnected(_)) | None => {}
        }
    }

    /// Calls [`Frontend::receive`] once for each client that may have requests.
    pub(crate) fn receive(&mut self, now: Time, core: &mut Gateway) {
        if self.stands_still {
            return;
        }
        (self.may_receive, self.must_poll) = (false, false);
        self.resources.budget.begin_turn();
        for key in std::iter::from_fn(|| self.ending.pop()).take(ENDS_PER_TURN) {
            self.to_receive.push(key);
        }
        // The first client in the queue gets whatever capacity its disk has left. Without rotation it would
        // starve the disk's other clients.
        self.to_receive.rotate();
        for _ in 0..self.to_receive.len() {
            let key = self.to_receive.pop().expect("serving a client takes no other out of the queue");
            let is_dismissed = self.clients[key].is_dismissed;
            let (Stage::Open(frontend), mut context) = self.context(now, core, key) else { continue };
            let status = if is_dismissed { Ok(ReceiveStatus::Idle) } else { frontend.receive(&mut context) };
            match status {
                Ok(ReceiveStatus::Idle) => {}
                Ok(ReceiveStatus::More) => self.schedule_receive(key),
                Ok(ReceiveStatus::Deferred) => self.to_receive.push(key),
                Ok(ReceiveStatus::Soon) => {
                    self.must_poll = true;
                    self.to_receive.push(key);
                }
                Err(reason) => {
                    self.disconnect(now, core, key, &reason);
                    continue;
                }
            }
            self.to_send.push(key);
        }
        self.may_receive |= self.resources.budget.has_hit_quota();
        self.must_poll |= std::mem::take(&mut self.resources.must_poll);
    }

    pub(crate) fn put_piece(&mut self, ticket: u64, at: u32, data: &Data) {
        let ticket = ticket.try_into().expect("a ticket is a key");
        let key = key_of(self.resources.client_of(ticket));
        if let Stage::Open(frontend) = &mut self.clients[key].stage {
            frontend.put_piece(self.resources.tag_of(ticket), at, data);
        }
    }

    /// Takes the core's answer to one I/O.
    pub(crate) fn done(
        &mut self,
        now: Time,
        core: &mut Gateway,
        ticket: u64,
        result: Result<Outcome, IoError>,
    ) {
        let ticket = ticket.try_into().expect("a ticket is a key");
        let key = key_of(self.resources.client_of(ticket));
        self.may_receive = true;
        let (stage, mut context) = self.context(now, core, key);
        let tag = context.finish(ticket, result.is_ok());
        let Stage::Open(frontend) = stage else { return self.remove_if_finished(now, core, key) };
        if let Some(next) = frontend.complete(tag, result) {
            context.submit(tag, next);
            if self.stopping || self.step.is_some() {
                core.hurry(now, self.clients[key].usage.id);
            }
        }
        self.to_send.push(key);
    }

    /// Hangs up on a client whose request the core has not started, once its earlier ones have been answered
    /// or have had their time. A client that is still there reconnects, and sends what is unanswered again.
    pub(crate) fn superseded(&mut self, now: Time, core: &mut Gateway, ticket: u64) {
        let ticket = ticket.try_into().expect("a ticket is a key");
        let key = key_of(self.resources.client_of(ticket));
        self.context(now, core, key).1.withdraw(ticket);
        let client = &mut self.clients[key];
        if !mem::replace(&mut client.is_dismissed, true) {
            self.to_hang_up.insert((now + SUPERSEDED_TIMEOUT, client.usage.id));
            tracing::info!(
                disk = self.disks.by_key[client.usage.disk].name,
                "hanging up on a connection that writes where another has been at work since it was opened, \
                 or whose write a snapshot has overtaken, or that was closed with a read stalled"
            );
        }
        self.to_send.push(key);
        self.remove_if_finished(now, core, key);
    }

    /// Calls [`Frontend::send`] once for each client that may have replies.
    pub(crate) fn send(&mut self, now: Time, core: &mut Gateway) {
        if self.stands_still {
            return;
        }
        let held_before = self.resources.budget.held_bytes();
        for _ in 0..self.to_send.len() {
            let key = self.to_send.pop().expect("serving a client takes no other out of the queue");
            let is_dismissed = self.clients[key].is_dismissed;
            let (Stage::Open(frontend), mut context) = self.context(now, core, key) else { continue };
            match frontend.send(&mut context) {
                Ok(false) if is_dismissed && context.usage.is_idle() => {
                    if frontend.is_congested() {
                        // The earliest of a client's times counts.
                        let id = context.usage.id;
                        self.to_hang_up.insert((now + LAST_REPLIES_TIMEOUT, id));
                    } else {
                        self.disconnect(now, core, key, &Disconnect::Left);
                    }
                }
                Ok(true) => self.to_send.push(key),
                Ok(false) => {}
                Err(reason) => self.disconnect(now, core, key, &reason),
            }
        }
        self.disconnect_overdue_clients(now, core);
        for key in self.stalled_in_the_way(now) {
            self.disconnect(now, core, key, &Disconnect::Stalled);
        }
        let held_bytes = self.resources.budget.held_bytes();
        self.may_receive |= held_bytes < held_before;
        self.resources.stats.set_gauges(self.clients.len(), self.disks.by_key.len(), held_bytes);
    }

    /// Takes no more requests, and hangs up on each client once its I/O has been answered.
    pub(crate) fn stop(&mut self, now: Time, core: &mut Gateway) {
        self.stopping = true;
        core.prepare_to_stop();
        for key in self.clients.iter().map(|(key, _)| key).collect::<Vec<_>>() {
            self.dismiss(now, core, key);
        }
    }

    /// What each open disk has done since the last call.
    pub(crate) fn take_activity(&mut self, now: Time, core: &mut Gateway) -> Vec<(Named, Activity)> {
        let mut oldest = vec![now; self.disks.by_key.capacity()];
        for (client, started) in self.resources.requests() {
            let oldest = &mut oldest[self.clients[key_of(client)].usage.disk];
            *oldest = started.min(*oldest);
        }
        self.disks.take_activity(now, core, &oldest)
    }

    /// Whether the next traffic window has something to count.
    pub(crate) fn has_activity(&self) -> bool {
        self.requests() > 0 || self.disks.has_closed()
    }

    /// How many requests are in flight.
    pub(crate) fn requests(&self) -> usize {
        self.resources.requests().len()
    }

    pub(crate) fn held_bytes(&self) -> usize {
        self.resources.budget.held_bytes()
    }

    pub(crate) fn poll_until(&self) -> Time {
        self.resources.poll_until
    }

    fn schedule_receive(&mut self, key: usize) {
        self.to_receive.push(key);
        self.may_receive = true;
    }

    fn context<'a>(
        &'a mut self,
        now: Time,
        core: &'a mut Gateway,
        key: usize,
    ) -> (&'a mut Stage, ClientContext<'a>) {
        let Client { stage, usage, .. } = &mut self.clients[key];
        let disk = &mut self.disks.by_key[usage.disk];
        (stage, ClientContext { now, core, worker: &mut self.resources, disk, usage })
    }
}

/// The lower half of an id is the client's key, which is reused. The upper half counts arrivals, and is not.
#[expect(clippy::cast_possible_truncation, reason = "that takes the lower half")]
fn key_of(id: ClientId) -> usize {
    id.0 as u32 as usize
}
