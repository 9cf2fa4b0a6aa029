//! Device operations that the event loop performs itself, with blocking calls.

use std::io;

use paddock_store_api::{Action, BlockStore, Io};

use crate::StoreFile;

/// What one batch of operations came to.
#[derive(Default)]
pub(crate) struct Performed {
    pub(crate) count: usize,
    pub(crate) cost_bytes: u64,
    pub(crate) written_bytes: u64,
}

/// Performs the operations that the store has ready, up to about `max_bytes`.
pub(crate) fn perform_batch<S: BlockStore>(
    file: &StoreFile,
    store: &mut S,
    poll: impl Fn(&mut S) -> Option<Io>,
    max_bytes: u64,
) -> io::Result<Performed> {
    let (mut outcomes, mut batch) = (Vec::new(), Performed::default());
    while batch.cost_bytes < max_bytes
        && let Some(io) = poll(store)
    {
        let bytes = cost_bytes(&io);
        batch.count += 1;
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

/// How many bytes could be written to memory in the time that the operation takes there.
fn cost_bytes(io: &Io) -> u64 {
    match &io.action {
        Action::Read { length, .. } => *length as u64,
        Action::Write { parts, .. } => parts.iter().map(|part| part.len() as u64).sum(),
        Action::Grow { length, .. } | Action::Discard { length, .. } => length / 4,
        Action::Sync => 0,
    }
}
