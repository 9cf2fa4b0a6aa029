//! What a cluster of format 3 asks about a guest that has lost its disk. It is frozen, and can be deleted with
//! `apply/format_3.rs` once no supported log has entries of that format.
//!
//! That format notes the hosts at which a guest has lost each disk or name, and admits any loaded guest where there are none.

use imbl::{OrdMap, OrdSet};
use paddock_catalogue::{Disk, Key, KeyState, Process, Program, Step};
use paddock_types::{DiskId, GatewayId};

use super::excerpt::exports_of;
use crate::{AccessControl, ExportStatus, ONE_WRITER, Owners, Revocation};

/// The hosts at which a client has lost each disk. `None` until an event has the state watch for that.
pub type LossesByDisk = Option<OrdMap<DiskId, OrdSet<GatewayId>>>;
/// The same for each name that an export has given up.
pub type LossesByName = Option<OrdMap<String, OrdSet<GatewayId>>>;

impl Revocation {
    /// A readmitted key that was [shortened](Key::shortened) still keeps its process out if that is a hypervisor.
    pub(super) fn was_readmitted_for(&self, shown: Key) -> bool {
        let is_hypervisor =
            matches!((self.key, shown), (Key::Process(_, Program::Vm), Key::Process(_, Program::Vm)));
        self.state == KeyState::Readmitted && !is_hypervisor
    }

    /// Whether its guest may have lost the export while it ran. A process also lapses when another boot gets its host's
    /// name, so only a name is known to have closed.
    pub(crate) fn may_be_replaced(&self) -> bool {
        self.state == KeyState::Revoked || (self.state == KeyState::Closed && !self.key.is_name())
    }
}

impl AccessControl {
    /// The host of a guest that this hypervisor at `host` may receive, although no migration has begun. The end of a
    /// replaced guest's process says nothing, since the guest may have been saved.
    fn guest_that_has_lost(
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

    pub fn lost_guests(&self, disk: DiskId) -> Option<&OrdSet<GatewayId>> {
        self.lost_guests.as_ref()?.get(&disk)
    }

    /// Revocations go by name, and the state keeps no former names. So any that could be from under one counts,
    /// unless the state would have noted a loss of this disk at its host.
    pub(crate) fn losers_under_former_names<'a>(
        &'a self,
        disk: &'a Disk,
    ) -> impl Iterator<Item = (&'a str, &'a Revocation)> {
        let others = (disk.named > disk.created).then_some(&self.owners.revocations).into_iter().flatten();
        let others = others.filter(|(name, _)| !name.contains('@')).flat_map(move |(name, all)| {
            let is_another_s =
                move |it: &Revocation| self.disk_named(name).is_some_and(|other| other.named < it.since);
            all.iter()
                .filter(move |it| (disk.created..=disk.named).contains(&it.since) && !is_another_s(it))
                .map(move |it| (name.as_str(), it))
        });
        let is_noted = |host| self.lost_guests(disk.id).is_some_and(|hosts| hosts.contains(&host));
        others.filter(move |(_, it)| self.lost_guests.is_none() || is_noted(it.host))
    }

    /// Whether bounds and shared floors are in force. In format 3, `Event::WatchLosses` has switched them on.
    pub(crate) fn has_bounds(&self) -> bool {
        self.has(ONE_WRITER) || self.lost_guests.is_some()
    }
}

impl ExportStatus<'_> {
    /// The host at which a guest has lost the export, if that may be the guest which this hypervisor is to receive.
    pub fn replaced_guest_for(&self, hypervisor: Option<Process>) -> Option<GatewayId> {
        let disk = Some(self.disk.id).filter(|_| self.snapshot.is_none());
        self.state.guest_that_has_lost(self.name, disk, self.host, hypervisor)
    }

    /// The host at which a [readmitted](KeyState::Readmitted) program has lost the export. [`Self::admission`] lets it
    /// in, but it may be a replaced guest.
    pub fn readmitted_at(&self, key: Key) -> Option<GatewayId> {
        let mut all =
            self.state.owners.revocations(self.name).iter().filter(|it| it.state == KeyState::Readmitted);
        all.find(|it| it.key.is_same_client(key) && self.record(key).is_none()).map(|it| it.host)
    }
}

impl Owners {
    /// Before format 3, a readmission leaves no trace on a revoked name but the lifted bar.
    pub(crate) fn stop_readmitted_names(&mut self) {
        for (name, all) in self.revocations.clone() {
            for it in all {
                if it.key.is_name() && !self.is_barred(&name, it.host) {
                    self.step_revoked(&name, it.host, Step::CallStopped, Some(it.key));
                }
            }
        }
    }

    pub(crate) fn lost_exports(&self) -> Vec<String> {
        self.revocations.keys().cloned().collect()
    }
}
