//! Works out which blocks a write replaces, finds space for them, and adds them to the write-ahead log.

use bytes::{Bytes, BytesMut};
use paddock_store_api::{Done, OpError, Requester};
use paddock_types::{
    BLOCK_BYTES, BlockRange, Blocks, Content, Digest, DigestKey, LayerId, OBJECT_BLOCKS, ObjectId,
    ReserveAccess, Stamp, Tag, Time, Version,
};
use smallvec::SmallVec;

use super::admission::Admission;
use super::reservations::Reservation;
use super::{Attempt, Store};
use crate::commit::{Item, Run, Verdict, Written};
use crate::index::{Change, Record};
use crate::layout::{Extent, blocks_of};
use crate::limits::Amount;
use crate::table::Entry;
use crate::table_cache::PageState;

/// Shorter data is copied: it waits for a checkpoint, and must not pin the large buffer it came in.
const MIN_KEPT_BYTES: usize = 64 << 10;

/// See [`Op::Reserve`](paddock_store_api::Op::Reserve).
pub(super) struct Terms {
    pub(super) reserve_access: ReserveAccess,
    pub(super) pruned: Option<LayerId>,
    pub(super) is_copy: bool,
    pub(super) until: Time,
}

/// Which version a block has after a write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Winner {
    Higher,
    Given,
}

/// What a write will do to one object.
pub(super) struct Plan {
    key: DigestKey,
    object: ObjectId,
    old: Record,
    /// Its table and extent are those of `old` until the plan is applied.
    new: Record,
    /// Each with the offset of its first block in the write's data.
    runs: SmallVec<[(Run, usize); 1]>,
    /// One for each block with data.
    tags: SmallVec<[Tag; 2]>,
    /// The changes to what lies beneath marks.
    beneath: Vec<Change>,
}

impl Plan {
    pub(super) fn new(key: DigestKey, object: ObjectId, old: Record) -> Self {
        Self { key, object, old, new: old, runs: SmallVec::new(), tags: SmallVec::new(), beneath: Vec::new() }
    }

    pub(super) fn replace(
        &mut self,
        block: u16,
        old: Entry,
        version: Version,
        data_at: usize,
        in_place: bool,
    ) {
        let Self { key, object, new, runs, tags, .. } = self;
        new.replace(*key, *object, block, old.version, version);
        let keeps_bytes = version.is_damaged() && old.has_bytes;
        new.data_blocks =
            new.data_blocks + u16::from(version.has_data() || keeps_bytes) - u16::from(old.has_bytes);
        tags.extend(version.has_data().then_some(version.tag));
        let version = if version.has_data() { Version::untagged(version.stamp) } else { version };
        let next = Run { range: BlockRange::new(block, block + 1), version, in_place, keeps_bytes };
        match runs.last_mut() {
            Some((run, _)) if run.range.end == block && *run == (Run { range: run.range, ..next }) => {
                run.range.end += 1
            }
            _ => runs.push((next, data_at)),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Whether every block of the object will be unwritten.
    pub(super) fn leaves_nothing(&self) -> bool {
        self.new.digest == Digest::EMPTY
    }

    /// The stamp under which every block of the object becomes zero, if there is one.
    fn zeroes_all(&self) -> Option<Stamp> {
        let [(Run { range: BlockRange::OBJECT, version, .. }, _)] = self.runs[..] else { return None };
        (version.content == Content::Zero).then_some(version.stamp)
    }

    fn written(&self, record: Record) -> Written {
        let runs = self.runs.iter().map(|&(run, _)| run).collect();
        Written { object: self.object, record, runs, tags: self.tags.clone() }
    }

    fn needs_table(&self) -> bool {
        self.old.table.is_none() && self.zeroes_all().is_none()
    }

    fn needs_extent(&self) -> bool {
        self.old.extent.is_none() && self.new.data_blocks > 0
    }
}

impl Store {
    pub(super) fn write(
        &mut self,
        token: u64,
        requester: Requester,
        (object, blocks): (ObjectId, &Blocks),
        reserve_access: ReserveAccess,
        winner: Winner,
    ) -> Attempt {
        let range = blocks.range();
        let mut found = self.fetch(object, range);
        let starts_anew =
            (winner, range, found.1) == (Winner::Given, BlockRange::OBJECT, PageState::Unreadable);
        if starts_anew {
            found = (None, PageState::Cached);
        }
        let plan = match found {
            (old, PageState::Cached) if self.can_log_more() => {
                self.plan(object, old.unwrap_or_default(), blocks, winner)
            }
            (_, PageState::Corrupt) => return self.record_loss(object, Some(token)),
            (_, PageState::Unreadable) => return self.fail_unreadable(object, Some(token)),
            // The wait may have no end, and reads of the slot would queue behind this write.
            (old, PageState::Cached) if self.ios.waits_for_space() => {
                let plan = self.plan(object, old.unwrap_or_default(), blocks, winner);
                if starts_anew || !plan.is_empty() {
                    self.done.push_back((token, Err(self.refusal(requester, blocks))));
                    return Attempt::Over;
                }
                plan
            }
            _ => return Attempt::Later,
        };
        let copied_from = self.reservations.copied_from(requester, object, range);
        self.reservations.end(requester, object, blocks);
        let admission = self.admission(requester, self.added(&plan), reserve_access, copied_from);
        if plan.leaves_nothing() && (starts_anew || !plan.is_empty()) {
            self.remove(object..=object);
            self.reply_after(self.wal.next_sequence(), token, Ok(Done::Ok));
        } else if plan.is_empty() {
            // The write changes nothing, but the higher versions that are stored may not be durable yet.
            self.reply_after(self.uncommitted.last_change(object, range), token, Ok(Done::Ok));
        } else if admission == Admission::Refused {
            self.done.push_back((token, Err(self.refusal(requester, blocks))));
        } else if self.space.has(plan.needs_extent(), plan.needs_table()) {
            match admission {
                Admission::Reserve { bytes } => *self.reserve_used.entry(requester).or_default() += bytes,
                Admission::Loan { source } => self.loans.lend(ObjectId { layer: source, ..object }, range),
                Admission::Ordinary | Admission::Refused => {}
            }
            if starts_anew {
                self.remove(object..=object);
            }
            self.apply_plan(plan, range, &blocks.data);
            self.reply_after(self.wal.next_sequence(), token, Ok(Done::Ok));
        } else if self.is_freeing_space() {
            self.contents.abort_shadows();
            self.space.give_up_spares();
            return Attempt::Later;
        } else {
            self.done.push_back((token, Err(OpError::Full)));
        }
        Attempt::Over
    }

    pub(super) fn reserve(
        &mut self,
        token: u64,
        requester: Requester,
        (object, versions): (ObjectId, &Blocks),
        Terms { mut reserve_access, pruned, is_copy, until }: Terms,
    ) -> Attempt {
        let plan = match self.fetch(object, versions.range()) {
            (old, PageState::Cached) => self.plan(object, old.unwrap_or_default(), versions, Winner::Higher),
            (_, PageState::Corrupt) => return self.record_loss(object, Some(token)),
            (_, PageState::Unreadable) => return self.fail_unreadable(object, Some(token)),
            (_, PageState::NotLoaded) => return Attempt::Later,
        };
        let (mut copied_from, mut is_overwrite) = (None, false);
        if let Some(layer) = pruned.filter(|_| is_copy || reserve_access == ReserveAccess::Ordinary) {
            match self.fetch(ObjectId { layer, ..object }, versions.range()) {
                (_, PageState::NotLoaded) => return Attempt::Later,
                (Some(source), PageState::Cached) if self.only_replaces(&plan, source) => {
                    reserve_access = ReserveAccess::HalfReserve;
                    (copied_from, is_overwrite) = (is_copy.then_some(layer), !is_copy);
                }
                _ => {}
            }
        }
        self.reservations.end_all(requester, object, versions.range());
        let has_places = self.space.has(plan.needs_extent(), plan.needs_table()) || self.is_freeing_space();
        let amount = self.added(&plan);
        let fits = has_places
            && !self.reservations.has_too_many(requester)
            && self.admission(requester, amount, reserve_access, copied_from) != Admission::Refused;
        let result = if fits {
            self.reservations.make(object, versions, Reservation { requester, amount, copied_from, until });
            Ok(Done::Ok)
        } else {
            match self.refusal(requester, versions) {
                OpError::Full if is_overwrite => Err(OpError::FullUntilPruned),
                error => Err(error),
            }
        };
        self.done.push_back((token, result));
        Attempt::Over
    }

    /// Whether each block to which the write adds data has data in this record of another layer.
    fn only_replaces(&self, plan: &Plan, other: Record) -> bool {
        plan.runs.iter().filter(|(run, _)| run.version.has_data()).all(|(run, _)| {
            let [own, others] = [plan.old, other].map(|record| self.contents.entries(record, run.range));
            own.iter().zip(&others).all(|(own, other)| own.has_bytes || other.version.has_data())
        })
    }

    /// A guest discards in order to free space, so a discard that lacks only the overflow area waits and does
    /// not fail.
    fn refusal(&self, requester: Requester, blocks: &Blocks) -> OpError {
        let is_discard = requester != Requester::Local && !blocks.versions().any(Version::has_data);
        if is_discard && (self.ios.waits_for_space() || self.space.limits.is_overflow_area_low(self.stored()))
        {
            OpError::AwaitsSpace
        } else {
            OpError::Full
        }
    }

    /// Records what a read has found of a block's bytes, unless the block has changed since.
    pub(super) fn judge(&mut self, object: ObjectId, block: u16, read: Entry, found: Content) -> Attempt {
        let range = BlockRange::new(block, block + 1);
        let old = match self.fetch(object, range) {
            (record, PageState::Cached) if self.can_log_more() => record.unwrap_or_default(),
            (_, PageState::Corrupt) => return self.record_loss(object, None),
            (_, PageState::Unreadable) => return self.fail_unreadable(object, None),
            _ => return Attempt::Later,
        };
        let is_mark = self.contents.index.beneath.contains_key(&(object, block));
        if self.contents.entries(old, range)[0] == read && !is_mark {
            let entry = Entry { version: Version { content: found, ..read.version }, ..read };
            let mut record = old;
            record.replace(self.contents.digest_key, object, block, read.version, entry.version);
            self.note_change(object, range, old, record);
            let verdict = Verdict { object, record, block, entry };
            self.contents.judge(verdict);
            self.wal.add(&Item::Verdict(verdict));
        }
        Attempt::Over
    }

    fn plan(&self, object: ObjectId, old: Record, blocks: &Blocks, winner: Winner) -> Plan {
        let (range, mut plan, mut data_at) =
            (blocks.range(), Plan::new(self.contents.digest_key, object, old), 0);
        for ((block, version), entry) in
            range.iter().zip(blocks.versions()).zip(self.contents.entries(old, range))
        {
            let wins = match winner {
                Winner::Higher => version > entry.version,
                Winner::Given => version != entry.version,
            };
            if wins {
                // Safe where a torn write harms nothing, and no checkpoint or replay will write over it.
                let in_place = self.is_large(blocks.data.len())
                    && version.has_data()
                    && !entry.has_bytes
                    && old.extent.is_none_or(|extent| self.contents.pending(extent.page(block)).is_none());
                plan.replace(block, entry, version, data_at, in_place);
                plan.beneath.extend(self.change_beneath((object, block), entry, version));
            }
            data_at += usize::from(version.has_data()) * BLOCK_BYTES;
        }
        for (run, _) in &mut plan.runs {
            run.in_place &= self.is_large(run.range.bytes());
        }
        plan
    }

    /// What must be recorded when `new` replaces a block's entry. A mark over a mark keeps what lay beneath that.
    fn change_beneath(&self, block: (ObjectId, u16), old: Entry, new: Version) -> Option<Change> {
        let was = self.contents.index.beneath.get(&block).copied();
        let replaced = (old.has_bytes || old.version.content == Content::Zero).then_some(old.version);
        let is = was.filter(|_| old.version.is_damaged()).or(replaced).filter(|_| new.is_damaged());
        (is != was).then_some(Change::Beneath(block, is))
    }

    fn is_large(&self, bytes: usize) -> bool {
        bytes as u64 >= self.settings.large_write_bytes
    }

    /// What the write adds. Whatever it frees comes back only later.
    fn added(&self, plan: &Plan) -> Amount {
        let is_new = plan.old.table.is_none() && plan.old.zeroed == Stamp::default() && !plan.is_empty();
        let blocks = plan.new.data_blocks.saturating_sub(plan.old.data_blocks);
        let new_parts = if plan.zeroes_all().is_some() { 0 } else { plan.new.parts & !plan.old.parts };
        self.space.limits.amount(
            is_new.into(),
            (plan.needs_extent().into(), blocks.into()),
            ((new_parts != 0 && plan.needs_table()).into(), new_parts.count_ones().into()),
        )
    }

    fn is_freeing_space(&self) -> bool {
        let in_checkpoint = self.checkpoint.as_ref().is_some_and(|checkpoint| !checkpoint.freed.is_empty());
        !self.contents.freed.is_empty() || in_checkpoint || self.space.expects_more()
    }

    pub(super) fn apply_plan(&mut self, mut plan: Plan, range: BlockRange, data: &Bytes) {
        for change in plan.beneath.drain(..) {
            self.change(change);
        }
        let Plan { object, old, new, .. } = plan;
        self.space.limits.has_written = true;
        self.note_change(object, range, old, new);
        if let Some(zeroed) = plan.zeroes_all() {
            return self
                .change(Change::Object(object, Record { digest: new.digest, zeroed, ..Record::default() }));
        }
        if let Some(shadow) = self.find_shadow(&plan) {
            return self.log_shadowed(&plan, shadow, data);
        }
        let table = Some(old.table.unwrap_or_else(|| self.space.take_table()));
        let extent = (new.data_blocks > 0).then(|| old.extent.unwrap_or_else(|| self.space.take_extent()));
        self.log_runs(&plan, Record { table, extent, ..new }, data);
    }

    /// A large overwrite at the start of a full object begins a shadow, and those that follow on go there
    /// too.
    fn find_shadow(&mut self, plan: &Plan) -> Option<Extent> {
        let [(Run { range, version, .. }, _)] = plan.runs[..] else { return None };
        let base = plan.old.extent.filter(|_| plan.old.data_blocks == OBJECT_BLOCKS && version.has_data())?;
        let is_worth_a_request = self.is_large(range.bytes()) || range.end == OBJECT_BLOCKS;
        match range.start {
            _ if !is_worth_a_request => None,
            // A shadow's pages are new to the file system. Going on with a few shadows would use up the overflow area.
            _ if self.space.limits.is_low_on_space() => None,
            0 => self.space.lend(),
            start => self.contents.shadows.progress(base).filter(|it| it.blocks == start).map(|it| it.extent),
        }
    }

    fn log_shadowed(&mut self, plan: &Plan, shadow: Extent, data: &Bytes) {
        let (run, data_at) = plan.runs[0];
        let extent = if run.range.end == OBJECT_BLOCKS { Some(shadow) } else { plan.old.extent };
        let mut written = plan.written(Record { extent, ..plan.new });
        written.runs[0].in_place = true;
        let bytes = self.keep(data, data_at, run);
        self.wal.add_data(bytes.clone(), Some(shadow.page(run.range.start)));
        self.contents.write_shadowed(&written, shadow, blocks_of(&bytes));
        self.wal.add(&Item::Shadowed(written, shadow));
    }

    /// The data of a run, in a buffer that may be kept until the checkpoint. Single blocks share a buffer,
    /// which saves allocations, and the same checkpoint frees them all.
    fn keep(&mut self, data: &Bytes, data_at: usize, run: Run) -> Bytes {
        let slice = &data[data_at..][..run.range.bytes()];
        match slice.len() {
            BLOCK_BYTES => {
                if self.single_block_buffer.capacity() == 0 {
                    self.single_block_buffer = BytesMut::with_capacity(MIN_KEPT_BYTES);
                }
                self.single_block_buffer.extend_from_slice(slice);
                self.single_block_buffer.split().freeze()
            }
            ..MIN_KEPT_BYTES => Bytes::copy_from_slice(slice),
            _ => data.slice_ref(slice),
        }
    }

    fn log_runs(&mut self, plan: &Plan, record: Record, data: &Bytes) {
        let written = plan.written(record);
        let mut pending: SmallVec<[_; 1]> = SmallVec::new();
        for &(run, data_at) in plan.runs.iter().filter(|(run, _)| run.version.has_data()) {
            let bytes = self.keep(data, data_at, run);
            pending.extend(blocks_of(&bytes).map(|block| (!run.in_place).then_some(block)));
            let in_place_at =
                record.extent.filter(|_| run.in_place).map(|extent| extent.page(run.range.start));
            self.wal.add_data(bytes, in_place_at);
        }
        self.contents.write(&written, pending);
        self.wal.add(&Item::Write(written));
    }
}
