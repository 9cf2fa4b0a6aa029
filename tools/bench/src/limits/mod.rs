//! Short benchmarks, each of one event whose cost can grow with something that it should not depend on.
//!
//! Every figure is shown beside its goal. Each wait has a time limit, so that a build which misses a goal by far still
//! gives a figure.

pub(crate) mod catch_up;
pub(crate) mod idle_tokens;
pub(crate) mod new_clone;
pub(crate) mod rejoin;

use std::time::Duration;

use crate::system::{LARGE_DISK_BYTES, Shape};

/// No guest should wait longer.
const STALL_GOAL_MS: f64 = 100.0;

#[derive(Clone, Copy, Debug, serde::Serialize, clap::Args)]
struct Patience {
    /// Stop waiting for the cluster after this long, and report the time as over that
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    limit: Duration,
}

/// A cluster without disks.
fn shape(nodes: usize, zones: usize, gateways: usize) -> Shape {
    Shape { nodes, zones, gateways, disks: 0, disk_bytes: LARGE_DISK_BYTES }
}
