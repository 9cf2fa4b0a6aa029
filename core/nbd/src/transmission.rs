//! NBD's transmission phase: decodes requests, and encodes their replies in the order of their completion.
//!
//! No request takes memory until the caller has admitted it, so the caller decides how much a client can tie up.

use std::mem;
use std::sync::LazyLock;

use bytes::{BufMut, Bytes};
use paddock_stream::{Outbox, Payload, take};
use paddock_types::{RequestCost, part_bytes};
use slab::Slab;

use crate::request::{HEADER_BYTES, Header, Plan, ZEROES_PART_BYTES};
use crate::{Answer, Command, Failure, Terms, Violation, reply};

static ZEROES: LazyLock<Bytes> = LazyLock::new(|| vec![0; ZEROES_PART_BYTES as usize].into());

/// One connection, after its handshake.
///
/// Pass what arrives to [`decode`](Self::decode), carry out each [`Command`], report its result to
/// [`complete`](Self::complete), and send [`unsent`](Self::unsent).
#[derive(Debug)]
pub struct Transmission {
    terms: Terms,
    stage: Stage,
    in_flight: Slab<Request>,
    outbox: Outbox,
    /// How many bytes of the next reply are in the outbox, or have left it.
    begun_bytes: usize,
}

/// A transmission without commands, for another process to go on with. A new field goes last, with a default.
#[derive(Debug, serde::Serialize, serde::Deserialize)]
pub struct SavedTransmission {
    terms: Terms,
    /// The start of the next request, as it arrived.
    undecoded: Bytes,
    unsent: Bytes,
    begun_bytes: usize,
}

/// Names a command until it is completed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tag(pub usize);

#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    Command(Tag, Command),
    /// The input is used up.
    NeedsInput,
    /// The next request was not admitted. Keep the rest of the input, and try again later.
    Deferred,
    /// The client has sent `NBD_CMD_DISC`. Hang up once the transmission is idle.
    Disconnect,
}

#[derive(Debug)]
enum Stage {
    Header {
        bytes: [u8; HEADER_BYTES],
        filled: usize,
    },
    /// The header is complete, and the request waits to be admitted.
    Admission(Request),
    Payload {
        request: Request,
        payload: Payload,
    },
    /// Discards the payload of an invalid write. Requests that have no payload pass through this stage too.
    Skip {
        request: Request,
        missing: usize,
    },
    Ended,
}

#[derive(Clone, Copy, Debug)]
struct Request {
    header: Header,
    plan: Plan,
    /// For [`Plan::WriteZeroes`], how much of the range has been handed out as commands.
    zeroed_bytes: u32,
}

impl Stage {
    const START: Self = Self::Header { bytes: [0; HEADER_BYTES], filled: 0 };
}

impl Transmission {
    pub fn new(terms: Terms) -> Self {
        Self { terms, stage: Stage::START, in_flight: Slab::new(), outbox: Outbox::default(), begun_bytes: 0 }
    }

    pub(crate) fn after(handshake_tail: &[u8], terms: Terms) -> Self {
        let mut transmission = Self::new(terms);
        transmission.outbox.head().put_slice(handshake_tail);
        transmission
    }

    /// `None` while a command is not completed, and once the client has ended or is sending an invalid write.
    pub fn save(&self) -> Option<SavedTransmission> {
        let undecoded = match &self.stage {
            Stage::Header { bytes, filled } => bytes[..*filled].to_vec(),
            Stage::Admission(request) => request.header.encode(),
            Stage::Payload { request, payload } if payload.is_intact() => {
                [&request.header.encode(), payload.so_far()].concat()
            }
            Stage::Payload { .. } | Stage::Skip { .. } | Stage::Ended => return None,
        };
        self.in_flight.is_empty().then(|| SavedTransmission {
            terms: self.terms,
            undecoded: undecoded.into(),
            unsent: self.outbox.copy_unsent(),
            begun_bytes: self.begun_bytes,
        })
    }

    /// Also returns the bytes to [`decode`](Self::decode) first.
    pub fn restore(saved: SavedTransmission) -> (Self, Bytes) {
        let mut transmission = Self { begun_bytes: saved.begun_bytes, ..Self::new(saved.terms) };
        transmission.outbox.append(saved.unsent);
        (transmission, saved.undecoded)
    }

    /// Consumes the front of `input`, up to the next command. Requests that need no disk are answered
    /// on the way. `admit` is asked about every request before its payload is taken.
    pub fn decode(
        &mut self,
        input: &mut &[u8],
        mut admit: impl FnMut(RequestCost) -> bool,
    ) -> Result<Step, Violation> {
        loop {
            let (request, data) = match &mut self.stage {
                Stage::Header { bytes, filled } => {
                    let part = take(input, HEADER_BYTES - *filled);
                    bytes[*filled..][..part.len()].copy_from_slice(part);
                    *filled += part.len();
                    if *filled < HEADER_BYTES {
                        return Ok(Step::NeedsInput);
                    }
                    let request =
                        |header: Header| Request { header, plan: header.plan(self.terms), zeroed_bytes: 0 };
                    self.stage = Header::decode(bytes)?.map(request).map_or(Stage::Ended, Stage::Admission);
                    continue;
                }
                Stage::Admission(request) if admit(request.cost()) => {
                    self.stage = request.await_payload();
                    continue;
                }
                Stage::Admission(_) => return Ok(Step::Deferred),
                Stage::Payload { request, payload } => {
                    if !payload.fill(input) {
                        return Ok(Step::NeedsInput);
                    }
                    (*request, mem::take(payload).into_bytes())
                }
                Stage::Skip { request, missing } => {
                    *missing -= take(input, *missing).len();
                    if *missing > 0 {
                        return Ok(Step::NeedsInput);
                    }
                    (*request, Bytes::new())
                }
                Stage::Ended => return Ok(Step::Disconnect),
            };
            self.stage = Stage::START;
            if let Some(step) = self.start(request, data) {
                return Ok(step);
            }
        }
    }

    /// Whether the client has ended the connection with `NBD_CMD_DISC`, or does so with `rest`, which is all that has
    /// not been decoded.
    pub fn ends_with(&self, rest: &[u8]) -> bool {
        match self.stage {
            Stage::Ended => true,
            Stage::Header { filled: 0, .. } => {
                rest.try_into().is_ok_and(|it| matches!(Header::decode(it), Ok(None)))
            }
            _ => false,
        }
    }

    /// The same, if `rest` may have other requests first. A write's data that ends with those very bytes passes too.
    pub fn will_end_with(&self, rest: &[u8]) -> bool {
        matches!(self.stage, Stage::Ended)
            || rest.last_chunk::<HEADER_BYTES>().is_some_and(|it| matches!(Header::decode(it), Ok(None)))
    }

    /// The data of the admitted write that is arriving, so that it can be received in place.
    pub fn payload(&mut self) -> Option<&mut Payload> {
        if let Stage::Payload { payload, .. } = &mut self.stage { Some(payload) } else { None }
    }

    /// Queues the reply, unless the request needs another command first: that is returned, under the same tag.
    #[must_use]
    pub fn complete(&mut self, tag: Tag, mut result: Result<Answer, Failure>) -> Option<Command> {
        let request = &mut self.in_flight[tag.0];
        match (request.plan, &mut result) {
            (Plan::WriteZeroes, Ok(_)) if request.zeroed_bytes < request.header.length => {
                return Some(request.next_zeroes());
            }
            (Plan::Status { one_extent: true, .. }, Ok(Answer::Extents(extents))) => {
                let zero = extents[0].zero;
                extents[0].length = extents.iter().take_while(|it| it.zero == zero).map(|it| it.length).sum();
                extents.truncate(1);
            }
            _ => {}
        }
        let request = self.in_flight.remove(tag.0);
        self.reply(request, result);
        None
    }

    /// Queues one more byte of the next reply's magic number, unless something else is unsent. A server can ask its client
    /// nothing, but the fate of that byte shows whether the client's socket is open. Returns false if none is left.
    pub fn begin_reply(&mut self) -> bool {
        if self.unsent().next().is_none() {
            let Some(&byte) = reply::magic_of_begun(self.terms).get(self.begun_bytes) else { return false };
            self.outbox.head().put_u8(byte);
            self.begun_bytes += 1;
        }
        true
    }

    /// The bytes to send, as pieces for a vectored write.
    pub fn unsent(&self) -> impl Iterator<Item = &[u8]> {
        self.outbox.unsent()
    }

    /// Returns the admitted memory of the requests whose replies have now left entirely.
    pub fn sent(&mut self, bytes: usize) -> usize {
        self.outbox.sent(bytes)
    }

    /// Whether every command is completed, and its reply sent.
    pub fn is_idle(&self) -> bool {
        self.in_flight.is_empty() && self.unsent().next().is_none()
    }

    /// Panics if the decoder, the commands in flight and the queued replies are inconsistent.
    pub fn check_invariants(&self) {
        match &self.stage {
            Stage::Header { filled, .. } => assert!(*filled <= HEADER_BYTES),
            Stage::Payload { request, .. } => {
                assert_eq!(request.plan, Plan::Write, "only a valid write keeps its payload")
            }
            Stage::Skip { request, missing } => {
                assert_ne!(request.plan, Plan::Write, "a valid write's payload is being discarded");
                assert!(*missing <= request.header.payload_bytes());
            }
            Stage::Admission(_) | Stage::Ended => {}
        }
        for (_, Request { header, plan, zeroed_bytes }) in &self.in_flight {
            assert!(
                !matches!(plan, Plan::Flush | Plan::Fail(_)),
                "a request that needs no disk is in flight"
            );
            assert!(
                header.offset + u64::from(header.length) <= self.terms.export.size,
                "a range is past the end"
            );
            assert_eq!(
                *zeroed_bytes > 0,
                *plan == Plan::WriteZeroes,
                "only zeroing without a hole is done in parts"
            );
            assert!(*zeroed_bytes <= header.length);
        }
        self.outbox.check_invariants();
    }

    fn start(&mut self, mut request: Request, data: Bytes) -> Option<Step> {
        let Header { offset, length, .. } = request.header;
        let command = match request.plan {
            Plan::Read => Command::Read { offset, length },
            Plan::Write => Command::Write { offset, data },
            Plan::Zero => Command::Zero { offset, length },
            Plan::WriteZeroes => request.next_zeroes(),
            Plan::Status { horizon, .. } => Command::Status { offset, length, horizon },
            Plan::Flush => {
                self.reply(request, Ok(Answer::Done));
                return None;
            }
            Plan::Fail(failure) => {
                self.reply(request, Err(failure));
                return None;
            }
        };
        Some(Step::Command(Tag(self.in_flight.insert(request)), command))
    }

    fn reply(&mut self, request: Request, result: Result<Answer, Failure>) {
        reply::encode(
            &mut self.outbox,
            &request.header,
            self.terms,
            result,
            mem::take(&mut self.begun_bytes),
        );
        self.outbox.hold(request.cost().memory_bytes);
    }
}

impl Request {
    fn cost(&self) -> RequestCost {
        self.header.cost(self.plan)
    }

    fn await_payload(self) -> Stage {
        let missing = self.header.payload_bytes();
        match self.plan {
            Plan::Write => Stage::Payload { request: self, payload: Payload::new(missing) },
            _ => Stage::Skip { request: self, missing },
        }
    }

    fn next_zeroes(&mut self) -> Command {
        let offset = self.header.offset + u64::from(self.zeroed_bytes);
        let length =
            part_bytes(offset..self.header.offset + u64::from(self.header.length), ZEROES_PART_BYTES);
        self.zeroed_bytes += length;
        Command::Write { offset, data: ZEROES.slice(..length as usize) }
    }
}
