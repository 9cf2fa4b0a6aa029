//! Keeps the cluster's list of this node's damaged blocks up to date, so that status can name the blocks that
//! have no good copy.
//!
//! A suspect object is rechecked only after a delay. Most damage has been repaired by then, and is never
//! listed. While there is no damage, nothing here runs.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use paddock_membership::{BlockId, Event, State};
use paddock_store_api::{BlockStore, Done};
use paddock_types::{BlockRange, Content, ObjectId, SlotId, Time, whole_slot};

use crate::context::{Context, StoreResult, read_one_layer};
use crate::job::Job;

#[derive(Debug, Default)]
pub(crate) struct DamageTracker {
    /// The damaged blocks that the last recheck found.
    found: Vec<BlockId>,
    recheck: Option<Recheck>,
    due: Option<Time>,
    /// No repair was running when the last recheck began, so what it found could not be repaired.
    is_final: bool,
}

/// Reads the versions of every suspect object, one object at a time.
#[derive(Debug)]
struct Recheck {
    objects: BTreeSet<ObjectId>,
    found: Vec<BlockId>,
    is_final: bool,
    /// The last list was full, so objects that it does not name may have damage too.
    may_miss_objects: bool,
    /// Taken over from [`Context::suspects_are_new`].
    has_new_suspects: bool,
}

impl DamageTracker {
    /// How many blocks are still damaged. `None` until their repairs have been tried.
    pub(crate) fn blocks_left(&self, cx: &Context<impl BlockStore>) -> Option<usize> {
        let is_known = self.recheck.is_none() && (self.is_final || self.found.is_empty());
        (is_known && cx.suspects.is_empty()).then_some(self.found.len())
    }

    /// Whether a block was found damaged, and has been neither listed nor found sound since.
    pub(crate) fn has_unlisted(&self, cx: &Context<impl BlockStore>) -> bool {
        let listed = cx.view.damage_on(cx.me);
        // The blocks of a deleted layer may have kept others off the list.
        let is_outdated = listed.len() == BlockId::MAX_LISTED
            && listed.iter().any(|block| cx.view.layer(block.object.layer).is_none());
        is_outdated
            || (cx.suspects_are_new && !cx.suspects.is_empty())
            || self.recheck.as_ref().is_some_and(|recheck| recheck.has_new_suspects)
            || self.found.iter().any(|block| !listed.contains(block))
    }

    pub(crate) fn deadline(&self) -> Time {
        self.due.unwrap_or(Time::NEVER)
    }

    pub(crate) fn tick(&mut self, cx: &mut Context<impl BlockStore>, is_repairing: bool) {
        let listed = cx.view.damage_on(cx.me);
        if self.recheck.is_some() || (cx.suspects.is_empty() && self.found.is_empty() && listed.is_empty()) {
            self.due = None;
        } else if *self.due.get_or_insert(cx.now + cx.tuning.resend_interval) <= cx.now {
            // The cluster's list survives a restart of this node and `found` does not, so both are checked.
            let mut objects = mem::take(&mut cx.suspects);
            objects.extend(self.found.iter().chain(listed).map(|block| block.object));
            let may_miss_objects = self.found.len().max(listed.len()) == BlockId::MAX_LISTED;
            let recheck = Recheck {
                objects,
                found: Vec::new(),
                is_final: !is_repairing,
                may_miss_objects,
                has_new_suspects: mem::take(&mut cx.suspects_are_new),
            };
            (self.recheck, self.due) = (Some(recheck), None);
            self.check_next_object(cx);
        }
    }

    pub(crate) fn store_done(
        &mut self,
        cx: &mut Context<impl BlockStore>,
        object: ObjectId,
        result: StoreResult,
    ) {
        if let (Some(recheck), Ok(Done::Blocks(blocks))) = (&mut self.recheck, result) {
            let damaged = blocks.iter().filter(|(_, version, _)| version.content == Content::Damaged);
            for (block, ..) in damaged.take(BlockId::MAX_LISTED) {
                add_fairly(&mut recheck.found, BlockId { object, block }, &cx.view);
            }
        }
        self.check_next_object(cx);
    }

    /// A running recheck is waiting for exactly one read.
    pub(crate) fn check_invariants(&self, cx: &Context<impl BlockStore>) {
        let reads = cx.jobs().filter(|job| matches!(job, Job::Recheck(_))).count();
        assert_eq!(reads, usize::from(self.recheck.is_some()), "the recheck has stopped, or runs twice");
    }

    /// Reads the next object. After the last, proposes the new list if it differs from the cluster's.
    fn check_next_object(&mut self, cx: &mut Context<impl BlockStore>) {
        let Some(recheck) = &mut self.recheck else { return };
        while let Some(stored) = recheck.objects.pop_first() {
            let Some(object) = cx.view.resolve_object(stored) else { continue };
            if cx.holds(object.slot) && recheck.found.iter().all(|block| block.object != object) {
                return cx.submit(Job::Recheck(object), read_one_layer(object, BlockRange::OBJECT, false));
            }
        }
        if mem::take(&mut recheck.may_miss_objects) && recheck.found.len() < BlockId::MAX_LISTED {
            // It begins anew, so that every replica fills its list in the same order.
            let all = ObjectId::default()..=*whole_slot(SlotId(u32::MAX)).end();
            recheck.objects = cx.store.objects(all).map(|(object, _)| object).collect();
            recheck.found.clear();
            return self.check_next_object(cx);
        }
        recheck.found.sort_unstable();
        (self.found, self.is_final) = (mem::take(&mut recheck.found), recheck.is_final);
        self.recheck = None;
        if !cx.view.lists_damage(cx.me, &self.found) {
            cx.propose(Event::Damaged { drive: cx.me, blocks: self.found.clone() });
        }
    }
}

/// Adds a block to the list. If that is full, the most listed disk loses its last, so that it hides no other's.
fn add_fairly(list: &mut Vec<BlockId>, block: BlockId, state: &State) {
    list.push(block);
    if list.len() > BlockId::MAX_LISTED {
        let lineage = |index: usize| state.layer(list[index].object.layer).map(|layer| layer.lineage);
        let last = largest_group(0..list.len(), lineage).pop().expect("no group is empty");
        list.remove(last);
    }
}

/// The indices that share the commonest key. Of two such groups it is the one that ends later.
fn largest_group<K: Ord>(indices: impl IntoIterator<Item = usize>, key: impl Fn(usize) -> K) -> Vec<usize> {
    let mut groups = BTreeMap::<K, Vec<usize>>::new();
    for index in indices {
        groups.entry(key(index)).or_default().push(index);
    }
    groups.into_values().max_by_key(|group| (group.len(), group.last().copied())).unwrap_or_default()
}
