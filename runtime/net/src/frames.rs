//! Framing: on the wire, a frame is its length in four little-endian bytes, followed by that many bytes.

use std::collections::VecDeque;
use std::mem;

use bytes::{Buf, Bytes};

use crate::LinkError;

/// A peer that begins a longer frame is disconnected.
pub const MAX_FRAME_BYTES: usize = 2 << 20;
const LENGTH_BYTES: usize = 4;
/// A payload is kept where it lies until it is encrypted. But one that is smaller than this is copied, and so is one
/// below [`ALIGN_FROM_BYTES`] once a queue has built up: it may be part of a far larger buffer.
const COPY_BELOW_BYTES: usize = 1 << 10;
/// The buffer of copied frames is closed at this size, so that a long queue is freed as it is sent.
const MAX_GATHERED_BYTES: usize = 256 << 10;
/// A frame of this size or more is received so that it ends at a page's end. Its payload of whole blocks can then go to a
/// drive without being copied.
const ALIGN_FROM_BYTES: usize = 16 << 10;
const PAGE_BYTES: usize = 4096;

/// Frames that wait to be encrypted.
#[derive(Default)]
pub(crate) struct Outbox {
    len: usize,
    /// The front of a long queue.
    pieces: VecDeque<Bytes>,
    /// Frame heads and small payloads, to be sent after `pieces`. It is reused.
    gathered: Vec<u8>,
    /// How much of that has been taken.
    taken: usize,
    /// The other payloads, each with the place in `gathered` at which it belongs.
    payloads: VecDeque<(usize, Bytes)>,
}

impl Outbox {
    /// `encode` appends the frame's head to the buffer, and returns the frame's payload.
    pub(crate) fn push(&mut self, encode: impl FnOnce(&mut Vec<u8>) -> Bytes) {
        let start = self.gathered.len();
        self.gathered.extend_from_slice(&[0; LENGTH_BYTES]);
        let payload = encode(&mut self.gathered);
        let length = self.gathered.len() - start - LENGTH_BYTES + payload.len();
        let encoded = u32::try_from(length).expect("no message nears 4 GiB").to_le_bytes();
        self.gathered[start..start + LENGTH_BYTES].copy_from_slice(&encoded);

        if payload.len() >= if self.len < MAX_GATHERED_BYTES { COPY_BELOW_BYTES } else { ALIGN_FROM_BYTES } {
            self.payloads.push_back((self.gathered.len(), payload));
        } else {
            self.gathered.extend_from_slice(&payload);
        }
        self.len += LENGTH_BYTES + length;
        if self.gathered.len() >= MAX_GATHERED_BYTES {
            self.finish_gathering();
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.len
    }

    /// Fills `out` with the next bytes to send, of which there must be enough.
    pub(crate) fn take(&mut self, mut out: &mut [u8]) {
        self.len -= out.len();
        while !out.is_empty() {
            let head_end = self.payloads.front().map_or(self.gathered.len(), |&(place, _)| place);
            if let Some(piece) = self.pieces.front_mut() {
                piece.advance(copy_some(piece, &mut out));
                self.pieces.pop_front_if(|piece| piece.is_empty());
            } else if self.taken < head_end {
                self.taken += copy_some(&self.gathered[self.taken..head_end], &mut out);
            } else {
                let (_, payload) = &mut self.payloads[0];
                payload.advance(copy_some(payload, &mut out));
                self.payloads.pop_front_if(|(_, payload)| payload.is_empty());
            }
        }
        if self.len == 0 {
            self.gathered.clear();
            self.taken = 0;
        }
    }

    pub(crate) fn shrink(&mut self) {
        self.pieces.shrink_to_fit();
        self.gathered.shrink_to_fit();
        self.payloads.shrink_to_fit();
    }

    #[cold]
    fn finish_gathering(&mut self) {
        let (gathered, mut start) = (Bytes::from(mem::take(&mut self.gathered)), mem::take(&mut self.taken));
        for (place, payload) in self.payloads.drain(..) {
            self.pieces.extend([gathered.slice(mem::replace(&mut start, place)..place), payload]);
        }
        self.pieces.push_back(gathered.slice(start..));
        self.pieces.pop_back_if(|piece| piece.is_empty());
    }
}

/// Copies as much as fits, and leaves in `out` what has yet to be filled. Returns how much it has copied.
fn copy_some(from: &[u8], out: &mut &mut [u8]) -> usize {
    let count = from.len().min(out.len());
    out.split_off_mut(..count).expect("it fits").copy_from_slice(&from[..count]);
    count
}

/// Puts frames together again, however TLS has cut them up.
///
/// Each frame gets an allocation of its own, so a block that is kept for a long time does not keep a
/// larger shared buffer alive.
#[derive(Default)]
pub(crate) struct Inbox {
    length: [u8; LENGTH_BYTES],
    length_filled: usize,
    /// The frame so far, after `padding` unused bytes.
    frame: Vec<u8>,
    padding: usize,
}

impl Inbox {
    pub(crate) fn push(
        &mut self,
        mut bytes: &[u8],
        mut deliver: impl FnMut(Bytes) -> Result<(), LinkError>,
    ) -> Result<(), LinkError> {
        while !bytes.is_empty() {
            let count = bytes.len().min(LENGTH_BYTES - self.length_filled);
            bytes.copy_to_slice(&mut self.length[self.length_filled..][..count]);
            self.length_filled += count;
            if self.length_filled < LENGTH_BYTES {
                break;
            }
            let length = u32::from_le_bytes(self.length) as usize;
            if length > MAX_FRAME_BYTES {
                return Err(LinkError::FrameTooLong { length });
            }
            if self.frame.capacity() == 0 {
                self.allocate(length);
            }
            let missing = self.padding + length - self.frame.len();
            let (part, rest) = bytes.split_at(bytes.len().min(missing));
            self.frame.extend_from_slice(part);
            bytes = rest;
            if part.len() == missing {
                self.length_filled = 0;
                let mut frame = Bytes::from(mem::take(&mut self.frame));
                frame.advance(mem::take(&mut self.padding));
                deliver(frame)?;
            }
        }
        Ok(())
    }

    fn allocate(&mut self, length: usize) {
        if length < ALIGN_FROM_BYTES {
            return self.frame.reserve_exact(length);
        }
        self.frame.reserve_exact(length + PAGE_BYTES);
        self.padding = (self.frame.as_ptr().addr() + length).wrapping_neg() % PAGE_BYTES;
        self.frame.resize(self.padding, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_come_out_as_they_went_in_however_the_stream_is_cut() {
        let sizes = [0, 1, 3, 4096, ALIGN_FROM_BYTES, 0, 300_000, 5, ALIGN_FROM_BYTES - 1, COPY_BELOW_BYTES];
        let sizes = [&sizes.repeat(3)[..], &[9000; 70]].concat();
        let payloads = || (0u8..).zip(&sizes).map(|(fill, &size)| Bytes::from(vec![fill; size]));
        for (cut, sends_early) in
            [1, 3, 4, 5, 4099, usize::MAX].into_iter().flat_map(|it| [(it, false), (it, true)])
        {
            let (mut outbox, mut inbox, mut received) =
                (Outbox::default(), Inbox::default(), Vec::<Bytes>::new());
            let mut send = |outbox: &mut Outbox| {
                let mut bytes = vec![0; outbox.len().min(cut)];
                outbox.take(&mut bytes);
                let keep = |frame| {
                    received.push(frame);
                    Ok(())
                };
                inbox.push(&bytes, keep).unwrap();
            };
            for payload in payloads() {
                outbox.push(|_| payload);
                if sends_early {
                    send(&mut outbox);
                }
            }
            while outbox.len() > 0 {
                send(&mut outbox);
            }
            let mut large = received.iter().filter(|frame| frame.len() >= ALIGN_FROM_BYTES);
            assert!(large.all(|frame| frame.as_ptr_range().end.addr().is_multiple_of(PAGE_BYTES)));
            assert!(received.into_iter().eq(payloads()), "cut every {cut} bytes");
        }
    }

    #[test]
    fn a_huge_length_is_refused_before_any_memory_is_set_aside() {
        let mut inbox = Inbox::default();
        let refusal = inbox.push(&u32::MAX.to_le_bytes(), |_| panic!("no frame is complete"));
        assert!(matches!(refusal, Err(LinkError::FrameTooLong { .. })));
        assert_eq!(inbox.frame.capacity(), 0);
    }
}
