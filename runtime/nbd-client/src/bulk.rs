//! Long runs of reads or writes, with many requests in flight.
//!
//! A server may hang up on a client that leaves a write half sent or large replies unread. Neither happens here,
//! however long the caller waits for its own file or pipe.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;

use crate::{Client, Command, Errno, Error, Request};

/// The most data that one request carries.
pub const BULK_REQUEST_BYTES: u32 = 1 << 20;
/// Requests are sent in batches of up to this many, or of as much data as the largest request has.
const BATCH_WRITES: usize = 64;
/// Longer bursts queue up at the replicas, so that the gateway takes those for late and asks for the data twice.
const BATCH_READS: usize = 16;
const WRITES_IN_FLIGHT: usize = 512;
const READ_BATCHES_IN_FLIGHT: usize = 12;
/// Those that are not in flight wait for the consumer, so that a pause of one side does not stop the other.
const READ_BATCHES: usize = 32;

/// Where a read's data belongs.
#[derive(Clone, Copy, Default)]
pub(crate) struct Place {
    batch: usize,
    at: usize,
}

#[derive(Default)]
struct Batch {
    requests: Vec<Request>,
    data: Vec<u8>,
    unanswered: usize,
}

/// The batches of reads that have been sent and not handed over, in order.
#[derive(Default)]
struct Window {
    batches: VecDeque<Batch>,
    /// The number of the first.
    first: usize,
    failure: Option<Errno>,
}

impl Client {
    /// Reads the ranges, and passes each request's offset and data to `consume`, in order. The inner error is that of
    /// `consume`. After any error, the client can only be dropped.
    pub fn read_ranges<E>(
        &mut self,
        ranges: &[Range<u64>],
        mut consume: impl FnMut(u64, &[u8]) -> Result<(), E>,
    ) -> Result<Result<(), E>, Error> {
        thread::scope(|scope| {
            let ((give_back, empty), (hand_over, filled)) = (mpsc::channel(), mpsc::channel::<Batch>());
            for _ in 0..READ_BATCHES {
                give_back.send(Batch::default()).expect("its receiver is here");
            }
            let reader = scope.spawn(move || self.fill_batches(ranges, &empty, &hand_over));
            for batch in filled {
                let mut rest = &batch.data[..];
                for request in &batch.requests {
                    let data =
                        rest.split_off(..request.length as usize).expect("a batch has its requests' data");
                    if let Err(error) = consume(request.offset, data) {
                        return Ok(Err(error));
                    }
                }
                _ = give_back.send(batch);
            }
            reader.join().expect("a panic ends the process").map(Ok)
        })
    }

    /// Ends early, and without an error, if the other end of a channel has gone.
    fn fill_batches(
        &mut self,
        ranges: &[Range<u64>],
        empty: &Receiver<Batch>,
        filled: &Sender<Batch>,
    ) -> Result<(), Error> {
        let (mut reads, mut window) = (ranges.iter().flat_map(reads_of).peekable(), Window::default());
        while reads.peek().is_some() || !window.batches.is_empty() {
            while reads.peek().is_some() && window.batches.len() < READ_BATCHES_IN_FLIGHT {
                // This waits for the consumer only while no reply can come.
                let batch = if window.batches.is_empty() { empty.recv().ok() } else { empty.try_recv().ok() };
                let Some(mut batch) = batch else { break };
                self.send_batch(window.first + window.batches.len(), &mut batch, &mut reads);
                window.batches.push_back(batch);
            }
            self.connection.flush()?;
            self.drive(&mut window, Window::record, |window, _| {
                window.failure.is_some() || window.batches.front().is_none_or(|batch| batch.unanswered == 0)
            })?;
            if let Some(errno) = window.failure {
                return Err(Error::Failed(errno));
            }
            window.first += 1;
            if window.batches.pop_front().is_none_or(|batch| filled.send(batch).is_err()) {
                break;
            }
        }
        Ok(())
    }

    fn send_batch(&mut self, number: usize, batch: &mut Batch, reads: &mut impl Iterator<Item = Request>) {
        let mut at = 0;
        batch.requests.clear();
        while batch.requests.len() < BATCH_READS
            && at < BULK_REQUEST_BYTES as usize
            && let Some(request) = reads.next()
        {
            self.connection.send(request, Place { batch: number, at }, |_| {});
            batch.requests.push(request);
            at += request.length as usize;
        }
        batch.data.resize(at.max(batch.data.len()), 0);
        batch.unanswered = batch.requests.len();
    }

    pub fn bulk_writer(&mut self) -> BulkWriter<'_> {
        BulkWriter { client: self, queued: 0, failure: None }
    }
}

fn reads_of(&Range { start, end }: &Range<u64>) -> impl Iterator<Item = Request> + use<> {
    (start..end).step_by(BULK_REQUEST_BYTES as usize).map(move |offset| {
        let length = (end - offset).min(BULK_REQUEST_BYTES.into()).try_into().expect("it was bounded");
        Request { command: Command::Read, offset, length, force_unit_access: false }
    })
}

impl Window {
    fn record(&mut self, _: Request, place: Place, answer: Result<&[u8], Errno>) {
        let batch = &mut self.batches[place.batch - self.first];
        batch.unanswered -= 1;
        match answer {
            Ok(data) => batch.data[place.at..][..data.len()].copy_from_slice(data),
            Err(errno) => self.failure = Some(errno),
        }
    }
}

/// Writes without waiting for each answer, as fast as the server takes the requests. They must not overlap. A failure
/// is returned by some later call, and only [`finish`](Self::finish) says that all have succeeded.
pub struct BulkWriter<'a> {
    client: &'a mut Client,
    /// How many requests have not been sent.
    queued: usize,
    failure: Option<Errno>,
}

impl BulkWriter<'_> {
    pub fn write(&mut self, start: u64, data: &[u8]) -> Result<(), Error> {
        let step = BULK_REQUEST_BYTES as usize;
        for (data, offset) in data.chunks(step).zip((start..).step_by(step)) {
            self.queue(Command::Write, offset, data.len().try_into().expect("it was bounded"), data)?;
        }
        Ok(())
    }

    pub fn zero(&mut self, offset: u64, length: u32) -> Result<(), Error> {
        self.queue(Command::Zero, offset, length, &[])
    }

    /// Waits for all answers. Later requests may then overlap the earlier ones.
    pub fn settle(&mut self) -> Result<(), Error> {
        self.send(0)
    }

    pub fn finish(mut self) -> Result<(), Error> {
        self.settle()
    }

    fn queue(&mut self, command: Command, offset: u64, length: u32, data: &[u8]) -> Result<(), Error> {
        let (request, connection) =
            (Request { command, offset, length, force_unit_access: false }, &mut self.client.connection);
        connection.send(request, Place::default(), |payload| payload.copy_from_slice(data));
        self.queued += 1;
        if self.queued >= BATCH_WRITES || connection.unsent_bytes() >= BULK_REQUEST_BYTES as usize {
            self.send(WRITES_IN_FLIGHT)?;
        }
        Ok(())
    }

    /// Sends all that is queued, and waits until at most this many requests are unanswered.
    fn send(&mut self, most_unanswered: usize) -> Result<(), Error> {
        self.queued = 0;
        self.client.drive(
            &mut self.failure,
            |failure, _, _, answer| *failure = failure.or(answer.err()),
            |failure, connection| {
                failure.is_some()
                    || (connection.unsent_bytes() == 0 && connection.in_flight().len() <= most_unanswered)
            },
        )?;
        self.failure.map_or(Ok(()), |errno| Err(Error::Failed(errno)))
    }
}
