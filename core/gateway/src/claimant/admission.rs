//! Decides whether a connection that asks for a disk is admitted, is refused, or goes on waiting.

use std::sync::Arc;

use paddock_membership::{Claim, ClientIdentity, Disk, Event, Hold, Obstacle};
use paddock_types::{DiskId, Generation, Time};

use super::{Claimant, ConnectionState, barred_clients};
use crate::context::Context;
use crate::{ClientId, OpenError};

#[derive(Clone, Copy, Debug)]
pub(super) struct Opening {
    arrived: Time,
    serial: u64,
    /// The generation that was knocked on for this connection, and the number of knocks before that.
    knocked: Option<(Generation, u64)>,
}

enum Decision {
    Admit(ConnectionState),
    Refuse(OpenError),
    /// Until the view changes, or else until this time.
    Wait(Option<Time>),
}

pub(crate) struct Answers {
    pub opened: Vec<(ClientId, Result<DiskId, OpenError>)>,
    /// When to decide again on the connections that wait.
    pub deadline: Option<Time>,
}

impl Opening {
    pub(super) fn new(arrived: Time, serial: u64) -> Self {
        Self { arrived, serial, knocked: None }
    }

    /// A refusal waits a little, because a client may follow on the heels of the event that lets it in.
    fn refuse_patiently(&self, cx: &Context, error: OpenError) -> Decision {
        let due = self.arrived + cx.tuning.patience;
        if cx.now >= due { Decision::Refuse(error) } else { Decision::Wait(Some(due)) }
    }
}

impl Claimant {
    pub(crate) fn answer_openings(&mut self, cx: &Context) -> Answers {
        let view = Arc::clone(&cx.view);
        let mut answers = Answers { opened: Vec::new(), deadline: None };
        let mut index = 0;
        while let Some(connection) = self.connections.get(index) {
            let (id, identity) = (connection.id, connection.identity);
            let ConnectionState::Opening(mut opening) = connection.state else {
                index += 1;
                continue;
            };
            let knocked_before = opening.knocked;
            match self.decide(cx, view.disk_named(&self.name), identity, &mut opening) {
                Decision::Admit(state) => {
                    if let ConnectionState::Open(disk, _) = state {
                        answers.opened.push((id, Ok(disk)));
                    }
                    if matches!(identity, ClientIdentity::Process { .. }) {
                        self.awaited.remove(&identity);
                    }
                    self.connections[index].state = state;
                }
                Decision::Refuse(error) => {
                    answers.opened.push((id, Err(error)));
                    self.connections.remove(index);
                    continue;
                }
                Decision::Wait(until) => {
                    if opening.knocked != knocked_before {
                        // A knock that was ordered before this connection came says nothing about it.
                        self.proposals.forget();
                    }
                    answers.deadline = answers.deadline.into_iter().chain(until).min();
                    self.connections[index].state = ConnectionState::Opening(opening);
                }
            }
            index += 1;
        }
        answers
    }

    fn decide(
        &self,
        cx: &Context,
        disk: Option<&Disk>,
        identity: ClientIdentity,
        opening: &mut Opening,
    ) -> Decision {
        let (name, host) = (self.name.clone(), cx.me.gateway);
        let Some(disk) = disk else { return opening.refuse_patiently(cx, OpenError::NotFound { name }) };
        let is_barred = barred_clients(cx, &name).contains(&identity) && self.stays_barred(identity);
        match (cx.view.obstacle(disk, host), is_barred) {
            (Some(Obstacle::NotAttached), _) => {
                return opening.refuse_patiently(cx, OpenError::NotAttachedHere { name });
            }
            (Some(Obstacle::Barred), _) | (_, true) => {
                return opening
                    .refuse_patiently(cx, OpenError::Barred { name, host: cx.view.host_name(host) });
            }
            (Some(Obstacle::Claimed(claim)), false) => return decide_on_claimed(cx, disk, claim, opening),
            (None, false) => opening.knocked = None,
        }
        let may_serve = disk.attachment == Some(cx.me) || disk.ownership.is_destination(host);
        match disk.ownership.claim_of(host) {
            // A gateway that is behind may have lost the disk without knowing. The serial shows that it is not.
            Some(claim)
                if claim.by == cx.me
                    && claim.serial >= opening.serial
                    && claim.clients.contains(&identity) =>
            {
                if may_serve {
                    Decision::Admit(ConnectionState::Open(disk.id, claim.since))
                } else {
                    Decision::Wait(None)
                }
            }
            _ if self.client_list(cx).is_some_and(|list| list.clients.len() > Claim::MAX_CLIENTS) => {
                Decision::Refuse(OpenError::TooManyClients { name })
            }
            _ => Decision::Wait(None),
        }
    }

    /// The knock that a waiting connection needs, if one does.
    pub(super) fn knock(&self, cx: &Context) -> Option<Event> {
        let disk = cx.view.disk_named(&self.name)?;
        let is_unheard = |state: &ConnectionState| matches!(state, ConnectionState::Opening(it) if it.knocked == Some((disk.generation, disk.knocks)));
        let is_wanted = self.connections.iter().any(|connection| is_unheard(&connection.state));
        is_wanted.then_some(Event::Knock { disk: disk.id, generation: disk.generation })
    }
}

/// A client that moves between hosts opens here as it closes there, and the release may still be on its way.
/// So a running owner is asked by a knock, and the connection is refused once the owner has answered that it
/// keeps the disk. If the owner cannot answer, the ordered knock at least shows that this view is fresh.
fn decide_on_claimed(cx: &Context, disk: &Disk, claim: &Claim, opening: &mut Opening) -> Decision {
    let (name, holder) = (disk.name.clone(), cx.view.host_name(claim.host()));
    let error = match claim.hold {
        Hold::Unneeded => OpenError::InUse { name, holder },
        Hold::Running(_) | Hold::Expired => OpenError::Held { name, holder },
    };
    let before = match opening.knocked {
        Some((generation, before)) if generation == disk.generation => before,
        _ => disk.knocks,
    };
    opening.knocked = Some((disk.generation, before));
    // An owner that is dead is reported gone within about a lease. One that sends only heartbeats is hung.
    let give_up_at = opening.arrived + cx.view.settings().lease * 3 + cx.tuning.patience;
    let can_answer = claim.hold == Hold::Unneeded && disk.ownership.is_owned_by(claim.by);
    if cx.now >= give_up_at || (can_answer && disk.kept > before) {
        Decision::Refuse(error)
    } else if !can_answer && disk.knocks > before {
        opening.refuse_patiently(cx, error)
    } else {
        Decision::Wait(Some(give_up_at))
    }
}
