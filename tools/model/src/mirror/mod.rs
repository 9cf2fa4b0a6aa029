//! A model of mirrors: two sites, the store between them, their runners, guests and an operator.
//!
//! A site decides its steps in one of two ways. `present` calls the product's own [`paddock_mirror::next`]. `released` has
//! the rules of release 0.4.0, in which the search must find the known bugs, and beside which a mirror must go on. `survey`
//! has the points that both send, `world` the disks and what can happen to them, and `promises` the checks.
//!
//! A disk's data is the set of the writes that it has had, and the time is the number of writes so far.
//! `journal/mirror-model.md` explains the design, and lists what is left out.

mod flaw;
mod present;
mod promises;
mod released;
mod search;
mod survey;
mod world;

pub use flaw::Flaw;
pub use promises::Breach;
pub use search::{Counterexample, Search};
pub use world::{Kind, Protocol};
