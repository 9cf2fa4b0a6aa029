//! The queue of replies to send. Data is never copied, and consecutive headers share one piece of a vectored write.

use std::collections::VecDeque;

use bytes::{Buf, Bytes, BytesMut};

/// Space for many headers, so that few replies allocate.
const HEAD_BYTES: usize = 1024;
const MAX_USUAL_HEADER_BYTES: usize = 28;

#[derive(Debug, Default)]
pub struct Outbox {
    pieces: VecDeque<Bytes>,
    /// The buffer that headers are written to. It is sent after the last of `pieces`.
    head: BytesMut,
    /// How many bytes have ever entered `pieces`.
    queued_bytes: usize,
    /// How many bytes have ever been sent.
    sent_bytes: usize,
    /// One for each reply that has not been sent entirely, in order.
    holds: VecDeque<Hold>,
}

/// The memory with which a request was admitted, held until its reply has been sent.
#[derive(Debug)]
struct Hold {
    /// Where the reply ends, counted from the first byte ever queued.
    end: usize,
    memory_bytes: usize,
}

impl Outbox {
    /// The buffer to write headers and other small items to.
    pub fn head(&mut self) -> &mut BytesMut {
        if self.head.capacity() - self.head.len() < MAX_USUAL_HEADER_BYTES {
            self.head.reserve(HEAD_BYTES);
        }
        &mut self.head
    }

    pub fn append(&mut self, data: Bytes) {
        self.finish_head();
        self.push(data);
    }

    /// [`sent`](Self::sent) gives this memory back when all that is queued so far has left.
    pub fn hold(&mut self, memory_bytes: usize) {
        self.holds.push_back(Hold { end: self.queued_bytes + self.head.len(), memory_bytes });
    }

    pub fn unsent(&self) -> impl Iterator<Item = &[u8]> {
        let head = if self.head.is_empty() { None } else { Some(&self.head[..]) };
        self.pieces.iter().map(|piece| &piece[..]).chain(head)
    }

    pub fn copy_unsent(&self) -> Bytes {
        Vec::from_iter(self.unsent()).concat().into()
    }

    /// Drops the bytes that were sent, and returns the memory of the replies that are now sent entirely.
    pub fn sent(&mut self, mut bytes: usize) -> usize {
        self.finish_head();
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
        let gone = self.holds.partition_point(|hold| hold.end <= self.sent_bytes);
        self.holds.drain(..gone).map(|hold| hold.memory_bytes).sum()
    }

    pub fn check_invariants(&self) {
        let unsent_bytes: usize = self.pieces.iter().map(Bytes::len).sum();
        assert_eq!(self.sent_bytes + unsent_bytes, self.queued_bytes, "bytes were lost or sent twice");
        assert!(self.pieces.iter().all(|piece| !piece.is_empty()), "an empty piece is queued");
        let mut previous_end = self.sent_bytes;
        for hold in &self.holds {
            assert!(hold.end > previous_end, "memory is held for a reply that is sent, or out of order");
            previous_end = hold.end;
        }
        assert!(previous_end <= self.queued_bytes + self.head.len(), "memory is held for bytes never queued");
    }

    fn finish_head(&mut self) {
        if !self.head.is_empty() {
            let head = self.head.split().freeze();
            self.push(head);
        }
    }

    fn push(&mut self, piece: Bytes) {
        if !piece.is_empty() {
            self.queued_bytes += piece.len();
            self.pieces.push_back(piece);
        }
    }
}
