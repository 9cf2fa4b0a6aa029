//! Which slot an object is in, and which nodes should store a slot.
//!
//! Both are pure functions in integer arithmetic, so every processor gets the same answer. They are part of
//! the data format: if either changed, nobody would find the blocks that are already stored. This crate knows
//! nothing of epochs, or of which nodes store a slot right now.

mod draw;
mod rendezvous;
mod stripe;

pub(crate) use rendezvous::{Candidate, Placement};
pub(crate) use stripe::{Salts, slots_of};
