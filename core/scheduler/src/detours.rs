//! Tells an answer that is late for its own node's long way from one that has queued on the gateway's links.
//!
//! A queue on those links delays the answers of all nodes alike. So while some node answers promptly, another that is
//! usually late takes a *detour*, which no narrower window would shorten.

use std::time::Duration;

use paddock_types::{NodeId, Time};
use rustc_hash::FxHashMap;

/// How long a prompt node vouches for the links. A write's two answers are this far apart at most, on any sensible way.
const MEMORY: Duration = Duration::from_millis(150);

#[derive(Debug, Default)]
pub(crate) struct Detours {
    /// How long each node's latest answers have taken, in nanoseconds.
    usual: FxHashMap<NodeId, u64>,
    clear_until: Time,
}

impl Detours {
    /// Takes note of an answer, and returns whether a detour explains it. A node is prompt if it usually answers within
    /// `slack`, and far if it takes half as long again.
    pub(crate) fn explain(&mut self, now: Time, node: NodeId, took: Duration, slack: Duration) -> bool {
        let [took, slack] = [took, slack].map(|it| u64::try_from(it.as_nanos()).unwrap_or(u64::MAX / 4));
        let usual = *self.usual.entry(node).and_modify(|it| *it = (*it * 3 + took) / 4).or_insert(took);
        if usual <= slack {
            self.clear_until = now + MEMORY;
        }
        now < self.clear_until && usual.min(took) > slack * 3 / 2
    }
}
