//! The members and their drives, with the placement, the indexes and the digest that are derived from them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use imbl::{OrdMap, OrdSet};
use paddock_placement::{Candidate, Placements, PoolId};
use paddock_state_base::changed_keys;
use paddock_types::{Digest, DriveId, Epoch, NodeId, Position};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::drive_map::DriveMap;
use super::share;
use crate::{Drive, Member, MemberState, ReplicaSet, Stock, Suspicion};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Records", into = "Records")]
pub struct Members {
    records: Records,
    /// The nodes again, each under its first drive, which is faster to search.
    by_first_drive: DriveMap<Arc<Member>>,
    /// Computed when it is first needed, and so only once for a whole storm of joins. It is replaced whenever a slot's
    /// target may have changed, if only from one drive of a node to another.
    placement: Arc<OnceLock<Arc<Placements>>>,
    /// The last epochs in which a drive left, and rejoined. Every replica asks for those in every epoch.
    last_changes: Arc<OnceLock<(Epoch, Epoch)>>,
    impaired: OrdSet<NodeId>,
    reserved: OrdSet<NodeId>,
    suspects: OrdSet<NodeId>,
    needing_care: OrdSet<DriveId>,
    /// How many more drives are catching up than are `Up`.
    excess_catching_up: isize,
    digest: Digest,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Records {
    nodes: OrdMap<NodeId, Arc<Member>>,
    drives: DriveMap<Arc<Drive>>,
}

impl Members {
    pub(crate) fn get(&self, node: NodeId) -> Option<&Member> {
        self.by_first_drive.get(node.drive(1)).map(Arc::as_ref)
    }

    pub(crate) fn iter(&self) -> impl ExactSizeIterator<Item = (NodeId, &Member)> {
        self.records.nodes.iter().map(|(&node, member)| (node, member.as_ref()))
    }

    pub(crate) fn drive(&self, drive: DriveId) -> Option<&Drive> {
        self.records.drives.get(drive).map(Arc::as_ref)
    }

    pub(crate) fn drives(&self) -> impl ExactSizeIterator<Item = (DriveId, &Drive)> {
        self.records.drives.iter().map(|(drive, record)| (drive, record.as_ref()))
    }

    pub(crate) fn drives_of(&self, node: NodeId) -> impl Iterator<Item = (DriveId, &Drive)> {
        self.records.drives.of_node(node).map(|(drive, record)| (drive, record.as_ref()))
    }

    pub(crate) fn is_impaired(&self, node: NodeId) -> bool {
        self.impaired.contains(&node)
    }

    pub(crate) fn last_reservation(&self) -> Option<Position> {
        self.reserved.iter().filter_map(|&node| Some(self.get(node)?.maintenance?.since)).max()
    }

    pub(crate) fn suspects(&self) -> impl Iterator<Item = NodeId> {
        self.suspects.iter().copied()
    }

    pub(crate) fn are_most_catching_up(&self) -> bool {
        self.excess_catching_up > 0
    }

    pub(crate) fn needing_care(&self) -> impl Iterator<Item = DriveId> {
        self.needing_care.iter().copied()
    }

    pub(crate) fn last_departure(&self) -> Epoch {
        self.last_changes().0.max(self.last_rejoin())
    }

    pub(crate) fn last_rejoin(&self) -> Epoch {
        self.last_changes().1
    }

    pub(crate) fn placement(&self) -> &Arc<Placements> {
        self.placement.get_or_init(|| Arc::new(Placements::new(self.candidates())))
    }

    /// The placement among the nodes that have a running drive. If a pool's are in too few zones, other nodes stand for the
    /// zones in which none is.
    pub(crate) fn placement_around_absences(&self) -> Placements {
        let runs = |(_, it): &(PoolId, Candidate)| {
            self.drives_of(it.node).any(|(_, drive)| drive.state.is_present() && drive.is_in_service())
        };
        let mut zones = BTreeMap::<_, BTreeSet<_>>::new();
        for (pool, it) in self.candidates().filter(runs) {
            zones.entry(pool).or_default().insert(it.zone);
        }
        let is_needed = |(pool, it): &(PoolId, Candidate)| {
            zones.get(pool).is_none_or(|zones| zones.len() < ReplicaSet::COPIES && !zones.contains(it.zone))
        };
        Placements::new(self.candidates().filter(|it| runs(it) || is_needed(it)))
    }

    /// True only if nothing has changed since one was cloned from the other. It looks at no record.
    pub fn is_same_as(&self, other: &Self) -> bool {
        self.records.nodes.ptr_eq(&other.records.nodes) && self.records.drives.ptr_eq(&other.records.drives)
    }

    /// The nodes whose own records or drives differ. One may come many times.
    pub fn changed_since<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = NodeId> {
        let drives = self.records.drives.changed_since(&earlier.records.drives);
        changed_keys(&earlier.records.nodes, &self.records.nodes).chain(drives.map(DriveId::host))
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub fn insert(&mut self, node: NodeId, member: Member) {
        let member = Arc::new(member);
        let before = self.records.nodes.insert(node, Arc::clone(&member));
        self.digest += share_of(node, &member);
        self.digest -= before.as_ref().map_or(Digest::EMPTY, |before| share_of(node, before));
        self.by_first_drive.insert(node.drive(1), Arc::clone(&member));
        include(&mut self.impaired, node, member.stock.is_impaired);
        include(&mut self.reserved, node, member.maintenance.is_some());
        include(&mut self.suspects, node, member.suspicion != Suspicion::Clear);
        if before.is_none_or(|before| candidate(node, &before) != candidate(node, &member)) {
            self.placement = Arc::default();
        }
    }

    pub(crate) fn update(&mut self, node: NodeId, change: impl FnOnce(&mut Member)) {
        let mut member = self.get(node).expect("the event was checked to name a member").clone();
        change(&mut member);
        (member.state, member.stock) = self.derived_from_drives(node, member.state);
        self.insert(node, member);
    }

    /// Its node must be a member.
    pub fn insert_drive(&mut self, drive: DriveId, record: Drive) {
        let placed_by = |it: &Drive| (it.is_in_service(), it.removal.is_some(), it.info.size_bytes);
        let changes_targets = self.drive(drive).map(placed_by) != Some(placed_by(&record));
        let changes_state = self.drive(drive).map(|it| it.state) != Some(record.state);
        self.index_drive(drive, Arc::new(record));
        if changes_targets {
            self.placement = Arc::default();
        }
        if changes_targets || changes_state {
            self.update(drive.host(), |_| {});
        }
    }

    pub(crate) fn update_drive(&mut self, drive: DriveId, change: impl FnOnce(&mut Drive)) {
        let mut record = self.drive(drive).expect("the event was checked to name a drive").clone();
        change(&mut record);
        self.insert_drive(drive, record);
    }

    pub(crate) fn check_invariants(&self, epoch: Epoch) {
        for (node, member) in self.iter() {
            let name = &member.name;
            assert_eq!(node, NodeId::of(name), "{name} is listed under another id");
            assert!(member.rejoin_epoch <= epoch, "{name} rejoined without an epoch");
            match member.state {
                MemberState::Up | MemberState::CatchingUp => {
                    assert!(member.absence.is_none(), "{name} is back, but counts as absent")
                }
                MemberState::Away => assert!(member.absence.is_some(), "{name} is away with no grace period"),
                MemberState::Out => assert!(member.maintenance.is_none(), "{name} is out, but is reserved"),
            }
            let derived = self.derived_from_drives(node, member.state);
            assert_eq!((member.state, member.stock), derived, "{name} disagrees with its drives");
        }
        for (drive, record) in self.drives() {
            let host = self.get(drive.host()).expect("a drive's node is a member");
            let is_sound = match record.state {
                MemberState::Up if record.rejoins_while_behind > 0 => false,
                MemberState::Up | MemberState::CatchingUp => {
                    host.state.is_present()
                        && host.rejoin_epoch <= record.rejoin_epoch
                        && record.outage.is_none()
                        && !record.is_removed()
                }
                MemberState::Away => {
                    !record.is_removed()
                        && (host.state == MemberState::Away
                            || (host.state.is_present()
                                && record.outage.is_some()
                                && record.removal.is_none()))
                }
                MemberState::Out => true,
            };
            assert!(is_sound && record.rejoin_epoch <= epoch, "{record:?} cannot be a drive of {host:?}");
        }
        let fresh = Self::from(self.records.clone());
        assert_eq!(self.digest, fresh.digest, "the members' digest is wrong");
        assert_eq!(self.excess_catching_up, fresh.excess_catching_up, "the count of drives' states is wrong");
        assert_eq!(
            (&self.impaired, &self.reserved, &self.suspects, &self.needing_care, self.last_changes()),
            (&fresh.impaired, &fresh.reserved, &fresh.suspects, &fresh.needing_care, fresh.last_changes()),
            "an index of the members is wrong"
        );
        if let Some(placement) = self.placement.get() {
            assert_eq!(placement, fresh.placement(), "the placement is out of date");
        }
    }

    fn candidates(&self) -> impl Iterator<Item = (PoolId, Candidate<'_>)> {
        self.iter().filter_map(|(node, member)| candidate(node, member))
    }

    fn last_changes(&self) -> (Epoch, Epoch) {
        let last =
            |epoch: fn(&Drive) -> Epoch| self.drives().map(|(_, it)| epoch(it)).max().unwrap_or_default();
        *self.last_changes.get_or_init(|| (last(|it| it.left_at), last(|it| it.rejoin_epoch)))
    }

    fn derived_from_drives(&self, node: NodeId, state: MemberState) -> (MemberState, Stock) {
        let drives = || self.drives_of(node).map(|(_, record)| record);
        let counted = || drives().filter(|it| it.removal.is_none());
        let stock = Stock {
            capacity_bytes: counted().fold(0, |sum, it| sum.saturating_add(it.info.size_bytes)),
            can_store: counted().any(Drive::is_in_service),
            is_impaired: !counted().all(Drive::is_in_service),
        };
        let state = match state {
            MemberState::Away | MemberState::Out => state,
            _ if drives().any(|it| it.state == MemberState::CatchingUp) => MemberState::CatchingUp,
            _ => MemberState::Up,
        };
        (state, stock)
    }

    /// Unlike [`Self::insert_drive`], this leaves the record of the drive's node as it is.
    pub fn index_drive(&mut self, drive: DriveId, record: Arc<Drive>) {
        let needs_care = (record.outage.is_some() || record.removal.is_some() || record.conversion.is_some())
            && !record.is_removed();
        include(&mut self.needing_care, drive, needs_care);
        let epochs = |it: &Drive| (it.left_at, it.rejoin_epoch);
        if self.drive(drive).map(epochs) != Some(epochs(&record)) {
            self.last_changes = Arc::default();
        }
        let excess = |it: &Drive| {
            isize::from(it.state == MemberState::CatchingUp) - isize::from(it.state == MemberState::Up)
        };
        self.excess_catching_up += excess(&record) - self.drive(drive).map_or(0, excess);
        self.digest += share_of_drive(drive, &record);
        let before = self.records.drives.insert(drive, record);
        self.digest -= before.map_or(Digest::EMPTY, |before| share_of_drive(drive, &before));
    }
}

fn include<T: Copy + Ord>(set: &mut OrdSet<T>, item: T, belongs: bool) {
    match (set.contains(&item), belongs) {
        (false, true) => _ = set.insert(item),
        (true, false) => _ = set.remove(&item),
        _ => {}
    }
}

/// All that placement depends on in a member.
fn candidate(node: NodeId, member: &Member) -> Option<(PoolId, Candidate<'_>)> {
    let weight = u128::from(member.weight) * u128::from(member.stock.capacity_bytes.max(1));
    member.is_target().then_some((member.pool, Candidate { node, zone: &member.zone, weight }))
}

fn share_of(node: NodeId, member: &Member) -> Digest {
    let Member { state, intent, weight, rejoin_epoch, .. } = *member;
    // The default pool adds nothing, so that a log from before there were pools yields the same digests.
    let place = xxh3_64(member.zone.as_bytes()) ^ u64::from(member.pool.slots().start.0);
    share([node.0.into(), state as u64, intent as u64, place, weight.into(), rejoin_epoch.0])
}

fn share_of_drive(drive: DriveId, record: &Drive) -> Digest {
    let Drive { state, rejoin_epoch, removal, .. } = *record;
    share([drive.to_bits(), state as u64, rejoin_epoch.0, removal.is_some().into(), record.info.size_bytes])
}

impl PartialEq for Members {
    fn eq(&self, other: &Self) -> bool {
        (&self.records, self.digest) == (&other.records, other.digest)
    }
}

impl Eq for Members {}

impl From<Records> for Members {
    fn from(Records { nodes, drives }: Records) -> Self {
        let mut members = Self::default();
        for (node, member) in nodes {
            members.insert(node, Arc::unwrap_or_clone(member));
        }
        for (drive, record) in drives.iter() {
            members.index_drive(drive, Arc::clone(record));
        }
        members
    }
}

impl From<Members> for Records {
    fn from(members: Members) -> Self {
        members.records
    }
}
