//! Opening and closing disks and snapshots.

use paddock_membership::ClientIdentity;
use paddock_types::{Generation, Time};

use super::reconnection::ReconnectGuard;
use super::{Gateway, Output, limits_of};
use crate::attachment::DiskAttachment;
use crate::claimant::{Admission, Claimant, Demand, ExportId};
use crate::{ClientId, ClientKind, Ending, Export, OpenError};

#[derive(Debug)]
pub(super) struct Client {
    pub(super) export: String,
    /// The disk, or snapshot of it, that the client's requests go to. `None` before it is admitted, and once
    /// it is fenced.
    pub(super) target: Option<ExportId>,
    pub(super) identity: ClientIdentity,
    pub(super) kind: ClientKind,
    pub(super) may_write: bool,
    /// One side has hung up on the connection, which still has requests.
    pub(super) has_left: bool,
    /// The disk's generation when the connection was admitted.
    pub(super) admitted_in: Generation,
    /// The connection may have been given up before a snapshot or a destination's read, and so may write no more.
    pub(super) is_overtaken: bool,
    /// A migration's destination has had this gateway drain its writes since the connection was admitted.
    pub(super) was_drained: bool,
    /// `None` unless the client may write, and may repeat its writes on another connection.
    pub(super) guard: Option<ReconnectGuard>,
}

impl Gateway {
    /// Opens `DISK` or, read-only, `DISK@SNAPSHOT`, and answers with [`Output::Opened`]. Opening a disk
    /// claims it for this host. A client must have the same `identity` whenever it reconnects. If it wants a dirty
    /// bitmap, `base` names that bitmap's snapshot.
    pub fn open(
        &mut self,
        now: Time,
        client: ClientId,
        export: &str,
        identity: ClientIdentity,
        kind: ClientKind,
        base: Option<&str>,
    ) {
        self.cx.now = now;
        self.scheduler.join(now, client, export, limits_of(&self.cx.view, export));
        self.clients.insert(
            client,
            Client {
                export: export.to_owned(),
                target: None,
                identity,
                kind,
                may_write: false,
                has_left: false,
                admitted_in: Generation::default(),
                is_overtaken: false,
                was_drained: false,
                guard: None,
            },
        );
        let serial = self.cx.draw_serial();
        self.claimant(export).connect(now, serial, client, identity, kind, base);
        self.review_claim(export);
    }

    /// What an admitted client that has named a base must ask [`Io::Changes`](crate::Io::Changes) for.
    pub fn changes_since(&self, client: ClientId) -> Option<Generation> {
        self.claimants.get(&self.clients.get(&client)?.export)?.changes_since(client)
    }

    /// Says that either side has hung up, although requests may still be read from the connection. During a
    /// migration, its writes may then be given up.
    pub fn note_hang_up(&mut self, client: ClientId) {
        if let Some(client) = self.clients.get_mut(&client) {
            client.has_left = true;
            if let Some((disk, None)) = client.target {
                self.timers.insert((self.cx.now, disk));
            }
            self.watch_for_stalls();
        }
    }

    /// Says that a client has closed its connection, ahead of the [`close`](Self::close) that follows its last
    /// request. Another client may write the disk from now on.
    pub fn begin_closing(&mut self, now: Time, client: ClientId) {
        self.cx.now = now;
        if let Some(export) = self.clients.get(&client).map(|it| it.export.clone())
            && let Some(claimant) = self.claimants.get_mut(&export)
        {
            claimant.note_closing(client);
            self.review_claim(&export);
        }
    }

    /// Also withdraws an open that has not been answered.
    pub fn close(&mut self, now: Time, client: ClientId, ending: Ending) {
        let ending = self.end_guarding(client, ending);
        self.start_waiting_before_close(now, client);
        self.scheduler.leave(client);
        self.watch_for_stalls();
        if let Some(Client { export, .. }) = self.clients.remove(&client)
            && let Some(claimant) = self.claimants.get_mut(&export)
        {
            claimant.disconnect(client, ending);
            self.review_claim(&export);
        }
    }

    /// Stops waiting for the absent clients of this connection's disk that `has_exited` says can never
    /// reconnect. Otherwise a guest that has just died would keep the next from writing.
    pub fn forget_exited(
        &mut self,
        now: Time,
        client: ClientId,
        has_exited: impl Fn(ClientIdentity) -> bool,
    ) {
        self.cx.now = now;
        let Some(&Client { ref export, identity, kind, .. }) = self.clients.get(&client) else { return };
        let export = export.clone();
        // This process is certainly of this machine, so its end counts even while the whole host is barred.
        if kind.is_local_hypervisor(identity)
            && self.cx.view.is_barred(&export, self.cx.me.gateway)
            && has_exited(identity)
        {
            self.client_exited(now, &export, identity);
        }
        self.forget_exited_of(&export, has_exited);
    }

    /// Does the same for every export whose clients this core still has to list.
    pub fn forget_all_exited(&mut self, now: Time, has_exited: impl Fn(ClientIdentity) -> bool) {
        self.cx.now = now;
        for export in Vec::from_iter(self.claimants.keys().cloned()) {
            self.forget_exited_of(&export, &has_exited);
        }
    }

    fn forget_exited_of(&mut self, export: &str, has_exited: impl Fn(ClientIdentity) -> bool) {
        // As in `State::perhaps_absent_clients`, no end counts while the whole host is barred.
        if self.cx.view.is_barred(export, self.cx.me.gateway) {
            return;
        }
        let Some(claimant) = self.claimants.get_mut(export) else { return };
        let exited = Vec::from_iter(claimant.awaited().filter(|&identity| has_exited(identity)));
        for &identity in &exited {
            claimant.note_exit(identity);
        }
        if !exited.is_empty() {
            self.review_claim(export);
        }
    }

    /// Says that a client with no connection to the export has ended, which counts as its close.
    pub fn client_exited(&mut self, now: Time, export: &str, identity: ClientIdentity) {
        self.cx.now = now;
        self.claimant(export).note_exit(identity);
        self.review_claim(export);
    }

    fn claimant(&mut self, export: &str) -> &mut Claimant {
        self.claimants
            .entry(export.to_owned())
            .or_insert_with_key(|name| Claimant::new(&self.cx, name.clone()))
    }

    /// Brings the connections to one disk, the host's claim on it and its attachment into line with the view.
    pub(super) fn review_claim(&mut self, name: &str) {
        let Some(claimant) = self.claimants.get_mut(name) else { return };
        for client in claimant.observe(&self.cx) {
            let target = self.clients.get_mut(&client).expect("a connection is a client").target.take();
            if let Some((disk, None)) = target
                && let Some(attachment) = self.disks.get_mut(&disk)
            {
                attachment.fence_requests_through(self.submitted);
                attachment.demand = Demand::None;
            }
        }
        let disk = self.cx.view.disk_named(name);
        let is_detaching =
            disk.is_some_and(|disk| self.disks.get(&disk.id).is_some_and(|it| it.is_detaching(disk)));
        let disk = disk.map(|disk| disk.id);
        let answers = claimant.answer_openings(&self.cx, is_detaching);
        let demand = claimant.demand(&self.cx);
        if answers.wants_entries {
            // The voter that pushes entries may have fallen silent, and the next heartbeat would show that too late.
            self.cx.out.push_back(Output::Behind { position: self.cx.view.position().next(), hint: None });
        }
        if let Some(at) = answers.deadline {
            self.claim_timers.insert((at, name.to_owned()));
        }
        for (client, admission) in answers.opened {
            self.answer_open(client, admission);
        }
        if let Some(disk) = disk.filter(|disk| demand != Demand::None || self.disks.contains_key(disk)) {
            let attachment = self.disks.entry(disk).or_insert_with(|| DiskAttachment::new(name.to_owned()));
            attachment.demand = demand;
        }
        // The list of clients is proposed first, so that the attachment, which depends on it, can be logged
        // in the same entry.
        self.propose_claim(name);
        if let Some(disk) = disk {
            self.step_disk(disk);
        }
    }

    pub(super) fn propose_claim(&mut self, name: &str) {
        let Some(claimant) = self.claimants.get_mut(name) else { return };
        let is_quiesced = self.cx.view.disk_named(name).is_none_or(|disk| {
            let is_running = || self.operations.has_guest_write(disk.id);
            self.disks.get(&disk.id).is_none_or(|attachment| attachment.is_quiesced_for_clients(is_running))
        });
        if let Some(at) = claimant.propose(&mut self.cx, is_quiesced) {
            self.claim_timers.insert((at, name.to_owned()));
        }
        if claimant.is_unused(&self.cx) {
            self.claimants.remove(name);
        }
    }

    fn answer_open(&mut self, client: ClientId, admission: Result<Admission, OpenError>) {
        let record = self.clients.get_mut(&client).expect("only clients open");
        let result = admission.map(|Admission { target, may_write, .. }| {
            (record.target, record.may_write) = (Some(target), may_write);
            record.admitted_in =
                self.cx.view.disk(target.0).expect("it was just found in this view").generation;
            let export = Export::of(&self.cx.view, &record.export).expect("it was just found in this view");
            Export { read_only: !may_write, ..export }
        });
        // A copy never reconnects, and reads on one connection what it then writes on another.
        if record.may_write && record.kind != ClientKind::SharedWriter && !record.identity.is_copy() {
            self.begin_guarding(client);
        }
        self.cx.out.push_back(Output::Opened { client, result });
    }
}
