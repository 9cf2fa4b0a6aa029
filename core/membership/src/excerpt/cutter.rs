//! Cuts a node's state into the excerpts of the gateways that it feeds.
//!
//! A voter feeds hundreds, and their guests wait for it at each epoch. So the parts are kept, and the difference between
//! two states says which are out of date.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use bytes::Bytes;
use paddock_access::HostKeys;
use paddock_state_base::changed_keys;
use paddock_types::{DiskId, GatewayId};
use rustc_hash::FxHashSet;

use super::bundle::{Bundler, Place};
use super::common::CommonParts;
use super::names::HostNames;
use super::part::{BUNDLES, Encoded, Part, PartId, Parts, hosts_of};
use super::slots::{HostSlots, SlotChanges};
use super::{Subject, disk_name_in};
use crate::State;

/// Looking at a name, or making an empty part, costs about as much as encoding this many bytes.
const WORK_PER_ITEM: usize = 64;
/// A cut makes no further part after this much work. A gateway may ask for any disks, and a voter must go on serving
/// the others meanwhile.
pub(super) const MAX_WORK: usize = 1 << 20;
/// Each message lists all parts' ids. So if a host's names have more parts than this, the small ones travel in bundles.
const MAX_LOOSE_PARTS: usize = 1024;
const MAX_BUNDLED_BYTES: usize = 8 << 10;
const MAX_BUNDLE_BYTES: usize = 32 << 10;

/// It holds on to the last state that it was given, so drop it when it feeds nobody.
pub struct Cutter {
    state: State,
    common: CommonParts,
    slot_changes: SlotChanges,
    /// These two are made when they are first needed.
    catalogue: Option<Parts>,
    revoked_processes: Option<BTreeMap<GatewayId, Vec<String>>>,
    hosts: BTreeMap<GatewayId, HostParts>,
}

/// One host's excerpt.
pub struct Cut<'a> {
    common: &'a CommonParts,
    own: &'a HostParts,
}

struct HostParts {
    subjects: Vec<Subject>,
    names: HostNames,
    slots: HostSlots,
    /// `None` once something in it has changed.
    gathered: Option<Gathered>,
    /// The bundles in that, each with the [sum](PartId::sum) of the parts in it.
    bundles: BTreeMap<Place, (PartId, (PartId, Bytes))>,
}

/// All of a host's own parts but its slots.
struct Gathered {
    parts: Encoded,
    /// The hosts that those mention.
    mentioned: BTreeSet<GatewayId>,
}

/// What differs between two states, apart from the slots and the common parts.
#[derive(Default)]
struct Difference<'a> {
    /// Those whose records or keys have changed, other than under a name.
    hosts: FxHashSet<GatewayId>,
    names: BTreeSet<&'a str>,
    renamed: Vec<(DiskId, &'a str)>,
    /// Names that these hosts may have come to need.
    needs: Vec<(GatewayId, &'a str)>,
}

impl Cut<'_> {
    /// Each comes once.
    pub fn parts(&self) -> impl Iterator<Item = (&PartId, &Bytes)> {
        let gathered = self.own.gathered.iter().flat_map(|it| &it.parts).map(|(id, bytes)| (id, bytes));
        self.common.parts().chain(self.own.slots.parts()).chain(gathered)
    }

    /// The bundles among those.
    pub fn bundles(&self) -> impl Iterator<Item = (PartId, Place, &Bytes)> {
        let of_names = self.own.bundles.values().map(|(_, (id, bytes))| (id, bytes));
        self.own.slots.parts().chain(of_names).filter_map(|(&id, bytes)| Some((id, Place::of(bytes)?, bytes)))
    }
}

impl Cutter {
    pub fn new(state: &State) -> Self {
        Self {
            state: state.clone(),
            common: CommonParts::new(state),
            slot_changes: SlotChanges::default(),
            catalogue: None,
            revoked_processes: None,
            hosts: BTreeMap::new(),
        }
    }

    /// Moves on to a later state of the same history. It costs in proportion to the change, and a little for each host.
    pub fn follow(&mut self, state: &State) {
        if state.position == self.state.position {
            return;
        }
        if state.has(BUNDLES) != self.state.has(BUNDLES) {
            return *self = Self::new(state);
        }
        let earlier = mem::replace(&mut self.state, state.clone());
        self.common.follow(&earlier, state);
        self.slot_changes.note(&earlier, state);

        let mut lost = state.owners.exports_with_new_losses(&earlier.owners);
        let [before, after] = [&earlier, state].map(|it| it.lost_names.clone().unwrap_or_default());
        lost.extend(changed_keys(&before, &after));
        if !lost.is_empty() {
            self.revoked_processes = None;
        }
        let mut difference = Difference::of_keys(&earlier, state, &lost);
        if difference.add_disks(&earlier, state) {
            self.catalogue = None;
        }
        for (host, name) in difference.needs {
            if let Some(own) = self.hosts.get_mut(&host) {
                own.names.review(name);
            }
        }
        let concerns_all = state.owners.changes_lost() != earlier.owners.changes_lost();
        for own in self.hosts.values_mut() {
            own.names.note_changes(&difference.names, &difference.renamed);
            // Other subjects than names are held only for a moment, so nothing tracks their changes.
            let is_untracked = concerns_all || own.subjects.iter().any(|it| !matches!(it, Subject::Name(_)));
            own.gathered
                .take_if(|it| is_untracked || it.mentioned.iter().any(|it| difference.hosts.contains(it)));
        }
    }

    /// The host's excerpt of the last state that this was given, and the work that it took, counted in bytes that were
    /// encoded. There is no excerpt if that takes too much work at once, and the next call then goes on with it.
    pub fn cut(&mut self, host: GatewayId, subjects: &[Subject]) -> (Option<Cut<'_>>, usize) {
        let state = &self.state;
        let own = self.hosts.entry(host).or_insert_with(|| {
            let revoked = self.revoked_processes.get_or_insert_with(|| state.owners.revoked_processes());
            HostParts::new(HostNames::new(state, host, revoked.get(&host).map_or(&[], Vec::as_slice)))
        });
        // What each call may have to repeat does not count towards the limit, or none might get further.
        let (mut work, mut overhead) = (0, 0);
        if own.subjects != subjects {
            own.ask_for(subjects);
            overhead += subjects.len() * WORK_PER_ITEM;
        }
        let Some(changes) = own.names.renew(state, &mut work) else { return (None, work + overhead) };
        if changes.slots {
            own.slots.set(own.names.slots());
        }
        own.gathered.take_if(|_| changes.parts);
        // The slots have a limit of their own. Otherwise one large name that keeps changing would use up every call.
        overhead += mem::take(&mut work);
        if !own.slots.renew(state, &self.slot_changes, &mut work) {
            return (None, work + overhead);
        }
        if own.gathered.is_none() {
            let catalogue = subjects.contains(&Subject::Catalogue).then(|| {
                &*self.catalogue.get_or_insert_with(|| {
                    Part::catalogue(state)
                        .iter()
                        .flat_map(|it| encode_counting(state, it, &mut work))
                        .collect()
                })
            });
            own.gather(state, host, catalogue, &mut work);
        }
        (Some(Cut { common: &self.common, own }), work + overhead)
    }

    pub fn forget(&mut self, host: GatewayId) {
        self.hosts.remove(&host);
    }
}

impl<'a> Difference<'a> {
    /// `lost` are the exports that somebody has lost, or got back.
    fn of_keys(earlier: &'a State, state: &'a State, lost: &'a [String]) -> Self {
        let mut difference = Self::default();
        difference.hosts.extend(changed_keys(&earlier.gateways, &state.gateways));
        difference.hosts.extend(changed_keys(&earlier.trust, &state.trust));
        difference.hosts.extend(state.owners.hosts_with_new_watches(&earlier.owners));
        for export in lost {
            let name = disk_name_in(export);
            difference.names.insert(name);
            difference.needs.extend(state.owners.revocations(export).iter().map(|it| (it.host, name)));
        }
        for (host, exports) in state.owners.readers_changed_since(&earlier.owners) {
            difference.hosts.insert(host);
            for name in exports.into_iter().map(disk_name_in) {
                difference.names.insert(name);
                difference.needs.push((host, name));
            }
        }
        difference
    }

    /// Returns whether the disks have other names.
    fn add_disks(&mut self, earlier: &'a State, state: &'a State) -> bool {
        let mut has_other_names = false;
        for id in state.disks_changed_since(earlier) {
            let disks = [earlier, state].map(|it| it.disk(id));
            let [was, is] = disks.map(|disk| disk.map(|it| it.name.as_str()));
            has_other_names |= was != is;
            self.renamed.extend(is.filter(|_| was.is_some() && was != is).map(|name| (id, name)));
            self.names.extend(was.into_iter().chain(is));
            if let [_, Some(disk)] = disks {
                self.needs.extend(hosts_of(disk).map(|host| (host, disk.name.as_str())));
            }
        }
        let [were_lost, are_lost] = [earlier, state].map(|it| it.lost_guests.clone().unwrap_or_default());
        let disks = changed_keys(&earlier.floors, &state.floors)
            .chain(changed_keys(&earlier.bounds, &state.bounds))
            .chain(changed_keys(&were_lost, &are_lost));
        self.names.extend(disks.filter_map(|disk| Some(state.disk(disk)?.name.as_str())));
        let layers = state.layers.changed_since(&earlier.layers);
        self.names.extend(layers.filter_map(|layer| Some(state.disk_of_layer(layer)?.name.as_str())));
        has_other_names
    }
}

impl HostParts {
    fn new(names: HostNames) -> Self {
        let (subjects, slots, gathered, bundles) = Default::default();
        Self { subjects, names, slots, gathered, bundles }
    }

    fn ask_for(&mut self, subjects: &[Subject]) {
        subjects.clone_into(&mut self.subjects);
        let names =
            subjects.iter().filter_map(|it| if let Subject::Name(name) = it { Some(name) } else { None });
        self.names.ask_for(names.map(String::as_str));
        self.gathered = None;
    }

    fn gather(&mut self, state: &State, host: GatewayId, catalogue: Option<&Parts>, work: &mut usize) {
        *work += self.names.len() * WORK_PER_ITEM / 4;
        let mut parts = Encoded::from_iter(self.names.encoded().flatten().cloned());
        // Two large parts may have a piece in common.
        parts.sort_unstable_by_key(|&(id, _)| id);
        parts.dedup_by_key(|&mut (id, _)| id);
        let earlier = mem::take(&mut self.bundles);
        if parts.len() > MAX_LOOSE_PARTS && state.has(BUNDLES) {
            self.bundle(&mut parts, earlier);
        }
        let mentioned = BTreeSet::from_iter(self.names.mentioned().chain([host]));
        let subjects =
            Vec::from_iter(self.subjects.iter().filter(|it| !matches!(it, Subject::Name(_))).cloned());
        let asked =
            subjects.iter().filter_map(|it| if let &Subject::Token(token) = it { Some(token) } else { None });
        let part = Part::Host {
            keys: HostKeys::of(&state.owners, host, asked),
            gateways: mentioned.iter().filter_map(|&id| Some((id, state.gateway(id)?.clone()))).collect(),
            subjects,
        };
        let trust = state.trust.get(&host).map(|projects| Part::Trust(host, projects.clone()));
        let mut nameless = catalogue.cloned().unwrap_or_default();
        nameless.extend([part].iter().chain(&trust).flat_map(|it| encode_counting(state, it, work)));
        parts.extend(nameless);
        self.gathered = Some(Gathered { parts, mentioned });
    }

    /// Replaces the small parts by bundles. They are in order of id.
    fn bundle(&mut self, parts: &mut Encoded, mut earlier: BTreeMap<Place, (PartId, (PartId, Bytes))>) {
        let is_small =
            |(_, bytes): &mut (PartId, Bytes)| bytes.len() <= MAX_BUNDLED_BYTES && !Part::is_piece(bytes);
        let small = Encoded::from_iter(parts.extract_if(.., is_small));
        let fits = |run: &[(PartId, Bytes)]| {
            let mut room = Some(MAX_BUNDLE_BYTES);
            run.iter().all(|(_, bytes)| {
                room = room.and_then(|it| it.checked_sub(bytes.len() + size_of::<u16>()));
                room.is_some()
            })
        };
        for (place, run) in Place::NAMES.divide(&small, |(id, _)| id.first_bits(), fits) {
            let sum = PartId::sum(run.iter().map(|&(id, _)| id));
            let (_, bundle) = earlier.remove(&place).filter(|&(old, _)| old == sum).unwrap_or_else(|| {
                let mut bundler = Bundler::new(place, MAX_BUNDLE_BYTES);
                BTreeSet::from_iter(run.iter().map(|(_, bytes)| bytes))
                    .into_iter()
                    .for_each(|it| bundler.push(it));
                (sum, bundler.finish())
            });
            parts.push(bundle.clone());
            self.bundles.insert(place, (sum, bundle));
        }
    }
}

pub(super) fn encode_counting(state: &State, part: &Part, work: &mut usize) -> Encoded {
    let encoded = part.encode(state);
    *work += encoded.iter().map(|(_, bytes)| WORK_PER_ITEM + bytes.len()).sum::<usize>();
    encoded
}
