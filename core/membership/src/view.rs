use std::ops::Deref;
use std::sync::Arc;

use imbl::Vector;
use paddock_types::Position;

use crate::{Entry, State};

/// What a process has installed: the state, and the last few entries that led to it.
#[derive(Clone, Debug)]
pub struct View {
    state: State,
    recent: Vector<Arc<Entry>>,
}

impl View {
    pub fn new(state: State) -> Self {
        Self { state, recent: Vector::new() }
    }

    /// The entries that a peer at `position` lacks, so that a refusal can bring them (R4).
    /// Empty if the peer is further behind than this view remembers.
    pub fn entries_after(&self, position: Position) -> Vec<Arc<Entry>> {
        let lacks = |entry: &&Arc<Entry>| entry.position != position.next();
        self.recent.iter().skip_while(lacks).cloned().collect()
    }
}

impl Deref for View {
    type Target = State;

    fn deref(&self) -> &State {
        &self.state
    }
}
