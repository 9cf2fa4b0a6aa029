//! Keeps a guest that has lost its disk from coming back with a new key, by a migration or by a save and a restore.
//!
//! Its memory no longer matches the disk, and the cluster cannot see whose memory a hypervisor receives. So **once a guest
//! has lost a disk, a hypervisor that receives one gets that disk only on an operator's word.** The word is either of two:
//!
//! - The host that the guest leaves. That host must have the disk, and no client that has lost it may run there.
//! - A forced readmission, which says that the guests which have lost the disk at a host will never run again.

use imbl::{OrdMap, OrdSet};
use paddock_types::{DiskId, GatewayId};

use crate::{Disk, Event, Format, KeyState, Process, Revocation, State};

/// The hosts at which a client has lost each disk. `None` until an event has the state watch for that.
pub(crate) type LossesByDisk = Option<OrdMap<DiskId, OrdSet<GatewayId>>>;

impl State {
    /// The host of a client that stands in the way of this migration.
    pub fn replaced_guest(&self, disk: &Disk, from: Option<GatewayId>, to: GatewayId) -> Option<GatewayId> {
        let writer = disk.ownership.writer().map(|it| it.key);
        let mut losers = self.losers_of(disk).filter(|it| Some(it.key) != writer);
        let Some(from) = from else {
            let with_tokens = self.additions.lost_tokens.as_ref().and_then(|it| it.get(&disk.id));
            let running = losers.map(|it| it.host).chain(with_tokens.into_iter().flatten().copied());
            // No guest migrates to its own host, but a saved one can be restored there.
            let saved = self.lost_guests(disk.id).into_iter().flatten().copied();
            return running.filter(|&host| host != to).chain(saved).next();
        };
        // A gateway reports the end of each process of its boot. Of other clients, only an operator can say that.
        let may_run = |it: &Revocation| match (it.key.process(), writer.and_then(|key| key.process())) {
            (Some(loser), Some(writer)) if loser != loser.shortened() => loser.boot == writer.boot,
            _ => self.awaits_readmission(&disk.name, it),
        };
        losers.any(|it| it.host == from && may_run(it)).then_some(from)
    }

    /// The host of a guest that this hypervisor at `host` may receive, although no migration has begun. The end of a
    /// replaced guest's process says nothing, since the guest may have been saved.
    pub(super) fn guest_that_has_lost(
        &self,
        disk: &Disk,
        host: GatewayId,
        hypervisor: Process,
    ) -> Option<GatewayId> {
        let has_rebooted = |it: &Revocation| {
            let loser = it.key.process().filter(|&loser| loser != loser.shortened());
            it.host == host && loser.is_some_and(|loser| loser.boot != hypervisor.boot)
        };
        let revoked = self.owners.revocations(&disk.name).iter();
        let may_run = revoked.filter(|it| self.awaits_readmission(&disk.name, it) && !has_rebooted(it));
        self.lost_guests(disk.id).into_iter().flatten().copied().chain(may_run.map(|it| it.host)).next()
    }

    pub(crate) fn lost_guests(&self, disk: DiskId) -> Option<&OrdSet<GatewayId>> {
        self.additions.lost_guests.as_ref()?.get(&disk)
    }

    fn awaits_readmission(&self, name: &str, revocation: &Revocation) -> bool {
        // In earlier formats, a readmission leaves no trace but the lifted bar.
        revocation.state == KeyState::Revoked
            && (self.format() >= Format::THIRD || self.owners.is_barred(name, revocation.host))
    }

    /// Revocations go by name, and the state keeps no former names. So any that could be from under one counts.
    fn losers_of<'a>(&'a self, disk: &'a Disk) -> impl Iterator<Item = &'a Revocation> {
        let others = (disk.named > disk.created).then_some(&self.owners.revocations).into_iter().flatten();
        let others = others.filter(|(name, _)| !name.contains('@')).flat_map(move |(name, all)| {
            let is_another_s =
                move |it: &Revocation| self.disk_named(name).is_some_and(|other| other.named < it.since);
            all.iter().filter(move |it| (disk.created..=disk.named).contains(&it.since) && !is_another_s(it))
        });
        self.owners.revocations(&disk.name).iter().chain(others)
    }

    /// An event that changes nothing for clients, for whoever needs a current view before a command.
    pub fn barrier(&self) -> Event {
        let is_due = self.format() >= Format::THIRD && self.additions.lost_guests.is_none();
        if is_due { Event::WatchLosses } else { Event::Barrier }
    }
}
