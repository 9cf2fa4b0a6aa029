//! Replies on their way out. Data is never copied, and neighbouring headers share one piece.

use std::collections::VecDeque;

use bytes::{Buf, Bytes, BytesMut};

/// Room for many headers, so that few replies allocate.
const HEAD_BYTES: usize = 1024;
const LONGEST_USUAL_HEADER_BYTES: usize = 28;

#[derive(Debug, Default)]
pub(crate) struct Outbox {
    pieces: VecDeque<Bytes>,
    /// Follows the last of `pieces`.
    head: BytesMut,
    /// How many bytes ever entered `pieces`, and how many ever left the outbox.
    sealed_bytes: usize,
    sent_bytes: usize,
    /// Where each unsent reply ends, and the memory that its request was admitted with.
    holds: VecDeque<(usize, usize)>,
}

impl Outbox {
    /// Where small things are written.
    pub(crate) fn head(&mut self) -> &mut BytesMut {
        if self.head.capacity() - self.head.len() < LONGEST_USUAL_HEADER_BYTES {
            self.head.reserve(HEAD_BYTES);
        }
        &mut self.head
    }

    pub(crate) fn append(&mut self, data: Bytes) {
        self.seal_head();
        self.push(data);
    }

    /// [`sent`](Self::sent) gives this memory back when all that is queued so far has left.
    pub(crate) fn hold(&mut self, memory_bytes: usize) {
        self.holds.push_back((self.sealed_bytes + self.head.len(), memory_bytes));
    }

    pub(crate) fn unsent(&self) -> impl Iterator<Item = &[u8]> {
        self.pieces.iter().map(|piece| &piece[..]).chain((!self.head.is_empty()).then_some(&self.head[..]))
    }

    pub(crate) fn sent(&mut self, mut bytes: usize) -> usize {
        self.seal_head();
        self.sent_bytes += bytes;
        while bytes > 0 {
            let first = self.pieces.front_mut().expect("no more is sent than was unsent");
            let taken = bytes.min(first.len());
            first.advance(taken);
            bytes -= taken;
            if first.is_empty() {
                self.pieces.pop_front();
            }
        }
        let gone = self.holds.partition_point(|&(end, _)| end <= self.sent_bytes);
        self.holds.drain(..gone).map(|(_, memory_bytes)| memory_bytes).sum()
    }

    fn seal_head(&mut self) {
        if !self.head.is_empty() {
            let head = self.head.split().freeze();
            self.push(head);
        }
    }

    fn push(&mut self, piece: Bytes) {
        if !piece.is_empty() {
            self.sealed_bytes += piece.len();
            self.pieces.push_back(piece);
        }
    }
}
