//! What people call nodes, gateways, zones, disks and snapshots.

/// Names end up in URIs, file names, certificates and shell commands, so they must need no quoting.
pub fn is_plain_name(name: &str) -> bool {
    name.len() <= 128
        && name.starts_with(|c: char| c.is_ascii_alphanumeric())
        && name.chars().all(|c| c.is_ascii_alphanumeric() || "._-".contains(c))
}
