//! What each fault does. One that finds nothing to strike, or would pass the design's limits, yields `None`.

use paddock_membership::{Command, Intent};
use paddock_types::{DiskId, ObjectIndex, Time};

use super::nemesis::{Cue, Nemesis};
use super::workload::Workload;
use crate::clock::TRUE_PACE;
use crate::guest::Kind;
use crate::host::{HostId, Media, Thread};
use crate::network::{Lane, Obstacle};
use crate::totals::Fault;
use crate::trace::trace;
use crate::world::{Dam, Ending, Traffic, World};

const MOST_NODES: usize = 20;
const DATA_LANES: &[Lane] = &[Lane::Guest, Lane::Resync];

impl Nemesis {
    pub(super) fn strike(&mut self, fault: Fault, world: &mut World, workload: &mut Workload) -> Option<()> {
        match fault {
            Fault::LinkReset
            | Fault::SlowLinks
            | Fault::Partition
            | Fault::OneWayPartition
            | Fault::FalseDeparture => self.strike_network(fault, world),
            Fault::Pause | Fault::StarvedThread | Fault::HungDisk | Fault::ClockSkew => {
                self.strike_timing(fault, world)
            }
            Fault::Goodbye
            | Fault::Kill
            | Fault::PowerLoss
            | Fault::ZoneReboot
            | Fault::ColdStart
            | Fault::FailedSync => self.strike_process(fault, world),
            Fault::BitRot | Fault::Wipe | Fault::Rollback | Fault::Destruction => {
                self.strike_disk(fault, world)
            }
            Fault::GatewayCrash | Fault::Takeover | Fault::StrandedWrite | Fault::DiskRemoval => {
                self.strike_guest(fault, world, workload)
            }
            Fault::LateRollback => self.prepare_late_rollback(world, workload),
            Fault::FullDrive | Fault::ExhaustedDrive => self.fill_file_systems(fault, world),
            Fault::HeldTraffic => self.hold_traffic(world, workload),
            Fault::JoinStorm | Fault::Removal | Fault::Reshaping => self.strike_membership(fault, world),
            _ => unreachable!("{fault:?} comes about by itself"),
        }
    }

    /// Fills the file system of one node or of all, for a while or until the storm is over.
    fn fill_file_systems(&mut self, fault: Fault, world: &mut World) -> Option<()> {
        let mut nodes = Vec::from_iter(world.nodes().map(|(host, _)| host));
        if self.dice.one_in(2) {
            nodes = vec![self.victim(nodes.into_iter())?];
        }
        let lasts = self.dice.one_in(2);
        for host in nodes {
            world.fill_drive(host, fault, self.dice.pick(&[0, 0, 2, 16]));
            if !lasts {
                let until = self.later(world);
                self.cues.at(until, Cue::FreeDrive(host));
            }
        }
        Some(())
    }

    fn strike_network(&mut self, fault: Fault, world: &mut World) -> Option<()> {
        let (victim, until) = (self.victim(world.running())?, self.later(world));
        let (mut side, mut others): (Vec<_>, Vec<_>) = world.all().partition(|_| self.dice.one_in(3));
        if self.dice.one_in(2) {
            others.append(&mut side);
        }
        others.retain(|&host| host != victim);
        side.push(victim);
        let lanes = self.dice.pick(&[
            Lane::ALL,
            Lane::ALL,
            DATA_LANES,
            &[Lane::Guest],
            &[Lane::Resync],
            &[Lane::Control],
        ]);
        match fault {
            Fault::LinkReset => {
                for other in others {
                    let lane = self.dice.pick(&[Lane::Control, Lane::Guest, Lane::Resync]);
                    world.disconnect(victim, world.host(other).peer, lane);
                    world.disconnect(other, world.host(victim).peer, lane);
                }
            }
            Fault::Partition => {
                self.obstruct(world, [side.clone(), others.clone()], Lane::ALL, false, until);
                self.obstruct(world, [others, side], Lane::ALL, false, until);
            }
            Fault::FalseDeparture => self.obstruct(
                world,
                [side, world.all().collect()],
                &[Lane::Liveness],
                false,
                until + world.lease(),
            ),
            _ => {
                if self.dice.one_in(2) {
                    others.retain(|_| self.dice.one_in(2));
                }
                let ends = if self.dice.one_in(2) { [side, others] } else { [others, side] };
                self.obstruct(world, ends, lanes, fault == Fault::SlowLinks, until);
            }
        }
        Some(())
    }

    /// Aims at the replicas of a block in use, and at its gateway.
    fn hold_traffic(&mut self, world: &mut World, workload: &Workload) -> Option<()> {
        let plan = &workload.disks[self.dice.below(workload.disks.len())];
        let mut replicas = replicas(world, plan.id?, self.dice.pick(&plan.patches).start)?;
        let spared = self.dice.pick(&[1, 2, 2]).min(replicas.len() - 1);
        (0..spared).for_each(|_| _ = replicas.swap_remove(self.dice.below(replicas.len())));
        let (everyone, until) = (Vec::from_iter(world.all()), self.later(world));
        let gateways = Vec::from_iter(self.dice.any(world.guests.clients.values().map(|client| client.host)));
        let (traffic, ends) = match self.dice.below(10) {
            0 | 1 => (Traffic::Io, [gateways, replicas]),
            2 => (Traffic::Io, [replicas, gateways]),
            3 => (Traffic::Writes, [gateways, replicas]),
            4 => (Traffic::Events, [everyone, replicas]),
            5 => (Traffic::Events, [everyone, [replicas, gateways].concat()]),
            6 => (Traffic::Resyncs, [replicas, everyone]),
            7 => (Traffic::ResyncData, [replicas, everyone]),
            _ => (Traffic::Notices, [everyone, Vec::new()]),
        };
        self.dam(world, traffic, ends, until);
        Some(())
    }

    pub(super) fn dam(
        &mut self,
        world: &mut World,
        traffic: Traffic,
        [from, to]: [Vec<HostId>; 2],
        until: Time,
    ) {
        self.obstacles += 1;
        trace!(
            world,
            Events,
            "obstacle {}: {} to {}, {traffic:?} held",
            self.obstacles,
            names(world, &from),
            names(world, &to)
        );
        world.dams.insert(self.obstacles, Dam { traffic, from, to, held: Vec::new() });
        self.cues.at(until, Cue::Clear(self.obstacles));
    }

    fn strike_timing(&mut self, fault: Fault, world: &mut World) -> Option<()> {
        let (victim, until) = (self.victim(world.running())?, self.later(world));
        let threads = if fault == Fault::Pause { Thread::ALL } else { &[self.dice.pick(Thread::ALL)] };
        trace!(
            world,
            Events,
            "{fault:?} {threads:?} on {} for {:?}",
            world.host(victim).name,
            until - world.now()
        );
        match fault {
            Fault::HungDisk => world.hang_disk(victim, until),
            Fault::ClockSkew => {
                world.set_pace(
                    victim,
                    self.dice.pick(&[TRUE_PACE / 8, TRUE_PACE / 2, TRUE_PACE * 2, TRUE_PACE * 5]),
                );
                self.cues.at(until, Cue::TrueClock(victim));
            }
            _ => world.hold(victim, threads, until),
        }
        Some(())
    }

    fn strike_process(&mut self, fault: Fault, world: &mut World) -> Option<()> {
        let victim = self.node(world)?;
        let any_ending = self.dice.pick(&[Ending::Goodbye, Ending::Kill, Ending::PowerLoss]);
        let zone = |world: &World, host| Some(world.head().member(world.host(host).node()?)?.zone.clone());
        match fault {
            Fault::Goodbye => world.stop(victim, Ending::Goodbye),
            Fault::Kill => world.stop(victim, Ending::Kill),
            Fault::PowerLoss => world.stop(victim, Ending::PowerLoss),
            Fault::FailedSync => {
                world.hosts[victim.0].media.device.fail_next_sync();
                // It is counted when it happens.
                return None;
            }
            _ => {
                for host in world.all() {
                    if fault == Fault::ColdStart || zone(world, host) == zone(world, victim) {
                        world.stop(host, any_ending);
                    }
                }
            }
        }
        Some(())
    }

    fn strike_disk(&mut self, fault: Fault, world: &mut World) -> Option<()> {
        let victim = self.node(world)?;
        if fault == Fault::Rollback {
            let to = Box::new(world.host(victim).media.after_power_loss());
            let at = self.later(world);
            self.cues.at(at, Cue::RollBack { host: victim, to, tries: 4 });
            // It is counted when it happens.
            return None;
        }
        let may_take_log = self.may_lose(world, victim)?;
        match fault {
            Fault::Wipe => {
                let (blank, whole) = (Media::blank(&mut self.dice), may_take_log && !self.dice.one_in(4));
                world.replace_media(victim, blank, whole).then_some(())
            }
            Fault::Destruction => may_take_log.then(|| world.destroy(victim)),
            _ if may_take_log && self.dice.one_in(8) => {
                world.rot_file(victim);
                Some(())
            }
            _ => {
                let at = self.later(world);
                self.cues.at(at, Cue::Scrub(victim));
                if self.dice.one_in(2) {
                    self.rot_block(world, victim)
                } else {
                    world.rot_anywhere(victim).then_some(())
                }
            }
        }
    }

    /// Rot at random seldom meets the same block twice, so a reckless run aims at its other copies too.
    fn rot_block(&mut self, world: &mut World, victim: HostId) -> Option<()> {
        let is_member = |&(host, node): &_| host != victim && world.head().member(node).is_some();
        let mut others = Vec::from_iter(world.nodes().filter(is_member).map(|(host, _)| host));
        others.retain(|host| self.reckless && !world.retired.contains(host) && !self.dice.one_in(4));
        let rotten = world.rot_block(victim, &others);
        if rotten > 1 {
            world.totals.suffered(Fault::SharedRot);
        }
        (rotten > 0).then_some(())
    }

    pub(super) fn roll_back(&mut self, world: &mut World, host: HostId, to: Box<Media>, tries: u32) {
        let whole = self.may_lose(world, host).map(|may_take_log| may_take_log && !self.dice.one_in(4));
        if whole.is_some_and(|whole| world.replace_media(host, (*to).clone(), whole)) {
            world.totals.suffered(Fault::Rollback);
        } else if let Some(tries) = tries.checked_sub(1) {
            self.cues.at(world.now() + world.lease() / 2, Cue::RollBack { host, to, tries });
        }
    }

    /// Copies one replica's drive, and then begins a write that another replica misses.
    fn prepare_late_rollback(&mut self, world: &mut World, workload: &mut Workload) -> Option<()> {
        let client = workload.client(world, self.dice.below(workload.disks.len()))?;
        let (gateway, disk) = (world.guests.clients[&client].host, world.guests.clients[&client].disk);
        let sectors = workload.issue(world, client, Kind::Write)?;
        let mut replicas = replicas(world, disk, sectors.start)?;
        let [host, partner, third] = [(); 3].map(|()| replicas.swap_remove(self.dice.below(replicas.len())));
        if self.dice.one_in(2) {
            world.stop(third, Ending::Goodbye);
        }
        let until = self.later(world);
        self.obstruct(world, [vec![gateway, host, partner], vec![third]], DATA_LANES, false, until);
        let to = Box::new(world.host(host).media.after_power_loss());
        let at = world.now() + self.dice.up_to(world.lease() / 4);
        self.cues.at(at, Cue::RollBackLate { host, to, partner });
        // It is counted when it happens.
        None
    }

    pub(super) fn roll_back_late(&mut self, world: &mut World, host: HostId, to: Media, partner: HostId) {
        let Some(may_take_log) = self.may_lose(world, host) else { return };
        if !world.replace_media(host, to, may_take_log && self.dice.one_in(2)) {
            return;
        }
        world.totals.suffered(Fault::LateRollback);
        let victims = match self.dice.below(3) {
            0 => Vec::new(),
            1 => world.nodes().map(|(node, _)| node).collect(),
            _ => world.all().collect(),
        };
        victims.into_iter().for_each(|victim| world.stop(victim, Ending::PowerLoss));
        let until = self.later(world) + self.dice.up_to(world.lease() * 4);
        self.obstruct(world, [vec![partner], world.all().collect()], DATA_LANES, false, until);
    }

    /// Whether the node may lose its store now, and if so whether it may lose its file as well.
    /// The order of events survives one old disk among three voters or more, and is never put to more than that.
    fn may_lose(&self, world: &mut World, host: HostId) -> Option<bool> {
        world.review_rot();
        let is_member =
            world.head().member(world.host(host).node()?).is_some() && !world.retired.contains(&host);
        // The founder orders the seating of the others alone, so for a moment longer its disk is the only one.
        let knows_of_voters = |other| matches!(paddock_consensus::recorded_view(&world.host(other).media.file), Ok(Some(view)) if view.voters().len() >= 3);
        let may_take_log = !world.has_lost_a_log()
            && world.head().voters().len() >= 3
            && world.all().any(|other| other != host && knows_of_voters(other));
        (is_member && (self.reckless || !world.has_losses())).then_some(may_take_log)
    }

    fn strike_guest(&mut self, fault: Fault, world: &mut World, workload: &mut Workload) -> Option<()> {
        let client = workload.client(world, self.dice.below(workload.disks.len()))?;
        let (host, disk) = (world.guests.clients[&client].host, world.guests.clients[&client].disk);
        let until = self.later(world);
        match fault {
            Fault::GatewayCrash => {
                world.stop(host, self.dice.pick(&[Ending::Kill, Ending::Kill, Ending::PowerLoss]))
            }
            Fault::DiskRemoval => world.command(self.node(world)?, Command::RemoveDisk { disk, force: true }),
            Fault::Takeover => {
                // The old gateway is kept from hearing of it, or at least from being heard.
                let everyone: Vec<_> = world.all().collect();
                if self.dice.one_in(3) {
                    self.obstruct(
                        world,
                        [vec![host], everyone],
                        &[Lane::Control, Lane::Liveness],
                        false,
                        until + world.lease(),
                    );
                } else {
                    world.command(self.node(world)?, Command::TakeOver { disk });
                    // So are some of the replicas, which then go on serving it.
                    let plan = workload.disks.iter().find(|plan| plan.id == Some(disk))?;
                    let mut deaf = replicas(world, disk, plan.patches[0].start)?;
                    deaf.retain(|_| self.dice.one_in(2));
                    deaf.push(host);
                    self.dam(world, Traffic::Events, [everyone, deaf], until);
                }
                workload.open_elsewhere(world, disk, Some(host));
            }
            _ => {
                let sectors = workload.issue(world, client, Kind::Write)?;
                let mut replicas = replicas(world, disk, sectors.start)?;
                let reached: Vec<_> = (0..self.dice.pick(&[1, 1, 2]))
                    .map(|_| replicas.swap_remove(self.dice.below(replicas.len())))
                    .collect();
                let slow = self.dice.one_in(3);
                self.obstruct(world, [vec![host], replicas], &[Lane::Guest], slow, until);
                if self.dice.one_in(2) {
                    // Nor do the others hear of the write from whoever has it, for a while.
                    let (everyone, until) =
                        (world.all().filter(|&other| other != host).collect(), self.later(world));
                    self.obstruct(world, [reached.clone(), everyone], DATA_LANES, false, until);
                }
                let next = self.dice.pick(&[
                    None,
                    Some(Fault::GatewayCrash),
                    Some(Fault::Takeover),
                    Some(Fault::Takeover),
                ]);
                self.cues.at(
                    world.now() + self.dice.any_scale(world.lease() / 2),
                    Cue::Strike(next, reached.first().copied()),
                );
            }
        }
        Some(())
    }

    fn strike_membership(&mut self, fault: Fault, world: &mut World) -> Option<()> {
        let through = self.dice.any(world.nodes().filter(|&(host, _)| world.host(host).is_running()))?.0;
        let node = world.host(self.node(world)?).node()?;
        let command = match (fault, self.dice.below(6)) {
            (Fault::JoinStorm, _) => {
                let room = MOST_NODES.checked_sub(world.nodes().count() + 1)? + 1;
                for _ in 0..self.dice.pick(&[1, 1, 2, 3, 6]).min(room) {
                    let host = world.add_node(None);
                    self.cues.at(world.now() + self.dice.any_scale(world.lease()), Cue::Start(host));
                }
                return Some(());
            }
            (Fault::Removal, _) => Command::SetIntent { node, intent: Intent::Remove },
            _ if world.head().member(node)?.intent == Intent::Remove => return None,
            (_, 0) => Command::SetIntent { node, intent: Intent::Drain },
            (_, 1) => Command::SetIntent { node, intent: Intent::Serve },
            (_, 2) => Command::SetZone { node, zone: format!("z{}", 1 + self.dice.below(4)) },
            _ => Command::SetWeight { node, weight: self.dice.pick(&[1, 100, 10_000]) },
        };
        world.command(through, command);
        Some(())
    }

    fn obstruct(
        &mut self,
        world: &mut World,
        [from, to]: [Vec<HostId>; 2],
        lanes: &'static [Lane],
        slow: bool,
        until: Time,
    ) {
        self.obstacles += 1;
        let (name, delay) = (self.obstacles, slow.then(|| self.dice.any_scale(world.lease() * 2)));
        trace!(
            world,
            Events,
            "obstacle {name}: {} to {}, {lanes:?}, delay {delay:?}",
            names(world, &from),
            names(world, &to)
        );
        world.network.obstacles.push(Obstacle { name, from, to, lanes, delay });
        self.cues.at(until, Cue::Clear(name));
    }

    fn node(&mut self, world: &World) -> Option<HostId> {
        self.victim(world.running().filter(|&host| world.host(host).node().is_some()))
    }

    fn victim(&mut self, hosts: impl Iterator<Item = HostId>) -> Option<HostId> {
        let hosts: Vec<_> = hosts.collect();
        self.target.filter(|target| hosts.contains(target)).or_else(|| self.dice.any(hosts))
    }
}

/// The old and new replicas of a sector.
fn replicas(world: &World, disk: DiskId, sector: u64) -> Option<Vec<HostId>> {
    let index = ObjectIndex::containing(world.guests.sectors.offset(sector));
    let slot = world.head().slot(world.head().disk(disk)?.slot_of(index))?;
    Some(slot.all_replicas().map(|node| world.host_of(node)).collect())
}

fn names(world: &World, hosts: &[HostId]) -> String {
    Vec::from_iter(hosts.iter().map(|&host| world.host(host).name.as_str())).join(" ")
}
