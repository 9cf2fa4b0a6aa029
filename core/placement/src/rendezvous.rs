//! Weighted rendezvous hashing (Thaler and Ravishankar, 1998) over zones.
//!
//! Each slot ranks all nodes, and takes the best three that are in different zones. A node's rank does not
//! depend on the other nodes, so a join or a departure changes only the slots that this node wins or had.

use std::collections::BTreeMap;
use std::iter::zip;

use multiversion::multiversion;
use paddock_types::{NodeId, Seats, SlotId};

use crate::draw::{MEAN_COST, cost, draw, keys};
use crate::weights::ranking_weights;

/// The top three are nearly always among this many of the lowest draws.
const SHORTLIST: u32 = 12;
/// How many nodes' draws are computed at once, in vector code.
const LANES: usize = 32;

/// The nodes of one pool that may hold slots, laid out for ranking.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Placement {
    batches: Vec<Batch>,
    /// Each with its zone and weight.
    nodes: Vec<(NodeId, usize, u32)>,
    zones: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Candidate<'a> {
    pub node: NodeId,
    pub zone: &'a str,
    /// Relative to the others. A node of weight zero gets no slot.
    pub weight: u128,
}

/// [`LANES`] consecutive nodes, laid out for vector code. The last batch is padded.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Batch {
    first_keys: [u32; LANES],
    second_keys: [u32; LANES],
    /// The highest draw with which each node is on the shortlist. All stand for the same cost.
    limits: [u32; LANES],
}

impl Placement {
    /// The order of the candidates does not affect any target.
    pub fn new<'a>(candidates: impl IntoIterator<Item = Candidate<'a>>) -> Self {
        let mut candidates = Vec::from_iter(candidates.into_iter().filter(|node| node.weight > 0));
        candidates.sort_by_key(|candidate| candidate.node);
        let (mut zones, mut nodes) = (BTreeMap::new(), Vec::new());
        for Candidate { node, zone, weight } in candidates {
            let next = zones.len();
            nodes.push((node, *zones.entry(zone).or_insert(next), weight));
        }
        let weights = ranking_weights(&Vec::from_iter(nodes.iter().map(|&(_, zone, weight)| (zone, weight))));
        let nodes = Vec::from_iter(zip(nodes, weights).map(|((node, zone, _), weight)| (node, zone, weight)));
        let total_weight: u64 = nodes.iter().map(|&(.., weight)| u64::from(weight)).sum();
        let max_cost = u64::from(SHORTLIST) * MEAN_COST / total_weight.max(1);
        let batches = nodes.chunks(LANES).map(|nodes| Batch::new(nodes, max_cost)).collect();
        Self { batches, nodes, zones: zones.len() }
    }

    pub fn zones(&self) -> usize {
        self.zones
    }

    /// The three nodes that should hold the slot, or `None` with fewer than three zones.
    pub fn target(&self, slot: SlotId) -> Option<Seats<NodeId>> {
        self.target_avoiding(slot, |_| false)
    }

    /// As [`Placement::target`], with a shunned node only where no other would make three zones.
    ///
    /// Drawing is cheap and ranking is not, so only the shortlist is ranked at first. All nodes are ranked
    /// only if that does not cover three zones.
    pub fn target_avoiding(
        &self,
        slot: SlotId,
        is_shunned: impl Fn(NodeId) -> bool,
    ) -> Option<Seats<NodeId>> {
        let likely = top_three(self, slot, 0, &is_shunned).0;
        let ranks =
            if likely[2].is_shunned { top_three(self, slot, u32::MAX, &is_shunned).0 } else { likely };
        (ranks[2] != Rank::LAST).then(|| ranks.map(|rank| rank.node))
    }
}

impl Batch {
    fn new(nodes: &[(NodeId, usize, u32)], max_cost: u64) -> Self {
        let mut batch = Self::default();
        for (lane, &(node, _, weight)) in nodes.iter().enumerate() {
            (batch.first_keys[lane], batch.second_keys[lane]) = keys(node);
            for bit in (0..u32::BITS).rev() {
                batch.limits[lane] |=
                    u32::from(cost(batch.limits[lane] | 1 << bit, weight) <= max_cost) << bit;
            }
        }
        batch
    }
}

/// Ranks the shortlist, and `extra_lanes` of each batch.
///
/// Also compiled for AVX2, because baseline x86-64 cannot multiply vectors of 32-bit integers. The result is
/// the same on every processor.
#[multiversion(targets("x86_64+avx2"))]
fn top_three(
    placement: &Placement,
    slot: SlotId,
    extra_lanes: u32,
    is_shunned: &dyn Fn(NodeId) -> bool,
) -> TopThree {
    let mut top_three = TopThree::EMPTY;
    for (Batch { first_keys, second_keys, limits }, nodes) in
        zip(&placement.batches, placement.nodes.chunks(LANES))
    {
        let mut low_lanes = extra_lanes;
        for lane in 0..LANES {
            low_lanes |= u32::from(draw(slot, first_keys[lane], second_keys[lane]) <= limits[lane]) << lane;
        }
        while let lane = low_lanes.trailing_zeros() as usize
            && let Some(&(node, zone, weight)) = nodes.get(lane)
        {
            let draw = draw(slot, first_keys[lane], second_keys[lane]);
            top_three.offer(Rank {
                is_shunned: is_shunned(node),
                cost: cost(draw, weight),
                draw,
                node,
                zone,
            });
            low_lanes &= low_lanes - 1;
        }
    }
    top_three
}

/// Lower is better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_shunned: bool,
    cost: u64,
    draw: u32,
    node: NodeId,
    zone: usize,
}

impl Rank {
    const LAST: Self =
        Self { is_shunned: true, cost: u64::MAX, draw: u32::MAX, node: NodeId(u32::MAX), zone: usize::MAX };
}

/// The best three so far, in order, no two from one zone.
struct TopThree(Seats<Rank>);

impl TopThree {
    const EMPTY: Self = Self([Rank::LAST; _]);

    fn offer(&mut self, rank: Rank) {
        let mut place = self.0.iter().position(|other| other.zone == rank.zone).unwrap_or(2);
        if rank < self.0[place] {
            while place > 0 && rank < self.0[place - 1] {
                self.0[place] = self.0[place - 1];
                place -= 1;
            }
            self.0[place] = rank;
        }
    }
}
