//! Ends a wait that only a gateway's word holds up, since a hostile gateway could keep that up for ever.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_admin_types::{Kind, Problem, Status};

use crate::Result;

/// A busy gateway is named now and then, for a write that a replica is about to fetch.
const PATIENCE: Duration = Duration::from_secs(15);

/// Each gateway that every status has named of late, and how long the wait had lasted when that began.
#[derive(Default)]
pub(crate) struct CutOffGateways(BTreeMap<String, Duration>);

impl CutOffGateways {
    pub(crate) fn follow(&mut self, status: &Status, waited: Duration) {
        let is_all_else_done = status.is_fully_replicated() && status.slots.moving == 0;
        let names = status.cut_off_gateways.iter().filter(|_| is_all_else_done);
        self.0 = names.map(|name| (name.clone(), self.0.get(name).copied().unwrap_or(waited))).collect();
    }

    pub(crate) fn check(&self, waited: Duration) -> Result<()> {
        let Some((name, _)) = self.0.iter().find(|&(_, &since)| waited > since + PATIENCE) else {
            return Ok(());
        };
        Err(Problem::new(
            Kind::Failed,
            "gateway_cut_off",
            format!("the gateway {name} does not reach every node"),
        )
        .because("its guests' new writes may have only two copies, and would wait if another zone stopped")
        .next("paddock status; repair that host's network, or revoke and evict it if it lies"))
    }
}
