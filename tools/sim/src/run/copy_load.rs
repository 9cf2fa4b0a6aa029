//! A load of imports and diffs, which may be killed at any step, and of guests that read their disk in between.
//!
//! Each copy writes its own number to every place. So a guest must find, everywhere, the number of the last copy that
//! the log shows as finished.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_gateway::{ClientId, Io, IoError, Outcome};
use paddock_membership::{Command, CopyId, Disk, Key, Unfinished};
use paddock_types::{BLOCK_BYTES, DiskId, OBJECT_BYTES, Time};

use super::log_reader::{LogReader, LogStep};
use super::snapshot_load::value_of;
use crate::check::Violation;
use crate::host::{HostId, Input, ToGateway};
use crate::rng::Rng;
use crate::totals::Work;
use crate::trace::trace;
use crate::world::{COPY_LOAD_TAGS, Observation, World, process_key};

/// The offsets of the blocks that this load uses. They lie in two objects.
const PLACES: [u64; 3] = [0, LENGTH as u64, OBJECT_BYTES];
const LENGTH: u32 = 4096;
const SIZE: u64 = 2 * OBJECT_BYTES;
const DISK: &str = "copied";

pub(super) struct CopyLoad {
    rng: Rng,
    log_reader: LogReader,
    /// The copy whose data each disk has. `None` once an operator has given some of that up.
    contents: BTreeMap<DiskId, Option<CopyId>>,
    client: Option<Client>,
    next_tag: u64,
    /// The longest wait between two of this load's actions.
    gap: Duration,
    due: Time,
    /// The faults are over, and the disk is to be read once more.
    is_ending: bool,
}

/// A copy, or else a guest.
struct Client {
    id: ClientId,
    host: HostId,
    key: Key,
    stage: Stage,
    /// `None` until its gateway has admitted it.
    disk: Option<DiskId>,
    /// How many places it has read or written.
    done: usize,
    /// Its commands may be lost, so it is killed at this time.
    deadline: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    AwaitsDisk,
    Opening,
    Ready,
    AwaitsMark,
    AwaitsAnswer(u64),
    AwaitsFinish,
}

impl CopyLoad {
    pub(super) fn new(rng: Rng, world: &World, fault_phase: Duration) -> Self {
        Self {
            rng,
            log_reader: LogReader::new(world.head()),
            contents: BTreeMap::new(),
            client: None,
            next_tag: COPY_LOAD_TAGS,
            gap: fault_phase / 150,
            due: Time::ZERO,
            is_ending: false,
        }
    }

    pub(super) fn due(&self) -> Time {
        self.due
    }

    pub(super) fn end_fault_phase(&mut self, world: &mut World) {
        self.due = Time::NEVER;
        self.end_client(world);
    }

    pub(super) fn read_once_more(&mut self, world: &World) {
        (self.is_ending, self.due) = (true, world.now());
    }

    /// Describes the last read, until it has been made.
    pub(super) fn unread(&self) -> Option<String> {
        (self.due < Time::NEVER)
            .then(|| format!("{DISK} cannot be read: {:?}", self.log_reader.state().disk_named(DISK)))
    }

    pub(super) fn act(&mut self, world: &mut World) {
        if world.now() < self.due {
            return;
        }
        self.due = world.now() + Duration::from_micros(1) + self.rng.up_to(self.gap);
        let disk = self.log_reader.state().disk_named(DISK).cloned();
        match &self.client {
            None => self.start_client(world, disk.as_ref()),
            Some(client) if !self.is_ending && (world.now() > client.deadline || self.rng.one_in(60)) => {
                self.end_client(world)
            }
            Some(_) => self.take_step(world, disk.as_ref()),
        }
    }

    fn start_client(&mut self, world: &mut World, disk: Option<&Disk>) {
        let Some(host) = self.rng.any(world.running().filter(|&host| world.takes_guests(host))) else {
            return;
        };
        if let Some(barred) = self.rng.any(world.head().owners().barred_hosts(DISK)) {
            world.command_anywhere(Command::readmit(barred, Some(DISK.into()), false));
        }
        self.next_tag += 1;
        let (id, copy) = (ClientId(self.next_tag), CopyId(self.next_tag.try_into().expect("runs are short")));
        let mark = disk.and_then(|disk| disk.unfinished);
        let awaits_import = disk.is_none() || matches!(mark, Some(Unfinished::Import(_)));
        // The snapshot load removes snapshots without the admin API's check, and so also those that a diff needs.
        let is_without_base = disk.is_some_and(|disk| self.base_of(disk).is_none());
        let (key, stage) = match disk {
            _ if self.is_ending && (awaits_import || (mark.is_some() && is_without_base)) => {
                self.due = Time::NEVER;
                return;
            }
            Some(_) if self.is_ending || self.rng.one_in(2) => (process_key(id.0), Stage::Opening),
            Some(disk) if !awaits_import && is_without_base => {
                return world.command_anywhere(Command::purge(disk.id, true));
            }
            Some(_) if !awaits_import => (Key::Copy(copy), Stage::Opening),
            _ if !world.can_place(DISK) => return,
            _ => (Key::Copy(copy), Stage::AwaitsDisk),
        };
        trace!(world, Events, "the copy load starts {key:?} on {}", world.host(host).name);
        if stage == Stage::Opening {
            world.connect(host, id, DISK, key);
        } else {
            world.command_anywhere(Command::BeginImport { new: world.new_disk(DISK, SIZE), copy });
        }
        let deadline = world.now() + world.lease() * 4;
        self.client = Some(Client { id, host, key, stage, disk: None, done: 0, deadline });
    }

    /// The snapshot that the disk's last finished copy has taken.
    fn base_of(&self, disk: &Disk) -> Option<paddock_membership::SnapshotId> {
        let name = snapshot_name((*self.contents.get(&disk.id)?)?);
        disk.history.snapshots.iter().find(|snapshot| snapshot.name == name).map(|snapshot| snapshot.id)
    }

    fn take_step(&mut self, world: &mut World, named: Option<&Disk>) {
        let base = named.and_then(|disk| self.base_of(disk));
        let client = self.client.as_mut().expect("the caller has seen one");
        let copy = if let Key::Copy(copy) = client.key { Some(copy) } else { None };
        let is_marked = copy.is_some() && named.and_then(|disk| disk.unfinished?.copy()) == copy;
        match (client.stage, client.disk, copy) {
            (Stage::AwaitsDisk, ..) if is_marked && world.takes_guests(client.host) => {
                client.stage = Stage::Opening;
                world.connect(client.host, client.id, DISK, client.key);
            }
            (Stage::AwaitsMark, ..) if is_marked => client.stage = Stage::Ready,
            (Stage::AwaitsFinish, ..) if !is_marked => self.end_client(world),
            (Stage::Ready, Some(disk), Some(copy)) if client.done == PLACES.len() => {
                client.stage = Stage::AwaitsFinish;
                let snapshot = (!self.rng.one_in(4)).then(|| snapshot_name(copy));
                world.command_anywhere(Command::FinishCopy { disk, copy, snapshot });
            }
            (Stage::Ready, Some(disk), Some(copy)) if client.done == 0 && !is_marked => {
                client.stage = Stage::AwaitsMark;
                world.command_anywhere(Command::BeginApply { disk, size: SIZE, copy, base });
            }
            (Stage::Ready, _, None) if client.done == PLACES.len() => {
                self.end_client(world);
                if self.is_ending {
                    self.due = Time::NEVER;
                }
            }
            (Stage::Ready, ..) => {
                self.next_tag += 1;
                let (offset, tag) = (PLACES[client.done], self.next_tag);
                let io = match copy {
                    Some(copy) => {
                        world.note_write(copy.0.into());
                        let data = u64::from(copy.0).to_le_bytes().repeat(BLOCK_BYTES / 8).into();
                        Io::Write { offset, data }
                    }
                    None => Io::Read { offset, length: LENGTH },
                };
                client.stage = Stage::AwaitsAnswer(tag);
                world.enqueue(client.host, Input::Gateway(ToGateway::Submit(client.id, tag, io)));
            }
            _ => {}
        }
    }

    fn end_client(&mut self, world: &mut World) {
        let Some(client) = self.client.take() else { return };
        trace!(world, Events, "the copy load ends {:?} at {:?}", client.key, client.stage);
        let is_half_way = client.done > 0 && client.stage != Stage::AwaitsFinish;
        if is_half_way && client.key.is_copy() {
            world.totals.add_work(Work::CopiesKilled, 1);
        }
        world.close_connection(client.id);
        world.end_client(client.key);
    }

    pub(super) fn observe(&mut self, world: &mut World, observation: &Observation) -> Result<(), Violation> {
        self.follow(world);
        let Some(client) = &mut self.client else { return Ok(()) };
        match *observation {
            Observation::LoadOpened(id, Some(_)) if id == client.id => {
                let is_its = |disk: &&Disk| disk.ownership.attachments().any(|it| it.key == client.key);
                let disk = world.head().disks().find(is_its);
                match disk {
                    Some(disk) => (client.stage, client.disk) = (Stage::Ready, Some(disk.id)),
                    None => self.end_client(world),
                }
            }
            Observation::LoadOpened(id, None) | Observation::HungUp(id) if id == client.id => {
                self.end_client(world)
            }
            Observation::Stopped(host) if host == client.host => self.end_client(world),
            Observation::LoadDone(tag, ref result) if client.stage == Stage::AwaitsAnswer(tag) => {
                return self.judge(world, tag, result);
            }
            _ => {}
        }
        Ok(())
    }

    /// The other loads judge fences and lack of space. Here those end the client, as they end a real copy.
    fn judge(
        &mut self,
        world: &mut World,
        tag: u64,
        result: &Result<Outcome, IoError>,
    ) -> Result<(), Violation> {
        let client = self.client.as_mut().expect("the caller has seen one");
        let block = PLACES[client.done] / u64::from(LENGTH);
        (client.stage, client.done) = (Stage::Ready, client.done + 1);
        let contents = client.disk.and_then(|disk| self.contents.get(&disk).copied());
        let (is_guest, expected) = (!client.key.is_copy(), contents.flatten().map(|copy| u64::from(copy.0)));
        let outcome = match *result {
            Ok(ref outcome) if is_guest && contents != Some(None) => outcome,
            Ok(_) => return Ok(()),
            Err(error @ IoError::Damaged) if is_guest => {
                let is_excused = world.may_be_damaged(DISK, block, expected.unwrap_or(0));
                return if is_excused { Ok(()) } else { Err(Violation::NeedlessError { tag, error }) };
            }
            Err(_) => {
                self.end_client(world);
                return Ok(());
            }
        };
        world.totals.add_work(Work::CopyLoadReads, 1);
        let found = value_of(outcome);
        if found.is_some() && found == expected {
            return Ok(());
        }
        Err(Violation::WrongHistory {
            export: DISK.into(),
            block,
            tag,
            found,
            possible: expected.into_iter().collect(),
            was_written: found.is_some() && expected.is_some(),
            since: expected.unwrap_or(0),
        })
    }

    fn follow(&mut self, world: &mut World) {
        while let Some(LogStep { earlier, events }) = self.log_reader.advance(&world.log) {
            for event in &events {
                if let Some(&Command::FinishCopy { disk, copy, .. }) = event.as_command() {
                    self.contents.insert(disk, Some(copy));
                    world.totals.add_work(Work::CopiesFinished, 1);
                }
            }
            let lost = world.costly_accepted_losses(&earlier, self.log_reader.state());
            for disk in earlier.disks_using(&lost) {
                self.contents.entry(disk.id).and_modify(|contents| *contents = None);
            }
        }
    }
}

fn snapshot_name(copy: CopyId) -> String {
    format!("s{}", copy.0)
}
