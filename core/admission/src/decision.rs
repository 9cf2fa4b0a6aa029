//! Decides whether a connection that asks for a disk is admitted, is refused, or goes on waiting.

use paddock_gateway_types::{ClientId, Context, OpenError};
use paddock_membership::{
    Attachment, BitmapBase, Disk, Event, ExportStatus, Hold, Key, KeyState, Obstacle, Role, SnapshotId, Step,
};
use paddock_types::{DiskId, Generation, Position, Time};

use super::arrival::Objection;
use super::{Admissions, Connection, ConnectionState};

/// How long an open waits for the disk's owner to answer a probe.
const PROBE_TIMEOUT_LEASES: u32 = 3;

/// A disk, or a snapshot of it.
pub type ExportId = (DiskId, Option<SnapshotId>);

/// What a connection is let in to.
#[derive(Clone, Copy, Debug)]
pub struct Admission {
    pub target: ExportId,
    pub role: Role,
    base: Option<BitmapBase>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Opening {
    arrived: Time,
    /// If the disk's owner is being probed for this connection: the disk's generation, and its count of
    /// probes before that.
    probed: Option<(Generation, u64)>,
    /// An event that would let the connection in should have been pushed to this gateway by now.
    is_overdue: bool,
}

enum Decision {
    /// For the attachment's use that began at this position.
    Admit(Admission, Position),
    Refuse(OpenError),
    /// Until the view changes, or else until this time.
    Wait(Option<Time>),
}

pub struct Answers {
    pub opened: Vec<(ClientId, Result<Admission, OpenError>)>,
    /// When to decide again on the connections that wait.
    pub deadline: Option<Time>,
    /// A connection has waited a while for an event that may be in the log already.
    pub wants_entries: bool,
}

impl Opening {
    pub(super) fn new(arrived: Time) -> Self {
        Self { arrived, probed: None, is_overdue: false }
    }

    /// An owner that is dead is reported gone within about a lease. One that goes on sending heartbeats and does not
    /// answer is hung.
    fn give_up_at(&self, cx: &Context) -> Time {
        self.arrived + cx.view.settings().lease * PROBE_TIMEOUT_LEASES + cx.tuning.open_timeout
    }

    /// Refuses the connection, but only after a short wait, because the event that lets it in may be on its
    /// way to this gateway.
    fn refuse_after_timeout(&mut self, cx: &Context, error: OpenError) -> Decision {
        let overdue_at = self.arrived + cx.tuning.open_timeout / 4;
        if cx.now < overdue_at {
            return Decision::Wait(Some(overdue_at));
        }
        self.is_overdue = true;
        let due = self.arrived + cx.tuning.open_timeout;
        if cx.now >= due { Decision::Refuse(error) } else { Decision::Wait(Some(due)) }
    }
}

impl Admissions {
    /// Decides on each connection that waits to be admitted. None is admitted while the disk `is_detaching`,
    /// since its first request would then have to wait for the voters.
    pub fn answer_openings(&mut self, cx: &Context, is_detaching: bool) -> Answers {
        let mut answers = Answers { opened: Vec::new(), deadline: None, wants_entries: false };
        let mut index = 0;
        while let Some(&Connection { id, key, state, .. }) = self.connections.get(index) {
            let ConnectionState::Opening(mut opening) = state else {
                index += 1;
                continue;
            };
            let before = opening;
            match self.decide(cx, &self.connections[index], &mut opening) {
                Decision::Admit(..) if is_detaching => {
                    self.connections[index].state = ConnectionState::Opening(opening)
                }
                Decision::Admit(admission, since) => {
                    answers.opened.push((id, Ok(admission)));
                    let client = self.client(cx, key);
                    (client.absence, client.has_said_goodbye, client.has_closed_socket) =
                        (None, false, false);
                    if self.connections[index].is_vouched_for {
                        for older in self.connections.iter_mut().filter(|it| it.is_open() && it.key == key) {
                            older.is_given_up = true;
                        }
                    }
                    self.connections[index].admitted_base = admission.base;
                    self.connections[index].state = ConnectionState::Open(since);
                }
                Decision::Refuse(error) => {
                    answers.opened.push((id, Err(error)));
                    self.connections.remove(index);
                    continue;
                }
                Decision::Wait(until) => {
                    if opening.probed != before.probed {
                        // A probe that was logged before this connection came proves nothing for it, so a new
                        // one is proposed at once.
                        self.proposals.forget();
                    }
                    answers.wants_entries |= opening.is_overdue && !before.is_overdue;
                    answers.deadline = answers.deadline.into_iter().chain(until).min();
                    self.connections[index].state = ConnectionState::Opening(opening);
                }
            }
            index += 1;
        }
        answers
    }

    fn decide(&self, cx: &Context, connection: &Connection, opening: &mut Opening) -> Decision {
        let Some(status @ ExportStatus { disk, snapshot, .. }) = self.status(cx) else {
            return opening.refuse_after_timeout(cx, OpenError::NotFound { name: self.name.clone() });
        };
        match self.obstacle(cx, status, connection.key) {
            Some(obstacle @ Obstacle::InUse(rival)) => {
                // A guest must not fail to start because somebody is taking a brief look at its disk.
                return match self.may_be_inspecting_until(cx, rival.key).filter(|&due| cx.now < due) {
                    Some(due) => Decision::Wait(Some(due)),
                    None => {
                        probe_owner(cx, disk, Some(rival), opening, self.error(cx, connection.key, obstacle))
                    }
                };
            }
            // An operator or a copy may just have removed these.
            Some(
                obstacle @ (Obstacle::HostBarred
                | Obstacle::Revoked(_)
                | Obstacle::LostHereBefore
                | Obstacle::TooManyKeys
                | Obstacle::Standby
                | Obstacle::Unfinished(_)),
            ) if snapshot.is_none() => {
                return probe_owner(cx, disk, None, opening, self.error(cx, connection.key, obstacle));
            }
            Some(obstacle) => {
                opening.probed = None;
                // A token says when it was issued, so the gateway can tell that its view is behind.
                let is_behind = connection.key.token().is_some_and(|it| it.issued > cx.view.position());
                return match opening.refuse_after_timeout(cx, self.error(cx, connection.key, obstacle)) {
                    Decision::Refuse(_) if is_behind && cx.now < opening.give_up_at(cx) => {
                        Decision::Wait(Some(opening.give_up_at(cx)))
                    }
                    decision => decision,
                };
            }
            None => {}
        }
        if let Some(error) = self.unseen_rival(status, connection) {
            return opening.refuse_after_timeout(cx, error);
        }
        match connection.arrival.objection(&cx.view, status, connection.key) {
            Some(Objection::Wait) => return Decision::Wait(None),
            Some(Objection::Refuse(error)) if snapshot.is_none() => {
                return probe_owner(cx, disk, None, opening, error);
            }
            Some(Objection::Refuse(error)) => return opening.refuse_after_timeout(cx, error),
            None => opening.probed = None,
        }
        let Some(record) = self.reported(cx, status, connection) else { return Decision::Wait(None) };
        let is_unattached = disk.ownership.is_remote(record) || cx.view.may_only_read(cx.me.gateway, disk);
        if snapshot.is_none() && !is_unattached && disk.attachment != Some(cx.me) {
            return Decision::Wait(None);
        }
        let base = self.requested_base(cx, connection);
        if let Some(since) = connection.base.clone() {
            let name = self.name.clone();
            match base {
                None => return Decision::Refuse(OpenError::NoAncestor { name, since }),
                Some(base)
                    if record.bases.contains(&base) && self.bases(cx, status, record.key).contains(&base) => {
                }
                Some(_) => return Decision::Refuse(OpenError::NewerBase { name, since }),
            }
        }
        Decision::Admit(Admission { target: (disk.id, snapshot), role: record.role, base }, record.since)
    }

    /// What keeps the key out, apart from a writer on this host that is about to be reported gone.
    fn obstacle<'a>(&self, cx: &Context, status: ExportStatus<'a>, key: Key) -> Option<Obstacle<'a>> {
        let is_leaving = |rival: &Attachment| {
            (rival.host, rival.role) == (cx.me.gateway, Role::Writer)
                && (!rival.key.is_token() || rival.key.is_alike(key))
                && matches!(self.departure(cx, rival), Some(Step::Lapse | Step::End))
        };
        if let Some(host) = status.readmitted_at(key) {
            return Some(Obstacle::Revoked(host));
        }
        // The state takes a process that shows a token for that token's client, if it has none on record.
        let is_unseen_user = |it: &Connection| it.is_open() && it.key != key && it.key == key.used_by(None);
        if let Some(record) = status.record(key).filter(|_| self.connections.iter().any(is_unseen_user)) {
            return Some(Obstacle::InUse(record));
        }
        status.admission(key).err().filter(|it| !matches!(it, Obstacle::InUse(rival) if is_leaving(rival)))
    }

    /// The connections that wait only for the state to know of them. Of several keys that want a free disk, the first
    /// to come gets it.
    pub(super) fn entrants(&self, cx: &Context) -> Vec<&Connection> {
        let Some(status) = self.status(cx) else { return Vec::new() };
        let opening = self.connections.iter().filter(|it| it.is_opening());
        let mut entrants = Vec::from_iter(opening.filter(|it| self.obstacle(cx, status, it.key).is_none()));
        entrants.retain(|it| self.unseen_rival(status, it).is_none());
        entrants.retain(|it| it.arrival.objection(&cx.view, status, it.key).is_none());
        let needs_role = |key: Key| {
            status.snapshot.is_none() && status.record(key).is_none_or(|it| it.role != Role::Reader)
        };
        let first = entrants.iter().map(|it| it.key).find(|&key| needs_role(key));
        entrants.retain(|it| !needs_role(it.key) || Some(it.key) == first);
        entrants
    }

    /// The connection's attachment, if that was reported after the connection came. A gateway whose view is older may
    /// have lost the disk without knowing.
    pub(super) fn reported<'a>(
        &self,
        cx: &Context,
        status: ExportStatus<'a>,
        connection: &Connection,
    ) -> Option<&'a Attachment> {
        let record = status.record(connection.key)?;
        let lacks = |base: BitmapBase| {
            !record.bases.contains(&base) && self.bases(cx, status, record.key).contains(&base)
        };
        let is_current = (record.state, record.session) == (KeyState::Connected, Some(cx.me.session))
            && (record.serial >= connection.serial || connection.is_reported)
            && record.key.process() == connection.key.process()
            && !self.requested_base(cx, connection).is_some_and(lacks);
        is_current.then_some(record)
    }

    /// The dirty bitmaps that the key may have: at most one snapshot for each name, and the earliest that it may still
    /// be using.
    pub(super) fn bases(&self, cx: &Context, status: ExportStatus, key: Key) -> Vec<BitmapBase> {
        let elsewhere = status.records.iter().filter(|it| it.key.is_alike(key) && it.host != cx.me.gateway);
        let recorded = elsewhere
            .flat_map(|it| &it.bases)
            .chain(self.clients.get(&key).into_iter().flat_map(|it| &it.lost_bases))
            .copied();
        let admitted = self.connections_of(key).filter_map(|it| it.admitted_base);
        let opening = self.connections_of(key).filter(|it| it.is_opening());
        let mut bases = Vec::<BitmapBase>::new();
        for base in recorded.chain(admitted).chain(opening.filter_map(|it| self.requested_base(cx, it))) {
            if bases.len() < BitmapBase::MAX && bases.iter().all(|it| it.name_hash != base.name_hash) {
                bases.push(base);
            }
        }
        bases
    }

    fn requested_base(&self, cx: &Context, connection: &Connection) -> Option<BitmapBase> {
        let since = connection.base.as_ref()?;
        Some(BitmapBase::new(since, cx.view.changes_since(&self.name, since)?))
    }

    /// Until when the key's client may be a mere inspection that happened to come first, and that is about to close.
    fn may_be_inspecting_until(&self, cx: &Context, key: Key) -> Option<Time> {
        let first_came = self
            .connections_of(key)
            .map(|it| it.arrived)
            .min()
            .filter(|_| !key.is_token() || key.process().is_some())?;
        let has_written = self.clients.get(&key)?.has_written;
        (!has_written).then(|| first_came + cx.view.settings().lease)
    }

    fn error(&self, cx: &Context, key: Key, obstacle: Obstacle) -> OpenError {
        let (name, host) = (self.name.clone(), cx.view.host_name(cx.me.gateway));
        match obstacle {
            Obstacle::UnknownToken => OpenError::UnknownToken { name, host },
            Obstacle::NotAttached => {
                OpenError::NotAttachedHere { name: name.split('@').next().unwrap_or_default().to_owned() }
            }
            Obstacle::NotTrusted => OpenError::NotTrusted { name, host },
            Obstacle::HostBarred => OpenError::HostBarred { name, host },
            Obstacle::Revoked(at) => OpenError::Revoked { name, host: cx.view.host_name(at) },
            Obstacle::LostHereBefore => OpenError::LostHereBefore { name, host },
            Obstacle::TooManyKeys => OpenError::TooManyKeys { name, host },
            Obstacle::TooManySnapshots => OpenError::TooManyClients { name },
            Obstacle::Standby => OpenError::Standby { name },
            Obstacle::Unfinished(unfinished) => OpenError::Unfinished { name, unfinished },
            Obstacle::InUse(rival) => {
                let owner = cx.view.host_name(rival.host);
                let record = self.status(cx).and_then(|it| it.claimable_record(key));
                let is_writer = key.is_token() && record.is_some_and(|it| it.role == Role::Writer);
                match rival.hold {
                    _ if key.is_token() && rival.key.is_alike(key) => OpenError::TokenInUse { name, owner },
                    _ if is_writer => OpenError::InUse { name, owner },
                    _ if key.is_token() => OpenError::ReadElsewhere { name, owner },
                    _ if rival.key.is_token() => OpenError::HasToken { name, owner },
                    Hold::Suspended | Hold::Running(_) | Hold::Expired => OpenError::Held { name, owner },
                    Hold::Unneeded if key.is_copy() || rival.key.is_copy() => {
                        OpenError::Exclusive { name, owner }
                    }
                    Hold::Unneeded if rival.host == cx.me.gateway => OpenError::InUseHere { name, owner },
                    Hold::Unneeded => OpenError::InUse { name, owner },
                }
            }
        }
    }

    /// The probe that a waiting connection needs, if one does.
    pub(super) fn probe(&self, cx: &Context) -> Option<Event> {
        let disk = cx.view.disk_named(&self.name)?;
        let unlogged = Some((disk.generation, disk.probes));
        let is_unheard =
            |state: &ConnectionState| matches!(state, ConnectionState::Opening(it) if it.probed == unlogged);
        let is_wanted = self.connections.iter().any(|connection| is_unheard(&connection.state));
        is_wanted.then_some(Event::ProbeOwner { disk: disk.id, generation: disk.generation })
    }
}

/// Decides on a connection that a `rival` or something else keeps from a disk.
///
/// A client may open the disk just as the last one closes it, and the release may still be on its way. This view may
/// also be old. So a running owner is probed through the log, and the connection is refused once the owner has
/// confirmed that it keeps the disk. If the owner cannot answer, seeing the probe in the log at least shows
/// that this view is recent.
fn probe_owner(
    cx: &Context,
    disk: &Disk,
    rival: Option<&Attachment>,
    opening: &mut Opening,
    error: OpenError,
) -> Decision {
    let before = match opening.probed {
        Some((generation, before)) if generation == disk.generation => before,
        _ => disk.probes,
    };
    opening.probed = Some((disk.generation, before));
    let give_up_at = opening.give_up_at(cx);
    let can_answer = rival.is_some_and(|it| {
        it.hold == Hold::Unneeded && it.role != Role::Standby && !cx.view.may_only_read(it.host, disk)
    });
    if cx.now >= give_up_at || (can_answer && disk.probes_answered > before) {
        Decision::Refuse(error)
    } else if !can_answer && disk.probes > before {
        opening.refuse_after_timeout(cx, error)
    } else {
        Decision::Wait(Some(give_up_at))
    }
}
