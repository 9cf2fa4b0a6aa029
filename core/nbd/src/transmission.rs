//! Requests in, replies out, in any order. No request takes memory until the caller has admitted it.

use std::mem;
use std::sync::LazyLock;

use bytes::{BufMut, Bytes};
use paddock_types::RequestCost;
use slab::Slab;

use crate::outbox::Outbox;
use crate::request::{FILL_BYTES, HEADER_BYTES, Header, Plan};
use crate::{Answer, Command, Failure, Terms, Violation, reply};

static ZEROES: LazyLock<Bytes> = LazyLock::new(|| vec![0; FILL_BYTES as usize].into());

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
}

/// Names a command until it is completed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tag(pub usize);

#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    Command(Tag, Command),
    /// The input is used up.
    Starved,
    /// The next request was not admitted. Keep the rest of the input, and try again later.
    Deferred,
    /// The client has said goodbye. Hang up once the transmission is idle.
    Goodbye,
}

#[derive(Debug)]
enum Stage {
    Header {
        bytes: [u8; HEADER_BYTES],
        filled: usize,
    },
    Admission(Request),
    /// The payload gets an allocation of its own. A slice of the receive buffer would save copying its
    /// start, but would pin the whole buffer for as long as a stalled disk keeps the write.
    Payload {
        request: Request,
        data: Vec<u8>,
        missing: usize,
    },
    /// The payload of a write that has failed already.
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
    /// How much of a fill has been handed out.
    filled: u32,
}

impl Stage {
    const START: Self = Self::Header { bytes: [0; HEADER_BYTES], filled: 0 };
}

impl Transmission {
    pub fn new(terms: Terms) -> Self {
        Self { terms, stage: Stage::START, in_flight: Slab::new(), outbox: Outbox::default() }
    }

    pub(crate) fn after(handshake_tail: &[u8], terms: Terms) -> Self {
        let mut transmission = Self::new(terms);
        transmission.outbox.head().put_slice(handshake_tail);
        transmission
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
                        return Ok(Step::Starved);
                    }
                    let request =
                        |header: Header| Request { header, plan: header.plan(self.terms), filled: 0 };
                    self.stage = Header::decode(bytes)?.map(request).map_or(Stage::Ended, Stage::Admission);
                    continue;
                }
                Stage::Admission(request) if admit(request.cost()) => {
                    self.stage = request.await_payload();
                    continue;
                }
                Stage::Admission(_) => return Ok(Step::Deferred),
                Stage::Payload { request, data, missing } => {
                    let part = take(input, *missing);
                    put_at(data, request.header.payload_bytes() - *missing, part);
                    *missing -= part.len();
                    if *missing > 0 {
                        return Ok(Step::Starved);
                    }
                    (*request, mem::take(data))
                }
                Stage::Skip { request, missing } => {
                    *missing -= take(input, *missing).len();
                    if *missing > 0 {
                        return Ok(Step::Starved);
                    }
                    (*request, Vec::new())
                }
                Stage::Ended => return Ok(Step::Goodbye),
            };
            self.stage = Stage::START;
            if let Some(step) = self.start(request, data) {
                return Ok(step);
            }
        }
    }

    /// The missing part of the write that is arriving, so that it can be received in place.
    /// Report how much was to [`payload_received`](Self::payload_received).
    pub fn payload_buffer(&mut self) -> &mut [u8] {
        let Stage::Payload { request, data, missing } = &mut self.stage else { return &mut [] };
        let length = request.header.payload_bytes();
        data.resize(length, 0);
        &mut data[length - *missing..]
    }

    pub fn payload_received(&mut self, bytes: usize) {
        let Stage::Payload { missing, .. } = &mut self.stage else { panic!("no write is arriving") };
        *missing -= bytes;
    }

    /// Queues the reply, unless the request needs another command first: that is returned, under the same tag.
    #[must_use]
    pub fn complete(&mut self, tag: Tag, mut result: Result<Answer, Failure>) -> Option<Command> {
        let request = &mut self.in_flight[tag.0];
        match (request.plan, &mut result) {
            (Plan::Fill, Ok(_)) if request.filled < request.header.length => return Some(request.fill_on()),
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

    /// The bytes to send, as pieces for a vectored write.
    pub fn unsent(&self) -> impl Iterator<Item = &[u8]> {
        self.outbox.unsent()
    }

    /// Returns the admitted memory of the requests whose replies have now left entirely.
    pub fn sent(&mut self, bytes: usize) -> usize {
        self.outbox.sent(bytes)
    }

    /// How much of an admitted write has yet to arrive.
    pub fn missing_payload_bytes(&self) -> usize {
        if let Stage::Payload { missing, .. } = self.stage { missing } else { 0 }
    }

    /// Whether every command is completed, and its reply sent.
    pub fn is_idle(&self) -> bool {
        self.in_flight.is_empty() && self.unsent().next().is_none()
    }

    fn start(&mut self, mut request: Request, data: Vec<u8>) -> Option<Step> {
        let Header { offset, length, .. } = request.header;
        let command = match request.plan {
            Plan::Read => Command::Read { offset, length },
            Plan::Write => Command::Write { offset, data: data.into() },
            Plan::Zero => Command::Zero { offset, length },
            Plan::Fill => request.fill_on(),
            Plan::Status { length, .. } => Command::Status { offset, length },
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
        reply::encode(&mut self.outbox, &request.header, self.terms, result);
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
            Plan::Write => Stage::Payload { request: self, data: Vec::with_capacity(missing), missing },
            _ => Stage::Skip { request: self, missing },
        }
    }

    fn fill_on(&mut self) -> Command {
        let offset = self.header.offset + u64::from(self.filled);
        let length = FILL_BYTES.min(self.header.length - self.filled);
        self.filled += length;
        Command::Write { offset, data: ZEROES.slice(..length as usize) }
    }
}

fn take<'a>(input: &mut &'a [u8], at_most: usize) -> &'a [u8] {
    let (part, rest) = input.split_at(at_most.min(input.len()));
    *input = rest;
    part
}

/// `data` ends at `at`, unless it was given its full length to be received into.
fn put_at(data: &mut Vec<u8>, at: usize, part: &[u8]) {
    match data.get_mut(at..at + part.len()) {
        Some(room) => room.copy_from_slice(part),
        None => data.extend_from_slice(part),
    }
}
