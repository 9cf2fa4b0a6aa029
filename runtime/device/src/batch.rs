//! Device operations that the caller performs itself, with blocking calls. That needs neither the driver nor
//! the store, so other threads can use both meanwhile.

use std::io;
use std::sync::Arc;

use paddock_store_api::{Action, BlockStore, Io, IoId, Outcome};

use crate::StoreFile;

/// Operations that a store has handed out, and now waits for.
#[must_use]
pub struct Batch {
    file: Arc<StoreFile>,
    ios: Vec<Io>,
}

/// The results of a batch, which must be handed to the store.
#[must_use]
pub struct Outcomes(Vec<(IoId, Outcome)>);

impl Batch {
    pub(crate) fn gather(
        file: &Arc<StoreFile>,
        max_bytes: u64,
        mut poll: impl FnMut() -> Option<Io>,
    ) -> Option<Self> {
        let (mut ios, mut bytes) = (Vec::new(), 0);
        while bytes < max_bytes
            && let Some(io) = poll()
        {
            bytes += cost_bytes(&io);
            ios.push(io);
        }
        (!ios.is_empty()).then(|| Self { file: Arc::clone(file), ios })
    }

    pub fn perform(self) -> io::Result<Outcomes> {
        let outcomes = self.ios.into_iter().map(|io| Ok((io.id, self.file.execute(&io.action)?)));
        outcomes.collect::<io::Result<_>>().map(Outcomes)
    }

    pub(crate) fn cost_bytes(&self) -> u64 {
        self.ios.iter().map(cost_bytes).sum()
    }

    pub(crate) fn written_bytes(&self) -> u64 {
        self.ios.iter().filter(|io| matches!(io.action, Action::Write { .. })).map(cost_bytes).sum()
    }
}

impl Outcomes {
    pub fn hand_to(self, store: &mut impl BlockStore) {
        for (id, outcome) in self.0 {
            store.complete(id, outcome);
        }
    }
}

/// How many bytes could be written to memory in the time that the operation takes there.
fn cost_bytes(io: &Io) -> u64 {
    match &io.action {
        Action::Read { length, .. } => *length as u64,
        Action::Write { parts, .. } => parts.iter().map(|part| part.len() as u64).sum(),
        Action::Grow { length, .. } | Action::Discard { length, .. } => length / 4,
        Action::Sync => 0,
    }
}
