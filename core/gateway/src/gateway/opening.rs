//! Opening and closing disks and snapshots.

use std::collections::BTreeMap;

use paddock_admission::{Admission, Admissions, Arrival, Demand, ExportId};
use paddock_gateway_types::{ClientId, Context, Ending, Export, Fate, Io, OpenError, Output};
use paddock_membership::{Key, Role, Subject};
use paddock_types::{Generation, Time};

use super::byte_ranges::ByteRanges;
use super::reconnection::ReconnectGuard;
use super::{Gateway, Passing, Standing, limits_of};

#[derive(Debug)]
pub(super) struct Client {
    pub(super) export: String,
    /// The disk, or snapshot of it, that the client's requests go to. `None` before it is admitted, and once
    /// it is fenced.
    pub(super) target: Option<ExportId>,
    pub(super) key: Key,
    pub(super) may_write: bool,
    /// `Some` while it is a standby on its writer's host. It has the requests from its first write on.
    pub(super) held: Option<Vec<(u64, Io)>>,
    pub(super) has_written: bool,
    /// See [`Gateway::send_pieces_to`].
    pub(super) takes_pieces: bool,
    /// One side has hung up on the connection, which still has requests.
    pub(super) has_left: bool,
    /// It has left with a goodbye behind its last requests, and so has given none of them up.
    pub(super) awaits_answers: bool,
    /// The disk's generation when the connection was admitted.
    pub(super) admitted_in: Generation,
    /// The connection may have been given up before a snapshot or a destination's read, and so may write no more.
    pub(super) is_overtaken: bool,
    /// The disk has had an [outside read](super::reconnection) since the connection was admitted.
    pub(super) was_read_outside: bool,
    /// What read-only tokens have read since then.
    pub(super) read_beside: ByteRanges,
    /// `None` unless the client may write, and may repeat its writes on another connection.
    pub(super) guard: Option<ReconnectGuard>,
    /// What it was to the host's previous process, if it comes from that.
    pub(super) inherited: Option<Box<Standing>>,
}

impl Gateway {
    /// Opens `DISK` or, read-only, `DISK@SNAPSHOT`, and answers with [`Output::Opened`]. A client must
    /// show the same `key` whenever it reconnects. If it wants a dirty bitmap, `base` names that bitmap's snapshot.
    pub fn open(
        &mut self,
        now: Time,
        client: ClientId,
        export: &str,
        key: Key,
        base: Option<&str>,
        arrival: Arrival,
    ) {
        self.add_client(now, client, export, key, base, arrival);
        self.review_admissions(export);
    }

    pub(super) fn add_client(
        &mut self,
        now: Time,
        client: ClientId,
        export: &str,
        key: Key,
        base: Option<&str>,
        arrival: Arrival,
    ) {
        self.cx.now = now;
        self.probes.start(&self.cx);
        self.scheduler.join(now, client, export, limits_of(&self.cx.view, export));
        self.clients.insert(
            client,
            Client {
                export: export.to_owned(),
                target: None,
                key,
                may_write: false,
                held: None,
                has_written: false,
                takes_pieces: false,
                has_left: false,
                awaits_answers: false,
                admitted_in: Generation::default(),
                is_overtaken: false,
                was_read_outside: false,
                read_beside: ByteRanges::default(),
                guard: None,
                inherited: None,
            },
        );
        admissions_of(&mut self.admissions, &mut self.cx, export).connect(client, key, base, arrival);
        self.unsteady_exports.note(export);
    }

    /// What an admitted client that has named a base must ask [`Io::Changes`](paddock_gateway_types::Io::Changes) for.
    pub fn changes_since(&self, client: ClientId) -> Option<Generation> {
        self.admissions.get(&self.clients.get(&client)?.export)?.changes_since(client)
    }

    /// Why an admitted client must not be served, now that its hypervisor has loaded a guest that has run before.
    pub fn objection_to_loaded_guest(&self, id: ClientId, is_first: bool) -> Option<OpenError> {
        let client = self.clients.get(&id).filter(|it| it.may_write)?;
        self.admissions.get(&client.export)?.objection_to_loaded_guest(&self.cx, id, is_first)
    }

    /// Says that either side has hung up, although requests may still be read from the connection. During a
    /// migration, its writes may then be given up.
    pub fn note_hang_up(&mut self, id: ClientId) {
        if let Some(client) = self.clients.get_mut(&id) {
            (client.has_left, client.awaits_answers) = (true, false);
            if self.admissions.get_mut(&client.export).is_some_and(|it| it.note_hang_up(id)) {
                self.admission_timers.insert((self.cx.now, client.export.clone()));
            }
            if let Some((disk, None)) = client.target {
                self.timers.insert((self.cx.now, disk));
            }
            self.watch_for_stalls();
        }
        self.drop_held(id);
    }

    /// Says that a client has sent its goodbye and shut its half of the socket. The requests before that are still served.
    pub fn note_last_request(&mut self, id: ClientId) {
        self.note_hang_up(id);
        if let Some(client) = self.clients.get_mut(&id) {
            client.awaits_answers = true;
        }
    }

    /// See [`Admissions::note_closed_socket`].
    pub fn note_closed_socket(&mut self, id: ClientId) {
        if let Some(admissions) = self.clients.get(&id).and_then(|it| self.admissions.get_mut(&it.export)) {
            admissions.note_closed_socket(id);
        }
    }

    /// See [`Admissions::note_orderly_end`].
    pub fn note_orderly_end(&mut self, id: ClientId) {
        if let Some(admissions) = self.clients.get(&id).and_then(|it| self.admissions.get_mut(&it.export)) {
            admissions.note_orderly_end(id);
        }
    }

    /// Whether the connection keeps every other with its token out.
    pub fn is_sole_connection(&self, id: ClientId) -> bool {
        self.clients.get(&id).is_some_and(|it| it.may_write && it.key.is_token() && it.key.is_unseen())
    }

    /// Says that a client has closed its connection, ahead of the [`close`](Self::close) that follows its last
    /// request. Another client of this host may open the disk from now on.
    pub fn begin_closing(&mut self, now: Time, client: ClientId) {
        self.cx.now = now;
        self.drop_held(client);
        if let Some(export) = self.clients.get(&client).map(|it| it.export.clone())
            && let Some(admissions) = self.admissions.get_mut(&export)
        {
            admissions.begin_closing(client);
            self.review_admissions(&export);
        }
    }

    /// Also withdraws an open that has not been answered.
    pub fn close(&mut self, now: Time, client: ClientId, ending: Ending) {
        self.cx.now = now;
        self.drop_held(client);
        let is_superseded =
            |it: &&Client| it.guard.as_ref().is_some_and(|it| it.is_superseded) && !it.is_overtaken;
        if let Some(superseded) = self.clients.get(&client).filter(is_superseded)
            && let Some(admissions) = self.admissions.get_mut(&superseded.export)
            && ending == Ending::Lost
            && self.passing == Passing::No
        {
            admissions.expect_replacement(&self.cx, client);
        }
        self.end_guarding(client);
        self.start_waiting_before_close(now, client);
        self.scheduler.leave(client);
        self.watch_for_stalls();
        if let Some(Client { export, .. }) = self.clients.remove(&client)
            && let Some(admissions) = self.admissions.get_mut(&export)
        {
            admissions.disconnect(client, ending);
            self.review_admissions(&export);
        }
    }

    /// Says that a client has said goodbye after its connection's end, as an NVMe host does.
    pub fn note_goodbye(&mut self, now: Time, export: &str, key: Key) {
        self.cx.now = now;
        admissions_of(&mut self.admissions, &mut self.cx, export).note_goodbye(&self.cx, key);
        self.review_admissions(export);
    }

    /// Asks what has become of the export's clients that have no connection. Call this when a client has come or gone,
    /// and when one of the [watched keys](paddock_membership::Excerpt::watched_keys) has met its fate.
    pub fn note_fates(&mut self, now: Time, export: &str, fate_of: impl Fn(Key) -> Fate) {
        self.cx.now = now;
        admissions_of(&mut self.admissions, &mut self.cx, export).note_fates(&self.cx, fate_of);
        self.review_admissions(export);
    }

    /// Brings the connections to one disk, their keys and the disk's attachment into line with the view.
    ///
    /// That waits until the view covers the name. Before then, a key or its revocation would seem to be gone.
    pub(super) fn review_admissions(&mut self, name: &str) {
        let Some(admissions) = self.admissions.get_mut(name) else { return };
        self.unsteady_exports.note(name);
        if !self.cx.view.covers_export(name) || !self.cx.view.has(paddock_membership::DISK_SERVICE) {
            if admissions.is_blank() {
                self.drop_admissions(name);
            }
            return;
        }
        admissions.take_in_newcomers(&self.cx, &mut self.latest_serial);
        let fenced = admissions.observe(&self.cx);
        if !fenced.is_empty() {
            self.fence(name, &fenced);
        }
        let admissions = self.admissions.get_mut(name).expect("it was just found");
        let disk = self.cx.view.disk_named(name);
        let is_detaching =
            disk.is_some_and(|disk| self.disks.get(&disk.id).is_some_and(|it| it.is_detaching(disk)));
        let disk = disk.map(|disk| disk.id);
        let answers = admissions.answer_openings(&self.cx, is_detaching);
        let demand = admissions.demand(&self.cx);
        if answers.wants_entries {
            // The voter that pushes entries may have fallen silent, and the next heartbeat would show that too late.
            self.cx.out.push_back(Output::Behind { position: self.cx.view.position().next(), hint: None });
        }
        if let Some(at) = answers.deadline {
            self.admission_timers.insert((at, name.to_owned()));
        }
        for (client, admission) in answers.opened {
            self.answer_open(client, admission);
        }
        if let Some(disk) = disk.filter(|disk| demand != Demand::None || self.disks.contains_key(disk)) {
            self.attachment_under(name, disk).demand = demand;
        }
        // The report of the keys is proposed first, so that the attachment, which depends on it, can be logged
        // in the same entry.
        self.report_keys(name);
        if let Some(disk) = disk {
            self.step_disk(disk);
        }
        self.release_held(name);
    }

    /// Makes sure that no request of these connections starts, or starts again. The same goes for those that closed
    /// connections have left.
    fn fence(&mut self, export: &str, connections: &[ClientId]) {
        for connection in connections {
            let target = self.clients.get_mut(connection).expect("a connection is a client").target.take();
            if let Some(attachment) =
                target.and_then(|(disk, snapshot)| self.disks.get_mut(&disk).filter(|_| snapshot.is_none()))
            {
                attachment.demand = Demand::None;
            }
        }
        let of_export = self.requests.iter().filter(|(_, it)| self.scheduler.export_of(it.flow) == export);
        let fenced =
            of_export.filter(|(_, it)| self.clients.get(&it.client).is_none_or(|it| it.target.is_none()));
        for number in Vec::from_iter(fenced.map(|(number, _)| number)) {
            self.requests.get_mut(number).expect("it was just listed").is_fenced = true;
        }
    }

    pub(super) fn report_keys(&mut self, name: &str) {
        let Some(admissions) = self.admissions.get_mut(name).filter(|_| self.cx.view.covers_export(name))
        else {
            return;
        };
        self.unsteady_exports.note(name);
        let is_quiesced = self.cx.view.disk_named(name).is_none_or(|disk| {
            let is_running = || self.operations.has_guest_write(disk.id);
            self.disks.get(&disk.id).is_none_or(|attachment| attachment.is_quiesced_for_clients(is_running))
        });
        if let Some(at) = admissions.propose(&mut self.cx, is_quiesced) {
            self.admission_timers.insert((at, name.to_owned()));
        }
        if admissions.is_unused() {
            self.drop_admissions(name);
        }
    }

    fn drop_admissions(&mut self, name: &str) {
        if let Some((name, _)) = self.admissions.remove_entry(name) {
            self.unsteady_exports.forget(&name);
        }
        self.cx.out.extend(Subject::of_export(name).map(Output::Release));
    }

    fn answer_open(&mut self, client: ClientId, admission: Result<Admission, OpenError>) {
        let record = self.clients.get_mut(&client).expect("only clients open");
        let mut result = admission.map(|Admission { target, role, .. }| {
            let may_write = role != Role::Reader;
            (record.target, record.may_write) = (Some(target), may_write);
            record.held = self.admissions[&record.export].is_local_standby(&self.cx, client).then(Vec::new);
            record.admitted_in =
                self.cx.view.disk(target.0).expect("it was just found in this view").generation;
            let export = Export::of(&self.cx.view, &record.export).expect("it was just found in this view");
            Export { read_only: !may_write, ..export }
        });
        // A copy reads on one connection what it then writes on another, and fio's jobs overwrite each other.
        if record.may_write && record.key.may_reconnect() {
            self.begin_guarding(client);
        }
        if result.is_ok() && !self.restore_standing(client) {
            let (name, host) =
                (self.clients[&client].export.clone(), self.cx.view.host_name(self.cx.me.gateway));
            result = Err(OpenError::Revoked { name, host });
        }
        self.cx.out.push_back(Output::Opened { client, result });
    }
}

pub(super) fn admissions_of<'a>(
    all: &'a mut BTreeMap<String, Admissions>,
    cx: &mut Context,
    export: &str,
) -> &'a mut Admissions {
    all.entry(export.to_owned()).or_insert_with_key(|name| {
        cx.out.extend(Subject::of_export(name).map(Output::Hold));
        Admissions::new(name.clone())
    })
}
