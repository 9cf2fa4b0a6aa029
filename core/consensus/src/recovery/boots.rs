//! Lets only one of a node's hosts vote: its replacement, or the later of a host and a copy of its drive.
//!
//! A process without a note cannot know that the node's last process has ended. That may still run on another host,
//! or have left its note there. So it begins a new [`VoterBoot`], and votes only once a member of every majority
//! ignores the earlier ones. Like a proposal number of Paxos, a boot that is refused is replaced by a higher one.
//!
//! The log records each boot. Without a leader, the voters that answer a survey keep it in their files instead, as a
//! *newcomer*. A candidate or leader that has not heard of it could still count the earlier boot, so each of their Raft
//! messages names their newcomers, and so does each reply to a survey. That is the crash vector of "Recovering Shared
//! Objects Without Stable Storage" (Michael, Ports, Sharma and Szekeres, 2017). A leader logs its newcomers before
//! anything else, since a voter that was wiped, or is added, may learn nothing but the log.
//!
//! What those messages name is *hearsay*. It binds only its receiver, who needs it only for the election or the term at
//! hand: every majority has a voter that names the boot at first hand, and does so again. So hearsay is neither saved
//! nor passed on, and a revocation ends it. It may have come from the revoked node, while this one did not know yet.
//!
//! That voter may itself be the one with an old drive. So the boots in the replies on which a voter recovers become
//! its newcomers, if it and their senders are a majority. None of those has applied a revocation that it lacks, and a
//! revoked node that a majority still believes could have any boot logged anyway.

use std::mem;

use paddock_learner::liveness::KnownBoots;
use paddock_learner::message::Newcomers;
use paddock_membership::{Event, Session, State, VoterBoot};
use paddock_types::{NodeId, Position};

/// This node's own boot, and the latest ones of the others.
pub(crate) struct Boots {
    own: VoterBoot,
    session: Session,
    /// Each of these was stated by the node itself, or in the survey by which this voter recovered.
    newcomers: Newcomers,
    hearsay: Newcomers,
    /// The last revocation that had been applied when the hearsay came.
    hearsay_since: Position,
}

impl Boots {
    /// `own` is the boot of the node's last process.
    pub(super) fn new(own: VoterBoot, session: Session, newcomers: Newcomers) -> Self {
        Self { own, session, newcomers, hearsay: Newcomers::new(), hearsay_since: Position(0) }
    }

    pub(crate) fn own(&self) -> VoterBoot {
        self.own
    }

    pub(crate) fn newcomers(&self) -> &Newcomers {
        &self.newcomers
    }

    pub(crate) fn known(&self) -> KnownBoots {
        KnownBoots { own: self.own, newcomers: self.newcomers.clone() }
    }

    /// Nothing that an earlier boot of the node says in Raft or in a survey counts.
    pub(crate) fn latest(&self, node: NodeId, state: &State) -> VoterBoot {
        self.confirmed(node, state).max(self.hearsay.get(&node).copied().unwrap_or_default())
    }

    /// The latest boot that is no mere hearsay.
    pub(crate) fn confirmed(&self, node: NodeId, state: &State) -> VoterBoot {
        let logged = state.member(node).map(|member| member.voter_boot.0);
        logged.max(self.newcomers.get(&node).copied()).unwrap_or_default()
    }

    /// The events that a leader must order first. A sole voter has no other voters to tell of its own boot.
    pub(crate) fn unlogged(&self, me: NodeId, state: &State) -> impl Iterator<Item = Event> {
        let own = (state.voters().len() > 1).then_some((me, self.own));
        let known = self.newcomers.iter().chain(&self.hearsay).map(|(&node, &boot)| (node, boot)).chain(own);
        known
            .filter(|&(node, boot)| state.member(node).is_some_and(|member| member.voter_boot.0 < boot))
            .map(|(node, boot)| Event::Boot { node, boot })
    }

    pub(super) fn begin_after(&mut self, number: u128) {
        self.own.number = (((number >> u64::BITS) + 1) << u64::BITS) | u128::from(self.session.0);
    }

    /// `boot` must be no earlier than the node's confirmed one.
    pub(super) fn add_newcomer(&mut self, node: NodeId, boot: VoterBoot) {
        self.newcomers.insert(node, boot);
        self.hearsay.retain(|&named, &mut later| named != node || later > boot);
    }

    /// `boot` must be later than the node's latest.
    pub(super) fn add_hearsay(&mut self, node: NodeId, boot: VoterBoot) {
        self.hearsay.insert(node, boot);
    }

    /// Forgets all hearsay from before the last revocation. Returns whether any of it was unconfirmed.
    pub(super) fn forget_doubtful(&mut self, state: &State) -> bool {
        let since = mem::replace(&mut self.hearsay_since, state.last_revocation());
        since != self.hearsay_since
            && mem::take(&mut self.hearsay).into_iter().any(|(node, boot)| boot > self.confirmed(node, state))
    }

    /// Forgets a newcomer once an entry with events follows its record. Whoever has that entry has installed the
    /// record, and this voter helps no candidate or leader that lacks it.
    pub(super) fn forget_logged(&mut self, state: &State) {
        for boots in [&mut self.newcomers, &mut self.hearsay] {
            boots.retain(|&node, boot| {
                let logged = state.member(node).map(|member| member.voter_boot);
                logged.is_none_or(|(logged, position)| logged < *boot || position >= state.mark().position)
            });
        }
    }
}
