//! The data protocol: the requests that gateways and resyncing nodes send to replicas, the replies, and their
//! encoding.
//!
//! Every message carries the epoch under which it was made (fencing rule). Decoding also validates, so the
//! cores never meet a range outside an object, or data of the wrong length.

mod encoded_refusal;
mod frame;
mod group;
mod reply;
mod request;

pub use frame::{MAX_DATA_BLOCKS, MAX_FRAME_BYTES, WireError};
pub use group::{Group, WholeObject};
pub use reply::{IndexPage, ObjectPage, Part, RUN_BLOCKS, RUNS, Refusal, Reply, ReplyBody, Summary};
pub use request::{
    Class, FencingToken, Query, Request, RequestBody, RequestId, Target, WriteKind, read_work, write_work,
};
