//! How a key stands with one export at one host, and the one table of how that changes.

use serde::{Deserialize, Serialize};

use crate::{Key, Program};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyState {
    /// The state has no record of the key.
    Unknown,
    /// Attached, with a connection to the gateway process that last said so.
    Connected,
    /// Attached, and its gateway has hung up on it. It may merely be idle: QEMU reconnects only for its next request.
    Awaited,
    /// Attached, and the network or a relay has ended its connection. Its machine may be dead, so its hold runs.
    Unreachable,
    /// A token that is attached, and that has no client.
    Idle,
    /// The client may or may not be done. It keeps nobody out, and may resume until the disk is changed.
    Lapsed,
    /// The client has lost the disk. Every gateway refuses it.
    Revoked,
    /// A revoked program whose host was readmitted before [`Format::THIRD`](paddock_state_base::Format::THIRD). The state would
    /// attach it, but no gateway asks for that.
    Readmitted,
    /// A revoked client that has stopped, as an operator says. It is refused all the same, but holds nothing else up.
    Stopped,
    /// A revoked client that had lapsed by itself, and so has had nothing taken from it. It is refused all the same.
    Closed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// The client opens the export, and nothing stands in its way.
    Connect,
    /// Its last connection has ended, and it did not close that.
    Await,
    /// The same, for a name whose connection the network or a relay has ended.
    Break,
    /// It may be done: it has closed after losing a connection, another boot has its host's name, or another client
    /// has come after its hold.
    Lapse,
    /// It is certainly done: its process has ended, or it has closed and has never lost a connection.
    End,
    /// Somebody else changes the disk, or an admin takes it.
    Revoke,
    /// What [`Step::CallStopped`] was before [`Format::THIRD`](paddock_state_base::Format::THIRD).
    Readmit,
    /// A VM that has kept its name migrates back.
    Forget,
    /// An operator says that the host's old guests have stopped.
    CallStopped,
    /// Before format 4: the same, and the host's programs that are no hypervisors have done with their old guests.
    ForgetProgram,
    /// A standby on its writer's own host has a write waiting.
    Write,
}

impl KeyState {
    /// The state of `key` after the step. A step that does not apply changes nothing.
    #[must_use]
    pub fn after(self, step: Step, key: Key) -> Self {
        use KeyState::*;
        use Step::*;
        match (self, step) {
            // Only an admin makes or ends a token's attachment. An unknown token is refused, and so needs no record.
            (Unknown, _) | (_, Revoke) | (Revoked | Readmitted | Stopped, End) if key.is_token() => Unknown,
            (_, Lapse | End) if key.is_token() => Idle,
            (_, Await | Break | Lapse | Revoke) if !key.may_reconnect() => Unknown,

            (Revoked | Stopped | Closed, Connect) => self,
            (_, Connect) => Connected,
            (Connected | Unreachable, Await) => Awaited,
            (Connected | Awaited, Break) => Unreachable,
            (Connected | Awaited | Unreachable, Lapse) => Lapsed,
            (Connected | Awaited | Unreachable | Lapsed, Revoke) => Revoked,
            (Revoked, Readmit) if key.may_be_program() => Readmitted,
            (Revoked | Readmitted | Stopped | Closed, ForgetProgram)
                if matches!(key, Key::Process(_, Program::AtSocket(_))) =>
            {
                Unknown
            }
            (Revoked | Readmitted | Closed, CallStopped | ForgetProgram) => Stopped,
            (_, Forget) if key.is_token() => self,
            (_, End) | (Awaited | Unreachable | Lapsed | Revoked | Readmitted | Stopped | Closed, Forget) => {
                Unknown
            }
            _ => self,
        }
    }

    /// Whether the export counts the key among its users.
    pub fn is_attached(self) -> bool {
        matches!(self, Self::Connected | Self::Awaited | Self::Unreachable | Self::Idle)
    }
}

impl Key {
    /// A shortened key does not say whether its process is a hypervisor.
    fn may_be_program(self) -> bool {
        matches!(self, Self::Process(_, Program::AtSocket(_)))
            || self.process().is_some() && self == self.shortened()
    }
}

impl Step {
    /// Whether a gateway can see this happen. The other steps are the cluster's and the operator's.
    pub fn is_seen_by_gateway(self) -> bool {
        matches!(self, Self::Connect | Self::Await | Self::Break | Self::Lapse | Self::End | Self::Write)
    }
}

#[cfg(test)]
mod tests {
    use paddock_types::Position;

    use super::KeyState::*;
    use super::Step::*;
    use super::*;
    use paddock_state_base::Token;

    use crate::Process;

    const STEPS: [Step; 11] =
        [Connect, Await, Break, Lapse, End, Revoke, Readmit, Forget, CallStopped, ForgetProgram, Write];
    const PROCESS: Process = Process { boot: 1, pid: 1, started: 1 };
    const SELF_ATTACHED: [Key; 3] =
        [Key::named([1; 16]), Key::vm(PROCESS), Key::Process(PROCESS, Program::AtSocket(1))];

    #[test]
    fn a_client_that_may_reconnect_is_forgotten_only_on_proof_or_by_force() {
        for key in SELF_ATTACHED {
            for from in [Connected, Awaited, Unreachable, Lapsed, Revoked, Readmitted, Stopped, Closed] {
                for step in STEPS.into_iter().filter(|&step| from.after(step, key) == Unknown) {
                    assert!(
                        matches!(
                            (step, key),
                            (End | Forget, _) | (ForgetProgram, Key::Process(_, Program::AtSocket(_)))
                        ),
                        "{key:?} is forgotten by {step:?} when {from:?}"
                    );
                }
            }
        }
    }

    #[test]
    fn no_step_attaches_a_revoked_key_and_only_a_program_is_readmitted() {
        for key in SELF_ATTACHED {
            assert!(STEPS.iter().all(|&step| !Revoked.after(step, key).is_attached()));
            assert!(STEPS.iter().all(|&step| !Stopped.after(step, key).is_attached()));
            assert!(STEPS.iter().all(|&step| !Closed.after(step, key).is_attached()));
            assert_eq!(
                Revoked.after(Readmit, key) == Readmitted,
                matches!(key, Key::Process(_, Program::AtSocket(_)))
            );
        }
    }

    #[test]
    fn only_an_admin_attaches_or_ends_a_token() {
        let key = Key::issued(Token { issued: Position(1), random: [1; 12] });
        for step in STEPS {
            assert_eq!(Unknown.after(step, key), Unknown);
            for from in [Connected, Awaited, Unreachable, Idle] {
                assert_eq!(from.after(step, key).is_attached(), step != Revoke, "{step:?} when {from:?}");
            }
        }
    }
}
