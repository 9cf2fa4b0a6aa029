//! Checks that a link which is slower than its load makes work slow, and never stops it.
//!
//! Each trial begins in a cluster that has converged, so no fault excuses anything. Meanwhile an operator keeps
//! changing another disk, and in half of the runs a node's weight too, which makes epochs as quickly as the leader allows.

use std::ops::Range;
use std::time::Duration;

use paddock_gateway::ClientId;
use paddock_membership::{Command, Limits};
use paddock_types::{BLOCK_BYTES, OBJECT_BLOCKS, ObjectIndex};

use super::convergence::have_equal_copies;
use super::{Aim, Run};
use crate::check::Violation;
use crate::guest::Kind;
use crate::network::{Lane, LinkFault};
use crate::totals::Work;
use crate::trace::trace;
use crate::world::{Ending, World};

/// The disk whose snapshots the operator keeps taking and removing.
const BUSY_DISK: &str = "busy";
/// The steady load keeps this many requests under way, each of so many blocks.
const DEPTH: u64 = 8;
const REQUEST_BLOCKS: u64 = 4;
/// How long the steady load lasts, and how long one of its requests may take.
const LOAD_TIME: Duration = Duration::from_secs(24);
const MAX_REQUEST_TIME: Duration = Duration::from_secs(20);
/// How many pages a replica misses, unless they would not fit into one object.
const MISSED_PAGES: u64 = 32;
/// How long its link takes for each page beside epochs. Otherwise that is a lease, which no resync waits patiently for.
const PAGE_TIME: Duration = Duration::from_millis(250);

impl Run {
    fn slow_lane(&self) -> Option<Lane> {
        self.aims.iter().find_map(|aim| match aim {
            Aim::SteadyLoad => Some(Lane::Guest),
            Aim::SlowResyncs => Some(Lane::Resync),
            _ => None,
        })
    }

    /// Gives the fault phase the slow links and the load that the run is aimed at, if it is.
    pub(super) fn slow_links_down(&mut self) {
        let Some(lane) = self.slow_lane() else { return };
        let world = &mut self.world;
        for host in world.all() {
            let blocks_in_a_lease = world.rng.pick(&[30, 100, 1000]);
            world.network.limit(host, lane, rate_for(blocks_in_a_lease, world.lease()));
        }
        if lane == Lane::Guest {
            self.workload.hurry();
        }
    }

    /// Makes the trial that the run is aimed at, if there is one.
    pub(super) fn saturate_a_link(&mut self) -> Result<(), Violation> {
        let trial = match self.slow_lane() {
            Some(Lane::Guest) => Self::serve_a_steady_load,
            Some(Lane::Resync) => Self::resync_over_a_slow_link,
            _ => return Ok(()),
        };
        self.settle(Self::unsteady)?;
        if self.world.has_open_harm() || self.world.has_lost_blocks() {
            return Ok(());
        }
        let (disk, size) = (self.workload.disks[0].id.expect("every disk is open"), BLOCK_BYTES as u64);
        self.slow_probes_down()?;
        self.world.command_anywhere(Command::LimitDisk { disk, limits: Limits::default() });
        self.world.command_anywhere(Command::create_disk(BUSY_DISK, size));
        self.advance(self.world.now() + self.world.lease())?;
        self.settle(Self::unsteady)?;
        let client = self.workload.client(&self.world, 0).expect("every disk is open");
        let first_epoch = self.world.head().epoch();
        trial(self, client)?;
        let epochs = self.world.head().epoch().0 - first_epoch.0;
        self.world.totals.add_work(Work::SlowLinkTrials, 1);
        self.world.totals.add_work(Work::EpochsBesideSlowLinks, epochs.try_into().expect("runs are short"));
        self.world.network.heal();
        self.settle(Self::unsteady)
    }

    /// Gives a cluster that has grown large the real interval between probes. A process reads that as it starts.
    fn slow_probes_down(&mut self) -> Result<(), Violation> {
        let nodes = self.world.nodes().count();
        if self.slow_lane() == Some(Lane::Guest) && self.world.setup.tunings.pace_probes_for(nodes) {
            for host in Vec::from_iter(self.world.running()) {
                self.world.stop(host, Ending::Kill);
                self.world.start(host)?;
                self.advance(self.world.now() + self.world.lease())?;
                self.settle(Self::unsteady)?;
            }
        }
        Ok(())
    }

    /// Keeps a gateway's link full, so that its round trips take longer than the usual gap between epochs.
    fn serve_a_steady_load(&mut self, client: ClientId) -> Result<(), Violation> {
        let world = &mut self.world;
        let round_trip = Duration::from_millis(world.rng.pick(&[400, 800]));
        let rate = rate_for(3 * DEPTH * REQUEST_BLOCKS, round_trip);
        trace!(world, Events, "a steady load fills a link of {rate} bytes a second");
        world.network.limit(world.guests.clients[&client].host, Lane::Guest, rate);
        let (kinds, end) =
            ([Kind::Write, world.rng.pick(&[Kind::Write, Kind::Read])], world.now() + LOAD_TIME);
        let has_epochs = world.rng.one_in(2);
        let mut tags = Vec::from_iter((0..DEPTH).map(|_| None));
        while self.world.now() < end {
            let world = &mut self.world;
            for (number, tag) in (0..).zip(&mut tags) {
                match tag.and_then(|tag| world.guests.pending.get(&tag)) {
                    Some(operation) if world.now() - operation.began > MAX_REQUEST_TIME => {
                        return Err(starved(
                            world,
                            format!("operation {} has not ended", operation.rank.tag),
                        ));
                    }
                    Some(_) => {}
                    None => {
                        let kind = world.rng.pick(&kinds);
                        let first = number * REQUEST_BLOCKS;
                        *tag = Some(submit(world, client, kind, first..first + REQUEST_BLOCKS));
                    }
                }
            }
            if has_epochs {
                self.world.ask_for_epoch();
            }
            self.advance_beside_snapshots()?;
        }
        Ok(())
    }

    /// Has a replica miss writes, and fetch them over a link whose queue is longer than its patience. In half of the
    /// runs no epochs are made, and then the link must not carry what was missed again and again.
    fn resync_over_a_slow_link(&mut self, client: ClientId) -> Result<(), Violation> {
        let world = &mut self.world;
        let guest = world.guests.clients[&client];
        let slot = world.head().disk(guest.disk).expect("it is open").slot_of(ObjectIndex(0));
        let replicas = |world: &World| world.head().slot(slot).expect("a disk has its slots").homes();
        let hosts = replicas(world)
            .map(|node| world.host_of(node.host()))
            .into_iter()
            .filter(|&host| host != guest.host);
        let slow = world.rng.any(hosts).expect("a slot has three replicas");
        let page_blocks = u64::from(world.setup.tunings.replica.page_blocks);
        let blocks = (MISSED_PAGES * page_blocks).min(OBJECT_BLOCKS.into());

        let (from, to, lanes) = (world.all().collect(), vec![slow], &[Lane::Guest, Lane::Resync]);
        world.network.link_faults.push(LinkFault { name: 0, from, to, lanes, delay: None });
        submit(world, client, Kind::Write, 0..blocks);
        let time_to_write = world.lease() * 60 + world.setup.time_to_serve(blocks) * 2;
        if !self.wait(time_to_write, |run| run.world.guests.pending.is_empty())? {
            return Err(starved(
                &self.world,
                "a write beside a replica that is cut off has not ended".into(),
            ));
        }

        let world = &mut self.world;
        let has_epochs = world.rng.one_in(2);
        let page_time = if has_epochs { PAGE_TIME } else { world.lease() };
        let rate = rate_for(page_blocks, page_time);
        trace!(world, Events, "{} resyncs at {rate} bytes a second", world.host(slow).name);
        world.network.heal();
        world.network.limit(slow, Lane::Resync, rate);
        world.stop(slow, Ending::Kill);
        let pages = blocks / page_blocks;
        let at_full_rate = page_time * u32::try_from(pages).expect("there are few");
        // If the first page takes long, both sources may send the slot.
        let allowed_bytes = if has_epochs { u64::MAX } else { 3 * blocks * BLOCK_BYTES as u64 };
        let end = world.now() + world.lease() * 60 + (at_full_rate + world.setup.time_to_copy(pages)) * 8;
        while !have_equal_copies(&self.world, slot, replicas(&self.world)) {
            let carried = self.world.network.slow_links[&(slow, Lane::Resync)].replies.carried_bytes;
            if carried > allowed_bytes || self.world.now() > end {
                let waiting = format!("{blocks} blocks are not resynced after {carried} bytes");
                return Err(starved(&self.world, waiting));
            }
            if has_epochs {
                self.world.ask_for_epoch();
                self.advance_beside_snapshots()?;
            } else {
                self.advance(self.world.now() + page_time)?;
            }
        }
        Ok(())
    }

    /// Takes or removes a snapshot, and lets a moment pass.
    fn advance_beside_snapshots(&mut self) -> Result<(), Violation> {
        let world = &mut self.world;
        let command = world.head().disk_named(BUSY_DISK).map(|disk| match disk.history.snapshots.first() {
            Some(snapshot) => Command::RemoveSnapshot { disk: disk.id, name: snapshot.name.clone() },
            None => Command::Snapshot { disk: disk.id, name: "passing".into() },
        });
        if let Some(command) = command {
            world.command_anywhere(command);
        }
        self.advance(self.world.now() + Duration::from_millis(50))
    }
}

/// The rate of a link that takes `time` for so many blocks, in bytes a second.
fn rate_for(blocks: u64, time: Duration) -> u64 {
    blocks * BLOCK_BYTES as u64 * 1000 / u64::try_from(time.as_millis()).expect("it is short")
}

fn submit(world: &mut World, client: ClientId, kind: Kind, blocks: Range<u64>) -> u64 {
    world.submit(client, kind, world.guests.sectors.of_blocks(blocks))
}

fn starved(world: &World, waiting: String) -> Violation {
    Violation::Starved { waiting: waiting + &world.explain_waits() }
}
