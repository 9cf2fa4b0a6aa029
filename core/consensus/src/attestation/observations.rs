//! What this node, as an attester, knows of the other voters' watermarks, and whether it is *sure* that a
//! voter has not voted or acknowledged anything beyond its watermark.
//!
//! The attester is sure of a running voter while that voter's attestation lease runs. If the voter stops
//! within the lease, its watermark is *final*. The watermark stays final for as long as the voter cannot have
//! restarted and voted unseen, which is so in either of two cases:
//!
//! - The voter's address keeps refusing connections. Each refusal extends the certainty by the lease with
//!   which any new process begins.
//! - No entry has been committed since, so the voter cannot have recovered through a barrier. And this
//!   attester is sure of each of the voter's other attesters, so none of them can have attested for it and
//!   then voted with it.
//!
//! Without those conditions, this could happen: a voter is stopped and its drive is copied; the attester is
//! cut off; the voter restarts, recovers through a third voter and commits entries; then the copy is put
//! back. The attester would accept the copy.

use std::collections::BTreeMap;

use paddock_learner::log::LogWatermark;
use paddock_learner::message::{Announcement, Attestation, FinalWatermarks};
use paddock_types::{NodeId, Position, Time};

#[derive(Default)]
pub(super) struct Observations {
    voters: BTreeMap<NodeId, Observation>,
    /// The highest committed position that any announcement has shown.
    committed: Position,
}

#[derive(Default)]
struct Observation {
    /// The highest watermark that the voter has announced.
    watermark: LogWatermark,
    /// The end of the voter's attestation lease, as this attester counts it.
    sure_until: Time,
    /// Since when the voter has not voted, if this attester is sure of that.
    stopped_at: Option<Time>,
    /// The other voters to which the voter had granted attestation leases.
    other_attesters: Vec<NodeId>,
}

impl Observations {
    /// `echoed` is when this node sent the announcement that `announcement` echoes, and `lease_until` is the
    /// end of the lease that it grants.
    pub(super) fn receive(
        &mut self,
        now: Time,
        me: NodeId,
        from: NodeId,
        announcement: &Announcement,
        echoed: Option<Time>,
        lease_until: Option<Time>,
    ) {
        self.expire(now);
        if announcement.committed > self.committed {
            self.committed = announcement.committed;
            // Entries are being committed, so a stopped voter could have recovered through a barrier.
            for observation in self.voters.values_mut().filter(|observation| now >= observation.sure_until) {
                observation.stopped_at = None;
            }
        }
        let lease_until = lease_until.unwrap_or(Time::ZERO);
        // A process that does not vote has not gone beyond the watermark of the last process that did.
        let Some(watermark) = announcement.watermark else { return self.stopped(now, from, lease_until) };
        let observation = self.voters.entry(from).or_default();
        observation.watermark = observation.watermark.join(watermark);
        // Only an echo of something that was sent after the stop shows that the voter runs again. Any other
        // announcement may be a delayed one from the process that has stopped.
        if echoed.is_some_and(|echoed| observation.stopped_at.is_none_or(|at| echoed >= at)) {
            (observation.stopped_at, observation.sure_until) = (None, lease_until);
            observation.other_attesters =
                announcement.attesters.iter().copied().filter(|&node| node != me).collect();
        }
    }

    /// No process of the node was running at time `at`, so none will act on an unconfirmed watermark before
    /// `quiet_until`.
    pub(super) fn closed(&mut self, at: Time, node: NodeId, quiet_until: Time) {
        self.expire(at);
        self.stopped(at, node, quiet_until);
    }

    pub(super) fn retain(&mut self, is_voter: impl Fn(NodeId) -> bool) {
        self.voters.retain(|&node, _| is_voter(node));
    }

    /// Returns what this attester knows of `asker`, and the final watermarks of the other voters that have
    /// stopped.
    pub(super) fn attest(&mut self, now: Time, asker: NodeId) -> (Option<Attestation>, FinalWatermarks) {
        self.expire(now);
        let attestation = |observation: &Observation| Attestation {
            watermark: observation.watermark,
            is_final: observation.stopped_at.is_some(),
        };
        let others = self
            .voters
            .iter()
            .filter(|&(&node, observation)| node != asker && observation.stopped_at.is_some());
        (
            self.voters.get(&asker).map(attestation),
            others.map(|(&node, observation)| (node, observation.watermark)).collect(),
        )
    }

    /// A stop that is seen after the lease has ended proves nothing: the voter may have gone further in
    /// between.
    fn stopped(&mut self, at: Time, node: NodeId, quiet_until: Time) {
        if let Some(observation) = self.voters.get_mut(&node).filter(|observation| observation.is_sure(at)) {
            observation.stopped_at.get_or_insert(at);
            observation.sure_until = observation.sure_until.max(quiet_until);
        }
    }

    /// Withdraws the finality of each watermark for which neither of the two cases holds any more. One
    /// withdrawal can lead to another.
    ///
    /// Call this before any other use or update. Finality that has lapsed must stay lapsed, even if the
    /// voter's other attesters are heard again later.
    fn expire(&mut self, now: Time) {
        let is_sure_of =
            |voters: &BTreeMap<_, Observation>, node| voters.get(&node).is_some_and(|it| it.is_sure(now));
        while let Some((&node, _)) = self.voters.iter().find(|(_, observation)| {
            let is_unwatched = observation.stopped_at.is_some() && now >= observation.sure_until;
            is_unwatched
                && !observation.other_attesters.iter().all(|&attester| is_sure_of(&self.voters, attester))
        }) {
            self.voters.get_mut(&node).expect("it was just found").stopped_at = None;
        }
    }
}

impl Observation {
    fn is_sure(&self, now: Time) -> bool {
        now < self.sure_until || self.stopped_at.is_some()
    }
}
