//! An executable model of the replication rules: one block, five drives, and a log that every process learns late.
//!
//! A seed draws a mix of work and faults, and each step is checked. A [`Switch`] breaks one rule, and some seed must
//! then fail. That shows both that the rule is needed and that the checks can see it. The model asks the product's own
//! [`Seat`](paddock_membership::Seat), [`ReplicaSet`](paddock_membership::ReplicaSet) and [`pick`](paddock_types::pick).
//!
//! It leaves out the voters, space, time, and the return of a replaced drive to seats that are still lost. Only
//! `layers.rs` has more than one layer.

mod block;
pub mod cheap_reads;
mod checks;
mod cluster;
mod drive;
mod faults;
mod gateway;
mod layers;
pub mod mirror;
pub mod one_writer;
mod resync;
pub mod revert_checks;
pub mod reverted_gateway;
pub mod saved_guests;
mod search;
pub mod silence;
pub mod succession;
mod switch;
mod world;

pub use checks::Violation;
pub use switch::Switch;
pub use world::Reached;

/// One run, with at most one rule broken. `trace` gets a line for each step that did something.
pub fn run(seed: u64, broken: Option<Switch>, trace: Option<fn(&str)>) -> Result<Reached, Violation> {
    let rules = switch::Rules(broken);
    layers::run(seed, rules)?;
    world::World::new(seed, rules, trace).run()
}

/// The first of the seeds that fails, and how.
pub fn search(seeds: std::ops::Range<u64>, broken: Option<Switch>) -> Option<(u64, Violation)> {
    seeds.into_iter().find_map(|seed| Some((seed, run(seed, broken, None).err()?)))
}
