//! Works out what the cluster has yet to hear of this gateway's clients, and proposes that.

use paddock_gateway_types::{Context, Fate};
use paddock_membership::{
    Attachment, Event, ExportStatus, Hold, KeyReport, KeyState, KeyStep, ONE_WRITER, ORIGINS, Origin,
    OwnerEvent, Parting, Revocation, Role, SAVED_GUESTS, Step,
};
use paddock_types::Time;

use super::evidence::Evidence;
use super::{Admissions, Connection, ConnectionState};

impl Admissions {
    /// Proposes whatever brings the cluster's state into line with the connections. Returns when to do so again.
    ///
    /// The disk is released only once it `is_quiesced`. Otherwise its next host would find it unclean (unclean-disk
    /// rule).
    pub fn propose(&mut self, cx: &mut Context, is_quiesced: bool) -> Option<Time> {
        self.review_replacements(cx);
        let awaited_until = self.awaits_replacement_until(cx);
        let mut events = Vec::from_iter(self.ended_revocations(cx));
        let mut is_settled = events.is_empty() && awaited_until.is_none();
        if let Some(status) = self.status(cx) {
            let arrivals = self.arrivals(cx, status);
            let departures = status.own_records().filter_map(|it| Some((it, self.departure(cx, it)?)));
            let departures = Vec::from_iter(departures);
            let version = (status.disk.id, status.snapshot, status.version);
            let must_void = self.reported_under == Some(version) && status.takes_reports();
            is_settled &= arrivals.is_empty() && departures.is_empty() && !must_void;
            is_settled &= cx.is_stopping || !status.own_records().any(|it| self.defers_lapse(it));

            let is_closing = self.connections.iter().any(|it| matches!(it.state, ConnectionState::Closing));
            let stays =
                !arrivals.is_empty() || (!is_closing && self.connections.iter().any(Connection::is_open));
            let may_release = stays || (is_quiesced && !is_closing);
            let is_due = |&&(record, step): &&(&Attachment, Step)| {
                may_release || !record.state.is_attached() || matches!(step, Step::Await | Step::Break)
            };
            let due = departures.iter().filter(is_due);
            let due = due.map(|&(record, step)| self.departing_step(cx, status, record, step));
            let steps = Vec::from_iter(due.chain(arrivals).take(KeyReport::MAX_STEPS));
            if must_void || !steps.is_empty() {
                let (disk, snapshot, replaces) = version;
                let report = KeyReport {
                    disk,
                    snapshot,
                    by: cx.me,
                    replaces,
                    serial: self.serial,
                    steps,
                    is_unwritten: false,
                };
                events.push(OwnerEvent::Report(report).into());
                self.reported_under = Some(version);
            }
        }
        if is_settled {
            self.clients.retain(|&key, _| self.connections.iter().any(|it| it.key == key));
        }
        events.extend(self.probe(cx));
        self.proposals.want(cx, events);
        self.proposals.deadline().into_iter().chain(awaited_until).min()
    }

    /// One step for each key with a connection that may be admitted once the state knows of it, or that asks for the disk.
    fn arrivals(&self, cx: &Context, status: ExportStatus) -> Vec<KeyStep> {
        let mut steps = Vec::<KeyStep>::new();
        let is_registered =
            cx.view.gateway(cx.me.gateway).is_some_and(|it| it.live || it.session == cx.me.session);
        for connection @ &Connection { key, .. } in self.entrants(cx) {
            // Until its hello this gateway counts as absent, so a client that made way would get the host barred.
            let may_make_way = |it: &Attachment| {
                it.key != key && it.state.is_attached() && !it.key.is_token() && !it.key.is_copy()
            };
            if !is_registered && status.own_records().any(may_make_way) {
                continue;
            }
            if self.reported(cx, status, connection).is_none() && steps.iter().all(|it| it.key != key) {
                steps.push(self.step_of(cx, status, connection, Step::Connect));
            }
        }
        for connection @ &Connection { id, key, .. } in self.connections.iter().filter(|it| it.is_open()) {
            let step = if status
                .record(key)
                .is_some_and(|it| it.key.process() != key.process() && it.key.is_alike(key))
            {
                // The connection is from before a token's record could name its process.
                Step::Connect
            } else if connection.wants_disk && self.is_local_standby(cx, id) {
                Step::Write
            } else {
                continue;
            };
            steps.push(self.step_of(cx, status, connection, step));
        }
        steps
    }

    fn step_of(&self, cx: &Context, status: ExportStatus, connection: &Connection, step: Step) -> KeyStep {
        let &Connection { key, arrival, .. } = connection;
        let runs_guest = arrival.runs_guest && key.is_token() && cx.view.has(ONE_WRITER);
        let has_origin = key.is_unseen() && status.snapshot.is_none() && cx.view.has(ORIGINS);
        let origin = if has_origin { arrival.origin() } else { Origin::Unknown };
        KeyStep { key, step, bases: self.bases(cx, status, key), runs_guest, origin, parting: None }
    }

    fn departing_step(&self, cx: &Context, status: ExportStatus, record: &Attachment, step: Step) -> KeyStep {
        let key = record.key;
        let has_origin = step == Step::Await && status.snapshot.is_none() && cx.view.has(ORIGINS);
        let has_closed = has_origin && self.clients.get(&key).is_some_and(|it| it.has_closed_socket);
        let origin = if has_closed { Origin::HasClosed } else { Origin::Unknown };
        KeyStep {
            origin,
            parting: self.parting(cx, record),
            ..KeyStep::new(key, step, self.bases(cx, status, key))
        }
    }

    /// How a token's client has left, if this process has seen that and the state has yet to hear of it.
    fn parting(&self, cx: &Context, record: &Attachment) -> Option<Parting> {
        let has_guests = cx.view.has(SAVED_GUESTS) && record.key.is_token() && record.role != Role::Reader;
        let is_news = record.state == KeyState::Connected && record.session == Some(cx.me.session);
        let client = self.clients.get(&record.key).filter(|_| has_guests && is_news)?;
        // A connection that is closing may still have a write to read.
        let is_unwritten = !client.has_written && self.connections_of(record.key).next().is_none();
        Some(Parting { is_unwritten, is_in_order: client.has_left_in_order })
    }

    /// The step of a key that has no connection any more, unless the state has that already.
    pub(super) fn departure(&self, cx: &Context, record: &Attachment) -> Option<Step> {
        let &Attachment { key, state, .. } = record;
        let client = self.clients.get(&key)?;
        let is_mine = record.session == Some(cx.me.session);
        let is_alive = |it: &Connection| !matches!(it.state, ConnectionState::Closing);
        if self.connections_of(key).any(|it| it.is_open() || it.is_opening()) {
            return None;
        }
        // The host's next gateway process may have a job connected already.
        let is_left = !client.replacements.is_waiting() && (is_mine || record.hold != Hold::Unneeded);
        let step = match Evidence::of_process(client).or(Evidence::of_kind(key).filter(|_| is_left)) {
            Some(evidence) => evidence.step(),
            None if client.fate == Fate::OfAnotherBoot => Step::Lapse,
            None if client.replacements.is_waiting() => return None,
            None if !is_mine || self.connections_of(key).any(is_alive) => return None,
            None => match client.absence {
                // A gateway that is stopping need not report that, because its goodbye starts the hold.
                Some(_) if cx.is_stopping => return None,
                Some(absence) => absence,
                None if self.defers_lapse(record) && key.is_name() => Step::Break,
                None if self.defers_lapse(record) => Step::Await,
                None => Evidence::of_every_goodbye(client).map_or(Step::Lapse, Evidence::step),
            },
        };
        (state.after(step, key) != state || (step == Step::End && key.process().is_some())).then_some(step)
    }

    /// Whether the key would lapse, but is a standby. The source's writer would then revoke it, although a standby
    /// expects those writes. So it lapses only once it is promoted. Nothing shows a name's end, so that also
    /// lapses when another client comes.
    fn defers_lapse(&self, record: &Attachment) -> bool {
        let has_closed = self.clients.get(&record.key).is_some_and(|it| it.has_lost && it.absence.is_none());
        let has_successor = self.connections.iter().any(|it| it.is_opening() && it.key != record.key);
        has_closed
            && record.role == Role::Standby
            && record.state.is_attached()
            && (record.key.process().is_some() || record.key.is_name() && !has_successor)
    }

    /// The revoked keys whose clients are certainly done.
    fn ended_revocations(&self, cx: &Context) -> impl Iterator<Item = Event> {
        let writer = self.status(cx).and_then(|it| it.disk.ownership.writer()).map(|it| it.key);
        let may_move_back = move |key| cx.view.has(ONE_WRITER) && writer.is_some_and(|it| it.is_alike(key));
        let evidence = move |loss @ &Revocation { key, .. }: &Revocation| {
            let client = self.clients.get(&key)?;
            let is_fenced = self.connections_of(key).any(|it| matches!(it.state, ConnectionState::Fenced));
            // A token that has ended stays out without its revocation, which only says that its guest may run.
            let is_refused_anyway = key.is_token() && key.process().is_none() && !may_move_back(key);
            let goodbye = Evidence::of_last_goodbye(client).or(Evidence::of_closed_socket(client, loss));
            let goodbye = goodbye.filter(|_| is_refused_anyway);
            Evidence::of_process(client)
                .or(Evidence::of_every_goodbye(client).or(goodbye).filter(|_| !is_fenced))
        };
        let awaited = self.revocations(cx).filter(|it| it.awaits_end());
        awaited.filter_map(move |it| Some(evidence(it)?.event(&self.name, it)))
    }
}
