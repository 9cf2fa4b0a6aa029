//! The group layer: puts events in one total order, hands it to every process, and keeps leases (R1-R3).
//!
//! Every process, node or gateway, runs two machines. Neither has sockets, files, clocks or threads.
//!
//! - [`Control`] follows the order and proposes events. On a seat it also takes part in ordering them.
//! - [`Pulse`] heartbeats the seats and yields the lease. It has a thread and links of its own, so that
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
//! The two talk through the driver: [`Output::Pulse`] goes to [`Pulse::notice`], and
//! [`PulseOutput::Control`] to [`Control::news`], in order and without loss.
//!
//! A message to a peer leaves over any open link to it, whichever side dialled. If there is none, dial
//! `address_of` the peer, and drop the message if that is `None`. Messages may be lost, repeated or reordered.
//!
//! All that a node keeps is one file, which [`genesis`] or the first [`Write`] creates.

mod census;
mod chair;
mod codec;
mod config;
mod control;
mod feed;
mod file;
mod follower;
mod keeper;
mod ledger;
mod message;
mod order;
mod output;
mod presence;
mod proposer;
mod pulse;
mod queue;
mod recall;
mod restart;
mod seats;
mod upload;
mod witness;

pub use census::{Census, Heard, SeatState};
pub use codec::{FormatError, MAX_MESSAGE_BYTES, fits_an_entry};
pub use config::{Config, Role, Tuning};
pub use control::Control;
pub use file::{Write, genesis, padding, recorded_view};
pub use message::Message;
pub use output::{Exit, Output};
pub use pulse::{Beat, News, Notice, Pulse, PulseOutput};
pub use upload::{Encoded, Unencoded};
