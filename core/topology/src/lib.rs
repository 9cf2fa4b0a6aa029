//! The lowest part of the replicated state: nodes, drives and gateways, and the seats and moves of each slot.
//!
//! This crate knows nothing of disks or of who uses them.
//!
//! - [`Topology`] has the tables and the queries, and [`Change`] applies events to it.
//! - [`Slot`] says which drives store a slot, and [`ReplicaSet`] which of them make a quorum.
//! - A [`Report`] is what a process says of itself in a heartbeat. It never passes through the log.

mod apply;
mod cost;
mod damage;
mod drive;
mod emptying;
mod encryption;
mod epoch;
mod era;
mod event;
mod gateway;
mod given_up;
mod grantors;
mod handovers;
mod hosts;
mod invariants;
mod levelling;
mod links;
mod loss;
mod lost_entries;
mod member;
mod overtaken;
mod per_drive;
mod pool;
mod quorum;
mod rejoin;
mod report;
mod safety;
mod seat;
mod seats;
mod services;
mod settings;
mod signed_watermarks;
mod slot;
mod slot_users;
mod space;
mod stand_in;
mod suspicion;
mod tables;
mod targets;
mod topology;
mod traffic;

pub use apply::{Change, HostChange, MAX_MOVES_INTO_NODE, NodeCredentials, Scratch, commands};
pub use cost::WORK_OF_LEVELLINGS;
pub use damage::BlockId;
pub use drive::{Drive, DriveInfo, DriveRemoval, Outage, Trouble};
pub use emptying::{Contents, EMPTIED_STORES};
pub use encryption::{BEING_ERASED, CONVERSION_STAGES, Conversion, ENCRYPTED_DRIVES, Protection};
pub use epoch::{Causes, EpochRecord};
pub use era::{Era, EraCause, EraStart, LOST_CHANGES};
pub use event::{Arrival, Departure, DriveArrival, DriveDeparture, Elapsed, PlannedMove, Rebalance};
pub use gateway::{GatewayMember, GatewayProcess, Session};
pub use given_up::{GivenUpStore, RECORDED_LOSSES};
pub use grantors::{Grantors, NAMED_GRANTORS, Settled};
pub use handovers::HELD_HANDOVERS;
pub use levelling::{Levelling, MAX_LEVELLINGS_OPENED};
pub use links::{Probed, Reach};
pub use lost_entries::{LostEntries, SetAside};
pub use member::{
    Absence, Intent, MaintenanceReservation, Member, MemberState, NAMED_ADDRESSES, Stock, VoterBoot,
};
pub use overtaken::Overtaken;
pub use per_drive::{PerDrive, Watermarks};
pub use pool::{DEFAULT_POOL, POOLS};
pub use quorum::ReplicaSet;
pub use rejoin::{LOGGED_REVERTS, Verdict};
pub use report::{
    BlindSpots, GatewayReport, HeartbeatId, Missing, Pace, Rates, ReceivedReport, Report, Reports,
    StoreReport, store_of,
};
pub use seat::{Seat, SeatChange, Standing};
pub use seats::can_serve;
pub use services::{Service, Services};
pub use settings::{Recovery, Settings};
pub use signed_watermarks::{Deposits, SIGNED_WATERMARKS, UnprovenRejoin};
pub use slot::{Move, MoveKind, Pass, Slot};
pub use space::SpaceEstimate;
pub use stand_in::{OWED_OFFERS, Spares};
pub use suspicion::{Suspicion, UNPLANNED_STAND_INS};
pub use tables::{Members, SlotRecord, Slots};
pub use targets::drive_for;
pub use topology::Topology;
pub use traffic::{Latencies, Ranking, Rate, Traffic};
