//! Records the quotas, trusted hosts and limits that operators have set for projects.

use std::collections::BTreeSet;

use paddock_catalogue::Limits;
use paddock_state_base::{Outcome, Refusal, check_name};
use paddock_types::{DiskId, GatewayId};

use super::Change;

impl Change<'_> {
    pub(super) fn set_trust(&mut self, project: &str, host: GatewayId, is_trusted: bool) -> Outcome {
        check_name(project)?;
        self.state.gateway(host).ok_or(Refusal::NoSuchGateway)?;
        let trust = &mut self.state.trust;
        let projects = trust.remove(&host).unwrap_or_default();
        let projects =
            if is_trusted { projects.update(project.to_owned()) } else { projects.without(project) };
        if !projects.is_empty() {
            trust.insert(host, projects);
        }
        Ok(())
    }

    /// Follows a project's command for the disk, which may have asked for a snapshot.
    pub fn record_project_snapshot(&mut self, disk: DiskId) {
        let now = self.state.position;
        let Some(disk) = self.state.disks.share(disk).filter(|it| it.history.requested.position == now)
        else {
            return;
        };
        let own = self.state.project_snapshots.entry(disk.id).or_default();
        let left = BTreeSet::from_iter(disk.history.snapshots.iter().map(|it| it.requested.position));
        own.retain(|earlier| left.contains(earlier));
        own.push(now);
        self.state.catalogue.disks.doubt_count(disk.id);
    }

    /// Records an operator's limits, which the disk's project cannot raise.
    pub fn set_ceiling(&mut self, disk: DiskId, limits: Limits) {
        if limits.operations_per_second.or(limits.bytes_per_second).is_some() {
            self.state.ceilings.insert(disk, limits);
        } else {
            self.state.ceilings.remove(&disk);
        }
    }

    /// Lowers the limits that a project has set. A refusal would fail the attachment for which a driver sets them.
    pub fn hold_to_ceiling(&mut self, disk: DiskId) {
        let Some(&ceiling) = self.state.ceilings.get(&disk) else { return };
        let lower = |rates: [Option<_>; 2]| rates.into_iter().flatten().min();
        let wanted = *self.disk_mut(disk).limits;
        self.disk_mut(disk).limits.set(Limits {
            operations_per_second: lower([wanted.operations_per_second, ceiling.operations_per_second]),
            bytes_per_second: lower([wanted.bytes_per_second, ceiling.bytes_per_second]),
            burst: wanted.burst.min(ceiling.burst),
        });
    }

    pub(super) fn set_pool_quota(&mut self, project: &str, pool: &str, bytes: Option<u64>) -> Outcome {
        check_name(project)?;
        let key = (project.to_owned(), pool.to_owned());
        // A quota outlasts its pool, and can still be lifted.
        if bytes.is_some() || self.state.pool_quotas.remove(&key).is_none() {
            self.state.find_pool(Some(pool))?;
        }
        self.state.pool_quotas.extend(bytes.map(|bytes| (key, bytes)));
        Ok(())
    }

    pub(super) fn set_quota(&mut self, project: &str, bytes: Option<u64>) -> Outcome {
        check_name(project)?;
        match bytes {
            Some(bytes) => self.state.quotas.insert(project.to_owned(), bytes),
            None => self.state.quotas.remove(project),
        };
        Ok(())
    }
}
