//! The cluster's state: members, slots and disks, derived from the ordered events.
//!
//! Every process applies the same entries and so holds the same [`State`]. This crate does not know
//! how entries get their order, nor how blocks are read, written or stored.

mod disk;
mod event;
mod member;
mod report;
mod slot;
mod state;
mod view;

pub use disk::{Attachment, Disk, GatewayMember, Layer, Session};
pub use event::{Entry, Event, Proposal, ProposalId};
pub use member::{Member, MemberState};
pub use report::{GatewayReport, Report, StoreReport};
pub use slot::{Holder, Move, Slot};
pub use state::{Recovery, Settings, State};
pub use view::View;
