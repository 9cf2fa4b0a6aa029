//! Device operations that the event loop performs itself, with blocking calls.

use std::io;
use std::ops::Range;

use paddock_store_api::{Action, BlockStore, Io, IoId, Outcome};

use crate::StoreFile;

/// What one batch of operations came to.
#[derive(Default)]
pub(crate) struct Performed {
    pub(crate) count: usize,
    pub(crate) cost_bytes: u64,
    pub(crate) written_bytes: u64,
}

#[derive(Default)]
pub(crate) struct Inline {
    /// What is left of the file's growth. A tmpfs allocates page by page, so guests would wait long for all of it at once.
    growth: Option<(IoId, Range<u64>)>,
}

impl Inline {
    /// Performs the operations that the store has ready, up to about `max_bytes`. It leaves a growth to [`Self::grow`].
    pub(crate) fn perform_batch<S: BlockStore>(
        &mut self,
        file: &StoreFile,
        store: &mut S,
        poll: impl Fn(&mut S) -> Option<Io>,
        max_bytes: u64,
    ) -> io::Result<Performed> {
        let (mut outcomes, mut batch) = (Vec::new(), Performed::default());
        while batch.cost_bytes < max_bytes
            && let Some(io) = poll(store)
        {
            batch.count += 1;
            if let (&Action::Grow { offset, length }, None) = (&io.action, &self.growth) {
                self.growth = Some((io.id, offset..offset + length));
                continue;
            }
            let bytes = cost_bytes(&io);
            batch.cost_bytes += bytes;
            if matches!(io.action, Action::Write { .. }) {
                batch.written_bytes += bytes;
            }
            outcomes.push((io.id, file.execute(&io.action)?));
        }
        for (id, outcome) in outcomes {
            store.complete(id, outcome);
        }
        Ok(batch)
    }

    /// Allocates the next part of a growth. Returns whether there was one.
    pub(crate) fn grow(
        &mut self,
        file: &StoreFile,
        store: &mut impl BlockStore,
        max_bytes: u64,
    ) -> io::Result<bool> {
        let Some((id, left)) = self.growth.take() else { return Ok(false) };
        let end = left.end.min(left.start + max_bytes);
        match file.grow(left.start..end, end == left.end)? {
            Outcome::Done if end < left.end => self.growth = Some((id, end..left.end)),
            outcome => store.complete(id, outcome),
        }
        Ok(true)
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
