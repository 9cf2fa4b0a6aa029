//! Which slot an object is in, and which nodes should store a slot.
//!
//! Both are pure functions in integers and exactly rounded arithmetic, so every processor gets the same answer. They are part of
//! the data format: if either changed, nobody would find the blocks that are already stored. This crate knows
//! nothing of epochs, or of which nodes store a slot right now.

mod draw;
mod pool;
mod rendezvous;
mod stripe;
mod weights;

pub use draw::tie_break;
pub use pool::{Placements, PoolId, PoolSet, SLOT_LIMIT};
pub use rendezvous::{Candidate, Placement};
pub use stripe::{SLOT_COUNT, STRIPE_WIDTH, Salts, Stripes, max_slots};
pub use weights::chance_of_zone;
