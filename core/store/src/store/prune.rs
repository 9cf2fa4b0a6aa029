//! Frees the data of a layer that is being coalesced, where the layer that it goes into has that data or newer.

use paddock_store_api::{Done, OpError};
use paddock_types::{BlockRange, LayerId, ObjectId, Version};

use super::write::Plan;
use super::{Attempt, Store};
use crate::index::Record;
use crate::table_cache::PageState;

impl Store {
    /// See [`Op::Prune`](paddock_store_api::Op::Prune).
    pub(super) fn prune(
        &mut self,
        token: u64,
        object: ObjectId,
        range: BlockRange,
        into: LayerId,
    ) -> Attempt {
        let mut records = [Record::default(); 2];
        for (record, object) in records.iter_mut().zip([object, ObjectId { layer: into, ..object }]) {
            *record = match self.fetch(object, range) {
                (record, PageState::Cached) => record.unwrap_or_default(),
                (_, PageState::Corrupt) => return self.record_loss(object, Some(token)),
                (_, PageState::Unreadable) => return self.fail_unreadable(object, Some(token)),
                (_, PageState::NotLoaded) => return Attempt::Later,
            };
        }
        let [old, kept] = records;
        let mut plan = Plan::new(self.contents.digest_key, object, old);
        let entries = self.contents.entries(old, range).into_iter().zip(self.contents.entries(kept, range));
        for (block, (entry, kept)) in range.iter().zip(entries) {
            if entry.version.has_data() && entry.version <= kept.version {
                plan.replace(block, entry, Version::UNWRITTEN, 0, false);
            }
        }
        self.loans.repay(object, range);
        if plan.is_empty() {
            return self.answer_when_durable(token, Done::Ok);
        }
        // A removal shows at once, and a write only when it is durable. A listing in between would find neither object.
        let is_copy_hidden = self.uncommitted.last_change(ObjectId { layer: into, ..object }, range) > 0;
        if !self.can_log_more() || (plan.leaves_nothing() && is_copy_hidden) {
            // That wait may have no end, and reads of the slot would queue behind this operation.
            if !self.ios.waits_for_space() {
                return Attempt::Later;
            }
            self.done.push_back((token, Err(OpError::AwaitsSpace)));
            return Attempt::Over;
        }
        self.record_reliance();
        if plan.leaves_nothing() {
            self.remove(object..=object);
        } else {
            self.apply_plan(plan, range, &Default::default());
        }
        self.answer_when_durable(token, Done::Ok)
    }
}
