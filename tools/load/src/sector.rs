//! The data that the load writes. Every sector is unique, does not compress, and says where it belongs.
//!
//! A sector is 64 words: a zero, the four words of its tag, and then zeroes. Each word is xored with a fixed pad
//! and with a hash of the tag. So every word depends on the tag, and a sector that mixes two writes or has a wrong
//! bit is recognised, while making or checking a sector costs about as much as copying it.

pub(crate) const SECTOR_BYTES: u64 = 512;
pub(crate) type Sector = [u8; 512];

const WORDS: usize = 64;
const TAG_WORDS: usize = 4;
const PAD: [u64; WORDS] = {
    let mut pad = [0; WORDS];
    let mut index = 0;
    while index < WORDS {
        pad[index] = scramble(index as u64 + 1);
        index += 1;
    }
    pad
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SectorTag {
    /// Tells our sectors from those that an earlier run left.
    pub(crate) run: u64,
    pub(crate) disk: u64,
    pub(crate) sector: u64,
    pub(crate) write: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Contents {
    Whole(SectorTag),
    /// Begins as this tag's sector, and ends as another or as zeroes.
    Torn(SectorTag),
    /// Has this tag, and some wrong bits.
    Damaged(SectorTag),
    Zeroes,
    Foreign,
}

impl SectorTag {
    pub(crate) fn encode(self, sector: &mut Sector) {
        let key = self.key();
        let words = sector.as_chunks_mut::<8>().0;
        for (word, pad) in words.iter_mut().zip(PAD) {
            *word = (pad ^ key).to_le_bytes();
        }
        for (word, field) in words[1..].iter_mut().zip(self.fields()) {
            *word = (u64::from_le_bytes(*word) ^ field).to_le_bytes();
        }
    }

    fn fields(self) -> [u64; TAG_WORDS] {
        [self.run, self.disk, self.sector, self.write]
    }

    fn key(self) -> u64 {
        self.fields().into_iter().fold(1, |key, field| scramble(key ^ field))
    }
}

impl Contents {
    pub(crate) fn of(sector: &Sector) -> Self {
        let words = sector.as_chunks::<8>().0;
        let unpadded = |index: usize| u64::from_le_bytes(words[index]) ^ PAD[index];
        let key = unpadded(0);
        let [run, disk, number, write] = [1, 2, 3, 4].map(|index| unpadded(index) ^ key);
        let tag = SectorTag { run, disk, sector: number, write };
        if tag.key() != key {
            return if *sector == [0; 512] { Self::Zeroes } else { Self::Foreign };
        }
        if (1 + TAG_WORDS..WORDS).fold(0, |wrong, index| wrong | (unpadded(index) ^ key)) == 0 {
            return Self::Whole(tag);
        }
        let last = unpadded(WORDS - 1);
        let ends_as_another = last != key && (last == unpadded(WORDS - 2) || words[WORDS - 1] == [0; 8]);
        if ends_as_another { Self::Torn(tag) } else { Self::Damaged(tag) }
    }
}

/// The SplitMix64 finaliser: every input bit changes half of the output's.
const fn scramble(mut word: u64) -> u64 {
    word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;

    const TAG: SectorTag = SectorTag { run: 7, disk: 1, sector: 99, write: 3 };

    fn encoded(tag: SectorTag) -> Sector {
        let mut sector = [0; 512];
        tag.encode(&mut sector);
        sector
    }

    #[test]
    fn no_flipped_bit_goes_unnoticed() {
        assert_eq!(Contents::of(&encoded(TAG)), Contents::Whole(TAG));
        for bit in 0..4096 {
            let mut sector = encoded(TAG);
            sector[bit / 8] ^= 1 << (bit % 8);
            assert!(!matches!(Contents::of(&sector), Contents::Whole(_) | Contents::Zeroes), "bit {bit}");
        }
    }

    #[test]
    fn halves_of_two_writes_are_torn() {
        let mut sector = encoded(TAG);
        sector[256..].copy_from_slice(&encoded(SectorTag { write: 2, ..TAG })[256..]);
        assert_eq!(Contents::of(&sector), Contents::Torn(TAG));
    }
}
