//! Keeps the cluster's list of this node's damaged blocks true, so that status can name those with no good copy.
//!
//! Most damage is repaired before it is first looked at, and is never listed. With none, nothing here runs.

use std::collections::BTreeSet;
use std::mem;

use paddock_membership::{BlockId, Event};
use paddock_store_api::{BlockStore, Done};
use paddock_types::{BlockRange, Content, ObjectId, Time};

use crate::context::{Context, StoreResult, read_one_layer};
use crate::job::Job;

#[derive(Debug, Default)]
pub(crate) struct Damage {
    /// What the last review found.
    found: Vec<BlockId>,
    review: Option<Review>,
    due: Option<Time>,
    /// No repair was under way when the last review began.
    is_final: bool,
}

/// Reads the versions of every suspect, one at a time.
#[derive(Debug)]
struct Review {
    objects: BTreeSet<ObjectId>,
    found: Vec<BlockId>,
    is_final: bool,
}

impl Damage {
    /// How many blocks are still damaged, once their repairs have been tried.
    pub(crate) fn blocks_left(&self, cx: &Context<impl BlockStore>) -> Option<usize> {
        let is_known = self.review.is_none() && (self.is_final || self.found.is_empty());
        (is_known && cx.suspects.is_empty()).then_some(self.found.len())
    }

    pub(crate) fn deadline(&self) -> Time {
        self.due.unwrap_or(Time::NEVER)
    }

    pub(crate) fn tick(&mut self, cx: &mut Context<impl BlockStore>, is_repairing: bool) {
        let listed = cx.view.damage_on(cx.me);
        if self.review.is_some() || cx.suspects.is_empty() && self.found.is_empty() && listed.is_empty() {
            self.due = None;
        } else if *self.due.get_or_insert(cx.now + cx.tuning.resend_interval) <= cx.now {
            // The cluster's list outlasts a restart, and this node's own does not.
            let mut objects = mem::take(&mut cx.suspects);
            objects.extend(self.found.iter().chain(listed).map(|block| block.object));
            (self.review, self.due) =
                (Some(Review { objects, found: Vec::new(), is_final: !is_repairing }), None);
            self.go_on(cx);
        }
    }

    pub(crate) fn store_done(
        &mut self,
        cx: &mut Context<impl BlockStore>,
        object: ObjectId,
        result: StoreResult,
    ) {
        if let (Some(review), Ok(Done::Blocks(blocks))) = (&mut self.review, result) {
            let damaged = blocks.iter().filter(|(_, version, _)| version.content == Content::Damaged);
            review.found.extend(damaged.map(|(block, ..)| BlockId { object, block }));
            review.found.truncate(BlockId::MOST_LISTED);
        }
        self.go_on(cx);
    }

    fn go_on(&mut self, cx: &mut Context<impl BlockStore>) {
        let Some(review) = &mut self.review else { return };
        while let Some(object) = review.objects.pop_first() {
            let is_held = cx
                .assignment(object.slot)
                .is_some_and(|assignment| cx.store.assignment(object.slot) == Some(assignment));
            if is_held && cx.view.layer(object.layer).is_some() {
                return cx.submit(Job::Review(object), read_one_layer(object, BlockRange::OBJECT, false));
            }
        }
        (self.found, self.is_final) = (mem::take(&mut review.found), review.is_final);
        self.review = None;
        if self.found != cx.view.damage_on(cx.me) {
            cx.propose(Event::Damaged { node: cx.me, blocks: self.found.clone() });
        }
    }
}
