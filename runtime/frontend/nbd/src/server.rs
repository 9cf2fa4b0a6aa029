//! The thread that accepts connections and runs their handshakes, so that no worker ever waits for one.
//!
//! Visitors take turns in small steps. When there are too many, the one that has been here longest
//! is dropped: clients that stall cannot lock out the ones that do not.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::mem;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::net::TcpListener;
use mio::{Events, Interest, Poll, Token};
use paddock_event_loop::Mailbox;
use rustls::ServerConfig;

use super::barrier::Barrier;
use super::socket::Socket;
use super::visitor::{Progress, ToLobby, Visitor};
use crate::Handle;
use crate::gateway::crew::Crew;
use crate::gateway::listener::{self, PathListener};
use crate::gateway::{GatewayConfig, GatewayError, NbdTls};

const LISTENERS: Token = Token(0);
const MAIL: Token = Token(1);
const MAX_VISITORS: usize = 4096;
const ACCEPTS_PER_TURN: usize = 64;
/// A list of 40,000 disks is a megabyte, so only a few visitors may leave so much unread.
const LONG_ANSWER_BYTES: usize = 32 << 10;
const MAX_LONG_ANSWERS: usize = 16;
/// How often to look again, while a visitor waits for news or accepting fails.
const RETRY: Duration = Duration::from_millis(10);
const TIDY: Duration = Duration::from_secs(1);

/// The sockets on which NBD is served.
pub(in crate::gateway) struct Listeners {
    unix: Option<PathListener>,
    tcp: Option<TcpListener>,
    tls: Option<Arc<ServerConfig>>,
}

pub(in crate::gateway) struct Lobby {
    poll: Poll,
    listeners: Listeners,
    handle: Handle,
    barrier: Barrier,
    crew: Arc<Crew>,
    mailbox: Arc<Mailbox<ToLobby>>,
    /// In order of arrival.
    visitors: BTreeMap<Token, Visitor>,
    last_token: Token,
    /// Who gets a step in this turn, and who gets one after [`RETRY`]. The listeners may be among them.
    busy: BTreeSet<Token>,
    hopeful: BTreeSet<Token>,
    long_answers: BTreeSet<Token>,
}

impl Listeners {
    /// `None` if NBD is not to be served.
    pub(in crate::gateway) fn bind(config: &GatewayConfig) -> Result<Option<Self>, GatewayError> {
        let tls = config.tls.as_ref().map(NbdTls::load).transpose()?;
        let tcp = config.listen.map(|address| listener::bind_tcp(address, tls.is_some())).transpose()?;
        let unix = config.socket.as_deref().map(PathListener::bind).transpose()?;
        Ok((unix.is_some() || tcp.is_some()).then_some(Self { unix, tcp, tls }))
    }
}

impl Lobby {
    pub(in crate::gateway) fn new(
        mut listeners: Listeners,
        handle: Handle,
        crew: Arc<Crew>,
    ) -> io::Result<Self> {
        let poll = Poll::new()?;
        if let Some(unix) = &mut listeners.unix {
            unix.register(poll.registry(), LISTENERS)?;
        }
        if let Some(tcp) = &mut listeners.tcp {
            poll.registry().register(tcp, LISTENERS, Interest::READABLE)?;
        }
        let mailbox = Arc::new(Mailbox::new(poll.registry(), MAIL)?);
        let (visitors, busy, hopeful, long_answers) = Default::default();
        Ok(Self {
            poll,
            listeners,
            barrier: Barrier::new(handle.clone()),
            handle,
            crew,
            mailbox,
            visitors,
            last_token: MAIL,
            busy,
            hopeful,
            long_answers,
        })
    }

    pub(in crate::gateway) fn closer(&self) -> Box<dyn FnOnce() + Send> {
        let mailbox = self.mailbox.clone();
        Box::new(move || mailbox.post(ToLobby::Stop))
    }

    pub(in crate::gateway) fn run(mut self) {
        let mut events = Events::with_capacity(256);
        let mut retried = Instant::now();
        loop {
            let timeout = self.timeout();
            crate::gateway::wait(&mut self.poll, &mut events, timeout);
            for event in &events {
                self.busy.insert(event.token());
                if let Some(visitor) = self.visitors.get_mut(&event.token()) {
                    visitor.socket.notice(event);
                }
            }
            let now = Instant::now();
            if now >= retried + RETRY {
                retried = now;
                self.busy.append(&mut self.hopeful);
            }
            for token in mem::take(&mut self.busy) {
                match token {
                    LISTENERS => self.accept(),
                    MAIL => {
                        for mail in self.mailbox.take() {
                            let ToLobby::Refused(visitor) = mail else { return };
                            self.admit(*visitor);
                        }
                    }
                    _ => self.serve(token, now),
                }
            }
            self.turn_out(now);
        }
    }

    fn timeout(&self) -> Option<Duration> {
        let waits =
            [(self.busy.len(), Duration::ZERO), (self.hopeful.len(), RETRY), (self.visitors.len(), TIDY)];
        waits.into_iter().find(|&(count, _)| count > 0).map(|(_, wait)| wait)
    }

    fn accept(&mut self) {
        for _ in 0..ACCEPTS_PER_TURN {
            let Listeners { unix, tcp, tls } = &self.listeners;
            let by_path = unix.as_ref().map(|listener| Ok((Socket::unix(listener.accept()?)?, None)));
            let by_tcp = tcp.as_ref().map(|listener| Ok((Socket::tcp(listener.accept()?.0)?, tls.clone())));
            let mut any = false;
            for accepted in [by_path, by_tcp].into_iter().flatten() {
                match accepted {
                    Ok((socket, tls)) => {
                        any = true;
                        self.admit(Visitor::new(socket, tls, self.mailbox.clone()));
                    }
                    Err::<_, io::Error>(error) if error.kind() == ErrorKind::WouldBlock => {}
                    // Most likely out of files. No further event will come for those who are queued.
                    Err(error) => {
                        tracing::debug!(%error, "cannot accept an NBD client");
                        self.hopeful.insert(LISTENERS);
                    }
                }
            }
            if !any {
                return;
            }
        }
        self.busy.insert(LISTENERS);
    }

    fn admit(&mut self, mut visitor: Visitor) {
        self.last_token.0 += 1;
        if visitor.socket.register(self.poll.registry(), self.last_token).is_ok() {
            self.visitors.insert(self.last_token, visitor);
            self.busy.insert(self.last_token);
        }
    }

    fn serve(&mut self, token: Token, now: Instant) {
        let Some(visitor) = self.visitors.get_mut(&token) else { return };
        let progress = visitor.step(&self.handle, &mut self.barrier, now).and_then(|progress| {
            visitor.socket.watch(self.poll.registry())?;
            Ok(progress)
        });
        if visitor.unsent_bytes() < LONG_ANSWER_BYTES {
            self.long_answers.remove(&token);
        } else if self.long_answers.insert(token) && self.long_answers.len() > MAX_LONG_ANSWERS {
            let oldest = *self.long_answers.first().expect("there are too many");
            self.remove(oldest);
        }
        match progress {
            Ok(Progress::Waiting) => {}
            Ok(Progress::Busy) => drop(self.busy.insert(token)),
            Ok(Progress::Hopeful) => drop(self.hopeful.insert(token)),
            Ok(Progress::Opens(name)) => {
                if let Some(mut visitor) = self.remove(token)
                    && visitor.socket.deregister(self.poll.registry()).is_ok()
                {
                    self.crew.hand_over(name, Box::new(visitor));
                }
            }
            Err(gone) => {
                gone.log("a handshake");
                self.remove(token);
            }
        }
    }

    fn turn_out(&mut self, now: Instant) {
        while let Some((&token, oldest)) = self.visitors.first_key_value()
            && (oldest.is_overdue(now) || self.visitors.len() > MAX_VISITORS)
        {
            self.remove(token);
        }
    }

    fn remove(&mut self, token: Token) -> Option<Visitor> {
        self.long_answers.remove(&token);
        self.visitors.remove(&token)
    }
}
