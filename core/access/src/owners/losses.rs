//! The one record of who has lost an export, and what that means for a migration.
//!
//! A process stays on it until its gateway sees it end, and a name stays for good. A token that has ended is unknown
//! anyway, so it is listed only to say that its guest may still run.

use paddock_catalogue::{Attachment, Disk, Key, KeyState, LatestClient, Origin, Step};
use paddock_topology::Session;
use paddock_types::{DiskId, GatewayId, Position};
use serde::{Deserialize, Serialize};

use crate::{AccessControl, ONE_WRITER, Owners};

/// A key whose client has lost an export.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    pub key: Key,
    pub host: GatewayId,
    /// `Revoked`, `Stopped` or `Closed`.
    pub state: KeyState,
    pub since: Position,
    /// The gateway process that last had the client connected.
    pub session: Option<Session>,
    /// The disk that it has lost, which may have another name by now. `None` for a snapshot.
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub disk: Option<DiskId>,
    #[serde(default, with = "paddock_types::added")]
    pub origin: Origin,
}

impl Revocation {
    pub(crate) fn of(&Attachment { key, host, session, origin, .. }: &Attachment, since: Position) -> Self {
        Self { key, host, state: KeyState::Revoked, since, session, disk: None, origin }
    }

    /// Whether its gateway has yet to say that the client is done.
    pub fn awaits_end(&self) -> bool {
        self.key.process().is_some() || self.state == KeyState::Revoked
    }

    /// The same, if that can happen without a connection.
    pub(crate) fn is_watched(&self) -> bool {
        self.awaits_end() && (self.key.process().is_some() || self.key.is_token())
    }
}

impl Owners {
    pub(crate) fn revoke(&mut self, name: &str, loss: Revocation) {
        let all = self.revocations.entry(name.to_owned()).or_default();
        all.retain(|it| (it.host, it.key) != (loss.host, loss.key));
        all.push(loss);
    }

    /// Takes the chosen keys that the host has lost this name with through a step.
    pub(crate) fn step_revoked(&mut self, name: &str, host: GatewayId, step: Step, which: Option<Key>) {
        self.retain_revoked(name, |it| {
            if it.host == host && which.is_none_or(|key| key == it.key) {
                it.state = it.state.after(step, it.key);
            }
            it.state != KeyState::Unknown
        });
    }

    pub(crate) fn retain_revoked(&mut self, name: &str, keep: impl FnMut(&mut Revocation) -> bool) {
        let Some(mut all) = self.revocations.remove(name) else { return };
        all.retain_mut(keep);
        if !all.is_empty() {
            self.revocations.insert(name.to_owned(), all);
        }
    }
}

impl AccessControl {
    /// A client that stands in the way of a migration, with the name under which it has lost the disk.
    ///
    /// Its destination would have a new key, which hides that its memory is out of date. So while such a client may run,
    /// the operator must name the host that the guest leaves, and no such client may run there.
    pub fn replaced_guest<'a>(
        &'a self,
        disk: &'a Disk,
        from: Option<GatewayId>,
        to: GatewayId,
    ) -> Option<(&'a str, &'a Revocation)> {
        let writer = disk.ownership.writer().map(|it| it.key);
        let boot = disk.ownership.writer().and_then(|it| it.origin.boot_of(it.key));
        let is_of_another_boot =
            |it: &Revocation| it.origin.boot_of(it.key).zip(boot).is_some_and(|(its, ours)| its != ours);
        // Any other program may serve several guests.
        let is_one_vm =
            disk.ownership.writer().is_some_and(|it| it.latest_client == LatestClient::Hypervisor);
        let runs_beside_writer = |it: &Revocation| match (it.key.process(), writer.and_then(Key::process)) {
            // A disk that was unplugged from a VM has been plugged into it again.
            (Some(loser), Some(writer)) if loser == writer && it.key.is_token() && is_one_vm => false,
            // A gateway reports the end of each process of its boot. Of other clients, only an operator can say that.
            (Some(loser), Some(writer)) if loser != loser.shortened() => {
                loser.boot == writer.boot && it.state != KeyState::Closed
            }
            _ => it.state == KeyState::Revoked && !is_of_another_boot(it),
        };
        // The writer's token or name will work at the destination. An unseen client that has lost the disk there with
        // it passes for the guest. Admission refuses that key there in any case. This only spares the operator a
        // migration that must fail, since another gateway process has no fenced connection that could still say goodbye.
        let may_pass_for_guest = |it: &Revocation| {
            writer.is_some_and(|key| key.used_by(None) == it.key)
                && it.key.process().is_none()
                && it.state != KeyState::Closed
                && self.gateway(to).map(|gateway| gateway.session) != it.session
        };
        self.losers_of(disk).into_iter().find(|(_, it)| match from {
            // A guest that comes back to a host has left its last source there.
            None if it.host == to => may_pass_for_guest(it),
            _ if Some(it.key) == writer => false,
            Some(from) => it.host == from && runs_beside_writer(it),
            None => it.state != KeyState::Closed || it.key.process().is_some(),
        })
    }

    /// The clients that have lost this disk, or another under its name.
    fn losers_of<'a>(&'a self, disk: &'a Disk) -> Vec<(&'a str, &'a Revocation)> {
        let mut losers =
            Vec::from_iter(self.owners.revocations(&disk.name).iter().map(|it| (disk.name.as_str(), it)));
        if !self.has(ONE_WRITER) {
            losers.extend(self.losers_under_former_names(disk));
        } else if disk.named > disk.created {
            let all = self
                .owners
                .revocations
                .iter()
                .flat_map(|(name, all)| all.iter().map(|it| (name.as_str(), it)));
            losers.extend(all.filter(|(_, it)| it.disk == Some(disk.id)));
        }
        losers
    }
}
