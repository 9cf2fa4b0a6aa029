//! The pseudo-random number that a node draws for a slot. The nodes with the lowest draws get the slot.
//!
//! One node's draws are not independent of each other. They are a permutation of all slot numbers, so every
//! node has exactly as many low draws as every other. That removes two thirds of the variance in the nodes'
//! shares.

use crate::old::types::{NodeId, SlotId};

pub(crate) const SLOT_BITS: u32 = 18;
const SPARE_BITS: u32 = u32::BITS - SLOT_BITS;
const HIGH: u32 = u32::MAX << SPARE_BITS;

/// The two keys of a node's permutation.
pub(crate) fn keys(node: NodeId) -> (u32, u32) {
    let [a, b, c, d, e, f, g, h] = mix(node.0.into()).to_le_bytes();
    (u32::from_le_bytes([a, b, c, d]), u32::from_le_bytes([e, f, g, h]))
}

/// Every step permutes the high 18 bits, and uses only 32-bit operations so that it vectorises.
/// The low bits break ties.
#[inline]
pub(crate) fn draw(slot: SlotId, first_key: u32, second_key: u32) -> u32 {
    let xor_shift = |x: u32| (x ^ (x >> (SLOT_BITS / 2))) & HIGH;
    let x = xor_shift((((slot.0 << SPARE_BITS) ^ first_key) & HIGH).wrapping_mul(0x2_C9B5));
    let x = xor_shift(x.wrapping_add(second_key & HIGH).wrapping_mul(0x1_A36D));
    let x = (x ^ (first_key << SPARE_BITS)).wrapping_mul(0x3_5A4B);
    x | ((second_key ^ slot.0) & !HIGH)
}

/// −log₂(1 − draw / 2³²) / weight in fixed point, which never falls as the draw rises. Such costs are
/// exponentially distributed, so a node's chance of having the lowest is in proportion to its weight.
pub(crate) fn cost(draw: u32, weight: u32) -> u64 {
    let rest = (1 << 32) - u64::from(draw);
    let whole = rest.ilog2();
    let fraction = (rest << (32 - whole)) - (1 << 32);
    let (step, within) = ((fraction >> 24) as usize, fraction & 0xFF_FFFF);
    let log = (u64::from(whole) << 32) + LOG2[step] + (((LOG2[step + 1] - LOG2[step]) * within) >> 24);
    (((32 << 32) - log) << 24) / u64::from(weight)
}

/// log₂(1 + i / 256) with 32 fractional bits. Each squaring yields the next bit.
const LOG2: [u64; 257] = {
    let mut table = [1 << 32; 257];
    let mut i = 0;
    while i < 256 {
        let (mut x, mut log, mut bits) = ((256 + i as u128) << 54, 0, 0);
        while bits < 32 {
            x = (x * x) >> 62;
            log <<= 1;
            if x >> 63 == 1 {
                (x, log) = (x >> 1, log | 1);
            }
            bits += 1;
        }
        table[i] = log;
        i += 1;
    }
    table
};

/// The SplitMix64 step: a permutation in which every input bit reaches every output bit.
pub(crate) fn mix(x: u64) -> u64 {
    let x = x.wrapping_add(0x9E37_79B9_7F4A_7C15);
    let x = (x ^ (x >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let x = (x ^ (x >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    x ^ (x >> 31)
}
