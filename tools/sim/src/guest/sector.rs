//! Sectors, the unit of the guests' I/O, and the values written to them.
//!
//! Each run cuts every block into sectors at the same few bytes, drawn at random. That tries every
//! alignment at the cost of a handful of histories for each block.

use std::ops::Range;

use paddock_store_api::crc_neutral_word;
use paddock_types::BLOCK_BYTES;

use crate::rng::Rng;

/// The offsets within a block at which this run's sectors begin.
#[derive(Clone, Debug)]
pub(crate) struct Sectors {
    starts: Vec<usize>,
}

/// What a sector holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Value {
    Zero,
    /// The data of the operation with this tag. Tags are never reused.
    Tagged(u64),
    /// Bytes that nobody wrote there.
    Garbage,
}

const WORD: usize = 16;

impl Sectors {
    pub(crate) fn whole_blocks() -> Self {
        Self { starts: vec![0] }
    }

    pub(crate) fn equal(in_a_block: usize) -> Self {
        Self { starts: (0..in_a_block).map(|sector| sector * BLOCK_BYTES / in_a_block).collect() }
    }

    pub(crate) fn draw(rng: &mut Rng) -> Self {
        let starts = match rng.below(4) {
            0 => vec![0],
            1 => vec![0, 512, BLOCK_BYTES - 512],
            2 => vec![0, WORD + rng.below(BLOCK_BYTES - 2 * WORD)],
            _ => vec![0, WORD + rng.below(2000), 2100 + rng.below(1900)],
        };
        Self { starts }
    }

    /// How many sectors a block has.
    pub(crate) fn in_a_block(&self) -> u64 {
        self.starts.len() as u64
    }

    pub(crate) fn of_blocks(&self, blocks: Range<u64>) -> Range<u64> {
        blocks.start * self.in_a_block()..blocks.end * self.in_a_block()
    }

    /// Where a sector begins on its disk.
    pub(crate) fn offset(&self, sector: u64) -> u64 {
        let within = usize::try_from(sector % self.in_a_block()).expect("a block has few sectors");
        sector / self.in_a_block() * BLOCK_BYTES as u64 + self.starts[within] as u64
    }

    pub(crate) fn bytes(&self, sectors: &Range<u64>) -> usize {
        usize::try_from(self.offset(sectors.end) - self.offset(sectors.start)).expect("operations are small")
    }

    /// The data of the write `tag`. It encodes both the tag and the sector, so misplaced data is recognised as
    /// garbage. Every block has the same CRC-32C, as a guest may arrange in order to pass a torn write off as
    /// whole.
    pub(crate) fn encode(&self, sectors: Range<u64>, tag: u64) -> Vec<u8> {
        let mut data = Vec::with_capacity(self.bytes(&sectors));
        for sector in sectors {
            let (word, length) = (word(sector, tag), self.bytes(&(sector..sector + 1)));
            data.extend_from_slice(&word);
            data.extend_from_slice(&[0; WORD][..length % WORD]);
            data.extend_from_slice(&word.repeat(length / WORD - 1));
        }
        data
    }

    pub(crate) fn decode(&self, sectors: Range<u64>, mut data: &[u8]) -> impl Iterator<Item = (u64, Value)> {
        sectors.map(move |sector| {
            let bytes = data.split_off(..self.bytes(&(sector..sector + 1)));
            (sector, bytes.map_or(Value::Garbage, |bytes| value_of(sector, bytes)))
        })
    }
}

fn value_of(sector: u64, bytes: &[u8]) -> Value {
    let tag = u64::from_le_bytes(*bytes.first_chunk().expect("a sector holds a word or more"));
    let (word, value) =
        if tag == 0 { ([0; WORD], Value::Zero) } else { (word(sector, tag), Value::Tagged(tag)) };
    let (gap, words) = bytes[WORD..].split_at(bytes.len() % WORD);
    let repeats = words.is_empty() || (words[..WORD] == word && words[WORD..] == words[..words.len() - WORD]);
    if bytes[..WORD] == word && gap == &[0; WORD][..gap.len()] && repeats { value } else { Value::Garbage }
}

/// A sector is this word over and over. Zeroes after the first word make up its length, so that its end
/// depends on the tag too, and a write that stops a few bytes short shows.
fn word(sector: u64, tag: u64) -> [u8; WORD] {
    let place = (sector.rotate_left(32) ^ tag).wrapping_mul(0x9e37_79b9_7f4a_7c15).to_le_bytes();
    let mut payload = [0; 12];
    payload[..8].copy_from_slice(&tag.to_le_bytes());
    payload[8..].copy_from_slice(&place[4..]);
    crc_neutral_word(payload)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn data_is_recognised_only_whole_and_in_its_place() {
        for seed in 0..50 {
            let mut rng = Rng::new(seed);
            let sectors = Sectors::draw(&mut rng);
            let mut data = sectors.encode(5..9, 77);
            assert!(sectors.decode(5..9, &data).all(|(_, value)| value == Value::Tagged(77)));
            assert!(sectors.decode(11..15, &data).all(|(_, value)| value == Value::Garbage));

            let flipped = rng.below(data.len());
            data[flipped] ^= 1;
            assert_eq!(sectors.decode(5..9, &data).filter(|&(_, value)| value == Value::Garbage).count(), 1);
        }
    }
}
