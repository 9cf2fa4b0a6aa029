//! Keeps a guest that has lost its disk from coming back with a new key, by a migration or by a save and a restore.
//!
//! Its memory no longer matches the disk, and the cluster cannot see whose memory a hypervisor receives. So **once a guest
//! has lost a disk, a hypervisor that receives one gets that disk only on an operator's word.** The word is either of two:
//!
//! - The host that the guest leaves. That host must have the disk, and no client that has lost it may run there.
//! - A forced readmission, which says that the guests which have lost the disk at a host will never run again.

use imbl::{OrdMap, OrdSet};
use paddock_catalogue::{Disk, Key, KeyState, Process};
use paddock_state_base::Format;
use paddock_types::{DiskId, GatewayId};

use super::excerpt::exports_of;
use crate::{AccessControl, Revocation};

/// The hosts at which a client has lost each disk. `None` until an event has the state watch for that.
pub type LossesByDisk = Option<OrdMap<DiskId, OrdSet<GatewayId>>>;
/// The same for each name that an export has given up.
pub type LossesByName = Option<OrdMap<String, OrdSet<GatewayId>>>;

impl Revocation {
    /// Whether its guest may have lost the export while it ran. A process also lapses when another boot gets its host's
    /// name, so only a name is known to have closed.
    pub(crate) fn may_be_replaced(&self) -> bool {
        self.state == KeyState::Revoked || (self.state == KeyState::Closed && !self.key.is_name())
    }
}

impl AccessControl {
    /// The host of a client that stands in the way of this migration.
    pub fn replaced_guest(&self, disk: &Disk, from: Option<GatewayId>, to: GatewayId) -> Option<GatewayId> {
        let writer = disk.ownership.writer().map(|it| it.key);
        let mut losers = self.losers_of(disk).map(|(_, it)| it).filter(|it| Some(it.key) != writer);
        let Some(from) = from else {
            let with_tokens = self.lost_tokens.as_ref().and_then(|it| it.get(&disk.id));
            let losers = losers.filter(|it| it.state != KeyState::Closed || it.may_be_replaced());
            let running = losers.map(|it| it.host).chain(with_tokens.into_iter().flatten().copied());
            // No guest migrates to its own host, but a saved one can be restored there.
            let saved = [self.lost_guests(disk.id), self.lost_name(&disk.name)];
            let saved = saved.into_iter().flatten().flatten().copied();
            return running.filter(|&host| host != to).chain(saved).next();
        };
        // A gateway reports the end of each process of its boot. Of other clients, only an operator can say that.
        let may_run = |it: &Revocation| match (it.key.process(), writer.and_then(|key| key.process())) {
            (Some(loser), Some(writer)) if loser != loser.shortened() => {
                loser.boot == writer.boot && it.state != KeyState::Closed
            }
            _ => self.awaits_readmission(&disk.name, it),
        };
        losers.any(|it| it.host == from && may_run(it)).then_some(from)
    }

    /// The name for which the host must be readmitted before a guest migrates from it. The disk may since have been renamed.
    pub fn name_of_loss<'a>(&'a self, disk: &'a Disk, host: GatewayId) -> &'a str {
        let own =
            self.losers_of(disk).find(|(name, it)| it.host == host && self.awaits_readmission(name, it));
        own.map_or(&disk.name, |(name, _)| name)
    }

    /// The host of a guest that this hypervisor at `host` may receive, although no migration has begun. The end of a
    /// replaced guest's process says nothing, since the guest may have been saved.
    pub(super) fn guest_that_has_lost(
        &self,
        export: &str,
        disk: Option<DiskId>,
        host: GatewayId,
        hypervisor: Option<Process>,
    ) -> Option<GatewayId> {
        let has_rebooted = |it: &Revocation| {
            let loser = it.key.process().filter(|&loser| loser != loser.shortened());
            it.host == host && loser.zip(hypervisor).is_some_and(|(loser, own)| loser.boot != own.boot)
        };
        let revoked = self.owners.revocations(export).iter();
        // A gateway is told only its own bars, so before format 3 it cannot see another host's readmission.
        let may_run = revoked.filter(|it| it.may_be_replaced() && !has_rebooted(it));
        let noted = [disk.and_then(|disk| self.lost_guests(disk)), self.lost_name(export)];
        noted.into_iter().flatten().flatten().copied().chain(may_run.map(|it| it.host)).next()
    }

    /// The losses under a disk's name, and under the names of its snapshots.
    pub fn lost_names_of(&self, disk: &str) -> impl Iterator<Item = (&String, &OrdSet<GatewayId>)> {
        self.lost_names.iter().flat_map(move |all| exports_of(all, disk))
    }

    fn lost_name(&self, export: &str) -> Option<&OrdSet<GatewayId>> {
        self.lost_names.as_ref()?.get(export)
    }

    /// Whether a revocation must outlast its process, whose guest may have been saved. Before format 3, nothing else tells
    /// other hosts of the loss.
    pub fn is_only_trace_of_loss(&self, name: &str, revocation: &Revocation) -> bool {
        self.format() < Format::THIRD
            && matches!(revocation.key, Key::Vm(_))
            && self.owners.is_barred(name, revocation.host)
    }

    pub fn lost_guests(&self, disk: DiskId) -> Option<&OrdSet<GatewayId>> {
        self.lost_guests.as_ref()?.get(&disk)
    }

    fn awaits_readmission(&self, name: &str, revocation: &Revocation) -> bool {
        // In earlier formats, a readmission leaves no trace but the lifted bar.
        revocation.state == KeyState::Revoked
            && (self.format() >= Format::THIRD || self.owners.is_barred(name, revocation.host))
    }

    /// Revocations go by name, and the state keeps no former names. So any that could be from under one counts,
    /// unless the state would have noted a loss of this disk at its host.
    fn losers_of<'a>(&'a self, disk: &'a Disk) -> impl Iterator<Item = (&'a str, &'a Revocation)> {
        let others = (disk.named > disk.created).then_some(&self.owners.revocations).into_iter().flatten();
        let others = others.filter(|(name, _)| !name.contains('@')).flat_map(move |(name, all)| {
            let is_another_s =
                move |it: &Revocation| self.disk_named(name).is_some_and(|other| other.named < it.since);
            all.iter()
                .filter(move |it| (disk.created..=disk.named).contains(&it.since) && !is_another_s(it))
                .map(move |it| (name.as_str(), it))
        });
        let is_noted = |host| self.lost_guests(disk.id).is_some_and(|hosts| hosts.contains(&host));
        let others = others.filter(move |(_, it)| self.lost_guests.is_none() || is_noted(it.host));
        self.owners.revocations(&disk.name).iter().map(|it| (disk.name.as_str(), it)).chain(others)
    }

    /// Whether the log has had `Event::WatchLosses`. Earlier entries replay without bounds.
    pub(crate) fn watches_losses(&self) -> bool {
        self.lost_guests.is_some()
    }
}
