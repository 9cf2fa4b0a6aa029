//! Where the cluster's processor time goes. All its processes share one machine, so that often decides how long an event takes.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_dev::Manifest;

use super::results::Results;
use crate::system::process;

/// The processor time of each running thread, by its id, with the figure to which it counts.
pub(super) struct ThreadTimes(BTreeMap<i32, (&'static str, Duration)>);

impl ThreadTimes {
    pub(super) fn of(manifest: &Manifest) -> Self {
        let mut times = BTreeMap::new();
        for (index, member) in manifest.processes().enumerate() {
            for (id, name, time) in member.pid.map(process::threads).unwrap_or_default() {
                let figure = match name.as_str() {
                    _ if index >= manifest.nodes.len() => "CPU of gateways",
                    "control" => "CPU of control threads",
                    "liveness" => "CPU of liveness threads",
                    "drive" => "CPU of drives' threads",
                    _ => "CPU of other threads",
                };
                times.insert(id, (figure, time));
            }
        }
        Self(times)
    }

    /// Leaves out the threads that have ended meanwhile.
    pub(super) fn note_since(&self, before: &Self, results: &mut Results) {
        let mut sums = BTreeMap::<_, Duration>::new();
        for (id, &(figure, time)) in &self.0 {
            let earlier = before.0.get(id).map(|&(_, time)| time).unwrap_or_default();
            *sums.entry(figure).or_default() += time.saturating_sub(earlier);
        }
        for (figure, sum) in sums {
            results.seconds(figure, sum, None);
        }
    }
}
