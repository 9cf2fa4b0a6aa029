//! What a disk should hold, by which every answer is checked.

use std::collections::HashMap;
use std::ops::Range;

use paddock_load::Client;

use crate::Error;
use crate::system::BLOCK_BYTES;

const BLOCK: usize = 4096;
/// One write carries at most this many blocks.
const RUN_BLOCKS: usize = 256;

/// For each block that is not zeroes, the round in which it was last written.
#[derive(Clone, Default)]
pub(super) struct Contents {
    rounds: HashMap<u64, u64>,
    latest: u64,
}

impl Contents {
    /// Gives each of these blocks new bytes. None may come twice.
    pub(super) fn write(&mut self, disk: &mut Client, blocks: &[u64]) -> Result<(), Error> {
        self.latest += 1;
        let (mut writer, mut data) = (disk.bulk_writer(), vec![0; RUN_BLOCKS * BLOCK]);
        for run in blocks.chunk_by(|a, b| a + 1 == *b).flat_map(|run| run.chunks(RUN_BLOCKS)) {
            for (&block, bytes) in run.iter().zip(data.chunks_mut(BLOCK)) {
                self.rounds.insert(block, self.latest);
                self.fill(block, bytes);
            }
            writer.write(run[0] * BLOCK_BYTES, &data[..run.len() * BLOCK])?;
        }
        Ok(writer.finish()?)
    }

    /// Reads these ranges of the export `name`, with many requests in flight.
    pub(super) fn check(&self, name: &str, disk: &mut Client, ranges: &[Range<u64>]) -> Result<(), Error> {
        disk.read_ranges(ranges, |offset, data| self.compare(name, offset, data))?
    }

    pub(super) fn compare(&self, name: &str, offset: u64, data: &[u8]) -> Result<(), Error> {
        let mut expected = [0; BLOCK];
        for (block, found) in (offset / BLOCK_BYTES..).zip(data.chunks(BLOCK)) {
            self.fill(block, &mut expected);
            if found != expected {
                return Err(Error::WrongContents(format!("block {block} of {name}")));
            }
        }
        Ok(())
    }

    /// Whether these ranges, which are in order, include every block that is not zeroes.
    pub(super) fn lies_within(&self, ranges: &[Range<u64>]) -> bool {
        self.rounds.keys().map(|block| block * BLOCK_BYTES).all(|offset| {
            ranges.get(ranges.partition_point(|it| it.end <= offset)).is_some_and(|it| it.contains(&offset))
        })
    }

    fn fill(&self, block: u64, bytes: &mut [u8]) {
        let seed = self
            .rounds
            .get(&block)
            .map_or(0, |round| (block << 16 | round).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        for (word, place) in bytes.chunks_exact_mut(8).zip(1_u64..) {
            word.copy_from_slice(&seed.wrapping_mul(place).to_le_bytes());
        }
    }
}
