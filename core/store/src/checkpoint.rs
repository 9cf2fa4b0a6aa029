//! Moves one round from the journal to its lasting places, a little at a time, beside the next round.

use std::ops::Range;

use bytes::Bytes;
use paddock_store_api::Action;
use serde::{Deserialize, Serialize};

use crate::commit::Seal;
use crate::contents::{Contents, Pending};
use crate::frame::Kind;
use crate::layout::{CHECKPOINT_SEALS, EXTENT_PAGES, PAGE, PAGE_BYTES, Place, ROOT_PAGES, ROOTS};
use crate::manifest::Log;
use crate::pages;
use crate::shadow::Reach;
use crate::space::Space;
use crate::superblock::Label;

/// How many requests it has in flight when writes are about to wait for it.
const MOST_DEPTH: u64 = 96;
/// A long write takes the device as long as one more request for each so many pages.
const PAGES_PER_DEPTH: u64 = 8;
const LONGEST_WRITE_PAGES: usize = 64;

#[derive(Debug)]
pub(crate) struct Checkpoint {
    pub(crate) seal: Seal,
    seal_frames: [Bytes; 2],
    root_frame: Bytes,
    /// The first is under way.
    steps: &'static [Step],
    /// The depth of what is in flight.
    in_flight: u64,
    /// How many pages it had to write at its start.
    pages: u64,
    next_data_page: u64,
    next_table_page: u64,
    /// Reusable once the checkpoint is over.
    pub(crate) freed: Vec<Place>,
}

/// Where recovery starts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Root {
    /// The first round to replay.
    pub(crate) round: u64,
    /// The last commit before that round.
    pub(crate) sequence: u64,
    pub(crate) log: Log,
    pub(crate) shadows: Vec<Reach>,
}

impl Root {
    pub(crate) fn encode(&self, label: &Label) -> Bytes {
        label.key(Kind::Root).encode(self)
    }

    pub(crate) fn decode(label: &Label, frame: &[u8]) -> Option<Self> {
        label.key(Kind::Root).decode(frame)
    }
}

#[derive(Clone, Copy, Debug)]
enum Step {
    /// From here on the round's last commit has left traces, so recovery must not take it for torn.
    Seal(usize),
    Pages,
    /// The two copies go one after the other, so that one is always whole.
    Root(usize),
    Sync,
}

const STEPS: &[Step] = &[
    Step::Seal(0),
    Step::Seal(1),
    Step::Sync,
    Step::Pages,
    Step::Sync,
    Step::Root(0),
    Step::Sync,
    Step::Root(1),
    Step::Sync,
];

/// What an operation of a checkpoint saves.
#[derive(Clone, Debug)]
pub(crate) enum Saving {
    Data(Range<u64>),
    Holes(Range<u64>),
    Tables(Range<u64>),
    Progress,
}

impl Saving {
    fn depth(&self) -> u64 {
        match self {
            Self::Data(pages) | Self::Tables(pages) => 1 + (pages.end - pages.start) / PAGES_PER_DEPTH,
            // A file system holds up all writes to the file while it punches one.
            Self::Holes(_) => MOST_DEPTH,
            Self::Progress => 1,
        }
    }
}

impl Checkpoint {
    pub(crate) fn begin(label: &Label, seal: Seal, contents: &mut Contents, space: &mut Space) -> Self {
        let (log, freed) = contents.freeze(space);
        let shadows = contents.shadows.reaches();
        let root_frame = Root { round: seal.round + 1, sequence: seal.sequence, log, shadows }.encode(label);
        assert!(root_frame.len() <= ROOT_PAGES * PAGE_BYTES, "the catalogue outgrew the root");
        let seal_frames = CHECKPOINT_SEALS.map(|page| label.key(Kind::Seal).and(page).encode(&seal));
        Self {
            seal,
            seal_frames,
            root_frame,
            steps: STEPS,
            in_flight: 0,
            pages: contents.frozen_pages(),
            next_data_page: 0,
            next_table_page: 0,
            freed,
        }
    }

    /// How much of the most that may pile up it keeps from the next round. Room opens with every page
    /// and every step, so under overload each write waits a little, and none for all the rest.
    pub(crate) fn withheld(&self, most: u64, contents: &Contents) -> u64 {
        let for_pages = most * 3 / 4 * contents.frozen_pages() / self.pages.max(1);
        for_pages + most / 8 * self.steps.len() as u64 / STEPS.len() as u64
    }

    /// The commits and reads that guests wait for stand in the device's queue behind its requests.
    /// So it hurries only as the next round's backlog nears the room that is open to it.
    pub(crate) fn depth(least: u64, backlog: u64, room: u64) -> u64 {
        MOST_DEPTH.min(least + MOST_DEPTH * backlog / room)
    }

    pub(crate) fn next(&mut self, contents: &Contents, depth: u64) -> Option<(Action, Saving)> {
        let next = loop {
            let action = match *self.steps.first()? {
                Step::Pages if self.in_flight >= depth => return None,
                Step::Pages => match self.next_data(contents).or_else(|| self.next_tables(contents)) {
                    Some(next) => break next,
                    None => None,
                },
                _ if self.in_flight > 0 => return None,
                Step::Seal(copy) => {
                    Some(pages::write(CHECKPOINT_SEALS[copy], self.seal_frames[copy].clone()))
                }
                Step::Root(copy) => Some(pages::write(ROOTS[copy], self.root_frame.clone())),
                Step::Sync => Some(Action::Sync),
            };
            match action {
                Some(action) => break (action, Saving::Progress),
                None if self.in_flight > 0 => return None,
                None => self.steps = &self.steps[1..],
            }
        };
        self.in_flight += next.1.depth();
        Some(next)
    }

    /// Says whether the checkpoint is over.
    pub(crate) fn finished(&mut self, saving: Saving, contents: &mut Contents) -> bool {
        self.in_flight -= saving.depth();
        match saving {
            Saving::Data(pages) | Saving::Holes(pages) => {
                pages.for_each(|page| drop(contents.frozen.remove(&page)))
            }
            Saving::Tables(pages) => pages.for_each(|page| contents.tables.written(page)),
            Saving::Progress => self.steps = &self.steps[1..],
        }
        self.steps.is_empty()
    }

    fn next_data(&mut self, contents: &Contents) -> Option<(Action, Saving)> {
        let (start, run) = adjacent(contents.frozen.range(self.next_data_page..))?;
        let mut run = run.peekable();
        if let Some(Pending::Hole) = run.peek() {
            let holes = (0..EXTENT_PAGES).zip(run).take_while(|(_, page)| matches!(page, Pending::Hole));
            let count = holes.count() as u64;
            self.next_data_page = start + count;
            return Some((pages::discard(start..start + count), Saving::Holes(start..start + count)));
        }
        let data =
            run.map_while(|page| if let Pending::Data(bytes) = page { Some(bytes.clone()) } else { None });
        let (action, count) = write(start, data);
        self.next_data_page = start + count;
        Some((action, Saving::Data(start..start + count)))
    }

    fn next_tables(&mut self, contents: &Contents) -> Option<(Action, Saving)> {
        let (start, run) = adjacent(contents.tables.frozen.range(self.next_table_page..))?;
        let (action, count) = write(start, run.map(|page| page.encode()));
        self.next_table_page = start + count;
        Some((action, Saving::Tables(start..start + count)))
    }
}

/// The number of the first page, and the pages that follow from there without a gap.
fn adjacent<'a, T: 'a>(
    pages: impl Iterator<Item = (&'a u64, &'a T)>,
) -> Option<(u64, impl Iterator<Item = &'a T>)> {
    let mut pages = pages.peekable();
    let start = *pages.peek()?.0;
    Some((
        start,
        pages.zip(start..).map_while(|((&number, page), expected)| (number == expected).then_some(page)),
    ))
}

fn write(start: u64, pages: impl Iterator<Item = Bytes>) -> (Action, u64) {
    let parts: smallvec::SmallVec<_> = pages.take(LONGEST_WRITE_PAGES).collect();
    let count = parts.len() as u64;
    (Action::Write { offset: start * PAGE, parts }, count)
}
