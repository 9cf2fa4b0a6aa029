//! One client process, such as a QEMU: its connection, its requests, and its part in a live migration.

use std::collections::BTreeMap;
use std::sync::Arc;

use paddock_gateway::{ClientId, Ending, Export, Io, IoError, OpenError, Outcome};
use paddock_membership::{self as membership, Command, Disk, Key, KeyState, NewToken, View};
use paddock_types::{BLOCK_BYTES, Position, SlotId, Time};

use super::{Action, BLOCKS, Phase, Vms};
use crate::check::{Attempt, Violation};
use crate::guest::{Sectors, Value};
use crate::host::{HostId, Input, ToGateway, locate};
use crate::totals::Work;
use crate::trace::trace;
use crate::world::{World, name_key, process_key};

pub(super) struct Client {
    pub(super) disk: usize,
    pub(super) host: HostId,
    pub(super) role: Role,
    pub(super) connection: Connection,
    /// `None` until its token has been issued.
    pub(super) key: Option<Key>,
    /// Where the use of the attachment began under which this client was last admitted.
    pub(super) admitted: Option<Position>,
    /// `Some` once the network has silently stopped carrying the connection. It lists the writes that were sent
    /// since, which may still be delivered late.
    pub(super) undelivered: Option<Vec<(u64, Io)>>,
    /// The unanswered requests, by block, since a guest does not send requests that overlap.
    pub(super) requests: BTreeMap<u64, Request>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum KeyKind {
    Process,
    Name,
    Token,
}

/// What a client process is doing. A guest is identified by the log position at which it first opened its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    /// A new guest whose first open has not been answered.
    Starting,
    Guest {
        guest: Position,
        migration: Migrating,
    },
    /// Waits for the guest to arrive. It is ready once it has opened the disk as a migration's destination.
    Destination {
        guest: Position,
        is_ready: bool,
    },
    /// The guest has switched over. It can go on here if its migration is cancelled before this client ends.
    Source {
        guest: Position,
    },
    /// Opens the disk, perhaps reads, and closes it, as `qemu-img info` does.
    Inspector,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Migrating {
    No,
    /// The guest is paused, and switches over once its requests have ended.
    Quiescing,
    /// The guest runs at the destination, and no write of its has been acknowledged there.
    Arrived,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Connection {
    Lost {
        retry_at: Time,
    },
    Opening {
        id: ClientId,
    },
    /// The gateway accepted the connection at the log position `at`.
    Open {
        id: ClientId,
        at: Position,
    },
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Request {
    tag: u64,
    writes: bool,
    /// The tag under which the gateway knows the current attempt. `None` while there is no connection.
    sent: Option<(u64, Attempt)>,
    began: Time,
    /// The slot that the gateway sends the request to. It is recorded because the name may belong to another disk
    /// by the time of the answer.
    slot: Option<SlotId>,
}

impl Client {
    /// Where the present use of its attachment began.
    pub(super) fn use_of(&self, world: &World, disk: &Disk) -> Option<Position> {
        let (host, key) = (world.host(self.host).gateway(), self.key?);
        let mut all = disk.ownership.attachments();
        Some(all.find(|it| it.host == host && it.key.stands_for(key) && it.state != KeyState::Idle)?.since)
    }
}

impl Role {
    pub(super) fn guest(self) -> Option<Position> {
        match self {
            Self::Guest { guest, .. } | Self::Destination { guest, .. } | Self::Source { guest } => {
                Some(guest)
            }
            Self::Starting | Self::Inspector => None,
        }
    }
}

impl Connection {
    pub(super) fn id(self) -> Option<ClientId> {
        match self {
            Self::Opening { id } | Self::Open { id, .. } => Some(id),
            Self::Lost { .. } => None,
        }
    }
}

impl Vms {
    pub(super) fn start(&mut self, world: &mut World, disk: usize, host: HostId, role: Role) {
        self.start_with(world, disk, host, role, None);
    }

    /// Starts a process that its gateway can see, with the name or token of another's key, if that has one.
    pub(super) fn start_with(
        &mut self,
        world: &mut World,
        disk: usize,
        host: HostId,
        role: Role,
        copied: Option<Key>,
    ) {
        let (id, connection) = (self.draw_tag(), Connection::Lost { retry_at: Time::ZERO });
        trace!(world, Events, "vm {id} starts on {}: {role:?}", world.host(host).name);
        let key = match copied {
            Some(key @ Key::Token(..)) => Some(key.used_by(process_key(id).process())),
            Some(_) => Some(process_key(id)),
            None => self.draw_key(world, id, disk, host, role).map(|key| seen_as(key, id)),
        };
        if role.guest().is_some() {
            world.start_loader(process_key(id));
        }
        self.clients.insert(
            id,
            Client {
                disk,
                host,
                role,
                connection,
                key,
                admitted: None,
                undelivered: None,
                requests: BTreeMap::new(),
            },
        );
        self.actions.at(world.now(), Action::Step(id));
    }

    /// Asks for a token, or returns a key of another kind.
    fn draw_key(&mut self, world: &mut World, id: u64, at: usize, host: HostId, role: Role) -> Option<Key> {
        let is_source =
            |it: &&Client| it.disk == at && role.guest().is_some() && it.role.guest() == role.guest();
        let source = self.clients.values().find(is_source).and_then(|source| source.key);
        // Only a read-only token lets an inspection in beside a guest.
        let kind = if role == Role::Inspector && self.rng.one_in(2) {
            KeyKind::Token
        } else {
            self.rng.pick(self.key_kinds)
        };
        match kind {
            KeyKind::Process => Some(process_key(id)),
            KeyKind::Name => source.filter(|key| key.is_name() && self.rng.one_in(2)).or(Some(name_key(id))),
            KeyKind::Token if source.is_some_and(Key::is_token) && self.rng.one_in(2) => source,
            KeyKind::Token => {
                let role = match role {
                    Role::Inspector => membership::Role::Reader,
                    Role::Destination { .. } => membership::Role::Standby,
                    _ => membership::Role::Writer,
                };
                let (disk, host) =
                    (world.head().disk_named(&self.disks[at].name)?.id, world.host(host).gateway());
                let [_, _, _, _, random @ ..] = u128::from(id).to_be_bytes();
                let token = Box::new(NewToken { snapshot: None, host, role, label: id.to_string(), random });
                world.command_anywhere(Command::CreateToken { disk, token });
                None
            }
        }
    }

    /// Ends the process. Its unanswered writes may or may not take effect.
    pub(super) fn stop(&mut self, world: &mut World, id: u64) {
        if self.clients.get(&id).is_some_and(|client| client.undelivered.is_some()) {
            self.abandon_connection(world, id);
        }
        let Some(client) = self.clients.remove(&id) else { return };
        trace!(world, Events, "vm {id} stops");
        world.end_client(process_key(id));
        if matches!(client.connection, Connection::Opening { .. }) {
            self.disks[client.disk].unseen_ends.insert(client.host);
        }
        if let Role::Guest { guest, .. } = client.role {
            // With no guest to wait for, a destination that opened now would be a new client like any other.
            let role = Role::Destination { guest, is_ready: false };
            self.stop_where(world, |other| (other.disk, other.role) == (client.disk, role));
        }
        if let Some(connection) = client.connection.id() {
            world.close_connection(connection);
        }
    }

    /// Ends the connection so that both sides know. QEMU exits if that happens during its first open.
    pub(super) fn hang_up(&mut self, world: &mut World, id: u64, ending: Ending) {
        if let Some(connection) = self.clients[&id].connection.id() {
            world.end_connection(connection, ending);
            self.note_unseen_end(id);
            self.disconnect(world, id);
        }
        if self.clients[&id].role == Role::Starting {
            self.stop(world, id);
        }
    }

    /// The client times out and gives its connection up. What it had sent may still arrive, even after it has
    /// reconnected.
    fn abandon_connection(&mut self, world: &mut World, id: u64) {
        let Client { host, connection, .. } = self.clients[&id];
        if let Some((connection, mut writes)) = connection.id().zip(self.client(id).undelivered.take()) {
            trace!(
                world,
                Events,
                "vm {id} gives its connection up, with {} writes on their way",
                writes.len()
            );
            // The gateway sees the end of every other one ahead of those writes.
            let is_end_seen = connection.0.is_multiple_of(2);
            self.note_given_up(world, id, connection, is_end_seen);
            if is_end_seen {
                world.hang_up_on_gateway(connection);
            } else {
                world.abandon_connection(connection);
            }
            self.note_unseen_end(id);
            let arrival = world.now() + self.rng.any_scale(self.reconnect_gap.min(world.lease() * 4) * 2);
            let is_looked_at = !writes.is_empty() && self.phase == Phase::Faults && self.rng.one_in(2);
            if is_looked_at {
                self.actions.at(world.now(), Action::Look(self.clients[&id].disk, host));
                // The client repeats its other writes, which would hide their late arrival.
                let (tag, offset) = (self.draw_tag(), BLOCKS * BLOCK_BYTES as u64);
                let data = Sectors::whole_blocks().encode(BLOCKS..BLOCKS + 1, tag).into();
                world.note_write(tag);
                writes.insert(0, (tag, Io::Write { offset, data }));
            }
            let arrival = if is_looked_at { arrival + world.lease() } else { arrival };
            self.actions.at(arrival, Action::LateWrites(host, connection, writes));
            self.disconnect(world, id);
        }
    }

    fn note_unseen_end(&mut self, id: u64) {
        let Client { disk, host, .. } = self.clients[&id];
        self.disks[disk].unseen_ends.insert(host);
    }

    fn disconnect(&mut self, world: &World, id: u64) {
        let gap = if self.phase == Phase::Faults { self.reconnect_gap } else { world.lease() * 4 };
        let retry_at = world.now() + self.rng.any_scale(gap);
        let client = self.client(id);
        (client.connection, client.undelivered) = (Connection::Lost { retry_at }, None);
        for request in client.requests.values_mut() {
            request.sent = None;
        }
    }

    /// Lets the client do its next thing: reconnect, send a request, take a step of its migration, or exit.
    pub(super) fn step(&mut self, world: &mut World, id: u64) {
        let Client { disk, host, role, connection, key, .. } = self.clients[&id];
        if key.is_none() {
            let issued =
                world.head().token_for(&self.disks[disk].name, world.host(host).gateway(), &id.to_string());
            match issued.map(|(token, _)| seen_as(Key::issued(token), id)) {
                // The command may have been refused.
                None if self.rng.one_in(20) => self.stop(world, id),
                key => self.client(id).key = key,
            }
            return;
        }
        if let Connection::Lost { retry_at } = connection
            && retry_at <= world.now()
            && world.takes_guests(host)
            && world.host(host).process.as_ref().is_some_and(|process| !process.is_leaving)
        {
            return self.connect(world, id);
        }
        if self.clients[&id].undelivered.is_some() && (self.phase != Phase::Faults || self.rng.one_in(4)) {
            return self.abandon_connection(world, id);
        }
        if self.phase == Phase::LastGuests && role.guest().is_some() && self.clients[&id].requests.is_empty()
        {
            self.disks[self.clients[&id].disk].is_checked = true;
            return self.stop(world, id);
        }
        if self.phase != Phase::Faults {
            return;
        }
        let (block, is_open) =
            (self.rng.within(0..=BLOCKS - 1), matches!(connection, Connection::Open { .. }));
        match role {
            Role::Starting | Role::Guest { .. } | Role::Destination { .. } if self.rng.one_in(150) => {
                self.stop(world, id);
            }
            Role::Source { .. } if self.rng.one_in(12) => self.stop(world, id),
            Role::Inspector if self.rng.one_in(if is_open { 3 } else { 30 }) => self.stop(world, id),
            Role::Guest { guest, migration: Migrating::Quiescing } => self.switch_over(world, id, guest),
            Role::Guest { guest, migration: Migrating::No }
                if self.ready_destination(id, guest).is_some() && self.rng.one_in(8) =>
            {
                self.client(id).role = Role::Guest { guest, migration: Migrating::Quiescing };
            }
            Role::Guest { migration, .. } => {
                let writes = self.rng.one_in(if migration == Migrating::Arrived { 6 } else { 2 });
                self.request(world, id, block, writes);
            }
            Role::Destination { .. } | Role::Inspector if is_open && self.rng.one_in(2) => {
                self.request(world, id, block, false);
            }
            _ => {}
        }
    }

    fn ready_destination(&self, source: u64, of: Position) -> Option<u64> {
        let is_ready = |client: &Client| {
            client.disk == self.clients[&source].disk
                && matches!(client.role, Role::Destination { guest, is_ready: true, .. } if guest == of)
        };
        self.clients_where(is_ready).pop()
    }

    fn switch_over(&mut self, world: &mut World, source: u64, guest: Position) {
        match self.ready_destination(source, guest) {
            None => self.client(source).role = Role::Guest { guest, migration: Migrating::No },
            Some(destination)
                if [source, destination].iter().all(|id| self.clients[id].requests.is_empty()) =>
            {
                trace!(world, Events, "vm {source} switches over to vm {destination}");
                self.client(source).role = Role::Source { guest };
                self.client(destination).role = Role::Guest { guest, migration: Migrating::Arrived };
            }
            Some(_) => {}
        }
    }

    fn connect(&mut self, world: &mut World, id: u64) {
        let connection = ClientId(self.draw_tag());
        self.client(id).connection = Connection::Opening { id: connection };
        let Client { disk, host, .. } = self.clients[&id];
        let name = self.disks[disk].name.clone();
        trace!(world, Events, "vm {id} opens {name} on {}", world.host(host).name);
        world.connect(host, connection, &name, self.clients[&id].key.expect("it has waited for its token"));
    }

    pub(super) fn opened(
        &mut self,
        world: &mut World,
        connection: ClientId,
        result: &Result<(Export, Arc<View>), OpenError>,
    ) {
        let Some(id) = self.clients_where(|client| client.connection.id() == Some(connection)).pop() else {
            return;
        };
        let Client { disk, role, .. } = self.clients[&id];
        trace!(world, Events, "vm {id} is answered: {:?}", result.as_ref().map(|(_, view)| view.position()));
        let Ok((_, view)) = result else {
            world.totals.add_work(Work::OpensRefused, 1);
            let is_barred = role.guest().is_some()
                && matches!(
                    result,
                    Err(OpenError::HostBarred { .. }
                        | OpenError::Revoked { .. }
                        | OpenError::LoadedGuest { .. }
                        | OpenError::UnknownToken { .. })
                );
            world.totals.add_work(Work::GuestsKeptOut, is_barred.into());
            match role {
                Role::Starting | Role::Inspector | Role::Destination { is_ready: false, .. } => {
                    self.stop(world, id)
                }
                _ => self.disconnect(world, id),
            }
            return;
        };
        let at = view.position();
        let admitted =
            view.disk_named(&self.disks[disk].name).and_then(|disk| self.clients[&id].use_of(world, disk));
        if admitted.is_none() && role.guest().is_none() {
            // The gateway lost the disk in the turn in which it answered, so `at` is not where this client got it.
            return self.stop(world, id);
        }
        match role {
            Role::Starting => {
                self.client(id).role = Role::Guest { guest: at, migration: Migrating::No };
                if self.phase == Phase::LastGuests {
                    for block in 0..BLOCKS {
                        self.request(world, id, block, false);
                    }
                }
            }
            Role::Destination { guest, is_ready: false } => {
                self.client(id).role = Role::Destination { guest, is_ready: true };
            }
            Role::Inspector => world.totals.add_work(Work::Inspections, 1),
            _ => world.totals.add_work(Work::Reconnections, 1),
        }
        let client = self.client(id);
        client.connection = Connection::Open { id: connection, at };
        client.admitted = admitted.or(client.admitted);
        let unanswered = Vec::from_iter(self.clients[&id].requests.keys().copied());
        world.totals.add_work(Work::RequestsSentAgain, unanswered.len());
        for block in unanswered {
            self.send(world, id, block);
        }
    }

    /// Sends a request, unless the block has one already. Without a connection, the request waits for one.
    pub(super) fn request(&mut self, world: &mut World, id: u64, block: u64, writes: bool) {
        if !self.clients[&id].requests.contains_key(&block) {
            let request =
                Request { tag: self.draw_tag(), writes, sent: None, began: world.now(), slot: None };
            self.client(id).requests.insert(block, request);
            self.send(world, id, block);
        }
    }

    fn send(&mut self, world: &mut World, id: u64, block: u64) {
        let Client {
            disk, host, role, admitted, connection: Connection::Open { id: connection, at }, ..
        } = self.clients[&id]
        else {
            return;
        };
        let (sent_as, Request { tag, writes, .. }) = (self.draw_tag(), self.clients[&id].requests[&block]);
        let disk = &mut self.disks[disk];
        let view = world.host(host).process.as_ref().and_then(|process| process.gateway_view.as_ref());
        // A successor takes requests before it has a view.
        let named = view.map_or_else(|| world.head().disk_named(&disk.name), |it| it.disk_named(&disk.name));
        let slot = named.map(|it| locate(it, block).0.slot);
        let attempt = disk.continuity.send(role.guest().unwrap_or(at), at, tag, block);
        let offset = block * BLOCK_BYTES as u64;
        let io = if writes {
            disk.continuity.begin_write(attempt);
            disk.is_written = true;
            world.note_write(tag);
            if let Some(since) = admitted {
                disk.written_under.insert((host, since));
            }
            Io::Write { offset, data: Sectors::whole_blocks().encode(block..block + 1, tag).into() }
        } else {
            Io::Read { offset, length: BLOCK_BYTES.try_into().expect("a block is small") }
        };
        trace!(
            world,
            Guests,
            "vm {id} sends {tag}: block {block}, {}",
            if writes { "write" } else { "read" }
        );
        self.client(id)
            .requests
            .insert(block, Request { tag, writes, sent: Some((sent_as, attempt)), began: world.now(), slot });
        match &mut self.client(id).undelivered {
            Some(undelivered) if writes => undelivered.push((sent_as, io)),
            Some(_) => {}
            None => world.enqueue(host, Input::Gateway(ToGateway::Submit(connection, sent_as, io))),
        }
    }

    pub(super) fn answered(
        &mut self,
        world: &mut World,
        sent_as: u64,
        result: &Result<Outcome, IoError>,
    ) -> Result<(), Violation> {
        if result.is_ok() && self.given_up.forbids(sent_as) {
            return Err(Violation::GivenUpWriteLanded { tag: sent_as });
        }
        let found = self.clients.iter_mut().find_map(|(&id, client)| {
            let is_answered =
                |_: &u64, request: &mut Request| request.sent.is_some_and(|(tag, _)| tag == sent_as);
            Some((id, client.requests.extract_if(.., is_answered).next()?))
        });
        let Some((id, (block, Request { tag, writes, sent: Some((_, attempt)), began, slot }))) = found
        else {
            return Ok(());
        };
        let Client { disk, host, role, .. } = self.clients[&id];
        if result.is_ok() && !writes {
            self.given_up.note_read(id, disk, host, sent_as, (role == Role::Inspector).then_some(block));
        }
        let value = result.as_ref().map(|outcome| value_of(block, outcome));
        trace!(world, Guests, "vm {id} ends {tag}: {value:?}");
        let continuity = &mut self.disks[disk].continuity;
        let verdict = match (value, role) {
            (Err(&error), _) => {
                if writes {
                    continuity.fail(attempt, self.next_tag + 1);
                }
                let lacked_space = writes && slot.is_some_and(|slot| world.was_full(slot, began));
                return self.failed(world, id, attempt, lacked_space, error);
            }
            (Ok(value), _) if value.is_some() == writes => return Err(Violation::WrongAnswer { tag }),
            (Ok(Some(value)), Role::Inspector) => continuity.inspect(attempt, value),
            (Ok(Some(value)), _) => continuity.read(attempt, value),
            (Ok(None), _) => continuity.acknowledge(attempt),
        };
        if let (true, Role::Guest { guest, migration: Migrating::Arrived }) = (writes, role) {
            self.client(id).role = Role::Guest { guest, migration: Migrating::No };
            world.totals.add_work(Work::GuestsMigrated, 1);
        }
        world.totals.add_work(Work::VmRequests, 1);
        verdict.map_err(|cause| Violation::Discontinuity {
            disk: self.disks[disk].name.clone(),
            block,
            tag,
            cause,
        })
    }

    /// Checks that a fault explains the error. The guest mostly goes on, which tests that a replaced guest can
    /// never write.
    fn failed(
        &mut self,
        world: &mut World,
        id: u64,
        Attempt { tag, block, acknowledged, .. }: Attempt,
        lacked_space: bool,
        error: IoError,
    ) -> Result<(), Violation> {
        match error {
            IoError::Fenced if !self.is_attached(world, &self.clients[&id]) => {
                world.totals.add_work(Work::GuestsKeptOut, 1);
                if self.phase == Phase::LastGuests || self.rng.one_in(6) {
                    self.stop(world, id);
                }
            }
            IoError::NoSpace if lacked_space => {}
            IoError::Damaged
                if world.may_be_damaged(&self.disks[self.clients[&id].disk].name, block, acknowledged) => {}
            _ => return Err(Violation::NeedlessError { tag, error }),
        }
        Ok(())
    }

    pub(super) fn client(&mut self, id: u64) -> &mut Client {
        self.clients.get_mut(&id).expect("the client runs")
    }
}

/// A gateway sees the processes of two in three clients that show a name or a token.
fn seen_as(key: Key, client: u64) -> Key {
    key.used_by(process_key(client).process().filter(|_| !client.is_multiple_of(3)))
}

/// The value that a read returned. `None` for the answer to a write.
fn value_of(block: u64, outcome: &Outcome) -> Option<Value> {
    let Outcome::Data(parts) = outcome else { return None };
    Sectors::whole_blocks().decode(block..block + 1, &parts.concat()).next().map(|(_, value)| value)
}
