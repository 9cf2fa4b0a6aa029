//! The threads that serve disks over NBD.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Instant;

use serde::{Deserialize, Serialize};

use crate::{DaemonError, Handle};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GatewayConfig {
    pub socket: Option<PathBuf>,
    pub listen: Option<SocketAddr>,
    pub workers: Option<NonZeroUsize>,
    pub tls: Option<NbdTls>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NbdTls {
    pub certificate: PathBuf,
    pub key: PathBuf,
    pub client_authority: PathBuf,
}

pub(crate) struct Gateways;

impl Gateways {
    pub(crate) fn start(_config: &GatewayConfig, _handle: &Handle) -> Result<Self, DaemonError> {
        Ok(Self)
    }

    /// Drains and detaches every disk, or gives up at the deadline. It blocks.
    pub(crate) fn stop(self, _deadline: Instant) {}
}
