//! A node is whoever answers at its recorded address (address rule).
//!
//! A copy of the cluster, such as one that was restored for a rehearsal, has the original's credentials, and dials the
//! nodes that were not copied. Its log may even continue theirs. Only its addresses tell it from the original. So a
//! link that a node has dialed counts only if it comes from where the log has that node, or from one of the receiver's
//! contacts. Any other link carries nothing but a comparison of the two histories.
//!
//! The log has no address for a gateway, or for a host that is joining. Those count unless their history may be another,
//! which their [`Anchor`] shows. `paddock-contacts` explains that part of the rule.

use paddock_contacts::Anchor;
use paddock_membership::{Era, NAMED_ADDRESSES, State};
use paddock_types::{NodeId, Origin, Peer, Position, Whereabouts};

use crate::fork::Provenance;
use crate::log::LogId;
use crate::message::{Body, Request, Statement};
use crate::{Learner, Message, Role};

/// Judges a link that a node has dialed with a credential of this serial. `contacts` are the receiver's, without
/// those that the cluster has left.
pub fn whereabouts(
    state: Option<&State>,
    contacts: &[String],
    (node, serial): (NodeId, u64),
    origin: &Origin,
) -> Whereabouts {
    let recorded = state.and_then(|state| Some((state, state.member(node)?)));
    // Such a contact was listed for the node that the log has there, whose host may serve for a rehearsal since. Nodes
    // that exchange addresses list their own former ones, which a copy must not.
    let is_on_another_s_host = |address: &String, theirs: &[String]| {
        recorded.is_some_and(|(state, member)| {
            member.address != *address
                && !theirs.contains(&member.address)
                && state.members().any(|(_, other)| other.address == *address)
        })
    };
    match (origin, recorded) {
        (Origin::Shadowed, _) => Whereabouts::Elsewhere,
        (Origin::Listening { address, contacts: theirs }, _)
            if contacts.contains(address) && !is_on_another_s_host(address, theirs) =>
        {
            Whereabouts::InPlace
        }
        (_, None) => Whereabouts::Unrecorded,
        (Origin::Listening { address, .. }, Some((_, member))) if *address == member.address => {
            Whereabouts::InPlace
        }
        (Origin::Listening { contacts: joined_at, .. }, Some((state, member))) => {
            // A newer credential is not enough: the host may replace a node in a copy of the cluster.
            let has_joined_here = || state.members().any(|(_, it)| joined_at.contains(&it.address));
            let is_successor = serial > member.serial && has_joined_here();
            if is_successor { Whereabouts::Unrecorded } else { Whereabouts::Elsewhere }
        }
        // Even the recorded host may have a copy on another port.
        (Origin::Host(host), Some((state, member))) => {
            let may_be_true = member.host() == Some(host) || !state.has(NAMED_ADDRESSES);
            if may_be_true { Whereabouts::Unrecorded } else { Whereabouts::Elsewhere }
        }
    }
}

/// What a node that runs at `address` names as its anchor.
pub fn anchor_of(state: &State, node: NodeId, address: &str) -> Anchor {
    if is_misplaced(state, node, address) { Anchor::NOWHERE } else { last_change_of_address(state) }
}

/// Whether a node that runs at `address` may serve a client that has learned of it together with `anchor`.
pub fn serves_anchor(state: &State, node: NodeId, address: &str, anchor: Anchor) -> bool {
    !is_misplaced(state, node, address) && has_anchor(state, anchor)
}

/// Whether a node may serve a client that lists its address, and has last believed a history with `anchor`.
///
/// A node that has come to that address in a change which the client has not seen may be a copy, at an address that the
/// original has left. The client then asks the voters that it remembers, and so learns of any change in its own history.
pub fn serves_as_contact(state: &State, node: NodeId, anchor: Anchor) -> bool {
    let placed_after = state.member(node).map_or(Position(0), |it| it.placed_after);
    placed_after == Position(0) || (placed_after <= anchor.position && has_anchor(state, anchor))
}

/// Such a node is a copy, or has moved without that being recorded yet. Its log names the hosts that it has left.
fn is_misplaced(state: &State, node: NodeId, address: &str) -> bool {
    state.member(node).is_some_and(|member| member.address != address)
}

pub(crate) fn last_change_of_address(state: &State) -> Anchor {
    let position = state.last_change_of_address;
    let term = state.term_at(position).filter(|_| position > Position(0));
    Anchor { position, term: term.unwrap_or_default() }
}

fn has_anchor(state: &State, Anchor { position, term }: Anchor) -> bool {
    let has_other_term =
        || state.has_other_term_at(position, term) || crate::fork::lacks(state, LogId { term, position });
    position <= state.last_change_of_address && (term == 0 || !has_other_term())
}

/// The message must be dropped, and its link must carry nothing but this answer.
pub struct Rebuff {
    pub answer: Option<Message>,
}

impl Learner {
    /// Judges a message on a link that its sender has dialed. `term_at` is as for [`Self::accepts`].
    pub fn screen(
        &mut self,
        (from, whereabouts): (Peer, Whereabouts),
        message: &Message,
        term_at: impl Fn(Position) -> Option<u64>,
    ) -> Option<Rebuff> {
        // A founder that has begun again alone knows of no other node, and has to be stopped by one.
        let is_alone = self.state().voters().len() == 1;
        let history = message.provenance.filter(|_| !self.ignores(from, message));
        let is_forked = history.is_some_and(|theirs| self.shows_fork(message, theirs, term_at));
        let is_stranger = history.is_some_and(|theirs| self.may_be_of_a_copy(from, theirs));
        match whereabouts {
            Whereabouts::InPlace => return None,
            Whereabouts::Unrecorded if self.would_lead_astray(from, message) => {}
            Whereabouts::Unrecorded if is_alone || !(is_forked || is_stranger) => return None,
            Whereabouts::Unrecorded | Whereabouts::Elsewhere => {}
        }
        if is_forked {
            self.report_fork(from);
        }
        let probe = Request::Fetch { after: self.position(), subscribe: false };
        let mut answer: Option<Message> = match message.body {
            Body::Statement(Statement::Forked) => None,
            _ if is_forked => Some(Statement::Forked.into()),
            // Only the side that is ahead can see a fork. To answer more than its probes would never end.
            Body::Request(Request::Fetch { after, .. }) if after > self.position() => Some(probe.into()),
            Body::Request(Request::Excerpt(ref it)) if it.position > self.position() => Some(probe.into()),
            _ => None,
        };
        if let Some(answer) = &mut answer {
            self.prepare(answer);
        }
        Some(Rebuff { answer })
    }

    /// Whether a process for which the log has no address may belong to a copy, although it shows no fork.
    fn may_be_of_a_copy(&self, from: Peer, theirs: Provenance) -> bool {
        let is_later_era = Era::of_term(theirs.installed.term) > self.state().era();
        let member = if let Peer::Node(node) = from { self.state().member(node) } else { None };
        match member {
            // A successor was joined to this cluster by its operator, and may lead the era that they have forced.
            Some(member) => is_later_era && theirs.serial <= member.serial,
            // A copy of most voters needs no force, and then differs only in that its nodes have moved.
            None => is_later_era || !has_anchor(self.state(), theirs.anchor()),
        }
    }

    /// Whether the sender would follow this node's log to the original, which has no address to refuse it by.
    fn would_lead_astray(&self, from: Peer, message: &Message) -> bool {
        let is_new =
            |node| self.state().member(node).is_none() && message.installed() == Some(LogId::default());
        self.unrecorded_address().is_some()
            && match from {
                Peer::Gateway(_) => true,
                Peer::Node(node) => is_new(node),
            }
    }

    /// This node's address, while its log has another.
    pub(crate) fn unrecorded_address(&self) -> Option<&str> {
        let (Role::Node { address, .. }, node) = (&self.config().role, self.config().node()?) else {
            return None;
        };
        is_misplaced(self.state(), node, address).then_some(address)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use paddock_membership::{Arrival, Entry, Event, Format, Proposal, ProposalId, Session, Settings, View};

    use super::*;

    fn with_n1_at(address: &str, format: Format) -> View {
        let mut view = View::new(State::genesis(Settings { format, ..Settings::default() }));
        add_node(&mut view, "n1", address);
        view
    }

    fn add_node(view: &mut View, name: &str, address: &str) {
        let arrival = Arrival {
            name: name.to_owned(),
            zone: String::new(),
            weight: 1,
            address: address.to_owned(),
            session: Session(1),
            previous_rejoin: None,
            drives: Vec::new(),
            serial: 1,
            pool: None,
        };
        let position = view.position().next();
        let proposals =
            vec![Proposal { id: ProposalId(position.0.into()), event: Event::Arrive(Box::new(arrival)) }];
        view.apply(Arc::new(Entry { position, term: 1, proposals }));
    }

    #[test]
    fn a_contact_at_one_node_s_address_admits_another_only_if_that_lists_its_own_former_address() {
        let mut view = with_n1_at("first", Format::FOURTH);
        add_node(&mut view, "n2", "second");
        let judge = |theirs: &str| {
            let origin =
                Origin::Listening { address: "first".into(), contacts: vec!["first".into(), theirs.into()] };
            whereabouts(Some(&view), &["first".into()], (NodeId::of("n2"), 1), &origin)
        };
        assert_eq!(judge("another copy"), Whereabouts::Elsewhere);
        assert_eq!(judge("second"), Whereabouts::InPlace);
    }

    #[test]
    fn a_program_that_names_no_address_is_heard_from_another_host_only_until_format_4() {
        let judge = |format, host: &str| {
            let view = with_n1_at("[fd00::1]:7400", format);
            whereabouts(Some(&view), &[], (NodeId::of("n1"), 1), &Origin::Host(host.to_owned()))
        };
        assert_eq!(judge(Format::FOURTH, "[fd00::1]"), Whereabouts::Unrecorded);
        assert_eq!(judge(Format::THIRD, "[fd00::2]"), Whereabouts::Unrecorded);
        assert_eq!(judge(Format::FOURTH, "[fd00::2]"), Whereabouts::Elsewhere);
    }
}
