//! The state's encoding, which every program of the cluster's format can read.
//!
//! Fields are encoded by position, so one more would stop the older programs in the middle of an upgrade.
//! The derived encoding therefore skips all that came after format 2. What a later format brought is added
//! as a tail, once the cluster has risen to that format. Until then no event can have put anything there.

use std::fmt;
use std::marker::PhantomData;

use imbl::OrdMap;
use paddock_types::{DiskId, NodeId};
use serde::de::{self, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Access, BlockId, Format, State};

/// The state and whatever is kept with it. The tail comes after both, so a program that is too old still
/// reads all that it expects, finds the format, and can say that it must be upgraded.
#[derive(Debug)]
pub struct StateWith<T>(pub State, pub T);

const PARTS: usize = 3;

#[derive(Serialize, Deserialize)]
struct Head(#[serde(with = "State")] State);

/// What [`Format::ACCESS`] brought.
#[derive(Serialize, Deserialize)]
struct Tail {
    access: Vec<(DiskId, Access)>,
    withdrawn: OrdMap<u64, u64>,
    damage: OrdMap<NodeId, Vec<BlockId>>,
}

impl<T: Serialize> Serialize for StateWith<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self(state, rest) = self;
        let mut parts = serializer.serialize_tuple(PARTS)?;
        parts.serialize_element(&Head(state.clone()))?;
        parts.serialize_element(rest)?;
        if state.format() >= Format::ACCESS {
            let restricted = state.disks().filter(|disk| disk.access != Access::Anyone);
            let access = restricted.map(|disk| (disk.id, disk.access)).collect();
            let (withdrawn, damage) = (state.withdrawn.clone(), state.damage.clone());
            parts.serialize_element(&Tail { access, withdrawn, damage })?;
        }
        parts.end()
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for StateWith<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(PARTS, Parts(PhantomData))
    }
}

struct Parts<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for Parts<T> {
    type Value = StateWith<T>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a cluster's state")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<StateWith<T>, A::Error> {
        let incomplete = || de::Error::custom("the state is incomplete");
        let Head(mut state) = parts.next_element()?.ok_or_else(incomplete)?;
        let rest = parts.next_element()?.ok_or_else(incomplete)?;
        if state.format() >= Format::ACCESS {
            let Tail { access, withdrawn, damage } = parts.next_element()?.ok_or_else(incomplete)?;
            for (disk, access) in access {
                state.disks.get_mut(disk).ok_or_else(incomplete)?.access = access;
            }
            (state.withdrawn, state.damage) = (withdrawn, damage);
        }
        state.find_crowded_slots();
        Ok(StateWith(state, rest))
    }
}

impl Serialize for State {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        StateWith(self.clone(), ()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for State {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        StateWith::deserialize(deserializer).map(|StateWith(state, ())| state)
    }
}
