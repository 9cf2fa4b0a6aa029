//! The data of a write that is arriving.

use bytes::Bytes;

use crate::take;

/// A payload gets an allocation of its own. A slice of the receive buffer would save copying its start, but would pin
/// the whole buffer for as long as a stalled disk keeps the write.
#[derive(Debug, Default)]
pub struct Payload {
    /// Ends at `filled`, unless [`buffer`](Self::buffer) has extended it to `length`.
    data: Vec<u8>,
    filled: usize,
    length: usize,
}

impl Payload {
    pub fn new(length: usize) -> Self {
        Self { data: Vec::with_capacity(length), filled: 0, length }
    }

    pub fn missing_bytes(&self) -> usize {
        self.length - self.filled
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

    pub fn into_bytes(self) -> Bytes {
        assert!(self.filled == self.length && self.data.len() == self.length, "a payload has a gap");
        self.data.into()
    }
}
