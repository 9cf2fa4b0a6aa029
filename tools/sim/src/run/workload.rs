//! The main load: a few disks whose guests read, write, zero and ask for block status, and move from gateway to
//! gateway.

use std::num::NonZeroU64;
use std::ops::Range;
use std::time::Duration;

use paddock_gateway::{ClientId, IoError};
use paddock_membership::{Command, Hold, Limits};
use paddock_types::{BLOCK_BYTES, DiskId, OBJECT_BLOCKS, OBJECT_BYTES, Time};

use crate::event_queue::EventQueue;
use crate::guest::{Client, Kind};
use crate::host::HostId;
use crate::rng::Rng;
use crate::world::{Observation, World};

pub(super) struct Workload {
    rng: Rng,
    actions: EventQueue<Action>,
    pub(super) disks: Vec<Plan>,
    /// The weight of each kind of operation.
    mix: [(Kind, u32); 4],
    /// How many operations each client keeps under way.
    depth: usize,
    /// The longest wait between an answer and the next operation.
    max_think_time: Duration,
    /// After one answer in this many, the guest closes its disk and opens it on a random host.
    move_host: u32,
    /// Each discard and block status also covers the unused sectors before its patch.
    is_lengthened: bool,
    pub(super) activity: Activity,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Activity {
    Busy,
    /// Disks are kept open, but get only the operations that the healing phase issues.
    Idle,
    Closed,
}

/// One disk, and where on it the guest works.
#[derive(Clone, Debug)]
pub(super) struct Plan {
    name: String,
    size: u64,
    /// `None` until the disk exists.
    pub(super) id: Option<DiskId>,
    /// The ranges of sectors that the guest uses. They are few and small, so that operations often overlap.
    pub(super) patches: Vec<Range<u64>>,
    /// With [`crate::Feature::Streams`], the next block of the sequential writes that cycle through the first
    /// object.
    stream: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
enum Action {
    /// Makes sure that the disk exists and has a client.
    EnsureClient(usize),
    Open(usize, HostId),
    Issue(ClientId),
    /// Gives some disk other limits, or none.
    Limit,
}

impl Workload {
    pub(super) fn draw(mut rng: Rng, world: &World, fault_phase: Duration, hot_block: bool) -> Self {
        let disks: Vec<_> = match hot_block {
            true => vec![Plan::of_hot_blocks(&mut rng, world)],
            false => {
                (1..=rng.pick(&[1, 1, 1, 2, 3])).map(|number| Plan::draw(&mut rng, world, number)).collect()
            }
        };
        let depth = rng.pick(&[1, 1, 2, 4, 8]);
        let operations = rng.pick(if hot_block { &[100, 250, 500] } else { &[40, 100, 250] })
            * u32::try_from(fault_phase.as_micros().div_ceil(world.lease().as_micros() * 10))
                .expect("runs are short");
        let mix = [
            (Kind::Read, rng.pick(if hot_block { &[8, 40, 200] } else { &[2, 8, 24] })),
            (Kind::Write, 8),
            (Kind::Zero, rng.pick(&[0, 1, 4])),
            (Kind::Status, rng.pick(&[0, 1, 4])),
        ];
        let streams = u32::try_from(depth * disks.len()).expect("there are few");
        let mut actions = EventQueue::new();
        for disk in 0..disks.len() {
            actions.at(Time::ZERO, Action::EnsureClient(disk));
        }
        // `any_scale` gives about an eighth of its argument on average, hence the factor of 8.
        let max_think_time = fault_phase * streams * 8 / operations;
        Self {
            move_host: rng.pick(&[0, 0, 100, 15]),
            rng,
            actions,
            disks,
            mix,
            depth,
            max_think_time,
            is_lengthened: false,
            activity: Activity::Busy,
        }
    }

    pub(super) fn impose_limits(&mut self) {
        self.actions.at(Time::ZERO, Action::Limit);
    }

    /// Makes most writes to the first disk sequential, and lets its reads cover the whole object that they write.
    pub(super) fn stream(&mut self, world: &World) {
        self.disks[0].stream = Some(0);
        self.disks[0].patches.push(world.guests.sectors.of_blocks(0..OBJECT_BLOCKS.into()));
    }

    /// Gives the first disk some patches that lie a whole stripe apart, so that a request which reaches from one to the next
    /// may skip its last object. The limits of [`Self::limit`] allow for no request of so many objects.
    pub(super) fn lengthen(&mut self, world: &World) {
        let plan = &mut self.disks[0];
        for _ in 0..self.rng.pick(&[2, 6, 12]) {
            plan.size = plan.size.next_multiple_of(OBJECT_BYTES) + 18 * OBJECT_BYTES;
            let block = (plan.size - OBJECT_BYTES) / BLOCK_BYTES as u64;
            plan.patches.push(world.guests.sectors.of_blocks(block..block + 1));
        }
        self.mix =
            [(Kind::Read, 4), (Kind::Write, self.rng.pick(&[1, 4])), (Kind::Zero, 2), (Kind::Status, 8)];
        self.is_lengthened = true;
    }

    /// Makes the guests pause for a small part of their usual time.
    pub(super) fn hurry(&mut self) {
        self.max_think_time /= 8;
    }

    pub(super) fn due(&self) -> Time {
        self.actions.due()
    }

    /// Whether every disk has a guest that has it open.
    pub(super) fn is_running(&self, world: &World) -> bool {
        (0..self.disks.len()).all(|disk| self.client(world, disk).is_some())
    }

    /// The client that was admitted under the disk's current attachment, if there is one.
    pub(super) fn client(&self, world: &World, disk: usize) -> Option<ClientId> {
        let disk = world.head().disk(self.disks[disk].id?)?;
        let is_current = |client: &Client| {
            let process = world.host(client.host).process.as_ref();
            client.disk == disk.id
                && process
                    .zip(client.admission)
                    .is_some_and(|(process, admission)| process.serves(disk, admission))
        };
        world.guests.clients.iter().rev().find(|(_, client)| is_current(client)).map(|(&id, _)| id)
    }

    pub(super) fn act(&mut self, world: &mut World) {
        match self.actions.next(world.now()) {
            Some(Action::EnsureClient(disk)) => {
                self.ensure_client(world, disk);
                self.actions.at(world.now() + world.lease() / 4, Action::EnsureClient(disk));
            }
            Some(Action::Open(disk, host)) => self.open(world, disk, host),
            Some(Action::Issue(client)) if self.activity == Activity::Busy => {
                let kind = self.rng.weighted(&self.mix).expect("there are always writes");
                self.issue(world, client, kind);
            }
            Some(Action::Limit) if self.activity == Activity::Busy => {
                self.limit(world);
                self.actions.at(world.now() + self.rng.up_to(world.lease() * 3), Action::Limit);
            }
            Some(Action::Issue(_) | Action::Limit) | None => {}
        }
    }

    pub(super) fn observe(&mut self, world: &mut World, observation: &Observation) {
        match *observation {
            Observation::Opened(id, Ok(())) => {
                for _ in 0..self.depth {
                    self.actions.at(world.now(), Action::Issue(id));
                }
            }
            Observation::Done { ref operation, result: Err(IoError::Fenced), .. } => {
                world.close(operation.client)
            }
            Observation::Done { ref operation, .. }
                if self.activity == Activity::Busy && self.rng.one_in(self.move_host) =>
            {
                world.close(operation.client);
                self.open_elsewhere(world, operation.disk, None);
            }
            Observation::Done { ref operation, .. } => {
                self.actions.at(
                    world.now() + self.rng.any_scale(self.max_think_time),
                    Action::Issue(operation.client),
                );
            }
            Observation::Dropped(client) => {
                world.end_client(client.key);
                self.open_elsewhere(world, client.disk, None);
            }
            _ => {}
        }
    }

    /// Starts one operation, if the client still has its disk open.
    pub(super) fn issue(&mut self, world: &mut World, id: ClientId, kind: Kind) -> Option<Range<u64>> {
        let client = world.guests.clients.get(&id).filter(|client| client.admission.is_some())?;
        let plan = self.disks.iter_mut().find(|plan| plan.id == Some(client.disk))?;
        if let Some(next) = plan.stream.as_mut().filter(|_| kind == Kind::Write && !self.rng.one_in(12)) {
            let end = (*next + self.rng.pick(&[16, 200, 256, 512])).min(OBJECT_BLOCKS.into());
            let sectors = world.guests.sectors.of_blocks(*next..end);
            *next = end % u64::from(OBJECT_BLOCKS);
            world.submit(id, kind, sectors.clone());
            return Some(sectors);
        }
        let patch = self.rng.pick(&plan.patches);
        let in_a_block = world.guests.sectors.in_a_block();
        let longest =
            self.rng.pick(&[1, 1, in_a_block, in_a_block * 3, u64::MAX]).min(patch.end - patch.start);
        let count = self.rng.within(1..=longest);
        let mut sectors = self.rng.within(patch.start..=patch.end - count);
        let mut end = sectors + count;
        if self.rng.one_in(2) {
            (sectors, end) =
                (sectors - sectors % in_a_block, end.next_multiple_of(in_a_block).min(patch.end));
        }
        let mut first = sectors;
        if self.is_lengthened && matches!(kind, Kind::Zero | Kind::Status) {
            let earlier = plan.patches.iter().filter(|patch| patch.start < sectors);
            first = earlier.map(|patch| patch.end.min(sectors)).max().unwrap_or(0);
        }
        world.submit_from(id, kind, first, sectors..end);
        Some(sectors..end)
    }

    /// Schedules an open of the disk on any host but `avoided`, whether or not the disk has a guest already.
    pub(super) fn open_elsewhere(&mut self, world: &World, disk: DiskId, avoided: Option<HostId>) {
        let hosts = world.running().filter(|&host| Some(host) != avoided);
        if let (Some(disk), Some(host)) =
            (self.disks.iter().position(|plan| plan.id == Some(disk)), self.rng.any(hosts))
        {
            self.actions.at(world.now() + self.rng.any_scale(world.lease() / 4), Action::Open(disk, host));
        }
    }

    /// Gives a random disk new limits. They are tight enough to delay a burst, but never delay a request for as
    /// long as the liveness checks wait.
    fn limit(&mut self, world: &mut World) {
        let plan = self.rng.pick(&self.disks);
        let through = self.rng.any(world.nodes().filter(|&(host, _)| world.takes_guests(host)));
        let (Some(disk), Some((host, _))) = (plan.id, through) else { return };
        let largest = plan.patches.iter().map(|patch| world.guests.sectors.bytes(patch) as u64).max();
        let rate = u64::try_from(50_000 / world.lease().as_millis()).expect("a lease is short");
        let limits = Limits {
            operations_per_second: NonZeroU64::new(rate * self.rng.pick(&[0, 1, 4])),
            bytes_per_second: NonZeroU64::new(rate * largest.unwrap_or(0) * self.rng.pick(&[0, 1])),
            burst: world.lease() / self.rng.pick(&[u32::MAX, 10]),
        };
        world.command(host, Command::LimitDisk { disk, limits });
    }

    /// Creates the disk if it is missing, closes the clients that are no longer wanted, and opens one if there is
    /// none.
    fn ensure_client(&mut self, world: &mut World, at: usize) {
        let plan = &mut self.disks[at];
        if plan.id.is_some_and(|id| world.head().disk(id).is_none()) {
            // The disk was removed, and its guest goes on to a new one.
            (plan.id, plan.name) = (None, format!("{}x", plan.name));
        }
        plan.id = world.head().disk_named(&plan.name).map(|disk| disk.id);
        let Some(id) = plan.id else {
            let through = self.rng.any(world.nodes().filter(|&(host, _)| world.takes_guests(host)));
            if let Some((host, _)) = through.filter(|_| world.can_place(&plan.name)) {
                world.command(host, Command::CreateDisk(world.new_disk(&plan.name, plan.size)));
            }
            return;
        };
        let current = self.client(world, at);
        let clients = || world.guests.clients.iter().filter(|(_, client)| client.disk == id);
        let opening = clients().any(|(_, client)| client.admission.is_none());
        if self.activity != Activity::Busy {
            let unwanted = |&(&id, client): &(&ClientId, &Client)| {
                self.activity == Activity::Closed
                    || (Some(id) != current && (client.admission.is_some() || current.is_some()))
            };
            for id in Vec::from_iter(clients().filter(unwanted).map(|(&id, _)| id)) {
                world.close(id);
            }
        }
        self.operate(world, at, id, current.is_some());
        if current.is_none()
            && !opening
            && let Some(host) = self.rng.any(world.running())
        {
            self.open(world, at, host);
        }
    }

    /// Readmits a barred host. During the fault phase it may also take over a disk that has no guest, instead of
    /// waiting for its hold.
    fn operate(&mut self, world: &mut World, at: usize, disk: DiskId, has_guest: bool) {
        let name = &self.disks[at].name;
        if let Some(host) = self.rng.any(world.head().owners().barred_hosts(name)) {
            world.command_anywhere(Command::Readmit { host, disk: Some(name.clone()), force: false });
        }
        let owner = world.head().disk(disk).and_then(|disk| disk.ownership.owner());
        let is_held = owner.is_some_and(|owner| matches!(owner.hold, Hold::Running(_)));
        if is_held && !has_guest && self.activity == Activity::Busy && self.rng.one_in(2) {
            world.command_anywhere(Command::TakeOver { disk });
        }
    }

    /// Opens the disk, unless it is open on this host already. One client for each host gives the operations there
    /// a single order.
    fn open(&mut self, world: &mut World, disk: usize, host: HostId) {
        let Plan { id: Some(id), ref name, .. } = self.disks[disk] else { return };
        let taken = world.guests.clients.values().any(|client| client.disk == id && client.host == host);
        if world.takes_guests(host) && !taken && self.activity != Activity::Closed {
            world.open(host, id, name, None);
        }
    }
}

impl Plan {
    fn of_hot_blocks(rng: &mut Rng, world: &World) -> Self {
        let patches =
            (0..rng.pick(&[1, 1, 3])).map(|block| world.guests.sectors.of_blocks(block..block + 1)).collect();
        Self { name: "d1".into(), size: OBJECT_BYTES, id: None, patches, stream: None }
    }

    fn draw(rng: &mut Rng, world: &World, number: usize) -> Self {
        let sectors = &world.guests.sectors;
        let objects: u64 = rng.pick(&[1, 1, 1, 2, 2, 3, 4, 4, 8, 64]);
        let blocks = objects * u64::from(OBJECT_BLOCKS);
        let mut patches = Vec::new();
        for _ in 0..rng.pick(&[1, 1, 2, 4]) {
            let count = if rng.one_in(60) { 300 } else { rng.pick(&[1, 1, 1, 2, 2, 5, 12, 40]) };
            let border = rng.within(0..=objects) * u64::from(OBJECT_BLOCKS);
            let start = if rng.one_in(3) { border.saturating_sub(count / 2) } else { rng.within(0..=blocks) };
            let start = start.min(blocks - count);
            patches.push(sectors.of_blocks(start..start + count));
        }
        if objects > 16 {
            // Objects that are 16 apart share a slot, whose resyncs then take several pages.
            let first = |object: u64| object * u64::from(OBJECT_BLOCKS);
            let objects = objects * rng.pick(&[1, 4]);
            patches.extend(
                (0..objects)
                    .filter(|object| object % 16 < 2)
                    .map(|object| sectors.of_blocks(first(object)..first(object) + 1)),
            );
        }
        let end = patches.iter().map(|patch| sectors.offset(patch.end)).max().unwrap_or_default();
        let mut size = end.next_multiple_of(OBJECT_BYTES).max(objects * OBJECT_BYTES);
        let last = size / BLOCK_BYTES as u64 * sectors.in_a_block();
        if sectors.bytes(&(last..last + 1)) == 512 && rng.one_in(2) {
            // The disk ends within a block.
            size += 512;
            patches.push(last - sectors.in_a_block()..last + 1);
        }
        Self { name: format!("d{number}"), size, id: None, patches, stream: None }
    }
}
