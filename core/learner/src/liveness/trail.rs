//! Shows whether a process remembers a heartbeat that a voter has heard from it (rejoin rule).
//!
//! Counts alone do not. While its heartbeats are being lost, a process that was reverted together with its host's memory
//! can make up for the heartbeats and commits that it has forgotten. So heartbeats have ids, and each carries its
//! sender's [`Trail`]: the ids that no majority of the voters has answered yet.
//!
//! A voter keeps one id for each process, and replaces it only from a trail that covers it. The process drops an id
//! only once a majority has answered with ids that its trail covers. So if a majority has heard a heartbeat that
//! the process has forgotten, it gets no such answer again.
//!
//! The leader logs an id with each watermark that it has heard, and with each change of the voters, so that new voters
//! have one too. A voter that restarts also has its notes (see `heard`).

use paddock_membership::{HeartbeatId, Session, Watermarks};
use paddock_types::Time;
use serde::{Deserialize, Serialize};

use crate::codec::{self, FormatError};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Trail {
    /// The number of the last id that a majority of the voters has answered.
    answered: u64,
    /// The later ids, oldest first.
    unanswered: Vec<HeartbeatId>,
}

impl Trail {
    /// A trail that covers all ids up to this number.
    pub(super) fn after(answered: u64) -> Self {
        Self { answered, unanswered: Vec::new() }
    }

    /// Drops the ids of the heartbeats that were sent by then, which a majority of the voters has answered.
    pub(super) fn drop_answered(&mut self, sent_by: Time) {
        let count = self.unanswered.partition_point(|id| id.sent <= sent_by);
        if let Some(last) = self.unanswered.drain(..count).next_back() {
            self.answered = last.number;
        }
    }

    /// Gives an id to a heartbeat that is about to be sent. A process that has had no lease since its last id has admitted
    /// no write since, and needs no new one. So a trail holds little more than the heartbeats of one lease.
    pub(super) fn extend(&mut self, now: Time, commits: u64, lease_until: Time) {
        let last = self.last();
        if last.is_none_or(|last| last.sent < lease_until) {
            let number = last.map_or(self.answered, |last| last.number) + 1;
            self.unanswered.push(HeartbeatId { number, sent: now, commits });
        }
    }

    pub(super) fn last(&self) -> Option<HeartbeatId> {
        self.unanswered.last().copied()
    }

    /// Whether the id is of a heartbeat that the trail's process remembers.
    pub(super) fn covers(&self, id: HeartbeatId) -> bool {
        id.number <= self.answered || self.unanswered.contains(&id)
    }
}

/// The trail that a node's process leaves in its host's memory, in case it ends before it has found out about a
/// revert. At a clean stop it leaves it on the drive too. The next process then compares it with the voters' ids.
/// A missing note only omits that check.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeartbeatNote {
    pub(super) session: Session,
    pub(super) trail: Trail,
    /// The highest that its heartbeats have reported.
    pub(super) watermarks: Watermarks,
}

impl HeartbeatNote {
    pub fn encode(&self, bytes: &mut Vec<u8>) {
        codec::encode_with_checksum(self, bytes);
    }

    /// Ignores whatever follows the note. Refuses a torn or damaged one, which could pass for a revert.
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        codec::decode_with_checksum(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Time {
        Time::from_micros(seconds * 1_000_000)
    }

    #[test]
    fn a_trail_stops_growing_when_the_lease_ends_however_long_no_answer_comes() {
        let mut trail = Trail::default();
        for second in 1..1000 {
            trail.extend(at(second), second, at(5));
        }
        assert_eq!(trail.unanswered.len(), 5);
    }

    #[test]
    fn a_damaged_note_is_refused() {
        let mut note =
            HeartbeatNote { session: Session(7), trail: Trail::default(), watermarks: Watermarks::default() };
        note.trail.extend(at(1), 10, Time::NEVER);
        let mut bytes = Vec::new();
        note.encode(&mut bytes);
        assert_eq!(HeartbeatNote::decode(&[&bytes[..], b"older"].concat()), Ok(note));
        for index in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[index] ^= 1;
            assert!(HeartbeatNote::decode(&damaged).is_err());
        }
    }

    #[test]
    fn a_trail_covers_its_own_ids_and_none_that_it_has_taken_the_place_of() {
        let mut snapshot = Trail::default();
        snapshot.extend(at(1), 10, Time::NEVER);
        let remembered = snapshot.last().unwrap();
        let [mut forgotten, mut reverted] = [snapshot.clone(), snapshot];
        forgotten.extend(at(2), 11, Time::NEVER);
        reverted.extend(at(2), 13, Time::NEVER);
        reverted.extend(at(3), 13, Time::NEVER);
        reverted.drop_answered(at(1));

        assert!(reverted.covers(remembered));
        assert!(!reverted.covers(forgotten.last().unwrap()));
    }
}
