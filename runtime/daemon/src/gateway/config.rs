//! The `[nbd]` section of the configuration file, which sets up both front ends and their workers.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use paddock_frontend_nbd::Programs;
use serde::{Deserialize, Serialize};

use super::NbdTls;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GatewayConfig {
    /// A unix socket for NBD.
    pub socket: Option<PathBuf>,
    /// A TCP address for NBD. It must be a loopback address unless `tls` is set.
    pub listen: Option<SocketAddr>,
    /// A folder in which each empty file becomes a vhost-user-blk socket for the disk of that name.
    pub vhost_folder: Option<PathBuf>,
    /// The most threads that serve disks. By default half of the cores, and at most 8.
    pub workers: Option<NonZeroUsize>,
    /// Hang up on the NBD clients of a disk that grows, so that they reconnect and learn its new size.
    /// Only for a host whose clients all do reconnect.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub reconnect_on_growth: bool,
    /// The programs whose processes may write one disk together through `socket`, by their names in `ps`. By
    /// default only fio. Never name one that reconnects, nor a proxy.
    pub shared_writers: Option<Vec<String>>,
    /// Words in the names of the programs whose process is one VM, and so stays barred when its host is readmitted.
    pub hypervisors: Option<Vec<String>>,
    pub tls: Option<NbdTls>,
}

impl GatewayConfig {
    pub(crate) fn serves_disks(&self) -> bool {
        self.socket.is_some() || self.listen.is_some() || self.vhost_folder.is_some()
    }

    pub(super) fn pool(&self) -> paddock_client::Settings {
        paddock_client::Settings { workers: self.workers, reconnect_on_growth: self.reconnect_on_growth }
    }

    pub(super) fn nbd(&self) -> paddock_frontend_nbd::Config {
        let usual = Programs::default();
        paddock_frontend_nbd::Config {
            socket: self.socket.clone(),
            listen: self.listen,
            tls: self.tls.clone(),
            programs: Programs {
                shared_writers: self.shared_writers.clone().unwrap_or(usual.shared_writers),
                hypervisors: self.hypervisors.clone().unwrap_or(usual.hypervisors),
            },
        }
    }
}
