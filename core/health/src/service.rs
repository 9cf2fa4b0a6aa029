//! The disks that are not served although the state has enough replicas for them. While there is one, the verdict must
//! not say that every disk is served.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use paddock_membership::words::count;
use paddock_membership::{Hold, KeyState, Reports, State, store_of};

use crate::stopping::is_full;
use crate::{Level, hints, running};

/// A busy host or a disk's limits can explain a shorter wait.
const ALARMING_WAIT: Duration = Duration::from_secs(10);

/// Each set has the names of disks.
#[derive(Default)]
pub(crate) struct Unserved {
    /// With a request that has waited over a second, and how long the oldest has. A gateway names only a few.
    pub(crate) waiting: BTreeMap<String, Duration>,
    /// How many more wait than their gateways have named.
    pub(crate) unnamed_waiting: usize,
    /// With a slot in which too few running replicas have space for a write's quorum.
    pub(crate) lacking_space: BTreeSet<String>,
    /// Whose client was left connected to a gateway that is gone, or that the leader does not hear.
    pub(crate) without_gateway: BTreeSet<String>,
}

impl Unserved {
    pub(crate) fn of(state: &State, reports: &Reports) -> Self {
        let mut found = Self::default();
        for traffic in running(state).filter_map(|peer| reports.get(&peer)?.report.gateway.traffic.as_ref()) {
            for (disk, millis) in traffic.waiting.iter() {
                let wait = Duration::from_millis(millis.into());
                found.waiting.extend(state.disk(disk).map(|disk| (disk.name.clone(), wait)));
            }
            let unnamed = (traffic.waiting_disks as usize).saturating_sub(traffic.waiting.iter().count());
            found.unnamed_waiting = found.unnamed_waiting.saturating_add(unnamed);
        }
        found.find_lack_of_space(state, reports);
        let gone = state.gateways().filter(|(_, gateway)| !gateway.live).map(|(host, _)| host);
        for host in gone.chain(hints::unheard(state, reports)) {
            for disk in state.disks_with_keys_of(host) {
                let mut attachments = disk.ownership.attachments().filter(|it| it.host == host);
                if attachments.any(|it| {
                    matches!(it.state, KeyState::Connected | KeyState::Awaited) && it.hold != Hold::Expired
                }) {
                    found.without_gateway.insert(disk.name.clone());
                }
            }
        }
        found
    }

    fn find_lack_of_space(&mut self, state: &State, reports: &Reports) {
        let drives = state.drives().map(|(drive, _)| drive);
        let full =
            BTreeSet::from_iter(drives.filter(|&it| store_of(reports, it).is_some_and(|it| is_full(&it))));
        if full.is_empty() {
            return;
        }
        let may_store = |drive| state.is_present(drive) && !full.contains(&drive);
        let slots = state.slots().map(|(slot, _)| slot).filter(|&slot| {
            !state.is_stalled(slot)
                && state.slot(slot).is_some_and(|it| !it.replica_set().is_write_quorum(may_store))
        });
        self.lacking_space =
            state.disks_using(&Vec::from_iter(slots)).iter().map(|it| it.name.clone()).collect();
    }

    /// What the waits add to the levels of the exceptions.
    pub(crate) fn level(&self) -> Level {
        if self.waiting.keys().any(|disk| self.lacking_space.contains(disk)) {
            Level::Stalled
        } else if self.waiting.values().any(|&wait| wait >= ALARMING_WAIT) {
            Level::Warning
        } else {
            Level::Ok
        }
    }

    /// The gravest finding, if there is any.
    pub(crate) fn verdict(&self, disks: usize) -> Option<String> {
        let of_all = |some: usize| format!("{} of {}", some.min(disks), count(disks, "disk"));
        if !self.lacking_space.is_empty() {
            Some(format!(
                "Too few running copies have space for new data on {}.",
                of_all(self.lacking_space.len())
            ))
        } else if !self.waiting.is_empty() {
            Some(format!(
                "Requests wait on {}.",
                of_all(self.waiting.len().saturating_add(self.unnamed_waiting))
            ))
        } else if !self.without_gateway.is_empty() {
            Some(format!("The gateway is away for {}.", of_all(self.without_gateway.len())))
        } else {
            None
        }
    }
}
