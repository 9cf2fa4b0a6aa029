//! Gives resyncs what the guests leave of a drive, its sources and the links between them.
//!
//! No rate suits every machine and load, so the pacer has none. It limits the pages that are under way, from their query
//! until they are stored. Those wait in the same queues as guests' requests, and a guest loses only the time that the
//! pages ahead of it take. So the window grows for as long as few of its pages stand in a queue, as TCP Vegas does. The
//! time that a page stands there is how much longer it takes than the fastest of its kind.
//!
//! All priorities share the one window, and the scheduler offers it to the highest first.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_store_api::BlockStore;
use paddock_types::{BLOCK_BYTES, DriveId, Time};
use paddock_wire::Query;

use super::goal::Priority;
use crate::context::Context;

/// Timers are no finer than this, so a cap allows bursts that are worth this much time.
const BURST: Duration = Duration::from_millis(2);
/// About how many answers the pacer remembers.
const MEMORY: u32 = 8;

#[derive(Debug, Default)]
pub(super) struct Pacer {
    /// How many pages may be under way besides the first.
    further_pages: u32,
    /// For each source and the local store, and each power of two of sizes, the latency when nothing is queued.
    fastest: BTreeMap<(DriveId, u32), Duration>,
    /// What the latest answers have taken together, and how much of that they stood in queues.
    took: Duration,
    queued: Duration,
    /// The operator's cap when a move was last charged, and when it allows the next query. A query is charged in advance,
    /// which under a mistyped cap can block moves for hours. So the charge ends with its cap.
    capped: Option<(u64, Time)>,
}

impl Pacer {
    /// When the query may be sent, while so many pages are under way.
    pub(super) fn ready_at(
        &self,
        cx: &Context<impl BlockStore>,
        priority: Priority,
        query: &Query,
        under_way: usize,
    ) -> Time {
        let is_shut = priority.is_paced() && takes_a_page(query) && under_way > self.further_pages as usize;
        if is_shut || (priority.obeys_operator() && cx.view.settings().recovery.paused) {
            return Time::NEVER;
        }
        match self.capped {
            Some((cap, free_at)) if priority.obeys_operator() && Some(cap) == cx.cap() => free_at,
            _ => Time::ZERO,
        }
    }

    pub(super) fn charge(&mut self, cx: &Context<impl BlockStore>, priority: Priority, query: &Query) {
        let Some(cap) = cx.cap().filter(|_| priority.obeys_operator()) else { return };
        let earliest = Time::ZERO + (cx.now - (Time::ZERO + BURST));
        let from = self.capped.filter(|&(it, _)| it == cap).map_or(earliest, |(_, at)| at.max(earliest));
        self.capped = Some((cap, from + Duration::from_micros(cost(query) as u64 * 1_000_000 / cap)));
    }

    /// Takes the time for which a source or the local store has had a page of this size. The window aims at so many
    /// `queued_pages`.
    pub(super) fn observe(&mut self, by: DriveId, bytes: usize, took: Duration, queued_pages: u32) {
        let fastest = self.fastest.entry((by, bytes.max(1).ilog2())).or_insert(took);
        *fastest = took.min(*fastest);
        self.took = self.took - self.took / MEMORY + took;
        self.queued = self.queued - self.queued / MEMORY + (took - *fastest);
        let pages = self.further_pages + 1;
        if self.queued * (pages + 1) <= self.took * queued_pages {
            self.further_pages = pages.min(MAX_FURTHER_PAGES);
        } else if self.queued * pages > self.took * queued_pages {
            self.further_pages = self.further_pages.saturating_sub(1);
        }
    }
}

/// A window that holds nothing back must not grow without end. The tasks have fewer steps under way than this.
const MAX_FURTHER_PAGES: u32 = 255;

/// The other queries are cheap, and a walk makes few of them for each page.
pub(super) fn takes_a_page(query: &Query) -> bool {
    cost(query) >= BLOCK_BYTES
}

/// The work that a query makes for both sides, as if it were so many bytes of data.
pub(super) fn cost(query: &Query) -> usize {
    match query {
        Query::Blocks { range, with_data: true, .. } | Query::Beneath { range, .. } => range.bytes(),
        Query::Offer { blocks, .. } => blocks.data.len(),
        Query::Runs { .. } => 2 * BLOCK_BYTES,
        Query::Summary { .. } | Query::Blocks { .. } => BLOCK_BYTES / 4,
    }
}

#[cfg(test)]
mod tests {
    use paddock_types::NodeId;

    use super::*;

    #[test]
    fn the_window_fills_a_path_of_any_length_and_keeps_its_queue_short() {
        let page = Duration::from_micros(100);
        for path_pages in [1, 4, 20, 200] {
            let (mut pacer, mut windows) = (Pacer::default(), Vec::new());
            for _ in 0..2000 {
                let pages = pacer.further_pages + 1;
                pacer.observe(NodeId(1).drive(1), 1 << 17, page * pages.max(path_pages), 2);
                windows.push(pages);
            }
            let settled = &windows[1000..];
            let used: u32 = settled.iter().map(|&it| it.min(path_pages)).sum();
            assert!(used >= 950 * path_pages, "{used} of a path of {path_pages}");
            assert!(settled.iter().all(|&it| it <= path_pages + 4), "{settled:?}");
        }
    }
}
