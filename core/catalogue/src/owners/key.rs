//! What a connection shows in order to use a disk.

use paddock_state_base::{CopyId, Format, Token};
use serde::{Deserialize, Serialize};

/// Stands for one client, and is the same whenever that client reconnects. Its front end supplies it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Key {
    Token(Token),
    /// A hash of the name that a client has given itself.
    Name([u8; 16]),
    /// A process that is one virtual machine, whichever socket it comes to.
    Vm(Process),
    /// Any other process, at the socket with this hash of its path. Such a program may serve one guest after
    /// another. A reconnection goes to the same path, so at another path the process is another client.
    Program(Process, u32),
    /// Stands for all [`Key::Jobs`] of one host, before [`Format::THIRD`].
    Shared,
    /// An import, an export or an apply.
    Copy(CopyId),
    /// The jobs that this process has started, of a program such as fio whose jobs write a disk together.
    Jobs(Process),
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
    pub fn is_token(self) -> bool {
        matches!(self, Self::Token(_))
    }

    pub fn is_name(self) -> bool {
        matches!(self, Self::Name(_))
    }

    pub fn is_copy(self) -> bool {
        matches!(self, Self::Copy(_))
    }

    /// The key as a cluster of this format can record it.
    #[must_use]
    pub fn in_format(self, format: Format) -> Self {
        if matches!(self, Self::Jobs(_)) && format < Format::THIRD { Self::Shared } else { self }
    }

    /// The process whose end proves that the client will never come back.
    pub fn process(self) -> Option<Process> {
        match self {
            Self::Vm(process) | Self::Program(process, _) => Some(process),
            Self::Token(_) | Self::Name(_) | Self::Shared | Self::Copy(_) | Self::Jobs(_) => None,
        }
    }

    /// Whether its gateway says when a revoked client with this key is done.
    pub fn has_visible_end(self) -> bool {
        self.process().is_some() || self.is_token()
    }

    /// Whether the client may open the disk again after losing a connection, and repeat its writes.
    pub fn may_reconnect(self) -> bool {
        !matches!(self, Self::Shared | Self::Copy(_) | Self::Jobs(_))
    }

    /// Whether the client may be behind a network or a relay, and so can give a connection up unseen.
    pub fn may_be_remote(self) -> bool {
        self.is_token() || self.is_name()
    }

    /// The part of this key that an upgraded cluster has on record for the clients that it had before. It gets the rest
    /// when such a client reconnects.
    #[must_use]
    pub fn shortened(self) -> Self {
        match self {
            Self::Vm(process) | Self::Program(process, _) => Self::Vm(process.shortened()),
            Self::Name(mut hash) => {
                hash[4..].fill(0);
                Self::Name(hash)
            }
            Self::Token(_) | Self::Shared | Self::Copy(_) | Self::Jobs(_) => self,
        }
    }

    /// A shortened key does not say whether its process is a hypervisor.
    pub(crate) fn may_be_program(self) -> bool {
        matches!(self, Self::Program(..)) || matches!(self, Self::Vm(_)) && self == self.shortened()
    }

    /// Whether a record with this key is that of the client that shows the other.
    pub fn stands_for(self, shown: Self) -> bool {
        self == shown || self == shown.shortened()
    }

    /// Whether revoking one key must keep the other out too. A process stays out although a gateway's list of
    /// hypervisors has changed.
    pub fn is_same_client(self, other: Self) -> bool {
        match (self, other) {
            _ if self.stands_for(other) => true,
            (Self::Vm(process), other) | (other, Self::Vm(process)) => other.process() == Some(process),
            _ => false,
        }
    }
}

impl Process {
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
        let recorded = Key::Vm(process).shortened();
        for shown in [Key::Vm(process), Key::Program(process, 5)] {
            assert!(recorded.stands_for(shown) && recorded.is_same_client(shown));
        }
        for other in [Process { pid: 8, ..process }, Process { boot: 0xaaaa_1235, ..process }] {
            assert!(!recorded.is_same_client(Key::Vm(other)));
        }
    }
}
