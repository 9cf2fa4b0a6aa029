//! One TLS session, without a socket.
//!
//! rustls makes the handshake, through its unbuffered interface, and then hands its keys to the [`Records`]. Both decrypt
//! in the buffer that the socket was read into, and all the links of a thread share that buffer. A session keeps only
//! an unfinished record.

use std::io::{self, Read};
use std::sync::Arc;

use paddock_credentials::{Identity, NODE_HOST_NAME};
use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, EncodeTlsData, UnbufferedStatus};
use rustls::{ClientConfig, CommonState, ServerConfig};

use crate::LinkError;
use crate::records::{Records, Schedule};

/// More than any TLS record, and than any handshake message of Paddock's. A peer that sends more than this without
/// completing a record or message is disconnected.
pub(crate) const MAX_UNFINISHED_BYTES: usize = 32 << 10;

const DRIVE_PREFIX: &str = "drive-";

/// The drive that a hello asks for. One that names none means the first.
pub(crate) fn drive_named(server_name: Option<&str>) -> u16 {
    server_name.and_then(|name| name.strip_prefix(DRIVE_PREFIX)?.split_once('.')?.0.parse().ok()).unwrap_or(1)
}

pub(crate) struct Session {
    /// Until the handshake is over.
    handshake: Option<Box<Connection>>,
    /// From then on, with who the peer has proved to be.
    open: Option<(Records, Identity)>,
    /// The received start of a record whose rest has not arrived.
    unfinished: Vec<u8>,
    /// Encrypted bytes that must reach the socket before any others.
    pub(crate) unsent: Vec<u8>,
}

enum Connection {
    Dialed(UnbufferedClientConnection),
    Accepted(UnbufferedServerConnection),
}

/// The two kinds of connection have the same methods, but no trait in common.
macro_rules! either {
    ($connection:expr, $name:ident => $body:expr) => {
        match $connection {
            Connection::Dialed($name) => $body,
            Connection::Accepted($name) => $body,
        }
    };
}

impl Session {
    /// The hello's server name says for which of the node's drives the link is, if for any.
    pub(crate) fn dialed(config: Arc<ClientConfig>, drive: Option<u16>) -> Result<Self, LinkError> {
        let name = drive
            .map_or(NODE_HOST_NAME.to_owned(), |number| format!("{DRIVE_PREFIX}{number}.{NODE_HOST_NAME}"));
        let name = name.try_into().expect("a valid host name");
        let mut session = Self::new(Connection::Dialed(UnbufferedClientConnection::new(config, name)?));
        session.process(&mut [], |_| Ok(()))?;
        Ok(session)
    }

    pub(crate) fn accepted(config: Arc<ServerConfig>) -> Result<Self, LinkError> {
        Ok(Self::new(Connection::Accepted(UnbufferedServerConnection::new(config)?)))
    }

    fn new(connection: Connection) -> Self {
        Self { handshake: Some(Box::new(connection)), open: None, unfinished: Vec::new(), unsent: Vec::new() }
    }

    pub(crate) fn is_handshaking(&self) -> bool {
        self.open.is_none()
    }

    /// Who the peer has proved to be. Only for a session whose handshake is over.
    pub(crate) fn peer(&self) -> Identity {
        self.open.as_ref().expect("a certificate proves nothing before the handshake ends").1.clone()
    }

    /// Reads once, and passes on the plain text. Returns whether `source` may have more.
    pub(crate) fn receive(
        &mut self,
        mut source: impl Read,
        buffer: &mut [u8],
        deliver: impl FnMut(&[u8]) -> Result<(), LinkError>,
    ) -> Result<bool, LinkError> {
        let kept = self.unfinished.len();
        let filled = match source.read(&mut buffer[kept..]) {
            Ok(0) => return Err(LinkError::Closed),
            Ok(count) => kept + count,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
            Err(error) => return Err(error.into()),
        };
        buffer[..kept].copy_from_slice(&self.unfinished);
        self.process(&mut buffer[..filled], deliver)?;
        Ok(filled == buffer.len())
    }

    fn process(
        &mut self,
        incoming: &mut [u8],
        mut deliver: impl FnMut(&[u8]) -> Result<(), LinkError>,
    ) -> Result<(), LinkError> {
        match &mut self.open {
            Some((records, _)) => records.open(incoming, deliver)?.clone_into(&mut self.unfinished),
            None => self.shake_hands(incoming, &mut deliver)?,
        }
        Ok(())
    }

    /// The first records of data may come together with the handshake's last.
    #[cold]
    fn shake_hands(
        &mut self,
        mut incoming: &mut [u8],
        mut deliver: &mut dyn FnMut(&[u8]) -> Result<(), LinkError>,
    ) -> Result<(), LinkError> {
        let mut handshake = self.handshake.take().ok_or(LinkError::Closed)?;
        loop {
            let (used, outcome) = either!(&mut *handshake, connection => {
                step(connection.process_tls_records(incoming), &mut self.unsent, &mut deliver)
            });
            incoming = &mut incoming[used..];
            match outcome {
                Ok(Step::Again) => {}
                Ok(Step::NeedsInput) if incoming.len() > MAX_UNFINISHED_BYTES => {
                    return Err(LinkError::Malformed);
                }
                Ok(Step::NeedsInput) => break,
                Err(error) => {
                    handshake.encode_alert(incoming, &mut self.unsent);
                    return Err(error);
                }
            }
        }
        incoming.clone_into(&mut self.unfinished);
        if handshake.state().is_handshaking() {
            self.handshake = Some(handshake);
        } else {
            let identity = identity_of(handshake.state())?;
            self.open = Some((handshake.into_records()?, identity));
        }
        Ok(())
    }

    /// Only for a session whose handshake is over.
    pub(crate) fn records(&mut self) -> &mut Records {
        &mut self.open.as_mut().expect("no frame is sent before the handshake ends").0
    }

    pub(crate) fn shrink(&mut self) {
        self.unfinished.shrink_to_fit();
        self.unsent.shrink_to_fit();
    }
}

impl Connection {
    fn state(&self) -> &CommonState {
        either!(self, connection => connection)
    }

    /// After an error, leaves in `unsent` the alert that tells the peer why.
    fn encode_alert(&mut self, incoming: &mut [u8], unsent: &mut Vec<u8>) {
        while self.state().wants_write() {
            let (_, outcome) = either!(self, connection => {
                step(connection.process_tls_records(incoming), unsent, &mut |_| Ok(()))
            });
            if !matches!(outcome, Ok(Step::Again)) {
                break;
            }
        }
    }

    fn into_records(self) -> Result<Records, rustls::Error> {
        Ok(match self {
            Self::Dialed(connection) => {
                let (keys, schedule) = connection.dangerous_into_kernel_connection()?;
                Records::new(keys, Schedule::Dialed(schedule))
            }
            Self::Accepted(connection) => {
                let (keys, schedule) = connection.dangerous_into_kernel_connection()?;
                Records::new(keys, Schedule::Accepted(schedule))
            }
        })
    }
}

pub(crate) fn identity_of(connection: &CommonState) -> Result<Identity, LinkError> {
    let certificate = connection.peer_certificates().and_then(<[_]>::first);
    certificate.and_then(|certificate| Identity::of(certificate).ok()).ok_or(LinkError::Anonymous)
}

enum Step {
    Again,
    NeedsInput,
}

/// Does the one thing that rustls asks for, and says how much input it has used.
fn step<Side>(
    UnbufferedStatus { mut discard, state }: UnbufferedStatus<'_, '_, Side>,
    unsent: &mut Vec<u8>,
    deliver: &mut impl FnMut(&[u8]) -> Result<(), LinkError>,
) -> (usize, Result<Step, LinkError>) {
    let outcome = state.map_err(LinkError::from).and_then(|state| {
        match state {
            ConnectionState::ReadTraffic(mut traffic) => {
                while let Some(record) = traffic.next_record().transpose()? {
                    discard += record.discard;
                    deliver(record.payload)?;
                }
            }
            ConnectionState::EncodeTlsData(message) => encode(message, unsent),
            ConnectionState::TransmitTlsData(message) => message.done(),
            ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => {
                return Ok(Step::NeedsInput);
            }
            _ => return Err(LinkError::Closed),
        }
        Ok(Step::Again)
    });
    (discard, outcome)
}

fn encode<Side>(mut message: EncodeTlsData<'_, Side>, unsent: &mut Vec<u8>) {
    if let Err(EncodeError::InsufficientSize(needed)) = message.encode(&mut []) {
        let start = unsent.len();
        unsent.resize(start + needed.required_size, 0);
        message.encode(&mut unsent[start..]).expect("the length is what rustls asked for");
    }
}
