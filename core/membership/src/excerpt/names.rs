//! Which names one host's excerpt covers, and their parts. An entry costs work only for the names that it concerns.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use itertools::{EitherOrBoth, Itertools};
use paddock_access::RevokedKeys;
use paddock_types::{DiskId, GatewayId, SlotId};

use super::cutter::{MAX_WORK, encode_counting};
use super::disk_name_in;
use super::part::{Encoded, Named, Part};
use crate::State;

pub(super) struct HostNames {
    host: GatewayId,
    /// Those that the gateway has asked for.
    asked: BTreeSet<String>,
    parts: BTreeMap<String, NameParts>,
    /// The disks that show through those, each with the number of its clones among them.
    origins: BTreeMap<DiskId, usize>,
    /// The names that may have to be added, renewed or dropped.
    due: BTreeSet<String>,
    changes: Changes,
}

/// What has been renewed.
#[derive(Default)]
pub(super) struct Changes {
    pub(super) parts: bool,
    pub(super) slots: bool,
}

struct NameParts {
    encoded: Encoded,
    is_stale: bool,
    origins: BTreeSet<DiskId>,
    /// The other hosts that it mentions.
    mentioned: Vec<GatewayId>,
    slots: Vec<SlotId>,
}

impl HostNames {
    /// `lost` are the exports that a process of the host has lost.
    pub(super) fn new(state: &State, host: GatewayId, lost: &[String]) -> Self {
        let disks = state.disks_with_keys_of(host).chain(state.disks_attached_to(host));
        let exports = lost.iter().chain(disks.map(|disk| &disk.name)).map(String::as_str);
        let exports = exports.chain(state.owners.readers_at(host).map(|(_, export, _)| export));
        let due = exports.map(|export| disk_name_in(export).to_owned()).collect();
        let (asked, parts, origins, changes) = Default::default();
        Self { host, asked, parts, origins, due, changes }
    }

    pub(super) fn len(&self) -> usize {
        self.parts.len()
    }

    pub(super) fn encoded(&self) -> impl Iterator<Item = &Encoded> {
        self.parts.values().map(|it| &it.encoded)
    }

    pub(super) fn mentioned(&self) -> impl Iterator<Item = GatewayId> {
        self.parts.values().flat_map(|it| &it.mentioned).copied()
    }

    pub(super) fn slots(&self) -> impl Iterator<Item = &[SlotId]> {
        self.parts.values().map(|it| it.slots.as_slice())
    }

    pub(super) fn ask_for<'a>(&mut self, names: impl Iterator<Item = &'a str>) {
        let names = names.map(disk_name_in).sorted().dedup();
        let pairs = self.asked.iter().map(String::as_str).merge_join_by(names, Ord::cmp);
        let changed = pairs.filter(|pair| !pair.is_both()).map(EitherOrBoth::into_left);
        for name in Vec::from_iter(changed.map(str::to_owned)) {
            if !self.asked.remove(&name) {
                self.asked.insert(name.clone());
            }
            self.due.insert(name);
        }
    }

    /// The host may have come to need this name.
    pub(super) fn review(&mut self, name: &str) {
        if !self.due.contains(name) {
            self.due.insert(name.to_owned());
        }
    }

    /// Something has changed under each of the `names`, and the `renamed` disks have new ones.
    pub(super) fn note_changes(&mut self, names: &BTreeSet<&str>, renamed: &[(DiskId, &str)]) {
        let mut outdate = |name: &str, parts: &mut NameParts| {
            if !mem::replace(&mut parts.is_stale, true) {
                self.due.insert(name.to_owned());
            }
        };
        if names.len() < self.parts.len() {
            for &name in names {
                if let Some(parts) = self.parts.get_mut(name) {
                    outdate(name, parts);
                }
            }
        } else {
            for (name, parts) in self.parts.iter_mut().filter(|(name, _)| names.contains(name.as_str())) {
                outdate(name, parts);
            }
        }
        for (disk, name) in renamed {
            if self.origins.contains_key(disk) {
                self.review(name);
            }
        }
    }

    /// Returns all changes since it last returned some, or `None` if bringing the parts up to date takes too much work
    /// at once.
    pub(super) fn renew(&mut self, state: &State, work: &mut usize) -> Option<Changes> {
        let readers = (!self.due.is_empty()).then(|| state.owners.readers_at(self.host));
        let read = BTreeSet::from_iter(readers.into_iter().flatten().map(|(_, it, _)| disk_name_in(it)));
        while *work < MAX_WORK
            && let Some(name) = self.due.pop_first()
        {
            let is_needed = read.contains(name.as_str()) || self.needs(state, &name);
            if self.parts.get(&name).map_or(is_needed, |old| old.is_stale || !is_needed) {
                let new = is_needed.then(|| NameParts::of(state, &name, self.host, work));
                self.replace(state, name, new);
            }
        }
        self.due.is_empty().then(|| mem::take(&mut self.changes))
    }

    /// For any other reason than a reader of one of its snapshots.
    fn needs(&self, state: &State, name: &str) -> bool {
        self.asked.contains(name)
            || state.disk_named(name).is_some_and(|disk| {
                disk.attachment.is_some_and(|it| it.gateway == self.host)
                    || state.owners.has_keys_of(self.host, disk.id)
                    || self.origins.contains_key(&disk.id)
            })
            || state.owners.has_revoked_process_under(name, self.host)
    }

    fn replace(&mut self, state: &State, name: String, new: Option<NameParts>) {
        let old = self.parts.remove(&name);
        let [were, are] = [&old, &new].map(|it| it.iter().flat_map(|parts| &parts.origins));
        for pair in were.merge_join_by(are, Ord::cmp).filter(|pair| !pair.is_both()) {
            let (is_new, &origin) = (pair.is_right(), pair.into_left());
            let clones = self.origins.entry(origin).or_default();
            *clones = if is_new { *clones + 1 } else { *clones - 1 };
            if *clones == 0 {
                self.origins.remove(&origin);
            }
            self.due.extend(state.disk(origin).map(|disk| disk.name.clone()));
        }
        let [had, has] = [&old, &new].map(|it| it.as_ref().map_or(&[][..], |parts| &parts.slots));
        self.changes = Changes { parts: true, slots: self.changes.slots || had != has };
        self.parts.extend(new.map(|parts| (name, parts)));
    }
}

impl NameParts {
    fn of(state: &State, name: &str, host: GatewayId, work: &mut usize) -> Self {
        let named = Named::of(state, name, host);
        let disk = named.disk.as_ref().map(|disk| disk.id);
        let slots = named.disk.as_ref().map(|disk| disk.slots()).unwrap_or_default();
        let (mut origins, mut mentioned) = (named.origins(state), named.hosts());
        origins.retain(|&origin| Some(origin) != disk);
        *work += slots.len();

        let mut encoded = Encoded::new();
        let mut add = |part: Part| encoded.extend(encode_counting(state, &part, work));
        add(Part::Name(named));
        if let Some(disk) = disk {
            if let Some(floors) = state.floors.get(&disk) {
                add(Part::Floors(disk, floors.clone()));
            }
            if let Some(bounds) = state.bounds.get(&disk) {
                add(Part::Bounds(disk, bounds.clone()));
            }
            if let Some(hosts) = state.lost_guests(disk) {
                mentioned.extend(hosts);
                add(Part::LostGuests(disk, hosts.clone()));
            }
        }
        for (export, hosts) in state.lost_names_of(name) {
            mentioned.extend(hosts);
            add(Part::LostName(export.clone(), hosts.clone()));
        }
        for keys in RevokedKeys::under(&state.owners, name) {
            mentioned.extend(keys.hosts());
            add(Part::RevokedKeys(keys));
        }
        encoded.shrink_to_fit();
        let mentioned = mentioned.into_iter().filter(|&other| other != host).collect();
        Self { encoded, is_stale: false, origins, mentioned, slots }
    }
}
