//! The state's larger tables. Each keeps its own indexes up to date.

mod claims;
mod disks;
mod layers;
mod members;
mod outcomes;
mod slots;
mod verifiers;

pub(crate) use claims::Claims;
pub(crate) use disks::Disks;
pub(crate) use layers::Layers;
pub(crate) use members::Members;
pub(crate) use outcomes::{Outcomes, Product, Record};
pub(crate) use slots::Slots;
pub(crate) use verifiers::{Role, Verifiers};
