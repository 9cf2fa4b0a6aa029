//! What the parts of a gateway share: the requests and answers of its front ends, its outputs, its tuning, and the
//! [`Context`] in which each part runs.

mod context;
mod io;
mod open_error;
mod output;
mod proposals;
mod tuning;
mod wait;

pub use context::Context;
pub use io::{ClientId, Data, Ending, Export, Extent, Fate, Io, IoError, Outcome};
pub use open_error::OpenError;
pub use output::Output;
pub use proposals::Proposals;
pub use tuning::{Fairness, Tuning};
pub use wait::{CallStatus, Need, Wait, WaitReason};
