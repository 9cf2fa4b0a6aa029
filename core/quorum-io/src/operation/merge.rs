//! Merges partial writes that wait for one block.
//!
//! Each would read the block and write it, one after the other. So the one that has the lock also writes the bytes of
//! those that are next in line, and they end with it. Together they often cover the block, which then needs no read.
//!
//! The others stay in line meanwhile, and go on by themselves if it fails or its generation ends. Their bytes may then
//! be written a second time. That changes nothing, because no two of them overlap.

use crate::operation::piece::{GuestData, Purpose};
use crate::operation::{Operation, Phase};
use crate::quorum::tracker::OperationId;

/// A partial write, with the later ones that it carries out too.
#[derive(Debug)]
pub(crate) struct Merged {
    at: usize,
    data: GuestData,
    others: Vec<OperationId>,
}

impl Operation {
    /// Which bytes of its blocks a partial write changes: where they begin, and their data.
    pub(super) fn patch(&self) -> Option<(usize, &GuestData)> {
        match (&self.merged, &self.piece.purpose) {
            (Some(merged), _) => Some((merged.at, &merged.data)),
            (None, Purpose::Patch { at, data }) => Some((*at, data)),
            (None, _) => None,
        }
    }

    /// Zeroes are left alone, since they may need no space.
    pub(super) fn may_merge(&self) -> bool {
        matches!(
            (&self.piece.purpose, &self.phase),
            (Purpose::Patch { .. }, Phase::Locking | Phase::Reading(_))
        ) && self.piece.range.count() == 1
            && !self.piece.purpose.zeroes()
    }

    pub(super) fn merged_others(&self) -> &[OperationId] {
        self.merged.as_ref().map_or(&[], |merged| &merged.others)
    }

    /// `None` unless the operation that is next in line for the block writes the bytes just before or after.
    pub(super) fn merged_with(&self, next: &Self) -> Option<Merged> {
        if !next.may_merge() || next.io_target != self.io_target {
            return None;
        }
        let mut both = [self.patch()?, next.patch()?];
        both.sort_by_key(|&(at, _)| at);
        let [(at, lower), (upper_at, upper)] = both;
        let merged = (at + lower.bytes.len() == upper_at).then(|| Merged {
            at,
            data: GuestData::new([&lower.bytes[..], &upper.bytes].concat().into()),
            others: [self.merged_others(), &[next.id]].concat(),
        });
        // The new checksum would vouch for a bit that has flipped in either.
        merged.filter(|_| lower.is_intact() && upper.is_intact())
    }
}
