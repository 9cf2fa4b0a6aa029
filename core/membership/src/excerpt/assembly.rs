//! Puts a gateway's state together from the parts of an excerpt.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::EitherOrBoth;
use paddock_catalogue::Ownership;
use paddock_topology::Settings;
use paddock_types::{NodeId, Position};

use super::bundle::{Place, compare};
use super::part::{Named, Part, Parts};
use super::{Coverage, Subject};
use crate::State;

/// An excerpt, and the parts that it was made of.
#[derive(Debug)]
pub struct Assembly {
    state: State,
    parts: Parts,
}

impl Default for Assembly {
    fn default() -> Self {
        let state = State { coverage: Some(Coverage::default()), ..State::genesis(Settings::default()) };
        Self { state, parts: Parts::new() }
    }
}

impl Assembly {
    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn parts(&self) -> &Parts {
        &self.parts
    }

    /// The excerpt that has exactly these parts. Only those that differ are decoded, and the two states share the rest.
    /// `None` if a part is malformed.
    pub fn with(&self, position: Position, parts: Parts) -> Option<Self> {
        let mut state = self.state.clone();
        state.topology_mut().position = position;
        let (gone, new) = (Difference::of(&self.parts, &parts), Difference::of(&parts, &self.parts));
        // What an old part has put in must be gone before a new one comes. But a slot can be overwritten, which is faster.
        let (mut gone_slots, mut new_slots) = (Vec::new(), Vec::new());
        for bytes in gone.without(&new) {
            match Part::slot_in(bytes) {
                Some(slot) => gone_slots.push(slot),
                None => state.take_out(Part::decode(bytes, &self.parts)?),
            }
        }
        for bytes in new.without(&gone) {
            new_slots.extend(Part::slot_in(bytes));
            state.put_in(Part::decode(bytes, &parts)?);
        }
        new_slots.sort();
        for slot in gone_slots.into_iter().filter(|slot| new_slots.binary_search(slot).is_err()) {
            state.topology_mut().slots.forget(slot);
        }
        Some(Self { state, parts })
    }
}

/// The parts that only one of two excerpts has.
#[derive(Default)]
struct Difference<'a> {
    loose: Vec<&'a [u8]>,
    bundles: BTreeMap<Place, &'a [u8]>,
}

impl<'a> Difference<'a> {
    fn of(one: &'a Parts, other: &Parts) -> Self {
        let mut difference = Self::default();
        for (_, bytes) in one.iter().filter(|(id, _)| !other.contains_key(id)) {
            match Place::of(bytes) {
                Some(place) => _ = difference.bundles.insert(place, bytes),
                None => difference.loose.push(bytes),
            }
        }
        difference
    }

    /// Opens the bundles, and leaves out what the `other` excerpt's versions of them have too.
    fn without(&self, other: &Self) -> impl Iterator<Item = &'a [u8]> {
        let bundled = self.bundles.iter().flat_map(|(place, bundle)| {
            compare(bundle, other.bundles.get(place).copied().unwrap_or_default())
                .filter_map(EitherOrBoth::just_left)
        });
        self.loose.iter().copied().chain(bundled)
    }
}

impl State {
    fn put_in(&mut self, part: Part) {
        let coverage = self.coverage.as_mut().expect("only an excerpt has parts");
        let access = &mut self.access;
        match part {
            Part::Cluster { record, eras, settings, voters, running_processes, grantors } => {
                let topology = &mut access.catalogue.topology;
                (topology.record, topology.eras, topology.settings, topology.voters) =
                    (record, eras, settings, voters);
                topology.grantors = grantors;
                coverage.running_processes = running_processes;
            }
            Part::Revocations(credentials) => access.credentials = credentials,
            Part::StateDigests(digests) => access.state_digests = digests,
            Part::Host { keys, gateways, subjects } => {
                keys.put_in(&mut access.owners);
                access.catalogue.topology.gateways = gateways;
                coverage.subjects.extend(subjects);
            }
            Part::Members(members) => {
                for (member, runs) in members {
                    let node = NodeId::of(&member.name);
                    access.catalogue.topology.members.insert(node, member);
                    for (numbers, drive) in runs {
                        for number in numbers {
                            access
                                .catalogue
                                .topology
                                .members
                                .index_drive(node.drive(number), Arc::clone(&drive));
                        }
                    }
                }
            }
            Part::Name(Named { name, keys, disk, layers }) => {
                coverage.subjects.insert(Subject::Name(name));
                keys.put_in(&mut access.owners);
                for layer in layers {
                    access.catalogue.layers.put(layer);
                }
                if let Some(disk) = disk {
                    access.owners.index_mut().replace(disk.id, &Ownership::default(), &disk.ownership);
                    access.catalogue.disks.insert(disk);
                }
            }
            Part::Slots(slots) => {
                for slot in slots {
                    access.catalogue.topology.slots.put(&slot);
                }
            }
            Part::Slot(_, record) => access.catalogue.topology.slots.overwrite(&record),
            Part::Doubts(doubts) => {
                for (drive, since) in doubts {
                    access.catalogue.topology.slots.set_whole_doubt(drive, Some(since));
                }
            }
            Part::Catalogue(names) => _ = coverage.catalogue.insert(names),
            Part::Bounds(disk, bounds) => _ = access.catalogue.bounds.insert(disk, bounds),
            Part::Floors(disk, floors) => _ = access.catalogue.floors.insert(disk, floors),
            Part::LostGuests(disk, hosts) => {
                _ = access.lost_guests.get_or_insert_default().insert(disk, hosts)
            }
            Part::LostName(export, hosts) => {
                _ = access.lost_names.get_or_insert_default().insert(export, hosts)
            }
            Part::RevokedKeys(keys) => keys.put_in(&mut access.owners),
            Part::Trust(host, projects) => _ = access.trust.insert(host, projects),
            Part::Pieces(_) | Part::Piece(_) => {}
        }
    }

    fn take_out(&mut self, part: Part) {
        let coverage = self.coverage.as_mut().expect("only an excerpt has parts");
        let access = &mut self.access;
        match part {
            // The next of its kind overwrites it. No member or drive is ever forgotten.
            Part::Cluster { .. } | Part::Revocations(_) | Part::Members(_) => {}
            Part::Host { keys, subjects, .. } => {
                keys.take_out(&mut access.owners);
                for subject in &subjects {
                    coverage.subjects.remove(subject);
                }
            }
            Part::Name(Named { name, keys, disk, layers }) => {
                coverage.subjects.remove(&Subject::Name(name));
                keys.take_out(&mut access.owners);
                for layer in layers {
                    access.catalogue.layers.remove(layer.id);
                }
                if let Some(disk) = disk {
                    access.owners.index_mut().replace(disk.id, &disk.ownership, &Ownership::default());
                    access.catalogue.disks.remove(disk.id);
                }
            }
            Part::Slots(slots) => {
                _ = access.catalogue.topology.slots.release(&Vec::from_iter(slots.iter().map(|it| it.id)))
            }
            Part::Slot(_, record) => access.catalogue.topology.slots.forget(record.id),
            Part::Doubts(doubts) => {
                for (drive, _) in doubts {
                    access.catalogue.topology.slots.set_whole_doubt(drive, None);
                }
            }
            Part::Catalogue(names) => _ = coverage.catalogue.remove(&names),
            Part::Bounds(disk, _) => _ = access.catalogue.bounds.remove(&disk),
            Part::Floors(disk, _) => _ = access.catalogue.floors.remove(&disk),
            Part::LostGuests(disk, _) => _ = access.lost_guests.get_or_insert_default().remove(&disk),
            Part::LostName(export, _) => _ = access.lost_names.get_or_insert_default().remove(&export),
            Part::RevokedKeys(keys) => keys.take_out(&mut access.owners),
            Part::StateDigests(_) => access.state_digests.clear(),
            Part::Trust(host, _) => _ = access.trust.remove(&host),
            Part::Pieces(_) | Part::Piece(_) => {}
        }
    }
}
