//! Whether a migration may be that of a guest which has lost its disk.
//!
//! Such a guest would arrive with a new key, and with memory that does not match the disk. The cluster cannot see whose
//! memory a destination receives. So there is one rule: **a disk migrates only if no client that has lost it may run on
//! the host that the guest leaves.** Unless the caller names that host, it can be any but the destination.

use imbl::{OrdMap, OrdSet};
use paddock_types::{DiskId, GatewayId};

use crate::{Disk, Event, Format, KeyState, Revocation, State};

/// The hosts at which a client has lost each disk with its token. `None` until [`Event::WatchTokens`].
pub(crate) type LostTokens = Option<OrdMap<DiskId, OrdSet<GatewayId>>>;

impl State {
    /// The host of a client that stands in the way of this migration.
    pub fn replaced_guest(&self, disk: &Disk, from: Option<GatewayId>, to: GatewayId) -> Option<GatewayId> {
        let writer = disk.ownership.writer().map(|it| it.key);
        let mut losers = self.losers_of(disk).filter(|it| Some(it.key) != writer);
        let Some(from) = from else {
            let with_tokens = self.additions.lost_tokens.as_ref().and_then(|it| it.get(&disk.id));
            let mut hosts = losers.map(|it| it.host).chain(with_tokens.into_iter().flatten().copied());
            return hosts.find(|&host| host != to);
        };
        // A gateway reports the end of each process of its boot. Of other clients, only an operator can say that.
        let may_run = |it: &Revocation| match (it.key.process(), writer.and_then(|key| key.process())) {
            (Some(loser), Some(writer)) if loser != loser.shortened() => loser.boot == writer.boot,
            _ => self.awaits_readmission(&disk.name, it),
        };
        losers.any(|it| it.host == from && may_run(it)).then_some(from)
    }

    pub(super) fn awaits_readmission(&self, name: &str, revocation: &Revocation) -> bool {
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
        let is_due = self.format() >= Format::THIRD && self.additions.lost_tokens.is_none();
        if is_due { Event::WatchTokens } else { Event::Barrier }
    }
}
