//! Finds weights with which every slot in use keeps its target.
//!
//! The old program ranked nodes by their weights alone. Today a weight is multiplied by the node's capacity, and a
//! small cluster corrects the product, so that each zone gets that share of the copies.

use std::collections::BTreeMap;
use std::iter;

use paddock_daemon::NodeConfig;
use paddock_placement::{Candidate, Placement, chance_of_zone};
use paddock_types::{NodeId, Seats, SlotId};

use crate::old::membership::{Member, State};

/// The ratio between two mean weights that are tried, and the highest.
const MEAN_STEP: f64 = 1.01;
const MAX_MEAN: f64 = 1e7;

/// The weight of each node that placement uses, and how many slots get another target.
///
/// Weights are whole numbers, so only large ones are exact. But a node that joins later gets the default weight. So this
/// takes the old weights if they do, and otherwise the smallest that do.
pub(crate) fn convert(old: &State, capacity: impl Fn(NodeId) -> u64) -> (BTreeMap<NodeId, u32>, usize) {
    let targets = old.members().filter(|(_, member)| member.is_target());
    let node = |(id, member): (NodeId, &Member)| Node {
        id,
        zone: member.zone.clone(),
        weight: member.weight,
        capacity_bytes: capacity(id).max(1),
    };
    let slots = Vec::from_iter(old.slots().map(|(slot, _)| (slot, old.placement().target(slot))));
    fit(&Vec::from_iter(targets.map(node)), &slots)
}

pub(crate) struct Node {
    pub(crate) id: NodeId,
    pub(crate) zone: String,
    pub(crate) weight: u32,
    pub(crate) capacity_bytes: u64,
}

type Target = Option<Seats<NodeId>>;

pub(crate) fn fit(nodes: &[Node], slots: &[(SlotId, Target)]) -> (BTreeMap<NodeId, u32>, usize) {
    let unchanged = Vec::from_iter(nodes.iter().map(|node| node.weight));
    let shares = [unchanged.iter().copied().map(f64::from).collect(), shares_of_copies(nodes)];
    let with_mean = |mean| shares.iter().map(move |shares| weights_for(nodes, shares, mean));
    let means = iter::successors(Some(f64::from(NodeConfig::DEFAULT_WEIGHT)), |mean| Some(mean * MEAN_STEP));
    let weights = iter::once(unchanged)
        .chain(means.take_while(|&mean| mean < MAX_MEAN).flat_map(with_mean))
        .find(|weights| moving(nodes, weights, slots).next().is_none())
        .or_else(|| with_mean(MAX_MEAN).min_by_key(|weights| moving(nodes, weights, slots).count()))
        .expect("there are two kinds of shares");
    let count = moving(nodes, &weights, slots).count();
    (nodes.iter().map(|node| node.id).zip(weights).collect(), count)
}

fn moving<'a>(
    nodes: &[Node],
    weights: &[u32],
    slots: &'a [(SlotId, Target)],
) -> impl Iterator<Item = SlotId> + use<'a> {
    let placement = Placement::new(iter::zip(nodes, weights).map(|(node, &weight)| Candidate {
        node: node.id,
        zone: &node.zone,
        weight: u128::from(weight) * u128::from(node.capacity_bytes),
    }));
    let sorted = |mut target: Target| {
        target.iter_mut().for_each(|nodes| nodes.sort());
        target
    };
    slots
        .iter()
        .filter(move |&&(slot, old)| sorted(placement.target(slot)) != sorted(old))
        .map(|&(slot, _)| slot)
}

/// The part of all slots of which each node had a copy.
fn shares_of_copies(nodes: &[Node]) -> Vec<f64> {
    let total: f64 = nodes.iter().map(|node| f64::from(node.weight)).sum();
    let mut zones = BTreeMap::new();
    for node in nodes {
        *zones.entry(&node.zone).or_insert(0.0) += f64::from(node.weight) / total;
    }
    let weights = Vec::from_iter(zones.values().copied());
    for (zone, weight) in zones.values_mut().enumerate() {
        *weight = chance_of_zone(zone, &weights) / *weight;
    }
    nodes.iter().map(|node| f64::from(node.weight) / total * zones[&node.zone]).collect()
}

#[expect(clippy::cast_possible_truncation, reason = "the cast saturates, and the result is tried out")]
fn weights_for(nodes: &[Node], shares: &[f64], mean: f64) -> Vec<u32> {
    let exact = || iter::zip(nodes, shares).map(|(node, share)| share / node.capacity_bytes as f64);
    let scale = mean * nodes.len() as f64 / exact().sum::<f64>();
    exact().map(|weight| ((weight * scale).round() as u32).max(1)).collect()
}
