//! Works out which blocks a write replaces, finds space for them, and journals them.

use bytes::Bytes;
use paddock_types::{BLOCK_BYTES, BlockRange, Blocks, Content, Digest, ObjectId, Stamp, Version};
use smallvec::SmallVec;

use super::Store;
use super::queue::Attempt;
use crate::commit::{Item, Run, Written};
use crate::index::Record;
use crate::table::{checksum, part_of};
use crate::table_cache::Presence;
use crate::{Done, OpError};

/// Shorter data is copied: it waits for a checkpoint, and must not pin the large buffer it came in.
const SHORTEST_KEPT_BYTES: usize = 64 << 10;

/// What a write will do to one object.
struct Plan {
    object: ObjectId,
    old: Option<Record>,
    /// Each with the place of its first block in the write's data.
    runs: SmallVec<[(Run, usize); 1]>,
    difference: Digest,
    parts: u8,
    data_blocks: u16,
}

impl Plan {
    fn new(object: ObjectId, old: Option<Record>) -> Self {
        let (parts, data_blocks) = old.map_or((0, 0), |old| (old.parts, old.data_blocks));
        Self { object, old, runs: SmallVec::new(), difference: Digest::EMPTY, parts, data_blocks }
    }

    fn replace(&mut self, block: u16, old: Version, version: Version, data_at: usize, in_place: bool) {
        self.difference +=
            Digest::of_block(self.object, block, version) - Digest::of_block(self.object, block, old);
        // The count is off only if the device lost a table page. Reads find that out, and list the loss.
        self.data_blocks =
            (self.data_blocks + u16::from(version.has_data())).saturating_sub(old.has_data().into());
        self.parts |= 1 << part_of(block);
        match self.runs.last_mut() {
            Some((run, _)) if (run.range.end, run.version, run.in_place) == (block, version, in_place) => {
                run.range.end += 1
            }
            _ => {
                self.runs.push((Run { range: BlockRange::new(block, block + 1), version, in_place }, data_at))
            }
        }
    }

    fn needs_extent(&self) -> bool {
        self.data_blocks > 0 && self.old.is_none_or(|old| old.extent.is_none())
    }

    fn added_blocks(&self) -> u16 {
        self.data_blocks.saturating_sub(self.old.map_or(0, |old| old.data_blocks))
    }
}

impl Store {
    pub(super) fn write(
        &mut self,
        token: u64,
        object: ObjectId,
        blocks: &Blocks,
        may_use_reserve: bool,
    ) -> Attempt {
        let range = blocks.range();
        let plan = match self.fetch(object, range) {
            (old, Presence::Present) if self.has_room() => self.plan(object, old, blocks),
            (_, Presence::Rotten) => return self.lose(object, Some(token)),
            _ => return Attempt::Later,
        };
        if plan.runs.is_empty() {
            // The versions that beat it may not be durable themselves.
            self.reply_after(self.unsettled.last_change(object, range), token, Ok(Done::Ok));
        } else if !self.is_within_limits(&plan, may_use_reserve) {
            self.done.push_back((token, Err(OpError::Full)));
        } else if self.space.has(plan.needs_extent(), plan.old.is_none()) {
            self.carry_out(plan, range, &blocks.data);
            self.reply_after(self.journal.next_sequence(), token, Ok(Done::Ok));
        } else if self.is_freeing_space() {
            return Attempt::Later;
        } else {
            self.done.push_back((token, Err(OpError::Full)));
        }
        Attempt::Over
    }

    /// Marks a block as damaged, unless it has been written since it was read.
    pub(super) fn condemn(&mut self, object: ObjectId, block: u16, stamp: Stamp) -> Attempt {
        let range = BlockRange::new(block, block + 1);
        let record = match self.fetch(object, range) {
            (record, Presence::Present) if self.has_room() => record,
            (_, Presence::Rotten) => return self.lose(object, None),
            _ => return Attempt::Later,
        };
        let old = self.contents.entries(record, range)[0].version;
        if old == (Version { stamp, content: Content::Data }) {
            let mut plan = Plan::new(object, record);
            plan.replace(block, old, Version { stamp, content: Content::Damaged }, 0, false);
            self.carry_out(plan, range, &Bytes::new());
        }
        Attempt::Over
    }

    fn plan(&self, object: ObjectId, old: Option<Record>, blocks: &Blocks) -> Plan {
        let is_large = |bytes: usize| bytes as u64 >= self.settings.large_write_bytes;
        let (range, extent) = (blocks.range(), old.and_then(|old| old.extent));
        let (mut plan, mut data_at) = (Plan::new(object, old), 0);
        for ((block, version), entry) in
            range.iter().zip(blocks.versions()).zip(self.contents.entries(old, range))
        {
            if version > entry.version {
                // Safe where a torn write harms nothing, and no checkpoint or replay will write over it.
                let in_place = is_large(blocks.data.len())
                    && version.has_data()
                    && !entry.version.has_data()
                    && extent.is_none_or(|extent| self.contents.pending(extent.page(block)).is_none());
                plan.replace(block, entry.version, version, data_at, in_place);
            }
            data_at += usize::from(version.has_data()) * BLOCK_BYTES;
        }
        plan.runs.iter_mut().for_each(|(run, _)| run.in_place &= is_large(run.range.bytes()));
        plan
    }

    fn is_within_limits(&self, plan: &Plan, may_use_reserve: bool) -> bool {
        let limits = &self.space.limits;
        let added = limits.bytes(plan.added_blocks().into(), plan.needs_extent().into());
        (added == 0 || self.used_bytes() + added <= limits.usable_bytes(may_use_reserve))
            && (plan.old.is_some() || (self.contents.index.objects.len() as u64) < limits.most_objects)
    }

    fn is_freeing_space(&self) -> bool {
        let in_checkpoint = self.checkpoint.as_ref().is_some_and(|checkpoint| !checkpoint.freed.is_empty());
        !self.contents.freed.is_empty() || in_checkpoint || self.space.is_releasing()
    }

    fn carry_out(&mut self, plan: Plan, range: BlockRange, data: &Bytes) {
        let Plan { object, old, runs, difference, parts, data_blocks } = plan;
        let table = old.map_or_else(|| self.space.take_table(), |old| old.table);
        let extent = (data_blocks > 0)
            .then(|| old.and_then(|old| old.extent).unwrap_or_else(|| self.space.take_extent()));
        let digest = old.map_or(Digest::EMPTY, |old| old.digest) + difference;

        let mut checksums = SmallVec::new();
        let mut pending: SmallVec<[_; 1]> = SmallVec::new();
        for &(run, data_at) in runs.iter().filter(|(run, _)| run.version.has_data()) {
            let slice = &data[data_at..][..run.range.bytes()];
            let bytes = if slice.len() < SHORTEST_KEPT_BYTES {
                Bytes::copy_from_slice(slice)
            } else {
                data.slice_ref(slice)
            };
            checksums.extend(bytes.chunks(BLOCK_BYTES).map(checksum));
            pending.extend(
                bytes.chunks(BLOCK_BYTES).map(|block| (!run.in_place).then(|| bytes.slice_ref(block))),
            );
            let in_place_at = extent.filter(|_| run.in_place).map(|extent| extent.page(run.range.start));
            self.journal.add_data(bytes, in_place_at);
        }

        let record = Record { digest, table, parts, extent, data_blocks };
        let written =
            Written { object, record, runs: runs.into_iter().map(|(run, _)| run).collect(), checksums };
        self.contents.write(&written, pending);
        self.unsettled.write(self.journal.next_sequence(), object, range, difference);
        self.journal.add(&Item::Write(written));
    }
}
