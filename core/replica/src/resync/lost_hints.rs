//! Turns the disks whose hints may be lost into slots to repair (quorum-write rule).
//!
//! A gateway can have a large disk listed again and again. So these slots count against its rate limit for hints,
//! and wait here while that is used up. One entry can list thousands of disks, most of which have no slot here. So they are
//! taken in slices.
//!
//! A node that restarts forgets its [unheard writers](crate::unheard_writers), and its catch-up only fetches. So its
//! peers repair the slots that they share with it, of every disk whose gateway is reported gone.

use std::collections::BTreeMap;
use std::mem;
use std::ops::Bound;

use paddock_membership::Disk;
use paddock_store_api::BlockStore;
use paddock_types::{DiskId, Epoch, GatewayId, Peer, Position, SlotId, Time};

use crate::context::Context;
use crate::unheard_writers::unheard_writer;

/// If the gateways that are gone have more disks, the drive goes by its own slots instead. After a blackout they may have all.
const MAX_DISKS_OF_GONE_GATEWAYS: usize = 1024;

/// With an epoch, only the slots of which a replica has rejoined after it need a repair.
type Since = Option<Epoch>;

#[derive(Debug)]
pub(super) struct LostHints {
    /// The position up to which the state's list has been read.
    reviewed: Position,
    /// The epoch up to which the rejoins of other nodes have been made up for.
    reviewed_epoch: Epoch,
    backlogs: BTreeMap<GatewayId, Backlog>,
    /// The gateway that was served last. The next slice begins with the one after it.
    last: Option<GatewayId>,
    resume_at: Time,
}

#[derive(Debug, Default)]
struct Backlog {
    disks: BTreeMap<DiskId, Since>,
    /// The disks are not known or are too many, so every slot of this drive is looked at.
    all_slots: Option<Since>,
    /// What is left of the disk that was taken last, and which of those need a repair.
    slots: Vec<SlotId>,
    since: Since,
    /// That disk. The next is the one after it, so that one which is listed all the time holds up no other.
    last: Option<DiskId>,
}

impl LostHints {
    /// The catch-up of a rejoin stands for the hints that were lost before.
    pub(super) fn new(cx: &Context<impl BlockStore>) -> Self {
        let (reviewed, reviewed_epoch) = (cx.view.position(), cx.view.epoch());
        Self { reviewed, reviewed_epoch, backlogs: BTreeMap::new(), last: None, resume_at: Time::ZERO }
    }

    /// Call this for each view.
    pub(super) fn install(&mut self, cx: &Context<impl BlockStore>) {
        let reviewed = mem::replace(&mut self.reviewed, cx.view.position());
        for (disk, gateway) in cx.view.lost_hints_after(reviewed) {
            self.backlogs.entry(gateway).or_default().disks.insert(disk, None);
            self.resume_at = cx.now;
        }
        if cx.view.has_forgotten_lost_hints_after(reviewed)
            && let Some((_, latest)) = cx.view.lost_hints_after(reviewed).next()
        {
            self.backlogs.entry(latest).or_default().all_slots = Some(None);
        }
        let since = mem::replace(&mut self.reviewed_epoch, cx.view.epoch());
        if since < self.reviewed_epoch && since < cx.view.last_rejoin() {
            let gone = cx.view.gateways().filter(|(_, gateway)| !gateway.live);
            let disks =
                gone.flat_map(|(gateway, _)| cx.view.disks_attached_to(gateway).map(move |it| (gateway, it)));
            let disks = Vec::from_iter(disks.take(MAX_DISKS_OF_GONE_GATEWAYS + 1));
            if let Some(&(gateway, _)) = disks.get(MAX_DISKS_OF_GONE_GATEWAYS) {
                self.backlogs.entry(gateway).or_default().all_slots.get_or_insert(Some(since));
                self.resume_at = cx.now;
                return;
            }
            for (_, disk) in disks {
                let Some(writer) = unheard_writer(&cx.view, disk.id) else { continue };
                self.backlogs.entry(writer.gateway).or_default().disks.entry(disk.id).or_insert(Some(since));
                self.resume_at = cx.now;
            }
        }
    }

    /// The slots whose repair may begin now.
    pub(super) fn take_due(&mut self, cx: &mut Context<impl BlockStore>) -> Vec<SlotId> {
        let mut due = Vec::new();
        if cx.now < self.deadline() {
            return due;
        }
        let mut left = cx.tuning.slots_per_slice;
        for _ in 0..self.backlogs.len() {
            let Some(gateway) = next_after(&self.backlogs, self.last).filter(|_| left > 0) else { break };
            self.last = Some(gateway);
            if self
                .backlogs
                .get_mut(&gateway)
                .is_some_and(|it| it.take_allowed(cx, gateway, &mut left, &mut due))
            {
                self.backlogs.remove(&gateway);
            }
        }
        self.resume_at = cx.now + if left == 0 { cx.tuning.slice_interval } else { cx.tuning.retry_delay };
        due
    }

    /// About how many slots wait.
    pub(super) fn waiting(&self) -> usize {
        self.backlogs
            .values()
            .map(|backlog| {
                backlog.disks.len() + backlog.slots.len() + usize::from(backlog.all_slots.is_some())
            })
            .sum()
    }

    pub(super) fn deadline(&self) -> Time {
        if self.backlogs.is_empty() { Time::NEVER } else { self.resume_at }
    }
}

impl Backlog {
    /// Moves as many slots to `due` as the gateway's rate limit allows, and looks at no more than are `left` of the slice.
    /// Returns whether that was all of them.
    fn take_allowed(
        &mut self,
        cx: &mut Context<impl BlockStore>,
        gateway: GatewayId,
        left: &mut usize,
        due: &mut Vec<SlotId>,
    ) -> bool {
        loop {
            while let Some(&slot) = self.slots.last() {
                if *left == 0 {
                    return false;
                }
                if needs_repair(cx, slot, self.since) {
                    if !cx.accept_hints(Peer::Gateway(gateway), 1) {
                        return false;
                    }
                    due.push(slot);
                }
                self.slots.pop();
                *left -= 1;
                cx.counters.reviewed_slots += 1;
            }
            if let Some(since) = self.all_slots.take() {
                self.slots = cx.view.slots_of(cx.me).collect();
                self.since = since;
                self.disks.retain(|_, of_disk| *of_disk < since);
                continue;
            }
            let Some(disk) = next_after(&self.disks, self.last) else { return true };
            (self.since, self.last) = (self.disks.remove(&disk).flatten(), Some(disk));
            self.slots = cx.view.disk(disk).map(Disk::slots).unwrap_or_default();
        }
    }
}

fn needs_repair(cx: &Context<impl BlockStore>, slot: SlotId, since: Since) -> bool {
    let is_concerned = |drive| cx.view.drive(drive).is_some_and(|it| Some(it.rejoin_epoch) > since);
    cx.assignment(slot).is_some()
        && cx.view.slot(slot).is_some_and(|slot| slot.all_replicas().any(is_concerned))
}

/// The key that follows `last`, or else the first.
fn next_after<K: Copy + Ord, V>(map: &BTreeMap<K, V>, last: Option<K>) -> Option<K> {
    let later = (last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
    map.range(later).next().or(map.first_key_value()).map(|(&key, _)| key)
}
