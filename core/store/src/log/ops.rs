//! Carries out operations, in order within each slot. Only their replies wait for the device.

use std::ops::RangeInclusive;

use bytes::Bytes;
use paddock_types::{
    BLOCK_BYTES, BlockRange, Blocks, BlocksBuilder, Content, Digest, Epoch, ObjectId, SlotId, Version,
};
use smallvec::SmallVec;

use super::LogStore;
use super::index::Entry;
use super::io::Purpose;
use super::segments::{Item, SEGMENT_PAGES};
use crate::index::{layer_objects, slot_objects};
use crate::layout::PAGE;
use crate::table::checksum;
use crate::{Action, Done, Op, OpError};

#[derive(Debug)]
pub(super) struct Delivery {
    token: u64,
    /// The commit that makes these versions durable.
    sequence: u64,
    start: u16,
    winners: SmallVec<[(ObjectId, Entry); 1]>,
    pieces: SmallVec<[Bytes; 1]>,
    missing: usize,
}

impl LogStore {
    pub fn submit(&mut self, token: u64, op: Op) {
        let op = match op {
            Op::DropSlot { slot, tenure } if self.tenure(slot) != Some(tenure) => Op::Barrier,
            op => op,
        };
        match op {
            Op::BeginTenure { slot, tenure } => _ = self.tenures.insert(slot, tenure),
            Op::DropSlot { slot, .. } => _ = self.tenures.remove(&slot),
            _ => {}
        }
        self.admit(self.waiting.len(), token, op);
    }

    pub(super) fn retry_waiting(&mut self) {
        self.stirred = false;
        self.waiting_slots.clear();
        let waiting = std::mem::take(&mut self.waiting);
        waiting.into_iter().for_each(|(token, op)| self.admit(self.waiting.len(), token, op));
    }

    fn admit(&mut self, ahead: usize, token: u64, op: Op) {
        let slot = match op {
            Op::Write { object: ObjectId { slot, .. }, .. }
            | Op::Read { slot, .. }
            | Op::BeginTenure { slot, .. }
            | Op::DropSlot { slot, .. }
            | Op::DropLayer { slot, .. } => Some(slot),
            Op::Barrier | Op::Boot { .. } => None,
        };
        let is_first = ahead == 0 || slot.is_some_and(|slot| !self.waiting_slots.contains(&slot));
        if is_first && self.make_room(&op) {
            return self.carry_out(token, op);
        }
        self.waiting_slots.extend(slot);
        self.waiting.push_back((token, op));
    }

    fn make_room(&mut self, op: &Op) -> bool {
        match op {
            Op::Read { .. } | Op::Barrier => true,
            Op::Write { blocks, .. } => {
                !self.is_throttled() && self.head.make_room(blocks.range().count().into(), &mut self.segments)
            }
            _ => self.head.make_room(2, &mut self.segments),
        }
    }

    fn carry_out(&mut self, token: u64, op: Op) {
        match op {
            Op::Write { object, blocks, may_use_reserve } => {
                return self.write(token, object, &blocks, may_use_reserve);
            }
            Op::Read { slot, layers, index, range, with_data } => {
                let objects: SmallVec<[_; 2]> =
                    layers.iter().map(|&layer| ObjectId { slot, layer, index }).collect();
                return self.read(token, &objects, range, with_data);
            }
            Op::Barrier => return self.reply_after(self.head.latest_sequence(), token, Ok(Done::Ok)),
            Op::BeginTenure { slot, tenure } => self.renew(slot, Some(tenure)),
            Op::DropSlot { slot, .. } => self.renew(slot, None),
            Op::DropLayer { slot, layer } => self.remove(layer_objects(slot, layer)),
            Op::Boot { epoch } => self.head.boot = epoch,
        }
        self.head.gathering.moves_mark = true;
        self.reply_after(self.head.next_sequence(), token, Ok(Done::Ok));
    }

    fn renew(&mut self, slot: SlotId, tenure: Option<Epoch>) {
        self.remove(slot_objects(slot));
        self.index.set_tenure(slot, tenure);
        self.head.add(&Item::Tenure(slot, tenure));
    }

    fn remove(&mut self, objects: RangeInclusive<ObjectId>) {
        self.unsettled.remove(self.head.next_sequence(), objects.clone());
        self.index.remove(&objects, &mut self.segments);
        self.head.add(&Item::Remove { objects, at: self.head.position() });
    }

    fn write(&mut self, token: u64, object: ObjectId, blocks: &Blocks, may_use_reserve: bool) {
        let (range, mut newer, mut added) = (blocks.range(), SmallVec::<[_; 2]>::new(), 0);
        for (block, version, data) in blocks.iter() {
            let old = self.index.get(object, block).version;
            if version > old {
                added += i64::from(version.has_data()) - i64::from(old.has_data());
                newer.push((block, version, data));
            }
        }
        let reserve = if may_use_reserve { 0 } else { (self.capacity_bytes / 32).max(PAGE) };
        if newer.is_empty() {
            return self.reply_after(self.unsettled.last_change(object, range), token, Ok(Done::Ok));
        } else if added > 0
            && self.used_bytes() + added.cast_unsigned() * PAGE + reserve > self.capacity_bytes
        {
            return self.done.push_back((token, Err(OpError::Full)));
        }
        let mut difference = Digest::EMPTY;
        for (block, version, data) in newer {
            let entry = Entry { version, checksum: data.map_or(0, checksum), page: 0 };
            let entry =
                self.head.add_block(object, block, entry, data.map(|data| blocks.data.slice_ref(data)));
            difference += self.index.set(object, block, entry, &mut self.segments);
        }
        self.spend(range.count());
        self.changed(object, range, difference);
        self.reply_after(self.head.next_sequence(), token, Ok(Done::Ok));
    }

    fn changed(&mut self, object: ObjectId, range: BlockRange, difference: Digest) {
        self.unsettled.write(self.head.next_sequence(), object, range, difference);
        self.head.gathering.moves_mark = true;
    }

    fn read(&mut self, token: u64, objects: &[ObjectId], range: BlockRange, with_data: bool) {
        let sequence =
            objects.iter().map(|&object| self.unsettled.last_change(object, range)).max().unwrap_or(0);
        let winner = |block| {
            let entries = objects.iter().map(|&object| (object, self.index.get(object, block)));
            entries.max_by_key(|(_, entry)| entry.version).unwrap_or_default()
        };
        let (winners, mut pieces) = (range.iter().map(winner).collect::<SmallVec<[_; 1]>>(), SmallVec::new());
        // For each piece that must come from the device: its number, first page and length.
        let mut wanted: SmallVec<[(usize, u32, u32); 1]> = SmallVec::new();
        for (_, entry) in winners.iter().filter(|(_, entry)| with_data && entry.version.has_data()) {
            match (self.head.pending(entry.page), wanted.last_mut()) {
                (Some(bytes), _) => pieces.push(bytes.clone()),
                (None, Some((piece, page, count)))
                    if *piece + 1 == pieces.len() && *page + *count == entry.page =>
                {
                    *count += 1
                }
                (None, _) => {
                    wanted.push((pieces.len(), entry.page, 1));
                    pieces.push(Bytes::new());
                }
            }
        }
        let delivery =
            Delivery { token, sequence, start: range.start, winners, pieces, missing: wanted.len() };
        if wanted.is_empty() {
            return self.deliver(delivery);
        }
        let delivery = self.deliveries.insert(delivery);
        for (piece, page, count) in wanted {
            let (segment, count) = (page / SEGMENT_PAGES, count as usize);
            self.segments.get(segment).readers += 1;
            self.push(Action::read(page.into(), count), Purpose::Read { delivery, piece, segment, count });
        }
    }

    pub(super) fn data_read(&mut self, key: usize, piece: usize, bytes: Bytes) {
        let delivery = &mut self.deliveries[key];
        delivery.pieces[piece] = bytes;
        delivery.missing -= 1;
        if delivery.missing == 0 {
            let delivery = self.deliveries.remove(key);
            self.deliver(delivery);
        }
    }

    fn deliver(&mut self, Delivery { token, mut sequence, start, winners, pieces, .. }: Delivery) {
        let mut data = if let [only] = &pieces[..] { only.clone() } else { pieces.concat().into() };
        let (mut versions, mut at) = (BlocksBuilder::new(start), 0);
        for (block, (object, entry)) in (start..).zip(winners) {
            let bytes = data.get(at..at + BLOCK_BYTES).filter(|_| entry.version.has_data());
            if bytes.is_some_and(|bytes| checksum(bytes) != entry.checksum) {
                data = [&data[..at], &data[at + BLOCK_BYTES..]].concat().into();
                versions.push(self.condemn(object, block, entry), None);
                sequence = self.head.latest_sequence();
            } else {
                at += bytes.map_or(0, <[u8]>::len);
                versions.push(entry.version, None);
            }
        }
        self.reply_after(sequence, token, Ok(Done::Blocks(Blocks { data, ..versions.finish() })));
    }

    /// If there is no room to record the damage, the next read finds it again.
    fn condemn(&mut self, object: ObjectId, block: u16, entry: Entry) -> Version {
        let version = Version { content: Content::Damaged, ..entry.version };
        if self.index.get(object, block) == entry && self.head.make_room(1, &mut self.segments) {
            let entry = self.head.add_block(object, block, Entry { version, ..Entry::default() }, None);
            let difference = self.index.set(object, block, entry, &mut self.segments);
            self.changed(object, BlockRange::new(block, block + 1), difference);
        }
        version
    }

    fn reply_after(&mut self, sequence: u64, token: u64, result: Result<Done, OpError>) {
        self.head.reply_after(sequence, (token, result), &mut self.done);
    }
}
