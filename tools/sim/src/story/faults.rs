//! The faults that a story can inject into its cluster.

use std::time::Duration;

use paddock_store_api::MemoryDevice;
use paddock_types::{BLOCK_BYTES, NodeKey, ObjectId, Time};

use super::{Block, Cluster, Ending, HostId, Thread, Traffic};
use crate::host::{Media, blocks_on, locate};
use crate::network::{Bottleneck, Lane, LinkFault};
use crate::totals::Fault;
use crate::world::Interceptor;

/// The name of the link faults that [`Cluster::cut`] makes.
const CUT: u64 = u64::MAX;

/// Names traffic that is being intercepted, for [`Cluster::release`] or [`Cluster::lose`].
#[derive(Clone, Copy, Debug)]
pub struct Interception(u64);

/// A copy of a node's whole data folder.
#[derive(Clone, Debug)]
pub struct Backup(Media);

impl Backup {
    /// This folder with the store of `other`. The consensus log stays as it is.
    #[must_use]
    pub fn with_store_of(self, other: Self) -> Self {
        Self(Media { devices: other.0.devices, ..self.0 })
    }
}

impl Cluster {
    /// Intercepts this kind of traffic from the hosts `from` to the hosts `to`, until it is released or lost.
    pub fn intercept(&mut self, traffic: Traffic, from: &[HostId], to: &[HostId]) -> Interception {
        self.interceptions += 1;
        self.world.interceptors.insert(
            self.interceptions,
            Interceptor { traffic, from: from.into(), to: to.into(), held: Vec::new() },
        );
        Interception(self.interceptions)
    }

    pub fn intercept_all(&mut self, traffic: Traffic) -> Interception {
        self.intercept(traffic, &self.everyone(), &self.everyone())
    }

    /// Whether any message has been intercepted yet.
    pub fn has_intercepted(&self, interception: Interception) -> bool {
        !self.world.interceptors[&interception.0].held.is_empty()
    }

    /// How many messages have been intercepted.
    pub fn intercepted(&self, interception: Interception) -> usize {
        self.world.interceptors[&interception.0].held.len()
    }

    /// Ends the interception, and delivers the intercepted messages.
    pub fn release(&mut self, interception: Interception) {
        let interceptor = self.world.interceptors.remove(&interception.0).expect("it is still held");
        self.world.forward(interceptor.held);
    }

    /// Likewise, but none of them overtakes another.
    pub fn release_in_order(&mut self, interception: Interception) {
        let interceptor = self.world.interceptors.remove(&interception.0).expect("it is still held");
        for held in interceptor.held {
            self.world.forward(vec![held]);
            self.run_for(self.world.network.conditions.latency * 2);
        }
    }

    /// Ends an interception of [`Traffic::Data`], and delivers each message with one bit of its data flipped.
    pub fn flip_bits(&mut self, interception: Interception) {
        for held in &mut self.world.interceptors.get_mut(&interception.0).expect("it is still held").held {
            held.flip_bit();
        }
        self.release(interception);
    }

    /// Intercepts nothing more, and keeps what has been intercepted until it is released or lost.
    pub fn hold_back(&mut self, interception: Interception) -> Interception {
        self.world.interceptors.get_mut(&interception.0).expect("it is still held").from.clear();
        interception
    }

    /// Ends the interception, and drops the intercepted messages.
    pub fn lose(&mut self, interception: Interception) {
        self.world.interceptors.remove(&interception.0);
    }

    /// The answers to the node's resyncs share one link of this rate from now on.
    pub fn limit_resyncs_to(&mut self, node: HostId, bytes_per_second: u64) {
        self.world.network.limit(node, Lane::Resync, bytes_per_second);
    }

    /// Makes all of the gateway's requests share one link of this rate, and their replies its other direction.
    pub fn limit_link_of(&mut self, gateway: HostId, bytes_per_second: u64) {
        self.world.network.limit(gateway, Lane::Guest, bytes_per_second);
    }

    /// Lets the node handle only so many bytes a second, for guests and resyncs together.
    pub fn limit_speed_of(&mut self, node: HostId, bytes_per_second: u64) {
        self.world.network.slow_nodes.insert(node, Bottleneck::new(bytes_per_second));
    }

    /// Adds up to `longest` to each request of the gateway, unless its link is limited.
    pub fn delay_requests(&mut self, gateway: HostId, longest: Duration) {
        let (from, to) = (vec![gateway], self.nodes());
        self.world.network.link_faults.push(LinkFault {
            name: 0,
            from,
            to,
            lanes: &[Lane::Guest],
            delay: Some(longest),
        });
    }

    /// Drops the packets between the two sides, until [`Self::mend_cuts`]. Unlike an interception, that leaves other routes open.
    pub fn cut(&mut self, one: &[HostId], other: &[HostId]) {
        for (from, to) in [(one, other), (other, one)] {
            let (from, to) = (from.to_vec(), to.to_vec());
            self.world.network.link_faults.push(LinkFault {
                name: CUT,
                from,
                to,
                lanes: Lane::ALL,
                delay: None,
            });
        }
    }

    pub fn mend_cuts(&mut self) {
        self.world.network.clear(CUT);
    }

    /// Adds exactly `delay` to each request that a gateway sends the node, unless that gateway's link is limited.
    pub fn move_away(&mut self, node: HostId, delay: Duration) {
        self.world.network.distances.insert(node, delay);
    }

    pub fn pause(&mut self, host: HostId, threads: &[Thread]) {
        self.world.suspend(host, threads, Time::NEVER);
    }

    pub fn hang_drive(&mut self, node: HostId) {
        for drive in self.world.host(node).drives() {
            self.world.hang_drive(drive, Time::NEVER);
        }
    }

    /// Ends a pause of the host's threads, or a hang of its drive.
    pub fn resume(&mut self, host: HostId) {
        self.world.suspend(host, Thread::ALL, self.world.now());
        for drive in self.world.host(host).drives() {
            self.world.hang_drive(drive, self.world.now());
        }
    }

    /// Stops a process, and waits until it has ended.
    pub fn stop(&mut self, host: HostId, ending: Ending) {
        self.stop_all(&[host], ending);
    }

    pub fn stop_all(&mut self, hosts: &[HostId], ending: Ending) {
        for &host in hosts {
            self.world.stop(host, ending);
        }
        self.wait_until(|cluster| hosts.iter().all(|&host| !cluster.world.host(host).is_running()));
    }

    /// Asks the process to say goodbye, and does not wait for it to end.
    pub fn begin_goodbye(&mut self, host: HostId) {
        self.world.stop(host, Ending::Goodbye);
    }

    /// The gateway has been told to stop, and is still finishing its clients' requests. Its goodbye comes later.
    pub fn prepare_to_stop(&mut self, gateway: HostId) {
        self.world.prepare_to_stop(gateway);
    }

    /// Starts a process, and does not wait for it to do anything.
    #[track_caller]
    pub fn launch(&mut self, host: HostId) {
        self.world.start(host).unwrap_or_else(|violation| panic!("{violation}"));
    }

    /// Restarts the host's process with a program that understands the newest format.
    pub fn upgrade(&mut self, host: HostId) {
        self.stop(host, Ending::Goodbye);
        self.world.hosts[host.0].format = paddock_membership::Format::NEWEST;
        self.launch(host);
    }

    /// Starts a node, and waits until it has rejoined and takes requests.
    #[track_caller]
    pub fn start(&mut self, node: HostId) {
        self.launch(node);
        self.wait_until(|cluster| cluster.takes_requests(node));
    }

    pub fn takes_requests(&self, node: HostId) -> bool {
        self.world
            .host(node)
            .drives()
            .next()
            .and_then(|drive| self.world.replica(drive))
            .is_some_and(|replica| replica.has_rejoined())
    }

    /// As [`Self::launch`], with a store of this size.
    pub fn launch_with_capacity(&mut self, node: HostId, bytes: u64) {
        let usual = std::mem::replace(&mut self.world.setup.capacity_bytes, bytes);
        self.launch(node);
        self.world.setup.capacity_bytes = usual;
    }

    /// Restarts a node with a store of this size.
    pub fn set_capacity(&mut self, node: HostId, bytes: u64) {
        self.world.totals.add_fault(Fault::SmallStores);
        let usual = std::mem::replace(&mut self.world.setup.capacity_bytes, bytes);
        self.stop(node, Ending::Kill);
        self.start(node);
        self.world.setup.capacity_bytes = usual;
    }

    /// Another program fills the node's file system at once.
    pub fn fill_drive(&mut self, node: HostId) {
        self.world.totals.add_fault(Fault::FullDrive);
        self.world.fill_drive(self.drive(node), 0);
    }

    pub fn free_drive(&mut self, node: HostId) {
        self.world.free_drive(self.drive(node));
    }

    /// Cuts the node's power, and empties its data folder.
    pub fn wipe(&mut self, node: HostId) {
        let blank = Media::blank(&mut self.world.rng, self.world.hosts[node.0].bays.len(), &self.world.setup);
        self.restore(node, Backup(blank));
    }

    /// Cuts the node's power, and empties its event log. Its store stays.
    pub fn lose_log(&mut self, node: HostId) {
        self.stop(node, Ending::PowerLoss);
        self.world.hosts[node.0].media.log.clear();
    }

    /// Forces a quorum that gives up every entry which this node lacks. The checks go on from its last one.
    pub fn force_quorum_back_to(&mut self, node: HostId) {
        let view = self.control(node).and_then(|control| control.view()).expect("the node has a log");
        let position = view.position();
        self.world.log.give_up_after(position);
        self.force_quorum(node);
    }

    /// Lets the voters undo the entries after this one, as they do if most have old logs.
    pub fn allow_undoing_after(&mut self, position: paddock_types::Position) {
        self.world.log.give_up_after(position);
    }

    /// Cuts the node's power for good.
    pub fn destroy(&mut self, node: HostId) {
        self.world.destroy(node);
    }

    /// Makes a wiped node's first start fail just after it has written the superblock, so that its next start finds
    /// an unusable store.
    #[track_caller]
    pub fn interrupt_formatting(&mut self, node: HostId) {
        self.world.interrupt_formatting(self.drive(node));
    }

    /// From its next start the node lists no contacts, as a cluster's first node does in production.
    pub fn remove_contacts(&mut self, node: HostId) {
        self.world.hosts[node.0].has_contacts = false;
    }

    /// The node closes its heartbeat link to `peer`, and goes on running.
    pub fn hang_up(&mut self, node: HostId, peer: HostId) {
        self.world.hang_up(node, peer);
    }

    /// The first node's data folder, with the log as `paddock init` left it.
    pub fn back_up_as_founded(&self) -> Backup {
        let first = self.nodes()[0];
        let log = paddock_consensus::genesis(self.world.setup.settings.clone(), self.id(first));
        Backup(Media { log, ..self.back_up(first).0 })
    }

    pub fn back_up(&self, node: HostId) -> Backup {
        Backup(self.world.host(node).media.after_power_loss())
    }

    /// As [`Self::back_up`], without any write that was not synced, such as the marker of the last commit.
    pub fn back_up_what_is_synced(&self, node: HostId) -> Backup {
        let mut media = self.world.host(node).media.clone();
        media.devices.iter_mut().for_each(crate::host::lose_seal);
        Backup(media.after_power_loss())
    }

    /// Cuts the node's power, and puts an older data folder in place of its own.
    #[track_caller]
    pub fn restore(&mut self, node: HostId, backup: Backup) {
        assert!(self.world.replace_media(node, backup.0, true), "the node has not joined");
    }

    /// As [`Self::restore`], and the host's note goes back to the same moment. That is what remains of a host that
    /// is reverted with its memory, and whose process is killed before it finds out.
    #[track_caller]
    pub fn restore_with_its_note(&mut self, node: HostId, backup: Backup) {
        self.restore(node, backup);
        self.world.revert_note(self.drive(node));
    }

    /// As [`Self::restore`], while the host stays up and keeps its notes.
    #[track_caller]
    pub fn exchange_drive(&mut self, node: HostId, backup: Backup) {
        let notes = (self.world.host(node).latest_notes(), self.world.host(node).voter_note.clone());
        self.restore(node, backup);
        let host = &mut self.world.hosts[node.0];
        host.set_notes(notes.0);
        host.voter_note = notes.1;
    }

    /// Deletes a stopped voter's notes of the other nodes' heartbeats.
    pub fn lose_what_was_heard(&mut self, node: HostId) {
        self.world.hosts[node.0].heard = Default::default();
    }

    /// Reverts the node, with its memory, to its state in `earlier`: a second cluster that has played the same
    /// story up to that moment.
    pub fn revert(&mut self, node: HostId, earlier: Cluster) {
        self.world.revert(node, earlier.world);
    }

    /// Corrupts the node's copy of the block, and restarts the node so that no cache hides that.
    #[track_caller]
    pub fn corrupt_block(&mut self, node: HostId, block: Block) {
        self.stop(node, Ending::PowerLoss);
        self.corrupt_block_unnoticed(node, block);
        self.start(node);
    }

    #[track_caller]
    pub fn corrupt_block_unnoticed(&mut self, node: HostId, block: Block) {
        let (drive, page) = (self.drive_with(node, block), self.page_of(node, block));
        let mut device = self.world.device(drive).clone();
        device.damage(page, &[0xff; BLOCK_BYTES]);
        self.world.put_corrupt(drive, device, page);
    }

    /// Corrupts more of the last frame in a stopped node's store than its parity makes up for.
    pub fn corrupt_last_frame(&mut self, node: HostId) {
        let device = self.world.device_mut(self.drive(node));
        let store = paddock_page_store::Inspection::open(device.clone(), Some(NodeKey::PREDICTABLE));
        for page in store.expect("the store can be read").last_frame_offsets() {
            device.damage(page, &[0xff; BLOCK_BYTES]);
        }
    }

    /// Tells the checker that reads of the block may fail, also in clones.
    pub fn allow_errors(&mut self, block: Block) {
        self.world.note_destroyed(block.disk, block.number);
    }

    /// Makes the node's drive take writes that it cannot read back, until [`Self::restore_reads`].
    pub fn spoil_writes(&mut self, node: HostId) {
        self.world.device_mut(self.drive(node)).spoil_writes();
    }

    /// Makes the node's drive fail the reads of the block's newest data, until [`Self::restore_reads`].
    #[track_caller]
    pub fn fail_reads_of(&mut self, node: HostId, block: Block) {
        let page = self.page_of(node, block);
        self.world.device_mut(self.drive(node)).fail_reads_of(page);
    }

    /// The same for both copies of the leaf with the block's stamp in the disk's top layer.
    #[track_caller]
    pub fn fail_reads_of_stamp(&mut self, node: HostId, block: Block) {
        self.spoil_leaf(node, block, MemoryDevice::fail_reads_of);
    }

    pub fn restore_reads(&mut self, node: HostId) {
        self.world.device_mut(self.drive(node)).restore_reads();
    }

    /// Where the node's drive has the block's newest data.
    #[track_caller]
    fn page_of(&self, node: HostId, block: Block) -> u64 {
        let (object, range) = locate(self.state().disk(block.disk).expect("the disk exists"), block.number);
        let mut copies =
            blocks_on(self.world.device(self.drive_with(node, block))).expect("the stamps can be read");
        copies
            .retain(|&(of, it)| ObjectId { layer: object.layer, ..of } == object && it.block == range.start);
        let newest = copies.into_iter().map(|(_, copy)| copy).max_by_key(|copy| copy.version);
        newest.and_then(|copy| copy.offset).expect("the node has data for the block")
    }

    /// Corrupts both copies of the leaf with the block's stamp in the disk's top layer, while the node runs.
    #[track_caller]
    pub fn corrupt_stamps(&mut self, node: HostId, block: Block) {
        self.spoil_leaf(node, block, |device, page| device.damage(page, &[0xff; BLOCK_BYTES]));
    }

    /// Waits until a checkpoint has the block's stamp in a leaf, and returns where its copies lie.
    #[track_caller]
    pub fn await_leaf(&mut self, node: HostId, block: Block) -> [u64; 2] {
        let (object, range) = locate(self.disk(block), block.number);
        let leaf = |cluster: &Self| {
            let store = paddock_page_store::Inspection::open(
                cluster.world.device(cluster.drive(node)).clone(),
                Some(NodeKey::PREDICTABLE),
            );
            store.expect("the store can be read").leaf_offsets(object, range.start)
        };
        self.wait_until(|cluster| leaf(cluster).is_some());
        leaf(self).expect("it has come")
    }

    #[track_caller]
    fn spoil_leaf(&mut self, node: HostId, block: Block, spoil: impl Fn(&mut MemoryDevice, u64)) {
        let (pages, mut device) = (self.await_leaf(node, block), self.world.device(self.drive(node)).clone());
        pages.into_iter().for_each(|page| spoil(&mut device, page));
        self.world.put_corrupt(self.drive(node), device, pages[0]);
    }

    pub fn scrub(&mut self, node: HostId) {
        for drive in self.world.host(node).drives() {
            self.world.scrub(drive);
        }
    }

    /// The node's drive that has a seat in the block's slot, or else its first.
    fn drive_with(&self, node: HostId, block: Block) -> paddock_types::DriveId {
        self.slot(block).homes().into_iter().find(|it| it.host() == self.id(node)).unwrap_or(self.drive(node))
    }
}
