//! A piece is the unit of work: some blocks of one object, and what to do with them.

use bytes::Bytes;
use paddock_types::{BLOCK_BYTES, BlockRange, Blocks, Generation, ObjectIndex, Stamp, Version, Voucher};
use paddock_wire::Class;

#[derive(Clone, Debug)]
pub struct Piece {
    pub index: ObjectIndex,
    pub range: BlockRange,
    pub purpose: Purpose,
    pub class: Class,
}

impl Piece {
    pub fn new(index: ObjectIndex, range: BlockRange, purpose: Purpose) -> Self {
        Self { index, range, purpose, class: Class::Ordinary }
    }

    /// Cuts a read, or a write of whole blocks, into about so many slices. Returns `None` for any other piece, and for data
    /// that has changed in memory: the new checksums would vouch for it.
    pub fn cut(&self, slices: u64) -> Option<Vec<Self>> {
        let (first, end) = (self.range.start, self.range.end);
        let step = self.range.count().div_ceil(slices.try_into().unwrap_or(u16::MAX));
        let slice = |start: u16| {
            let range = BlockRange::new(start, end.min(start + step));
            let at = usize::from(start - first) * BLOCK_BYTES;
            let purpose = match &self.purpose {
                Purpose::Read => Purpose::Read,
                Purpose::Write(data) => {
                    Purpose::Write(GuestData::new(data.bytes.slice(at..at + range.bytes())))
                }
                _ => return None,
            };
            Some(Self { index: self.index, range, purpose, class: self.class })
        };
        let slices = Option::from_iter((first..end).step_by(step.into()).map(slice))?;
        (!matches!(&self.purpose, Purpose::Write(data) if !data.is_intact())).then_some(slices)
    }
}

#[derive(Clone, Debug)]
pub enum Purpose {
    Read,
    /// Which blocks are zeroes or, with `since`, were not written in that generation or later.
    Status {
        since: Option<Generation>,
        map_use: MapUse,
    },
    Write(GuestData),
    /// Reads the versions, and writes zeroes where the blocks may hold anything else.
    Zero(MapUse),
    /// Changes part of one block, or of two in a row: a read, then a write.
    Patch {
        at: usize,
        data: GuestData,
    },
    /// Writes each block again under a new stamp, unless it has one of this generation. The consistency check
    /// uses this.
    Restamp,
    /// Finds the blocks' versions, which show the damage that is known.
    Versions,
    /// Logs the floors, up to this stamp, that the blocks are below. It takes no lock, so it may miss a later write.
    CheckFloors {
        through: Stamp,
    },
    /// Overwrites each block that has no good copy with the older data beneath it. The result has that data's version
    /// for each such block, or a damaged one if there is none.
    Recover,
}

/// What a guest writes. Its checksum is taken as it arrives, since it may wait for long, and a later one would vouch for
/// a bit that had flipped meanwhile.
#[derive(Clone, Debug)]
pub struct GuestData {
    pub bytes: Bytes,
    checksum: Voucher,
}

impl GuestData {
    pub fn new(bytes: Bytes) -> Self {
        Self { checksum: Voucher::checksum(&bytes), bytes }
    }

    pub(crate) fn is_intact(&self) -> bool {
        self.checksum == Voucher::checksum(&self.bytes)
    }

    /// A write of whole blocks, which the stores check against the checksum.
    pub(crate) fn to_blocks(&self, range: BlockRange, stamp: Stamp) -> Blocks {
        let Self { bytes, checksum } = self.clone();
        Blocks { voucher: checksum, ..Blocks::uniform(range, Version::untagged(stamp), bytes) }
    }
}

/// What a piece of a block status or a discard does with the [object maps](crate::object_map).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MapUse {
    /// It first [lists](crate::object_map::scout) its slots.
    pub scouts: bool,
    /// It asks no replica if its object does not exist.
    pub may_skip: bool,
}

impl Purpose {
    pub fn map_use(&self) -> MapUse {
        if let Self::Status { map_use, .. } | Self::Zero(map_use) = *self {
            map_use
        } else {
            MapUse::default()
        }
    }

    /// The generation from which on a status looks for changes.
    pub fn since(&self) -> Option<Generation> {
        if let Self::Status { since, .. } = *self { since } else { None }
    }

    /// Whether the piece writes nothing but zeroes, and so may find that it has nothing to do.
    pub fn zeroes(&self) -> bool {
        match self {
            Self::Zero(_) => true,
            Self::Patch { data, .. } => data.bytes.iter().all(|&byte| byte == 0) && data.is_intact(),
            _ => false,
        }
    }

    pub fn writes(&self) -> bool {
        !matches!(self, Self::Read | Self::Status { .. } | Self::Versions | Self::CheckFloors { .. })
    }
}

#[derive(Debug)]
pub enum PieceResult {
    Done,
    Blocks(Blocks),
    /// For each block, whether it is sure to read as zeroes.
    Zeroes(Vec<bool>),
    /// The object maps show that there is nothing to report or to discard.
    Skipped,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_in_which_a_bit_has_flipped_gets_no_new_checksums_by_being_cut() {
        let mut bytes = vec![7; 4 * BLOCK_BYTES];
        let sound = GuestData::new(bytes.clone().into());
        bytes[100] ^= 1;
        let counts = [sound.clone(), GuestData { bytes: bytes.into(), ..sound }].map(|data| {
            let piece = Piece::new(ObjectIndex(0), BlockRange::new(0, 4), Purpose::Write(data));
            piece.cut(2).map(|slices| slices.len())
        });
        assert_eq!(counts, [Some(2), None]);
    }
}
