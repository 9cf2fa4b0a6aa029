//! Turns the shares that nodes should get into the weights by which they are ranked.
//!
//! A slot has at most one copy in each zone. A heavy zone would often win a second, and the light ones get that
//! instead. Among 64, 64, 64 and 32 TB the small node would fill a quarter faster than the others. So in a small
//! cluster the zones' weights are corrected. A larger one does without, so that a join moves data only to the new node.
//!
//! This uses only the four basic operations on floats, whose results IEEE 754 fixes to the last bit.

use std::iter::zip;

/// The highest weight has this many bits. Costs are divided by weights, and keep 32 bits of precision.
const WEIGHT_BITS: u32 = 24;
const MAX_NODES_CORRECTED: usize = 19;
const ROUNDS: usize = 100;
/// A zone that deserves a copy of every slot would need an endless weight.
const MAX_CHANCE: f64 = 0.995;

/// Each node comes with the number of its zone, and its share, which is not zero.
pub(crate) fn ranking_weights(nodes: &[(usize, u128)]) -> Vec<u32> {
    let weights = in_range(&Vec::from_iter(nodes.iter().map(|&(_, share)| share)));
    let mut zones = vec![0.0; nodes.iter().map(|&(zone, _)| zone + 1).max().unwrap_or(0)];
    for (&(zone, _), &weight) in zip(nodes, &weights) {
        zones[zone] += f64::from(weight);
    }
    if nodes.len() > MAX_NODES_CORRECTED
        || zones.len() <= 3
        || zones.iter().all(|it| it.total_cmp(&zones[0]).is_eq())
    {
        return weights;
    }
    let corrected = weights_for(&fair_chances(&zones));
    #[expect(
        clippy::cast_possible_truncation,
        clippy::cast_sign_loss,
        reason = "a fraction of one, in fixed point"
    )]
    let correct = |(&(zone, _), weight): (&(usize, _), u32)| {
        (f64::from(weight) / zones[zone] * corrected[zone] * 1e18) as u128 + 1
    };
    in_range(&Vec::from_iter(zip(nodes, weights).map(correct)))
}

fn in_range(shares: &[u128]) -> Vec<u32> {
    let bits = shares.iter().map(|share| share.ilog2() + 1).max().unwrap_or(0);
    let scaled = shares.iter().map(|share| (share >> bits.saturating_sub(WEIGHT_BITS)).max(1));
    scaled.map(|weight| weight.try_into().expect("shifted into range")).collect()
}

/// The part of the slots of which each zone should have a copy. What the heaviest two cannot take goes to the others.
fn fair_chances(zones: &[f64]) -> Vec<f64> {
    let mut heaviest = zones.to_vec();
    heaviest.sort_by(|a, b| b.total_cmp(a));
    let per_weight =
        |full: u8| (3.0 - f64::from(full) * MAX_CHANCE) / heaviest[full.into()..].iter().sum::<f64>();
    let per_weight = (0..3).map(per_weight).fold(0.0, f64::max);
    zones.iter().map(|weight| MAX_CHANCE.min(weight * per_weight)).collect()
}

/// Weights that sum to one, and give the zones these chances.
fn weights_for(fair: &[f64]) -> Vec<f64> {
    let mut weights = Vec::from_iter(fair.iter().map(|chance| chance / 3.0));
    for _ in 0..ROUNDS {
        // Odds grow about as weights do, but all zones change at once, so each goes only part of the way.
        let step = |(zone, &fair): (usize, &f64)| {
            let chance = chance_of_zone(zone, &weights).min(1.0);
            let (wanted, found) = (fair * (1.0 - chance), chance * (1.0 - fair));
            weights[zone] * (3.0 * wanted + 2.0 * found) / (2.0 * wanted + 3.0 * found)
        };
        let next = Vec::from_iter(fair.iter().enumerate().map(step));
        let total: f64 = next.iter().sum();
        weights = next.iter().map(|weight| weight / total).collect();
    }
    weights
}

/// The chance that the zone is drawn first, second or third, if each draw goes by the weights of the zones that are left.
pub fn chance_of_zone(zone: usize, weights: &[f64]) -> f64 {
    let others = || weights.iter().enumerate().filter(|&(other, _)| other != zone);
    let after = |(first, a): (usize, &f64)| {
        let third: f64 =
            others().filter(|&(second, _)| second != first).map(|(_, b)| b / (1.0 - a - b)).sum();
        a / (1.0 - a) * (1.0 + third)
    };
    weights[zone] * (1.0 + others().map(after).sum::<f64>())
}
