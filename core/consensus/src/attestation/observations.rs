//! What a attester knows of the other voters' watermarks, and whether it is **sure** that they have promised nothing beyond.
//!
//! It is sure of a running voter while that one's pledge lasts. It stays sure of one that stopped meanwhile, until that
//! one may have come back and voted unseen. It cannot have while its address keeps refusing, or while nothing is
//! being ordered and this voter is sure of every other that could have vouched for it.

use std::collections::BTreeMap;

use paddock_types::{NodeId, Position, Time};
use serde::{Deserialize, Serialize};

use super::note::Note;
use crate::order::LogWatermark;

#[derive(Default)]
pub(super) struct Sightings {
    trails: BTreeMap<NodeId, Trail>,
    /// The most that any note has shown.
    committed: Position,
}

/// The highest watermark with which a voter was heard to vote.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Sighting {
    pub(crate) watermark: LogWatermark,
    /// It has stopped, and the attester is sure that it promised nothing beyond.
    pub(crate) stopped: bool,
}

/// The watermarks of voters that have stopped, of which a attester is sure.
pub(crate) type LastWords = BTreeMap<NodeId, LogWatermark>;

#[derive(Default)]
struct Trail {
    watermark: LogWatermark,
    sure_until: Time,
    /// Since when it has not voted, if this voter is sure of that.
    stopped_at: Option<Time>,
    /// Its other attesters.
    rivals: Vec<NodeId>,
}

impl Sightings {
    /// The note answers one that this voter sent at `echoed`.
    pub(super) fn hear(
        &mut self,
        now: Time,
        me: NodeId,
        from: NodeId,
        note: &Note,
        echoed: Option<Time>,
        pledged_until: Option<Time>,
    ) {
        self.doubt(now);
        if note.committed > self.committed {
            self.committed = note.committed;
            self.trails.values_mut().filter(|trail| now >= trail.sure_until).for_each(Trail::lose);
        }
        let pledged_until = pledged_until.unwrap_or(Time::ZERO);
        let Some(watermark) = note.watermark else { return self.stopped(now, from, pledged_until) };
        let trail = self.trails.entry(from).or_default();
        trail.watermark = trail.watermark.join(watermark);
        // Otherwise it may be from the process that has stopped.
        if echoed.is_some_and(|echoed| trail.stopped_at.is_none_or(|at| echoed >= at)) {
            (trail.stopped_at, trail.sure_until) = (None, pledged_until);
            trail.rivals = note.attesters.iter().copied().filter(|&node| node != me).collect();
        }
    }

    pub(super) fn closed(&mut self, at: Time, node: NodeId, quiet_until: Time) {
        self.doubt(at);
        self.stopped(at, node, quiet_until);
    }

    pub(super) fn keep(&mut self, is_voter: impl Fn(NodeId) -> bool) {
        self.trails.retain(|&node, _| is_voter(node));
    }

    pub(super) fn testify(&mut self, now: Time, asker: NodeId) -> (Option<Sighting>, LastWords) {
        self.doubt(now);
        let sighting =
            |trail: &Trail| Sighting { watermark: trail.watermark, stopped: trail.stopped_at.is_some() };
        let others = self.trails.iter().filter(|&(&node, trail)| node != asker && trail.stopped_at.is_some());
        (
            self.trails.get(&asker).map(sighting),
            others.map(|(&node, trail)| (node, trail.watermark)).collect(),
        )
    }

    fn stopped(&mut self, at: Time, node: NodeId, quiet_until: Time) {
        if let Some(trail) = self.trails.get_mut(&node).filter(|trail| trail.is_sure(at)) {
            trail.stopped_at.get_or_insert(at);
            trail.sure_until = trail.sure_until.max(quiet_until);
        }
    }

    /// Must precede any use, since doubt about one voter lasts even if this one later hears from its rivals again.
    fn doubt(&mut self, now: Time) {
        let is_sure_of =
            |trails: &BTreeMap<_, Trail>, node| trails.get(&node).is_some_and(|it| it.is_sure(now));
        while let Some((&node, _)) = self.trails.iter().find(|(_, trail)| {
            let is_unwatched = trail.stopped_at.is_some() && now >= trail.sure_until;
            is_unwatched && !trail.rivals.iter().all(|&rival| is_sure_of(&self.trails, rival))
        }) {
            self.trails.get_mut(&node).into_iter().for_each(Trail::lose);
        }
    }
}

impl Trail {
    fn is_sure(&self, now: Time) -> bool {
        now < self.sure_until || self.stopped_at.is_some()
    }

    fn lose(&mut self) {
        self.stopped_at = None;
    }
}
