//! Proposes events again for as long as they are wanted, because any proposal may be lost.

use paddock_membership::Event;
use paddock_types::Time;

use crate::context::Context;

/// Each event that is wanted, and when to propose it again.
#[derive(Debug, Default)]
pub struct Proposals(Vec<(Event, Time)>);

impl Proposals {
    /// Proposes those of the events that are new or due, and forgets all others.
    pub fn want(&mut self, cx: &mut Context, events: impl IntoIterator<Item = Event>) {
        let earlier = std::mem::take(&mut self.0);
        for event in events {
            match earlier.iter().find(|(proposed, again_at)| *proposed == event && cx.now < *again_at) {
                Some(&(_, again_at)) => self.0.push((event, again_at)),
                None => {
                    cx.propose(event.clone());
                    self.0.push((event, cx.now + cx.tuning.repropose));
                }
            }
        }
    }

    /// Makes the next [`Self::want`] propose at once, even an event that was proposed a moment ago.
    pub fn forget(&mut self) {
        self.0.clear();
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn deadline(&self) -> Option<Time> {
        self.0.iter().map(|&(_, again_at)| again_at).min()
    }
}
