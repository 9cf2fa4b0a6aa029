//! A deterministic simulator for whole clusters.
//!
//! It runs the production cores (group layer, membership, replica, store, gateway) over a simulated
//! network, clocks and devices, and checks the promises while it breaks things. A seed decides everything.
//!
//! - [`run`](mod@run) plays one seed: a random cluster, load and storm of faults, then a calm.
//! - [`story`] plays what a test tells it to, under the same checks.
//!
//! Underneath both, `world` moves time and messages between each `host`, `guest` keeps the record
//! of what was asked and answered, and `check` judges.

mod check;
mod clock;
mod event_queue;
mod features;
mod guest;
mod host;
mod network;
mod rng;
mod run;
mod setup;
pub mod story;
mod totals;
mod trace;
mod world;

pub use check::{Anomaly, Discontinuity, OwnershipError, Violation};
pub use features::{Feature, Features};
pub use guest::Value;
pub use run::{Failure, run};
pub use totals::{Fault, Totals, Work};
pub use trace::{Detail, Trace};
