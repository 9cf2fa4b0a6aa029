//! A connection that has not opened a disk yet.

use std::io::{self, IoSlice};
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::event::Event;
use mio::{Registry, Token};
use paddock_event_loop::Mailbox;
use paddock_gateway::{Export, OpenError};
use paddock_membership::{ClientIdentity, State};
use paddock_nbd::{Handshake, Question, Refusal, Security};
use paddock_types::Generation;
use rustls::ServerConfig;

use super::barrier::Barrier;
use super::connection::Connection;
use super::socket::Socket;
use crate::Handle;
use crate::gateway::front::{Applicant, Front, Gone};

const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
/// While the cluster orders no events, a client is told what is known after this long.
const PATIENCE: Duration = Duration::from_secs(2);
const READ_BYTES: usize = 4096;

pub(in crate::gateway) struct Visitor {
    pub(super) socket: Socket,
    handshake: Handshake,
    tls: Option<Arc<ServerConfig>>,
    /// Waits for what is unsent to leave, or for the latest news of the disks.
    question: Option<Question>,
    pub(super) arrived: Instant,
    /// What block status is to show the changes since, if the client asked for that.
    since: Option<Generation>,
    /// Where it goes back to if its disk is refused.
    lobby: Arc<Mailbox<ToLobby>>,
}

pub(super) enum Progress {
    /// It has had its turn, and wants another.
    Busy,
    Waiting,
    /// Its answer waits for the latest news of the disks.
    Hopeful,
    Opens(String),
}

pub(super) enum ToLobby {
    Refused(Box<Visitor>),
    Stop,
}

impl Visitor {
    pub(super) fn new(socket: Socket, tls: Option<Arc<ServerConfig>>, lobby: Arc<Mailbox<ToLobby>>) -> Self {
        let handshake = Handshake::new(if tls.is_some() { Security::TlsRequired } else { Security::Plain });
        Self { socket, handshake, tls, question: None, arrived: Instant::now(), since: None, lobby }
    }

    pub(super) fn is_overdue(&self, now: Instant) -> bool {
        now >= self.arrived + HANDSHAKE_LIMIT
    }

    pub(super) fn unsent_bytes(&self) -> usize {
        self.handshake.unsent().len()
    }

    /// Does one small thing. Nothing is read or answered while an answer is unsent, which bounds memory.
    pub(super) fn step(
        &mut self,
        handle: &Handle,
        barrier: &mut Barrier,
        now: Instant,
    ) -> Result<Progress, Gone> {
        if !self.send()? {
            return Ok(if self.socket.is_congested() { Progress::Waiting } else { Progress::Busy });
        }
        if let Some(question) = self.question.take() {
            if needs_news(&question, &handle.view())
                && !barrier.has_passed(self.arrived)
                && now < self.arrived + PATIENCE
            {
                self.question = Some(question);
                return Ok(Progress::Hopeful);
            }
            return self.answer(&question, &handle.view());
        }
        self.question = self.handshake.poll()?;
        if self.question.is_none() && self.unsent_bytes() == 0 {
            if !self.socket.is_readable() {
                return Ok(Progress::Waiting);
            }
            let mut buffer = [0; READ_BYTES];
            let bytes = self.socket.read(&mut buffer)?;
            self.handshake.receive(&buffer[..bytes]);
        }
        Ok(Progress::Busy)
    }

    /// Whether everything has left.
    fn send(&mut self) -> io::Result<bool> {
        let unsent = [IoSlice::new(self.handshake.unsent())];
        let bytes = self.socket.write(if unsent[0].is_empty() { &[] } else { &unsent })?;
        self.handshake.sent(bytes);
        Ok(self.unsent_bytes() == 0 && !self.socket.is_congested())
    }

    fn open(&mut self, name: &str, state: &State) -> Result<Progress, Gone> {
        let asked = self.handshake.changes_since(name);
        self.since = asked.and_then(|since| state.changes_since(name, since));
        if let (Some(since), None) = (asked, self.since) {
            let message = format!("{name} does not descend from a snapshot named {since}");
            self.handshake.refuse(Refusal::Denied(message))?;
            return Ok(Progress::Busy);
        }
        Ok(Progress::Opens(name.to_owned()))
    }

    fn answer(&mut self, question: &Question, state: &State) -> Result<Progress, Gone> {
        match question {
            Question::Abort => return Err(Gone::Left),
            Question::StartTls => {
                self.socket.start_tls(self.tls.clone().expect("TLS is offered only if set up"))?
            }
            Question::List => self.handshake.list(state.disks().map(|disk| disk.name.as_str())),
            Question::Describe(name) | Question::Open(name) => match Export::of(state, name) {
                Some(_) if matches!(question, Question::Open(_)) => return self.open(name, state),
                Some(export) => self.handshake.describe(as_nbd(export)),
                None => self.handshake.refuse(as_refusal(&OpenError::NotFound { name: name.clone() }))?,
            },
        }
        Ok(Progress::Busy)
    }
}

impl Applicant for Visitor {
    fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        self.socket.register(registry, token)
    }

    fn notice(&mut self, event: &Event) {
        self.socket.notice(event);
    }

    fn has_hung_up(&self) -> bool {
        self.socket.has_hung_up()
    }

    fn identity(&self) -> ClientIdentity {
        self.socket.identity
    }

    fn accept(self: Box<Self>, name: &str, export: Export) -> io::Result<Box<dyn Front>> {
        let (transmission, sent_ahead) = self.handshake.open(name, as_nbd(export));
        Ok(Box::new(Connection::new(self.socket, transmission, sent_ahead, self.since)))
    }

    fn refuse(mut self: Box<Self>, registry: &Registry, error: &OpenError) {
        if self.handshake.refuse(as_refusal(error)).is_ok() && self.socket.deregister(registry).is_ok() {
            self.arrived = Instant::now();
            self.lobby.clone().post(ToLobby::Refused(self));
        }
    }
}

/// Opening a disk that is known needs none: its worker follows the events from there.
fn needs_news(question: &Question, state: &State) -> bool {
    match question {
        Question::List | Question::Describe(_) => true,
        Question::Open(name) => Export::of(state, name).is_none(),
        Question::StartTls | Question::Abort => false,
    }
}

fn as_nbd(export: Export) -> paddock_nbd::Export {
    paddock_nbd::Export { size: export.size, read_only: export.read_only }
}

fn as_refusal(error: &OpenError) -> Refusal {
    match error {
        OpenError::NotFound { .. } => Refusal::NotFound(error.to_string()),
        _ => Refusal::Denied(error.to_string()),
    }
}
