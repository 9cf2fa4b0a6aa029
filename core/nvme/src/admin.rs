//! A controller's admin queue: its properties, features, logs and events. No command here needs the disk.
//!
//! Keep-alives are answered, but their absence is not timed. The host is this machine, whose close always arrives.

use std::mem;

use crate::command::{Command, FABRICS};
use crate::handshake::CONNECT;
use crate::transport::Received;
use crate::{
    MAX_QUEUE_ENTRIES, NAMESPACE_ID, Namespace, SavedTransport, Status, Transport, VERSION, Violation,
    identify,
};

const GET_LOG_PAGE: u8 = 0x02;
const IDENTIFY: u8 = 0x06;
const ABORT: u8 = 0x08;
const SET_FEATURES: u8 = 0x09;
const GET_FEATURES: u8 = 0x0a;
const EVENT_REQUEST: u8 = 0x0c;
const KEEP_ALIVE: u8 = 0x18;

const SET_PROPERTY: u8 = 0;
const GET_PROPERTY: u8 = 4;

mod property {
    pub(super) const CAPABILITIES: u32 = 0x00;
    pub(super) const VERSION: u32 = 0x08;
    pub(super) const CONFIGURATION: u32 = 0x14;
    pub(super) const STATUS: u32 = 0x1c;
}

mod feature {
    pub(super) const QUEUES: u8 = 0x07;
    pub(super) const EVENTS: u8 = 0x0b;
    pub(super) const KEEP_ALIVE: u8 = 0x0f;
}

mod log {
    pub(super) const ERRORS: u8 = 1;
    pub(super) const HEALTH: u8 = 2;
    pub(super) const FIRMWARE: u8 = 3;
    pub(super) const CHANGED_NAMESPACES: u8 = 4;
}

/// The bit with which a controller offers, and a host asks for, notices of changed namespaces.
pub(crate) const NAMESPACE_NOTICES: u32 = 1 << 8;
/// Such a notice, which points to its log.
const NAMESPACE_NOTICE: u64 = 2 | (log::CHANGED_NAMESPACES as u64) << 16;

#[derive(Debug)]
pub struct AdminQueue {
    pub transport: Transport,
    id: u16,
    token: String,
    namespace: Option<Namespace>,
    configuration: u32,
    wanted_events: u32,
    keep_alive_millis: u32,
    /// The command that waits for an event.
    event_request: Option<u16>,
    change: Change,
}

/// An admin queue, for another process to go on with. A new field goes last, with a default.
#[derive(Debug, serde::Serialize, serde::Deserialize)]
pub struct SavedAdminQueue {
    transport: SavedTransport,
    pub id: u16,
    token: String,
    namespace: Option<Namespace>,
    configuration: u32,
    wanted_events: u32,
    keep_alive_millis: u32,
    event_request: Option<u16>,
    change: Change,
}

/// What the host knows of the latest change of the namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
enum Change {
    None,
    Unannounced,
    /// The host has yet to read the log, after which it looks at the namespace again.
    Announced,
}

enum Reply {
    Value(u64),
    Data(Vec<u8>),
    Later,
}

impl AdminQueue {
    pub(crate) fn new(transport: Transport, id: u16, token: String, namespace: Option<Namespace>) -> Self {
        let (configuration, wanted_events, keep_alive_millis, event_request) = Default::default();
        let change = Change::None;
        Self {
            transport,
            id,
            token,
            namespace,
            configuration,
            wanted_events,
            keep_alive_millis,
            event_request,
            change,
        }
    }

    pub fn save(&self) -> Option<SavedAdminQueue> {
        Some(SavedAdminQueue {
            transport: self.transport.save()?,
            id: self.id,
            token: self.token.clone(),
            namespace: self.namespace,
            configuration: self.configuration,
            wanted_events: self.wanted_events,
            keep_alive_millis: self.keep_alive_millis,
            event_request: self.event_request,
            change: self.change,
        })
    }

    pub fn restore(saved: SavedAdminQueue) -> Result<Self, Violation> {
        let (transport, undecoded) = Transport::restore(saved.transport);
        let mut queue = Self {
            configuration: saved.configuration,
            wanted_events: saved.wanted_events,
            keep_alive_millis: saved.keep_alive_millis,
            event_request: saved.event_request,
            change: saved.change,
            ..Self::new(transport, saved.id, saved.token, saved.namespace)
        };
        queue.receive(&undecoded)?;
        Ok(queue)
    }

    /// Answers every command in `input`. Pass no more until the answers have been sent, so that they cannot pile up.
    ///
    /// Returns whether the controller was [ready](Self::is_ready) all along. If not, its I/O queue must end.
    pub fn receive(&mut self, mut input: &[u8]) -> Result<bool, Violation> {
        let mut was_ready = self.is_ready();
        while let Received::Capsule(command, _) = self.transport.receive(&mut input, |_, _| true)? {
            match self.execute(&command) {
                Ok(Reply::Value(value)) => self.transport.complete(command.id(), Status::SUCCESS, value),
                Ok(Reply::Data(data)) => {
                    let length = data.len().try_into().expect("a page is short");
                    self.transport.send_data(command.id(), length, [data.into()]);
                    self.transport.complete(command.id(), Status::SUCCESS, 0);
                }
                Ok(Reply::Later) => {}
                Err(status) => self.transport.complete(command.id(), status, 0),
            }
            self.announce();
            was_ready &= self.is_ready();
        }
        Ok(was_ready)
    }

    /// Whether the controller may have an I/O queue: the host has enabled it, and has not shut it down.
    pub fn is_ready(&self) -> bool {
        self.is_enabled() && !self.is_shut_down()
    }

    /// Tells the host, if this is a change.
    pub fn set_namespace(&mut self, namespace: Namespace) {
        if self.namespace.replace(namespace) != Some(namespace) && self.change == Change::None {
            self.change = Change::Unannounced;
            self.announce();
        }
    }

    fn announce(&mut self) {
        if self.change == Change::Unannounced
            && self.wanted_events & NAMESPACE_NOTICES != 0
            && let Some(id) = self.event_request.take()
        {
            self.transport.complete(id, Status::SUCCESS, NAMESPACE_NOTICE);
            self.change = Change::Announced;
        }
    }

    fn is_enabled(&self) -> bool {
        self.configuration & 1 != 0
    }

    /// Whether the host has said that it is done with the controller, which it does not at a reset.
    pub fn is_shut_down(&self) -> bool {
        self.configuration >> 14 & 0b11 != 0
    }

    fn execute(&mut self, command: &Command) -> Result<Reply, Status> {
        const NOT_ABORTED: u64 = 1;
        match command.opcode() {
            _ if command.is_fused() => Err(Status::INVALID_FIELD),
            FABRICS => self.access_property(command).map(Reply::Value),
            _ if !self.is_enabled() => Err(Status::OUT_OF_SEQUENCE),
            IDENTIFY => identify::page(command, self.id, &self.token, self.namespace).map(Reply::Data),
            GET_LOG_PAGE => self.read_log(command).map(Reply::Data),
            SET_FEATURES | GET_FEATURES => self.access_feature(command).map(Reply::Value),
            EVENT_REQUEST if self.event_request.is_some() => Err(Status::TOO_MANY_EVENT_REQUESTS),
            EVENT_REQUEST => {
                self.event_request = Some(command.id());
                Ok(Reply::Later)
            }
            KEEP_ALIVE => Ok(Reply::Value(0)),
            ABORT => Ok(Reply::Value(NOT_ABORTED)),
            _ => Err(Status::INVALID_OPCODE),
        }
    }

    fn access_property(&mut self, command: &Command) -> Result<u64, Status> {
        const CONTIGUOUS_QUEUES: u64 = 1 << 16;
        const READY_WITHIN_15_SECONDS: u64 = 30 << 24;
        const NVM_COMMAND_SET: u64 = 1 << 37;
        let is_wide = command.dword(10) & 0b111 != 0;
        match (command.fabrics_kind(), command.dword(11), is_wide) {
            (GET_PROPERTY, property::CAPABILITIES, true) => Ok(u64::from(MAX_QUEUE_ENTRIES - 1)
                | CONTIGUOUS_QUEUES
                | READY_WITHIN_15_SECONDS
                | NVM_COMMAND_SET),
            (GET_PROPERTY, property::VERSION, false) => Ok(VERSION.into()),
            (GET_PROPERTY, property::CONFIGURATION, false) => Ok(self.configuration.into()),
            (GET_PROPERTY, property::STATUS, false) => {
                Ok(u64::from(self.is_enabled()) | u64::from(self.is_shut_down()) << 3)
            }
            (SET_PROPERTY, property::CONFIGURATION, false) => {
                self.configuration = command.dword(12);
                if !self.is_enabled() {
                    (self.wanted_events, self.event_request, self.change) = (0, None, Change::None);
                }
                Ok(0)
            }
            (GET_PROPERTY | SET_PROPERTY, ..) => Err(Status::INVALID_FIELD),
            (CONNECT, ..) => Err(Status::OUT_OF_SEQUENCE),
            _ => Err(Status::INVALID_OPCODE),
        }
    }

    fn access_feature(&mut self, command: &Command) -> Result<u64, Status> {
        let value = match command.field(40) {
            // The counts start at zero, so this grants one I/O queue.
            [feature::QUEUES] => return Ok(0),
            [feature::EVENTS] => &mut self.wanted_events,
            [feature::KEEP_ALIVE] => &mut self.keep_alive_millis,
            _ => return Err(Status::INVALID_FIELD),
        };
        if command.opcode() == GET_FEATURES {
            return Ok((*value).into());
        }
        *value = command.dword(11);
        Ok(0)
    }

    fn read_log(&mut self, command: &Command) -> Result<Vec<u8>, Status> {
        const RETAINS_EVENT: u8 = 1 << 7;
        let ([kind, flags], dwords) = (command.field(40), u32::from_le_bytes(command.field(42)));
        let length = dwords.saturating_add(1).saturating_mul(4);
        command.check_expects(length)?;
        let mut page = [0; identify::PAGE_BYTES as usize];
        let part =
            usize::try_from(command.qword(12)).ok().and_then(|at| Some(at..at.checked_add(length as usize)?));
        let part = part.filter(|part| part.end <= page.len()).ok_or(Status::INVALID_FIELD)?;
        match kind {
            log::ERRORS => {}
            // All of the spare capacity is left. With none, monitors would take the disk for worn out.
            log::HEALTH => page[3] = 100,
            // The first slot is the active one.
            log::FIRMWARE => page[0] = 1,
            log::CHANGED_NAMESPACES => {
                let after = if flags & RETAINS_EVENT == 0 { Change::None } else { self.change };
                if mem::replace(&mut self.change, after) != Change::None {
                    page[..4].copy_from_slice(&NAMESPACE_ID.to_le_bytes());
                }
            }
            _ => return Err(Status::INVALID_LOG_PAGE),
        }
        Ok(page[part].to_vec())
    }
}
