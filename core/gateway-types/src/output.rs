//! What the gateway asks of its driver.

use std::sync::Arc;

use paddock_membership::{Entry, Event, Subject};
use paddock_types::{DriveId, NodeId, Position};
use paddock_wire::Request;

use crate::{ClientId, Data, Export, IoError, OpenError, Outcome};

#[derive(Clone, Debug)]
pub enum Output {
    Request {
        to: DriveId,
        request: Request,
    },
    Propose(Event),
    /// A refusal brought these log entries. The learner should apply those that come next.
    Offer(Vec<Arc<Entry>>),
    /// The node `hint` has reached `position`, or else some voter may have. The learner should fetch the log up to there
    /// at once.
    Behind {
        position: Position,
        hint: Option<NodeId>,
    },
    /// A drive has a write that this gateway has forgotten, so its host was reverted with its memory. End the process.
    Reverted,
    /// The views must cover this subject, until it is released.
    Hold(Subject),
    Release(Subject),
    Opened {
        client: ClientId,
        result: Result<Export, OpenError>,
    },
    /// Some of a read's data, which begins `at` bytes into the request. Only a client that has asked for pieces gets them,
    /// in any order. Unless the read fails, they cover it, and its result is then [`Outcome::Done`].
    Piece {
        client: ClientId,
        tag: u64,
        at: u32,
        data: Data,
    },
    Done {
        client: ClientId,
        tag: u64,
        result: Result<Outcome, IoError>,
    },
    /// The request was not started, or not finished, because the client may have given its connection up and gone on over
    /// another, or may go on at this gateway's successor. The same goes for the connection's further requests. The front end must hang up, and must not
    /// answer them.
    Superseded {
        client: ClientId,
        tag: u64,
    },
}
