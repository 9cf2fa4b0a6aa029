//! Writes to a store, and knows what it must have afterwards.

use std::collections::BTreeMap;
use std::io;
use std::time::Instant;

use bytes::Bytes;
use fastrand::Rng;
use paddock_store_api::{BlockStore, Done, Op, OpError};
use paddock_types::{BLOCK_BYTES, BlockRange, Content, Losses, OBJECT_BLOCKS, ObjectId};

use crate::common::{Loop, write};
use crate::{TIMEOUT, object, run};

const DEPTH: usize = 32;

pub(super) struct Guest {
    random: Rng,
    last_sequence: u64,
    /// The sequence of each block's latest answered write, by its object's index.
    answered: BTreeMap<(u16, u16), u64>,
    /// How many steps [`Self::fill`] has taken.
    filled: u16,
}

fn data_of(sequence: u64, block: u16) -> Vec<u8> {
    (sequence << 16 | u64::from(block)).to_le_bytes().repeat(BLOCK_BYTES / 8)
}

impl Guest {
    pub(super) fn new() -> Self {
        Self { random: Rng::with_seed(1), last_sequence: 0, answered: BTreeMap::new(), filled: 0 }
    }

    /// Returns once this many writes to the first few objects are answered. Further ones are in flight then.
    pub(super) fn write_at_random(&mut self, node: &mut Loop, objects: u16, count: usize) -> io::Result<()> {
        let (mut in_flight, mut answers) = (BTreeMap::new(), 0);
        while answers < count {
            while in_flight.len() < DEPTH {
                let length = self.random.choice([1, 1, 1, 1, 2, 16, 40]).unwrap();
                let (index, start) = (self.random.u16(..objects), self.random.u16(..=OBJECT_BLOCKS - length));
                let range = BlockRange::new(start, start + length);
                in_flight.insert(self.submit(node, index, range), (index, range));
            }
            let began = Instant::now();
            node.try_turn(TIMEOUT, |sequence, result| {
                let (index, range) = in_flight.remove(&sequence).unwrap();
                assert_eq!(result, Ok(Done::Ok));
                self.answered.extend(range.iter().map(|block| ((index, block), sequence)));
                answers += 1;
            })?;
            assert!(began.elapsed() < TIMEOUT, "the loop was not woken");
        }
        Ok(())
    }

    /// Writes one MiB after another until the store is full. Returns how much it has then.
    pub(super) fn fill(&mut self, node: &mut Loop) -> u64 {
        loop {
            let (index, start) = (self.filled / 4, self.filled % 4 * 256);
            let (range, began) = (BlockRange::new(start, start + 256), Instant::now());
            let (sequence, mut result) = (self.submit(node, index, range), None);
            while result.is_none() {
                node.try_turn(TIMEOUT, |_, found| result = Some(found)).unwrap();
                assert!(began.elapsed() < TIMEOUT, "the loop was not woken");
            }
            if result != Some(Ok(Done::Ok)) {
                assert_eq!(result, Some(Err(OpError::Full)));
                return node.store.used_bytes();
            }
            self.answered.extend(range.iter().map(|block| ((index, block), sequence)));
            self.filled += 1;
        }
    }

    /// Each block has its latest answered write or a later one, with that write's data.
    pub(super) fn check(&self, node: &mut Loop) {
        assert_eq!(node.store.lost(), Losses::None);
        for index in self.answered.last_key_value().into_iter().flat_map(|(&(last, _), _)| 0..=last) {
            let ObjectId { slot, layer, index: at } = object(index);
            let layers = [layer].into_iter().collect();
            let read = Op::Read { slot, layers, index: at, range: BlockRange::OBJECT, with_data: true };
            let [Done::Blocks(blocks)] = &run(node, [read])[..] else { panic!("a read gives blocks") };
            for (block, version, data) in blocks.iter() {
                let (sequence, answered) = (version.stamp.sequence, self.answered.get(&(index, block)));
                assert!(answered.is_none_or(|&answered| sequence >= answered), "an answered write is lost");
                assert!(version.content == Content::Unwritten || data == Some(&data_of(sequence, block)[..]));
            }
        }
        node.store.check_invariants();
    }

    fn submit(&mut self, node: &mut Loop, index: u16, range: BlockRange) -> u64 {
        self.last_sequence += 1;
        let data = Vec::from_iter(range.iter().map(|block| data_of(self.last_sequence, block))).concat();
        node.store
            .submit(self.last_sequence, write(object(index), range, self.last_sequence, Bytes::from(data)));
        self.last_sequence
    }
}
