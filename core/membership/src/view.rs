//! The state as a process hands it to its threads: an immutable copy, with the entries that led to it.

use std::ops::Deref;
use std::sync::Arc;

use imbl::Vector;
use paddock_types::Position;

use crate::{Applied, Entry, State};

/// Bounds on the entries that a view remembers, so that a refusal which brings them stays small.
const RECENT_ENTRIES: usize = 64;
const RECENT_BYTES: usize = 256 << 10;

/// What a process has installed: the state, and the last few entries that led to it.
#[derive(Clone, Debug)]
pub struct View {
    state: State,
    /// Each with its size.
    recent: Vector<(Arc<Entry>, usize)>,
    recent_bytes: usize,
}

impl View {
    pub fn new(state: State) -> Self {
        Self { state, recent: Vector::new(), recent_bytes: 0 }
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    /// As [`State::apply`]. Clones made earlier are unaffected.
    pub fn apply(&mut self, entry: Arc<Entry>) -> Applied {
        let applied = self.state.apply(&entry);
        let bytes = entry.bytes();
        self.recent_bytes += bytes;
        self.recent.push_back((entry, bytes));
        while self.recent.len() > RECENT_ENTRIES || self.recent_bytes > RECENT_BYTES {
            self.recent_bytes -= self.recent.pop_front().expect("only entries add bytes").1;
        }
        applied
    }

    /// The entries that a peer at `position` lacks, so that a refusal can bring them (fencing rule).
    /// Empty if the peer is further behind than this view remembers.
    pub fn entries_after(&self, position: Position) -> Vec<Arc<Entry>> {
        self.entries_within(position, usize::MAX)
    }

    /// As many of [those](Self::entries_after) as fit into this many bytes.
    pub fn entries_within(&self, position: Position, mut bytes: usize) -> Vec<Arc<Entry>> {
        // The position is the peer's claim and may be the largest number, so adding to it could overflow.
        let follows = |entry: &Arc<Entry>| entry.position.0.checked_sub(1) == Some(position.0);
        let lacking = self.recent.iter().skip_while(|(entry, _)| !follows(entry));
        lacking
            .map_while(|(entry, size)| {
                bytes = bytes.checked_sub(*size)?;
                Some(Arc::clone(entry))
            })
            .collect()
    }
}

impl Deref for View {
    type Target = State;

    fn deref(&self) -> &State {
        &self.state
    }
}
