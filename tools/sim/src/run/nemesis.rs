//! Decides when faults strike and when they end. `strikes` says what each one does.

use std::time::Duration;

use paddock_types::Time;

use super::workload::Workload;
use crate::agenda::Agenda;
use crate::check::Violation;
use crate::clock::TRUE_PACE;
use crate::dice::Dice;
use crate::host::{HostId, Input, Media, ToData};
use crate::setup::AMPLE_BYTES;
use crate::totals::Fault;
use crate::trace::trace;
use crate::world::{Sighting, Traffic, World};

/// The faults that the nemesis picks from, with their weights in a run that has them.
const FAULTS: &[(Fault, u32)] = &[
    (Fault::LinkReset, 4),
    (Fault::SlowLinks, 6),
    (Fault::HeldTraffic, 8),
    (Fault::Partition, 4),
    (Fault::OneWayPartition, 12),
    (Fault::FalseDeparture, 3),
    (Fault::Pause, 3),
    (Fault::StarvedThread, 6),
    (Fault::HungDisk, 4),
    (Fault::ClockSkew, 1),
    (Fault::Goodbye, 3),
    (Fault::Kill, 4),
    (Fault::PowerLoss, 4),
    (Fault::ZoneReboot, 1),
    (Fault::ColdStart, 1),
    (Fault::FailedSync, 2),
    (Fault::BitRot, 4),
    (Fault::Wipe, 4),
    (Fault::Rollback, 4),
    (Fault::Destruction, 1),
    (Fault::GatewayCrash, 3),
    (Fault::Takeover, 4),
    (Fault::StrandedWrite, 8),
    (Fault::JoinStorm, 1),
    (Fault::Removal, 1),
    (Fault::Reshaping, 6),
    (Fault::DiskRemoval, 1),
    (Fault::LateRollback, 3),
];

/// A duel is a run about one block, its writers and its moves, in which little else happens.
const DUEL: &[(Fault, u32)] = &[
    (Fault::HeldTraffic, 24),
    (Fault::StrandedWrite, 12),
    (Fault::Takeover, 6),
    (Fault::Reshaping, 6),
    (Fault::HungDisk, 2),
    (Fault::Kill, 1),
    (Fault::Wipe, 2),
    (Fault::BitRot, 2),
];

pub(super) struct Nemesis {
    pub(super) dice: Dice,
    pub(super) cues: Agenda<Cue>,
    faults: Vec<(Fault, u32)>,
    /// The longest wait between two faults, and the longest that one lasts.
    gap: Duration,
    longest: Duration,
    /// One new state in so many draws a fault at once, since changes are when things go wrong.
    ambush: u32,
    /// Whether a node may lose data before the last loss is made good.
    pub(super) reckless: bool,
    /// Whom the next fault prefers.
    pub(super) target: Option<HostId>,
    pub(super) obstacles: u64,
    duel: bool,
    raging: bool,
}

#[derive(Debug)]
pub(super) enum Cue {
    /// Any fault, and the next one after it.
    Storm,
    /// Any fault, or the one given, aimed at a host.
    Strike(Option<Fault>, Option<HostId>),
    RollBack {
        host: HostId,
        to: Box<Media>,
        tries: u32,
    },
    /// The second half of [`Fault::LateRollback`]. Only `partner` shares the latest writes of `host`.
    RollBackLate {
        host: HostId,
        to: Box<Media>,
        partner: HostId,
    },
    Clear(u64),
    Start(HostId),
    TrueClock(HostId),
    Scrub(HostId),
    FreeDrive(HostId),
}

impl Nemesis {
    pub(super) fn draw(mut dice: Dice, world: &mut World, storm: Duration, duel: bool) -> Self {
        let rarity = dice.pick(&[2, 3, 3, 5]);
        let mut is_in = |weight| if duel { weight > 6 || dice.one_in(2) } else { dice.one_in(rarity) };
        let faults = if duel { DUEL } else { FAULTS }
            .iter()
            .map(|&(fault, weight)| (fault, weight * u32::from(is_in(weight))));
        let faults = faults.collect();
        if world.setup.capacity_bytes < AMPLE_BYTES {
            world.totals.suffered(Fault::SmallStores);
        }
        let nemesis = Self {
            cues: Agenda::new(),
            faults,
            gap: storm.min(world.lease() * 20) * 2
                / dice.pick(if duel { &[25, 50, 100, 200] } else { &[4, 10, 25, 50] }),
            longest: world.lease() * dice.pick(if duel { &[1, 1, 2, 4] } else { &[1, 4, 8, 16] }),
            ambush: dice.pick(&[0, 0, 10, 3]),
            reckless: dice.one_in(10),
            target: None,
            obstacles: 0,
            duel,
            raging: false,
            dice,
        };
        let Self { gap, longest, ambush, reckless, .. } = nemesis;
        let faults: Vec<_> =
            nemesis.faults.iter().filter(|(_, weight)| *weight > 0).map(|(fault, _)| fault).collect();
        trace!(
            world,
            Events,
            "{storm:?} of {faults:?}; gap {gap:?}, longest {longest:?}, ambush {ambush}, reckless {reckless}"
        );
        nemesis
    }

    pub(super) fn fill_drives(&mut self) {
        self.faults.push((Fault::FullDrive, 6));
        if self.dice.one_in(2) {
            self.faults.push((Fault::ExhaustedDrive, 6));
        }
    }

    pub(super) fn begin(&mut self, world: &mut World) {
        self.raging = true;
        self.cues.at(world.now(), Cue::Storm);
        // Consistency checks and resyncs tidy up within moments, and would hide most of what can go wrong before they have.
        for traffic in [Traffic::ConsistencyChecks, Traffic::ResyncData] {
            if self.dice.one_in(if self.duel { 2 } else { 8 }) {
                let everyone = Vec::from_iter(world.all());
                self.dam(world, traffic, [everyone.clone(), everyone], Time::NEVER);
            }
        }
    }

    /// No more faults, and no more mending: that is now up to the caller.
    pub(super) fn end(&mut self) {
        (self.raging, self.cues) = (false, Agenda::new());
    }

    pub(super) fn due(&self) -> Time {
        self.cues.due()
    }

    /// When a fault that begins now should end.
    pub(super) fn later(&mut self, world: &World) -> Time {
        world.now() + self.dice.any_scale(self.longest)
    }

    pub(super) fn act(&mut self, world: &mut World, workload: &mut Workload) -> Result<(), Violation> {
        match self.cues.next(world.now()) {
            Some(Cue::Storm) => {
                self.cues.at(world.now(), Cue::Strike(None, None));
                self.cues.at(world.now() + self.dice.up_to(self.gap), Cue::Storm);
            }
            Some(Cue::Strike(fault, target)) => {
                self.target = target;
                if let Some(fault) = fault.or_else(|| self.dice.weighted(&self.faults))
                    && self.strike(fault, world, workload).is_some()
                {
                    world.totals.suffered(fault);
                }
            }
            Some(Cue::RollBack { host, to, tries }) => self.roll_back(world, host, to, tries),
            Some(Cue::RollBackLate { host, to, partner }) => self.roll_back_late(world, host, *to, partner),
            Some(Cue::Clear(obstacle)) => {
                trace!(world, Events, "obstacle {obstacle} is cleared");
                world.network.clear(obstacle);
                let held = world.dams.remove(&obstacle).filter(|_| !self.dice.one_in(3));
                world.send_on(held.map(|dam| dam.held).unwrap_or_default());
            }
            Some(Cue::Start(host)) => world.start(host)?,
            Some(Cue::TrueClock(host)) => world.set_pace(host, TRUE_PACE),
            Some(Cue::Scrub(host)) => world.hand(host, Input::Data(ToData::Scrub)),
            Some(Cue::FreeDrive(host)) => world.free_drive(host),
            None => {}
        }
        Ok(())
    }

    pub(super) fn see(&mut self, world: &mut World, sighting: &Sighting) -> Result<(), Violation> {
        match sighting {
            &Sighting::Stopped(host) => {
                let at = if self.raging { self.later(world) } else { world.now() };
                self.cues.at(at, Cue::Start(host));
            }
            Sighting::NewHead(earlier) => {
                let head = std::sync::Arc::clone(world.head());
                let changed_hands =
                    head.slots_changed_since(earlier).into_iter().any(|slot| earlier.slot(slot).is_some());
                if changed_hands && self.dice.one_in(4) {
                    world.audit_everything()?;
                }
                if self.raging && self.dice.one_in(self.ambush) {
                    let changed =
                        head.members().filter(|&(node, member)| earlier.member(node) != Some(member));
                    let moving = head
                        .moves()
                        .flat_map(|(_, moving)| [moving.incoming_replica, moving.outgoing_replica]);
                    let target = self
                        .dice
                        .any(changed.map(|(node, _)| node).chain(moving))
                        .map(|node| world.host_of(node));
                    self.cues
                        .at(world.now() + self.dice.any_scale(world.lease() / 8), Cue::Strike(None, target));
                }
            }
            _ => {}
        }
        Ok(())
    }
}
