//! How a program on the host asks its gateway whether a token is for an export. The kernel shows only the token.
//!
//! An *inquiry* is a Connect whose host has a name that is made from the export's. The target accepts it if the token is
//! for that export.

use xxhash_rust::xxh3::xxh3_128;

use crate::command::{FABRICS, IN_CAPSULE, field};
use crate::handshake::{
    ANY_CONTROLLER, CONNECT, CONNECT_DATA_BYTES, CONTROLLER_IN_DATA_AT, ENTRIES_AT, HOST_IN_DATA_AT,
    SUBSYSTEM_IN_DATA_AT,
};
use crate::transport::{CAPSULE, CAPSULE_HEADER_BYTES, GREETING, GREETING_BYTES, REPLY_HEADER_BYTES};
use crate::{Connect, Refusal, Status, identity};

/// The target's greeting, and the completion of the Connect.
pub const REPLY_BYTES: usize = (GREETING_BYTES + REPLY_HEADER_BYTES) as usize;
const HOST_PREFIX: &str = "nqn.2027-01.localhost.paddock.inquiry:";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    Accepted,
    OtherExport,
    Ended,
    /// The token is not this gateway's, or the gateway cannot tell yet.
    Unknown,
}

/// All that the host sends. `token` must be a token's text, which is short.
pub fn request(token: &str, export: &str) -> Vec<u8> {
    const CAPSULE_AT: u16 = GREETING_BYTES as u16;
    const COMMAND_AT: u16 = CAPSULE_AT + 8;
    const DATA_AT: u16 = CAPSULE_AT + CAPSULE_HEADER_BYTES as u16;
    let mut bytes = vec![0; usize::from(DATA_AT) + CONNECT_DATA_BYTES as usize];
    let mut put = |at: u16, field: &[u8]| bytes[at.into()..][..field.len()].copy_from_slice(field);
    put(0, &[GREETING, 0, GREETING_BYTES, 0, GREETING_BYTES]);
    put(CAPSULE_AT, &[CAPSULE, 0, CAPSULE_HEADER_BYTES, CAPSULE_HEADER_BYTES]);
    put(CAPSULE_AT + 4, &(u32::from(CAPSULE_HEADER_BYTES) + CONNECT_DATA_BYTES).to_le_bytes());
    put(COMMAND_AT, &[FABRICS, 0, 0, 0, CONNECT]);
    put(COMMAND_AT + 32, &CONNECT_DATA_BYTES.to_le_bytes());
    put(COMMAND_AT + 39, &[IN_CAPSULE]);
    put(COMMAND_AT + ENTRIES_AT, &[1]);
    put(DATA_AT + CONTROLLER_IN_DATA_AT, &ANY_CONTROLLER.to_le_bytes());
    put(DATA_AT + SUBSYSTEM_IN_DATA_AT, identity::nqn_of(token).as_bytes());
    put(DATA_AT + HOST_IN_DATA_AT, host_for(export).as_bytes());
    bytes
}

pub fn answer(reply: &[u8; REPLY_BYTES]) -> Answer {
    match Status(u16::from_le_bytes(field(reply, REPLY_BYTES - 2)) >> 1) {
        Status::SUCCESS => Answer::Accepted,
        Status::INVALID_HOST => Answer::OtherExport,
        Status::DENIED => Answer::Ended,
        _ => Answer::Unknown,
    }
}

impl Connect {
    /// Refuses an inquiry that does not name `export`, which is the token's unless that has ended.
    pub fn check_inquiry(&self, export: Option<&str>) -> Result<(), Refusal> {
        match export {
            _ if !self.host.starts_with(HOST_PREFIX) => Ok(()),
            Some(export) if self.host == host_for(export) => Ok(()),
            Some(_) => Err(Refusal::OtherExport),
            None => Err(Refusal::Ended),
        }
    }
}

/// An export's name can be too long for an NQN.
fn host_for(export: &str) -> String {
    format!("{HOST_PREFIX}{:x}", xxh3_128(export.as_bytes()))
}
