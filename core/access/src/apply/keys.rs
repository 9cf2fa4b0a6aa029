//! Applies what gateways report of their clients, and carries out the steps of keys. `owners/` has the rules.
//!
//! Every change of a disk's attachments goes through [`Change::change_ownership`], and every change of a key's state
//! through [`KeyState::after`].

use paddock_catalogue::{
    Attachment, Hold, Key, KeyState, LatestClient, Origin, OwnerChange, Ownership, Role, Step,
};
use paddock_state_base::{Outcome, Refusal, SnapshotId, require};
use paddock_topology::GatewayProcess;
use paddock_types::{DiskId, GatewayId};

use super::Change;
use crate::{HoldElapsed, KeyReport, KeyStep, ONE_WRITER, ORIGINS, OwnerEvent, Revocation, SAVED_GUESTS};

/// A disk, or one of its snapshots.
#[derive(Clone, Copy)]
pub(super) struct Export<'a> {
    pub disk: DiskId,
    pub snapshot: Option<SnapshotId>,
    pub name: &'a str,
}

impl Change<'_> {
    pub fn owner_event(&mut self, event: &OwnerEvent) -> Outcome {
        match *event {
            OwnerEvent::Report(ref report) => self.report_keys(report),
            OwnerEvent::RevokedEnded { ref export, host, key, since } => {
                let mut revocations = self.state.owners.revocations(export).iter();
                let ended = revocations.find(|it| (it.host, it.key, it.since) == (host, key, since)).cloned();
                self.note_end_of_loser(export, &ended.ok_or(Refusal::Stale)?);
                Ok(())
            }
            OwnerEvent::EraSeen { host, era, at } => {
                require(self.state.unseen_era(host) == Some(era))?;
                let watch = self.state.owners.watch_mut(host);
                (watch.era, watch.first_seen) = (era, at);
                Ok(())
            }
        }
    }

    fn report_keys(&mut self, report: &KeyReport) -> Outcome {
        let &KeyReport { disk, snapshot, by, replaces, .. } = report;
        let name = &self.state.export_name(disk, snapshot).ok_or(Refusal::Stale)?;
        let export = Export { disk, snapshot, name };
        let status = self.state.export_status(name, by.gateway).ok_or(Refusal::Stale)?;
        // The version is a position, so it cannot tell two changes in one entry apart. Only the first is allowed.
        require(status.version == replaces && replaces != self.state.position)?;
        // Even a report that changes nothing makes the gateway's earlier ones void, should they still arrive.
        if status.takes_reports() {
            self.renew_version(export, by.gateway);
        }
        for step in &report.steps {
            if step.step == Step::Connect {
                self.connect(export, by, report.serial, step);
                continue;
            }
            let is_meant = |it: &Attachment| (it.host, it.key) == (by.gateway, step.key);
            let record = self.state.export_status(name, by.gateway).and_then(|it| it.record(step.key));
            if record.is_some_and(|it| it.bases != step.bases) {
                self.change_records(export, by.gateway, |records| {
                    for record in records.iter_mut().filter(|it| is_meant(it)) {
                        record.bases.clone_from(&step.bases);
                    }
                });
            }
            if step.origin == Origin::HasClosed {
                self.change_records(export, by.gateway, |records| {
                    for record in records.iter_mut().filter(|it| is_meant(it)) {
                        record.origin = step.origin;
                    }
                });
            }
            if let Some(parting) = step.parting {
                self.change_records(export, by.gateway, |records| {
                    for record in records.iter_mut().filter(|it| is_meant(it)) {
                        record.guests.part(parting);
                    }
                });
            }
            match snapshot {
                Some(id) => self.step_readers((id, name), by.gateway, step.step, is_meant),
                None if step.step == Step::Write => {
                    let ownership = &self.disk_mut(disk).ownership;
                    if ownership.standby().is_some_and(|it| is_meant(it) && !ownership.is_remote(it)) {
                        self.complete_migration(disk);
                    }
                }
                None if report.is_unwritten && step.step == Step::End => {
                    self.end_unwritten(export, by, step.key)
                }
                None => self.step_keys(disk, step.step, is_meant),
            }
        }
        Ok(())
    }

    /// Attaches the key unless something stands in its way, and notes that this process has it connected.
    fn connect(&mut self, export: Export, by: GatewayProcess, serial: u64, step: &KeyStep) {
        let (host, now) = (by.gateway, self.state.position);
        let status = self.state.export_status(export.name, host).expect("the report was checked to name it");
        let key = status.key_on_record(step.key);
        let Ok(role) = status.admission(key) else { return };
        let client = match step.runs_guest {
            _ if !self.state.has(ONE_WRITER) => LatestClient::Unknown,
            true => LatestClient::Hypervisor,
            false => LatestClient::Other,
        };
        let has_guests = self.state.has(SAVED_GUESTS) && key.is_token() && role != Role::Reader;
        let reconnects = status
            .record(key)
            .is_some_and(|it| it.key == key && (key.process().is_some() || it.state != KeyState::Idle));
        let writer = status.disk.ownership.writer().filter(|it| has_guests && it.key.is_alike(key));
        let guests = writer.map(|it| it.guests.after_migration()).unwrap_or_default();
        if export.snapshot.is_none() {
            // The operator's word is for one connection, even if that goes on with its key's use.
            if self.state.has(ORIGINS) && status.unseen_writer(key).is_some() {
                self.change_ownership(export.disk, |ownership| ownership.is_vouched_for = false);
            }
            self.complete_key(export, host, key);
            self.make_way(export.disk, host, key, role);
        }
        self.state.owners.step_revoked(export.name, host, Step::Forget, Some(key));
        self.change_records(export, host, |records| {
            match records.iter_mut().find(|it| it.host == host && it.key.stands_for(key)) {
                Some(record) => {
                    if has_guests {
                        record.note_connection(reconnects);
                    }
                    record.key = key;
                }
                None => records.push(Attachment { guests, ..Attachment::new(key, host, role, now) }),
            }
            for it in records.iter_mut().filter(|it| it.host == host) {
                if it.key == key {
                    if !it.state.is_attached() || it.state == KeyState::Idle {
                        (it.since, it.was_shared) = (now, false);
                    }
                    (it.latest_client, it.origin) = (client, step.origin);
                    (it.state, it.role) = (it.state.after(Step::Connect, key), role);
                    (it.session, it.serial, it.bases) = (Some(by.session), serial, step.bases.clone());
                } else if it.session != Some(by.session) {
                    // Two processes of one host would otherwise take the disk from each other for ever.
                    it.session = None;
                }
            }
        });
        if export.snapshot.is_none() {
            self.displace_lapsed(export.disk);
        }
    }

    /// Gives the key to the record that it claims. A token then names this process, and its last one may not come back.
    fn complete_key(&mut self, Export { disk: id, name, .. }: Export, host: GatewayId, key: Key) {
        let status = self.state.export_status(name, host).expect("the report was checked to name it");
        let claimed = status.claimable_record(key).filter(|it| it.key != key && self.completes_keys());
        let Some(claimed) = claimed.cloned() else { return };
        if claimed.key.is_token() && claimed.key.process().is_some() {
            self.note_losses(id, std::slice::from_ref(&claimed));
        }
        self.change_ownership(id, |ownership| {
            for record in ownership.records_mut().iter_mut().filter(|it| **it == claimed) {
                record.key = key;
            }
        });
        self.change_migration(id, |it| {
            it.of = it.of.map(|of| if of.stands_for(key) { key.used_by(None) } else { of })
        });
    }

    /// Revokes the lapsed keys of a disk that its writer can change at any moment.
    pub(super) fn displace_lapsed(&mut self, id: DiskId) {
        let is_lapsed = |it: &Attachment| it.state == KeyState::Lapsed;
        let disk = self.disk_mut(id);
        if disk.is_writable() && disk.ownership.records().iter().any(is_lapsed) {
            self.remember_displaced(id);
            self.step_keys(id, Step::Revoke, is_lapsed);
        }
    }

    /// Clears a role for a key that may have it. Whoever else has that role no longer protects the disk.
    pub(super) fn make_way(&mut self, id: DiskId, host: GatewayId, key: Key, role: Role) {
        let ownership = self.disk_mut(id).ownership.clone();
        let is_new = !ownership.attachments().any(|it| (it.host, it.key) == (host, key));
        let joins_writer = role == Role::Standby || ownership.writer().is_some_and(|it| it.host == host);
        let is_in_the_way = |it: &Attachment| match (role, it.role) {
            (Role::Writer | Role::Standby, _) if !is_new => false,
            (Role::Standby, other) => other == Role::Standby,
            (Role::Reader, _) if joins_writer => false,
            (_, Role::Reader) => it.host != host && it.state != KeyState::Idle,
            (_, Role::Writer | Role::Standby) => true,
        };
        for displaced in ownership.attachments().filter(|it| is_in_the_way(it)) {
            self.note_displaced_in_format_3(id, displaced, host);
            // A host that is thought to be gone may be only cut off, and still serving that client.
            if displaced.host != host || displaced.state == KeyState::Connected {
                self.catalogue().fence_host(id, displaced.host);
            }
        }
        if self.state.has(ONE_WRITER) {
            self.step_keys(id, Step::Revoke, |it| {
                it.state.is_attached() && it.role != Role::Reader && is_in_the_way(it)
            });
        }
        self.step_keys(id, Step::Lapse, |it| it.state.is_attached() && is_in_the_way(it));
        if role == Role::Writer && is_new {
            self.clear_taken(id);
            match ownership.migration() {
                Some(migration) if migration.to == host => self.complete_migration(id),
                // Otherwise the destination could take the disk from a guest that was never meant to move.
                Some(migration) if migration.of.is_some_and(|of| !of.is_alike(key)) => self.end_migration(id),
                Some(_) => self.change_migration(id, |migration| migration.of = Some(key.used_by(None))),
                None => {}
            }
        }
    }

    /// The disk has a new rightful user, so it may be migrated again.
    pub(super) fn clear_taken(&mut self, id: DiskId) {
        let disk = self.disk_mut(id);
        if disk.last_owner_change == OwnerChange::Taken {
            disk.last_owner_change = OwnerChange::Ordinary;
        }
    }

    pub(super) fn bar(&mut self, id: DiskId, host: GatewayId) {
        let name = self.disk_mut(id).name.clone();
        self.state.owners.bar(&name, host, self.state.position);
    }

    /// Takes the chosen keys of a disk through a step. A standby whose writer has gone by that is promoted.
    pub(super) fn step_keys(&mut self, id: DiskId, step: Step, which: impl Fn(&Attachment) -> bool) {
        let ownership = &self.disk_mut(id).ownership;
        let moving = ownership.migration().and_then(|it| it.token);
        if step == Step::Revoke {
            let losers = Vec::from_iter(ownership.records().iter().filter(|it| which(it)).cloned());
            self.note_losses(id, &losers);
        }
        let has_moving_token = |it: &Attachment| moving.is_some() && it.key.token() == moving;
        let ended = self.change_ownership(id, |ownership| {
            let ended = step_each(ownership.records_mut(), step, which);
            // The writer's token is a standby only while it has a client there.
            ownership.records_mut().retain(|it| {
                !(has_moving_token(it) && (it.role, it.state) == (Role::Standby, KeyState::Idle))
            });
            ended
        });
        for Attachment { key, .. } in ended {
            if let Key::Copy(copy) = key {
                self.scratch.ended_copies.push((id, copy));
            }
            let remains = self.disk_mut(id).ownership.records().iter().any(|it| it.key.is_alike(key));
            if let Some(token) = key.token().filter(|_| !remains) {
                self.state.owners.end_token(token);
            }
        }
        let ownership = &self.disk_mut(id).ownership;
        let has_source = ownership.active_writer().is_some();
        match ownership.standby() {
            Some(standby) if ownership.writer().is_none() || (has_moving_token(standby) && !has_source) => {
                self.complete_migration(id)
            }
            None if !has_source && ownership.migration().is_some_and(|it| it.is_local) => {
                self.change_ownership(id, |it| *it.migration_mut() = None)
            }
            _ => {}
        }
        self.displace_lapsed(id);
    }

    /// Takes the chosen readers of a snapshot at one host through a step.
    pub(super) fn step_readers(
        &mut self,
        (snapshot, name): (SnapshotId, &str),
        host: GatewayId,
        step: Step,
        which: impl Fn(&Attachment) -> bool,
    ) {
        let (now, owners) = (self.state.position, &mut self.state.owners);
        let mut readers = owners.readers(host, snapshot).0.to_vec();
        if readers.iter().any(&which) {
            for ended in step_each(&mut readers, step, which) {
                match ended.key.token() {
                    Some(token) => owners.end_token(token),
                    None if ended.state == KeyState::Revoked => {
                        owners.revoke(name, Revocation::of(&ended, now))
                    }
                    None => {}
                }
            }
            owners.set_readers(host, (snapshot, name), readers, now);
        }
    }

    /// Changes a disk's records, or those of one host's readers of a snapshot.
    pub(super) fn change_records(
        &mut self,
        export: Export,
        host: GatewayId,
        change: impl FnOnce(&mut Vec<Attachment>),
    ) {
        let Some(snapshot) = export.snapshot else {
            return self.change_ownership(export.disk, |ownership| change(ownership.records_mut()));
        };
        let mut readers = self.state.owners.readers(host, snapshot).0.to_vec();
        change(&mut readers);
        self.state.owners.set_readers(host, (snapshot, export.name), readers, self.state.position);
    }

    fn renew_version(&mut self, export: Export, host: GatewayId) {
        match export.snapshot {
            Some(_) => self.change_records(export, host, |_| {}),
            None => self.disk_mut(export.disk).ownership_changed = self.state.position,
        }
    }

    /// Records how long the holds that began at `since` have lasted, and lets them expire if their time is
    /// up. The attachments themselves stay.
    pub fn hold_elapsed(&mut self, HoldElapsed { since, elapsed }: HoldElapsed) -> Outcome {
        let hold = self.state.settings.hold;
        let logged = self.state.owners.index_mut().hold_elapsed_mut(since).ok_or(Refusal::Stale)?;
        *logged = elapsed.max(*logged);
        if *logged < hold {
            return Ok(());
        }
        for disk in Vec::from_iter(self.state.owners.index().held_since(since)) {
            self.change_ownership(disk, |ownership| {
                for it in ownership.records_mut().iter_mut().filter(|it| it.hold == Hold::Running(since)) {
                    it.hold = Hold::Expired;
                }
            });
        }
        Ok(())
    }

    /// Starts or ends the holds on a host's disks. It must be called whenever the host's gateway comes or goes.
    pub(super) fn review_holds(&mut self, host: GatewayId) {
        for disk in Vec::from_iter(self.state.owners.index().of_host(host)) {
            self.change_ownership(disk, |_| {});
        }
    }

    /// The one place where a disk's ownership changes. After `change` it starts or ends each hold, notes what a standby
    /// has left behind, and updates the index and the export's version.
    pub(super) fn change_ownership<T>(&mut self, id: DiskId, change: impl FnOnce(&mut Ownership) -> T) -> T {
        let before = self.disk(id).expect("the event was checked to name a disk").ownership.clone();
        let (mut after, position) = (before.clone(), self.state.position);
        let result = change(&mut after);
        let has_standby = after.standby().is_some();
        for record in after.records_mut() {
            record.hold = self.state.next_hold(record);
            record.was_shared |= has_standby && record.role == Role::Writer;
        }
        let use_of_writer =
            |it: &Ownership| it.active_writer().map(|it| (it.host, it.key.used_by(None), it.since));
        if use_of_writer(&after) != use_of_writer(&before) {
            after.displaced_mut().clear();
            after.is_vouched_for = false;
        }
        let use_of_standby = |it: &Ownership| it.standby().map(|standby| (standby.key, standby.since));
        if use_of_standby(&after) != use_of_standby(&before)
            && let Some(migration) = after.migration_mut()
        {
            migration.switch_over = None;
        }
        if after != before {
            self.state.owners.index_mut().replace(id, &before, &after);
            let disk = self.disk_mut(id);
            if after.has_new_user_since(&before) {
                disk.opened = position;
            }
            if after.has_lost_user_since(&before) {
                disk.closed = position;
            }
            (disk.ownership, disk.ownership_changed) = (after, position);
        }
        result
    }
}

/// Returns the records that leave the list by the step.
fn step_each(
    records: &mut Vec<Attachment>,
    step: Step,
    which: impl Fn(&Attachment) -> bool,
) -> Vec<Attachment> {
    for record in records.iter_mut().filter(|it| which(it)) {
        record.state = record.state.after(step, record.key);
        if step == Step::End {
            record.key = record.key.used_by(None);
        }
    }
    records.extract_if(.., |it| matches!(it.state, KeyState::Unknown | KeyState::Revoked)).collect()
}
