//! Where the cluster's processor time goes. All its processes share one machine, so that often decides how long an event takes.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_dev::Manifest;
use serde::Serialize;

use crate::system::process;

/// The processor time of each running thread, by its id.
pub(crate) struct ThreadTimes(BTreeMap<i32, (Kind, Duration)>);

/// The first four are the threads of nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Kind {
    #[strum(serialize = "CPU of control threads")]
    Control,
    #[strum(serialize = "CPU of drives' threads")]
    Drive,
    #[strum(serialize = "CPU of liveness threads")]
    Liveness,
    #[strum(serialize = "CPU of other threads")]
    Other,
    #[strum(serialize = "CPU of gateways")]
    Gateway,
}

impl ThreadTimes {
    pub(crate) fn of(manifest: &Manifest) -> Self {
        let mut times = BTreeMap::new();
        for (index, member) in manifest.processes().enumerate() {
            for (id, name, time) in member.pid.map(process::threads).unwrap_or_default() {
                let kind = match name.as_str() {
                    _ if index >= manifest.nodes.len() => Kind::Gateway,
                    "control" => Kind::Control,
                    "liveness" => Kind::Liveness,
                    "drive" => Kind::Drive,
                    // The kernel's helpers of a drive's ring.
                    _ if name.starts_with("iou-wrk") => Kind::Drive,
                    _ => Kind::Other,
                };
                times.insert(id, (kind, time));
            }
        }
        Self(times)
    }

    /// What each thread has used. Leaves out the threads that have ended meanwhile.
    pub(crate) fn each_since(&self, before: &Self) -> impl Iterator<Item = (Kind, Duration)> {
        self.0.iter().map(|(id, &(kind, time))| {
            (kind, time.saturating_sub(before.0.get(id).map(|&(_, time)| time).unwrap_or_default()))
        })
    }

    pub(crate) fn sums_since(&self, before: &Self) -> BTreeMap<Kind, Duration> {
        let mut sums = BTreeMap::<_, Duration>::new();
        for (kind, time) in self.each_since(before) {
            *sums.entry(kind).or_default() += time;
        }
        sums
    }
}
