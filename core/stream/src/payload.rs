//! The data of a write that is arriving.

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::take;

const PAGE_BYTES: usize = 4096;

/// A payload gets an allocation of its own. A slice of the receive buffer would save copying its start, but would pin
/// the whole buffer for as long as a stalled disk keeps the write.
#[derive(Debug, Default)]
pub struct Payload {
    /// Ends at `filled`, unless [`buffer`](Self::buffer) has extended it to `length`.
    data: Vec<u8>,
    filled: usize,
    length: usize,
    /// How many bytes have had to wait for the rest.
    covered: usize,
    /// The checksums of their whole pages, and of them all.
    checksums: [u64; 2],
}

impl Payload {
    pub fn new(length: usize) -> Self {
        Self { data: Vec::with_capacity(length), length, ..Self::default() }
    }

    pub fn missing_bytes(&self) -> usize {
        self.length - self.filled
    }

    pub fn so_far(&self) -> &[u8] {
        &self.data[..self.filled]
    }

    /// Takes what is missing from the front of `input`. Returns whether the payload is complete.
    pub fn fill(&mut self, input: &mut &[u8]) -> bool {
        let part = take(input, self.missing_bytes());
        match self.data.get_mut(self.filled..self.filled + part.len()) {
            Some(place) => place.copy_from_slice(part),
            None => self.data.extend_from_slice(part),
        }
        self.filled += part.len();
        self.filled == self.length
    }

    /// The missing part, so that it can be received in place. Report how much came to [`received`](Self::received).
    pub fn buffer(&mut self) -> &mut [u8] {
        self.data.resize(self.length, 0);
        &mut self.data[self.filled..]
    }

    pub fn received(&mut self, bytes: usize) {
        self.filled += bytes;
    }

    /// Covers what has come so far, since the rest may take any time.
    pub fn wait(&mut self) {
        let [from, to] = [self.covered, self.filled].map(|bytes| bytes - bytes % PAGE_BYTES);
        let of_pages = checksum(self.checksums[0], &self.data[from..to]);
        (self.covered, self.checksums) =
            (self.filled, [of_pages, checksum(of_pages, &self.data[to..self.filled])]);
    }

    /// Whether no bit has flipped since [`wait`](Self::wait) covered it.
    pub fn is_intact(&self) -> bool {
        checksum(0, &self.data[..self.covered]) == self.checksums[1]
    }

    pub fn into_bytes(self) -> Bytes {
        assert!(self.filled == self.length && self.data.len() == self.length, "a payload has a gap");
        self.data.into()
    }
}

/// Continues the checksum of the pages before `data`.
fn checksum(earlier: u64, data: &[u8]) -> u64 {
    data.chunks(PAGE_BYTES).fold(earlier, |sum, page| xxh3_64_with_seed(page, sum))
}
