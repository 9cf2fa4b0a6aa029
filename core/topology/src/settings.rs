//! The settings of the whole cluster.

use std::time::Duration;

use paddock_state_base::{Format, Outcome, Refusal};
use paddock_types::ClusterId;
use serde::{Deserialize, Serialize};

use crate::Topology;

/// The settings of the whole cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// Never changes. It is here so that every snapshot of the state names its cluster.
    pub cluster: ClusterId,
    /// How long a node may serve after a majority of the voters has answered its heartbeat.
    pub lease: Duration,
    /// How long an absent node keeps its slots.
    pub grace: Duration,
    /// How long a host keeps its disks while its gateway is absent, or its clients have not reconnected.
    pub hold: Duration,
    /// How long a removed disk can be restored, unless its space is needed.
    pub trash: Duration,
    pub recovery: Recovery,
    pub format: Format,
    // Zero by default, since it only slows a cluster. It lets a test of a few nodes meet the waits of a large cluster.
    // Set it for such a test alone. See journal/constants-of-size.md.
    /// Intervals and batches that depend on the cluster's size are those of at least this many nodes of twelve drives.
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub paced_as: u16,
}

/// Every interval or batch that depends on the cluster's size asks one of these.
impl Topology {
    pub fn paced_nodes(&self) -> u32 {
        u32::try_from(self.members().len()).unwrap_or(u32::MAX).max(self.settings.paced_as.into())
    }

    /// The least time between the revert checks that a node sends for resyncs. A wave gives every node dozens of new links
    /// within a second, and this keeps each grantor to some 3,000 checks in that second.
    pub fn background_check_gap(&self) -> Duration {
        Duration::from_micros(200) * self.paced_nodes()
    }

    pub fn paced_drives(&self) -> usize {
        self.drives().len().max(12 * usize::from(self.settings.paced_as))
    }
}

impl Settings {
    /// With a grace period shorter than a lease, even a restart of a node's process would have its data
    /// copied elsewhere.
    pub fn check_grace(grace: Duration, lease: Duration) -> Outcome {
        if grace < lease { Err(Refusal::GraceTooShort { min: lease }) } else { Ok(()) }
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            cluster: ClusterId::default(),
            lease: Duration::from_secs(5),
            grace: Duration::from_secs(600),
            hold: Duration::from_secs(120),
            trash: Duration::from_secs(24 * 3600),
            recovery: Recovery::default(),
            format: Format::NEWEST,
            paced_as: 0,
        }
    }
}

/// The operator's choices for recovery. Catch-up is never held back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    // Off by default, because lost copies are not made up for meanwhile. It leaves the drives and links to the guests.
    // Turn it on only for a short while, if moves hurt them. The gain was not measured. No journal entry covers it.
    pub paused: bool,
    // Off by default, because data then has fewer copies for longer. It bounds what recovery takes from the guests.
    // Set it if recovery fills a link that they need. The gain was not measured. No journal entry covers the cap.
    /// For each receiving node.
    pub cap_bytes_per_second: Option<u64>,
    // Off by default, because a drive that has lost writes unnoticed would then serve older data with no error. It ends
    // the wait for hosts that a blackout has killed after the grace period, with no operator. Turn it on if drives are
    // protected against loss of power, and never put back from copies. See journal/whole-copies.md.
    /// The balancer carries out the plan for whole copies.
    pub trusts_whole_copies: bool,
    /// It does so after this delay, unless the grace period ends first.
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub whole_copies_after: Option<Duration>,
}
