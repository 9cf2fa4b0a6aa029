//! Turns the disks whose hints may be lost into slots to repair (quorum-write rule).
//!
//! A gateway can have a large disk listed again and again. So these slots count against its rate limit for hints,
//! and wait here while that is used up.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use paddock_membership::Disk;
use paddock_store_api::BlockStore;
use paddock_types::{DiskId, GatewayId, Peer, Position, SlotId, Time};

use crate::context::Context;

#[derive(Debug)]
pub(super) struct LostHints {
    /// The position up to which the state's list has been read.
    reviewed: Position,
    backlogs: BTreeMap<GatewayId, Backlog>,
    resume_at: Time,
}

#[derive(Debug, Default)]
struct Backlog {
    disks: BTreeSet<DiskId>,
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
        Self { reviewed: cx.view.position(), backlogs: BTreeMap::new(), resume_at: Time::ZERO }
    }

    /// Call this for each view.
    pub(super) fn install(&mut self, cx: &Context<impl BlockStore>) {
        let reviewed = mem::replace(&mut self.reviewed, cx.view.position());
        for (disk, gateway) in cx.view.lost_hints_after(reviewed) {
            self.backlogs.entry(gateway).or_default().disks.insert(disk);
            self.resume_at = cx.now;
        }
        if cx.view.has_forgotten_lost_hints_after(reviewed)
            && let Some((_, latest)) = cx.view.lost_hints_after(reviewed).next()
        {
            self.backlogs.entry(latest).or_default().has_all_slots = true;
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
            let next = self.disks.iter().find(|&&disk| Some(disk) > self.last).or(self.disks.first());
            let Some(&disk) = next else { return true };
            self.disks.remove(&disk);
            self.last = Some(disk);
            self.slots = cx.view.disk(disk).map(Disk::slots).unwrap_or_default();
            self.slots.retain(|&slot| cx.assignment(slot).is_some());
        }
    }
}
