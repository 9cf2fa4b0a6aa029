//! Replies, simple and structured. Each request gets exactly one chunk, so replies may be sent in any order.

use bytes::{BufMut, Bytes, BytesMut};
use paddock_stream::Outbox;
use smallvec::SmallVec;

use crate::numbers::{CONTEXT_ID, allocation, chunk, dirty_bitmap, errno, magic};
use crate::request::Header;
use crate::{Map, Terms};

/// The result of a [`Command`](crate::Command) that succeeded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    Done,
    /// Exactly the bytes that were asked for, in order. They are sent without a copy.
    Data(SmallVec<[Bytes; 1]>),
    /// At least one extent, from the offset that was asked for and not past the length.
    Extents(Vec<Extent>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub length: u32,
    /// A read would return zeroes, and nothing is stored.
    pub zero: bool,
}

/// Why a request failed.
///
/// `ESHUTDOWN` is left out on purpose. A client passes an error on to its guest, whereas after a hang-up it
/// reconnects and sends its requests again, so a gateway that stops only hangs up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error("the command is unknown, or was not negotiated")]
    UnknownCommand,
    #[error("the command does not take one of these flags")]
    UnknownFlag,
    #[error("the length must be between 1 byte and 32 MiB")]
    BadLength,
    #[error("the range goes past the end of the disk")]
    PastEnd,
    #[error("the write goes past the end of the disk")]
    WritePastEnd,
    #[error("zeroing without leaving a hole is no faster than writing")]
    NotFast,
    #[error("the disk is read-only")]
    ReadOnly,
    #[error("the cluster is full: delete or trim something, or add nodes")]
    NoSpace,
    #[error("every copy of a block is damaged")]
    Damaged,
    #[error("the disk was taken over or removed")]
    Fenced,
}

impl Failure {
    fn errno(self) -> u32 {
        match self {
            Self::UnknownCommand | Self::UnknownFlag | Self::BadLength | Self::PastEnd => errno::EINVAL,
            Self::WritePastEnd | Self::NoSpace => errno::ENOSPC,
            Self::NotFast => errno::ENOTSUP,
            Self::ReadOnly => errno::EPERM,
            Self::Damaged | Self::Fenced => errno::EIO,
        }
    }
}

/// A reply that is begun before its result is known has the form that suits every result.
pub(crate) fn magic_of_begun(terms: Terms) -> [u8; 4] {
    if terms.structured_replies { magic::STRUCTURED_REPLY } else { magic::SIMPLE_REPLY }.to_be_bytes()
}

/// Leaves out the first `begun` bytes.
pub(crate) fn encode(
    outbox: &mut Outbox,
    request: &Header,
    terms: Terms,
    result: Result<Answer, Failure>,
    begun: usize,
) {
    let (head, structured) = (outbox.head(), terms.structured_replies);
    match result {
        Ok(Answer::Done) if structured && begun > 0 => put_chunk(head, request, begun, chunk::NONE, 0),
        Ok(Answer::Done) => put_simple(head, request, begun, 0),
        Ok(Answer::Data(pieces)) => {
            let length: usize = pieces.iter().map(Bytes::len).sum();
            // The client would take any excess for the start of the next reply.
            assert_eq!(length, request.length as usize, "a read returned another length than was asked for");
            if structured {
                put_chunk(head, request, begun, chunk::OFFSET_DATA, size_of::<u64>() + length);
                head.put_u64(request.offset);
            } else {
                put_simple(head, request, begun, 0);
            }
            for piece in pieces {
                outbox.append(piece);
            }
        }
        Ok(Answer::Extents(extents)) => {
            put_chunk(head, request, begun, chunk::BLOCK_STATUS, size_of::<u32>() * (1 + 2 * extents.len()));
            head.put_u32(CONTEXT_ID);
            for extent in extents {
                head.put_u32(extent.length);
                head.put_u32(match (terms.block_status, extent.zero) {
                    (Some(Map::Changes), false) => dirty_bitmap::DIRTY,
                    (Some(Map::Allocation), true) => allocation::HOLE_AND_ZERO,
                    _ => 0,
                });
            }
        }
        Err(failure) if structured => {
            let message = failure.to_string();
            put_chunk(
                head,
                request,
                begun,
                chunk::ERROR,
                size_of::<u32>() + size_of::<u16>() + message.len(),
            );
            head.put_u32(failure.errno());
            head.put_u16(message.len().try_into().expect("messages are short"));
            head.put_slice(message.as_bytes());
        }
        Err(failure) => put_simple(head, request, begun, failure.errno()),
    }
}

fn put_simple(head: &mut BytesMut, request: &Header, begun: usize, errno: u32) {
    head.put_slice(&magic::SIMPLE_REPLY.to_be_bytes()[begun..]);
    head.put_u32(errno);
    head.put_u64(request.cookie);
}

fn put_chunk(head: &mut BytesMut, request: &Header, begun: usize, kind: u16, length: usize) {
    head.put_slice(&magic::STRUCTURED_REPLY.to_be_bytes()[begun..]);
    head.put_u16(chunk::FLAG_DONE);
    head.put_u16(kind);
    head.put_u64(request.cookie);
    head.put_u32(length.try_into().expect("payloads are bounded"));
}
