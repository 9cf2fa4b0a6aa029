//! Applies the commands that take a disk from its clients, or let a host back in. `owners/` has the rules.

use paddock_catalogue::{Access, Attachment, Disk, KeyState, OwnerChange, Role, Step};
use paddock_state_base::{Feature, Format, Outcome, Refusal, SnapshotId};
use paddock_types::{DiskId, GatewayId, Position};

use super::Change;
use crate::ONE_WRITER;

/// A take-over during a migration ends the standby too. Before, it promoted that, so the guest could write on.
const WHOLE_TAKE_OVER: Feature = Feature::since(Format::FIFTH);
/// A disk says when a token was last taken from a client that could write.
const TAKEN_TOKENS: Feature = Feature::since(Format::FIFTH);

impl Change<'_> {
    /// Takes the disk from everybody, since its guest may run on either side of a migration.
    pub(super) fn take_over(&mut self, id: DiskId) -> Outcome {
        let disk = self.disk(id)?;
        let (owner, access) = (disk.ownership.owner().cloned(), disk.access.detached());
        if self.state.has(WHOLE_TAKE_OVER) || !disk.ownership.standby().is_some_and(Attachment::protects) {
            self.end_migration(id);
        }
        if let Some(owner) = owner.filter(|owner| !owner.key.is_copy()) {
            self.bar(id, owner.host);
        }
        self.change_access(id, access);
        self.revoke_keys(id, |it| !(it.role == Role::Standby && it.state.is_attached()));
        if self.disk_mut(id).attachment.is_some() {
            self.catalogue().fence_attachment(id);
        }
        Ok(())
    }

    /// Takes every disk and every token from the host, and ends every migration to it.
    pub(super) fn evict(&mut self, host: GatewayId) -> Outcome {
        self.state.gateway(host).ok_or(Refusal::NoSuchGateway)?;
        let is_concerned = |disk: &&Disk| {
            disk.attached_to() == Some(host)
                || disk.ownership.is_destination(host)
                || disk.ownership.records().iter().chain(disk.ownership.displaced()).any(|it| it.host == host)
                || disk.attachment.is_some_and(|attachment| attachment.gateway == host)
        };
        for disk in Vec::from_iter(self.state.disks().filter(is_concerned).cloned()) {
            let has_disk = disk.attached_to() == Some(host);
            if has_disk || disk.ownership.attachments().any(|it| it.host == host) {
                self.bar(disk.id, host);
            }
            if has_disk {
                self.change_access(disk.id, disk.access.detached());
            }
            if disk.ownership.is_destination(host) {
                self.end_migration(disk.id);
            }
            self.revoke_keys(disk.id, |it| it.host == host);
            self.catalogue().fence_host(disk.id, host);
        }
        for (snapshot, name) in self.snapshots_read_at(host) {
            // Any reader gives its host the right to read a private disk's snapshot.
            let status = self.state.export_status(&name, host);
            let is_trusted = status.is_none_or(|it| self.state.is_trusted_with(host, it.disk));
            self.step_readers((snapshot, &name), host, Step::Revoke, |it| it.key.is_token() || !is_trusted);
        }
        Ok(())
    }

    /// Lets the host attach new keys to the export of one name, or to all, and takes the keys that it has lost those
    /// with through a step.
    pub(super) fn readmit(&mut self, host: GatewayId, only: Option<&str>, step: Step) -> Outcome {
        self.state.gateway(host).ok_or(Refusal::NoSuchGateway)?;
        let is_meant = |name: &str| only.is_none_or(|only| only == name);
        let step = if self.state.has(ONE_WRITER) { Step::CallStopped } else { step };
        if only.is_none() && self.state.has(ONE_WRITER) && self.state.changes_lost() > Position(0) {
            self.state.owners.watch_mut(host).readmitted = self.state.position;
        }
        self.lift_bars(host, is_meant, step);
        match step {
            Step::Forget => self.make_room(host, is_meant, Step::Forget),
            Step::CallStopped | Step::ForgetProgram => {
                self.make_room(host, is_meant, Step::Revoke);
                self.lift_bars(host, is_meant, step);
            }
            _ => {}
        }
        if matches!(step, Step::Forget | Step::ForgetProgram) {
            self.forget_lost_guests(host, is_meant);
        }
        Ok(())
    }

    fn lift_bars(&mut self, host: GatewayId, is_meant: impl Fn(&str) -> bool, step: Step) {
        for name in self.state.owners.names_lost_by(host).iter().filter(|name| is_meant(name)) {
            self.note_revoked_guests(name, |it| it == host);
            self.state.owners.lift_bar(name, host);
            self.state.owners.step_revoked(name, host, step, None);
        }
    }

    /// Takes the host's absent keys that keep nobody out through a step, where they leave no room for a new one of
    /// their kind. Elsewhere they stay, because their clients may well be running.
    fn make_room(&mut self, host: GatewayId, is_meant: impl Fn(&str) -> bool, step: Step) {
        let disks = self.state.owners.index().of_host(host).filter_map(|disk| self.state.disk(disk));
        let snapshots = self.snapshots_read_at(host).into_iter().map(|(_, name)| name);
        let names = Vec::from_iter(disks.map(|disk| disk.name.clone()).chain(snapshots));
        for name in names.iter().filter(|name| is_meant(name)) {
            let status = self.state.export_status(name, host).expect("it has just been listed");
            let (disk, snapshot) = (status.disk.id, status.snapshot);
            let surplus =
                Vec::from_iter(status.own_records().map(|it| it.key).filter(|&it| status.is_full_of(it)));
            // Forgetting spares these by itself.
            let is_spared = |it: &Attachment| {
                step == Step::Revoke && (it.key.is_token() || it.state == KeyState::Connected)
            };
            let is_surplus = |it: &Attachment| it.host == host && surplus.contains(&it.key) && !is_spared(it);
            match snapshot {
                Some(id) => self.step_readers((id, name), host, step, is_surplus),
                None => self.step_keys(disk, step, |it| is_surplus(it) && it.state == KeyState::Lapsed),
            }
        }
    }

    fn snapshots_read_at(&self, host: GatewayId) -> Vec<(SnapshotId, String)> {
        self.state.owners.readers_at(host).map(|(snapshot, name, _)| (snapshot, name.to_owned())).collect()
    }

    /// Changes which hosts may use the disk. It is refused if that would exclude an attachment that protects
    /// the disk. An excluded one whose hold has expired is revoked.
    pub(super) fn set_access(&mut self, id: DiskId, access: Access) -> Outcome {
        let disk = self.disk(id)?;
        if let Access::Only(to) = access {
            self.state.gateway(to).ok_or(Refusal::NoSuchGateway)?;
            if let Access::Only(other) = disk.access
                && other != to
            {
                let (name, gateway) = (disk.name.clone(), self.state.host_name(other));
                return Err(Refusal::AttachedElsewhere { name, gateway });
            }
        }
        let source_stays = disk.attached_to().is_some_and(|source| access.allows(source));
        // If the source loses its access, so does the destination. A migration that was left behind could
        // otherwise take the disk from whichever host gets it next.
        let ends_migration =
            !source_stays && disk.ownership.migration().is_some_and(|it| !access.allows(it.to));
        let is_excluded = |it: &Attachment| {
            it.state.is_attached()
                && if it.role == Role::Standby { ends_migration } else { !access.allows(it.host) }
        };
        if let Some(attachment) = disk.ownership.attachments().find(|it| is_excluded(it) && it.protects()) {
            return Err(self.state.refusal_for(disk, attachment));
        }
        let name = disk.name.clone();
        // A standalone gateway can serve a disk without having a client, and must not keep the right to write either.
        let must_go = |&host: &GatewayId| !access.allows(host) && !self.state.is_of_node(host);
        if let Some(host) = disk.attachment.map(|attachment| attachment.gateway).filter(must_go) {
            self.catalogue().fence_host(id, host);
        }
        if ends_migration {
            self.end_migration(id);
        }
        self.revoke_keys(id, is_excluded);
        if let Access::Only(to) = access {
            self.state.owners.lift_bar(&name, to);
            self.clear_taken(id);
        }
        self.change_access(id, access);
        Ok(())
    }

    pub(super) fn change_access(&mut self, id: DiskId, access: Access) {
        let (position, disk) = (self.state.position, self.disk_mut(id));
        (disk.access, disk.ownership_changed) = (access, position);
    }

    /// Refuses while any client could notice that the disk's contents were replaced.
    pub(super) fn check_unused(&self, disk: &Disk) -> Outcome {
        disk.ownership.protector().map_or(Ok(()), |attachment| Err(self.state.refusal_for(disk, attachment)))
    }

    /// Revokes every key and ends any migration, because the disk's contents are about to be replaced or removed.
    pub fn revoke_all_keys(&mut self, id: DiskId) {
        self.end_migration(id);
        self.revoke_keys(id, |_| true);
        self.change_ownership(id, |ownership| ownership.is_vouched_for = false);
    }

    /// Takes the disk from the chosen keys against their clients' will, and fences the host that served it for them.
    pub(super) fn revoke_keys(&mut self, id: DiskId, which: impl Fn(&Attachment) -> bool) {
        let ownership = self.disk_mut(id).ownership.clone();
        for loser in ownership.attachments().filter(|it| which(it)) {
            self.note_loser_in_format_3(id, loser);
        }
        let could_write =
            |it: &Attachment| it.key.is_token() && it.role != Role::Reader && it.state != KeyState::Idle;
        if self.state.has(TAKEN_TOKENS) && ownership.attachments().any(|it| which(it) && could_write(it)) {
            let now = self.state.position;
            self.change_ownership(id, |ownership| ownership.token_taken = now);
        }
        if let Some(owner) = ownership.owner().filter(|owner| which(owner)) {
            // A host that is thought to be gone may be only cut off, and still writing.
            self.catalogue().fence_host(id, owner.host);
            if owner.role == Role::Writer && owner.state != KeyState::Idle {
                self.disk_mut(id).last_owner_change = OwnerChange::Taken;
                if owner.key.is_token() {
                    self.note_lost_token(id, owner.host);
                }
            }
        }
        self.change_ownership(id, |ownership| ownership.displaced_mut().retain(|it| !which(it)));
        self.step_keys(id, Step::Revoke, which);
    }

    /// Revokes the readers of a snapshot that is being removed, or has lost data.
    pub fn revoke_readers(&mut self, name: &str, snapshot: SnapshotId) {
        self.note_lost_readers(name, snapshot);
        for host in Vec::from_iter(self.state.owners.readers_of(snapshot).map(|reader| reader.host)) {
            self.step_readers((snapshot, name), host, Step::Revoke, |_| true);
        }
    }
}
