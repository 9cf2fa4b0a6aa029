//! What people call nodes, gateways, zones, disks and snapshots.

use xxhash_rust::xxh3::xxh3_64;

use crate::ClusterId;

/// Names end up in URIs, file names, certificates and shell commands, so they must need no quoting.
pub fn is_plain_name(name: &str) -> bool {
    name.len() <= 128
        && name.starts_with(|c: char| c.is_ascii_alphanumeric())
        && name.chars().all(|c| c.is_ascii_alphanumeric() || "._-".contains(c))
}

/// The serial number that a guest sees: the export's name if that fits in 20 bytes, or else its start, a sign that no
/// name has, and 40 bits of its hash. A guest finds its disks by this, so it must never change.
pub fn serial_number(export: &str) -> String {
    if export.len() <= 20 {
        return export.to_owned();
    }
    format!("{export:.9}+{:010x}", xxh3_64(export.as_bytes()) >> 24)
}

impl ClusterId {
    /// Stands between a cluster's id and an export's name. No plain name contains it.
    const SEPARATOR: char = ':';

    /// The name under which only this cluster's gateways serve the export.
    pub fn qualify(self, export: &str) -> String {
        format!("{self}{}{export}", Self::SEPARATOR)
    }

    /// Takes a [qualified](Self::qualify) name apart. Any other name comes back whole.
    pub fn split(name: &str) -> (Option<Self>, &str) {
        let parsed =
            name.split_once(Self::SEPARATOR).and_then(|(id, export)| Some((id.parse().ok()?, export)));
        parsed.map_or((None, name), |(id, export)| (Some(Self(id)), export))
    }
}
