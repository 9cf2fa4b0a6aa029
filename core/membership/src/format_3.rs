//! The positional encoding of a state of format 2 or 3. Nothing is ever added here.
//!
//! The fields of format 2 come first. In format 3 a list of tables follows them, each of which begins with its kind.
//!
//! The half that writes can go with the first release that does not run beside 0.3.0. The half that reads is needed
//! for as long as the daemon itself opens what 0.2.0 and 0.3.0 have stored, and so is the digest, for their logs.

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
use paddock_types::{DiskId, DriveId, GatewayId, HistoryMark, NodeId, Position, encoding};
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

/// One field of [`Additions`], as it is encoded.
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

/// A state in this encoding, and another value, which is encoded between the fields of format 2 and the tables.
#[derive(Debug)]
pub struct StateWith<S, T>(pub S, pub T);

/// See [`State::stable_encoding`]. Empty tables are left out.
pub(crate) fn stable_encoding(state: &State) -> Vec<u8> {
    let (mut base, additions) = take_apart(state);
    let (mut tables, empty) = (additions.tables(), Additions::default().tables());
    tables.retain(|table| !empty.contains(table));

    Arc::make_mut(&mut base.record).cause.clear();
    let outcomes = mem::take(&mut base.outcomes);
    postcard::to_stdvec(&(base, outcomes.without_reasons(), tables)).expect("writing to memory cannot fail")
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

fn take_apart(state: &State) -> (Base, Additions) {
    assert!(!encoding::has_added(state), "a field or table of format 4 is set before the format has risen");
    let State { access, outcomes, audited, .. } = state.clone();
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
        ..
    } = access;
    let Catalogue { topology, disks, trash, groups, layers, lost_hints, floors, bounds, .. } = catalogue;
    let Topology {
        position,
        record,
        eras,
        mark,
        settings,
        members,
        gateways,
        slots,
        voters,
        damage,
        lost_entries,
        boot_ids,
        ..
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

/// Starts from an empty state, so that later formats' tables need no line here.
fn put_together(base: Base, additions: Additions) -> State {
    let mut state = State::genesis(base.settings);
    (state.outcomes, state.audited) = (base.outcomes, base.audited);

    let access = &mut state.access;
    (access.owners, access.credentials, access.quotas) = (base.owners, base.credentials, base.quotas);
    (access.ceilings, access.trust) = (additions.ceilings, additions.trust);
    (access.project_snapshots, access.state_digests) = (additions.project_snapshots, additions.state_digests);
    (access.lost_tokens, access.lost_guests) = (additions.lost_tokens, additions.lost_guests);
    access.lost_names = additions.lost_names;

    let catalogue = &mut access.catalogue;
    (catalogue.disks, catalogue.trash, catalogue.groups) = (base.disks, base.trash, base.groups);
    (catalogue.layers, catalogue.lost_hints) = (base.layers, base.lost_hints);
    (catalogue.floors, catalogue.bounds) = (additions.floors, additions.bounds);

    let topology = &mut catalogue.topology;
    (topology.position, topology.record) = (base.position, base.record);
    (topology.eras, topology.mark) = (base.eras, base.mark);
    (topology.members, topology.gateways, topology.slots) = (base.members, base.gateways, base.slots);
    (topology.voters, topology.damage) = (base.voters, base.damage);
    (topology.lost_entries, topology.boot_ids) = (additions.lost_entries, additions.boot_ids);
    // The encoding leaves this index out.
    topology.find_zone_conflicts();
    state
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_state_survives_its_encoding_and_has_the_bytes_of_format_2_until_the_format_rises() {
        for format in [Format::FIRST, Format::THIRD] {
            let state = State::genesis(Settings { format, ..Settings::default() });
            let bytes = postcard::to_stdvec(&(StateWith(&state, ()), "next")).unwrap();
            let of_format_2 = postcard::to_stdvec(&(take_apart(&state).0, "next")).unwrap();
            assert_eq!(bytes == of_format_2, format == Format::FIRST);
            let (StateWith(decoded, ()), next): (StateWith<State, ()>, &str) =
                postcard::from_bytes(&bytes).unwrap();
            assert_eq!((decoded, next), (state, "next"));
        }
    }
}
