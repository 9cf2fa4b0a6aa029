//! One connection's protocol data units (PDUs): a greeting and then command capsules come in, and data and completions
//! go out.

use std::mem;

use bytes::{BufMut, Bytes};
use paddock_stream::{Outbox, Payload, take};

use crate::command::{COMMAND_BYTES, Command, field};
use crate::{MAX_DATA_BYTES, Status};

pub(crate) const GREETING: u8 = 0;
const GREETING_REPLY: u8 = 1;
const HOST_TERMINATES: u8 = 2;
const TARGET_TERMINATES: u8 = 3;
pub(crate) const CAPSULE: u8 = 4;
const COMPLETION: u8 = 5;
const DATA_FROM_HOST: u8 = 6;
const DATA_TO_HOST: u8 = 7;

const LAST_DATA_FLAG: u8 = 1 << 2;

/// Every PDU starts with its kind, its flags, the length of its header, the offset of its data, and its length.
const COMMON_BYTES: usize = 8;
pub(crate) const GREETING_BYTES: u8 = 128;
pub(crate) const CAPSULE_HEADER_BYTES: u8 = 72;
pub(crate) const REPLY_HEADER_BYTES: u8 = 24;
/// What the capsule of a Connect or an admin command may carry.
const MAX_ADMIN_DATA_BYTES: u32 = 8192;

#[derive(Debug)]
pub struct Transport {
    stage: Stage,
    header: [u8; GREETING_BYTES as usize],
    /// The host wants data to start at a multiple of this. `None` until it has sent its greeting.
    data_alignment: Option<u8>,
    queue: u16,
    entries: u16,
    /// The index of the next command in the host's submission queue.
    head: u16,
    pub(crate) outbox: Outbox,
}

/// A transport, for another process to go on with. A new field goes last, with a default.
#[derive(Debug, serde::Serialize, serde::Deserialize)]
pub struct SavedTransport {
    /// The start of the next PDU, as it arrived.
    undecoded: Bytes,
    unsent: Bytes,
    data_alignment: Option<u8>,
    queue: u16,
    entries: u16,
    head: u16,
}

#[derive(Debug)]
enum Stage {
    Header { filled: usize },
    Admission { data_bytes: u32 },
    Data(Payload),
    Terminated(Violation),
}

/// A breach of the protocol after which the stream cannot be followed. The host is told, and is then to be hung up on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("the field at byte {0} of an NVMe/TCP header is invalid")]
    HeaderField(u8),
    #[error("an NVMe/TCP message came out of sequence")]
    Sequence,
    #[error("an NVMe/TCP capsule carries too much data")]
    TooMuchData,
    #[error("the host speaks another version of NVMe/TCP")]
    Version,
    #[error("the host has terminated its NVMe/TCP connection for an error")]
    ReportedByHost,
}

pub(crate) enum Received {
    Capsule(Command, Bytes),
    NeedsInput,
    Deferred,
}

impl Transport {
    pub(crate) fn new() -> Self {
        Self {
            stage: Stage::Header { filled: 0 },
            header: [0; _],
            data_alignment: None,
            queue: 0,
            entries: 1,
            head: 0,
            outbox: Outbox::default(),
        }
    }

    /// `None` once the stream cannot be followed.
    pub(crate) fn save(&self) -> Option<SavedTransport> {
        let capsule = &self.header[..CAPSULE_HEADER_BYTES.into()];
        let undecoded = match &self.stage {
            Stage::Header { filled } => self.header[..*filled].to_vec(),
            Stage::Admission { .. } => capsule.to_vec(),
            Stage::Data(payload) if payload.is_intact() => [capsule, payload.so_far()].concat(),
            Stage::Data(_) | Stage::Terminated(_) => return None,
        };
        let &Self { data_alignment, queue, entries, head, .. } = self;
        let (undecoded, unsent) = (undecoded.into(), self.outbox.copy_unsent());
        Some(SavedTransport { undecoded, unsent, data_alignment, queue, entries, head })
    }

    /// Also returns the bytes to receive first.
    pub(crate) fn restore(saved: SavedTransport) -> (Self, Bytes) {
        let SavedTransport { undecoded, unsent, data_alignment, queue, entries, head } = saved;
        let mut transport = Self { data_alignment, queue, entries, head, ..Self::new() };
        transport.outbox.append(unsent);
        (transport, undecoded)
    }

    /// The bytes to send, as pieces for a vectored write.
    pub fn unsent(&self) -> impl Iterator<Item = &[u8]> {
        self.outbox.unsent()
    }

    /// Returns the admitted memory of the commands whose completions have now left.
    pub fn sent(&mut self, bytes: usize) -> usize {
        self.outbox.sent(bytes)
    }

    /// The data of the admitted command that is arriving, so that it can be received in place.
    pub fn payload(&mut self) -> Option<&mut Payload> {
        if let Stage::Data(payload) = &mut self.stage { Some(payload) } else { None }
    }

    /// The Connect command has taken the new queue's first entry.
    pub(crate) fn become_queue(&mut self, queue: u16, entries: u16) {
        (self.queue, self.entries, self.head) = (queue, entries, 1);
    }

    /// Consumes the front of `input`, up to the end of the next capsule. `admit` is shown each command and the length of
    /// its data, before that takes memory.
    pub(crate) fn receive(
        &mut self,
        input: &mut &[u8],
        mut admit: impl FnMut(&Command, u32) -> bool,
    ) -> Result<Received, Violation> {
        loop {
            let command = || Command(field::<COMMAND_BYTES>(&self.header, COMMON_BYTES));
            match &mut self.stage {
                Stage::Header { .. } if input.is_empty() => return Ok(Received::NeedsInput),
                &mut Stage::Header { filled } => {
                    self.stage = self.receive_header(filled, input).map_err(|it| self.terminate(it))?;
                }
                &mut Stage::Admission { data_bytes } => {
                    if !admit(&command(), data_bytes) {
                        return Ok(Received::Deferred);
                    }
                    self.stage = Stage::Data(Payload::new(data_bytes as usize));
                }
                Stage::Data(payload) => {
                    if !payload.fill(input) {
                        return Ok(Received::NeedsInput);
                    }
                    let capsule = Received::Capsule(command(), mem::take(payload).into_bytes());
                    self.stage = Stage::Header { filled: 0 };
                    self.head = (self.head + 1) % self.entries;
                    return Ok(capsule);
                }
                Stage::Terminated(violation) => return Err(*violation),
            }
        }
    }

    fn receive_header(&mut self, mut filled: usize, input: &mut &[u8]) -> Result<Stage, Violation> {
        let mut fill = |header: &mut [u8], length: usize| {
            let part = take(input, length.saturating_sub(filled));
            header[filled..][..part.len()].copy_from_slice(part);
            filled += part.len();
            filled >= length
        };
        if !fill(&mut self.header, COMMON_BYTES) {
            return Ok(Stage::Header { filled });
        }
        let (header_bytes, data_bytes) = self.check_common_header()?;
        if !fill(&mut self.header, header_bytes.into()) {
            return Ok(Stage::Header { filled });
        }
        if self.data_alignment.is_some() {
            return Ok(Stage::Admission { data_bytes });
        }
        self.answer_greeting()?;
        Ok(Stage::Header { filled: 0 })
    }

    /// Returns the lengths of the PDU's header and of its data.
    fn check_common_header(&self) -> Result<(u8, u32), Violation> {
        let [kind, flags, header_bytes, data_offset] = field(&self.header, 0);
        let (expected_bytes, max_data_bytes) = match (kind, self.data_alignment) {
            (GREETING, None) => (GREETING_BYTES, 0),
            (CAPSULE, Some(_)) if self.queue == 0 => (CAPSULE_HEADER_BYTES, MAX_ADMIN_DATA_BYTES),
            (CAPSULE, Some(_)) => (CAPSULE_HEADER_BYTES, MAX_DATA_BYTES),
            (GREETING | CAPSULE | DATA_FROM_HOST, _) => return Err(Violation::Sequence),
            (HOST_TERMINATES, _) => return Err(Violation::ReportedByHost),
            _ => return Err(Violation::HeaderField(0)),
        };
        let length = u32::from_le_bytes(field(&self.header, 4));
        match length.checked_sub(header_bytes.into()) {
            _ if flags != 0 => Err(Violation::HeaderField(1)),
            _ if header_bytes != expected_bytes => Err(Violation::HeaderField(2)),
            None => Err(Violation::HeaderField(4)),
            Some(1..) if kind == GREETING => Err(Violation::HeaderField(4)),
            Some(1..) if data_offset != header_bytes => Err(Violation::HeaderField(3)),
            Some(data_bytes) if data_bytes > max_data_bytes => Err(Violation::TooMuchData),
            Some(data_bytes) => Ok((header_bytes, data_bytes)),
        }
    }

    /// Declines digests, since the bytes never leave the host's memory.
    fn answer_greeting(&mut self) -> Result<(), Violation> {
        let [version_low, version_high, alignment] = field(&self.header, 8);
        if [version_low, version_high] != [0, 0] {
            return Err(Violation::Version);
        }
        if alignment > 31 {
            return Err(Violation::HeaderField(10));
        }
        self.data_alignment = Some((alignment + 1) * 4);
        let out = self.outbox.head();
        out.put_slice(&[GREETING_REPLY, 0, GREETING_BYTES, 0]);
        out.put_u32_le(GREETING_BYTES.into());
        out.put_u32_le(0);
        out.put_u32_le(MAX_DATA_BYTES);
        out.put_bytes(0, usize::from(GREETING_BYTES) - 16);
        Ok(())
    }

    /// Queues the connection's last PDU, which quotes the start of the header at fault.
    pub(crate) fn terminate(&mut self, violation: Violation) -> Violation {
        if let Stage::Terminated(first) = self.stage {
            return first;
        }
        self.stage = Stage::Terminated(violation);
        let (status, offset) = match violation {
            Violation::HeaderField(offset) => (1, offset),
            Violation::Sequence => (2, 0),
            Violation::TooMuchData => (5, 0),
            Violation::Version => (6, 8),
            Violation::ReportedByHost => return violation,
        };
        let out = self.outbox.head();
        out.put_slice(&[TARGET_TERMINATES, 0, REPLY_HEADER_BYTES, 0]);
        out.put_u32_le(u32::from(REPLY_HEADER_BYTES) + 8);
        out.put_u16_le(status);
        out.put_u32_le(offset.into());
        out.put_bytes(0, 10);
        out.put_slice(&self.header[..COMMON_BYTES]);
        violation
    }

    /// Queues all the data of a command, which is `length` bytes. Its completion must follow.
    pub(crate) fn send_data(&mut self, id: u16, length: u32, pieces: impl IntoIterator<Item = Bytes>) {
        let offset = REPLY_HEADER_BYTES.next_multiple_of(self.data_alignment.expect("a command has come"));
        let out = self.outbox.head();
        out.put_slice(&[DATA_TO_HOST, LAST_DATA_FLAG, REPLY_HEADER_BYTES, offset]);
        out.put_u32_le(u32::from(offset) + length);
        out.put_u64_le(id.into());
        out.put_u64_le(length.into());
        out.put_bytes(0, (offset - REPLY_HEADER_BYTES).into());
        for piece in pieces {
            self.outbox.append(piece);
        }
    }

    pub(crate) fn complete(&mut self, id: u16, status: Status, result: u64) {
        let out = self.outbox.head();
        out.put_slice(&[COMPLETION, 0, REPLY_HEADER_BYTES, 0]);
        out.put_u32_le(REPLY_HEADER_BYTES.into());
        out.put_u64_le(result);
        for number in [self.head, self.queue, id, status.0 << 1] {
            out.put_u16_le(number);
        }
    }
}
