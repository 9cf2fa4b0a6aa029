//! What a connection shows in order to use a disk.

use paddock_state_base::{CopyId, Token};
use serde::{Deserialize, Serialize};

use super::encoded_key::EncodedKey;

/// Stands for one client, and is the same whenever that client reconnects. Its front end supplies it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "EncodedKey", into = "EncodedKey")]
pub enum Key {
    /// With the process that uses it, if the gateway can see one. A second process is then a second client.
    Token(TokenId, Option<Process>),
    /// A listed program that asks for a plain name.
    Process(Process, Program),
    /// An import, an export or an apply.
    Copy(CopyId),
    /// Only in the records of format 2, where it stands for all jobs of one host.
    Shared,
}

/// A token, by who has issued it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TokenId {
    Issued(Token),
    /// A hash of the name that a client has given itself.
    Name([u8; 16]),
}

/// What one client of a listed program is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Program {
    /// The process is one virtual machine, whichever socket it comes to.
    Vm,
    /// The process at the socket with this hash of its path. Such a program may serve one guest after another. A
    /// reconnection goes to the same path, so at another path the process is another client.
    AtSocket(u32),
    /// The jobs that the process has started, of a program such as fio whose jobs write a disk together.
    Jobs,
}

/// A process on a gateway's host. No other process of any machine is ever described alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Process {
    /// A hash of the boot and the namespace in which `pid` has its meaning.
    pub boot: u64,
    pub pid: u32,
    /// In clock ticks since the boot, or zero if that is not known.
    pub started: u64,
}

impl Key {
    pub const fn issued(token: Token) -> Self {
        Self::Token(TokenId::Issued(token), None)
    }

    pub const fn named(hash: [u8; 16]) -> Self {
        Self::Token(TokenId::Name(hash), None)
    }

    pub const fn vm(process: Process) -> Self {
        Self::Process(process, Program::Vm)
    }

    /// The token that an admin has issued.
    pub fn token(self) -> Option<Token> {
        if let Self::Token(TokenId::Issued(token), _) = self { Some(token) } else { None }
    }

    pub fn is_token(self) -> bool {
        self.token().is_some()
    }

    pub fn is_name(self) -> bool {
        matches!(self, Self::Token(TokenId::Name(_), _))
    }

    pub fn is_copy(self) -> bool {
        matches!(self, Self::Copy(_))
    }

    /// The process whose end proves that the client will never come back.
    pub fn process(self) -> Option<Process> {
        match self {
            Self::Token(_, process) => process,
            Self::Process(process, Program::Vm | Program::AtSocket(_)) => Some(process),
            Self::Process(_, Program::Jobs) | Self::Copy(_) | Self::Shared => None,
        }
    }

    /// A token in the hands of this process. Any other key stays as it is.
    #[must_use]
    pub fn used_by(self, process: Option<Process>) -> Self {
        if let Self::Token(id, _) = self { Self::Token(id, process) } else { self }
    }

    /// Whether the keys are equal, but for the processes that use a token.
    pub fn is_alike(self, other: Self) -> bool {
        self.used_by(None) == other.used_by(None)
    }

    /// Whether the client may open the disk again after losing a connection, and repeat its writes.
    pub fn may_reconnect(self) -> bool {
        !matches!(self, Self::Process(_, Program::Jobs) | Self::Copy(_) | Self::Shared)
    }

    /// Whether the client may be behind a network or a relay, and so can give a connection up unseen.
    pub fn may_be_remote(self) -> bool {
        matches!(self, Self::Token(..))
    }

    /// Whether a gateway cannot tell two clients with this key apart.
    pub fn is_unseen(self) -> bool {
        matches!(self, Self::Token(_, None))
    }

    /// The part of this key that a cluster of format 1 had on record. It gets the rest when the client reconnects.
    #[must_use]
    pub fn shortened(self) -> Self {
        match self {
            Self::Process(process, Program::Vm | Program::AtSocket(_)) => Self::vm(process.shortened()),
            Self::Token(TokenId::Name(mut hash), _) => {
                hash[4..].fill(0);
                Self::named(hash)
            }
            _ => self,
        }
    }

    /// Whether a record with this key may be that of the client that shows the other.
    pub fn stands_for(self, shown: Self) -> bool {
        [shown, shown.used_by(None), shown.shortened()].contains(&self)
    }

    /// Whether revoking one key must keep the other out too. A process stays out although a gateway's list of
    /// hypervisors has changed, and a name stays out in any process.
    pub fn is_same_client(self, other: Self) -> bool {
        match (self, other) {
            _ if self.stands_for(other) => true,
            (Self::Process(one, Program::Vm), key @ Self::Process(..))
            | (key @ Self::Process(..), Self::Process(one, Program::Vm)) => key.process() == Some(one),
            _ => self.is_name() && self.is_alike(other),
        }
    }
}

impl Process {
    /// The part of `boot` that is the same in all PID namespaces.
    pub fn machine_boot(self) -> u16 {
        (self.boot & 0xffff) as u16
    }

    /// See [`Key::shortened`].
    #[must_use]
    pub fn shortened(self) -> Self {
        Self { boot: self.boot & 0xffff, pid: self.pid, started: 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shortened_key_stands_for_its_own_process_alone() {
        let process = Process { boot: 0xaaaa_1234, pid: 7, started: 99 };
        let recorded = Key::vm(process).shortened();
        for shown in [Key::vm(process), Key::Process(process, Program::AtSocket(5))] {
            assert!(recorded.stands_for(shown) && recorded.is_same_client(shown));
        }
        for other in [Process { pid: 8, ..process }, Process { boot: 0xaaaa_1235, ..process }] {
            assert!(!recorded.is_same_client(Key::vm(other)));
        }
    }
}
