//! Asks the gateways what their unanswered requests wait for, so that a run that hangs says why.

use paddock_gateway::Wait;

use super::World;
use crate::host::HostId;

impl World {
    /// The requests that the host's gateway has not answered, oldest first for each worker.
    pub(crate) fn waits_on(&self, host: HostId) -> Vec<Wait> {
        let gateways = self.host(host).process.iter().flat_map(|process| &process.gateways);
        gateways.flat_map(|gateway| gateway.waits()).collect()
    }

    /// Whether the host's gateway counts no answers of some node, because it takes that node for reverted.
    pub(crate) fn reports_rollback(&self, host: HostId) -> bool {
        let Some(process) = &self.host(host).process else { return false };
        let now = process.clock.read(self.now());
        process.gateways.iter().any(|gateway| gateway.report(now).rolled_back.is_some())
    }

    /// The oldest unanswered request of each gateway, as clauses to append to a failure's message.
    pub(crate) fn explain_waits(&self) -> String {
        let explain = |host| {
            let Wait { tag, export, reason, .. } = self.waits_on(host).into_iter().next()?;
            let (name, reason) = (&self.host(host).name, reason.describe(&self.head().clone().into()));
            Some(format!("; on {name}, operation {tag} on {export} waits for {reason}"))
        };
        self.running().filter_map(explain).collect()
    }
}
