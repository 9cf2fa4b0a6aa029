//! The root: where a checkpoint has left the journal and the ring. Both copies are rewritten in place.

use bytes::Bytes;
use paddock_store_api::OpenError;
use serde::{Deserialize, Serialize};

use super::journal::Span;
use crate::format::{Kind, PAGE, Page, ROOTS, Reader, Superblock};

/// No count in a root gets this high, so sums of them cannot overflow.
pub(super) const MAX_COUNT: u64 = 1 << 62;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Root {
    /// Counts the store's checkpoints.
    pub(super) number: u64,
    /// Changes with every start. Only frames of this run count, so a commit that a start has dropped never returns.
    pub(super) run: u64,
    /// The last commit whose records are in the journal.
    pub(super) commit: u64,
    /// How many pages of the ring this run had written before the frames of later commits.
    pub(super) ring_start: u64,
    pub(super) journal: Span,
}

impl Root {
    pub(super) fn encode(&self, superblock: &Superblock) -> Bytes {
        superblock.key(Kind::Root).encode(self)
    }

    /// Returns the newer copy, and has the other rewritten to match. Otherwise a later start could fall back on the
    /// older one, whose pages have been reused by then.
    pub(super) fn read(
        reader: &mut Reader,
        superblock: &Superblock,
        repairs: &mut Vec<(Page, Bytes)>,
    ) -> Result<Self, OpenError> {
        let (key, pages) = (superblock.key(Kind::Root), reader.pages(ROOTS)?);
        let copies: Vec<Option<Self>> = pages.iter().map(|bytes| key.decode(bytes.as_ref()?)).collect();
        let Some(&root) = copies.iter().flatten().max_by_key(|root| root.number) else {
            let unreadable = pages.iter().position(Option::is_none);
            let refusal = unreadable.map(|copy| OpenError::Unreadable { offset: ROOTS[copy] * PAGE });
            return Err(refusal.unwrap_or(OpenError::Unrecoverable));
        };
        if [root.number, root.commit, root.ring_start, root.journal.end]
            .iter()
            .any(|&count| count > MAX_COUNT)
        {
            return Err(OpenError::Inconsistent);
        }
        let stale = ROOTS.into_iter().zip(copies).filter(|&(_, copy)| copy != Some(root));
        repairs.extend(stale.map(|(page, _)| (page, root.encode(superblock))));
        Ok(root)
    }
}
