//! A worker's clients: who has the next turn, what each may hold, and what becomes of one that is gone.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use mio::event::Event;
use mio::{Registry, Token};
use paddock_gateway::{ClientId, Ending, Export, Gateway, IoError, OpenError, Outcome};
use paddock_membership::State;
use paddock_types::Time;
use slab::Slab;

use super::desk::{Books, Desk, Work};
use super::front::{Appetite, Applicant, Front, Gone, Port, owner_of};
use super::identity;
use super::line::Line;
use super::open_disks::OpenDisks;
use super::stats::WorkerStats;
use super::window::Activity;

/// Well above the queues of any client, and far below the limit on open files.
const MAX_CLIENTS_PER_DISK: usize = 64;
/// A client may stall for as long as it likes, unless the worker has run out of memory.
const STALL_LIMIT: Duration = Duration::from_secs(5);
/// How long a new client waits for a neighbour that is being probed.
const PROBE_PATIENCE: Duration = Duration::from_secs(1);
const SHORTEST_NAP: Duration = Duration::from_millis(1);

pub(super) struct Clients {
    /// A client's key is its token.
    clients: Slab<Client>,
    disks: OpenDisks,
    arrivals: u64,
    work: Work,
    to_receive: Line,
    to_send: Line,
    /// Those that wait for a probe, and when to look again.
    napping: BTreeMap<usize, Time>,
    /// Otherwise all in `to_receive` were deferred, and no memory has come back since.
    may_receive: bool,
    stopping: bool,
    reconnect_on_growth: bool,
}

struct Client {
    stage: Stage,
    books: Books,
    /// It has had no turn yet.
    is_new: bool,
    /// What it was last told of its disk.
    size: u64,
    /// It is hung up on as soon as all that was taken from it has been answered.
    dismissed: bool,
    probing: Option<Probing>,
}

/// The doubt that a client on another host has yet to resolve.
struct Probing {
    raised_by: ClientId,
    withholding_since: Option<Time>,
}

enum Stage {
    Opening(Box<dyn Applicant>),
    Open(Box<dyn Front>),
    /// Hung up on. It stays on the books until its I/O has finished, because that still takes memory.
    Gone(Ending),
}

impl Clients {
    pub(super) fn new(registry: Registry, reconnect_on_growth: bool, stats: Arc<WorkerStats>) -> Self {
        Self {
            clients: Slab::new(),
            disks: OpenDisks::default(),
            arrivals: 0,
            work: Work::new(registry, stats),
            to_receive: Line::default(),
            to_send: Line::default(),
            napping: BTreeMap::new(),
            may_receive: false,
            stopping: false,
            reconnect_on_growth,
        }
    }

    pub(super) fn have_stopped(&self) -> bool {
        self.stopping && self.clients.is_empty()
    }

    /// When the loop must next run, unless an event comes first.
    pub(super) fn deadline(&self, now: Time) -> Time {
        if !self.to_send.is_empty() || (self.may_receive && !self.to_receive.is_empty()) {
            return now;
        }
        let eviction = if self.work.pool.is_exhausted() { now + STALL_LIMIT / 10 } else { Time::NEVER };
        self.napping.values().copied().fold(eviction, Time::min)
    }

    /// Tells clients that their disks have grown.
    pub(super) fn follow(&mut self, now: Time, core: &mut Gateway, state: &State) {
        let mut unaware = Vec::new();
        for (key, client) in &mut self.clients {
            let export = Export::of(state, &self.disks.by_key[client.books.disk].name);
            if let (Stage::Open(front), Some(export)) = (&mut client.stage, export)
                && export.size > client.size
            {
                client.size = export.size;
                unaware.extend((!front.announce(export) && self.reconnect_on_growth).then_some(key));
            }
        }
        unaware.into_iter().for_each(|key| self.dismiss(now, core, key));
    }

    pub(super) fn arrive(
        &mut self,
        now: Time,
        core: &mut Gateway,
        name: String,
        mut applicant: Box<dyn Applicant>,
    ) {
        self.drop_the_dead(now, core, &name);
        let key = self.clients.vacant_key();
        if self.disks.clients_of(&name).len() >= MAX_CLIENTS_PER_DISK {
            return tracing::warn!(
                disk = name,
                "hung up on a client: the disk has {MAX_CLIENTS_PER_DISK} already"
            );
        }
        if self.stopping || applicant.register(&self.work.registry, Token(key)).is_err() {
            return;
        }
        self.arrivals += 1;
        let id = ClientId(self.arrivals << u32::BITS | key as u64);
        core.open(now, id, &name, applicant.identity());
        let books = Books::new(id, self.disks.join(name, key));
        self.clients.insert(Client {
            stage: Stage::Opening(applicant),
            books,
            is_new: true,
            size: u64::MAX,
            dismissed: false,
            probing: None,
        });
    }

    /// A connection that has ended must not count towards the disk's limit, nor as its client's presence.
    fn drop_the_dead(&mut self, now: Time, core: &mut Gateway, name: &str) {
        for key in self.disks.clients_of(name).to_vec() {
            if matches!(&self.clients[key].stage, Stage::Open(front) if front.has_hung_up()) {
                self.hang_up(now, core, key, &Gone::Left);
            }
        }
    }

    /// A new client's first request puts its neighbours in doubt. A probe that is under way would prove nothing
    /// afterwards, so it gets a moment to end. Says whether the new client can be served.
    fn introduce(&mut self, now: Time, key: usize) -> bool {
        let neighbours = self.disks.clients_of(&self.disks.by_key[self.clients[key].books.disk].name);
        let waits = neighbours.iter().filter_map(|&other| self.clients[other].withholding_since());
        if let Some(since) = waits.max().filter(|&since| now - since < PROBE_PATIENCE) {
            self.nap(now, key, since);
            return false;
        }
        self.clients[key].is_new = false;
        true
    }

    /// The core withholds this client's writes until it is shown to be still there.
    pub(super) fn doubt(&mut self, now: Time, core: &mut Gateway, id: ClientId, raised_by: ClientId) {
        let key = key_of(id);
        let Some(client) = self.clients.get_mut(key).filter(|client| client.books.id == id) else { return };
        let Stage::Open(front) = &mut client.stage else { return };
        if front.has_hung_up() {
            self.hang_up(now, core, key, &Gone::Left);
        } else if front.start_probing() {
            client.probing = Some(Probing { raised_by, withholding_since: client.withholding_since() });
            self.to_send.join(key);
        } else {
            core.confirm_alive(now, id, raised_by);
        }
    }

    /// A client is probed only once one of its writes is withheld, because there are few probes to be had.
    fn probe(&mut self, now: Time, core: &mut Gateway, key: usize) {
        let Client { stage: Stage::Open(front), probing: Some(probing), books, .. } = &mut self.clients[key]
        else {
            return;
        };
        let (withheld, raised_by) = (core.withheld(books.id), probing.raised_by);
        if withheld == 0 {
            return;
        }
        let since = *probing.withholding_since.get_or_insert(now);
        match if front.has_hung_up() { Err(Gone::Left) } else { front.probe(books.in_flight() > withheld) } {
            Ok(true) => {
                core.confirm_alive(now, books.id, raised_by);
                self.clients[key].probing = None;
            }
            Ok(false) => self.nap(now, key, since),
            Err(gone) => self.hang_up(now, core, key, &gone),
        }
    }

    fn nap(&mut self, now: Time, key: usize, waiting_since: Time) {
        self.napping.entry(key).or_insert(now + SHORTEST_NAP.max((now - waiting_since) / 8));
    }

    pub(super) fn opened(
        &mut self,
        now: Time,
        core: &mut Gateway,
        id: ClientId,
        result: Result<Export, OpenError>,
    ) {
        let key = key_of(id);
        let Some(client) = self.clients.get_mut(key).filter(|client| client.books.id == id) else { return };
        let Stage::Opening(applicant) = mem::replace(&mut client.stage, Stage::Gone(Ending::Lost)) else {
            panic!("a client was opened twice")
        };
        let name = &self.disks.by_key[client.books.disk].name;
        match result {
            Ok(export) => match applicant.accept(name, export) {
                Ok(front) => {
                    (client.stage, client.size) = (Stage::Open(front), export.size);
                    core.forget_exited(now, id, identity::has_exited);
                    self.want_receive(key);
                }
                Err(error) => self.hang_up(now, core, key, &error.into()),
            },
            Err(error) => {
                if matches!(error, OpenError::HostBarred { .. } | OpenError::ClientBarred { .. }) {
                    tracing::warn!(disk = name, "refused a client: {error}");
                } else {
                    tracing::info!(disk = name, "refused a client: {error}");
                }
                applicant.refuse(&self.work.registry, &error);
                self.close_if_drained(now, core, key);
            }
        }
    }

    pub(super) fn notice(&mut self, now: Time, core: &mut Gateway, event: &Event) {
        let key = owner_of(event.token()).0;
        match self.clients.get_mut(key).map(|client| &mut client.stage) {
            Some(Stage::Open(front)) => {
                front.notice(event);
                self.want_receive(key);
            }
            Some(Stage::Opening(applicant)) if applicant.has_hung_up() => {
                self.hang_up(now, core, key, &Gone::Left)
            }
            Some(Stage::Opening(applicant)) => applicant.notice(event),
            Some(Stage::Gone(_)) | None => {}
        }
    }

    /// Gives each client that has requests one turn.
    pub(super) fn receive(&mut self, now: Time, core: &mut Gateway) {
        self.may_receive = false;
        self.work.pool.begin_turn();
        self.napping.extract_if(.., |_, until| *until <= now).for_each(|(key, _)| self.to_receive.join(key));
        // The first in line gets what a shared disk has to spare, so the line must move.
        self.to_receive.rotate();
        for _ in 0..self.to_receive.len() {
            let key = self.to_receive.next().expect("a turn takes no other client out of the line");
            if self.clients[key].is_new && !self.introduce(now, key) {
                continue;
            }
            let dismissed = self.clients[key].dismissed;
            let (Stage::Open(front), mut desk) = self.desk(now, core, key) else { continue };
            match if dismissed { Ok(Appetite::Done) } else { front.receive(&mut desk) } {
                Ok(Appetite::Done) => {}
                Ok(Appetite::More) => self.want_receive(key),
                Ok(Appetite::Deferred) => self.to_receive.join(key),
                Err(gone) => {
                    self.hang_up(now, core, key, &gone);
                    continue;
                }
            }
            self.to_send.join(key);
        }
        self.may_receive |= self.work.pool.has_hit_quota();
    }

    pub(super) fn done(
        &mut self,
        now: Time,
        core: &mut Gateway,
        ticket: u64,
        result: Result<Outcome, IoError>,
    ) {
        let ticket = ticket.try_into().expect("a ticket is a key");
        let key = key_of(self.work.client_of(ticket));
        self.may_receive = true;
        let (stage, mut desk) = self.desk(now, core, key);
        let tag = desk.close(ticket, result.is_ok());
        let Stage::Open(front) = stage else { return self.close_if_drained(now, core, key) };
        if let Some(next) = front.complete(tag, result) {
            desk.submit(tag, next);
        }
        self.to_send.join(key);
    }

    /// Gives each client that has answers one write.
    pub(super) fn send(&mut self, now: Time, core: &mut Gateway) {
        let held_before = self.work.pool.held_bytes();
        for _ in 0..self.to_send.len() {
            let key = self.to_send.next().expect("a turn takes no other client out of the line");
            let dismissed = self.clients[key].dismissed;
            let (Stage::Open(front), mut desk) = self.desk(now, core, key) else { continue };
            match front.send(&mut desk) {
                Ok(false) if dismissed && desk.books.is_drained() => {
                    self.hang_up(now, core, key, &Gone::Left)
                }
                Ok(has_more) => {
                    if has_more {
                        self.to_send.join(key);
                    }
                    self.probe(now, core, key);
                }
                Err(gone) => self.hang_up(now, core, key, &gone),
            }
        }
        if self.work.pool.is_exhausted() {
            self.evict_the_stalled(now, core);
        }
        self.may_receive |= self.work.pool.held_bytes() < held_before;
        self.work.stats.note(self.clients.len(), self.disks.by_key.len(), self.work.pool.held_bytes());
    }

    /// Takes no more requests. Each client is hung up on once its I/O has been answered.
    pub(super) fn stop(&mut self, now: Time, core: &mut Gateway) {
        self.stopping = true;
        core.prepare_to_stop();
        for key in self.clients.iter().map(|(key, _)| key).collect::<Vec<_>>() {
            self.dismiss(now, core, key);
        }
    }

    pub(super) fn take_activity(&mut self, now: Time) -> Vec<Activity<'_>> {
        let mut oldest = vec![now; self.disks.by_key.capacity()];
        for (client, started) in self.work.requests() {
            let oldest = &mut oldest[self.clients[key_of(client)].books.disk];
            *oldest = started.min(*oldest);
        }
        let disks = self.disks.by_key.iter_mut();
        disks
            .map(|(key, disk)| Activity {
                disk: &disk.name,
                operations: mem::take(&mut disk.share.operations),
                longest_wait: now - oldest[key],
            })
            .collect()
    }

    pub(super) fn requests(&self) -> usize {
        self.work.requests().len()
    }

    fn dismiss(&mut self, now: Time, core: &mut Gateway, key: usize) {
        let client = &mut self.clients[key];
        client.dismissed = true;
        core.hurry(now, client.books.id);
        match client.stage {
            Stage::Opening(_) => self.hang_up(now, core, key, &Gone::Left),
            Stage::Open(_) => self.to_send.join(key),
            Stage::Gone(_) => {}
        }
    }

    fn evict_the_stalled(&mut self, now: Time, core: &mut Gateway) {
        let stalled = |client: &Client| match &client.stage {
            Stage::Open(front) => front
                .stalled_since()
                .into_iter()
                .chain(client.withholding_since())
                .any(|since| now - since >= STALL_LIMIT),
            _ => false,
        };
        for key in self.clients.iter().filter(|(_, it)| stalled(it)).map(|(key, _)| key).collect::<Vec<_>>() {
            self.hang_up(now, core, key, &Gone::Stalled);
        }
    }

    fn hang_up(&mut self, now: Time, core: &mut Gateway, key: usize, why: &Gone) {
        let client = &mut self.clients[key];
        why.log(&self.disks.by_key[client.books.disk].name);
        client.stage = Stage::Gone(match &client.stage {
            Stage::Open(front) if front.has_closed() => Ending::Closed,
            Stage::Open(_) | Stage::Opening(_) => Ending::Lost,
            &Stage::Gone(ending) => ending,
        });
        client.probing = None;
        core.abandon_withheld(client.books.id);
        self.close_if_drained(now, core, key);
    }

    fn close_if_drained(&mut self, now: Time, core: &mut Gateway, key: usize) {
        let (&mut Stage::Gone(ending), mut desk) = self.desk(now, core, key) else { return };
        if desk.books.is_drained() {
            desk.account().settle();
            desk.core.forget_exited(now, desk.books.id, identity::has_exited);
            desk.core.close(now, desk.books.id, ending);
            self.forget(key);
        }
    }

    fn forget(&mut self, key: usize) {
        self.disks.leave(self.clients.remove(key).books.disk, key);
        self.to_receive.leave(key);
        self.to_send.leave(key);
        self.napping.remove(&key);
        self.may_receive = true;
    }

    fn want_receive(&mut self, key: usize) {
        self.to_receive.join(key);
        self.may_receive = true;
    }

    fn desk<'a>(&'a mut self, now: Time, core: &'a mut Gateway, key: usize) -> (&'a mut Stage, Desk<'a>) {
        let Client { stage, books, .. } = &mut self.clients[key];
        (
            stage,
            Desk { now, core, work: &mut self.work, share: &mut self.disks.by_key[books.disk].share, books },
        )
    }
}

impl Client {
    fn withholding_since(&self) -> Option<Time> {
        self.probing.as_ref()?.withholding_since
    }
}

/// An id is a key, which is reused, below a count of arrivals, which is not.
#[expect(clippy::cast_possible_truncation, reason = "that takes the lower half")]
fn key_of(id: ClientId) -> usize {
    id.0 as u32 as usize
}
