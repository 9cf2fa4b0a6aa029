//! The parameters of a storage class.

use std::collections::{BTreeMap, HashMap};

use paddock_admin_types::Limits;
use tonic::Status;

use crate::services::Outcome;

/// Both a parameter, and the key under which a volume's context keeps it.
const LIVE_MIGRATION: &str = "liveMigration";

pub(super) struct Class {
    pub(super) limits: Limits,
    /// With `None` a new volume is in the default pool, and a clone in that of its source.
    pub(super) pool: Option<String>,
    /// Tell an operator whose disk this is.
    pub(super) labels: BTreeMap<String, String>,
    // Off by default, because Kubernetes would then let any two pods share a volume, and the second one's first write
    // would cut the first off. It lets KubeVirt migrate a VM. Turn it on in a class for VMs alone. See journal/csi.md.
    pub(super) may_migrate: bool,
}

impl Class {
    /// Takes a class's parameters, or a volume's [`context`](Self::context).
    pub(super) fn parse(parameters: &HashMap<String, String>) -> Outcome<Self> {
        let limits = Limits { operations_per_second: None, bytes_per_second: None, burst_seconds: 1 };
        let mut class = Self { limits, pool: None, labels: BTreeMap::new(), may_migrate: false };
        for (key, value) in BTreeMap::from_iter(parameters) {
            class.set(key, value).ok_or_else(|| {
                Status::invalid_argument(format!(
                    "the parameter {key:?} cannot be {value:?}; there are pool, operationsPerSecond (\"3000\"), \
                     bytesPerSecond (\"125M\") and {LIVE_MIGRATION} (\"true\")"
                ))
            })?;
        }
        Ok(class)
    }

    fn set(&mut self, key: &str, value: &str) -> Option<()> {
        match key {
            "operationsPerSecond" => self.limits.operations_per_second = Some(value.parse().ok()?),
            "bytesPerSecond" => self.limits.bytes_per_second = Some(paddock_units::parse_size(value).ok()?),
            "pool" => self.pool = Some(value.into()),
            LIVE_MIGRATION => self.may_migrate = value.parse().ok()?,
            "csi.storage.k8s.io/pvc/name" => _ = self.labels.insert("claim".into(), value.into()),
            "csi.storage.k8s.io/pvc/namespace" => _ = self.labels.insert("namespace".into(), value.into()),
            // Kubernetes and its sidecars add keys of their own, under their domains.
            _ if key.contains('/') => {}
            _ => return None,
        }
        Some(())
    }

    pub(super) fn has_limits(&self) -> bool {
        self.limits.operations_per_second.or(self.limits.bytes_per_second).is_some()
    }

    /// What Kubernetes keeps with a volume, and passes to later calls.
    pub(super) fn context(&self) -> HashMap<String, String> {
        HashMap::from_iter(self.may_migrate.then(|| (LIVE_MIGRATION.into(), "true".into())))
    }
}
