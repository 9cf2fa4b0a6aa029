//! Which nodes collect a gateway's figures. That follows from the state, so whoever posts and whoever asks agree.

use paddock_membership::{Excerpt, Feature, Format, MemberState};
use paddock_types::{GatewayId, NodeId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Nodes take gateways' posts.
pub const DISK_FIGURES: Feature = Feature::since(Format::FOURTH);

/// A part of the gateways. More shards would spread the posts further, and make each question go to more nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Shard(u8);

impl Shard {
    const COUNT: u8 = 64;

    pub fn of(gateway: GatewayId) -> Self {
        Self(gateway.0.to_le_bytes()[0] % Self::COUNT)
    }

    pub fn all() -> impl Iterator<Item = Self> {
        (0..Self::COUNT).map(Self)
    }
}

/// Two running nodes of two zones, so that the death of a zone leaves no gap.
pub fn collectors_of(shard: Shard, state: &Excerpt) -> Vec<NodeId> {
    let running =
        || state.members().filter(|(_, it)| matches!(it.state, MemberState::Up | MemberState::CatchingUp));
    let score = |node: NodeId| xxh3_64_with_seed(&node.0.to_le_bytes(), shard.0.into());
    let Some((first, host)) = running().max_by_key(|it| score(it.0)) else { return Vec::new() };
    let others = running().filter(|&(node, _)| node != first);
    let second = others.max_by_key(|&(node, other)| (other.zone != host.zone, score(node)));
    [first].into_iter().chain(second.map(|it| it.0)).collect()
}
