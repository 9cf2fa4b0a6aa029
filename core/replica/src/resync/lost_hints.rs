//! Turns the disks whose hints may be lost into slots to repair (quorum-write rule).
//!
//! A gateway can have a large disk listed again and again. So these slots count against its rate limit for hints,
//! and wait here while that is used up.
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

#[derive(Debug)]
pub(super) struct LostHints {
    /// The position up to which the state's list has been read.
    reviewed: Position,
    /// The epoch up to which the rejoins of other nodes have been made up for.
    reviewed_epoch: Epoch,
    backlogs: BTreeMap<GatewayId, Backlog>,
    resume_at: Time,
}

#[derive(Debug, Default)]
struct Backlog {
    /// With an epoch, only the slots of which a replica has rejoined after it need a repair.
    disks: BTreeMap<DiskId, Option<Epoch>>,
    /// The gateway has pushed disks out of the state's list, so every slot of this node needs a repair.
    has_all_slots: bool,
    /// What is left of the disk that was taken last.
    slots: Vec<SlotId>,
    /// That disk. The next is the one after it, so that one which is listed all the time holds up no other.
    last: Option<DiskId>,
}

impl LostHints {
    /// The catch-up of a rejoin stands for the hints that were lost before.
    pub(super) fn new(cx: &Context<impl BlockStore>) -> Self {
        let (reviewed, reviewed_epoch) = (cx.view.position(), cx.view.epoch());
        Self { reviewed, reviewed_epoch, backlogs: BTreeMap::new(), resume_at: Time::ZERO }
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
            self.backlogs.entry(latest).or_default().has_all_slots = true;
        }
        let since = mem::replace(&mut self.reviewed_epoch, cx.view.epoch());
        if since < self.reviewed_epoch && since < cx.view.last_rejoin() {
            let gone = cx.view.gateways().filter(|(_, gateway)| !gateway.live);
            for disk in gone.flat_map(|(gateway, _)| cx.view.disks_attached_to(gateway)) {
                let Some(writer) = unheard_writer(&cx.view, disk.id) else { continue };
                self.backlogs.entry(writer.gateway).or_default().disks.entry(disk.id).or_insert(Some(since));
                self.resume_at = cx.now;
            }
        }
    }

    /// The slots whose repair may begin now.
    pub(super) fn take_due(&mut self, cx: &mut Context<impl BlockStore>) -> Vec<SlotId> {
        let mut due = Vec::new();
        if self.deadline() <= cx.now {
            self.backlogs.retain(|&gateway, backlog| !backlog.take_allowed(cx, gateway, &mut due));
            self.resume_at = cx.now + cx.tuning.retry_delay;
        }
        due
    }

    /// About how many slots wait.
    pub(super) fn waiting(&self) -> usize {
        self.backlogs.values().map(|backlog| backlog.disks.len() + backlog.slots.len()).sum()
    }

    pub(super) fn deadline(&self) -> Time {
        if self.backlogs.is_empty() { Time::NEVER } else { self.resume_at }
    }
}

impl Backlog {
    /// Moves as many slots to `due` as the gateway's rate limit allows. Returns whether that was all of them.
    fn take_allowed(
        &mut self,
        cx: &mut Context<impl BlockStore>,
        gateway: GatewayId,
        due: &mut Vec<SlotId>,
    ) -> bool {
        loop {
            while !self.slots.is_empty() {
                if !cx.accept_hints(Peer::Gateway(gateway), 1) {
                    return false;
                }
                due.extend(self.slots.pop());
            }
            if mem::take(&mut self.has_all_slots) {
                self.slots = cx.view.slots_of(cx.me).collect();
                self.disks.clear();
                continue;
            }
            let after_last = self.last.map_or(Bound::Unbounded, Bound::Excluded);
            let next =
                self.disks.range((after_last, Bound::Unbounded)).next().or(self.disks.first_key_value());
            let Some((&disk, _)) = next else { return true };
            let since = self.disks.remove(&disk).flatten();
            self.last = Some(disk);
            self.slots = cx.view.disk(disk).map(Disk::slots).unwrap_or_default();
            let is_concerned = |drive| cx.view.drive(drive).is_some_and(|it| Some(it.rejoin_epoch) > since);
            self.slots.retain(|&slot| {
                cx.assignment(slot).is_some()
                    && cx.view.slot(slot).is_some_and(|slot| slot.all_replicas().any(is_concerned))
            });
        }
    }
}
