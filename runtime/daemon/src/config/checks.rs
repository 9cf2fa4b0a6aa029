//! Refuses the values that are valid TOML, and yet cannot be what their writer meant.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use paddock_types::is_plain_name;

use super::{Config, MetricsAddress, NodeConfig};

/// What `path` means in a file of `folder`. An odd one is taken only if it exists, since a folder would be made for it.
pub(super) fn resolve(key: &str, folder: &Path, path: &Path) -> Result<PathBuf, String> {
    let (text, resolved) = (path.to_string_lossy(), folder.join(path));
    let fault = if text.is_empty() {
        "is empty; give a path, or remove the line"
    } else if text.starts_with('~') || text.split('/').any(|part| part.starts_with('$')) {
        "has a `~` or a variable, which only a shell expands; write the whole path"
    } else if text.split('/').any(|part| part.trim() != part) || text.contains(char::is_control) {
        "has a stray space or control character; remove it"
    } else {
        return Ok(resolved);
    };
    if text.is_empty() || resolved.symlink_metadata().is_err() {
        Err(format!("`{key}` = {text:?} {fault}"))
    } else {
        Ok(resolved)
    }
}

/// The paths have been resolved.
pub(super) fn check(config: &Config) -> Result<(), String> {
    if let Some(contact) = config.contacts.iter().find(|it| it.ip().is_unspecified() || it.port() == 0) {
        return Err(format!(
            "`contacts` has {contact}, where no node can be; give a node's address and port"
        ));
    }
    let metrics = config.metrics.map(|metrics| match metrics {
        MetricsAddress::Port(port) => port,
        MetricsAddress::Full(address) => address.port(),
    });
    let ports = [("metrics", metrics), ("listen", config.nbd.listen.as_ref().map(SocketAddr::port))];
    if let Some((key, _)) = ports.iter().find(|(_, port)| *port == Some(0)) {
        return Err(format!("`{key}` has port 0, so nobody could find it; give a port, or remove the line"));
    }
    config.node.iter().try_for_each(check_node)?;
    config.nbd.vhost_folder.iter().try_for_each(|folder| check_vhost_folder(config, folder))
}

fn check_node(node: &NodeConfig) -> Result<(), String> {
    if node.weight == 0 {
        return Err("`weight` must be at least 1; to empty a node, use `paddock node drain`".into());
    }
    if let Some(zone) = node.zone.as_ref().filter(|it| !it.is_empty() && !is_plain_name(it)) {
        return Err(format!(
            "`zone` = {zone:?} is no name; begin with a letter or digit, and use only those and . _ -"
        ));
    }
    node.check_drives()
}

/// The gateway would take the other sockets there, and any empty file, for those of disks.
fn check_vhost_folder(config: &Config, folder: &Path) -> Result<(), String> {
    let others = [
        ("credential", config.credential.parent()),
        ("socket", config.nbd.socket.as_deref().and_then(Path::parent)),
        ("keeper_socket", config.nbd.keeper_socket().parent()),
        ("data", config.node.as_ref().map(|node| node.data.as_path())),
        ("notes", config.node.as_ref().and_then(|node| node.notes.as_deref())),
    ];
    let real = |path: &Path| Path::new(".").join(path).canonicalize().unwrap_or_else(|_| path.to_owned());
    match others.iter().find(|(_, other)| other.is_some_and(|other| real(other) == real(folder))) {
        Some((key, _)) => Err(format!(
            "`vhost_folder` is also the folder of `{key}`, and its files become sockets; give it one of its own"
        )),
        None => Ok(()),
    }
}
