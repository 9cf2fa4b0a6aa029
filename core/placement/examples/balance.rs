//! Measures how evenly, and how fast, 600 nodes in 20 zones share the slots.
//!
//! `cargo run --release -p paddock-placement --example balance`
#![allow(clippy::disallowed_methods, reason = "a measurement needs a clock")]

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use paddock_placement::{Candidate, Placement, Stripes};
use paddock_types::{Lineage, NodeId, SlotId};

const NODES: u32 = 600;
const CLUSTERS: u32 = 100;

fn main() {
    let used: BTreeSet<SlotId> =
        (1..=40_000).flat_map(|disk| Stripes::plain(Lineage(disk)).slots(50 << 30)).collect();
    println!("40,000 disks of 50 GiB use {} slots", used.len());
    let zones: Vec<_> = (0..20).map(|zone| format!("z{zone}")).collect();
    let place = |cluster: u32, weights: u32| {
        Placement::new((0..NODES).map(|i| Candidate {
            node: NodeId::of(&format!("c{cluster}-n{i}")),
            zone: &zones[i as usize % 20],
            weight: (1 + i / 20 % weights).into(),
        }))
    };

    let mut fullest: Vec<_> =
        (0..CLUSTERS).map(|cluster| fullest_over_mean(&place(cluster, 1), &used)).collect();
    fullest.sort_by(f64::total_cmp);
    let (best, median, worst) = (fullest[0], fullest[fullest.len() / 2], fullest[fullest.len() - 1]);
    let over = fullest.iter().filter(|&&ratio| ratio > 1.10).count();
    println!("fullest / mean in {CLUSTERS} clusters: {best:.3}, {median:.3}, {worst:.3}; {over} over 1.10");

    for weights in [1, 3, 30] {
        let (placement, start) = (place(0, weights), Instant::now());
        let placed = used.iter().filter_map(|&slot| std::hint::black_box(placement.target(slot))).count();
        println!("{weights} different weights: {} ns a slot", start.elapsed().as_nanos() / placed as u128);
    }
}

fn fullest_over_mean(placement: &Placement, slots: &BTreeSet<SlotId>) -> f64 {
    let mut held = BTreeMap::new();
    for node in slots.iter().filter_map(|&slot| placement.target(slot)).flatten() {
        *held.entry(node).or_insert(0.0) += 1.0;
    }
    held.into_values().fold(0.0, f64::max) * f64::from(NODES) / (slots.len() * 3) as f64
}
