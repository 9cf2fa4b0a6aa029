//! Notes the guests that have lost a disk, and could come back with a new key. `owners/replaced.rs` has the rules.
//!
//! Nothing here has an effect before format 4, or format 3's `Event::WatchLosses`.

use imbl::{OrdMap, OrdSet};
use paddock_catalogue::{Attachment, Key, KeyState, Role};
use paddock_state_base::SnapshotId;
use paddock_types::{DiskId, GatewayId};

use super::Change;
use crate::Revocation;

impl Change<'_> {
    /// Of the losses before this, only bars are left. They go by name, so a renamed disk counts any that could be its own.
    pub fn watch_losses(&mut self) {
        self.state.lost_tokens.get_or_insert_default();
        self.state.lost_names.get_or_insert_default();
        if self.state.lost_guests.is_some() {
            return;
        }
        let renamed = Vec::from_iter(self.state.disks().filter(|disk| disk.named > disk.created));
        let mut lost = OrdMap::<DiskId, OrdSet<GatewayId>>::new();
        for (name, host, since) in self.state.owners.dated_bars() {
            let namesake = self.state.disk_named(name).filter(|disk| disk.created <= since);
            let is_known = namesake.is_some_and(|disk| disk.named < since);
            let others =
                renamed.iter().filter(|disk| !is_known && (disk.created..=disk.named).contains(&since));
            for disk in others.copied().chain(namesake) {
                lost.entry(disk.id).or_default().insert(host);
            }
        }
        self.state.lost_guests = Some(lost);
        self.state.owners.stop_readmitted_names();
    }

    /// Call it for an attachment that loses the disk against its client's will.
    pub(super) fn note_loser(&mut self, id: DiskId, loser: &Attachment) {
        if loser.role != Role::Reader && loser.state != KeyState::Idle && loser.key.may_reconnect() {
            self.note_lost_guest(id, loser.host);
        }
    }

    /// A relay that is started again has a new key, so only a bar keeps its guest out.
    pub(super) fn bar_if_vanished(&mut self, id: DiskId, loser: &Attachment) {
        if loser.has_vanished() && self.state.lost_guests.is_some() {
            self.bar(id, loser.host);
        }
    }

    /// Call it before a renaming or a readmission makes the revoked keys of the chosen hosts count no more.
    pub(super) fn note_revoked_guests(&mut self, name: &str, is_meant: impl Fn(GatewayId) -> bool) {
        let Some(id) = self.state.disk_named(name).map(|disk| disk.id) else { return };
        let revoked = self.state.owners.revocations(name).iter().filter(|it| it.may_be_replaced());
        for host in Vec::from_iter(revoked.map(|it| it.host).filter(|&host| is_meant(host))) {
            self.note_lost_guest(id, host);
        }
    }

    /// Call it before a disk gives its name up. A guest that has lost it would come back to the next disk of that name.
    pub(super) fn leave_losses_with_name(&mut self, id: DiskId, name: &str) {
        self.note_revoked_guests(name, |_| true);
        self.note_lost_name(name, self.state.lost_guests(id).cloned().unwrap_or_default());
    }

    /// Call it before a snapshot is taken from its readers. A token cannot come back to another.
    pub(super) fn note_lost_readers(&mut self, name: &str, snapshot: SnapshotId) {
        let readers = self.state.owners.readers_of(snapshot).filter(|it| it.state.is_attached());
        let guests = readers.filter(|it| matches!(it.key, Key::Vm(_) | Key::Name(_)));
        self.note_lost_name(name, guests.map(|it| it.host).collect());
    }

    fn note_lost_name(&mut self, name: &str, hosts: OrdSet<GatewayId>) {
        if let Some(lost) = self.state.lost_names.as_mut().filter(|_| !hosts.is_empty()) {
            lost.entry(name.to_owned()).or_default().extend(hosts);
        }
    }

    /// The keys that have lapsed by themselves. One that had to make way has left a loss at its host.
    pub(super) fn closed_keys(&self, id: DiskId) -> Vec<(GatewayId, Key)> {
        let disk = self.state.disk(id).filter(|_| self.state.lost_names.is_some());
        let has_lost = |host| self.state.lost_guests(id).is_some_and(|hosts| hosts.contains(&host));
        let records = disk.into_iter().flat_map(|disk| disk.ownership.records());
        records
            .filter(|it| it.state == KeyState::Lapsed && !has_lost(it.host))
            .map(|it| (it.host, it.key))
            .collect()
    }

    /// Call it before the chosen keys are revoked. A token that has a client then stays on record like any other key.
    pub(super) fn keep_used_tokens(&mut self, id: DiskId, which: impl Fn(&Attachment) -> bool) {
        let Some(disk) = self.state.disks.share(id).filter(|_| self.state.lost_guests.is_some()) else {
            return;
        };
        let has_guest = |it: &&Attachment| it.role != Role::Reader && it.state != KeyState::Idle;
        for token in
            disk.ownership.attachments().filter(|it| it.key.is_token() && which(it)).filter(has_guest)
        {
            self.state.owners.revoke(&disk.name, token, self.state.position);
        }
    }

    /// A later gateway process can say only that the token has no connection. Its guest may merely be idle.
    pub(super) fn note_end_of_revoked(&mut self, name: &str, ended: &Revocation) {
        let was_seen = self.state.gateway(ended.host).map(|it| it.session) == ended.session;
        if let Some(id) =
            self.state.disk_named(name).map(|it| it.id).filter(|_| ended.key.is_token() && !was_seen)
        {
            self.note_lost_token(id, ended.host);
            self.note_lost_guest(id, ended.host);
        }
    }

    pub(super) fn note_lost_token(&mut self, id: DiskId, host: GatewayId) {
        if let Some(lost) = &mut self.state.lost_tokens {
            lost.entry(id).or_default().insert(host);
        }
    }

    /// An operator says that no guest which has lost these disks at the host will run again.
    pub(super) fn forget_lost_guests(&mut self, host: GatewayId, is_meant: impl Fn(&str) -> bool) {
        if let Some(names) = &mut self.state.lost_names {
            let rest = names.clone().into_iter().map(|(name, hosts)| {
                if is_meant(&name) { (name, hosts.without(&host)) } else { (name, hosts) }
            });
            *names = rest.filter(|(_, hosts)| !hosts.is_empty()).collect();
        }
        let Some(all) = self.state.lost_guests.take() else { return };
        let rest = all.into_iter().map(|(id, hosts)| match self.state.disk(id) {
            Some(disk) if is_meant(&disk.name) => (id, hosts.without(&host)),
            _ => (id, hosts),
        });
        self.state.lost_guests = Some(rest.filter(|(_, hosts)| !hosts.is_empty()).collect());
    }

    fn note_lost_guest(&mut self, id: DiskId, host: GatewayId) {
        if let Some(lost) = &mut self.state.lost_guests {
            lost.entry(id).or_default().insert(host);
        }
    }
}
