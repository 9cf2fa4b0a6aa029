//! What gateways and replicas say to each other, and its encoding.
//!
//! Every message carries the epoch it was made under (R4). Whatever decodes is well formed, so the
//! cores never meet a range outside an object or data of the wrong length.

mod frame;
mod reply;
mod request;

pub use frame::{MAX_DATA_BLOCKS, MAX_FRAME_BYTES, WireError};
pub use reply::{Answer, IndexPage, ObjectPage, Part, RUN_BLOCKS, RUNS, Refusal, Reply, Summary};
pub use request::{Ask, Fence, Query, Request, RequestId, Target, WriteKind};
