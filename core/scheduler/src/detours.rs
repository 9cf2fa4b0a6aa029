//! Tells the time that is particular to one node's way from the time on the gateway's own links.
//!
//! A queue on those links delays the answers of all nodes alike. What a node usually takes beyond the nearest one is its
//! *detour*, which no narrower window would shorten.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_types::{NodeId, Time};

/// The nearest node is replaced if it has not answered for this many times as long as another's answer has taken.
const PATIENCE: u32 = 4;

#[derive(Debug, Default)]
pub(crate) struct Detours {
    /// How long each node's latest answers have taken.
    usual: BTreeMap<NodeId, Duration>,
    nearest: Option<Nearest>,
}

#[derive(Clone, Copy, Debug)]
struct Nearest {
    node: NodeId,
    usual: Duration,
    heard_at: Time,
}

impl Detours {
    /// How long the answer would have taken from the nearest node, if that is `on_time`. If not, the links may be full,
    /// and the nodes may differ only by their places in that queue.
    pub(crate) fn take_off(
        &mut self,
        now: Time,
        node: NodeId,
        took: Duration,
        on_time: Duration,
    ) -> Duration {
        let usual = *self.usual.entry(node).and_modify(|it| *it = (*it * 3 + took) / 4).or_insert(took);
        let is_nearer =
            |it: &Nearest| it.node != node && it.usual < usual && now <= it.heard_at + took * PATIENCE;
        let nearest = self.nearest.filter(is_nearer).unwrap_or(Nearest { node, usual, heard_at: now });
        self.nearest = Some(nearest);
        if nearest.usual > on_time {
            return took;
        }
        took.saturating_sub(usual - nearest.usual).max(took.min(nearest.usual))
    }
}
