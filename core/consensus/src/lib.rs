//! The group layer: puts events in one total order, hands it to every process, and keeps leases (R1-R3).
//!
//! Every process, node or gateway, runs two machines. Neither has sockets, files, clocks or threads.
//!
//! - [`Control`] follows the order and proposes events. On a voter it also takes part in ordering them.
//! - [`Liveness`] heartbeats the voters and yields the lease. It has a thread and links of its own, so that
//!   load cannot starve it.
//!
//! # Calling order
//!
//! Both are driven alike, and with readings of the same clock:
//!
//! 1. Give the machine any number of inputs.
//! 2. Call `poll` until it returns `None`, and act on the outputs in the order given.
//! 3. Sleep until the next input or until `deadline`, whichever comes first.
//!
//! The two talk through the driver: [`Output::Liveness`] goes to [`Liveness::control_update`], and
//! [`LivenessOutput::Control`] to [`Control::liveness_update`], in order and without loss.
//!
//! A message to a peer leaves over any open link to it, whichever side dialled. If there is none, dial
//! `address_of` the peer, and drop the message if that is `None`. Messages may be lost, repeated or reordered.
//!
//! All that a node keeps is one file, which [`genesis`] or the first [`Write`] creates.

mod attester;
mod chair;
mod codec;
mod config;
mod control;
mod feed;
mod file;
mod follower;
mod keeper;
mod ledger;
mod liveness;
mod message;
mod order;
mod output;
mod presence;
mod proposer;
mod queue;
mod quorum_status;
mod recall;
mod restart;
mod upload;
mod voters;

pub use codec::{FormatError, MAX_MESSAGE_BYTES, fits_an_entry};
pub use config::{Config, Role, Tuning};
pub use control::Control;
pub use file::{Write, genesis, padding, recorded_view};
pub use liveness::{ControlUpdate, Liveness, LivenessMessage, LivenessOutput, LivenessUpdate};
pub use message::Message;
pub use output::{Exit, Output};
pub use quorum_status::{Heard, QuorumStatus, VoterState};
pub use upload::{Encoded, Unencoded};
