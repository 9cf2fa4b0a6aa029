//! What the state has gained since format 2, and the state's encoding.
//!
//! Encodings are positional, so the fields of format 2 never change. From [`Format::THIRD`] on, a list of tables
//! follows them. Each table begins with its kind, so a state that was stored without some kind still opens.

use std::marker::PhantomData;
use std::sync::Arc;
use std::{fmt, mem};

use imbl::{OrdMap, OrdSet};
use paddock_access::{AccessControl, Credentials, LossesByDisk, LossesByName, Owners, StateDigests};
use paddock_catalogue::{
    Bound, Catalogue, Disks, Group, GroupId, Layers, Limits, LoggedFloors, LostHints, Trash,
};
use paddock_state_base::Format;
use paddock_topology::{
    BlockId, EpochRecord, EraStart, GatewayMember, LostEntries, Members, Session, Settings, Slots, Topology,
};
use paddock_types::{DiskId, DriveId, GatewayId, HistoryMark, NodeId, Position};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::State;
use crate::outcomes::Outcomes;

/// Only events of [`Format::THIRD`] or later add to these, so they are empty in an earlier format.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Additions {
    lost_entries: LostEntries,
    ceilings: OrdMap<DiskId, Limits>,
    project_snapshots: OrdMap<DiskId, Vec<Position>>,
    trust: OrdMap<GatewayId, OrdSet<String>>,
    lost_tokens: LossesByDisk,
    floors: OrdMap<DiskId, LoggedFloors>,
    boot_ids: OrdMap<NodeId, (Session, String)>,
    lost_guests: LossesByDisk,
    state_digests: StateDigests,
    bounds: OrdMap<DiskId, Vec<Bound>>,
    lost_names: LossesByName,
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

/// A state and another value. The value is encoded after the fields of format 2, where a program of that format expects it.
#[derive(Debug)]
pub struct StateWith<S, T>(pub S, pub T);

impl State {
    /// Bytes that are the same for one history in every program. So they lack the empty tables, which an earlier
    /// program may not know, and the words of the epoch's cause and of refusals, which a later one may change.
    pub(crate) fn stable_encoding(&self) -> Vec<u8> {
        let (mut base, additions) = take_apart(self);
        let (mut tables, empty) = (additions.tables(), Additions::default().tables());
        tables.retain(|table| !empty.contains(table));

        Arc::make_mut(&mut base.record).cause.clear();
        let outcomes = mem::take(&mut base.outcomes);
        postcard::to_stdvec(&(base, outcomes.without_reasons(), tables))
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
        let (base, additions) = take_apart(state);
        if state.format() < Format::THIRD {
            assert_eq!(additions, Additions::default(), "an old event has added to the state");
            return (base, value).serialize(serializer);
        }
        (base, value, additions.tables()).serialize(serializer)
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
        let base: Base = parts.next_element()?.ok_or_else(|| A::Error::invalid_length(0, &self))?;
        let value = parts.next_element()?.ok_or_else(|| A::Error::invalid_length(1, &self))?;
        let mut additions = Additions::default();
        if base.settings.format >= Format::THIRD {
            let tables: Vec<Table> =
                parts.next_element()?.ok_or_else(|| A::Error::invalid_length(2, &self))?;
            additions = tables.into_iter().fold(Additions::default(), Additions::with);
        }
        // The encoding leaves this index out.
        Ok(StateWith(put_together(base, additions), value))
    }
}

/// The fields of format 2, in the order of their encoding.
#[derive(Serialize, Deserialize)]
struct Base {
    position: Position,
    record: Arc<EpochRecord>,
    eras: Vec<EraStart>,
    mark: HistoryMark,
    settings: Settings,
    members: Members,
    gateways: OrdMap<GatewayId, GatewayMember>,
    slots: Slots,
    disks: Disks,
    trash: Trash,
    groups: OrdMap<GroupId, Group>,
    owners: Owners,
    layers: Layers,
    credentials: Credentials,
    quotas: OrdMap<String, u64>,
    outcomes: Outcomes,
    audited: u64,
    voters: OrdSet<NodeId>,
    damage: OrdMap<DriveId, Vec<BlockId>>,
    lost_hints: LostHints,
}

/// Names every field of every part, so that a new one does not compile until it is encoded.
fn take_apart(state: &State) -> (Base, Additions) {
    let State { access, outcomes, audited, coverage: _ } = state.clone();
    let AccessControl {
        catalogue,
        owners,
        credentials,
        quotas,
        ceilings,
        project_snapshots,
        trust,
        lost_tokens,
        lost_guests,
        lost_names,
        state_digests,
    } = access;
    let Catalogue { topology, disks, trash, groups, layers, lost_hints, floors, bounds } = catalogue;
    let Topology {
        position,
        record,
        eras,
        mark,
        settings,
        members,
        gateways,
        slots,
        zone_conflicts: _,
        voters,
        damage,
        lost_entries,
        boot_ids,
    } = topology;
    (
        Base {
            position,
            record,
            eras,
            mark,
            settings,
            members,
            gateways,
            slots,
            disks,
            trash,
            groups,
            owners,
            layers,
            credentials,
            quotas,
            outcomes,
            audited,
            voters,
            damage,
            lost_hints,
        },
        Additions {
            lost_entries,
            ceilings,
            project_snapshots,
            trust,
            lost_tokens,
            floors,
            boot_ids,
            lost_guests,
            state_digests,
            bounds,
            lost_names,
        },
    )
}

fn put_together(base: Base, additions: Additions) -> State {
    let Base {
        position,
        record,
        eras,
        mark,
        settings,
        members,
        gateways,
        slots,
        disks,
        trash,
        groups,
        owners,
        layers,
        credentials,
        quotas,
        outcomes,
        audited,
        voters,
        damage,
        lost_hints,
    } = base;
    let Additions {
        lost_entries,
        ceilings,
        project_snapshots,
        trust,
        lost_tokens,
        floors,
        boot_ids,
        lost_guests,
        state_digests,
        bounds,
        lost_names,
    } = additions;
    let mut topology = Topology {
        position,
        record,
        eras,
        mark,
        settings,
        members,
        gateways,
        slots,
        zone_conflicts: OrdSet::new(),
        voters,
        damage,
        lost_entries,
        boot_ids,
    };
    topology.find_zone_conflicts();
    let catalogue = Catalogue { topology, disks, trash, groups, layers, lost_hints, floors, bounds };
    let access = AccessControl {
        catalogue,
        owners,
        credentials,
        quotas,
        ceilings,
        project_snapshots,
        trust,
        lost_tokens,
        lost_guests,
        lost_names,
        state_digests,
    };
    State { access, outcomes, audited, coverage: None }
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
            let of_format_2 = postcard::to_stdvec(&(take_apart(&state).0, "next")).unwrap();
            assert_eq!(bytes == of_format_2, format == Format::FIRST);
            assert_eq!(postcard::from_bytes(&bytes), Ok((state, "next")));
        }
    }
}
