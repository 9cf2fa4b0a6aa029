//! One virtio-blk request, read from a guest's memory and answered there.
//!
//! The guest can change that memory at any time. So each byte is read only once, and a value that was checked is
//! never fetched again.

use paddock_gateway::{Data, Export, Io, IoError, Outcome};
use paddock_types::{RequestCost, part_bytes};
use virtio_bindings::virtio_blk::*;

use crate::chain::Chain;
use crate::dirty_log::DirtyLog;
use crate::{Access, QueueError};

pub const SECTOR_BYTES: u64 = 512;
/// The most that one request may discard or zero: 1 GiB.
pub const MAX_ZERO_SECTORS: u32 = 1 << 21;
/// A larger read or write is done in parts of at most this size, one after another, because the worker serves
/// nobody else while it copies.
pub const PART_BYTES: u32 = 2 << 20;
/// With its status, an answer's length must fit in 32 bits. The device announces a far lower limit, but UEFI firmware
/// ignores that, and reads a whole boot file at once.
const MAX_DATA_BYTES: u64 = u32::MAX as u64 - 1;
/// The size of a request's header: a type, a priority and a sector.
const HEADER_BYTES: u64 = 16;
/// The size of the range of a discard or a zeroing: a sector, a count of sectors and flags.
const RANGE_BYTES: u64 = 16;
/// Each descriptor is charged as this much data, since following one takes about as long as copying so much.
const DESCRIPTOR_BYTES: usize = 256;

pub struct Request {
    chain: Chain,
    op: BlkOp,
    /// How much of a request that is done in parts has been done.
    done_bytes: u32,
}

/// What a request asks for.
#[derive(Clone, Copy, Debug)]
enum BlkOp {
    Read {
        offset: u64,
        length: u32,
    },
    Write {
        offset: u64,
        length: u32,
    },
    Zero {
        offset: u64,
        length: u32,
    },
    /// A zeroing that must keep its space, and so is written as data.
    WriteZeroes {
        offset: u64,
        length: u32,
    },
    /// The device's serial number.
    Serial,
    /// The request needs no I/O, and is answered with this status.
    Status(u32),
}

/// What a request needs next.
pub(crate) enum Progress {
    /// Submit this, and pass its result to [`Request::proceed`].
    Submit(Io),
    /// The answer is in the guest's memory, and is this many bytes long.
    Answered(u32),
}

impl Request {
    pub(crate) fn new(chain: Chain, export: Export) -> Result<Self, QueueError> {
        Ok(Self { op: BlkOp::of(&chain, export)?, chain, done_bytes: 0 })
    }

    pub(crate) fn head(&self) -> u16 {
        self.chain.head
    }

    pub fn cost(&self) -> RequestCost {
        let mut cost = match self.op {
            BlkOp::Read { length, .. } | BlkOp::Write { length, .. } | BlkOp::WriteZeroes { length, .. } => {
                RequestCost::of_data(length.min(PART_BYTES))
            }
            BlkOp::Zero { length, .. } => RequestCost::of_range(length),
            BlkOp::Serial | BlkOp::Status(_) => RequestCost::NO_IO,
        };
        cost.memory_bytes += self.chain.descriptors() * DESCRIPTOR_BYTES;
        cost
    }

    /// `None` if the request needs no I/O.
    pub fn access(&self) -> Option<Access> {
        let (offset, length, writes) = match self.op {
            BlkOp::Read { offset, length } => (offset, length, false),
            BlkOp::Write { offset, length }
            | BlkOp::Zero { offset, length }
            | BlkOp::WriteZeroes { offset, length } => (offset, length, true),
            BlkOp::Serial | BlkOp::Status(_) => return None,
        };
        Some(Access { bytes: offset..offset + u64::from(length), writes })
    }

    /// `name` is the disk's, from which the guest gets its serial number.
    pub(crate) fn begin(&self, name: &str, log: &DirtyLog) -> Result<Progress, QueueError> {
        match self.op {
            BlkOp::Read { offset, length }
            | BlkOp::Write { offset, length }
            | BlkOp::WriteZeroes { offset, length } => self.part(offset, length, log),
            BlkOp::Zero { offset, length } => Ok(Progress::Submit(Io::Zero { offset, length })),
            BlkOp::Serial => {
                self.put(0, &[serial_of(name)], log)?;
                self.answer(VIRTIO_BLK_S_OK, VIRTIO_BLK_ID_BYTES, log)
            }
            BlkOp::Status(status) => self.answer(status, 0, log),
        }
    }

    pub(crate) fn proceed(
        &mut self,
        result: Result<Outcome, IoError>,
        log: &DirtyLog,
    ) -> Result<Progress, QueueError> {
        let Ok(outcome) = result else { return self.answer(VIRTIO_BLK_S_IOERR, 0, log) };
        if let Outcome::Data(pieces) = outcome {
            self.put_piece(0, &pieces, log)?;
        }
        let (BlkOp::Read { offset, length }
        | BlkOp::Write { offset, length }
        | BlkOp::WriteZeroes { offset, length }) = self.op
        else {
            return self.answer(VIRTIO_BLK_S_OK, 0, log);
        };
        self.done_bytes += self.next_range(offset, length).1;
        self.part(offset, length, log)
    }

    /// `at` counts from the start of the part that is under way.
    pub(crate) fn put_piece(&self, at: u32, data: &Data, log: &DirtyLog) -> Result<(), QueueError> {
        self.put(u64::from(self.done_bytes) + u64::from(at), data, log)
    }

    /// The offset and the length of the first part of this range that is not done.
    fn next_range(&self, offset: u64, length: u32) -> (u64, u32) {
        let start = offset + u64::from(self.done_bytes);
        (start, part_bytes(start..offset + u64::from(length), PART_BYTES))
    }

    /// The next part of a read or a write of this range, or its answer if none is left.
    fn part(&self, offset: u64, length: u32, log: &DirtyLog) -> Result<Progress, QueueError> {
        let is_read = matches!(self.op, BlkOp::Read { .. });
        if self.done_bytes == length {
            return self.answer(VIRTIO_BLK_S_OK, if is_read { length } else { 0 }, log);
        }
        let (offset, length) = self.next_range(offset, length);
        if is_read {
            return Ok(Progress::Submit(Io::Read { offset, length }));
        }
        let data = match self.op {
            BlkOp::Write { .. } => {
                self.chain.readable.to_vec(HEADER_BYTES + u64::from(self.done_bytes), length as usize)?
            }
            _ => vec![0; length as usize],
        };
        Ok(Progress::Submit(Io::Write { offset, data: data.into() }))
    }

    /// The status goes into the last writable byte, after `data_bytes` of data have been written.
    fn answer(&self, status: u32, data_bytes: u32, log: &DirtyLog) -> Result<Progress, QueueError> {
        self.put(self.chain.writable.bytes() - 1, &[&status.to_le_bytes()[..1]], log)?;
        Ok(Progress::Answered(data_bytes + 1))
    }

    /// Writes part of the answer, and marks only the written pages as dirty. Marking all the writable buffers would
    /// take unbounded time, since a guest can offer gigabytes for an answer of one byte.
    fn put<P: AsRef<[u8]>>(&self, offset: u64, pieces: &[P], log: &DirtyLog) -> Result<(), QueueError> {
        let bytes = self.chain.writable.write(offset, pieces)?;
        log.mark(self.chain.writable.ranges(offset, bytes));
        Ok(())
    }
}

impl BlkOp {
    /// Parses a request. An invalid one gets an error status; only a chain too short for any answer is an error.
    fn of(chain: &Chain, export: Export) -> Result<Self, QueueError> {
        let writable_bytes = chain.writable.bytes().checked_sub(1).ok_or(QueueError::ShortRequest)?;
        let [[kind, _priority], sector] = read_words(chain, 0)?;
        let sent_bytes = chain.readable.bytes() - HEADER_BYTES;
        let checked_range = |sector: [[u8; 4]; 2], bytes: u64, limit: u64| {
            let sector = u64::from_le_bytes(sector.as_flattened().try_into().expect("two words"));
            let offset = sector.checked_mul(SECTOR_BYTES)?;
            let fits = (1..=limit).contains(&bytes) && offset.checked_add(bytes)? <= export.size;
            Some((offset, u32::try_from(bytes).ok().filter(|_| fits)?))
        };
        let data = |bytes: u64| checked_range(sector, bytes, MAX_DATA_BYTES);
        let kind = u32::from_le_bytes(kind);
        let op = match kind {
            VIRTIO_BLK_T_IN => data(writable_bytes).map(|(offset, length)| Self::Read { offset, length }),
            // The core would refuse these too, but only after the data had been copied.
            VIRTIO_BLK_T_OUT | VIRTIO_BLK_T_DISCARD | VIRTIO_BLK_T_WRITE_ZEROES if export.read_only => None,
            VIRTIO_BLK_T_OUT => data(sent_bytes).map(|(offset, length)| Self::Write { offset, length }),
            VIRTIO_BLK_T_DISCARD | VIRTIO_BLK_T_WRITE_ZEROES if sent_bytes == RANGE_BYTES => {
                let [sector, [sectors, flags]] = read_words(chain, HEADER_BYTES)?;
                let bytes = u64::from(u32::from_le_bytes(sectors)) * SECTOR_BYTES;
                let range = checked_range(sector, bytes, u64::from(MAX_ZERO_SECTORS) * SECTOR_BYTES);
                match (kind, u32::from_le_bytes(flags)) {
                    (VIRTIO_BLK_T_DISCARD, 0)
                    | (VIRTIO_BLK_T_WRITE_ZEROES, VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP) => {
                        range.map(|(offset, length)| Self::Zero { offset, length })
                    }
                    (VIRTIO_BLK_T_WRITE_ZEROES, 0) => {
                        range.map(|(offset, length)| Self::WriteZeroes { offset, length })
                    }
                    _ => Some(Self::Status(VIRTIO_BLK_S_UNSUPP)),
                }
            }
            VIRTIO_BLK_T_DISCARD | VIRTIO_BLK_T_WRITE_ZEROES => None,
            // Every write is durable when it is answered, so there is nothing to flush.
            VIRTIO_BLK_T_FLUSH => Some(Self::Status(VIRTIO_BLK_S_OK)),
            VIRTIO_BLK_T_GET_ID => (writable_bytes >= VIRTIO_BLK_ID_BYTES.into()).then_some(Self::Serial),
            _ => Some(Self::Status(VIRTIO_BLK_S_UNSUPP)),
        };
        Ok(op.unwrap_or(Self::Status(VIRTIO_BLK_S_IOERR)))
    }
}

fn serial_of(name: &str) -> Vec<u8> {
    let mut serial = paddock_types::serial_number(name).into_bytes();
    serial.resize(VIRTIO_BLK_ID_BYTES as usize, 0);
    serial
}

/// Sixteen bytes of what the guest sends, as two pairs of words.
fn read_words(chain: &Chain, offset: u64) -> Result<[[[u8; 4]; 2]; 2], QueueError> {
    let mut words = [[[0; 4]; 2]; 2];
    chain.readable.read(offset, words.as_flattened_mut().as_flattened_mut())?;
    Ok(words)
}
