//! Decides which of a mirror's two sites is a group's source. The runner, the operators' commands and the model all call
//! [`next`] with what they have looked up, carry its step out, and call it again.
//!
//! Each site has a [`Record`] of the group in its log, and publishes copies of that, its *notes*, in the store. A site may
//! see any of the other's earlier notes, or none. So a note only proves what once was, and never what is. A process may be
//! paused at any step, so each change names the version of the record that it replaces.
//!
//! One decision needs more: after a demotion, either site may open the group without force, and only one must. So the
//! demotion first stores a *permit* for each site. A site deletes the other's permit, and opens the group only if it can
//! still read its own after that.
//!
//! [`claims`] turns what release 0.4.0 has left into records, so no rule here knows that release.

pub mod claims;
mod decision;
mod standing;

pub use paddock_catalogue::{
    MirrorMark as Mark, MirrorPoint as Point, MirrorRecord as Record, MirrorSide as Side,
};

pub use self::decision::{Disks, Facts, Marks, Order, Permits, Refusal, Step, next};
pub use self::standing::{Note, Standing};
