//! Checks another replica's blocks against this store's checksums.

use paddock_store_api::Done;
use paddock_types::{Blocks, BlocksBuilder, Content, ObjectId, Version};

use super::{Attempt, Store};
use crate::table_cache::PageState;

impl Store {
    /// See [`Op::Refute`](paddock_store_api::Op::Refute).
    pub(super) fn refute(
        &mut self,
        token: u64,
        objects: impl Iterator<Item = ObjectId>,
        blocks: &Blocks,
        stamps_suffice: bool,
    ) -> Attempt {
        let (range, mut records, mut is_loading) = (blocks.range(), Vec::new(), false);
        for object in objects {
            match self.fetch(object, range) {
                (record, PageState::Cached) => records.extend(record.map(|record| (object, record))),
                (_, PageState::Corrupt) => return self.record_loss(object, Some(token)),
                (_, PageState::Unreadable) => return self.fail_unreadable(object, Some(token)),
                (_, PageState::NotLoaded) => is_loading = true,
            }
        }
        if is_loading {
            return Attempt::Later;
        }
        let mut verdicts = vec![Version::UNWRITTEN; range.count().into()];
        for (object, record) in records {
            let compared = blocks.iter().zip(self.contents.entries(record, range));
            for (((block, version, data), entry), verdict) in compared.zip(&mut verdicts) {
                let matches = |data| entry.matches(self.contents.digest_key, object, block, data);
                let is_zero = entry.version.content == Content::Zero;
                let is_comparable = entry.has_bytes || is_zero;
                if entry.version.stamp != version.stamp || !(is_comparable || stamps_suffice) {
                    continue;
                }
                if is_comparable && !data.map_or(is_zero, matches) {
                    *verdict = version.damaged();
                } else if *verdict == Version::UNWRITTEN {
                    *verdict = version;
                }
            }
        }
        let mut answer = BlocksBuilder::new(range.start);
        for verdict in verdicts {
            answer.push(verdict, None);
        }
        self.answer_when_durable(token, Done::Blocks(answer.finish()))
    }
}
