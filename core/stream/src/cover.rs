//! Notices bits that flip while bytes wait in a buffer.

use std::collections::VecDeque;

use xxhash_rust::xxh3::xxh3_64;

/// A check hashes at most this much more than it is asked about.
const CHUNK_BYTES: usize = 32 << 10;

/// The length and checksum of each chunk of a queue of pieces. Pieces join at its end, and bytes leave at its front.
#[derive(Debug, Default)]
pub struct Cover(VecDeque<(usize, u64)>);

impl Cover {
    /// Covers all that is in the queue, which `gone` bytes have left since the last call.
    pub fn update<'a>(&mut self, mut gone: usize, queue: impl IntoIterator<Item = &'a [u8]>) {
        let mut chunks = chunks(queue).peekable();
        while gone > 0
            && let Some((length, _)) = self.0.pop_front()
        {
            if gone < length {
                self.0.push_front(summary(chunks.peek().expect("the rest of the chunk is queued")));
            }
            gone = gone.saturating_sub(length);
        }
        self.0.extend(chunks.skip(self.0.len()).map(summary));
    }

    /// Whether the queue's first `bytes` are unchanged, as far as they are covered.
    pub fn matches<'a>(&self, mut bytes: usize, queue: impl IntoIterator<Item = &'a [u8]>) -> bool {
        for (&expected, chunk) in self.0.iter().zip(chunks(queue)) {
            if bytes == 0 {
                break;
            }
            if summary(chunk) != expected {
                return false;
            }
            bytes = bytes.saturating_sub(chunk.len());
        }
        true
    }
}

/// Chunks are counted from a piece's end, so that they stay the same when its start leaves.
fn chunks<'a>(queue: impl IntoIterator<Item = &'a [u8]>) -> impl Iterator<Item = &'a [u8]> {
    queue.into_iter().flat_map(|piece| piece.rchunks(CHUNK_BYTES).rev())
}

fn summary(chunk: &[u8]) -> (usize, u64) {
    (chunk.len(), xxh3_64(chunk))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_flipped_bit_is_noticed_however_many_bytes_have_left() {
        let mut data = Vec::from_iter((0..=250).cycle().take(3 * CHUNK_BYTES + 7));
        for gone in [0, 1, 7, 8, CHUNK_BYTES + 7, 3 * CHUNK_BYTES] {
            let mut cover = Cover::default();
            cover.update(0, [&b"head"[..], &data]);
            cover.update(4 + gone, [&data[gone..], b"next"]);
            assert!(cover.matches(usize::MAX, [&data[gone..], b"next", b"uncovered"]));
            assert!(!cover.matches(usize::MAX, [&data[gone..], b"nexu"]));
            data[gone] ^= 1;
            assert!(!cover.matches(1, [&data[gone..], b"next"]));
        }
    }
}
