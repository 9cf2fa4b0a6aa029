//! Framing: on the wire, a frame is its length in four little-endian bytes, followed by that many bytes.

use std::collections::VecDeque;
use std::mem;

use bytes::{Buf, Bytes};

use crate::LinkError;

/// A peer that begins a longer frame is disconnected.
pub const MAX_FRAME_BYTES: usize = 2 << 20;
const LENGTH_BYTES: usize = 4;
/// A payload of a TLS record's size or more is encrypted from where it lies. A smaller one is copied, so that it
/// shares a record with the frames before and after it.
const COPY_BELOW_BYTES: usize = 16 << 10;
/// The buffer of copied frames is closed at this size, so that removing sent bytes from its front stays cheap.
const MAX_GATHERED_BYTES: usize = 256 << 10;
/// A frame of this size or more is received so that it ends at a page's end. Its payload of whole blocks can then go to a
/// drive without being copied.
const ALIGN_FROM_BYTES: usize = 16 << 10;
const PAGE_BYTES: usize = 4096;

/// Frames that wait to be encrypted.
#[derive(Default)]
pub(crate) struct Outbox {
    pieces: VecDeque<Bytes>,
    pieces_bytes: usize,
    /// Frame heads and small payloads, to be sent after `pieces`. Under a steady load of small frames this is the
    /// only buffer, and is reused.
    gathered: Vec<u8>,
}

impl Outbox {
    /// `encode` appends the frame's head to the buffer, and returns the frame's payload.
    pub(crate) fn push(&mut self, encode: impl FnOnce(&mut Vec<u8>) -> Bytes) {
        let start = self.gathered.len();
        self.gathered.extend_from_slice(&[0; LENGTH_BYTES]);
        let payload = encode(&mut self.gathered);
        let length = self.gathered.len() - start - LENGTH_BYTES + payload.len();
        let length = u32::try_from(length).expect("no message nears 4 GiB");
        self.gathered[start..start + LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
        if payload.len() >= COPY_BELOW_BYTES {
            self.finish_gathering();
            self.push_piece(payload);
        } else {
            self.gathered.extend_from_slice(&payload);
            if self.gathered.len() >= MAX_GATHERED_BYTES {
                self.finish_gathering();
            }
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.pieces_bytes + self.gathered.len()
    }

    /// The next bytes to send. Empty only if nothing waits.
    pub(crate) fn front(&self) -> &[u8] {
        self.pieces.front().map_or(&self.gathered, |piece| piece)
    }

    /// Forgets the first `count` bytes of [`Self::front`].
    pub(crate) fn advance(&mut self, count: usize) {
        let Some(piece) = self.pieces.front_mut() else {
            self.gathered.drain(..count);
            return;
        };
        self.pieces_bytes -= count;
        piece.advance(count);
        if piece.is_empty() {
            self.pieces.pop_front();
        }
    }

    pub(crate) fn shrink(&mut self) {
        self.pieces.shrink_to_fit();
        self.gathered.shrink_to_fit();
    }

    fn finish_gathering(&mut self) {
        let gathered = mem::take(&mut self.gathered);
        self.push_piece(gathered.into());
    }

    fn push_piece(&mut self, piece: Bytes) {
        self.pieces_bytes += piece.len();
        self.pieces.push_back(piece);
    }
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
        let sizes = [0, 1, 3, 4096, COPY_BELOW_BYTES, 0, 300_000, 5, COPY_BELOW_BYTES - 1];
        let payloads = || (0u8..).zip(sizes.repeat(3)).map(|(fill, size)| Bytes::from(vec![fill; size]));
        for cut in [1, 3, 4, 5, 4099, usize::MAX] {
            let (mut outbox, mut inbox, mut received) =
                (Outbox::default(), Inbox::default(), Vec::<Bytes>::new());
            payloads().for_each(|payload| outbox.push(|_| payload));
            while outbox.len() > 0 {
                let count = outbox.front().len().min(cut);
                let keep = |frame| {
                    received.push(frame);
                    Ok(())
                };
                inbox.push(&outbox.front()[..count], keep).unwrap();
                outbox.advance(count);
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
