//! A connection that is no queue yet, up to the answer to its Connect command.

use crate::command::{Command, FABRICS, field};
use crate::transport::Received;
use crate::{AdminQueue, IoQueue, MAX_QUEUE_ENTRIES, Namespace, Status, Transport, Violation};

pub(crate) const CONNECT: u8 = 1;

pub(crate) const CONNECT_DATA_BYTES: u32 = 1024;
pub(crate) const ANY_CONTROLLER: u16 = 0xffff;
const NQN_BYTES: usize = 256;

/// Where the parameters of a Connect are. A refusal names the place of the one at fault.
const QUEUE_AT: u16 = 42;
pub(crate) const ENTRIES_AT: u16 = 44;
pub(crate) const CONTROLLER_IN_DATA_AT: u16 = 16;
pub(crate) const SUBSYSTEM_IN_DATA_AT: u16 = 256;
pub(crate) const HOST_IN_DATA_AT: u16 = 512;

#[derive(Debug)]
pub struct Handshake {
    pub transport: Transport,
    /// A Connect has been handed out, and has yet to be answered.
    is_connecting: bool,
}

/// A host's request for a queue. Answer it with one of [`Handshake`]'s other methods.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Connect {
    pub subsystem: String,
    pub host: String,
    /// The controller whose I/O queue this is to be. `None` asks for the admin queue of a new one.
    pub controller: Option<u16>,
    command: u16,
    entries: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The host should give up.
    #[error("that is no token for this gateway; see `paddock attachment list`")]
    Subsystem,
    /// The gateway may have restarted, so the host should begin again.
    #[error("no such controller waits for its I/O queue")]
    Controller,
    /// The host should try again.
    #[error("this gateway cannot tell yet whether that token is valid")]
    Busy,
    /// Only an [inquiry](crate::inquiry) gets this or the next.
    #[error("that token is not for the disk that was asked about")]
    OtherExport,
    #[error("that token has ended")]
    Ended,
}

type Failure = (Status, u64);

impl Default for Handshake {
    fn default() -> Self {
        Self { transport: Transport::new(), is_connecting: false }
    }
}

impl Handshake {
    /// Consumes all of `input`.
    ///
    /// Nothing may follow a Connect until it is answered. The rule for late writes takes a queue's writes to be younger
    /// than that answer, and a host that sends them ahead could have given the queue up long ago.
    pub fn receive(&mut self, mut input: &[u8]) -> Result<Option<Connect>, Violation> {
        let mut connect = None;
        while !self.is_connecting
            && let Received::Capsule(command, data) = self.transport.receive(&mut input, |_, _| true)?
        {
            match Connect::decode(&command, &data) {
                Ok(decoded) => (connect, self.is_connecting) = (Some(decoded), true),
                Err((status, result)) => self.transport.complete(command.id(), status, result),
            }
        }
        if input.is_empty() { Ok(connect) } else { Err(self.transport.terminate(Violation::Sequence)) }
    }

    pub fn refuse(&mut self, connect: &Connect, refusal: Refusal) {
        let (status, result) = match refusal {
            Refusal::Subsystem => invalid_data(SUBSYSTEM_IN_DATA_AT),
            Refusal::Controller => {
                (Status::INVALID_CONNECT.with_retry(), invalid_data(CONTROLLER_IN_DATA_AT).1)
            }
            Refusal::Busy => (Status::BUSY, 0),
            Refusal::OtherExport => (Status::INVALID_HOST, 0),
            Refusal::Ended => (Status::DENIED, 0),
        };
        self.transport.complete(connect.command, status, result);
        self.is_connecting = false;
    }

    /// Makes a controller with this id for the token's subsystem, which has no namespace if the token has been removed.
    pub fn open_admin_queue(
        self,
        connect: &Connect,
        id: u16,
        token: String,
        namespace: Option<Namespace>,
    ) -> AdminQueue {
        AdminQueue::new(self.accept(connect, id), id, token, namespace)
    }

    /// Without a namespace, every command of the queue fails.
    pub fn open_io_queue(self, connect: &Connect, namespace: Option<Namespace>) -> IoQueue {
        IoQueue::new(
            self.accept(connect, connect.controller.expect("an I/O queue names its controller")),
            namespace,
        )
    }

    fn accept(mut self, connect: &Connect, controller: u16) -> Transport {
        self.transport.become_queue(connect.controller.is_some().into(), connect.entries);
        self.transport.complete(connect.command, Status::SUCCESS, controller.into());
        self.transport
    }
}

impl Connect {
    fn decode(command: &Command, data: &[u8]) -> Result<Self, Failure> {
        if (command.opcode(), command.fabrics_kind()) != (FABRICS, CONNECT) {
            return Err((Status::OUT_OF_SEQUENCE, 0));
        }
        command.check_carries(CONNECT_DATA_BYTES, data.len()).map_err(|status| (status, 0))?;
        let number = |at: u16| u16::from_le_bytes(command.field(at.into()));
        let nqn = |at: u16| {
            let text = std::ffi::CStr::from_bytes_until_nul(&data[at.into()..][..NQN_BYTES]).ok();
            text.and_then(|text| text.to_str().ok()).map(str::to_owned).ok_or(invalid_data(at))
        };
        if number(40) != 0 {
            return Err((Status::INCOMPATIBLE_FORMAT, 0));
        }
        if !(1..MAX_QUEUE_ENTRIES).contains(&number(ENTRIES_AT)) {
            return Err((Status::INVALID_CONNECT, ENTRIES_AT.into()));
        }
        let controller =
            match (number(QUEUE_AT), u16::from_le_bytes(field(data, CONTROLLER_IN_DATA_AT.into()))) {
                (0, ANY_CONTROLLER) => None,
                (0, _) => return Err(invalid_data(CONTROLLER_IN_DATA_AT)),
                (1, id) => Some(id),
                _ => return Err((Status::INVALID_CONNECT, QUEUE_AT.into())),
            };
        Ok(Self {
            subsystem: nqn(SUBSYSTEM_IN_DATA_AT)?,
            host: nqn(HOST_IN_DATA_AT)?,
            controller,
            command: command.id(),
            entries: number(ENTRIES_AT) + 1,
        })
    }
}

fn invalid_data(at: u16) -> Failure {
    const IN_DATA: u64 = 1 << 16;
    (Status::INVALID_CONNECT, IN_DATA | u64::from(at))
}
