//! What gateways and replicas say to each other, and its encoding.
//!
//! Every message carries the epoch it was made under (fencing rule). Whatever decodes is well formed, so the
//! cores never meet a range outside an object or data of the wrong length.

mod frame;
mod reply;
mod request;

pub use frame::{MAX_DATA_BLOCKS, MAX_FRAME_BYTES, WireError};
pub use reply::{IndexPage, ObjectPage, Part, RUN_BLOCKS, RUNS, Refusal, Reply, ReplyBody, Summary};
pub use request::{FencingToken, Query, Request, RequestBody, RequestId, Target, WriteKind};
