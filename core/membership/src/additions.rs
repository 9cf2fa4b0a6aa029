//! What the state has gained since format 2, and the state's encoding.
//!
//! Encodings are positional, so the fields of format 2 never change. From [`Format::THIRD`] on, a list of tables
//! follows them. Each table begins with its kind, so a state that was stored without some kind still opens.

use std::marker::PhantomData;
use std::sync::Arc;
use std::{fmt, mem};

use imbl::{OrdMap, OrdSet};
use paddock_types::{DiskId, GatewayId, NodeId, Position};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::logged_floors::LoggedFloors;
use crate::lost_entries::LostEntries;
use crate::node_revocations::StateDigests;
use crate::owners::{LossesByDisk, LossesByName};
use crate::{Bound, Format, Limits, Session, State};

/// Only events of [`Format::THIRD`] or later add to these, so they are empty in an earlier format.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Additions {
    pub(crate) lost_entries: LostEntries,
    /// The limits that operators have set, which a disk's project cannot raise.
    pub(crate) ceilings: OrdMap<DiskId, Limits>,
    /// When a project's credential asked for snapshots of each disk. Those count against its quota.
    pub(crate) project_snapshots: OrdMap<DiskId, Vec<Position>>,
    /// The projects that trust each gateway with their private disks. No set is empty.
    pub(crate) trust: OrdMap<GatewayId, OrdSet<String>>,
    pub(crate) lost_tokens: LossesByDisk,
    pub(crate) floors: OrdMap<DiskId, LoggedFloors>,
    /// The boot of each node's host, and the process that has named it.
    pub(crate) boot_ids: OrdMap<NodeId, (Session, String)>,
    /// Unlike a revocation, this outlasts the guest's process, a renaming and a plain readmission.
    pub(crate) lost_guests: LossesByDisk,
    pub(crate) state_digests: StateDigests,
    /// No list is empty.
    pub(crate) bounds: OrdMap<DiskId, Vec<Bound>>,
    /// The hosts at which a guest has lost an earlier disk or snapshot of each name. A guest comes back by name.
    pub(crate) lost_names: LossesByName,
}

/// One field of [`Additions`], as it is encoded. A new kind goes last.
#[derive(PartialEq, Serialize, Deserialize)]
enum Table {
    LostEntries(LostEntries),
    Ceilings(OrdMap<DiskId, Limits>),
    ProjectSnapshots(OrdMap<DiskId, Vec<Position>>),
    Trust(OrdMap<GatewayId, OrdSet<String>>),
    LostTokens(LossesByDisk),
    Floors(OrdMap<DiskId, LoggedFloors>),
    BootIds(OrdMap<NodeId, (Session, String)>),
    LostGuests(LossesByDisk),
    StateDigests(StateDigests),
    Bounds(OrdMap<DiskId, Vec<Bound>>),
    LostNames(LossesByName),
}

impl Additions {
    fn tables(&self) -> Vec<Table> {
        let Self {
            lost_entries,
            ceilings,
            project_snapshots,
            trust,
            lost_tokens,
            lost_guests,
            floors,
            boot_ids,
            state_digests,
            bounds,
            lost_names,
        } = self.clone();
        vec![
            Table::LostEntries(lost_entries),
            Table::Ceilings(ceilings),
            Table::ProjectSnapshots(project_snapshots),
            Table::Trust(trust),
            Table::LostTokens(lost_tokens),
            Table::Floors(floors),
            Table::BootIds(boot_ids),
            Table::LostGuests(lost_guests),
            Table::StateDigests(state_digests),
            Table::Bounds(bounds),
            Table::LostNames(lost_names),
        ]
    }

    fn with(mut self, table: Table) -> Self {
        match table {
            Table::LostEntries(table) => self.lost_entries = table,
            Table::Floors(table) => self.floors = table,
            Table::Ceilings(table) => self.ceilings = table,
            Table::ProjectSnapshots(table) => self.project_snapshots = table,
            Table::Trust(table) => self.trust = table,
            Table::LostGuests(table) => self.lost_guests = table,
            Table::LostTokens(table) => self.lost_tokens = table,
            Table::BootIds(table) => self.boot_ids = table,
            Table::StateDigests(table) => self.state_digests = table,
            Table::Bounds(table) => self.bounds = table,
            Table::LostNames(table) => self.lost_names = table,
        }
        self
    }
}

/// The fields that format 2 has.
#[derive(Deserialize)]
struct Base(#[serde(with = "State")] State);

#[derive(Serialize)]
struct BaseOf<'a>(#[serde(with = "State")] &'a State);

/// A state and another value. The value is encoded after the fields of format 2, where a program of that format expects it.
#[derive(Debug)]
pub struct StateWith<S, T>(pub S, pub T);

impl State {
    /// Bytes that are the same for one history in every program. So they lack the empty tables, which an earlier
    /// program may not know, and the words of the epoch's cause and of refusals, which a later one may change.
    pub(crate) fn stable_encoding(&self) -> Vec<u8> {
        let (mut tables, empty) = (self.additions.tables(), Additions::default().tables());
        tables.retain(|table| !empty.contains(table));
        let mut state = self.clone();
        Arc::make_mut(&mut state.record).cause.clear();
        let outcomes = mem::take(&mut state.outcomes);
        postcard::to_stdvec(&(BaseOf(&state), outcomes.without_reasons(), tables))
            .expect("writing to memory cannot fail")
    }
}

impl Serialize for State {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        StateWith(self, ()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for State {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        StateWith::deserialize(deserializer).map(|StateWith(state, ())| state)
    }
}

impl<T: Serialize> Serialize for StateWith<&State, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self(state, value) = self;
        if state.format() < Format::THIRD {
            assert_eq!(state.additions, Additions::default(), "an old event has added to the state");
            return (BaseOf(state), value).serialize(serializer);
        }
        (BaseOf(state), value, state.additions.tables()).serialize(serializer)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for StateWith<State, T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, StateVisitor(PhantomData))
    }
}

struct StateVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for StateVisitor<T> {
    type Value = StateWith<State, T>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a state")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Self::Value, A::Error> {
        let Base(mut state) = parts.next_element()?.ok_or_else(|| A::Error::invalid_length(0, &self))?;
        let value = parts.next_element()?.ok_or_else(|| A::Error::invalid_length(1, &self))?;
        if state.format() >= Format::THIRD {
            let tables: Vec<Table> =
                parts.next_element()?.ok_or_else(|| A::Error::invalid_length(2, &self))?;
            state.additions = tables.into_iter().fold(Additions::default(), Additions::with);
        }
        // The encoding leaves this index out.
        state.find_zone_conflicts();
        Ok(StateWith(state, value))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Settings;

    #[test]
    fn a_state_survives_its_encoding_and_has_the_bytes_of_format_2_until_the_format_rises() {
        for format in [Format::FIRST, Format::THIRD] {
            let state = State::genesis(Settings { format, ..Settings::default() });
            let bytes = postcard::to_stdvec(&(&state, "next")).unwrap();
            let of_format_2 = postcard::to_stdvec(&(BaseOf(&state), "next")).unwrap();
            assert_eq!(bytes == of_format_2, format == Format::FIRST);
            assert_eq!(postcard::from_bytes(&bytes), Ok((state, "next")));
        }
    }
}
