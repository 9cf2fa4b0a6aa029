//! Orders the reads of data, so that one gateway's flood of them does not fill the drive's queue for all
//! others.

use std::collections::{BTreeMap, VecDeque};

use paddock_store_api::Requester;

/// A drive takes about as long for a smaller read as for one of this many pages.
const MIN_COST_PAGES: u64 = 4;

#[derive(Debug)]
pub(super) struct ReadQueue<Io> {
    /// Reads that the driver may take.
    ready: VecDeque<Io>,
    shares: BTreeMap<Requester, Share<Io>>,
}

#[derive(Debug)]
struct Share<Io> {
    /// The cost of the reads that are ready or at the drive.
    started_pages: u64,
    /// Each with its cost.
    waiting: VecDeque<(Io, u64)>,
}

impl<Io> ReadQueue<Io> {
    pub(super) fn new() -> Self {
        Self { ready: VecDeque::new(), shares: BTreeMap::new() }
    }

    pub(super) fn push(&mut self, reader: Requester, io: Io, pages: usize, max_pages: u64) {
        let share =
            self.shares.entry(reader).or_insert_with(|| Share { started_pages: 0, waiting: VecDeque::new() });
        if share.started_pages < max_pages {
            share.started_pages += cost(pages);
            self.ready.push_back(io);
        } else {
            share.waiting.push_back((io, cost(pages)));
        }
    }

    pub(super) fn pop(&mut self) -> Option<Io> {
        self.ready.pop_front()
    }

    pub(super) fn finish(&mut self, reader: Requester, pages: usize, max_pages: u64) {
        let share = self.shares.get_mut(&reader).expect("a read that has started has a share");
        share.started_pages -= cost(pages);
        while share.started_pages < max_pages
            && let Some((io, cost)) = share.waiting.pop_front()
        {
            share.started_pages += cost;
            self.ready.push_back(io);
        }
        if share.started_pages == 0 {
            self.shares.remove(&reader);
        }
    }
}

fn cost(pages: usize) -> u64 {
    MIN_COST_PAGES.max(pages as u64)
}
