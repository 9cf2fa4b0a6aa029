//! A model of mirrors: two sites, the store between them, their runners, guests and an operator.
//!
//! It has two protocols. [`decision`] and `proposed` have one that the product does not follow yet. `released` has that of
//! release 0.4.0, in which the search must find the known bugs, and `upgrade` leads a group from that to the other.
//! `world` has the disks and what can happen to them, and `promises` the checks, which are the same for both protocols.
//!
//! A disk's data is the set of the writes that it has had, and the time is the number of writes so far.
//! `journal/mirror-model.md` explains the design, and lists what is left out.

pub mod decision;
mod flaw;
mod promises;
mod proposed;
mod released;
mod search;
mod upgrade;
mod world;

pub use flaw::Flaw;
pub use promises::Breach;
pub use search::{Counterexample, Search};
pub use world::{Kind, Protocol};
