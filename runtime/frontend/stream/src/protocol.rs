//! What a [`Connection`](crate::Connection) needs from the protocol that it carries.

use paddock_client::{Disconnect, Ending, Export, Io, IoError, Outcome, RequestCost};
use paddock_stream::Payload;
use paddock_succession::saved;

pub trait Protocol: Send {
    /// Consumes the front of `input`, up to the next I/O. No request takes memory until `admit` has agreed.
    fn decode(
        &mut self,
        input: &mut &[u8],
        admit: impl FnMut(RequestCost) -> bool,
    ) -> Result<Step, Disconnect>;

    /// The data of an admitted write, while part of it has yet to arrive.
    fn payload(&mut self) -> Option<&mut Payload>;

    /// See [`Frontend::complete`](paddock_client::Frontend::complete).
    fn complete(&mut self, tag: usize, result: Result<Outcome, IoError>) -> Option<Io>;

    /// The bytes to send, as pieces for a vectored write.
    fn unsent(&self) -> impl Iterator<Item = &[u8]>;

    /// Returns the admitted memory of the requests whose replies have now left entirely.
    fn sent(&mut self, bytes: usize) -> usize;

    /// Makes sure that some byte is [unsent](Self::unsent), if the protocol allows that. A request must be unanswered.
    /// Returns false if the client must be hung up on instead, since no byte can show that it is still there.
    fn begin_reply(&mut self) -> bool {
        true
    }

    /// Whether the socket's peer may be a proxy, which can keep its client's close back.
    fn is_relayed(&self) -> bool {
        false
    }

    /// Whether the input ends with a goodbye, if `rest` is all that has not been decoded.
    fn ends_with_goodbye(&self, _rest: &[u8]) -> bool {
        false
    }

    /// Whether some programs end by merely closing their socket.
    fn may_end_without_goodbye(&self) -> bool {
        false
    }

    /// Whether a client that sends no more is owed no reply.
    fn is_idle(&self) -> bool;

    /// See [`Frontend::announce_growth`](paddock_client::Frontend::announce_growth).
    fn announce_growth(&mut self, export: Export) -> bool;

    /// See [`Frontend::gives_up_at_end`](paddock_client::Frontend::gives_up_at_end).
    fn gives_up_at_end(&self) -> bool {
        false
    }

    /// See [`Frontend::save`](paddock_client::Frontend::save).
    fn save(&self, stream: saved::Stream) -> Option<saved::Transport>;

    /// Is called for an inherited connection, once its disk is open again.
    fn resume(&mut self, _: Export) {}

    /// What it means that the other side has ended the connection. `rest` is the start of what was never decoded.
    fn ending(&self, rest: &[u8]) -> Ending;
}

pub enum Step {
    /// I/O to submit, with its tag.
    Io(usize, Io),
    /// The input is used up.
    NeedsInput,
    /// The next request was not admitted.
    Deferred,
    /// No more input is taken. The connection ends once the protocol is idle.
    Ended,
}
