//! A blocking NVMe/TCP host, for tests and benchmarks. It shares no code with the target.

mod command;

use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use bytes::Buf;
pub use command::Command;

const TIMEOUT: Duration = Duration::from_secs(120);
pub const BUFFER_BYTES: usize = 256 << 10;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Socket(#[from] io::Error),
    /// The status has its type in the second byte, and "do not retry" at 0x4000.
    #[error("the target answered with status {0:#x}")]
    Status(u16),
    #[error("the target terminated the connection with status {0:#x}")]
    Terminated(u16),
}

/// One connection.
pub struct Queue {
    reader: BufReader<TcpStream>,
    writer: BufWriter<TcpStream>,
    /// The data of the latest completion.
    pub data: Vec<u8>,
}

pub struct Completion {
    pub id: u16,
    pub result: u64,
}

pub struct Controller {
    pub admin: Queue,
    pub io: Queue,
}

impl Controller {
    pub fn connect(portal: &str, nqn: &str) -> Result<Self, Error> {
        let (admin, id) = Queue::admin(portal, nqn)?;
        let mut io = Queue::dial(portal)?;
        io.call(&Command::connect(nqn, Some(id)))?;
        Ok(Self { admin, io })
    }

    /// Removes the controller in Linux's order. Merely dropping it is a reset.
    pub fn shut_down(self) -> Result<(), Error> {
        let Self { mut admin, io } = self;
        drop(io);
        admin.call(&Command::shut_down()).map(drop)
    }
}

impl Queue {
    /// Connects, and exchanges greetings.
    pub fn dial(portal: &str) -> io::Result<Self> {
        let stream = TcpStream::connect(portal)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(TIMEOUT))?;
        (&stream).write_all(&greeting())?;
        (&stream).read_exact(&mut [0; 128])?;
        let reader = BufReader::with_capacity(BUFFER_BYTES, stream.try_clone()?);
        Ok(Self { reader, writer: BufWriter::with_capacity(BUFFER_BYTES, stream), data: Vec::new() })
    }

    /// Makes a controller and enables it. Returns its admin queue and its id.
    pub fn admin(portal: &str, nqn: &str) -> Result<(Self, u16), Error> {
        let mut admin = Self::dial(portal)?;
        let id = admin.call(&Command::connect(nqn, None))?;
        admin.call(&Command::enable(true))?;
        Ok((admin, id.try_into().map_err(io::Error::other)?))
    }

    /// Sends a command, and returns the result of the next completion.
    pub fn call(&mut self, command: &Command<'_>) -> Result<u64, Error> {
        self.submit(command)?;
        Ok(self.complete()?.result)
    }

    /// The command leaves with the next [`send`](Self::send), or when [`complete`](Self::complete) has to wait.
    pub fn submit(&mut self, command: &Command<'_>) -> io::Result<()> {
        self.writer.write_all(&command.header())?;
        self.writer.write_all(&command.data)
    }

    /// Sends what has been submitted, and then any bytes.
    pub fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.writer.write_all(bytes)?;
        self.writer.flush()
    }

    /// Waits for the next completion.
    pub fn complete(&mut self) -> Result<Completion, Error> {
        if self.reader.buffer().is_empty() {
            self.writer.flush()?;
        }
        loop {
            let mut header = [0; 24];
            self.reader.read_exact(&mut header)?;
            let number = |at: usize| (&header[at..]).get_u16_le();
            match (header[0], number(22) >> 1) {
                (3, _) => return Err(Error::Terminated(number(8))),
                (5, 0) => return Ok(Completion { id: number(20), result: (&header[8..]).get_u64_le() }),
                (5, status) => return Err(Error::Status(status)),
                (7, _) => {
                    self.data.resize((&header[16..]).get_u32_le() as usize, 0);
                    if self.reader.buffer().len() < self.data.len() {
                        self.writer.flush()?;
                    }
                    self.reader.read_exact(&mut self.data)?;
                }
                (kind, _) => return Err(io::Error::other(format!("a PDU of kind {kind} has come")).into()),
            }
        }
    }

    /// Waits until the target sends something or hangs up.
    pub fn is_hung_up_on(&mut self) -> bool {
        self.reader
            .fill_buf()
            .map_or_else(|error| error.kind() != io::ErrorKind::WouldBlock, <[u8]>::is_empty)
    }
}

/// The first PDU of a connection.
pub fn greeting() -> [u8; 128] {
    let mut greeting = [0; 128];
    (greeting[2], greeting[4]) = (128, 128);
    greeting
}
