//! Hands out device operations, and takes their outcomes.

use super::LogStore;
use super::segments::{Item, SUMMARY_PAGES};
use crate::{Action, Io, IoId, Outcome};

#[derive(Debug)]
pub(super) enum Purpose {
    Read { delivery: usize, piece: usize, segment: u32, count: usize },
    Commit,
    Summary,
    Piece { start: u32, items: Vec<Item> },
}

impl LogStore {
    pub fn poll_io(&mut self) -> Option<Io> {
        while self.urgent.is_empty() {
            if self.stirred {
                self.retry_waiting();
                self.relocate();
            }
            let writes = self.head.start(&mut self.segments);
            if writes.is_empty() {
                break;
            }
            writes.into_iter().for_each(|write| self.push(write, Purpose::Commit));
            self.stirred = true;
        }
        self.urgent.pop_front()
    }

    pub fn poll_background_io(&mut self) -> Option<Io> {
        let (action, purpose) = self.next_of_cleaner()?;
        Some(Io { id: IoId(self.purposes.insert(purpose)), action })
    }

    pub fn complete(&mut self, id: IoId, outcome: Outcome) {
        match self.purposes.remove(id.0) {
            Purpose::Read { delivery, piece, segment, count } => {
                self.segments.get(segment).readers -= 1;
                return self.data_read(delivery, piece, outcome.into_pages(count));
            }
            Purpose::Commit => match self.head.finished(&mut self.segments, &mut self.done) {
                Some(sync) => return self.push(sync, Purpose::Commit),
                None => self.unsettled.settle(self.head.durable),
            },
            Purpose::Summary => self.summary_read(&outcome.into_pages(SUMMARY_PAGES as usize)),
            Purpose::Piece { start, items } => self.piece_read(start, items, &outcome.into_pages(64)),
        }
        self.stirred = true;
    }

    pub(super) fn push(&mut self, action: Action, purpose: Purpose) {
        self.urgent.push_back(Io { id: IoId(self.purposes.insert(purpose)), action });
    }
}
