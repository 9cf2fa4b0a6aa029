//! Rollbacks that the cluster does not notice, and exactly which wrong answers the limits of promise 7 allow after one.
//!
//! A run goes on after such a rollback, under every check. It is cut short only if a check then fails on a block that
//! the rollback left on fewer replicas, and that neither an unverified copy nor a gateway's own evidence protects.

use std::collections::BTreeMap;

use paddock_membership::{Disk, State};
use paddock_types::{DiskId, Epoch, Generation, NodeId, ObjectId, SlotId, Version};

use super::World;
use crate::check::{Anomaly, Discontinuity, Violation};
use crate::host::{HostId, Media, locate};
use crate::totals::{Fault, Work};
use crate::trace::trace;

/// The version of every block on a drive.
pub(super) type Versions = BTreeMap<(ObjectId, u16), Version>;

/// What one unnoticed rollback has put at risk.
#[derive(Debug)]
pub(super) struct Exposure {
    /// The versions that the drive lost, and that some other replica lacked. `None` if rot hides which they are.
    blocks: Option<Versions>,
    /// Those that are left out of `blocks` because a verifier has them. They are safe unless it loses them too.
    with_verifier: Versions,
    /// The disks whose gateway had seen a later mark than the drive came back with, while it keeps them.
    guarded: BTreeMap<DiskId, (HostId, Option<Generation>)>,
    /// The epoch of the return. A gateway learns of the rollback only when it installs that.
    epoch: Epoch,
    /// The disks that were removed since, while no gateway's evidence protected them. A read can outlast its disk.
    removed: Vec<Disk>,
    /// How many slots had been handed over by then.
    handovers: u64,
}

pub(super) fn versions_on(media: &Media) -> Option<Versions> {
    Some(media.blocks()?.into_iter().map(|(object, it)| ((object, it.block), it.version)).collect())
}

impl World {
    /// The node has returned with an old drive, and is still trusted. Before the rollback it `had` these versions.
    pub(super) fn expose(&mut self, host: HostId, had: Option<Versions>, head: &State) {
        let node = self.host(host).node().expect("only nodes have drives");
        let found = self.inspect(host).map(|copy| copy.store.mark()).unwrap_or_default();
        let mut guarded = BTreeMap::new();
        for gateway in self.running() {
            let process = self.host(gateway).process.as_ref().expect("it runs");
            if process.marks_seen.get(&node).is_some_and(|&seen| !found.covers(seen)) {
                for disk in head.disks().filter(|disk| disk.ownership.is_owned_by(process.attachment)) {
                    let generation = process.generations.get(&disk.id).copied();
                    guarded
                        .extend(process.holds(disk, generation).then_some((disk.id, (gateway, generation))));
                }
            }
        }
        let (blocks, with_verifier) = had.and_then(|had| self.at_risk(node, had, head)).unzip();
        trace!(
            self,
            Events,
            "the rollback of {} is not noticed: {blocks:?}, {guarded:?}",
            self.host(host).name
        );
        self.totals.did(Work::UnnoticedRollbacks, 1);
        let (with_verifier, handovers) =
            (with_verifier.unwrap_or_default(), self.totals.count(Work::Handovers));
        self.exposures.push(Exposure {
            blocks,
            with_verifier,
            guarded,
            epoch: head.epoch(),
            removed: Vec::new(),
            handovers,
        });
    }

    /// The versions that the node has lost and some other replica lacks: those that no verifier has, and the rest.
    fn at_risk(&self, node: NodeId, had: Versions, head: &State) -> Option<(Versions, Versions)> {
        let (drives, mut exposed, mut with_verifier) = (self.drives()?, Versions::new(), Versions::new());
        for (key @ (ObjectId { slot: id, .. }, _), version) in had {
            let has_it = |holder: NodeId| drives[&holder].get(&key).is_some_and(|&copy| copy >= version);
            let Some(slot) = head.slot(id).filter(|slot| slot.is_old_holder(node)) else { continue };
            let is_harmless =
                has_it(node) || slot.all_holders().all(|holder| holder == node || has_it(holder));
            if is_harmless || !head.trusts(node, id) {
                continue;
            }
            if head.verifiers(node, id).any(has_it) {
                with_verifier.insert(key, version);
            } else {
                exposed.insert(key, version);
            }
        }
        Some((exposed, with_verifier))
    }

    /// The host has lost data, while an earlier loss was not yet made good.
    pub(super) fn expose_what_it_would_verify(&mut self, host: HostId) {
        let (head, node) = (self.order.head(), self.hosts[host.0].node());
        let verifies = |slot| head.unverified_copies().any(|(_, of, by)| of == slot && Some(by) == node);
        for Exposure { blocks, with_verifier, .. } in &mut self.exposures {
            if let Some(blocks) = blocks {
                blocks.extend(with_verifier.extract_if(.., |(object, _), _| verifies(object.slot)));
            }
        }
    }

    /// Keeps what is needed to judge the reads that are still under way on a disk that has just been removed.
    pub(super) fn note_removed_disks(&mut self, earlier: &State, head: &State) {
        for at in 0..self.exposures.len() {
            for disk in earlier.disks().filter(|disk| head.disk(disk.id).is_none()) {
                if !self.is_guarded(&self.exposures[at], disk, earlier) {
                    self.exposures[at].removed.push(disk.clone());
                }
            }
        }
    }

    fn drives(&self) -> Option<BTreeMap<NodeId, Versions>> {
        self.nodes().map(|(host, node)| Some((node, versions_on(&self.host(host).media)?))).collect()
    }

    /// Whether the replicas have made up for every unnoticed rollback, as far as they ever can, and the gateways know.
    pub(super) fn has_healed_exposures(&self) -> bool {
        let (Some(drives), None) = (self.drives(), self.wary_gateways().next()) else { return false };
        let has_yet_to_learn = |exposure: &Exposure| {
            let mut views = exposure
                .guarded
                .values()
                .filter_map(|&(host, _)| self.host(host).process.as_ref()?.gateway_view.as_ref());
            views.any(|view| view.epoch() < exposure.epoch)
        };
        if self.exposures.iter().any(has_yet_to_learn) {
            return false;
        }
        let is_alone = |(key @ (object, _), version): (&(ObjectId, u16), &Version)| {
            let holders = self.head().slot(object.slot).into_iter().flat_map(|slot| slot.old_holders());
            let copies = holders.filter(|node| drives[node].get(key).is_some_and(|copy| copy >= version));
            self.head().layer(object.layer).is_some() && copies.count() == 1
        };
        !self.exposures.iter().filter_map(|exposure| exposure.blocks.as_ref()).flatten().any(is_alone)
    }

    /// The hosts whose gateway reports that its reads are held up by a rollback.
    pub(crate) fn wary_gateways(&self) -> impl Iterator<Item = HostId> {
        self.running().filter(|&host| {
            let gateway = self.host(host).process.as_ref().and_then(|process| process.gateway.as_ref());
            gateway.is_some_and(|gateway| gateway.report().rolled_back.is_some())
        })
    }

    /// Whether any slot has changed replicas since a rollback went unnoticed.
    pub(crate) fn has_moved_since_a_rollback(&self) -> bool {
        self.exposures.iter().any(|exposure| exposure.handovers < self.totals.count(Work::Handovers))
    }

    /// Whether an unnoticed rollback has taken a copy of some version of the block.
    pub(crate) fn is_exposed(&self, disk: &Disk, block: u64) -> bool {
        self.exposures.iter().any(|exposure| exposure.includes(disk, block))
    }

    /// Turns a violation into [`Violation::LateRollback`] if the limits of promise 7 allow it.
    pub(crate) fn allow_for_rollbacks(&self, violation: Violation) -> Violation {
        let of_sector =
            |disk, sector: u64| Some((self.head().disk(disk)?, sector / self.guests.sectors.in_a_block()));
        let is_allowed = match violation {
            Violation::History { anomaly: Anomaly::Garbage, .. } => false,
            Violation::History { disk, sector, .. } => {
                self.may_read_stale(disk, sector / self.guests.sectors.in_a_block())
            }
            Violation::Discontinuity { ref disk, block, cause: Discontinuity::History(anomaly), .. } => {
                anomaly != Anomaly::Garbage
                    && self.head().disk_named(disk).is_some_and(|disk| self.may_read_stale(disk.id, block))
            }
            Violation::TooFewCopies { disk, sector, .. } => {
                of_sector(disk, sector).is_some_and(|(disk, block)| self.is_exposed(disk, block))
            }
            // The blocks of a snapshot or clone may come from any disk's layers, but none from the guests' own.
            Violation::WrongHistory { found: Some(_), .. } => self.exposures.iter().any(|exposure| {
                exposure
                    .blocks
                    .as_ref()
                    .is_none_or(|blocks| blocks.keys().any(|it| !self.is_a_guest_s(it.0.slot)))
            }),
            _ => false,
        };
        if is_allowed { Violation::LateRollback(Box::new(violation)) } else { violation }
    }

    /// Whether an unnoticed rollback has taken a copy of the block, and no gateway's evidence protects the disk.
    fn may_read_stale(&self, id: DiskId, block: u64) -> bool {
        self.exposures.iter().any(|exposure| match self.head().disk(id) {
            Some(disk) => exposure.includes(disk, block) && !self.is_guarded(exposure, disk, self.head()),
            None => exposure.removed.iter().any(|disk| disk.id == id && exposure.includes(disk, block)),
        })
    }

    /// A gateway's evidence cannot help once the replica with the last copy has lost it too, nor against a fold,
    /// which the nodes carry out.
    fn is_guarded(&self, exposure: &Exposure, disk: &Disk, state: &State) -> bool {
        let Some(&(host, generation)) = exposure.guarded.get(&disk.id) else { return false };
        let keeps_disk = self.host(host).process.as_ref().is_some_and(|it| it.holds(disk, generation));
        let mut lost = exposure.blocks.iter().flat_map(BTreeMap::keys);
        let was_folded = lost.any(|(object, _)| {
            disk.slot_of(object.index) == object.slot && state.layer(object.layer).is_none()
        });
        keeps_disk
            && !was_folded
            && disk.ownership.migration().is_none()
            && !self.totals.has(Fault::SecondLoss)
    }

    fn is_a_guest_s(&self, slot: SlotId) -> bool {
        let mut users = self.head().disks().filter(|disk| disk.slots().contains(&slot)).peekable();
        users.peek().is_some() && users.all(|disk| self.guests.histories.keys().any(|key| key.0 == disk.id))
    }
}

impl Exposure {
    fn includes(&self, disk: &Disk, block: u64) -> bool {
        let (object, range) = locate(disk, block);
        let is_it = |&(lost, within): &(ObjectId, u16)| {
            (lost.slot, lost.index, within) == (object.slot, object.index, range.start)
        };
        self.blocks.as_ref().is_none_or(|blocks| blocks.keys().any(is_it))
    }
}
