//! What every process needs in order to follow the cluster's log. This crate contains no Raft.
//!
//! A *learner* fetches committed entries, applies them in order, proposes events and keeps its process
//! registered with the cluster. It never votes. A node is a learner with a voter on top, which `paddock-consensus`
//! adds. A gateway is only a learner, and fetches excerpts of the state in place of entries.
//!
//! A gateway runs two state machines. Neither has sockets, files, clocks or threads.
//!
//! - [`GatewayControl`] keeps its excerpt up to date and proposes events.
//! - [`Liveness`] sends heartbeats to the voters and yields the lease. The driver gives it a thread and links
//!   of its own, so that load never looks like failure.
//!
//! The public modules, and [`Learner`], are the parts from which `paddock-consensus` builds a node's control
//! machine. A driver needs none of them.
//!
//! # Calling order
//!
//! Both machines are driven alike, with readings of the same clock:
//!
//! 1. Give the machine any number of inputs.
//! 2. Call `poll` until it returns `None`, and act on the outputs in the order given.
//! 3. Sleep until the next input or until `deadline`, whichever comes first.
//!
//! The machines talk through the driver: [`Output::Liveness`] goes to [`Liveness::control_update`], and
//! [`LivenessOutput::Control`] goes to [`GatewayControl::liveness_update`], in order and without loss.
//!
//! A message to a peer leaves over any open link to that peer, whichever side dialled, but never over one
//! that got a [`Rebuff`]. If there is no link, dial `address_of` the peer, and drop the message if that is `None`.
//! Messages may be lost, repeated or reordered.

mod addresses;
pub mod applied;
pub mod codec;
mod config;
mod directory;
mod drives;
mod excerpt;
mod fetcher;
mod first_state;
mod fork;
mod gateway;
mod learner;
pub mod liveness;
pub mod log;
pub mod message;
mod output;
pub mod proposer;
mod quorum_status;
mod registration;
mod vetting;

pub use addresses::{Rebuff, anchor_of, serves_anchor, serves_as_contact, whereabouts};
pub use codec::{FormatError, MAX_MESSAGE_BYTES, fits_an_entry};
pub use config::{Config, Role, Tuning};
pub use drives::{Condition, Diagnosis, DriveStatus, RejoinRequest};
pub use gateway::GatewayControl;
pub use learner::Learner;
pub use liveness::{
    ControlUpdate, HeardNote, HeartbeatNote, LinkOrder, Liveness, LivenessMessage, LivenessOutput,
    LivenessUpdate,
};
pub use message::Message;
pub use output::{Exit, Outbox, Output};
pub use paddock_contacts::{Anchor, Learned};
pub use quorum_status::{Heard, QuorumReport, QuorumStatus, RunningVoter, VoterState};

/// The smallest number of voters that is more than half of `voters`.
pub fn majority(voters: usize) -> usize {
    voters / 2 + 1
}
