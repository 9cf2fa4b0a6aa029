//! Requests: their headers, which of them are valid, and what each costs.

use bytes::{Buf, BufMut, Bytes};
use paddock_types::RequestCost;

use crate::numbers::{cmd, cmd_flag, magic};
use crate::{Failure, MAX_PAYLOAD_BYTES, Terms, Violation};

pub(crate) const HEADER_BYTES: usize = 28;
/// Zeroing with the `NO_HOLE` flag must allocate, so zeroes are written as data, in parts of this size.
pub(crate) const ZEROES_PART_BYTES: u32 = 4 << 20;
/// The protocol lets a block status cover less than was asked. A client that wants only one extent (`REQ_ONE`) asks
/// about the whole rest of the disk again and again, so looking far ahead for it would take quadratic time.
const ONE_EXTENT_HORIZON_BYTES: u32 = 32 << 20;
const STATUS_HORIZON_BYTES: u32 = 256 << 20;

/// What a disk is asked to do. The range is not empty and lies inside the export.
///
/// There is no flush, and no FUA: a command may be completed only once it is durable.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    Read {
        offset: u64,
        length: u32,
    },
    Write {
        offset: u64,
        data: Bytes,
    },
    Zero {
        offset: u64,
        length: u32,
    },
    /// The answer should end once `horizon` bytes have been looked at. Those that are known to be holes do not count.
    Status {
        offset: u64,
        length: u32,
        horizon: u32,
    },
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Header {
    flags: u16,
    kind: u16,
    pub(crate) cookie: u64,
    pub(crate) offset: u64,
    pub(crate) length: u32,
}

/// How a request is to be served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Plan {
    Read,
    Write,
    Zero,
    /// Zeroing that must not leave a hole.
    WriteZeroes,
    Status {
        horizon: u32,
        one_extent: bool,
    },
    Flush,
    Fail(Failure),
}

impl Header {
    /// `None` for `NBD_CMD_DISC`, with which the client ends the connection.
    pub(crate) fn decode(bytes: &[u8; HEADER_BYTES]) -> Result<Option<Self>, Violation> {
        let mut bytes = &bytes[..];
        if bytes.get_u32() != magic::REQUEST {
            return Err(Violation::Magic);
        }
        let header = Self {
            flags: bytes.get_u16(),
            kind: bytes.get_u16(),
            cookie: bytes.get_u64(),
            offset: bytes.get_u64(),
            length: bytes.get_u32(),
        };
        Ok((header.kind != cmd::DISC).then_some(header))
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        bytes.put_u32(magic::REQUEST);
        bytes.put_u16(self.flags);
        bytes.put_u16(self.kind);
        bytes.put_u64(self.cookie);
        bytes.put_u64(self.offset);
        bytes.put_u32(self.length);
        bytes
    }

    /// How many bytes follow the header, whether or not the request is valid.
    pub(crate) fn payload_bytes(&self) -> usize {
        if self.kind == cmd::WRITE { self.length as usize } else { 0 }
    }

    pub(crate) fn plan(&self, terms: Terms) -> Plan {
        self.interpret(terms).and_then(|plan| self.check_range(plan, terms)).unwrap_or_else(Plan::Fail)
    }

    pub(crate) fn cost(&self, plan: Plan) -> RequestCost {
        match plan {
            Plan::Read | Plan::Write => RequestCost::of_data(self.length),
            Plan::WriteZeroes => RequestCost::of_data(self.length.min(ZEROES_PART_BYTES)),
            Plan::Zero => RequestCost::of_range(self.length),
            Plan::Status { horizon, .. } => RequestCost::of_range(horizon),
            Plan::Flush | Plan::Fail(_) => RequestCost::NO_IO,
        }
    }

    fn interpret(&self, terms: Terms) -> Result<Plan, Failure> {
        use cmd_flag::*;
        let (plan, known_flags) = match self.kind {
            cmd::READ => (Plan::Read, if terms.structured_replies { DF } else { 0 }),
            cmd::WRITE => (Plan::Write, 0),
            cmd::FLUSH => (Plan::Flush, 0),
            cmd::TRIM => (Plan::Zero, 0),
            cmd::WRITE_ZEROES if self.has(NO_HOLE) => (Plan::WriteZeroes, NO_HOLE | FAST_ZERO),
            cmd::WRITE_ZEROES => (Plan::Zero, FAST_ZERO),
            cmd::BLOCK_STATUS if terms.block_status.is_some() => {
                let one_extent = self.has(REQ_ONE);
                let horizon = if one_extent { ONE_EXTENT_HORIZON_BYTES } else { STATUS_HORIZON_BYTES };
                (Plan::Status { horizon: self.length.min(horizon), one_extent }, REQ_ONE)
            }
            _ => return Err(Failure::UnknownCommand),
        };
        if self.has(!(known_flags | FUA)) { Err(Failure::UnknownFlag) } else { Ok(plan) }
    }

    fn check_range(&self, plan: Plan, terms: Terms) -> Result<Plan, Failure> {
        let stores = matches!(self.kind, cmd::WRITE | cmd::WRITE_ZEROES);
        let past_end = self.offset.checked_add(self.length.into()).is_none_or(|end| end > terms.export.size);
        match plan {
            Plan::Flush => Ok(plan),
            Plan::Write | Plan::Zero | Plan::WriteZeroes if terms.export.read_only => Err(Failure::ReadOnly),
            _ if past_end && stores => Err(Failure::WritePastEnd),
            _ if past_end => Err(Failure::PastEnd),
            _ if self.length == 0 => Err(Failure::BadLength),
            Plan::Read | Plan::Write if self.length > MAX_PAYLOAD_BYTES => Err(Failure::BadLength),
            Plan::WriteZeroes if self.has(cmd_flag::FAST_ZERO) => Err(Failure::NotFast),
            _ => Ok(plan),
        }
    }

    fn has(&self, flags: u16) -> bool {
        self.flags & flags != 0
    }
}
