//! Cuts a node's state into the excerpts of the gateways that it feeds.
//!
//! A voter feeds hundreds, and most entries concern few of them. So the parts are kept, and the difference between two
//! states says which are out of date.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use bytes::Bytes;
use paddock_access::{HostKeys, RevokedKeys};
use paddock_state_base::changed_keys;
use paddock_types::{DiskId, DriveId, GatewayId, SlotId};
use rustc_hash::FxHashSet;

use super::part::{Named, Part, PartId, Parts, hosts_of};
use super::{Subject, disk_name_in};
use crate::State;

/// Looking at a name, or making an empty part, costs about as much as encoding this many bytes.
const WORK_PER_ITEM: usize = 64;
/// A cut makes no further part after this much work. A gateway may ask for any disks, and a voter must go on hearing
/// the others meanwhile.
const MAX_WORK: usize = 1 << 20;

/// It holds on to the last state that it was given, so drop it when it feeds nobody.
pub struct Cutter {
    state: State,
    running_processes: usize,
    members: Parts,
    revocations: Parts,
    /// The parts that every excerpt has.
    common: Parts,
    /// These two are made when they are first needed.
    catalogue: Option<Parts>,
    revoked_processes: Option<BTreeMap<GatewayId, Vec<String>>>,
    hosts: BTreeMap<GatewayId, HostParts>,
}

/// One host's excerpt.
pub struct Cut<'a> {
    common: &'a Parts,
    own: &'a Parts,
    /// The [sum](PartId::sum) of its parts.
    pub total: PartId,
}

#[derive(Default)]
struct HostParts {
    /// Only those that are up to date.
    names: BTreeMap<String, NameParts>,
    subjects: Vec<Subject>,
    /// Whether `names` is complete, and the next two fields are up to date.
    has_all_names: bool,
    mentioned: BTreeSet<GatewayId>,
    nameless: Parts,
    /// All of the above and their sum, unless something has changed.
    gathered: Option<(Parts, PartId)>,
}

/// Parts, with the pieces of the large ones.
type Encoded = Vec<(PartId, Bytes)>;

struct NameParts {
    named: Encoded,
    origins: BTreeSet<DiskId>,
    mentioned: BTreeSet<GatewayId>,
    slots: Vec<SlotId>,
    /// The part with those slots, and their home drives. `None` once one has changed.
    seats: Option<(Encoded, Vec<DriveId>)>,
}

impl Cut<'_> {
    pub fn parts(&self) -> impl Iterator<Item = (&PartId, &Bytes)> {
        self.common.iter().chain(self.own)
    }
}

impl Cutter {
    pub fn new(state: &State) -> Self {
        let mut cutter = Self {
            state: state.clone(),
            running_processes: state.running_processes(),
            members: encode(state, &Part::members(state)),
            revocations: revocations_in(state),
            common: Parts::new(),
            catalogue: None,
            revoked_processes: None,
            hosts: BTreeMap::new(),
        };
        cutter.gather_common();
        cutter
    }

    /// Moves on to a later state of the same history. It costs in proportion to the change, and a little for each host.
    pub fn follow(&mut self, state: &State) {
        if state.position == self.state.position {
            return;
        }
        let earlier = mem::replace(&mut self.state, state.clone());
        if !state.members.is_same_as(&earlier.members) {
            self.members = encode(state, &Part::members(state));
        }
        if !state.credentials.revokes_the_same_as(&earlier.credentials) {
            self.revocations = revocations_in(state);
        }
        let mut hosts = FxHashSet::from_iter(changed_keys(&earlier.gateways, &state.gateways));
        if !hosts.is_empty() {
            self.running_processes = state.running_processes();
        }
        self.gather_common();
        hosts.extend(changed_keys(&earlier.trust, &state.trust));

        hosts.extend(state.owners.hosts_with_new_watches(&earlier.owners));
        if state.owners.changes_lost() != earlier.owners.changes_lost() {
            hosts.extend(self.hosts.keys());
        }
        let mut lost = state.owners.exports_with_new_losses(&earlier.owners);
        let [before, after] = [&earlier, state].map(|it| it.lost_names.clone().unwrap_or_default());
        lost.extend(changed_keys(&before, &after));
        if !lost.is_empty() {
            self.revoked_processes = None;
        }
        hosts.extend(lost.iter().flat_map(|export| state.owners.revocations(export)).map(|it| it.host));
        let mut names = BTreeSet::from_iter(lost.iter().map(|export| disk_name_in(export)));
        for (host, exports) in state.owners.readers_changed_since(&earlier.owners) {
            hosts.insert(host);
            names.extend(exports.into_iter().map(disk_name_in));
        }
        for id in state.disks_changed_since(&earlier) {
            let [was, is] = [&earlier, state].map(|it| it.disk(id).map(|disk| disk.name.as_str()));
            if was != is {
                self.catalogue = None;
            }
            names.extend(was.into_iter().chain(is));
            hosts.extend(state.disk(id).into_iter().flat_map(hosts_of));
        }
        let with_new_floors = changed_keys(&earlier.floors, &state.floors);
        let with_new_bounds = changed_keys(&earlier.bounds, &state.bounds);
        names.extend(
            with_new_floors.chain(with_new_bounds).filter_map(|disk| Some(state.disk(disk)?.name.as_str())),
        );
        let [were_lost, are_lost] = [&earlier, state].map(|it| it.lost_guests.clone().unwrap_or_default());
        names.extend(
            changed_keys(&were_lost, &are_lost).filter_map(|disk| Some(state.disk(disk)?.name.as_str())),
        );
        let layers = state.layers.changed_since(&earlier.layers);
        names.extend(layers.filter_map(|layer| Some(state.disk_of_layer(layer)?.name.as_str())));
        let (slots, drives) = state.slots.records_changed_since(&earlier.slots);
        for own in self.hosts.values_mut() {
            own.forget_names(&names, &hosts);
            own.forget_seats(&slots, &drives);
        }
    }

    /// The host's excerpt of the last state that this was given, and the work that it took, counted in bytes that were
    /// encoded. There is no excerpt if that takes too much work at once, and the next call then goes on with it.
    pub fn cut(&mut self, host: GatewayId, subjects: &[Subject]) -> (Option<Cut<'_>>, usize) {
        let (state, own) = (&self.state, self.hosts.entry(host).or_default());
        // What each call may have to repeat does not count towards the limit, or none might get further.
        let (mut work, mut overhead) = (0, 0);
        if !own.has_all_names || own.subjects != subjects {
            subjects.clone_into(&mut own.subjects);
            let revoked = self.revoked_processes.get_or_insert_with(|| state.owners.revoked_processes());
            own.renew(state, host, revoked.get(&host).map_or(&[], Vec::as_slice), &mut work);
            overhead = own.names.len().max(subjects.len()) * WORK_PER_ITEM;
            if !own.has_all_names {
                return (None, work + overhead);
            }
            if subjects.contains(&Subject::Catalogue) {
                let catalogue = self.catalogue.get_or_insert_with(|| {
                    Part::catalogue(state)
                        .iter()
                        .flat_map(|part| encode_counting(state, part, &mut overhead))
                        .collect()
                });
                own.nameless.extend(catalogue.clone());
            }
        }
        // The slots have a limit of their own. Otherwise one large name that keeps changing would use up every call.
        overhead += mem::take(&mut work);
        let cut = own.gather(state, &mut work).map(|(own, own_total)| {
            let total = PartId::sum(self.common.keys().copied().chain([*own_total]));
            Cut { common: &self.common, own, total }
        });
        (cut, work + overhead)
    }

    pub fn forget(&mut self, host: GatewayId) {
        self.hosts.remove(&host);
    }

    fn gather_common(&mut self) {
        self.common.clone_from(&self.members);
        self.common.extend(Part::cluster(&self.state, self.running_processes).encode(&self.state));
        self.common.extend(self.revocations.clone());
    }
}

impl HostParts {
    fn forget_names(&mut self, names: &BTreeSet<&str>, hosts: &FxHashSet<GatewayId>) {
        let count = self.names.len();
        if names.len() < count {
            for &name in names {
                self.names.remove(name);
            }
        } else {
            self.names.retain(|name, _| !names.contains(name.as_str()));
        }
        // Other subjects than names are held only for a moment, so nothing tracks their changes.
        self.has_all_names &= self.names.len() == count
            && !self.mentioned.iter().any(|host| hosts.contains(host))
            && self.subjects.iter().all(|it| matches!(it, Subject::Name(_)));
    }

    fn forget_seats(&mut self, slots: &FxHashSet<SlotId>, drives: &FxHashSet<DriveId>) {
        if slots.is_empty() && drives.is_empty() {
            return;
        }
        for parts in self.names.values_mut() {
            let mut homes = parts.seats.iter().flat_map(|(_, homes)| homes);
            if parts.slots.iter().any(|slot| slots.contains(slot)) || homes.any(|it| drives.contains(it)) {
                (parts.seats, self.gathered) = (None, None);
            }
        }
    }

    fn gather(&mut self, state: &State, work: &mut usize) -> Option<&(Parts, PartId)> {
        if self.gathered.is_none() {
            for NameParts { slots, seats, .. } in self.names.values_mut().filter(|it| it.seats.is_none()) {
                if *work >= MAX_WORK {
                    return None;
                }
                let part = Part::Slots(slots.iter().filter_map(|&it| state.slots.record(it)).collect());
                let homes = slots.iter().filter_map(|&it| state.replicas_of(it)).flatten();
                *seats = Some((encode_counting(state, &part, work), homes.collect()));
            }
            let named = self
                .names
                .values()
                .flat_map(|it| it.named.iter().chain(it.seats.iter().flat_map(|it| &it.0)));
            let parts = Parts::from_iter(named.cloned().chain(self.nameless.clone()));
            let total = PartId::sum(parts.keys().copied());
            self.gathered = Some((parts, total));
        }
        self.gathered.as_ref()
    }

    /// `lost` are the exports that a process of the host has lost.
    fn renew(&mut self, state: &State, host: GatewayId, lost: &[String], work: &mut usize) {
        let asked = self
            .subjects
            .iter()
            .filter_map(|it| if let Subject::Name(name) = it { Some(name) } else { None });
        let disks = state.disks_with_keys_of(host).chain(state.disks_attached_to(host));
        let exports = asked.chain(lost).chain(disks.map(|disk| &disk.name)).map(String::as_str);
        let exports = exports.chain(state.owners.readers_at(host).map(|(_, export, _)| export));
        let names = BTreeSet::from_iter(exports.map(disk_name_in));
        let mut due = Vec::from_iter(names.into_iter().map(str::to_owned));

        let mut kept = mem::take(&mut self.names);
        (self.gathered, self.has_all_names) = (None, true);
        self.mentioned = [host].into();
        while let Some(name) = due.pop() {
            if self.names.contains_key(&name) {
                continue;
            }
            let parts = match kept.remove(&name) {
                Some(parts) => parts,
                None if *work < MAX_WORK => NameParts::of(state, &name, host, work),
                None => {
                    self.has_all_names = false;
                    continue;
                }
            };
            due.extend(parts.origins.iter().filter_map(|&id| Some(state.disk(id)?.name.clone())));
            self.mentioned.extend(&parts.mentioned);
            self.names.insert(name, parts);
        }
        let subjects =
            Vec::from_iter(self.subjects.iter().filter(|it| !matches!(it, Subject::Name(_))).cloned());
        let asked =
            subjects.iter().filter_map(|it| if let &Subject::Token(token) = it { Some(token) } else { None });
        let part = Part::Host {
            keys: HostKeys::of(&state.owners, host, asked),
            gateways: self
                .mentioned
                .iter()
                .filter_map(|&id| Some((id, state.gateway(id)?.clone())))
                .collect(),
            subjects,
        };
        self.nameless = encode_counting(state, &part, work).into_iter().collect();
        if let Some(projects) = state.trust.get(&host) {
            self.nameless.extend(encode_counting(state, &Part::Trust(host, projects.clone()), work));
        }
    }
}

impl NameParts {
    fn of(state: &State, name: &str, host: GatewayId, work: &mut usize) -> Self {
        let named = Named::of(state, name, host);
        let slots = named.disk.as_ref().map(|disk| disk.slots()).unwrap_or_default();
        let (origins, mut mentioned) = (named.origins(state), named.hosts());
        let mut named = encode_counting(state, &Part::Name(named), work);
        if let Some(disk) = state.disk_named(name)
            && let Some(floors) = state.floors.get(&disk.id)
        {
            named.extend(encode_counting(state, &Part::Floors(disk.id, floors.clone()), work));
        }
        if let Some(disk) = state.disk_named(name)
            && let Some(hosts) = state.lost_guests(disk.id)
        {
            mentioned.extend(hosts);
            named.extend(encode_counting(state, &Part::LostGuests(disk.id, hosts.clone()), work));
        }
        for (export, hosts) in state.lost_names_of(name) {
            mentioned.extend(hosts);
            named.extend(encode_counting(state, &Part::LostName(export.clone(), hosts.clone()), work));
        }
        if let Some(disk) = state.disk_named(name)
            && let Some(bounds) = state.bounds.get(&disk.id)
        {
            named.extend(encode_counting(state, &Part::Bounds(disk.id, bounds.clone()), work));
        }
        for keys in RevokedKeys::under(&state.owners, name) {
            mentioned.extend(keys.hosts());
            named.extend(encode_counting(state, &Part::RevokedKeys(keys), work));
        }
        Self { named, origins, mentioned, slots, seats: None }
    }
}

fn encode_counting(state: &State, part: &Part, work: &mut usize) -> Encoded {
    let encoded = part.encode(state);
    *work += encoded.iter().map(|(_, bytes)| WORK_PER_ITEM + bytes.len()).sum::<usize>();
    encoded
}

fn encode(state: &State, parts: &[Part]) -> Parts {
    parts.iter().flat_map(|part| part.encode(state)).collect()
}

fn revocations_in(state: &State) -> Parts {
    let digests = Some(state.state_digests.clone()).filter(|it| !it.is_empty());
    let mut parts = vec![Part::Revocations(state.credentials.revocations())];
    parts.extend(digests.map(Part::StateDigests));
    encode(state, &parts)
}
