//! Which slot an object is in, and which nodes should hold a slot.
//!
//! Both are pure functions in integer arithmetic, so every processor gets the same answer. They are
//! part of the data format: changing either would strand every stored block. This crate knows
//! nothing of epochs, or of who holds a slot right now.

mod draw;
mod rendezvous;
mod stripe;

pub use rendezvous::{Candidate, Placement};
pub use stripe::{SLOT_COUNT, STRIPE_WIDTH, max_slots, objects_in, slot_of, slots_of};
