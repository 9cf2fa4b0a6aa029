//! A compact encoding of a list of moves, each named by its slot and epoch.
//!
//! In a reboot wave, every node reports over a hundred moves, and every process receives all of that. They have few
//! epochs and ascending slots, so a move takes about two bytes: the distance from the slot before it.

use std::mem;

use paddock_types::{Epoch, SlotId};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

type Runs = Vec<(Epoch, Vec<u32>)>;

pub(crate) fn serialize<S: Serializer>(moves: &[(SlotId, Epoch)], serializer: S) -> Result<S::Ok, S::Error> {
    let encode = |run: &[(SlotId, Epoch)]| {
        let distances =
            run.iter().scan(0, |last, &(SlotId(slot), _)| Some(slot.wrapping_sub(mem::replace(last, slot))));
        (run[0].1, distances.collect())
    };
    Runs::from_iter(moves.chunk_by(|a, b| a.1 == b.1).map(encode)).serialize(serializer)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<(SlotId, Epoch)>, D::Error> {
    let decode = |(epoch, distances): (Epoch, Vec<u32>)| {
        distances.into_iter().scan(0u32, move |slot, distance| {
            *slot = slot.wrapping_add(distance);
            Some((SlotId(*slot), epoch))
        })
    };
    Ok(Runs::deserialize(deserializer)?.into_iter().flat_map(decode).collect())
}
