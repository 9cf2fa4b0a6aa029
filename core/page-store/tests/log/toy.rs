//! The smallest user of a log: a few blocks, each written to a free page, and a hash of all records so far.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use fastrand::Rng;
use paddock_page_store::format::Page;
use paddock_page_store::log::{Position, Replay};
use paddock_store_api::{OpenError, PAGE_BYTES};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct State {
    /// Depends on every byte of every put, and on their order.
    history: u64,
    /// The page and the value of each block.
    pub(crate) blocks: BTreeMap<u8, (Page, u64)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Record {
    Put { blocks: Vec<(u8, Page, u64)>, filler: Bytes },
    Image(State),
}

#[derive(Debug, Default)]
pub(crate) struct Toy {
    pub(crate) state: State,
    pub(crate) last_image: Position,
    /// Pages that a record has freed, and that no checkpoint has covered since.
    pub(crate) freed: Vec<(Position, Page)>,
}

pub(crate) fn data_of(value: u64) -> Bytes {
    let mut page = vec![0; PAGE_BYTES];
    Rng::with_seed(value).fill(&mut page);
    page.into()
}

impl Record {
    pub(crate) fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).unwrap()
    }
}

impl Toy {
    pub(crate) fn pages(&self) -> BTreeSet<Page> {
        let freed = self.freed.iter().map(|&(_, page)| page);
        self.state.blocks.values().map(|&(page, _)| page).chain(freed).collect()
    }
}

impl Replay for Toy {
    type Tag = u64;

    fn apply(&mut self, at: Position, record: &[u8], is_uncovered: bool) -> Result<(), OpenError> {
        match postcard::from_bytes(record).unwrap() {
            Record::Image(state) => (self.state, self.last_image) = (state, at),
            Record::Put { blocks, .. } => {
                self.state.history = xxh3_64_with_seed(record, self.state.history);
                for (block, page, value) in blocks {
                    let old = self.state.blocks.insert(block, (page, value));
                    self.freed.extend(old.filter(|_| is_uncovered).map(|(page, _)| (at, page)));
                }
            }
        }
        Ok(())
    }

    fn data(&self, record: &[u8]) -> Result<Vec<(Page, u64)>, OpenError> {
        let Ok(Record::Put { blocks, .. }) = postcard::from_bytes(record) else {
            panic!("no commit had this")
        };
        Ok(blocks.into_iter().map(|(_, page, value)| (page, value)).collect())
    }

    fn matches(&self, &value: &u64, page: &[u8]) -> bool {
        page == data_of(value)
    }
}
