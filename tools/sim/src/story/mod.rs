//! Directed tests: a cluster that does what a test tells it to, under every check of a seeded run.
//!
//! Time passes only while a method waits for something. A broken promise, or a wait in vain, panics.
//! Set `PADDOCK_TRACE` to `events`, `guests`, `data` or `everything` to see what happens.
//!
//! ```
//! use paddock_sim::story::{Ending, Sim};
//!
//! let mut cluster = Sim::new().start();
//! let block = cluster.create_disk("web-1");
//! let guest = cluster.open(cluster.gateway(1), block);
//! cluster.write(guest, block, "monday");
//!
//! let [replica, ..] = cluster.replicas(block);
//! cluster.stop(replica, Ending::PowerLoss);
//! assert_eq!(cluster.read(guest, block), "monday");
//! ```

mod drives;
mod faults;
mod guests;
mod hostile;
mod succession;

use std::collections::BTreeMap;
use std::time::Duration;

use clap::ValueEnum;
use paddock_consensus::QuorumStatus;
use paddock_gateway::{ClientId, IoError, OpenError};
use paddock_health::Health;
use paddock_membership::{
    Command, Disk, Drive, Format, Member, NewDisk, ReceivedReport, Reports, Slot, Standing, State,
};
use paddock_replica::{Counters, ScrubProgress};
use paddock_store_api::BlockStore;
use paddock_types::{
    BLOCK_BYTES, DiskId, DriveId, GatewayId, NodeId, OBJECT_BYTES, ObjectIndex, Seats, SlotId, whole_slot,
};

pub use self::faults::{Backup, Interception};
pub use self::guests::{Guest, Pending};
pub use self::hostile::Forgery;
pub use self::succession::SavedGuest;
use crate::guest::{Sectors, Value};
pub use crate::host::{HostId, Thread};
use crate::host::{Input, ToControl, ToNodeControl};
use crate::rng::Rng;
use crate::run::unconverged;
use crate::setup::Setup;
pub use crate::setup::Tunings;
use crate::trace::{Detail, Trace};
use crate::world::SECOND_POOL;
pub use crate::world::{Ending, Traffic};
use crate::world::{Observation, World};

/// How much simulated time any wait may take.
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

/// Describes a cluster. Unless told otherwise it has three nodes in three zones, two gateways of their
/// own, and the production settings.
#[derive(Clone, Debug)]
pub struct Sim(Setup);

/// A running simulated cluster, which a story drives.
pub struct Cluster {
    world: World,
    /// What each write wrote, by its tag.
    words: BTreeMap<u64, &'static str>,
    answers: BTreeMap<u64, Result<Vec<Value>, IoError>>,
    opened: BTreeMap<ClientId, Result<(), OpenError>>,
    interceptions: u64,
}

/// One block of one disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Block {
    pub disk: DiskId,
    pub number: u64,
}

impl Sim {
    #[expect(clippy::new_without_default, reason = "a story begins with a new simulation")]
    pub fn new() -> Self {
        Self(Setup { gateways: 2, zones: 0, ..Setup::default() })
    }

    /// With the intervals and batches of a cluster of so many nodes.
    #[must_use]
    pub fn paced_as(mut self, nodes: u16) -> Self {
        self.0.settings.paced_as = nodes;
        self
    }

    /// Each in a zone of its own, unless [`Self::zones`] says otherwise.
    #[must_use]
    pub fn nodes(self, nodes: usize) -> Self {
        Self(Setup { nodes, ..self.0 })
    }

    /// How many drives the nodes have, in turn.
    #[must_use]
    pub fn drives(self, drives: &'static [usize]) -> Self {
        Self(Setup { drives, ..self.0 })
    }

    #[must_use]
    pub fn gateways(self, gateways: usize) -> Self {
        Self(Setup { gateways, ..self.0 })
    }

    #[must_use]
    pub fn gateway_workers(self, gateway_workers: usize) -> Self {
        Self(Setup { gateway_workers, ..self.0 })
    }

    #[must_use]
    pub fn zones(self, zones: usize) -> Self {
        Self(Setup { zones, ..self.0 })
    }

    #[must_use]
    pub fn grace(mut self, grace: Duration) -> Self {
        self.0.settings.grace = grace;
        self
    }

    /// Every node counts as too full to stand in, so an absence leaves vacant seats.
    #[must_use]
    pub fn without_spares(self) -> Self {
        self.tune(|it| it.consensus.balancer.crowded_percent = 0)
    }

    /// The cluster begins in the format of release 0.3.0.
    #[must_use]
    pub fn in_format_3(mut self) -> Self {
        self.0.settings.format = Format::THIRD;
        self
    }

    /// The cluster begins in the format of release 0.4.0.
    #[must_use]
    pub fn in_format_4(mut self) -> Self {
        self.0.settings.format = Format::FOURTH;
        self
    }

    /// Guests read and write halves of blocks. A [`Block`] then stands for a half, so only the first also names its block.
    #[must_use]
    pub fn half_blocks(self) -> Self {
        Self(Setup { sectors: Sectors::equal(2), ..self.0 })
    }

    /// The same with quarters.
    #[must_use]
    pub fn quarter_blocks(self) -> Self {
        Self(Setup { sectors: Sectors::equal(4), ..self.0 })
    }

    /// Stores that reach their checkpoints, and evict their tables, within a few writes.
    #[must_use]
    pub fn tiny_stores(self) -> Self {
        Self(Setup { tiny_stores: true, ..self.0 })
    }

    /// Stores that gather changes before they write a leaf, as outside the simulator. A story that times them needs that.
    #[must_use]
    pub fn unhurried_leaves(self) -> Self {
        Self(Setup { eager_leaves: false, carries_data: true, ..self.0 })
    }

    /// Each read, write or sync of a drive takes up to this long.
    #[must_use]
    pub fn drive_delay(self, drive_delay: Duration) -> Self {
        Self(Setup { drive_delay, ..self.0 })
    }

    /// Audits the copies of only one write in this many. An audit recovers the replicas' stores, which is too slow
    /// for every write of a long story.
    #[must_use]
    pub fn auditing_one_write_in(self, audit_gap: u32) -> Self {
        Self(Setup { audit_gap, ..self.0 })
    }

    #[must_use]
    pub fn tune(mut self, change: impl FnOnce(&mut Tunings)) -> Self {
        change(&mut self.0.tunings);
        self
    }

    /// Starts the cluster, and returns once it has formed and has all its voters.
    pub fn start(self) -> Cluster {
        // Unset by default, because a trace would bury the tests' results. It shows how a story came to fail. Set it
        // for one story. The gain was not measured. No journal entry covers it.
        let detail =
            std::env::var("PADDOCK_TRACE").ok().and_then(|detail| Detail::from_str(&detail, true).ok());
        let trace = detail.map(|detail| Trace::new(std::io::stdout(), detail));
        let world = World::new(self.0, Rng::new(0), trace).unwrap_or_else(|violation| panic!("{violation}"));
        let (words, answers, opened) = Default::default();
        let mut cluster = Cluster { world, words, answers, opened, interceptions: 0 };
        cluster.settle();
        cluster.run_for(cluster.lease());
        cluster
    }
}

impl Cluster {
    /// The newest state that any process has installed.
    pub fn state(&self) -> &State {
        self.world.head()
    }

    pub fn lease(&self) -> Duration {
        self.world.lease()
    }

    /// How long the cluster has existed.
    pub fn age(&self) -> Duration {
        Duration::from_micros(self.world.now().as_micros())
    }

    pub fn everyone(&self) -> Vec<HostId> {
        self.world.all().collect()
    }

    pub fn nodes(&self) -> Vec<HostId> {
        self.world.nodes().map(|(host, _)| host).collect()
    }

    pub fn nodes_but(&self, excepted: &[HostId]) -> Vec<HostId> {
        self.nodes().into_iter().filter(|node| !excepted.contains(node)).collect()
    }

    /// Adds a host with a blank drive, in a zone of its own. It joins when it is started.
    pub fn add_node(&mut self) -> HostId {
        self.world.add_node(Some(format!("spare{}", self.world.hosts.len())))
    }

    /// Creates the pool `second` with so many new nodes, and returns them once the cluster has settled.
    pub fn add_pool(&mut self, nodes: usize) -> Vec<HostId> {
        self.command(Command::CreatePool { name: SECOND_POOL.into(), drives: 1 });
        self.wait_until(|cluster| cluster.world.second_pool().is_some());
        let hosts = Vec::from_iter((0..nodes).map(|_| self.world.add_node_to(Some(SECOND_POOL), None)));
        for &host in &hosts {
            self.launch(host);
        }
        self.settle();
        hosts
    }

    /// As [`Self::create_disk`], in the pool `second`.
    pub fn create_disk_in_second_pool(&mut self, name: &str) -> Block {
        let pool = Some(SECOND_POOL.into());
        self.create(NewDisk { pool, ..NewDisk::new(name, OBJECT_BYTES) })
    }

    /// The standalone gateway with this number, counting from 1.
    pub fn gateway(&self, number: usize) -> HostId {
        HostId(self.world.setup.nodes + number - 1)
    }

    pub fn id(&self, node: HostId) -> NodeId {
        self.world.host(node).node().expect("it is a node")
    }

    /// The node's first drive.
    pub fn drive(&self, node: HostId) -> DriveId {
        self.id(node).drive(1)
    }

    pub fn drive_record(&self, node: HostId) -> &Drive {
        self.state().drive(self.drive(node)).expect("the drive has joined")
    }

    pub fn host_with(&self, drive: DriveId) -> HostId {
        self.world.host_with(drive)
    }

    pub fn member(&self, node: HostId) -> &Member {
        self.state().member(self.id(node)).expect("the node has joined")
    }

    pub fn voters(&self) -> Vec<HostId> {
        self.state().voters().map(|voter| self.world.host_of(voter)).collect()
    }

    pub fn grantors(&self) -> Vec<HostId> {
        self.state().grantors().map(|grantor| self.world.host_of(grantor)).collect()
    }

    pub fn leader(&self) -> Option<HostId> {
        self.nodes()
            .into_iter()
            .find(|&node| self.control(node).is_some_and(|control| control.leader() == Some(self.id(node))))
    }

    /// The host's consensus machine. `None` unless the host runs.
    pub fn control(&self, host: HostId) -> Option<&paddock_consensus::Control> {
        self.world.host(host).process.as_ref().map(|process| process.control.machine())
    }

    /// What a running node has counted since it started.
    pub fn counters(&self, node: HostId) -> Counters {
        self.world.replica(self.drive(node)).expect("the node runs").counters()
    }

    /// What a running node would tell `paddock scrub`.
    pub fn scrub_progress(&self, node: HostId) -> ScrubProgress {
        self.world.replica(self.drive(node)).expect("the node runs").scrub_progress()
    }

    /// How many objects a running node stores, counting each layer's apart.
    pub fn objects_on(&self, node: HostId) -> usize {
        let store = self.world.replica(self.drive(node)).expect("the node runs").store();
        store.slots().map(|(slot, _)| store.objects(whole_slot(slot)).count()).sum()
    }

    /// Whether the block's disk waits for a coalesce, or a running node has yet to merge an alias of any disk.
    pub fn is_coalescing(&self, block: Block) -> bool {
        self.state().is_coalescing(self.disk(block))
            || self.nodes().into_iter().any(|node| self.unmerged_on(node) > 0)
    }

    /// How many objects the node stores under aliases, if it runs.
    pub fn unmerged_on(&self, node: HostId) -> usize {
        let Some(replica) = self.world.replica(self.drive(node)) else {
            return 0;
        };
        let objects = replica.store().slots().flat_map(|(slot, _)| replica.store().objects(whole_slot(slot)));
        objects.filter(|&(part, _)| self.state().resolve_object(part).is_some_and(|it| it != part)).count()
    }

    /// Whether a running node has found that its drive cannot read some stamps of the block's slot.
    pub fn has_unreadable_stamps(&self, node: HostId, block: Block) -> bool {
        let store = self.world.replica(self.drive(node)).expect("the node runs").store();
        store.unreadable(self.slot_id(block)).next().is_some()
    }

    /// The events and heartbeats that the host has ever sent, in bytes.
    pub fn control_bytes(&self, host: HostId) -> usize {
        self.world.host(host).control_bytes
    }

    /// The size of the node's consensus log file.
    pub fn log_bytes(&self, node: HostId) -> usize {
        self.world.host(node).media.log.len()
    }

    pub fn disk(&self, block: Block) -> &Disk {
        self.state().disk(block.disk).expect("the disk exists")
    }

    pub fn gateway_id(&self, host: HostId) -> GatewayId {
        self.world.host(host).gateway()
    }

    pub fn slot_id(&self, block: Block) -> SlotId {
        self.state().disk(block.disk).expect("the disk exists").slot_of(block.object())
    }

    pub fn slot(&self, block: Block) -> Slot {
        self.state().slot(self.slot_id(block)).expect("a disk's slots are in use")
    }

    /// What the node's seat in the block's slot counts for.
    pub fn standing(&self, node: HostId, block: Block) -> Option<Standing> {
        self.slot(block).standing_of(self.id(node).drive(1))
    }

    /// The hosts of the block's three seats, held or not. During a move these include the outgoing replica, and not the incoming one.
    pub fn replicas(&self, block: Block) -> Seats<HostId> {
        self.slot(block).homes().map(|node| self.world.host_of(node.host()))
    }

    pub fn incoming_replica(&self, block: Block) -> Option<HostId> {
        self.slot(block).incoming().map(|node| self.world.host_of(node.host()))
    }

    /// Makes a disk of one object, and returns its first block.
    pub fn create_disk(&mut self, name: &str) -> Block {
        self.create_disk_of(name, OBJECT_BYTES)
    }

    pub fn create_disk_of(&mut self, name: &str, size: u64) -> Block {
        self.create(NewDisk::new(name, size))
    }

    fn create(&mut self, new: NewDisk) -> Block {
        let name = &new.name.clone();
        self.command(Command::CreateDisk(new));
        self.wait_until(|cluster| cluster.state().disk_named(name).is_some());
        Block { disk: self.state().disk_named(name).expect("it was just made").id, number: 0 }
    }

    /// Gives a command to the leader, and does not wait for it.
    pub fn command(&mut self, command: Command) {
        self.wait_until(|cluster| cluster.leader().is_some());
        self.world.command(self.leader().expect("there is one"), command);
    }

    /// Does not wait for the epoch.
    pub fn ask_for_epoch(&mut self) {
        self.world.ask_for_epoch();
    }

    /// Accepts the loss of every slot that is lost now, and waits until the cluster has done so.
    pub fn accept_loss(&mut self) {
        self.accept_loss_of(&[]);
    }

    /// The same for the slots of these nodes, which are removed if they are absent.
    pub fn accept_loss_of(&mut self, nodes: &[HostId]) {
        self.wait_until(|cluster| cluster.leader().is_some());
        let nodes = Vec::from_iter(nodes.iter().map(|&node| self.id(node)));
        let (plan, before) = (self.state().plan_loss(&nodes).expect("they are nodes"), self.state().clone());
        let slot = *plan.lost_slots.iter().chain(&plan.unverified_slots).next().expect("a slot is lost");
        self.command(plan.command());
        self.wait_until(|cluster| cluster.state().losses_accepted_since(&before).contains(&slot));
    }

    /// From now on, the start of a client no longer comes with an acknowledgement of its disk's loss.
    pub fn leave_losses_unacknowledged(&mut self) {
        self.world.acknowledges_losses = false;
    }

    /// Waits until the node has returned with a drive that was given up, and lets that rejoin.
    #[track_caller]
    pub fn release_drive(&mut self, node: HostId) {
        let drive = self.drive(node);
        self.wait_until(|cluster| cluster.state().awaits_release(drive));
        self.command(Command::ReleaseDrive { drive });
        self.wait_until(|cluster| cluster.takes_requests(node));
    }

    /// Accepts the loss of entries whenever a drive is set aside, until these nodes take requests.
    #[track_caller]
    pub fn accept_lost_entries(&mut self, nodes: &[HostId]) {
        let are_back = |cluster: &Self| nodes.iter().all(|&node| cluster.takes_requests(node));
        loop {
            self.wait_until(|cluster| {
                are_back(cluster) || cluster.state().drives_set_aside().next().is_some()
            });
            let Some((drive, _)) = self.state().drives_set_aside().next() else { return };
            self.command(self.state().acceptance_of_lost_entries());
            self.wait_until(|cluster| cluster.state().drives_set_aside().all(|(it, _)| it != drive));
        }
    }

    pub fn quorum_status(&mut self, through: HostId) -> QuorumStatus {
        self.world.quorum_status = None;
        self.world.enqueue(through, Input::Control(ToControl::QuorumStatus));
        self.wait_until(|cluster| cluster.world.quorum_status.is_some());
        self.world.quorum_status.as_deref().expect("it has come").clone()
    }

    /// What `paddock status` would report, asked of a running node.
    pub fn health(&mut self, through: HostId) -> Health {
        self.health_after_waiting(through, Duration::ZERO)
    }

    pub fn health_after_waiting(&mut self, through: HostId, waited: Duration) -> Health {
        let heard = self.quorum_status(through).heard;
        let reports = heard
            .into_iter()
            .map(|it| (it.peer, ReceivedReport { report: it.report, ..ReceivedReport::default() }));
        Health::after_waiting(self.state(), &reports.collect(), waited)
    }

    /// The leader's reports, with their ages by the clock of a running node.
    pub fn reports(&mut self, through: HostId) -> Reports {
        let heard = self.quorum_status(through).heard;
        let process = self.world.host(through).process.as_ref().expect("the node runs");
        heard.iter().map(|it| (it.peer, it.as_of(process.clock.read(self.world.now())))).collect()
    }

    /// The longest ago that the latest heartbeat which the leader has from this gateway can have been sent.
    pub fn age_of_report(&mut self, through: HostId, gateway: HostId) -> Duration {
        self.reports(through)[&self.world.host(gateway).peer].greatest_age()
    }

    pub fn force_quorum(&mut self, through: HostId) {
        let seen = self.quorum_status(through).running;
        self.world.enqueue(through, Input::NodeControl(ToNodeControl::ForceQuorum { seen }));
    }

    pub fn run_for(&mut self, span: Duration) {
        self.comes_within(span, |_| false);
    }

    /// Runs until the very step that makes the condition hold. Panics if it does not come to hold in time.
    #[track_caller]
    pub fn wait_until(&mut self, holds: impl FnMut(&Self) -> bool) {
        assert!(
            self.comes_within(WAIT_TIMEOUT, holds),
            "waited in vain; {}{}",
            unconverged(&self.world).unwrap_or_default(),
            self.world.explain_waits()
        );
    }

    /// Waits until every node is `Up` and every slot has three equal copies at its target, and audits them.
    #[track_caller]
    pub fn settle(&mut self) {
        self.wait_until(|cluster| unconverged(&cluster.world).is_none());
        self.audit();
    }

    /// Checks that every acknowledged write would be on two replicas if the power failed everywhere now.
    #[track_caller]
    pub fn audit(&mut self) {
        self.world.review_rot();
        self.world.audit_everything().unwrap_or_else(|violation| panic!("{violation}"));
    }

    /// Runs until the condition holds or `span` has passed, and returns whether it holds.
    #[track_caller]
    pub fn comes_within(&mut self, span: Duration, mut holds: impl FnMut(&Self) -> bool) -> bool {
        let limit = self.world.now() + span;
        while !holds(self) {
            match self.world.step(limit) {
                Ok(true) => self.take_observations(),
                Ok(false) => return false,
                Err(violation) => panic!("{}", self.world.allow_for_rollbacks(violation)),
            }
        }
        true
    }

    fn take_observations(&mut self) {
        for observation in self.world.observations.drain(..) {
            match observation {
                Observation::Opened(client, result) => drop(self.opened.insert(client, result)),
                Observation::Done { tag, result, .. } => drop(self.answers.insert(tag, result)),
                _ => {}
            }
        }
    }
}

impl Block {
    #[must_use]
    pub fn plus(self, blocks: u64) -> Self {
        Self { number: self.number + blocks, ..self }
    }

    fn object(self) -> ObjectIndex {
        ObjectIndex::containing(self.number * BLOCK_BYTES as u64)
    }
}
