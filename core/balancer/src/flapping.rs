//! Gives a drive that flaps only because of its network the grace period in which to catch up.
//!
//! The state counts every rejoin alike. But a store that has stayed open is not what keeps failing, and moving its slots
//! would be bulk recovery for a few short absences.

use std::collections::{BTreeMap, BTreeSet};

use paddock_membership::{Drive, Intent, MemberState, Session, State};
use paddock_types::{DriveId, Time};

/// Each drive that is behind, with its opening and the time at which it was first seen so.
#[derive(Clone, Debug, Default)]
pub(crate) struct CatchUps(BTreeMap<DriveId, (Session, Time)>);

impl CatchUps {
    /// A new leader cannot know how long a drive has been behind, so it begins the grace period anew.
    pub(crate) fn follow(&mut self, now: Time, state: &State) {
        let is_behind = |record: &Drive| record.rejoins_while_behind > 0;
        self.0.retain(|&drive, _| state.drive(drive).is_some_and(is_behind));
        for (drive, record) in state.drives().filter(|(_, it)| is_behind(it)) {
            self.0.entry(drive).or_insert((record.opening, now));
        }
    }

    /// The flapping drives that keep their slots for now.
    pub(crate) fn in_grace(&self, now: Time, state: &State) -> BTreeSet<DriveId> {
        let has_grace = |&(&drive, &(opening, since)): &(&DriveId, &(Session, Time))| {
            now < since + state.grace_of(state.host_of(drive))
                && state.host_of(drive).intent == Intent::Serve
                && state.drive(drive).is_some_and(|it| {
                    it.is_flapping()
                        && it.opening == opening
                        && it.state != MemberState::Out
                        && it.removal.is_none()
                })
        };
        self.0.iter().filter(has_grace).map(|(&drive, _)| drive).collect()
    }
}
