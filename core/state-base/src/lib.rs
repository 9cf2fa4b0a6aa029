//! What the parts of the replicated state share: why an event is refused, the cluster's [`Format`], and small checks.
//!
//! The state remembers the [`Refusal`] of each recent command, so that enum is encoded as one, with the few ids that it
//! names.

mod changes;
mod command;
mod format;
mod outcome;
mod refusal;
mod token;
mod unfinished;
pub mod visits;
pub mod words;

pub use changes::changed_keys;
pub use command::{Answer, Lifetime, Part, Rules, Target, Terms, Topic};
pub use format::{DISK_SERVICE, Feature, Format};
pub use outcome::{Outcome, apply_each, check_name, require};
pub use refusal::{Refusal, TokenRefusal, UnsafeToStop};
pub use token::{BadToken, Token};
pub use unfinished::{CopyId, SnapshotId, Unfinished};
