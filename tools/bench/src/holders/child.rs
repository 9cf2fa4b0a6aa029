//! One holder's process.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use mio::{Events, Poll, Token};
use paddock_load::Uri;
use paddock_load::nbd::{self, Command, Connection, Request};

use crate::system::{BLOCK_BYTES, OBJECT_BYTES};
use crate::{Error, interrupt};

/// A disk of up to 64 GiB has this many slots, and its first objects lie in one each.
const SLOTS: u32 = 8;
/// Requests in flight on one disk.
const DEPTH: usize = 8;
/// It is prime, so that steps of this many objects reach every object of a smaller disk.
const SCATTERING_STEP: u64 = 1_000_000_007;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Open and write the disks that are named on the standard input, and hold them until it ends
#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// How many disks are worked on at a time
    #[arg(long)]
    at_once: usize,
    /// Write so many objects from all over each disk [default: one in each slot]
    #[arg(long)]
    scattered: Option<u32>,
}

struct Disk {
    uri: Uri,
    /// Decides where the disk is written, and with what.
    seed: u64,
    connection: Option<Connection<()>>,
    /// Requests of the present pass.
    sent: u32,
    is_done: bool,
}

pub(crate) fn run(args: &Args) -> Result<bool, Error> {
    paddock_load::allow_many_sockets();
    let mut lines = io::stdin().lines().map_while(Result::ok);
    let uris = lines.by_ref().take_while(|line| !line.is_empty()).map(|line| line.parse());
    let mut disks = uris.map(|uri| uri.map(Disk::new)).collect::<Result<Vec<_>, _>>()?;
    let mut poll = Poll::new().map_err(Error::Transport)?;
    for command in [Command::Write].into_iter().chain(lines.map(|_| Command::Read)) {
        args.pass(&mut disks, &mut poll, command)?;
        println!("done");
    }
    Ok(true)
}

impl Args {
    /// Writes or checks every disk, and opens those that are not open.
    fn pass(&self, disks: &mut [Disk], poll: &mut Poll, command: Command) -> Result<(), Error> {
        let (mut begun, mut done, mut last_done) = (0, 0, Instant::now());
        let mut events = Events::with_capacity(1024);
        while done < disks.len() {
            // The benchmark says nothing during a pass, so this is the end of the input.
            if super::is_readable(&io::stdin()) {
                return Err(Error::Interrupted);
            }
            if last_done.elapsed() > interrupt::CLUSTER_TIMEOUT {
                return Err(Error::TimedOut("the held disks answer"));
            }
            while begun < disks.len().min(done + self.at_once) && disks[begun].dial(poll, Token(begun))? {
                (disks[begun].sent, disks[begun].is_done) = (0, false);
                self.advance(&mut disks[begun], command)?;
                begun += 1;
            }
            match poll.poll(&mut events, Some(POLL_INTERVAL)) {
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(Error::Transport(error)),
                _ => {}
            }
            for event in &events {
                let disk = &mut disks[event.token().0];
                if !disk.is_done {
                    self.advance(disk, command)?;
                    if disk.is_done {
                        (done, last_done) = (done + 1, Instant::now());
                    }
                }
            }
        }
        Ok(())
    }

    /// Takes in the disk's answers, and sends its next requests.
    fn advance(&self, disk: &mut Disk, command: Command) -> Result<(), Error> {
        let Disk { uri, seed, connection, sent, is_done } = disk;
        let connection = connection.as_mut().expect("it was dialled");
        let failed = |source| Error::Held { uri: uri.to_string(), source };
        let mut verdict = Ok(());
        let judge = |request: Request, (), answer: Result<&[u8], _>| match answer {
            Err(errno) => verdict = Err(failed(nbd::Error::Failed(errno))),
            Ok(data) if command == Command::Read && data != block(*seed, request.offset) => {
                verdict = Err(Error::WrongContents(uri.to_string()));
            }
            Ok(_) => {}
        };
        connection.receive(true, judge).map_err(failed)?;
        verdict?;

        let Some(export) = connection.export() else { return Ok(()) };
        let (count, objects) = (self.scattered.unwrap_or(SLOTS), export.size.div_ceil(OBJECT_BYTES));
        let (first, step) =
            if self.scattered.is_some() { (*seed % objects, SCATTERING_STEP) } else { (0, 1) };
        while *sent < count && connection.in_flight().len() < DEPTH {
            let offset = (first + u64::from(*sent) * step) % objects * OBJECT_BYTES;
            let length = BLOCK_BYTES.try_into().expect("a block is small");
            let request = Request { command, offset, length, force_unit_access: false };
            connection.send(request, (), |payload| {
                payload.copy_from_slice(&block(*seed, offset)[..payload.len()]);
            });
            *sent += 1;
        }
        *is_done = connection.in_flight().len() == 0;
        connection.flush().map_err(failed)
    }
}

impl Disk {
    fn new(uri: Uri) -> Self {
        let seed = BuildHasherDefault::<DefaultHasher>::default().hash_one(&uri.export);
        Self { uri, seed, connection: None, sent: 0, is_done: true }
    }

    /// Returns false if the listener's queue is full.
    fn dial(&mut self, poll: &Poll, token: Token) -> Result<bool, Error> {
        if self.connection.is_none() {
            match Connection::dial(&self.uri, poll.registry(), token) {
                Ok(connection) => self.connection = Some(connection),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                Err(error) => return Err(Error::Held { uri: self.uri.to_string(), source: error.into() }),
            }
        }
        Ok(true)
    }
}

/// No two disks have the same block, and no disk has one twice.
fn block(seed: u64, offset: u64) -> Vec<u8> {
    const WORDS: usize = 512;
    (seed ^ offset).to_le_bytes().repeat(WORDS)
}
