#![allow(unused_variables, clippy::todo)]
use std::ops::RangeInclusive;

use paddock_types::{Digest, Epoch, Mark, ObjectId, SlotId};

use crate::{Device, Done, Io, IoId, Losses, Op, OpError, OpenError, Outcome, Settings};

pub struct Store {}

impl Store {
    /// Recovers the store on the device, or formats the device if it is blank.
    pub fn open(device: &mut impl Device, settings: Settings) -> Result<Self, OpenError> {
        todo!()
    }
    pub fn submit(&mut self, token: u64, op: Op) {
        todo!()
    }
    pub fn poll_done(&mut self) -> Option<(u64, Result<Done, OpError>)> {
        todo!()
    }
    pub fn poll_io(&mut self) -> Option<Io> {
        todo!()
    }
    pub fn poll_background_io(&mut self) -> Option<Io> {
        todo!()
    }
    pub fn complete(&mut self, id: IoId, outcome: Outcome) {
        todo!()
    }
    pub fn tenure(&self, slot: SlotId) -> Option<Epoch> {
        todo!()
    }
    pub fn slots(&self) -> impl Iterator<Item = (SlotId, Epoch)> {
        std::iter::empty()
    }
    pub fn objects(&self, range: RangeInclusive<ObjectId>) -> impl Iterator<Item = (ObjectId, Digest)> {
        std::iter::empty()
    }
    pub fn slot_digest(&self, slot: SlotId) -> Digest {
        todo!()
    }
    pub fn mark(&self) -> Mark {
        todo!()
    }
    pub fn lost(&self) -> Losses {
        todo!()
    }
    pub fn used_bytes(&self) -> u64 {
        todo!()
    }
    pub fn capacity_bytes(&self) -> u64 {
        todo!()
    }
}
