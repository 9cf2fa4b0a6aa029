//! A load of virtual machines that reconnect, as QEMU does with `reconnect-delay`.
//!
//! A client whose gateway restarts opens its disk again by name, perhaps much later, and sends its unanswered requests
//! again. It knows nothing of what the `operator` has done to that name meanwhile. [`Continuity`] judges its answers.

mod client;
mod given_up;
mod operator;
mod tracking;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use paddock_gateway::{ClientId, Ending, Io};
use paddock_types::{Position, Time};

use self::client::KeyKind::{Name, Process, Token};
use self::client::{Client, Connection, KeyKind, Role};
use self::given_up::GivenUp;
use self::operator::Intervention;
use super::log_reader::LogReader;
use crate::check::{Continuity, Violation};
use crate::event_queue::EventQueue;
use crate::host::{HostId, Input, ToGateway};
use crate::rng::Rng;
use crate::totals::Work;
use crate::world::{Observation, VM_TAGS, World};

/// How many blocks of a disk are used. They lie in one object.
const BLOCKS: u64 = 3;

pub(super) struct Vms {
    rng: Rng,
    actions: EventQueue<Action>,
    log_reader: LogReader,
    disks: Vec<NamedDisk>,
    clients: BTreeMap<u64, Client>,
    given_up: GivenUp,
    /// What the operator may do in this run, with weights.
    interventions: Vec<(Intervention, u32)>,
    /// Numbers clients, connections, requests and snapshots.
    next_tag: u64,
    /// The longest wait between two of the operator's interventions.
    intervention_gap: Duration,
    /// The longest wait between two steps of a client.
    step_gap: Duration,
    /// The longest wait before a client reconnects.
    reconnect_gap: Duration,
    /// The kinds of key that this run's clients draw from.
    key_kinds: &'static [KeyKind],
    phase: Phase,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Faults,
    /// Clients reconnect and finish what they have begun, and begin nothing of their own accord.
    Healing,
    /// The earlier clients have stopped. A new guest, on any host, reads each disk through.
    LastGuests,
}

/// The state of one disk name, whichever disk has that name now.
struct NamedDisk {
    name: String,
    continuity: Continuity,
    /// Whether any write was sent since the disk was created.
    is_written: bool,
    /// The snapshots that were taken before the first write. The operator rolls back only to these, so that the
    /// checks know what the disk then holds.
    empty_snapshots: Vec<String>,
    /// The operator is removing the disk's snapshots, and then the disk.
    is_being_removed: bool,
    /// The attachments under which a client has sent a write, each by its host and the position at which it began.
    written_under: BTreeSet<(HostId, Position)>,
    /// The hosts whose gateway may have missed a client's end: a connection was lost there, or the gateway stopped.
    unseen_ends: BTreeSet<HostId>,
    /// A guest of [`Phase::LastGuests`] has read the disk through.
    is_checked: bool,
}

#[derive(Debug)]
enum Action {
    /// A random intervention of the operator's, which also schedules the next.
    Operate,
    /// One further intervention on this disk, soon after an outage.
    FollowUp(usize),
    /// A snapshot of this disk, or an inspection on this host, while writes that were given up are on their way.
    Look(usize, HostId),
    Step(u64),
    /// What was left in the socket of a dead connection reaches the gateway.
    LateWrites(HostId, ClientId, Vec<(u64, Io)>),
    /// The gateway notices that a connection is dead.
    Notice(ClientId),
}

impl Vms {
    pub(super) fn draw(mut rng: Rng, world: &World, fault_phase: Duration, uses_catalogue: bool) -> Self {
        let disk = |number| NamedDisk {
            name: format!("v{number}"),
            continuity: Continuity::default(),
            is_written: false,
            empty_snapshots: Vec::new(),
            is_being_removed: false,
            written_under: BTreeSet::new(),
            unseen_ends: BTreeSet::new(),
            is_checked: false,
        };
        let mut actions = EventQueue::new();
        actions.at(Time::ZERO, Action::Operate);
        let span = fault_phase.min(world.lease() * 20);
        Self {
            actions,
            log_reader: LogReader::new(world.head()),
            disks: (1..=rng.pick(&[1, 1, 1, 2])).map(disk).collect(),
            clients: BTreeMap::new(),
            given_up: GivenUp::default(),
            interventions: Intervention::draw_weights(&mut rng, uses_catalogue),
            next_tag: VM_TAGS,
            intervention_gap: span / rng.pick(&[8, 20, 50]),
            step_gap: span / rng.pick(&[20, 60]),
            reconnect_gap: world.lease() * rng.pick(&[1, 4, 16]),
            key_kinds: rng.pick(&[&[Process][..], &[Process], &[Name], &[Token], &[Process, Name, Token]]),
            phase: Phase::Faults,
            rng,
        }
    }

    pub(super) fn due(&self) -> Time {
        self.actions.due()
    }

    pub(super) fn act(&mut self, world: &mut World) {
        match self.actions.next(world.now()) {
            Some(Action::Operate) if self.phase == Phase::Faults => {
                self.remove_unused_tokens(world);
                let disk = self.rng.below(self.disks.len());
                self.operate(world, disk);
                self.actions.at(world.now() + self.rng.up_to(self.intervention_gap), Action::Operate);
            }
            Some(Action::Operate) => {
                self.remove_unused_tokens(world);
                if self.phase == Phase::LastGuests {
                    for disk in 0..self.disks.len() {
                        self.start_last_guest(world, disk);
                    }
                }
                self.actions.at(world.now() + world.lease() / 2, Action::Operate);
            }
            Some(Action::LateWrites(host, connection, writes)) if world.has_connection(connection) => {
                world.totals.add_work(Work::LateWrites, writes.len());
                self.judge_late_writes(world, connection, &writes);
                for (tag, io) in writes {
                    world.enqueue(host, Input::Gateway(ToGateway::Submit(connection, tag, io)));
                }
                self.actions.at(world.now() + self.rng.any_scale(world.lease()), Action::Notice(connection));
            }
            Some(Action::Notice(connection)) => world.end_connection(connection, Ending::Broken),
            Some(Action::FollowUp(disk)) if self.phase == Phase::Faults => self.operate(world, disk),
            Some(Action::Look(disk, host)) if self.phase == Phase::Faults => self.look(world, disk, host),
            Some(Action::Step(id)) if self.clients.contains_key(&id) => {
                self.step(world, id);
                let gap = Duration::from_micros(1) + self.rng.any_scale(self.step_gap);
                let gap = if self.phase == Phase::Faults { gap } else { gap + world.lease() / 4 };
                self.actions.at(world.now() + gap, Action::Step(id));
            }
            _ => {}
        }
    }

    pub(super) fn observe(&mut self, world: &mut World, observation: &Observation) -> Result<(), Violation> {
        self.follow(world)?;
        match *observation {
            Observation::VmOpened(connection, ref result) => self.opened(world, connection, result),
            Observation::VmDone(tag, ref result) => self.answered(world, tag, result)?,
            Observation::HungUp(connection) => {
                for id in self.clients_where(|client| client.connection.id() == Some(connection)) {
                    self.hang_up(world, id, Ending::Lost);
                }
            }
            Observation::Leaving(host) => {
                for id in self.clients_where(|client| client.host == host) {
                    self.hang_up(world, id, Ending::Lost);
                }
            }
            Observation::Stopped(host) => self.lose_gateway(world, host),
            _ => {}
        }
        Ok(())
    }

    /// Ends the fault phase. Every client that waits to reconnect does so now.
    pub(super) fn end_fault_phase(&mut self) {
        if self.phase == Phase::Faults {
            self.phase = Phase::Healing;
        }
        for client in self.clients.values_mut() {
            if let Connection::Lost { retry_at } = &mut client.connection {
                *retry_at = Time::ZERO;
            }
        }
    }

    /// Has each guest read all its blocks.
    pub(super) fn read_everything(&mut self, world: &mut World) {
        for id in self.clients_where(|client| matches!(client.role, Role::Guest { .. })) {
            for block in 0..BLOCKS {
                self.request(world, id, block, false);
            }
        }
    }

    /// Describes a request that must still end. However long a guest was away, it gets back in unless its disk was
    /// taken.
    pub(super) fn unanswered(&self, world: &World) -> Option<String> {
        let waits = |client: &&Client| {
            let is_connected = matches!(client.connection, Connection::Open { .. });
            let is_attached = self.is_attached(world, client) && world.host(client.host).is_running();
            !client.requests.is_empty() && (is_connected || is_attached)
        };
        let client = self.clients.values().find(waits)?;
        let (name, host) = (&self.disks[client.disk].name, &world.host(client.host).name);
        Some(format!("a request to {name} on {host} has not ended"))
    }

    /// Stops every client. A disk whose process could not close it must come free with no take-over, unless that
    /// process was known by a name or a token.
    pub(super) fn replace_guests(&mut self, world: &mut World) {
        self.stop_where(world, |_| true);
        self.phase = Phase::LastGuests;
    }

    /// Describes a disk that no last guest has read yet.
    pub(super) fn unchecked(&self, world: &World) -> Option<String> {
        let is_due = |disk: &&NamedDisk| !disk.is_checked && world.head().disk_named(&disk.name).is_some();
        let disk = self.disks.iter().find(is_due).filter(|_| self.phase == Phase::LastGuests)?;
        Some(format!("no new guest has read {}: {:?}", disk.name, world.head().disk_named(&disk.name)))
    }

    /// Whether the attachment lasts under which the client was last admitted.
    fn is_attached(&self, world: &World, client: &Client) -> bool {
        let disk = world.head().disk_named(&self.disks[client.disk].name);
        client.admitted.is_some() && disk.and_then(|disk| client.use_of(world, disk)) == client.admitted
    }

    fn lose_gateway(&mut self, world: &mut World, host: HostId) {
        for disk in &mut self.disks {
            disk.unseen_ends.insert(host);
        }
        for id in self.clients_where(|client| client.host == host) {
            // A machine that loses power takes its guests with it.
            if world.host(host).powered {
                self.hang_up(world, id, Ending::Lost);
            } else {
                self.stop(world, id);
            }
        }
    }

    fn stop_where(&mut self, world: &mut World, which: impl Fn(&Client) -> bool) {
        for id in self.clients_where(which) {
            self.stop(world, id);
        }
    }

    fn clients_where(&self, which: impl Fn(&Client) -> bool) -> Vec<u64> {
        self.clients.iter().filter(|(_, client)| which(client)).map(|(&id, _)| id).collect()
    }

    fn draw_tag(&mut self) -> u64 {
        self.next_tag += 1;
        self.next_tag
    }
}
