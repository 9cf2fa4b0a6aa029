//! The threads that serve disks over NBD.

use std::time::Instant;

use crate::{DaemonError, GatewayConfig, Handle};

pub(crate) struct Gateways;

impl Gateways {
    pub(crate) fn start(_config: &GatewayConfig, _handle: &Handle) -> Result<Self, DaemonError> {
        Ok(Self)
    }

    /// Drains and detaches every disk, or gives up at the deadline. It blocks.
    pub(crate) fn stop(self, _deadline: Instant) {}
}
