//! Turns the shares that nodes should get into the weights by which they are ranked.

/// The highest weight has this many bits. Costs are divided by weights, and keep 32 bits of precision.
const WEIGHT_BITS: u32 = 24;

/// Each node comes with the number of its zone, and its share, which is not zero.
pub(crate) fn ranking_weights(nodes: &[(usize, u128)]) -> Vec<u32> {
    let bits = nodes.iter().map(|&(_, share)| share.ilog2() + 1).max().unwrap_or(0);
    let scaled = nodes.iter().map(|&(_, share)| (share >> bits.saturating_sub(WEIGHT_BITS)).max(1));
    scaled.map(|weight| weight.try_into().expect("shifted into range")).collect()
}
