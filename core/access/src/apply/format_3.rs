//! What entries from before [`ONE_WRITER`] do beyond today's rules, and the conversion of their records. It is frozen, so
//! that a stored log replays as it was first applied. Once no supported log has such entries, delete it, its calls, and
//! `owners/format_3.rs`.
//!
//! The tables of lost guests exist only from `Event::WatchLosses` until the conversion. Without them, little here has an effect.

use imbl::{OrdMap, OrdSet};
use paddock_catalogue::{Attachment, Key, KeyState, Program, Role, Step};
use paddock_state_base::SnapshotId;
use paddock_types::{DiskId, GatewayId};

use super::Change;
use super::keys::Export;
use crate::{ONE_WRITER, Revocation};
use paddock_topology::GatewayProcess;

impl Change<'_> {
    /// Makes the reports void that are still on their way. One from before [`ONE_WRITER`] does not say whether a hypervisor has
    /// the token, and would record a running guest as another program. Its gateway then reports again.
    pub fn void_reports_on_tokens(&mut self) {
        let with_tokens =
            self.state.disks().filter(|it| it.ownership.attachments().any(|it| it.key.is_token()));
        for id in Vec::from_iter(with_tokens.map(|disk| disk.id)) {
            self.disk_mut(id).ownership_changed = self.state.position;
        }
    }

    /// Call it when the format has risen to that of [`ONE_WRITER`].
    pub fn convert_owners(&mut self) {
        if self.state.lost_guests.is_none() {
            self.state.owners.stop_readmitted_names();
        }
        let mut lost_disks = Vec::new();
        for disk in self.state.disks() {
            let own = self.state.owners.revocations(&disk.name).iter().filter(|it| it.since >= disk.named);
            let all =
                own.map(|it| (disk.name.as_str(), it)).chain(self.state.losers_under_former_names(disk));
            lost_disks.extend(all.map(|(name, it)| (name.to_owned(), (it.host, it.key), disk.id)));
        }
        for (name, loser, id) in lost_disks {
            self.state.owners.retain_revoked(&name, |it| {
                it.disk = if (it.host, it.key) == loser { Some(id) } else { it.disk };
                true
            });
        }
        for name in self.state.owners.lost_exports() {
            self.state.owners.retain_revoked(&name, |it| {
                it.state = if it.state == KeyState::Readmitted { KeyState::Stopped } else { it.state };
                true
            });
        }
        let with_displaced = self.state.disks().filter(|disk| !disk.ownership.displaced().is_empty());
        for id in Vec::from_iter(with_displaced.map(|disk| disk.id)) {
            self.disk_mut(id).ownership.displaced_mut().clear();
        }
        (self.state.lost_tokens, self.state.lost_guests, self.state.lost_names) = (None, None, None);
        for id in Vec::from_iter(self.state.disks().map(|disk| disk.id)) {
            self.keep_one_writer(id);
        }
    }

    /// Unless it [completes keys](Self::completes_keys), a writer that reconnects makes way for itself. That promotes its
    /// standby beside it. Of the two, the one whose host serves the disk has had it last.
    fn keep_one_writer(&mut self, id: DiskId) {
        let disk = self.disk(id).expect("it was just listed");
        let server = disk.attachment.map(|process| process.gateway);
        let writers = || disk.ownership.attachments().filter(|it| it.role == Role::Writer);
        let allowed = writers().filter(|it| disk.access.allows(it.host));
        let kept = allowed
            .max_by_key(|it| (Some(it.host) == server, it.state != KeyState::Idle))
            .map(|it| (it.host, it.key));
        let is_surplus = |it: &Attachment| it.role == Role::Writer && Some((it.host, it.key)) != kept;
        if writers().any(is_surplus) {
            self.end_migration(id);
            self.revoke_keys(id, is_surplus);
        }
    }

    /// Before the state noted losses, a [shortened](Key::shortened) key made way for the whole one.
    pub(super) fn completes_keys(&self) -> bool {
        self.state.has(ONE_WRITER) || self.state.lost_names.is_some()
    }

    /// Call it before the lapsed keys are revoked for a writer.
    pub(super) fn remember_displaced(&mut self, id: DiskId) {
        if !self.state.has(ONE_WRITER) {
            // A standby's migration may be over by the time that the writer ends.
            self.change_ownership(id, |ownership| {
                let kept = ownership
                    .records()
                    .iter()
                    .filter(|it| (it.state, it.role) == (KeyState::Lapsed, Role::Writer));
                let kept = Vec::from_iter(kept.cloned());
                ownership.displaced_mut().extend(kept);
            });
        }
    }

    /// Ends a key. If that is the writer, it has changed nothing, and so the keys that it displaced may resume.
    pub(super) fn end_unwritten(
        &mut self,
        Export { disk: id, name, .. }: Export,
        by: GatewayProcess,
        key: Key,
    ) {
        let ownership = &self.disk_mut(id).ownership;
        let is_writer = ownership.writer().is_some_and(|it| (it.key, it.process()) == (key, Some(by)));
        let is_last = is_writer && ownership.standby().is_none();
        let displaced = if is_last { ownership.displaced().to_vec() } else { Vec::new() };
        self.step_keys(id, Step::End, |it| (it.host, it.key) == (by.gateway, key));
        for record in displaced {
            if self
                .state
                .owners
                .revocations(name)
                .iter()
                .any(|it| (it.host, it.key) == (record.host, record.key))
            {
                self.state.owners.step_revoked(name, record.host, Step::Forget, Some(record.key));
                self.change_ownership(id, |ownership| ownership.records_mut().push(record));
            }
        }
    }

    /// Bars the host of a client that loses the disk while its gateway is absent.
    pub(super) fn bar_if_absent(&mut self, id: DiskId, loser: &Attachment) {
        let is_running = self.state.gateway(loser.host).is_some_and(|gateway| gateway.live);
        if !is_running && !loser.key.is_token() && !loser.key.is_copy() && !self.state.has(ONE_WRITER) {
            self.bar(id, loser.host);
        }
    }

    /// Call it for an attachment that makes way for a key at the host `to`.
    pub(super) fn note_displaced_in_format_3(&mut self, id: DiskId, loser: &Attachment, to: GatewayId) {
        self.bar_if_absent(id, loser);
        if loser.host != to {
            self.bar_if_vanished(id, loser);
        }
        self.note_loser(id, loser);
    }

    pub(super) fn note_loser_in_format_3(&mut self, id: DiskId, loser: &Attachment) {
        self.bar_if_absent(id, loser);
        self.bar_if_vanished(id, loser);
        self.note_loser(id, loser);
    }

    pub(super) fn note_losses_in_format_3(&mut self, id: DiskId, losers: &[Attachment]) {
        let (name, now) = (self.disk_mut(id).name.clone(), self.state.position);
        let has_guest =
            |it: &&Attachment| it.key.is_token() && it.role != Role::Reader && it.state != KeyState::Idle;
        if self.state.lost_guests.is_some() {
            for token in losers.iter().filter(has_guest) {
                self.state.owners.revoke(&name, Revocation::of(token, now));
            }
        }
        for loser in losers.iter().filter(|it| !it.key.is_token() && it.key.may_reconnect()) {
            // A key that had to make way has lapsed too, but has left a loss at its host.
            let has_lost = self.state.lost_guests(id).is_some_and(|hosts| hosts.contains(&loser.host));
            let has_closed = loser.state == KeyState::Lapsed && self.state.lost_names.is_some() && !has_lost;
            let state = if has_closed { KeyState::Closed } else { KeyState::Revoked };
            self.state.owners.revoke(&name, Revocation { state, ..Revocation::of(loser, now) });
        }
    }

    /// Of the losses before this, only bars are left. They go by name, so a renamed disk counts any that could be its own.
    pub fn watch_losses(&mut self) {
        if self.state.has(ONE_WRITER) {
            return;
        }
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
    fn note_loser(&mut self, id: DiskId, loser: &Attachment) {
        if loser.role != Role::Reader && loser.state != KeyState::Idle && loser.key.may_reconnect() {
            self.note_lost_guest(id, loser.host);
        }
    }

    /// A relay that is started again has a new key, so only a bar keeps its guest out.
    fn bar_if_vanished(&mut self, id: DiskId, loser: &Attachment) {
        let has_vanished = loser.state == KeyState::Unreachable
            && matches!(loser.key, Key::Process(_, Program::AtSocket(_)));
        if has_vanished && self.state.lost_guests.is_some() {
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
        let guests = readers.filter(|it| it.key.is_name() || matches!(it.key, Key::Process(_, Program::Vm)));
        self.note_lost_name(name, guests.map(|it| it.host).collect());
    }

    fn note_lost_name(&mut self, name: &str, hosts: OrdSet<GatewayId>) {
        if let Some(lost) = self.state.lost_names.as_mut().filter(|_| !hosts.is_empty()) {
            lost.entry(name.to_owned()).or_default().extend(hosts);
        }
    }

    /// A later gateway process can say only that the token has no connection. Its guest may merely be idle.
    pub(super) fn note_end_in_format_3(&mut self, name: &str, ended: &Revocation) {
        let was_seen = self.state.gateway(ended.host).map(|it| it.session) == ended.session;
        if let Some(id) =
            self.state.disk_named(name).map(|it| it.id).filter(|_| ended.key.is_token() && !was_seen)
        {
            self.note_lost_token(id, ended.host);
            self.note_lost_guest(id, ended.host);
        }
        self.state.owners.step_revoked(name, ended.host, Step::End, Some(ended.key));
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
