//! A compact encoding of a list of moves, each named by its slot and epoch.
//!
//! In a reboot wave, every node reports over a hundred moves, and every process receives all of that. They have few
//! epochs and ascending slots, so a move takes about two bytes: the distance from the slot before it.

use std::mem;

use paddock_types::{Epoch, SlotId};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

type Runs = Vec<(Epoch, Vec<u32>)>;

/// Moves of one epoch. Each process measures and encodes an entry several times, so this allocates nothing.
struct Distances<'a>(&'a [(SlotId, Epoch)]);

impl Serialize for Distances<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut last = 0;
        serializer.collect_seq(
            self.0.iter().map(|&(SlotId(slot), _)| slot.wrapping_sub(mem::replace(&mut last, slot))),
        )
    }
}

pub(crate) fn serialize<S: Serializer>(moves: &[(SlotId, Epoch)], serializer: S) -> Result<S::Ok, S::Error> {
    let runs = || moves.chunk_by(|a, b| a.1 == b.1);
    let mut list = serializer.serialize_seq(Some(runs().count()))?;
    runs().try_for_each(|run| list.serialize_element(&(run[0].1, Distances(run))))?;
    list.end()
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
    let runs = Runs::deserialize(deserializer)?;
    let mut moves = Vec::with_capacity(runs.iter().map(|(_, distances)| distances.len()).sum());
    moves.extend(runs.into_iter().flat_map(decode));
    Ok(moves)
}
