//! Weighted rendezvous hashing (Thaler and Ravishankar, 1998) over zones.
//!
//! Each slot ranks all nodes, and takes the best three that are in different zones. A node's rank does not
//! depend on the other nodes, so a join or a departure changes only the slots that this node wins or had.

use std::collections::BTreeMap;
use std::iter::zip;

use crate::old::types::{NodeId, SlotId};
use multiversion::multiversion;

use crate::old::placement::draw::{cost, draw, keys};

/// The top three are nearly always among this many of the lowest draws.
const SHORTLIST: u32 = 12;
/// How many nodes' draws are computed at once, in vector code.
const LANES: usize = 32;

/// The nodes that may hold slots, laid out for ranking.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Placement {
    classes: Vec<Class>,
    zones: usize,
}

#[derive(Clone, Copy)]
pub(crate) struct Candidate<'a> {
    pub(crate) node: NodeId,
    pub(crate) zone: &'a str,
    /// Relative to the others. A node of weight zero gets no slot.
    pub(crate) weight: u32,
}

/// Nodes of one weight, whose draws compare without a logarithm.
#[derive(Clone, Default, PartialEq, Eq)]
struct Class {
    weight: u32,
    batches: Vec<Batch>,
    nodes: Vec<(NodeId, usize)>,
}

/// The keys of [`LANES`] consecutive nodes, laid out for vector code. The last batch is padded with unused
/// keys.
#[derive(Clone, Default, PartialEq, Eq)]
struct Batch {
    first_keys: [u32; LANES],
    second_keys: [u32; LANES],
}

impl Placement {
    /// The order of the candidates does not affect any target.
    pub(crate) fn new<'a>(candidates: impl IntoIterator<Item = Candidate<'a>>) -> Self {
        let mut zones = BTreeMap::new();
        let mut classes = BTreeMap::new();
        for Candidate { node, zone, weight } in candidates.into_iter().filter(|node| node.weight > 0) {
            let next = zones.len();
            let class = classes.entry(weight).or_insert_with(|| Class { weight, ..Class::default() });
            class.add(node, *zones.entry(zone).or_insert(next));
        }
        Self { classes: classes.into_values().collect(), zones: zones.len() }
    }

    pub(crate) fn zones(&self) -> usize {
        self.zones
    }

    /// The three nodes that should hold the slot, or `None` with fewer than three zones.
    pub(crate) fn target(&self, slot: SlotId) -> Option<[NodeId; 3]> {
        if self.zones < 3 {
            return None;
        }
        if let [only] = &self.classes[..] {
            return Some(only.top_three(slot).0.map(|rank| rank.node));
        }
        let mut top_three = TopThree::EMPTY;
        for class in &self.classes {
            for rank in class.top_three(slot).0.into_iter().filter(|&rank| rank != Rank::LAST) {
                top_three.offer(Rank { cost: cost(rank.draw, class.weight), ..rank });
            }
        }
        Some(top_three.0.map(|rank| rank.node))
    }
}

impl Class {
    fn add(&mut self, node: NodeId, zone: usize) {
        let (batch, lane) = (self.nodes.len() / LANES, self.nodes.len() % LANES);
        self.batches.resize_with(batch + 1, Batch::default);
        let Batch { first_keys, second_keys } = &mut self.batches[batch];
        (first_keys[lane], second_keys[lane]) = keys(node);
        self.nodes.push((node, zone));
    }

    /// Drawing is cheap and ranking is not, so only the low draws are ranked at first. All draws are ranked
    /// only if the low ones do not cover three zones.
    fn top_three(&self, slot: SlotId) -> TopThree {
        let nodes = u32::try_from(self.nodes.len()).unwrap_or(u32::MAX);
        let likely = top_three_of_draws_up_to((u32::MAX / nodes).saturating_mul(SHORTLIST), self, slot);
        if likely.0[2] == Rank::LAST { top_three_of_draws_up_to(u32::MAX, self, slot) } else { likely }
    }
}

/// Also compiled for AVX2, because baseline x86-64 cannot multiply vectors of 32-bit integers. The result is
/// the same on every processor.
#[multiversion(targets("x86_64+avx2"))]
fn top_three_of_draws_up_to(limit: u32, class: &Class, slot: SlotId) -> TopThree {
    let mut top_three = TopThree::EMPTY;
    for (Batch { first_keys, second_keys }, nodes) in zip(&class.batches, class.nodes.chunks(LANES)) {
        let (limit, mut low_lanes) = (limit.min(top_three.0[2].draw), 0_u32);
        for lane in 0..LANES {
            low_lanes |= u32::from(draw(slot, first_keys[lane], second_keys[lane]) <= limit) << lane;
        }
        while let lane = low_lanes.trailing_zeros() as usize
            && let Some(&(node, zone)) = nodes.get(lane)
        {
            top_three.offer(Rank {
                cost: 0,
                draw: draw(slot, first_keys[lane], second_keys[lane]),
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
    cost: u64,
    draw: u32,
    node: NodeId,
    zone: usize,
}

impl Rank {
    const LAST: Self = Self { cost: u64::MAX, draw: u32::MAX, node: NodeId(u32::MAX), zone: usize::MAX };
}

/// The best three so far, in order, no two from one zone.
struct TopThree([Rank; 3]);

impl TopThree {
    const EMPTY: Self = Self([Rank::LAST; 3]);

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
