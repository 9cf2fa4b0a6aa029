//! A controller's I/O queue: decodes reads, writes and zeroings, and encodes their completions in any order.
//!
//! No command takes memory until the caller has admitted it, so the caller decides how much a host can tie up.

use std::ops::Range;

use bytes::Bytes;
use paddock_types::{RequestCost, part_bytes};
use slab::Slab;
use smallvec::SmallVec;

use crate::command::{Command, field};
use crate::transport::Received;
use crate::{
    ALL_NAMESPACES, MAX_ZERO_BYTES, NAMESPACE_ID, Namespace, SECTOR_BYTES, SavedTransport, Status, Transport,
    Violation,
};

const FLUSH: u8 = 0;
const WRITE: u8 = 1;
const READ: u8 = 2;
const WRITE_ZEROES: u8 = 8;
const DATASET_MANAGEMENT: u8 = 9;

const DEALLOCATE: u32 = 1 << 2;
const RANGE_BYTES: u32 = 16;

/// Pass what arrives to [`decode`](Self::decode), carry out each [`Request`], report its result to
/// [`complete`](Self::complete), and send what the transport has.
#[derive(Debug)]
pub struct IoQueue {
    pub transport: Transport,
    pub namespace: Option<Namespace>,
    /// How the latest command is to be served, and the memory with which it was admitted.
    admitted: (Plan, usize),
    in_flight: Slab<InFlight>,
}

/// What the disk is asked to do. The range is not empty and lies inside the namespace. A request may be completed only
/// once it is durable.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    Read { offset: u64, length: u32 },
    Write { offset: u64, data: Bytes },
    Zero { offset: u64, length: u32 },
}

#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    /// A request, and the tag that names it until it is completed.
    Request(usize, Request),
    /// The input is used up.
    NeedsInput,
    /// The next command was not admitted. Keep the rest of the input, and try again later.
    Deferred,
}

#[derive(Clone, Copy, Debug)]
enum Plan {
    Read {
        offset: u64,
        length: u32,
    },
    Write {
        offset: u64,
    },
    Zero {
        offset: u64,
        length: u32,
    },
    /// The ranges are at the start of the command's data. Linux pads that to a page.
    Deallocate {
        list_bytes: usize,
    },
    Answer(Status),
}

#[derive(Debug)]
struct InFlight {
    id: u16,
    read_bytes: u32,
    memory_bytes: usize,
    /// What has yet to be handed out of a deallocation.
    to_zero: Vec<Range<u64>>,
}

impl IoQueue {
    pub(crate) fn new(transport: Transport, namespace: Option<Namespace>) -> Self {
        Self { transport, namespace, admitted: (Plan::Answer(Status::SUCCESS), 0), in_flight: Slab::new() }
    }

    /// `None` while a request is not completed.
    pub fn save(&self) -> Option<SavedTransport> {
        self.transport.save().filter(|_| self.in_flight.is_empty())
    }

    /// The queue has no namespace yet. Also returns the bytes to [`decode`](Self::decode) first.
    pub fn restore(saved: SavedTransport) -> (Self, Bytes) {
        let (transport, undecoded) = Transport::restore(saved);
        (Self::new(transport, None), undecoded)
    }

    /// Consumes the front of `input`, up to the next request. Commands that need no disk are answered on the way.
    pub fn decode(
        &mut self,
        input: &mut &[u8],
        mut admit: impl FnMut(RequestCost) -> bool,
    ) -> Result<Step, Violation> {
        loop {
            let received = self.transport.receive(input, |command, data_bytes| {
                let plan = Plan::of(command, data_bytes, self.namespace).unwrap_or_else(Plan::Answer);
                let cost = plan.cost(data_bytes);
                self.admitted = (plan, cost.memory_bytes);
                admit(cost)
            })?;
            match received {
                Received::Capsule(command, data) => {
                    if let Some(step) = self.start(command.id(), data) {
                        return Ok(step);
                    }
                }
                Received::NeedsInput => return Ok(Step::NeedsInput),
                Received::Deferred => return Ok(Step::Deferred),
            }
        }
    }

    /// Takes a request's result, which for a read is its data. Queues the completion, unless the command needs another
    /// request first: that is returned, under the same tag.
    #[must_use]
    pub fn complete(&mut self, tag: usize, result: Result<SmallVec<[Bytes; 1]>, Status>) -> Option<Request> {
        let status = match result {
            Ok(data) => {
                let command = &mut self.in_flight[tag];
                if command.read_bytes > 0 {
                    self.transport.send_data(command.id, command.read_bytes, data);
                } else if let Some(next) = command.next_zeroing() {
                    return Some(next);
                }
                Status::SUCCESS
            }
            Err(status) => status,
        };
        let command = self.in_flight.remove(tag);
        self.answer(&command, status);
        None
    }

    fn start(&mut self, id: u16, data: Bytes) -> Option<Step> {
        let (plan, memory_bytes) = self.admitted;
        let mut command = InFlight { id, read_bytes: 0, memory_bytes, to_zero: Vec::new() };
        let request = match plan {
            Plan::Read { offset, length } => {
                command.read_bytes = length;
                Ok(Request::Read { offset, length })
            }
            Plan::Write { offset } => Ok(Request::Write { offset, data }),
            Plan::Zero { offset, length } => Ok(Request::Zero { offset, length }),
            Plan::Deallocate { list_bytes } => self.ranges_in(&data[..list_bytes]).and_then(|ranges| {
                command.to_zero = ranges;
                command.next_zeroing().ok_or(Status::SUCCESS)
            }),
            Plan::Answer(status) => Err(status),
        };
        match request {
            Ok(request) => Some(Step::Request(self.in_flight.insert(command), request)),
            Err(status) => {
                self.answer(&command, status);
                None
            }
        }
    }

    /// Checks all the ranges before any is touched.
    fn ranges_in(&self, data: &[u8]) -> Result<Vec<Range<u64>>, Status> {
        let namespace = self.namespace.ok_or(Status::DENIED)?;
        let decode = |range: &[u8]| {
            let length = u64::from(u32::from_le_bytes(field(range, 4))) * u64::from(SECTOR_BYTES);
            locate(u64::from_le_bytes(field(range, 8)), length, namespace)
                .map(|offset| offset..offset + length)
        };
        data.chunks(RANGE_BYTES as usize).map(decode).collect()
    }

    fn answer(&mut self, command: &InFlight, status: Status) {
        self.transport.complete(command.id, status, 0);
        self.transport.outbox.hold(command.memory_bytes);
    }
}

impl Plan {
    fn of(command: &Command, data_bytes: u32, namespace: Option<Namespace>) -> Result<Self, Status> {
        let (opcode, namespace) = (command.opcode(), namespace.ok_or(Status::DENIED)?);
        let length = (u32::from(u16::from_le_bytes(command.field(48))) + 1) * SECTOR_BYTES;
        let offset = locate(command.qword(10), length.into(), namespace);
        match opcode {
            _ if command.is_fused() => Err(Status::INVALID_FIELD),
            FLUSH if matches!(command.namespace(), NAMESPACE_ID | ALL_NAMESPACES) => {
                Ok(Self::Answer(Status::SUCCESS))
            }
            FLUSH | READ | WRITE | WRITE_ZEROES | DATASET_MANAGEMENT
                if command.namespace() != NAMESPACE_ID =>
            {
                Err(Status::INVALID_NAMESPACE)
            }
            WRITE | WRITE_ZEROES | DATASET_MANAGEMENT if namespace.read_only => Err(Status::WRITE_PROTECTED),
            READ => {
                command.check_expects(length)?;
                Ok(Self::Read { offset: offset?, length })
            }
            WRITE => {
                command.check_carries(length, data_bytes as usize)?;
                Ok(Self::Write { offset: offset? })
            }
            WRITE_ZEROES => Ok(Self::Zero { offset: offset?, length }),
            DATASET_MANAGEMENT => {
                let [last_range] = command.field(40);
                let list_bytes = (u32::from(last_range) + 1) * RANGE_BYTES;
                command.check_carries(list_bytes.max(data_bytes), data_bytes as usize)?;
                // Any other attribute is only a hint.
                Ok(if command.dword(11) & DEALLOCATE == 0 {
                    Self::Answer(Status::SUCCESS)
                } else {
                    Self::Deallocate { list_bytes: list_bytes as usize }
                })
            }
            _ => Err(Status::INVALID_OPCODE),
        }
    }

    /// Any command may bring data, even one that has no use for it.
    fn cost(self, data_bytes: u32) -> RequestCost {
        let cost = match self {
            Self::Read { length, .. } => RequestCost::of_data(length),
            Self::Write { .. } => RequestCost::of_data(0),
            Self::Zero { length, .. } => RequestCost::of_range(length),
            Self::Deallocate { .. } => RequestCost::of_range(MAX_ZERO_BYTES),
            Self::Answer(_) => RequestCost::NO_IO,
        };
        RequestCost { memory_bytes: cost.memory_bytes + data_bytes as usize, ..cost }
    }
}

impl InFlight {
    fn next_zeroing(&mut self) -> Option<Request> {
        while self.to_zero.pop_if(|range| range.start == range.end).is_some() {}
        let range = self.to_zero.last_mut()?;
        let offset = range.start;
        let length = part_bytes(range.clone(), MAX_ZERO_BYTES);
        range.start += u64::from(length);
        Some(Request::Zero { offset, length })
    }
}

/// The offset of a sector, if `length` bytes from there lie inside the namespace.
fn locate(sector: u64, length: u64, namespace: Namespace) -> Result<u64, Status> {
    let fits = |offset: &u64| offset.checked_add(length).is_some_and(|end| end <= namespace.size);
    sector.checked_mul(SECTOR_BYTES.into()).filter(fits).ok_or(Status::OUT_OF_RANGE)
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;

    #[test]
    fn a_long_deallocation_is_cut_only_between_blocks() {
        let to_zero = Vec::from_iter(iter::once(512..40 << 20));
        let mut command = InFlight { id: 0, read_bytes: 0, memory_bytes: 0, to_zero };
        let expected = [(512, (32 << 20) - 512), (32 << 20, 8 << 20)];
        assert_eq!(
            Vec::from_iter(iter::from_fn(|| command.next_zeroing())),
            expected.map(|(offset, length)| Request::Zero { offset, length })
        );
    }
}
