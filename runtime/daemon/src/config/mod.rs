//! A process's configuration file. `paddock.example.toml` explains every field.

mod checks;

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::{fs, io};

use paddock_membership::Format;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use crate::{DaemonError, DriveConfig, GatewayConfig, NbdTls};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub credential: PathBuf,
    #[serde(default)]
    pub contacts: Vec<SocketAddr>,
    // Off unless set; `init` and `join` set it for a node on the default port. It gains metrics, and a node's web
    // page. It is off because it answers anybody over plain HTTP. Set it where Prometheus scrapes this process. The
    // gain was not measured. See journal/web-page.md.
    pub metrics: Option<MetricsAddress>,
    // Off by default, because that port answers anybody, and these metrics name tenants' disks. It gains each disk's
    // figures with no credential, and with no node that gathers them. Set it where only Prometheus reaches the port.
    // See journal/disk-figures.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub disk_metrics: bool,
    // Off by default, because a node uses its own address and the kernel's choice suits most gateways. It gains a
    // fixed address for outgoing connections. Set it on a host with several, if a firewall or a route needs one of
    // them. The gain was not measured. No journal entry covers it.
    pub source: Option<IpAddr>,
    // Off by default, because a hold that is forgotten shows only months later, as a feature that is refused. It
    // gains a way back from an upgrade. Set it on every node before the upgrade, and remove it afterwards. The gain was
    // not measured. See journal/upgrades.md.
    pub hold_format: Option<Format>,
    pub node: Option<NodeConfig>,
    #[serde(default)]
    pub nbd: GatewayConfig,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged, expecting = r#"write a port, such as 7401, or an address, such as "10.0.0.4:7401""#)]
pub enum MetricsAddress {
    /// At the IP address of the node, so that it moves with the node.
    Port(u16),
    Full(SocketAddr),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub address: SocketAddr,
    pub data: PathBuf,
    #[serde(rename = "capacity", default, deserialize_with = "size")]
    pub capacity_bytes: Option<u64>,
    pub zone: Option<String>,
    /// Counts only when the node joins.
    pub pool: Option<String>,
    #[serde(default = "NodeConfig::default_weight")]
    pub weight: u32,
    /// A short way to list drive 1.
    pub device: Option<PathBuf>,
    // Off on every node but the first, because whoever steals the key can sign new credentials. It lets hosts join
    // and renew through this node. Set it on a second, well guarded node if that must work while the first is down.
    // The gain was not measured. See journal/security.md.
    pub authority: Option<PathBuf>,
    // Off unless set, because it needs a private folder on a tmpfs; `init` and `join` set it. With it a node proves
    // its drive after a crash of its process, which otherwise counts as a loss of power. Set it on every node. The
    // gain was not measured. See journal/voter-recovery.md.
    pub notes: Option<PathBuf>,
    #[serde(rename = "store_memory", default, deserialize_with = "size")]
    pub store_memory_bytes: Option<u64>,
    // Off by default, because a pinned thread cannot leave a core that something else keeps busy. It saves a fifth of
    // a node's CPU at a light load. Set it on a host that only stores. See journal/node-data-path.md.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cores: Vec<u16>,
    // Off by default, because it takes up to a core for each drive. 2000 shortens the requests of a light load by a
    // quarter. Set it on a host with cores to spare. See journal/node-data-path.md.
    pub poll_microseconds: Option<u16>,
    // Off by default, because a stray file could then fail a drive. It lets `paddock dev fail-drive` work, and
    // `paddock dev up` sets it. Never set it in production. See journal/a-thread-for-each-drive.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub inject_faults: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drives: Vec<DriveConfig>,
}

impl Config {
    /// For what a process keeps until its next start. It is the credential's folder, unless systemd provides one.
    pub(crate) fn state_folder(&self) -> PathBuf {
        let beside = || self.credential.parent().unwrap_or(Path::new("")).to_owned();
        std::env::var_os("STATE_DIRECTORY").map_or_else(beside, PathBuf::from)
    }

    /// Where the process's gateway listens for commands from its own host.
    pub fn operator_socket(&self) -> PathBuf {
        let beside = self.nbd.socket.as_ref().or(self.nbd.vhost_folder.as_ref());
        beside.map_or_else(|| self.state_folder().join("gateway.ctl"), |it| it.with_extension("ctl"))
    }

    pub const EXAMPLE: &str = include_str!("../../paddock.example.toml");

    pub fn new(credential: PathBuf) -> Self {
        let (contacts, metrics, disk_metrics, source, hold_format, node, nbd) = Default::default();
        Self { credential, contacts, metrics, disk_metrics, source, hold_format, node, nbd }
    }

    /// Relative paths in the file are resolved against its folder.
    pub fn load(path: &Path) -> Result<Self, DaemonError> {
        let bytes = fs::read(path).map_err(DaemonError::file(path))?;
        let malformed = |source| DaemonError::Config { path: path.into(), source: Box::new(source) };
        let text = String::from_utf8(bytes)
            .map_err(|_| malformed(Error::custom("it is not UTF-8; save it in that encoding")))?;
        let mut config: Self = toml::from_str(&text).map_err(malformed)?;
        let folder = path.parent().unwrap_or(Path::new(""));
        let senseless = |reason| malformed(Error::custom(reason));
        for (key, path) in config.paths() {
            *path = checks::resolve(key, folder, path).map_err(senseless)?;
        }
        checks::check(&config).map_err(senseless)?;
        Ok(config)
    }

    /// Writes each key under the comment that explains it in the example.
    pub fn save(&self, path: &Path) -> Result<(), DaemonError> {
        let text = toml::to_string(self).map_err(io::Error::other);
        text.and_then(|text| paddock_durable::replace(path, explained(&text)))
            .map_err(DaemonError::file(path))
    }

    pub(crate) fn metrics_address(&self) -> Result<Option<SocketAddr>, DaemonError> {
        match (self.metrics, &self.node) {
            (None, _) => Ok(None),
            (Some(MetricsAddress::Full(address)), _) => Ok(Some(address)),
            (Some(MetricsAddress::Port(port)), Some(node)) => Ok(Some((node.address.ip(), port).into())),
            (Some(MetricsAddress::Port(port)), None) => Err(DaemonError::MetricsWithoutAddress(port)),
        }
    }

    /// The newest format that this process admits to understanding.
    pub(crate) fn format(&self) -> Format {
        self.hold_format.map_or(Format::NEWEST, |held| held.min(Format::NEWEST))
    }

    /// Each with its key.
    fn paths(&mut self) -> impl Iterator<Item = (&'static str, &mut PathBuf)> {
        let mut paths = vec![
            ("credential", Some(&mut self.credential)),
            ("socket", self.nbd.socket.as_mut()),
            ("vhost_folder", self.nbd.vhost_folder.as_mut()),
            ("keeper_socket", self.nbd.keeper_socket.as_mut()),
        ];
        if let Some(NbdTls { certificate, key, client_authority }) = &mut self.nbd.tls {
            paths.extend([
                ("certificate", Some(certificate)),
                ("key", Some(key)),
                ("client_authority", Some(client_authority)),
            ]);
        }
        if let Some(NodeConfig { data, device, authority, notes, drives, .. }) = &mut self.node {
            paths.extend([("data", Some(data)), ("device", device.as_mut())]);
            paths.extend([("authority", authority.as_mut()), ("notes", notes.as_mut())]);
            paths.extend(drives.iter_mut().map(|drive| ("path", Some(&mut drive.path))));
        }
        paths.into_iter().filter_map(|(key, path)| Some((key, path?)))
    }
}

impl NodeConfig {
    pub const DEFAULT_WEIGHT: u32 = 100;

    pub fn new(address: SocketAddr, data: PathBuf, capacity_bytes: Option<u64>) -> Self {
        let weight = Self::default_weight();
        let (zone, device, authority, notes, store_memory_bytes, inject_faults, drives) = Default::default();
        let (pool, cores, poll_microseconds) = Default::default();
        Self {
            address,
            data,
            capacity_bytes,
            zone,
            pool,
            weight,
            device,
            authority,
            notes,
            store_memory_bytes,
            cores,
            poll_microseconds,
            inject_faults,
            drives,
        }
    }

    fn default_weight() -> u32 {
        Self::DEFAULT_WEIGHT
    }
}

/// Puts above each key's first line the comment that the example has there, whether or not the example sets it.
fn explained(text: &str) -> String {
    let key = |line: &'static str| {
        line.trim_start_matches("# ").split(" = ").next().filter(|key| !key.contains(' '))
    };
    let example: Vec<&str> = Config::EXAMPLE.lines().collect();
    let mut lines = vec!["# Every key that can be set is in paddock.example.toml.", ""];
    let mut seen = BTreeSet::new();
    for line in text.lines() {
        let place = example.iter().position(|&it| !it.is_empty() && key(it) == line.split(" = ").next());
        let above = &example[..place.filter(|&place| seen.insert(place)).unwrap_or_default()];
        let comments = above.iter().rev().take_while(|&&it| it.starts_with('#') && key(it).is_none()).count();
        lines.extend(&above[above.len() - comments..]);
        lines.push(line);
    }
    lines.join("\n") + "\n"
}

/// A number of bytes, or a size as the command line reads it: every suffix is a power of 1024.
pub(crate) fn size<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u64>, D::Error> {
    let text = match toml::Value::deserialize(deserializer)? {
        toml::Value::Integer(bytes) => bytes.to_string(),
        toml::Value::String(text) => text,
        _ => return Err(D::Error::custom(r#"this is not a size; write one like "500G" or "10 TiB""#)),
    };
    paddock_units::parse_capacity(&text).map(Some).map_err(D::Error::custom)
}

/// Where a process keeps what must outlast its data folder: beside the credential, unless systemd has made that
/// folder read-only and provides another.
pub(crate) fn state_folder(credential_file: &Path) -> PathBuf {
    let beside = || credential_file.parent().unwrap_or(Path::new("")).to_owned();
    std::env::var_os("STATE_DIRECTORY").map_or_else(beside, PathBuf::from)
}
