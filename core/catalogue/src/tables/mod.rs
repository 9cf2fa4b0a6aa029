//! The catalogue's larger tables. Each has private fields, keeps its own indexes up to date, and checks its own invariants.

mod disks;
mod labels;
mod layers;
mod usage;

pub use disks::Disks;
pub use layers::{LayerRecord, Layers};
