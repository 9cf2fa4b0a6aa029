//! Applies the events about nodes, drives, gateways and slots.
//!
//! Each function checks its event against the topology that the event meets. One that does not fit is refused, and
//! changes nothing.

mod accept_loss;
pub mod commands;
mod drives;
mod emptying;
mod encryption;
mod era;
mod gateways;
mod given_up;
mod levelling;
mod links;
mod lost_entries;
mod maintenance;
mod members;
mod move_index;
mod moves;
mod pools;
mod seats;
mod signed_watermarks;
mod suspicion;

use std::cell::{Cell, OnceCell};
use std::collections::BTreeSet;

use paddock_state_base::Part;
use paddock_types::{DriveId, Epoch, GatewayId, Position, SlotId};

use self::move_index::MoveIndex;
use crate::{Causes, Topology};

pub use moves::MAX_MOVES_INTO_NODE;

/// An event being applied to the topology.
pub struct Change<'a> {
    state: &'a mut Topology,
    credentials: &'a mut dyn NodeCredentials,
    /// The number of the epoch that the entry makes, if it has any causes in the end.
    epoch: Epoch,
    scratch: &'a mut Scratch,
}

/// What the topology keeps from one event of an entry to the next.
#[derive(Default)]
pub struct Scratch {
    pub causes: Causes,
    /// The gateways that have come or gone. The caller takes them after each event, and reviews their disks.
    pub changed_hosts: Vec<HostChange>,
    /// The drives that have rejoined, gone `Out`, or had a part in an accepted loss. The caller takes them after the entry.
    pub changed_drives: BTreeSet<DriveId>,
    /// The slots in which a fill has been handed over. The caller takes them after the entry.
    pub filled_slots: Vec<SlotId>,
    move_index: OnceCell<MoveIndex>,
    moves_passed_over: Cell<usize>,
    holds_handovers: bool,
    /// How many seats wait for their drives, of nodes whose reservations the entry has ended.
    seats_released: usize,
}

/// A host whose gateway has started, is heard again, or has stopped.
#[derive(Clone, Copy, Debug)]
pub struct HostChange {
    pub host: GatewayId,
    /// The host's last process is gone, and with it the hints that it owed.
    pub has_ended: bool,
}

/// What a node's join, rejoin and removal need of the cluster's credentials.
pub trait NodeCredentials {
    /// The highest serial that the subject is known to have had.
    fn serial_of(&self, subject: &str) -> Option<u64>;

    /// Another node's name with the id of `name`, whose revocation covers this serial.
    fn revoked_with_id_of(&self, name: &str, serial: u64) -> Option<&str>;

    fn record(&mut self, subject: &str, serial: u64);

    /// A serial above all that are known.
    fn draw_serial(&mut self, clock: u64) -> u64;

    /// `node` is the node's name if it may have used one of these credentials.
    fn revoke(&mut self, subject: &str, through: u64, node: Option<&str>, position: Position);
}

impl Part for Topology {
    type Change<'a> = Change<'a>;
}

impl<'a> Change<'a> {
    pub fn new(
        state: &'a mut Topology,
        credentials: &'a mut dyn NodeCredentials,
        epoch: Epoch,
        scratch: &'a mut Scratch,
    ) -> Self {
        Self { state, credentials, epoch, scratch }
    }
}
