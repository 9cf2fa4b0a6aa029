//! A checkpoint moves one segment of the write-ahead log into the extents, the tables and the manifest. It
//! runs a little at a time, while the next segment fills.

use std::ops::Range;

use bytes::Bytes;
use paddock_store_api::Action;
use serde::{Deserialize, Serialize};

use crate::commit::CommitMarker;
use crate::contents::{Contents, Pending};
use crate::keys::Kind;
use crate::layout::{
    CHECKPOINT_MARKERS, CHECKPOINT_RECORD_PAGES, CHECKPOINT_RECORDS, EXTENT_PAGES, PAGE, PAGE_BYTES, Place,
};
use crate::manifest::ManifestLocation;
use crate::pages;
use crate::shadow::ShadowProgress;
use crate::space::Space;
use crate::stray::Kept;
use crate::superblock::Superblock;

/// The number of requests that a checkpoint keeps in flight when writes are about to wait for it.
const MAX_DEPTH: u64 = 96;
/// A long write counts as one more request for each this many pages.
const PAGES_PER_DEPTH: u64 = 8;
const MAX_WRITE_PAGES: usize = 64;

#[derive(Debug)]
pub(crate) struct Checkpoint {
    pub(crate) marker: CommitMarker,
    marker_frames: [Bytes; 2],
    record_frame: Bytes,
    /// The steps that remain. The first is under way.
    steps: &'static [Step],
    /// The depth of what is in flight.
    in_flight: u64,
    /// How many pages the checkpoint had to write when it began.
    pages: u64,
    next_data_page: u64,
    next_table_page: u64,
    /// Reusable once the checkpoint is over.
    pub(crate) freed: Vec<Place>,
    /// It is part of the rewrite that a scrub has asked for.
    pub(crate) is_for_scrub: bool,
}

/// Where recovery starts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CheckpointRecord {
    /// The first segment to replay.
    pub(crate) segment: u64,
    /// The last commit before that segment.
    pub(crate) sequence: u64,
    pub(crate) location: ManifestLocation,
    pub(crate) shadows: Vec<ShadowProgress>,
    pub(crate) kept: Option<Kept>,
}

impl CheckpointRecord {
    pub(crate) fn encode(&self, superblock: &Superblock) -> Bytes {
        superblock.key(Kind::CheckpointRecord).encode(self)
    }

    pub(crate) fn decode(superblock: &Superblock, frame: &[u8]) -> Option<Self> {
        superblock.key(Kind::CheckpointRecord).decode(frame)
    }
}

#[derive(Clone, Copy, Debug)]
enum Step {
    /// The next step overwrites data in place. Recovery would find the segment's last commit changed, and
    /// without these markers would mistake it for a torn write.
    CommitMarker(usize),
    Pages,
    /// The two copies are written one after the other, so that a loss of power cannot tear both.
    CheckpointRecord(usize),
    Sync,
}

const STEPS: &[Step] = &[
    Step::CommitMarker(0),
    Step::CommitMarker(1),
    Step::Sync,
    Step::Pages,
    Step::Sync,
    Step::CheckpointRecord(0),
    Step::Sync,
    Step::CheckpointRecord(1),
    Step::Sync,
];

/// What one device operation of a checkpoint writes.
#[derive(Clone, Debug)]
pub(crate) enum CheckpointIo {
    Data(Range<u64>),
    Holes(Range<u64>),
    Tables(Range<u64>),
    Progress,
}

impl CheckpointIo {
    fn depth(&self) -> u64 {
        match self {
            Self::Data(pages) | Self::Tables(pages) => 1 + (pages.end - pages.start) / PAGES_PER_DEPTH,
            // A file system blocks all writes to the file while it punches a hole, so holes are punched
            // alone.
            Self::Holes(_) => MAX_DEPTH,
            Self::Progress => 1,
        }
    }
}

impl Checkpoint {
    pub(crate) fn begin(
        superblock: &Superblock,
        marker: CommitMarker,
        contents: &mut Contents,
        space: &mut Space,
    ) -> Self {
        let (location, freed) = contents.freeze(space);
        let (shadows, kept) = (contents.shadows.all_progress(), contents.strays.kept());
        let record_frame = CheckpointRecord {
            segment: marker.segment + 1,
            sequence: marker.sequence,
            location,
            shadows,
            kept,
        }
        .encode(superblock);
        assert!(
            record_frame.len() <= CHECKPOINT_RECORD_PAGES * PAGE_BYTES,
            "the manifest outgrew the checkpoint record"
        );
        let marker_frames =
            CHECKPOINT_MARKERS.map(|page| superblock.key(Kind::CommitMarker).and(page).encode(&marker));
        Self {
            marker,
            marker_frames,
            record_frame,
            steps: STEPS,
            in_flight: 0,
            pages: contents.frozen_pages(),
            next_data_page: 0,
            next_table_page: 0,
            freed,
            is_for_scrub: false,
        }
    }

    /// How much of the maximum backlog the next segment may not use yet. The amount shrinks with every page
    /// and every step of the checkpoint. So under overload each write waits a little, and none waits for the
    /// whole checkpoint.
    pub(crate) fn withheld(&self, max: u64, contents: &Contents) -> u64 {
        let for_pages = max * 3 / 4 * contents.frozen_pages() / self.pages.max(1);
        for_pages + max / 8 * self.steps.len() as u64 / STEPS.len() as u64
    }

    /// How many requests to keep in flight. Guests' commits and reads queue behind them at the device, so the
    /// depth rises only as the next segment's backlog approaches what it is allowed.
    pub(crate) fn depth(min: u64, backlog: u64, allowed: u64) -> u64 {
        MAX_DEPTH.min(min + MAX_DEPTH * backlog / allowed)
    }

    pub(crate) fn next(&mut self, contents: &Contents, depth: u64) -> Option<(Action, CheckpointIo)> {
        let next = loop {
            let action = match *self.steps.first()? {
                Step::Pages if self.in_flight >= depth => return None,
                Step::Pages => match self.next_data(contents).or_else(|| self.next_tables(contents)) {
                    Some(next) => break next,
                    None => None,
                },
                _ if self.in_flight > 0 => return None,
                Step::CommitMarker(copy) => {
                    Some(pages::write(CHECKPOINT_MARKERS[copy], self.marker_frames[copy].clone()))
                }
                Step::CheckpointRecord(copy) => {
                    Some(pages::write(CHECKPOINT_RECORDS[copy], self.record_frame.clone()))
                }
                Step::Sync => Some(Action::Sync),
            };
            match action {
                Some(action) => break (action, CheckpointIo::Progress),
                None if self.in_flight > 0 => return None,
                None => self.steps = &self.steps[1..],
            }
        };
        self.in_flight += next.1.depth();
        Some(next)
    }

    /// Says whether the checkpoint is over.
    pub(crate) fn finished(&mut self, written: CheckpointIo, contents: &mut Contents) -> bool {
        self.in_flight -= written.depth();
        match written {
            CheckpointIo::Data(pages) | CheckpointIo::Holes(pages) => {
                for page in pages {
                    contents.frozen.remove(&page);
                }
            }
            CheckpointIo::Tables(pages) => {
                for page in pages {
                    contents.tables.written(page);
                }
            }
            CheckpointIo::Progress => self.steps = &self.steps[1..],
        }
        self.steps.is_empty()
    }

    fn next_data(&mut self, contents: &Contents) -> Option<(Action, CheckpointIo)> {
        let (start, run) = adjacent(contents.frozen.range(self.next_data_page..))?;
        let mut run = run.peekable();
        if let Some(Pending::Hole) = run.peek() {
            let holes = (0..EXTENT_PAGES).zip(run).take_while(|(_, page)| matches!(page, Pending::Hole));
            let count = holes.count() as u64;
            self.next_data_page = start + count;
            return Some((pages::discard(start..start + count), CheckpointIo::Holes(start..start + count)));
        }
        let data =
            run.map_while(|page| if let Pending::Data(bytes) = page { Some(bytes.clone()) } else { None });
        let (action, count) = write(start, data);
        self.next_data_page = start + count;
        Some((action, CheckpointIo::Data(start..start + count)))
    }

    fn next_tables(&mut self, contents: &Contents) -> Option<(Action, CheckpointIo)> {
        let (start, run) = adjacent(contents.tables.frozen.range(self.next_table_page..))?;
        let (action, count) = write(start, run.map(|page| page.encode()));
        self.next_table_page = start + count;
        Some((action, CheckpointIo::Tables(start..start + count)))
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
    let parts: smallvec::SmallVec<_> = pages.take(MAX_WRITE_PAGES).collect();
    let count = parts.len() as u64;
    (Action::Write { offset: start * PAGE, parts, is_durable: false }, count)
}
