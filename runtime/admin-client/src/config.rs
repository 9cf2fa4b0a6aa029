//! `admin.toml`: the nodes to which an operator's commands go, and the credential that they present.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::net::SocketAddrV4;
use std::path::{Path, PathBuf};
use std::{fs, io};

use paddock_admin_types::{Kind, Problem};
use paddock_credentials::{Authority, Role, Serial};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AdminConfig {
    /// Relative to this file's folder.
    pub credential: PathBuf,
    /// Any node's credential, relative to this file's folder. Commands work without a quorum only if they can read it.
    #[serde(default = "default_node_credential")]
    pub node_credential: PathBuf,
    /// Some nodes, as `host:port`. Any one that has a quorum will do.
    pub nodes: Vec<String>,
    // Off unless set, because it needs a file that the admin may write; `AdminConfig::new` sets it. With it commands
    // work while all of `nodes` are down. Set it wherever that file can be written. The gain was not measured. See
    // journal/admin-api.md.
    /// A file that caches the addresses of other nodes, which responses list. Relative to this file's folder.
    pub remember: Option<PathBuf>,
    /// Where gateways serve NBD, for the URIs that commands print.
    #[serde(default = "default_socket")]
    pub socket: PathBuf,
    /// The gateways that serve NBD elsewhere, by name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub sockets: BTreeMap<String, PathBuf>,
    /// The gateways that serve NVMe/TCP elsewhere than at 127.0.0.1:4420, by name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub portals: BTreeMap<String, SocketAddrV4>,
}

impl AdminConfig {
    const FILE: &str = "admin.toml";

    pub fn new(nodes: Vec<String>, socket: PathBuf) -> Self {
        let (node_credential, remember) = (default_node_credential(), Some("admin.nodes".into()));
        Self {
            credential: "admin.pem".into(),
            node_credential,
            nodes,
            remember,
            socket,
            sockets: BTreeMap::new(),
            portals: BTreeMap::new(),
        }
    }

    pub fn path_in(folder: &Path) -> PathBuf {
        folder.join(Self::FILE)
    }

    pub fn load(path: &Path) -> Result<Self, Problem> {
        let unusable = |cause: &dyn Display| {
            Problem::new(Kind::Invalid, "bad_config", format!("cannot use {}", path.display()))
                .because(cause)
                .next("run this as root on the cluster's first host, or set PADDOCK_CONFIG to an admin.toml; `paddock join admin` makes one")
        };
        let text = fs::read_to_string(path).map_err(|error| unusable(&error))?;
        let mut config: Self = toml::from_str(&text).map_err(|error| unusable(&error.message()))?;
        if config.nodes.is_empty() {
            return Err(unusable(&"it lists no nodes"));
        }
        for file in config.remember.iter_mut().chain([&mut config.credential, &mut config.node_credential]) {
            *file = path.with_file_name("").join(&file);
        }
        Ok(config)
    }

    /// Writes the configuration into `folder`, beside the credential of a new cluster's first admin, and returns its path.
    pub fn issue(&self, authority: &Authority, folder: &Path) -> Result<PathBuf, Problem> {
        let failed = |error: &dyn Display| Problem::from_error(Kind::Failed, "cannot_write", error);
        let credential =
            authority.issue_with(Role::Admin, "admin", Serial::FIRST).map_err(|error| failed(&error))?;
        credential.save(&folder.join(&self.credential)).map_err(|error| failed(&error))?;
        let path = Self::path_in(folder);
        self.save(&path)
            .map_err(|error| failed(&format_args!("cannot write {}: {error}", path.display())))?;
        Ok(path)
    }

    /// Replaces the file in one step, so that a command never reads half of it.
    pub fn save(&self, path: &Path) -> io::Result<()> {
        paddock_durable::replace(path, toml::to_string_pretty(self).map_err(io::Error::other)?)
    }
}

fn default_node_credential() -> PathBuf {
    "node.pem".into()
}

fn default_socket() -> PathBuf {
    paddock_admin_types::DEFAULT_SOCKET.into()
}
