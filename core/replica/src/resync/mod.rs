//! One resync for catch-up, repair and moves.
//!
//! An `aim` says why a slot is resynced, and its `goal` how many sources that takes. Each source is one `pass`,
//! which `compare`s from coarse to fine and copies only newer blocks, at the `pace` that guests
//! leave room for. A goal that is reached becomes one of the `notices` to the cluster.
//!
//! A [`Resync`] lasts for one return epoch, so nothing done before a return counts after it.

mod anti_entropy;
pub(crate) mod compare;
mod pacer;
mod reason;
mod reports;
mod scheduler;
mod session;
mod sources;
mod task;

use std::collections::{BTreeMap, BTreeSet};

use paddock_store_api::BlockStore;
use paddock_types::{
    Blocks, Content, Epoch, LayerId, NodeId, ObjectId, ObjectIndex, SlotId, Time, whole_slot,
};
use paddock_wire::Reply;

use self::anti_entropy::AntiEntropy;
use self::reason::{Aim, Scope};
use self::reports::Notices;
use self::scheduler::{Ended, Outcome, Work};
use crate::context::{Context, StoreResult};
use crate::job::Local;

#[derive(Debug)]
pub(crate) struct Resync {
    pub rejoin_epoch: Epoch,
    /// The slots for which this node vouches only object by object (catch-up rule).
    behind: BTreeSet<SlotId>,
    /// The objects of those slots whose resync has ended ahead of the rest.
    ahead: BTreeMap<ObjectId, Readiness>,
    /// The slots that this node had when it returned, or has been filled with since. [`Resync::is_compared`] removes
    /// each once it has been resynced from both other replicas.
    uncompared: BTreeSet<SlotId>,
    work: Work,
    notices: Notices,
    anti_entropy: AntiEntropy,
    reviewed: Option<Epoch>,
    /// This node has every write that was acknowledged before then, whatever hints it was or was not given.
    pub complete_as_of: Option<Time>,
}

/// How far a returned node has come with one object, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Readiness {
    Resynced,
    /// What it lacks does not fit. It stays so until the whole slot has been resynced.
    NoRoom,
    Resyncing,
}

impl Resync {
    pub(crate) fn new(cx: &mut Context<impl BlockStore>, rejoin_epoch: Epoch) -> Self {
        // The gateways have yet to link to a node that has just returned, so their silence shows nothing.
        cx.guest_seen = Some(cx.now);
        let (behind, ahead, uncompared, work, notices) = Default::default();
        let mut resync = Self {
            rejoin_epoch,
            behind,
            ahead,
            uncompared,
            work,
            notices,
            anti_entropy: AntiEntropy::new(cx),
            reviewed: None,
            complete_as_of: None,
        };
        // A slot that came to this node since its return has missed nothing that a live replica could not.
        let missed = |&slot: &SlotId| cx.assignment(slot).is_some_and(|assignment| assignment < rejoin_epoch);
        resync.behind = cx.view.slots_of(cx.me).filter(missed).collect();
        resync.uncompared = resync.behind.clone();
        for &slot in resync.behind.iter().filter(|&&slot| cx.view.trusts(cx.me, slot)) {
            resync.work.set(cx, Scope::Slot(slot), Aim::CatchUp);
        }
        resync.install(cx);
        resync
    }

    /// Takes up the rebuilds and moves that the view gives this node.
    pub(crate) fn install(&mut self, cx: &mut Context<impl BlockStore>) {
        self.notices.review(cx);
        if self.reviewed.replace(cx.view.epoch()) != Some(cx.view.epoch()) {
            // A node that is only now given its first slots has had no chance to see a guest.
            if cx.view.held_by(cx.me) == 0 && self.work.is_empty() {
                cx.guest_seen = Some(cx.now);
            }
            for slot in cx.view.distrusted_slots(cx.me).filter(|&slot| !self.notices.has_rebuilt(slot)) {
                self.work.set(cx, Scope::Slot(slot), Aim::Rebuild);
            }
            for (slot, moving) in cx.view.moves().filter(|(_, moving)| moving.incoming_replica == cx.me) {
                if !moving.filled && !self.notices.has_filled(slot, moving.epoch) {
                    self.uncompared.insert(slot);
                    self.work.set(cx, Scope::Slot(slot), Aim::Fill);
                }
            }
            if cx.view.needs_watermark_of(cx.me) {
                self.notices.soon(cx);
            }
            self.work.enter_epoch(cx);
            self.review_catch_up(cx);
        }
        self.work.release_replies(cx);
    }

    pub(crate) fn is_behind(&self, slot: SlotId) -> bool {
        self.behind.contains(&slot)
    }

    /// Whether this copy has every acknowledged write that either other replica had when this node returned or was filled.
    pub(crate) fn is_compared(&mut self, cx: &Context<impl BlockStore>, id: SlotId) -> bool {
        if !self.uncompared.contains(&id) {
            return true;
        }
        let Some(slot) = cx.view.slot(id) else { return false };
        let mut others = slot.old_replicas().into_iter().filter(|&node| node != cx.me);
        let is_compared = others.all(|node| self.work.has_resynced(cx, id, node, self.rejoin_epoch));
        if is_compared {
            self.uncompared.remove(&id);
        }
        is_compared
    }

    /// How far this node is from vouching for the object. If it has not tried to resync it, it starts at once.
    pub(crate) fn catch_up(
        &mut self,
        cx: &Context<impl BlockStore>,
        slot: SlotId,
        layers: &[LayerId],
        index: ObjectIndex,
    ) -> Readiness {
        if !self.is_behind(slot) {
            return Readiness::Resynced;
        }
        let readiness = |object| {
            self.ahead.get(&object).copied().unwrap_or_else(|| {
                self.work.set(cx, Scope::Object(object), Aim::Read);
                Readiness::Resyncing
            })
        };
        let objects = layers.iter().map(|&layer| ObjectId { slot, layer, index });
        objects.map(readiness).fold(Readiness::Resynced, Ord::max)
    }

    /// A gateway asks an untrusted replica only when it cannot do without its answer (rejoin rule).
    pub(crate) fn note_waiting_read(&mut self, slot: SlotId) {
        self.work.note_waiting_read(slot);
    }

    pub(crate) fn repair(&mut self, cx: &Context<impl BlockStore>, slot: SlotId) {
        self.work.repair(cx, slot);
    }

    /// Those of the slots that this node has resynced from the copy that `source` had in the epoch `held_at`, beginning
    /// in `since` or later. It repairs the rest.
    pub(crate) fn resynced_from(
        &mut self,
        cx: &Context<impl BlockStore>,
        source: NodeId,
        since: Epoch,
        held_at: Epoch,
        slots: &[SlotId],
    ) -> Vec<SlotId> {
        let mut resynced = Vec::new();
        for &slot in slots {
            if self.work.has_resynced(cx, slot, source, since) {
                // Another resync would not help if the source has been filled anew.
                if self.work.was_source_filled_by(slot, source, held_at) {
                    resynced.push(slot);
                }
            } else if cx.view.is_source(source, slot)
                && cx.view.slot(slot).is_some_and(|slot| slot.is_old_replica(source))
            {
                self.repair(cx, slot);
            }
        }
        resynced
    }

    /// Looks for a good copy of any of these blocks that is damaged, and says how many are.
    pub(crate) fn mend(&mut self, cx: &mut Context<impl BlockStore>, slot: SlotId, blocks: &Blocks) -> u64 {
        let damaged = blocks.spans.iter().filter(|span| span.version.content == Content::Damaged);
        let count = damaged.map(|span| u64::from(span.count)).sum();
        if count > 0 {
            cx.counters.damaged_blocks += count;
            self.repair(cx, slot);
        }
        count
    }

    pub(crate) fn reply(&mut self, cx: &mut Context<impl BlockStore>, from: NodeId, reply: Reply) {
        self.work.reply(cx, from, reply);
    }

    pub(crate) fn disconnected(&mut self, cx: &Context<impl BlockStore>, node: NodeId) {
        self.work.disconnected(cx, node);
    }

    pub(crate) fn store_done(
        &mut self,
        cx: &mut Context<impl BlockStore>,
        local: Local,
        result: StoreResult,
    ) {
        self.work.store_done(cx, local, result);
    }

    /// Does all that is due. Says whether this node can now vouch for more than before.
    pub(crate) fn run(&mut self, cx: &mut Context<impl BlockStore>) -> bool {
        if self.anti_entropy.due <= cx.now && self.work.has_queued_anti_entropy() {
            // One visit at a time, so that few links are open.
            self.anti_entropy.due = cx.now + cx.tuning.anti_entropy_step;
        } else if self.anti_entropy.due <= cx.now {
            if self.anti_entropy.is_between_rounds() {
                self.complete_as_of = self.work.all_resynced_since(cx);
            }
            for (peer, slot) in self.anti_entropy.visit(cx) {
                self.work.anti_entropy(cx, slot, peer);
            }
        }
        let mut vouches_for_more = false;
        while let Some(ended) = self.work.run(cx) {
            vouches_for_more |= self.conclude(cx, ended);
        }
        self.notices.tick(cx, self.rejoin_epoch);
        vouches_for_more
    }

    pub(crate) fn deadline(&self, cx: &Context<impl BlockStore>) -> Time {
        self.work.deadline(cx).min(self.notices.deadline()).min(self.anti_entropy.due)
    }

    /// The slots in which this node knows that it lacks something, moves aside.
    pub(crate) fn slots_behind(&self) -> usize {
        self.work.slots_short_of_a_copy()
    }

    fn conclude(
        &mut self,
        cx: &Context<impl BlockStore>,
        Ended { scope, aim, assignment, outcome }: Ended,
    ) -> bool {
        let (slot, reached) = (scope.slot(), outcome == Outcome::Reached);
        match (scope, aim) {
            (Scope::Object(object), _) if outcome != Outcome::AssignmentOver && self.is_behind(slot) => {
                self.ahead.insert(object, if reached { Readiness::Resynced } else { Readiness::NoRoom });
                return true;
            }
            (Scope::Object(_), _) => return false,
            (_, Aim::Fill) if reached => {
                // The last round did not include this slot.
                self.complete_as_of = None;
                self.notices.filled(cx, slot, assignment)
            }
            (_, Aim::Rebuild) if outcome == Outcome::StampsOnly => {
                // The node stays `CatchingUp` until it has the data too, so that no other zone is stopped meanwhile.
                self.notices.rebuilt_stamps(cx, slot);
                return false;
            }
            (_, Aim::Rebuild) if reached => self.notices.rebuilt(cx, slot),
            (_, Aim::CatchUp) if reached && !cx.view.is_verified(cx.me, slot) => {
                self.notices.rebuilt(cx, slot)
            }
            _ => {}
        }
        // A goal ends unreached only when its assignment does, and then nothing is left to be behind on.
        let caught_up = matches!(aim, Aim::CatchUp | Aim::Rebuild) && self.behind.remove(&slot);
        if caught_up {
            self.ahead.extract_if(whole_slot(slot), |_, _| true).for_each(drop);
            self.review_catch_up(cx);
        }
        caught_up
    }

    /// A slot that has too few trusted copies left to catch up from does not keep the node from `Up` (catch-up rule).
    fn review_catch_up(&mut self, cx: &Context<impl BlockStore>) {
        if self.behind.iter().all(|&slot| cx.view.is_lost(slot)) {
            self.notices.caught_up(cx);
        }
    }
}
