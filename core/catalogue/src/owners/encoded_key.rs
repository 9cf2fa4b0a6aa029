//! How a [`Key`] is stored and sent.

use paddock_state_base::{CopyId, Token};
use serde::{Deserialize, Serialize};

use super::{Key, Process, Program, TokenId};

/// The order of the variants is part of the encoding. The last two need format 4.
#[derive(Serialize, Deserialize)]
pub(super) enum EncodedKey {
    Token(Token),
    Name([u8; 16]),
    Vm(Process),
    Program(Process, u32),
    Shared,
    Copy(CopyId),
    Jobs(Process),
    UsedToken(Token, Process),
    UsedName([u8; 16], Process),
}

impl From<Key> for EncodedKey {
    fn from(key: Key) -> Self {
        match key {
            Key::Token(TokenId::Issued(token), None) => Self::Token(token),
            Key::Token(TokenId::Issued(token), Some(process)) => Self::UsedToken(token, process),
            Key::Token(TokenId::Name(hash), None) => Self::Name(hash),
            Key::Token(TokenId::Name(hash), Some(process)) => Self::UsedName(hash, process),
            Key::Process(process, Program::Vm) => Self::Vm(process),
            Key::Process(process, Program::AtSocket(path)) => Self::Program(process, path),
            Key::Process(process, Program::Jobs) => Self::Jobs(process),
            Key::Copy(copy) => Self::Copy(copy),
            Key::Shared => Self::Shared,
        }
    }
}

impl From<EncodedKey> for Key {
    fn from(key: EncodedKey) -> Self {
        match key {
            EncodedKey::Token(token) => Self::issued(token),
            EncodedKey::UsedToken(token, process) => Self::issued(token).used_by(Some(process)),
            EncodedKey::Name(hash) => Self::named(hash),
            EncodedKey::UsedName(hash, process) => Self::named(hash).used_by(Some(process)),
            EncodedKey::Vm(process) => Self::vm(process),
            EncodedKey::Program(process, path) => Self::Process(process, Program::AtSocket(path)),
            EncodedKey::Jobs(process) => Self::Process(process, Program::Jobs),
            EncodedKey::Copy(copy) => Self::Copy(copy),
            EncodedKey::Shared => Self::Shared,
        }
    }
}
