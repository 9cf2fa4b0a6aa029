//! A process's configuration file. `paddock.example.toml` explains every field.

use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};

use bytesize::ByteSize;
use serde::{Deserialize, Serialize, Serializer};

use crate::{DaemonError, GatewayConfig};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub credential: PathBuf,
    #[serde(default)]
    pub contacts: Vec<SocketAddr>,
    pub metrics: Option<SocketAddr>,
    pub source: Option<IpAddr>,
    pub node: Option<NodeConfig>,
    #[serde(default)]
    pub nbd: GatewayConfig,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub address: SocketAddr,
    pub data: PathBuf,
    #[serde(serialize_with = "exactly")]
    pub capacity: ByteSize,
    pub zone: Option<String>,
    #[serde(default = "NodeConfig::default_weight")]
    pub weight: u32,
    pub device: Option<PathBuf>,
    pub authority: Option<PathBuf>,
}

impl Config {
    pub const EXAMPLE: &str = include_str!("../paddock.example.toml");

    pub fn load(path: &Path) -> Result<Self, DaemonError> {
        let text = fs::read_to_string(path).map_err(DaemonError::file(path))?;
        let malformed = |source| DaemonError::Config { path: path.into(), source: Box::new(source) };
        let mut config: Self = toml::from_str(&text).map_err(malformed)?;
        let folder = path.parent().unwrap_or(Path::new(""));
        config.paths().for_each(|path| *path = folder.join(&path));
        Ok(config)
    }

    pub fn save(&self, path: &Path) -> Result<(), DaemonError> {
        let text = toml::to_string(self).map_err(std::io::Error::other);
        text.and_then(|text| fs::write(path, text)).map_err(DaemonError::file(path))
    }

    fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let node = self
            .node
            .iter_mut()
            .flat_map(|node| [Some(&mut node.data), node.device.as_mut(), node.authority.as_mut()]);
        let tls = self
            .nbd
            .tls
            .iter_mut()
            .flat_map(|tls| [&mut tls.certificate, &mut tls.key, &mut tls.client_authority]);
        node.flatten()
            .chain(tls)
            .chain(&mut self.nbd.socket)
            .chain(&mut self.nbd.vhost_folder)
            .chain([&mut self.credential])
    }
}

impl NodeConfig {
    pub fn new(address: SocketAddr, data: PathBuf, capacity_bytes: u64) -> Self {
        let (capacity, weight) = (ByteSize(capacity_bytes), Self::default_weight());
        Self { address, data, capacity, zone: None, weight, device: None, authority: None }
    }

    fn default_weight() -> u32 {
        100
    }
}

/// A size would otherwise be written rounded.
fn exactly<S: Serializer>(size: &ByteSize, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_u64(size.as_u64())
}
