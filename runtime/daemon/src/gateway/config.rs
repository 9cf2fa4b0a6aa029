//! The `[nbd]` section of the configuration file, which sets up the front ends and their workers.

use std::net::{SocketAddr, SocketAddrV4};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use paddock_frontend_nbd::Programs;
use serde::{Deserialize, Serialize};

use super::{GatewayError, NbdTls};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GatewayConfig {
    // Off unless set, because a node that only stores needs none; `init` and `join` set it. It lets this host's
    // programs open disks. Set it on every hypervisor. The gain was not measured. See journal/nbd-server.md.
    /// A unix socket for NBD.
    pub socket: Option<PathBuf>,
    // Off by default, because whoever reaches the address can write any disk. It serves clients that cannot use the
    // unix socket. Set it only for those. The gain was not measured. See journal/nbd-server.md and
    // journal/bugs/clients-at-one-address-cannot-be-told-apart.md.
    /// A TCP address for NBD. It must be a loopback address unless `tls` is set.
    pub listen: Option<SocketAddr>,
    // Off by default, because it needs a file for each disk and a guest whose memory is shared, and a slow request
    // holds up its queue: with 64 writes in flight, p99 was 3.3 to 4.0 ms against NBD's 2.1 to 2.3. It gains about
    // 0.1 ms a request in an emulated guest, and 1.24 to 1.49 times NBD's rate of 1 MiB writes. Set it where those
    // matter more than that tail. The figures are from before the fixes for correctness. See journal/vhost-user.md.
    /// A folder in which each empty file becomes a vhost-user-blk socket for the disk of that name.
    pub vhost_folder: Option<PathBuf>,
    // Off unless set, because it needs a port that only root can listen on; with the package, `init` and `join` set
    // it. It gives this host block devices. Set it wherever disks are mapped. See journal/nvme-target.md.
    /// A loopback address for NVMe/TCP. systemd must hold its port, unless that is below 1024.
    pub nvme: Option<SocketAddrV4>,
    /// Where `paddock gateway keep` listens. By default `/run/paddock-keeper.sock`, as in the package.
    pub keeper_socket: Option<PathBuf>,
    /// The most threads that serve disks. By default half of the cores, and at most 8.
    pub workers: Option<NonZeroUsize>,
    // Off by default, because the hang-up is an I/O error for a client that does not reconnect, and the gateway
    // cannot tell which do. It lets a running NBD guest use its disk's new size. Turn it on if all of the host's
    // clients reconnect. The gain was not measured. See journal/vhost-user.md.
    /// Hang up on the NBD clients of a disk that grows, so that they reconnect and learn its new size.
    /// Only for a host whose clients all do reconnect.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub reconnect_on_growth: bool,
    // Off for every program but fio, because a second process that writes a disk is mostly an accident that ruins it.
    // It lets a tool write from several processes. Name a program only if it keeps their writes apart itself. The
    // gain was not measured. See journal/bugs/second-process-wrote-a-disk.md.
    /// The programs whose processes may write one disk together through `socket`, by their names in `ps`. By
    /// default only fio. Never name one that reconnects, nor a proxy.
    pub shared_writers: Option<Vec<String>>,
    /// More programs whose process is one VM, by their names in `ps`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub hypervisors: Vec<String>,
    /// More programs that may open a disk by its plain name, because they use it themselves. Never name a proxy.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub direct_clients: Vec<String>,
    // Off by default, because it needs certificates, and the unix socket needs none. It gains NBD for other hosts,
    // encrypted and only for those with a certificate. Set it if `listen` is no loopback address. Neither its gain
    // nor its cost was measured. See journal/nbd-server.md.
    pub tls: Option<NbdTls>,
}

impl GatewayConfig {
    pub(crate) fn serves_disks(&self) -> bool {
        self.socket.is_some() || self.listen.is_some() || self.vhost_folder.is_some() || self.nvme.is_some()
    }

    /// Fails for a mistake that would show only when the gateway listens. A successor must not find it that late.
    pub(crate) fn check_listeners(&self) -> Result<(), GatewayError> {
        if let Some(address) = self.listen {
            paddock_frontend_nbd::Listener::secure(address, self.tls.as_ref())?;
        }
        match self.nvme.filter(|it| !it.ip().is_loopback()) {
            Some(address) => Err(paddock_frontend_nvme::StartError::Exposed(address).into()),
            None => Ok(()),
        }
    }

    pub(crate) fn keeper_socket(&self) -> &Path {
        self.keeper_socket.as_deref().unwrap_or(paddock_keeper::DEFAULT_SOCKET.as_ref())
    }

    pub(super) fn pool(&self) -> paddock_client::Settings {
        paddock_client::Settings { workers: self.workers, reconnect_on_growth: self.reconnect_on_growth }
    }

    pub(super) fn nbd(&self) -> paddock_frontend_nbd::Config {
        let usual = Programs::default();
        paddock_frontend_nbd::Config {
            socket: self.socket.clone(),
            programs: Programs {
                shared_writers: self.shared_writers.clone().unwrap_or(usual.shared_writers),
                hypervisors: [usual.hypervisors, self.hypervisors.clone()].concat(),
                direct_clients: [usual.direct_clients, self.direct_clients.clone()].concat(),
            },
        }
    }
}
