//! The disks that a worker's clients have named. A disk is listed for exactly as long as it has a client.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_figures::{Activity, Named};
use paddock_gateway::Gateway;
use slab::Slab;

use crate::budget::DiskBudget;
use crate::polling::Rhythm;
use crate::stats::IoKind;
use crate::{Excerpt, Time};

#[derive(Default)]
pub(crate) struct OpenDisks {
    pub(crate) by_key: Slab<OpenDisk>,
    keys: BTreeMap<String, usize>,
    /// What the disks that were closed in the present traffic window had done in it.
    closed: Vec<(Named, Activity)>,
}

pub(crate) struct OpenDisk {
    pub(crate) name: String,
    pub(crate) budget: DiskBudget,
    pub(crate) rhythm: Rhythm,
    /// In the present traffic window.
    activity: Activity,
    /// `None` until it has had a request.
    disk: Option<Named>,
    /// The keys of the disk's clients.
    clients: Vec<usize>,
}

impl OpenDisks {
    pub(crate) fn clients_of(&self, name: &str) -> &[usize] {
        self.keys.get(name).map_or(&[], |&disk| &self.by_key[disk].clients)
    }

    /// Returns the disk's key.
    pub(crate) fn add_client(&mut self, name: String, client: usize) -> usize {
        let disk = *self.keys.entry(name).or_insert_with_key(|name| {
            self.by_key.insert(OpenDisk {
                name: name.clone(),
                budget: DiskBudget::default(),
                rhythm: Rhythm::default(),
                activity: Activity::default(),
                disk: None,
                clients: Vec::new(),
            })
        });
        self.by_key[disk].clients.push(client);
        disk
    }

    pub(crate) fn remove_client(&mut self, disk: usize, client: usize) {
        self.by_key[disk].clients.retain(|&other| other != client);
        if self.by_key[disk].clients.is_empty() {
            let closed = self.by_key.remove(disk);
            self.keys.remove(&closed.name);
            let is_active = closed.activity.counts.both().operations > 0;
            self.closed.extend(closed.disk.filter(|_| is_active).map(|disk| (disk, closed.activity)));
        }
    }

    pub(crate) fn has_closed(&self) -> bool {
        !self.closed.is_empty()
    }

    /// What each active disk has done since the last call. `oldest` has the start of each one's oldest request, by its key.
    pub(crate) fn take_activity(
        &mut self,
        now: Time,
        core: &mut Gateway,
        oldest: &[Time],
    ) -> Vec<(Named, Activity)> {
        let mut active = std::mem::take(&mut self.closed);
        for (key, open) in &mut self.by_key {
            let mut activity = std::mem::take(&mut open.activity);
            activity.waiting_micros = micros(now - oldest[key]);
            activity.counts.limited_micros = micros(core.take_time_at_limits(now, &open.name));
            if activity.waiting_micros > 0 || activity.counts != Default::default() {
                open.identify(core.view());
                active.extend(open.disk.clone().map(|disk| (disk, activity)));
            }
        }
        active
    }
}

impl OpenDisk {
    /// Counts an answered request. `bytes` is `None` if it has failed.
    pub(crate) fn count(&mut self, view: &Excerpt, kind: IoKind, bytes: Option<u32>, latency: Duration) {
        if self.disk.is_none() {
            self.identify(view);
        }
        let Activity { counts, longest_micros, .. } = &mut self.activity;
        let flow = match kind {
            IoKind::Read | IoKind::Status => &mut counts.reads,
            IoKind::Write | IoKind::Zero => &mut counts.writes,
        };
        flow.operations += 1;
        flow.bytes += u64::from(bytes.unwrap_or_default());
        flow.micros += micros(latency);
        counts.errors += u64::from(bytes.is_none());
        *longest_micros = micros(latency).max(*longest_micros);
    }

    fn identify(&mut self, view: &Excerpt) {
        if let Some(disk) = view.disk_named(self.name.split_once('@').map_or(&self.name, |(disk, _)| disk)) {
            let project = disk.project().unwrap_or_default().to_owned();
            self.disk = Some(Named { id: disk.id, name: disk.name.clone(), project });
        }
    }
}

fn micros(span: Duration) -> u64 {
    span.as_micros().try_into().expect("a clock reading fits")
}
