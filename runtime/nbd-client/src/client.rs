//! A blocking client. Its plain calls have one request in flight at a time, and [`bulk`](crate::bulk) has the others.

use std::io::ErrorKind;
use std::time::{Duration, Instant};

use mio::{Events, Poll, Token};

use crate::bulk::Place;
use crate::{Command, Connection, Errno, Error, Export, Request, Uri};

pub struct Client {
    poll: Poll,
    pub(crate) connection: Connection<Place>,
    /// How long any call waits before it returns [`Error::TimedOut`].
    pub timeout: Duration,
}

impl Client {
    pub fn open(uri: &Uri, timeout: Duration) -> Result<Self, Error> {
        let poll = Poll::new()?;
        let connection = Connection::dial(uri, poll.registry(), Token(0))?;
        let mut client = Self { poll, connection, timeout };
        client.drive(&mut (), |(), _, _, _| {}, |(), connection| connection.export().is_some())?;
        Ok(client)
    }

    pub fn export(&self) -> Export {
        self.connection.export().expect("`open` finished the handshake")
    }

    pub fn read(&mut self, offset: u64, length: u32) -> Result<Vec<u8>, Error> {
        self.call(Command::Read, offset, length, &[])
    }

    pub fn write(&mut self, offset: u64, data: &[u8]) -> Result<(), Error> {
        let length = data.len().try_into().expect("an NBD request is shorter than 4 GiB");
        self.call(Command::Write, offset, length, data).map(drop)
    }

    pub fn zero(&mut self, offset: u64, length: u32) -> Result<(), Error> {
        self.call(Command::Zero, offset, length, &[]).map(drop)
    }

    /// Goes on waiting for the request that timed out. It must be answered before another can be sent.
    pub fn wait(&mut self) -> Result<Vec<u8>, Error> {
        let mut kept = None;
        self.drive(
            &mut kept,
            |kept, _, _, answer| *kept = Some(answer.map(Vec::from)),
            |kept, _| kept.is_some(),
        )?;
        kept.expect("it was waited for").map_err(Error::Failed)
    }

    fn call(&mut self, command: Command, offset: u64, length: u32, data: &[u8]) -> Result<Vec<u8>, Error> {
        assert_eq!(self.connection.in_flight().len(), 0, "a request that timed out is still in flight");
        let request = Request { command, offset, length, force_unit_access: false };
        self.connection.send(request, Place::default(), |payload| payload.copy_from_slice(data));
        self.wait()
    }

    /// Sends and receives until `is_done`. Each answer is passed to `answered`, which records it in `state`.
    pub(crate) fn drive<S>(
        &mut self,
        state: &mut S,
        answered: impl Fn(&mut S, Request, Place, Result<&[u8], Errno>),
        is_done: impl Fn(&S, &Connection<Place>) -> bool,
    ) -> Result<(), Error> {
        let deadline = Instant::now() + self.timeout;
        let mut events = Events::with_capacity(1);
        loop {
            let record =
                |request, place, answer: Result<&[u8], Errno>| answered(state, request, place, answer);
            let progress = self.connection.receive(true, record).and_then(|()| self.connection.flush());
            if is_done(state, &self.connection) {
                return Ok(());
            }
            progress?;
            let left =
                deadline.checked_duration_since(Instant::now()).ok_or(Error::TimedOut(self.timeout))?;
            match self.poll.poll(&mut events, Some(left)) {
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error.into()),
                _ => {}
            }
        }
    }
}
