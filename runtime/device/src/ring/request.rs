//! One operation in the ring, with the memory that the kernel borrows for it.

use std::io::{self, IoSlice};
use std::mem;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use io_uring::types::{Fd, FsyncFlags};
use io_uring::{opcode, squeue};
use paddock_store_api::{Action, Io, IoId, Outcome};
use rustix::io::Errno;
use smallvec::SmallVec;

use super::arena::{Arena, Lease};
use crate::StoreFile;
use crate::direct::{self, ALIGNMENT, AlignedBuffer};
use crate::file::{failed_read, write_flags};

/// The most pieces that the kernel takes in one write.
const MAX_PIECES: usize = 1024;

/// An encrypted store must copy what is only lent to it, and decrypts a buffer of its own in place.
const MAX_LENT_READ_BYTES: usize = 16 << 10;

pub(super) struct Request {
    pub(super) id: IoId,
    work: Work,
}

/// What is left to do. A short read or write goes on where it has ended.
enum Work {
    /// A read or write in the arena's memory. If it ends early, it begins anew as one of the others.
    Lent(Action, Lease),
    Read {
        offset: u64,
        length: usize,
        buffer: AlignedBuffer,
    },
    Write {
        offset: u64,
        is_durable: bool,
        pieces: SmallVec<[Bytes; 1]>,
        vectors: Vec<Vector>,
    },
    Sync,
}

/// The kernel's `iovec`.
#[repr(C)]
struct Vector {
    address: usize,
    length: usize,
}

const _: () = assert!(size_of::<Vector>() == size_of::<IoSlice>());

impl Work {
    fn new(action: Action) -> Self {
        match action {
            Action::Read { offset, length } => {
                Self::Read { offset, length, buffer: AlignedBuffer::with_capacity(length) }
            }
            Action::Write { offset, parts, is_durable } => {
                Self::Write { offset, is_durable, pieces: direct::aligned(&parts), vectors: Vec::new() }
            }
            Action::Sync => Self::Sync,
            Action::Grow { .. } | Action::Discard { .. } => unreachable!("a thread does these"),
        }
    }
}

/// Memory for a read, or with a write's data.
fn lease_for(action: &Action, arena: &Arc<Arena>) -> Option<Lease> {
    match action {
        Action::Read { length, .. } if *length <= MAX_LENT_READ_BYTES => arena.lend(*length),
        Action::Write { parts, .. } if matches!(&parts[..], [part] if direct::is_aligned(part)) => None,
        Action::Write { parts, .. } if !parts.iter().any(direct::needs_no_copy) => {
            let mut lease = arena.lend(parts.iter().map(Bytes::len).sum())?;
            let mut rest = &mut lease[..];
            parts.iter().for_each(|part| rest.put_slice(part));
            Some(lease)
        }
        _ => None,
    }
}

impl Request {
    pub(super) fn new(Io { id, action }: Io, arena: &Arc<Arena>) -> Self {
        let work = match lease_for(&action, arena) {
            Some(lease) => Work::Lent(action, lease),
            None => Work::new(action),
        };
        Self { id, work }
    }

    /// The entry points only to the heap, so the request may move while the kernel has it.
    pub(super) fn entry(&mut self, fd: Fd) -> squeue::Entry {
        let small =
            |count: usize| u32::try_from(count).expect("the store's operations are a few MiB at most");
        let flags = |is_durable| write_flags(is_durable).bits().cast_signed();
        let write = |offset, is_durable, bytes: &[u8]| {
            opcode::Write::new(fd, bytes.as_ptr(), small(bytes.len()))
                .offset(offset)
                .rw_flags(flags(is_durable))
                .build()
        };
        match &mut self.work {
            Work::Lent(Action::Read { offset, .. }, lease) if lease.is_registered() => {
                opcode::ReadFixed::new(fd, lease.as_mut_ptr(), small(lease.len()), 0).offset(*offset).build()
            }
            Work::Lent(Action::Write { offset, is_durable, .. }, lease) if lease.is_registered() => {
                let write = opcode::WriteFixed::new(fd, lease.as_ptr(), small(lease.len()), 0);
                write.offset(*offset).rw_flags(flags(*is_durable)).build()
            }
            Work::Lent(Action::Read { offset, .. }, lease) => {
                opcode::Read::new(fd, lease.as_mut_ptr(), small(lease.len())).offset(*offset).build()
            }
            Work::Lent(Action::Write { offset, is_durable, .. }, lease) => write(*offset, *is_durable, lease),
            Work::Lent(..) => unreachable!("nothing else needs memory"),
            Work::Read { offset, length, buffer } => {
                let done = buffer.len();
                opcode::Read::new(fd, buffer.end(), small(*length - done))
                    .offset(*offset + done as u64)
                    .build()
            }
            Work::Write { offset, is_durable, pieces, vectors } => {
                if let [piece] = &pieces[..] {
                    return write(*offset, *is_durable, piece);
                }
                let vector =
                    |it: &Bytes| Vector { address: it.as_ptr().expose_provenance(), length: it.len() };
                *vectors = pieces.iter().take(MAX_PIECES).map(vector).collect();
                opcode::Writev::new(fd, vectors.as_ptr().cast(), small(vectors.len()))
                    .offset(*offset)
                    .rw_flags(flags(*is_durable))
                    .build()
            }
            Work::Sync => opcode::Fsync::new(fd).flags(FsyncFlags::DATASYNC).build(),
        }
    }

    /// Takes the kernel's answer to the last entry. None means that the request must go in again.
    pub(super) fn advance(
        &mut self,
        result: Result<usize, Errno>,
        file: &StoreFile,
    ) -> io::Result<Option<Outcome>> {
        match (&mut self.work, result) {
            (_, Err(Errno::INTR | Errno::AGAIN)) => Ok(None),
            (Work::Read { .. } | Work::Lent(Action::Read { .. }, _), Err(errno)) => {
                failed_read(errno).map(Some)
            }
            (Work::Write { .. } | Work::Lent(..), Err(errno)) => Err(file.failed_write(errno.into())),
            (Work::Sync, Err(errno)) => Err(errno.into()),
            (Work::Lent(..), Ok(count)) => {
                let Work::Lent(action, lease) = mem::replace(&mut self.work, Work::Sync) else {
                    unreachable!()
                };
                Ok(match action {
                    _ if count < lease.len() => {
                        self.work = Work::new(action);
                        None
                    }
                    Action::Read { .. } => Some(Outcome::Read(Bytes::from_owner(lease))),
                    _ => Some(Outcome::Done),
                })
            }
            (Work::Read { length, buffer, .. }, Ok(count)) => {
                #[expect(unsafe_code, reason = "the kernel has written to the buffer")]
                // SAFETY: the entry had the kernel read to the buffer's end, and it has read this much.
                unsafe {
                    buffer.extend_over(count);
                }
                let done = buffer.len();
                if done < *length && count > 0 && count.is_multiple_of(ALIGNMENT) {
                    return Ok(None);
                }
                file.finish_read(mem::take(buffer).padded(*length), done).map(Some)
            }
            (Work::Write { .. }, Ok(0)) => Err(io::ErrorKind::WriteZero.into()),
            (Work::Write { offset, pieces, .. }, Ok(mut count)) => {
                *offset += count as u64;
                pieces.retain(|piece| {
                    let written = count.min(piece.len());
                    piece.advance(written);
                    count -= written;
                    !piece.is_empty()
                });
                Ok(pieces.is_empty().then_some(Outcome::Done))
            }
            (Work::Sync, Ok(_)) => Ok(Some(Outcome::Done)),
        }
    }
}
