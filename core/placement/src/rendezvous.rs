//! Weighted rendezvous hashing over zones.
//!
//! Each slot ranks all nodes, and takes the first three that are in different zones. A node's rank
//! does not depend on the others, so a join or a departure changes only the slots that it must.

use std::collections::BTreeMap;
use std::iter::zip;

use paddock_types::{NodeId, SlotId};

use crate::draw::{cost, draw, keys};

/// The nodes that may hold slots, laid out for ranking.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Placement {
    classes: Vec<Class>,
    zones: usize,
}

#[derive(Clone, Copy, Debug)]
pub struct Candidate<'a> {
    pub node: NodeId,
    pub zone: &'a str,
    /// Relative to the others. A node of weight zero holds nothing.
    pub weight: u32,
}

/// Nodes of one weight, whose draws compare without a logarithm.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Class {
    weight: u32,
    first_keys: Vec<u32>,
    second_keys: Vec<u32>,
    nodes: Vec<(NodeId, usize)>,
}

impl Placement {
    /// The order of the candidates does not affect any target.
    pub fn new<'a>(candidates: impl IntoIterator<Item = Candidate<'a>>) -> Self {
        let mut zones = BTreeMap::new();
        let mut classes = BTreeMap::new();
        for Candidate { node, zone, weight } in candidates.into_iter().filter(|node| node.weight > 0) {
            let next = zones.len();
            let class = classes.entry(weight).or_insert_with(|| Class { weight, ..Class::default() });
            let (first_key, second_key) = keys(node);
            class.first_keys.push(first_key);
            class.second_keys.push(second_key);
            class.nodes.push((node, *zones.entry(zone).or_insert(next)));
        }
        Self { classes: classes.into_values().collect(), zones: zones.len() }
    }

    pub fn zones(&self) -> usize {
        self.zones
    }

    /// The three nodes that should hold the slot, or `None` with fewer than three zones.
    pub fn target(&self, slot: SlotId) -> Option<[NodeId; 3]> {
        if self.zones < 3 {
            return None;
        }
        if let [only] = &self.classes[..] {
            return Some(only.podium(slot).0.map(|rank| rank.node));
        }
        let mut podium = Podium::EMPTY;
        for class in &self.classes {
            for rank in class.podium(slot).0.into_iter().filter(|&rank| rank != Rank::LAST) {
                podium.offer(Rank { cost: cost(rank.draw, class.weight), ..rank });
            }
        }
        Some(podium.0.map(|rank| rank.node))
    }
}

impl Class {
    fn podium(&self, slot: SlotId) -> Podium {
        const LANES: usize = 64;
        let mut podium = Podium::EMPTY;
        let mut draws = [0; LANES];
        let keys = zip(self.first_keys.chunks(LANES), self.second_keys.chunks(LANES));
        for ((first_keys, second_keys), nodes) in zip(keys, self.nodes.chunks(LANES)) {
            // Two loops, because the first has no branch and so becomes vector code.
            for (drawn, (&first, &second)) in zip(&mut draws, zip(first_keys, second_keys)) {
                *drawn = draw(slot, first, second);
            }
            for (&draw, &(node, zone)) in zip(&draws, nodes) {
                if draw <= podium.0[2].draw {
                    podium.offer(Rank { cost: 0, draw, node, zone });
                }
            }
        }
        podium
    }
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
struct Podium([Rank; 3]);

impl Podium {
    const EMPTY: Self = Self([Rank::LAST; 3]);

    fn offer(&mut self, rank: Rank) {
        let mut place = self.0.iter().position(|rival| rival.zone == rank.zone).unwrap_or(2);
        if rank < self.0[place] {
            while place > 0 && rank < self.0[place - 1] {
                self.0[place] = self.0[place - 1];
                place -= 1;
            }
            self.0[place] = rank;
        }
    }
}
