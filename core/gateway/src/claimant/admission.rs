//! Decides whether a connection that asks for a disk is admitted, is refused, or goes on waiting.

use paddock_membership::{Claim, Disk, Era, Event, ExportStatus, Hold, Obstacle, SnapshotId};
use paddock_types::{DiskId, Generation, Position, Time};

use super::{Claimant, Connection, ConnectionState, barred_clients};
use crate::context::Context;
use crate::{ClientId, OpenError};

/// How long an open waits for the disk's owner to answer a probe.
const PROBE_TIMEOUT_LEASES: u32 = 3;

/// A disk, or a snapshot of it.
pub(crate) type ExportId = (DiskId, Option<SnapshotId>);

/// What a connection is let in to.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Admission {
    pub target: ExportId,
    pub may_write: bool,
    changes_since: Option<Generation>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Opening {
    arrived: Time,
    serial: u64,
    /// If the disk's owner is being probed for this connection: the disk's generation, and its count of
    /// probes before that.
    probed: Option<(Generation, u64)>,
    /// An event that would let the connection in should have been pushed to this gateway by now.
    is_overdue: bool,
}

enum Decision {
    /// Under the claim that began at this position.
    Admit(Admission, Position),
    Refuse(OpenError),
    /// Until the view changes, or else until this time.
    Wait(Option<Time>),
}

pub(crate) struct Answers {
    pub opened: Vec<(ClientId, Result<Admission, OpenError>)>,
    /// When to decide again on the connections that wait.
    pub deadline: Option<Time>,
    /// A connection has waited a while for an event that may be in the log already.
    pub wants_entries: bool,
}

impl Opening {
    pub(super) fn new(arrived: Time, serial: u64) -> Self {
        Self { arrived, serial, probed: None, is_overdue: false }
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

impl Claimant {
    /// Decides on each connection that waits to be admitted. None is admitted while the disk `is_detaching`,
    /// since its first request would then have to wait for the voters.
    pub(crate) fn answer_openings(&mut self, cx: &Context, is_detaching: bool) -> Answers {
        let mut answers = Answers { opened: Vec::new(), deadline: None, wants_entries: false };
        let mut index = 0;
        while let Some(Connection { id, identity, state, .. }) = self.connections.get(index) {
            let (id, identity) = (*id, *identity);
            let ConnectionState::Opening(mut opening) = *state else {
                index += 1;
                continue;
            };
            let before = opening;
            match self.decide(cx, &self.connections[index], &mut opening) {
                Decision::Admit(..) if is_detaching => {
                    self.connections[index].state = ConnectionState::Opening(opening)
                }
                Decision::Admit(admission, claim_since) => {
                    answers.opened.push((id, Ok(admission)));
                    self.connections[index].is_comeback = self.may_be_reconnection(&self.connections[index]);
                    // Another program may share the guest's address or its proxy, so there only a write counts.
                    let is_shared = identity.is_address()
                        || (identity.is_process() && self.connections[index].kind.is_relayed());
                    let is_back = !is_shared || !admission.may_write;
                    if is_back && self.awaited.contains(&identity) {
                        if !self.connections[index].kind.is_local_hypervisor(identity) {
                            self.awaited.remove(&identity);
                        }
                        if admission.may_write {
                            self.note_proxied_comeback(cx);
                        }
                    }
                    self.connections[index].may_write = admission.may_write;
                    self.connections[index].changes_since = admission.changes_since;
                    self.connections[index].state = ConnectionState::Open(claim_since);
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
        let (name, identity) = (self.name.clone(), connection.identity);
        let Some(ExportStatus { disk, snapshot, claim, obstacle, .. }) = self.status(cx) else {
            return opening.refuse_after_timeout(cx, OpenError::NotFound { name });
        };
        let host = || cx.view.host_name(cx.me.gateway);
        let barred = barred_clients(cx, &name);
        let is_barred = connection.clients().any(|it| barred.contains(&it) && self.stays_barred(cx, it));
        let error = match obstacle {
            Some(Obstacle::NotAttached) => Some(OpenError::NotAttachedHere { name: disk.name.clone() }),
            Some(Obstacle::Barred) => Some(OpenError::HostBarred { name, host: host() }),
            _ if is_barred => Some(OpenError::ClientBarred { name, host: host() }),
            _ if let Some(other) = self.barred_elsewhere(cx, connection) => {
                Some(OpenError::ClientBarred { name, host: cx.view.host_name(other) })
            }
            Some(Obstacle::Claimed(claim)) => return decide_on_claimed(cx, disk, claim, opening),
            Some(Obstacle::TooManySnapshots) => Some(OpenError::TooManyClients { name }),
            None if let Some(error) = self.exclusion(cx, connection.id, identity) => Some(error),
            None if let Some(rival) = self.conflicting_claim(cx, identity) => {
                Some(OpenError::InUse { name, owner: cx.view.host_name(rival.host()) })
            }
            None if self.client_list(cx).is_some_and(|list| list.clients.len() > Claim::MAX_CLIENTS) => {
                return Decision::Refuse(OpenError::TooManyClients { name });
            }
            None => None,
        };
        opening.probed = None;
        if let Some(error) = error {
            return opening.refuse_after_timeout(cx, error);
        }
        // A gateway whose view is behind may have lost the disk without knowing. A claim with this
        // connection's serial was logged after the connection came, which shows that the view is recent
        // enough.
        let is_listed = |claim: &&Claim| {
            claim.by == cx.me
                && claim.serial >= opening.serial
                && claim.clients.contains(&identity)
                && claim.writer == self.writer(cx)
        };
        let needs_attachment = snapshot.is_none() && !disk.ownership.is_destination(cx.me.gateway);
        let Some(claim) =
            claim.filter(is_listed).filter(|_| !needs_attachment || disk.attachment == Some(cx.me))
        else {
            return Decision::Wait(None);
        };
        let changes_since = match self.resolve_base(cx, connection, claim) {
            Ok(generation) => generation,
            Err(error) => return Decision::Refuse(error),
        };
        let rival = claim.writer.filter(|&writer| !self.may_write_beside(writer, connection));
        // A guest must not fail to start because somebody is taking a brief look at its disk.
        if let Some(due) = rival.and_then(|rival| self.may_be_inspecting_until(cx, rival))
            && cx.now < due
        {
            return Decision::Wait(Some(due));
        }
        let may_write = claim.writer.is_some() && rival.is_none();
        Decision::Admit(Admission { target: (disk.id, snapshot), may_write, changes_since }, claim.since)
    }

    /// The generation since which the connection's dirty bitmap shows the changes, if it has asked for one.
    ///
    /// A client that reconnects must not get a later snapshot of the same name, or blocks that it has yet to copy would
    /// turn clean. The state does not say which snapshot an awaited client had. But one that is older than the claim
    /// has had its name all along.
    fn resolve_base(
        &self,
        cx: &Context,
        connection: &Connection,
        claim: &Claim,
    ) -> Result<Option<Generation>, OpenError> {
        let Some(since) = connection.base.clone() else { return Ok(None) };
        let name = self.name.clone();
        let Some(sealed) = cx.view.changes_since(&name, &since) else {
            return Err(OpenError::NoAncestor { name, since });
        };
        let has_other = self
            .connections_of(connection.identity)
            .any(|it| it.base == connection.base && it.changes_since.is_some_and(|other| other != sealed));
        if has_other || (self.may_be_reconnection(connection) && Era::and_position(sealed).1 > claim.since) {
            return Err(OpenError::NewerBase { name, since });
        }
        Ok(Some(sealed))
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

/// Decides on a connection to a disk that another host has claimed.
///
/// A client that moves between hosts opens the disk here as it closes it there, and the release may still be
/// on its way. So a running owner is probed through the log, and the connection is refused once the owner has
/// confirmed that it keeps the disk. If the owner cannot answer, seeing the probe in the log at least shows
/// that this view is recent.
fn decide_on_claimed(cx: &Context, disk: &Disk, claim: &Claim, opening: &mut Opening) -> Decision {
    let (name, owner) = (disk.name.clone(), cx.view.host_name(claim.host()));
    let error = match claim.hold {
        Hold::Unneeded => OpenError::InUse { name, owner },
        Hold::Suspended | Hold::Running(_) | Hold::Expired => OpenError::Held { name, owner },
    };
    let before = match opening.probed {
        Some((generation, before)) if generation == disk.generation => before,
        _ => disk.probes,
    };
    opening.probed = Some((disk.generation, before));
    // An owner that is dead is reported gone within about a lease. One that goes on sending heartbeats and
    // does not answer is hung.
    let give_up_at =
        opening.arrived + cx.view.settings().lease * PROBE_TIMEOUT_LEASES + cx.tuning.open_timeout;
    let can_answer = claim.hold == Hold::Unneeded && disk.ownership.is_owned_by(claim.by);
    if cx.now >= give_up_at || (can_answer && disk.probes_answered > before) {
        Decision::Refuse(error)
    } else if !can_answer && disk.probes > before {
        opening.refuse_after_timeout(cx, error)
    } else {
        Decision::Wait(Some(give_up_at))
    }
}
