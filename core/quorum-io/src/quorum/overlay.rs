//! What shows of a clone's base through the clone.

use std::iter;

use paddock_gateway_types::IoError;
use paddock_types::{Blocks, BlocksBuilder, Content, Version};

use crate::filter;

/// Whether a lower layer, such as a clone's base, shows through: the block is unwritten, is a flattening's copy that
/// has been damaged, is below a floor that the lower layer reaches, or was restored from a replica that had missed the lower layer's version.
fn shows_through(above: Version, below: Version) -> bool {
    // The write that a late one has replaced may have been newer than anything below.
    if above == filter::LATE_IN_BASE {
        return false;
    }
    above == Version::UNWRITTEN
        || above.stamp < below.stamp
        || (above.is_damaged() && above.is_same_write(below))
        || above == filter::missing(below.stamp)
}

/// What shows of `below` through `above`.
pub(crate) fn overlay(above: &Blocks, below: &Blocks) -> Result<Blocks, IoError> {
    let mut seen = BlocksBuilder::new(above.start);
    for (above, below) in iter::zip(above.iter(), below.iter()) {
        let (_, version, data) = if shows_through(above.1, below.1) { below } else { above };
        seen.push(version, data);
    }
    made_of(&[above, below], seen.finish().with_checksum())
}

/// Fails if a source has changed in memory since it was read. The new checksum would vouch for that change.
pub(crate) fn made_of(sources: &[&Blocks], new: Blocks) -> Result<Blocks, IoError> {
    if sources.iter().all(|it| it.matches_checksum()) { Ok(new) } else { Err(IoError::Damaged) }
}

/// Whether a damaged block of `below` is not hidden by one that was written `above`.
pub(crate) fn shows_damage(above: Option<&Blocks>, below: &Blocks) -> bool {
    match above {
        None => below.has_damage(),
        Some(above) => iter::zip(above.versions(), below.versions())
            .any(|(above, below)| shows_through(above, below) && below.content == Content::Damaged),
    }
}
