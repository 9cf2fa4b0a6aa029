//! Pure functions that turn the result of a read into what an operation returns or writes next.
//!
//! A write names a whole range, and replicas skip the blocks in it whose version is `UNWRITTEN`.

use std::iter;

use bytes::BytesMut;
use paddock_gateway_types::IoError;
use paddock_types::{
    BLOCK_BYTES, BlockRange, Blocks, BlocksBuilder, Content, Generation, ReserveAccess, Stamp, Version,
};

use crate::operation::piece::GuestData;
use crate::quorum::overlay::made_of;
use crate::quorum::resolver::{ReadRepair, ReadResult};
use crate::quorum::write::WriteCause;

/// For each block, whether it is sure to read as zeroes, or with `since` to be unchanged. A status never
/// writes, so a block that would need a read repair is reported as one that may hold data, or may have
/// changed.
pub(crate) fn sure_zeroes(blocks: &Blocks, repairs: &[ReadRepair], since: Option<Generation>) -> Vec<bool> {
    let zero = |version: Version| match since {
        Some(since) => version.stamp.generation < since,
        None => matches!(version.content, Content::Unwritten | Content::Zero),
    };
    let mut zeroes = Vec::with_capacity(blocks.range().count().into());
    for span in &blocks.spans {
        zeroes.extend(iter::repeat_n(zero(span.version), span.count.into()));
    }
    for (is_zero, &repair) in zeroes.iter_mut().zip(repairs) {
        *is_zero &= repair == ReadRepair::None;
    }
    zeroes
}

/// The write that makes the blocks read as zeroes, or `None` if they are sure to already.
///
/// A stored zero takes a record and a page of stamps for good, so it is written only where it changes
/// something. A whole object is the exception: with one stamp for all its blocks, it needs no table at all.
pub(crate) fn discard(resolved: &ReadResult, stamp: Stamp) -> Option<Blocks> {
    let (zero, range) = (Version::zero(stamp), resolved.blocks.range());
    let is_zero = sure_zeroes(&resolved.blocks, &resolved.repairs, None);
    if !is_zero.contains(&false) {
        return None;
    }
    let mut write = BlocksBuilder::new(range.start);
    for is_zero in is_zero {
        write.push(if is_zero && range != BlockRange::OBJECT { Version::UNWRITTEN } else { zero }, None);
    }
    Some(write.finish().with_checksum())
}

/// The blocks with `data` written at byte `at`. Their new stamp outranks whatever any replica has, so they need
/// no read repair.
pub(crate) fn patch(blocks: &Blocks, at: usize, data: &GuestData, stamp: Stamp) -> Result<Blocks, IoError> {
    let mut bytes = BytesMut::with_capacity(blocks.range().bytes());
    for (_, _, old) in blocks.iter() {
        bytes.extend_from_slice(old.unwrap_or(&[0; BLOCK_BYTES]));
    }
    bytes[at..at + data.bytes.len()].copy_from_slice(&data.bytes);
    let patched = Blocks::fresh(blocks.range(), stamp, bytes.freeze());
    if data.is_intact() { made_of(&[blocks], patched) } else { Err(IoError::Damaged) }
}

/// Whether the read's repairs are required, and how much of the reserve they may use. Only a generation
/// before `doubted_before` can have left an orphan write. Any other winner was acknowledged, so its repair is
/// optional.
pub(crate) fn cause(resolved: &ReadResult, doubted_before: Generation) -> WriteCause {
    let is_unfinished = |(version, &repair): (Version, &ReadRepair)| {
        repair == ReadRepair::UndoOrphan
            || (repair == ReadRepair::WriteBack && version.stamp.generation < doubted_before)
    };
    if resolved.repairs.contains(&ReadRepair::Restamp) {
        // While a replica is absent every block that is read may need a new stamp, and so many must not use
        // up the whole reserve.
        WriteCause::RequiredRepair(ReserveAccess::HalfReserve)
    } else if iter::zip(resolved.blocks.versions(), &resolved.repairs).any(is_unfinished) {
        WriteCause::RequiredRepair(ReserveAccess::WholeReserve)
    } else {
        WriteCause::OptionalRepair
    }
}

/// The write that makes a read's repairs. Those that need a new stamp get `fresh`. Only nodes write marks, so
/// a block with no good copy is left alone.
pub(crate) fn repair(resolved: &ReadResult, fresh: Stamp) -> Blocks {
    let mut write = BlocksBuilder::new(resolved.blocks.start);
    for ((_, version, data), repair) in resolved.blocks.iter().zip(&resolved.repairs) {
        match repair {
            _ if version.is_damaged() => write.push(Version::UNWRITTEN, None),
            ReadRepair::None => write.push(Version::UNWRITTEN, None),
            ReadRepair::WriteBack => write.push(version, data),
            ReadRepair::Restamp | ReadRepair::UndoOrphan => write.push_restamped(version, fresh, data),
        }
    }
    write.finish()
}

/// The write that gives each of the `lost` blocks what lay `beneath` it, and what becomes of each such block.
pub(crate) fn recover(lost: &Blocks, beneath: &Blocks, fresh: Stamp) -> (Blocks, Blocks) {
    let (mut write, mut outcome) = (BlocksBuilder::new(lost.start), BlocksBuilder::new(lost.start));
    for (lost, (_, older, data)) in iter::zip(lost.versions(), beneath.iter()) {
        if lost.is_damaged() && !older.is_damaged() {
            write.push_restamped(older, fresh, data);
            outcome.push(if older.has_data() { older } else { Version::zero(fresh) }, None);
        } else {
            write.push(Version::UNWRITTEN, None);
            outcome.push(if lost.is_damaged() { lost } else { Version::UNWRITTEN }, None);
        }
    }
    (write.finish(), outcome.finish())
}

#[cfg(test)]
mod tests {
    use paddock_types::{DigestKey, ObjectIndex};

    use super::*;
    use crate::quorum::overlay::overlay;

    const STAMP: Stamp = Stamp { generation: Generation(1), sequence: 1 };

    /// A block as it was read, and the same after one bit of its data has flipped.
    fn sound_and_flipped() -> [Blocks; 2] {
        let mut data = vec![7; BLOCK_BYTES];
        let sound = Blocks::fresh(BlockRange::new(0, 1), STAMP, data.clone().into());
        data[100] ^= 1;
        [sound.clone(), Blocks { data: data.into(), ..sound }]
    }

    #[test]
    fn a_bit_that_flips_while_a_read_waits_gets_no_new_checksum() {
        let [sound, flipped] = sound_and_flipped();
        assert_eq!(overlay(&sound, &sound).as_ref(), Ok(&sound));
        assert_eq!(overlay(&flipped, &sound), Err(IoError::Damaged));
        let seven = GuestData::new(vec![7].into());
        assert_eq!(patch(&sound, 0, &seven, STAMP).as_ref(), Ok(&sound));
        assert_eq!(patch(&flipped, 0, &seven, STAMP), Err(IoError::Damaged));
    }

    #[test]
    fn a_store_refuses_zeroes_whose_stamp_has_changed() {
        let [sound, _] = sound_and_flipped();
        let mut zeroes = discard(&ReadResult::plain(sound), STAMP).unwrap();
        let is_accepted = |it: &Blocks| it.verified(DigestKey([0; 16]), ObjectIndex(0)).is_some();
        assert!(is_accepted(&zeroes));
        zeroes.spans[0].version.stamp.sequence ^= 1 << 40;
        assert!(!is_accepted(&zeroes));
    }
}
