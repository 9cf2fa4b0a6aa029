//! Makes a value of any type that can be deserialized, so that no target lists variants or fields, and a new
//! message is fuzzed from the day that it is added.
//!
//! Random identifiers would be refused at the first check. So most are drawn from a [`Dictionary`] of those
//! that mean something in the target's state, and the rest are small or extreme.

mod dictionary;
mod generator;

pub(crate) use dictionary::Dictionary;
