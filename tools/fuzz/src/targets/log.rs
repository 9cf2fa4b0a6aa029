//! The page store's log, on a drive whose superblocks, roots, journal and ring say anything under valid checksums.
//!
//! Damage never gets past a checksum, so only such forgeries reach the decoders. Recovery must not panic. A log that it
//! accepts must start, take another record, and come back with just that one more.

use std::collections::BTreeSet;

use bytes::{BufMut, Bytes};
use paddock_page_store::format::{Key, Keys, Kind, PAGE, Page, ROOTS, SUPERBLOCKS, Superblock};
use paddock_page_store::log::{Log, Position, Replay, Settings};
use paddock_store_api::{Action, Device, Identity, MemoryDevice, OpenError, PAGE_BYTES, SECTOR_BYTES};
use paddock_types::{NodeId, StoreId};
use serde::Serialize;

use crate::Reached;
use crate::input::Input;

pub const MILESTONES: &[&str] = &[
    "a chunk with pages of its own is read",
    "a chain of chunks is read",
    "a commit is replayed",
    "lost commits are reported",
    "a forgery is refused",
];

const FORMAT: u32 = 6;
const DEVICE_PAGES: u64 = 4096;

/// The two places of a page of the journal, and its checksum.
type Link = ([Page; 2], u64);

struct Forger<'a> {
    input: Input<'a>,
    device: MemoryDevice,
    superblock: Superblock,
    next_page: Page,
}

/// Takes any record.
#[derive(Debug)]
pub(super) struct Records {
    /// Each with whether it came from the ring.
    pub(super) records: Vec<(Vec<u8>, bool)>,
    /// One record in eight claims data that no page has.
    claims_data: bool,
}

impl Records {
    pub(super) fn without_data() -> Self {
        Self { records: Vec::new(), claims_data: false }
    }
}

impl Replay for Records {
    type Tag = ();

    fn apply(&mut self, _: Position, record: &[u8], is_from_ring: bool) -> Result<(), OpenError> {
        self.records.push((record.into(), is_from_ring));
        Ok(())
    }

    fn data(&self, record: &[u8]) -> Result<Vec<(Page, ())>, OpenError> {
        Ok(record
            .first()
            .filter(|&byte| self.claims_data && byte % 8 == 7)
            .map(|&byte| (byte.into(), ()))
            .into_iter()
            .collect())
    }

    fn matches(&self, (): &(), _: &[u8]) -> bool {
        false
    }
}

pub fn run(bytes: &[u8]) -> Reached {
    let (mut device, mut reached) = (Forger::forge(Input(bytes)), Reached::new());
    let (mut log, before) = match recover(&mut device) {
        Ok(recovered) => recovered,
        Err(OpenError::Inconsistent) => return ["a forgery is refused"].into(),
        Err(_) => return reached,
    };
    let has_long_record =
        before.records.iter().any(|(record, is_from_ring)| record.len() > PAGE_BYTES && !is_from_ring);
    let milestones = [
        has_long_record,
        !has_long_record && log.journal_page_count() > 2,
        before.records.iter().any(|&(_, is_from_ring)| is_from_ring),
        log.has_lost_commits(),
    ];
    reached.extend(
        MILESTONES.iter().zip(milestones).filter(|&(_, is_reached)| is_reached).map(|(name, _)| *name),
    );

    let taken: BTreeSet<_> = log.journal_pages().collect();
    let mut free = (0..DEVICE_PAGES).rev().filter(|page| !taken.contains(page));
    let allocate = &mut || [(); 2].map(|()| free.next().expect("the device has room"));
    log.start(&mut device, 0, 0, allocate).expect("the device is sound");
    log.append(&[0]);
    log.begin_checkpoint(0, allocate);
    while let Some((job, action)) = log.poll_io().or_else(|| log.poll_background_io()) {
        device.perform(&action).expect("the device is sound");
        log.complete(job);
    }
    log.check_invariants();
    match recover(&mut device) {
        Ok((_, after)) => {
            let expected = before.records.into_iter().map(|(record, _)| record).chain([vec![0]]);
            assert!(
                expected.eq(after.records.into_iter().map(|(record, _)| record)),
                "the records have changed"
            );
        }
        // Some count has passed the limit that no real store reaches.
        Err(OpenError::Inconsistent) => {}
        Err(error) => panic!("a log that has started does not open again: {error}"),
    }
    reached
}

fn recover(device: &mut MemoryDevice) -> Result<(Log, Records), OpenError> {
    let (superblock, mut records) =
        (Superblock::find(device, None)?, Records { claims_data: true, ..Records::without_data() });
    Ok((Log::recover(device, &superblock, Settings::default(), &mut records)?, records))
}

impl Forger<'_> {
    fn forge(mut input: Input<'_>) -> MemoryDevice {
        let (identity, ring_pages) =
            (Identity { cluster: 1, drive: NodeId(1).drive(1) }, input.below(12) as u64 + 1);
        let superblock = Superblock::new(identity, StoreId(1), Keys::PREDICTABLE, ring_pages, None);
        let device = MemoryDevice::fixed(0, DEVICE_PAGES * PAGE);
        let mut this = Forger { input, device, superblock, next_page: superblock.first_free_page() };
        let claimed = (identity, superblock.store, superblock.keys, this.input.mostly(ring_pages));
        let page = Key::SUPERBLOCK.encode(&(this.input.mostly(FORMAT), claimed));
        this.write(SUPERBLOCKS[0], &page);

        let first: u64 = this.input.mostly(0);
        let (mut end, mut earlier) = (first, Vec::new());
        for _ in 0..this.input.below(4) {
            let count = this.input.below(3) + 1;
            let listed = earlier.len().min(1 + this.input.below(2));
            let link = this.chunk(&earlier[..listed], end, count);
            end = end.wrapping_add(count as u64);
            earlier.insert(0, (this.input.mostly(end), link));
        }
        let last = earlier.first().map(|&(_, link)| link);
        let [number, commit, ring_start]: [u64; 3] = [(); 3].map(|()| this.input.mostly(5));
        let journal = (this.input.mostly(first), this.input.mostly(end), last);
        let root = superblock.key(Kind::Root).encode(&(number, 0_u64, commit, ring_start, journal));
        this.write(ROOTS[0], &root);
        for nth in 0..ring_pages.min(this.input.below(5) as u64) {
            this.frame(ring_start.wrapping_add(nth), commit.wrapping_add(nth));
        }
        this.device
    }

    fn records(&mut self, count: usize, max_bytes: usize) -> Vec<u8> {
        let mut packed = Vec::new();
        for _ in 0..count {
            let length = if self.input.one_in(4) { self.input.below(max_bytes) } else { 3 };
            let record = vec![self.input.byte(); length];
            packed.extend(self.encode(&Bytes::from(record)));
        }
        packed
    }

    fn chunk(&mut self, earlier: &[(Position, Link)], start: Position, count: usize) -> Link {
        let (mut inline, mut lengths) = (self.records(count, 3 * PAGE_BYTES), Vec::new());
        while inline.len() > PAGE_BYTES / 2 || lengths.len() < 2 && self.input.one_in(16) {
            lengths.push(self.input.mostly(inline.len() as u64));
            let links = inline.chunks(PAGE_BYTES).map(|page| self.place(page));
            let mut encoded = Vec::new();
            for (copies, checksum) in links {
                copies.into_iter().for_each(|copy| encoded.put_uint_le(copy, 6));
                encoded.put_u64_le(checksum);
            }
            inline = encoded;
        }
        let header = (earlier, self.input.mostly(start), lengths, Bytes::from(inline));
        let header = self.encode(&header);
        self.place(&header)
    }

    fn place(&mut self, bytes: &[u8]) -> Link {
        let (mut page, first) = (bytes.to_vec(), self.next_page);
        page.resize(PAGE_BYTES, 0);
        self.write(first, &page);
        self.write(first + 1, &page);
        self.next_page += 2;
        let copies = if self.input.one_in(16) { [self.input.integer(), first] } else { [first, first + 1] };
        (copies, self.superblock.key(Kind::Journal).checksum(&page))
    }

    /// A frame of one page, which follows this commit.
    fn frame(&mut self, count: u64, previous: u64) {
        let repeated: Vec<Bytes> = (0..self.input.below(3)).map(|_| self.records(1, 200).into()).collect();
        let parity = Bytes::from(vec![1; self.input.choose(&[0, 7, SECTOR_BYTES, 2 * SECTOR_BYTES])]);
        let commit = (self.input.mostly(previous.wrapping_add(1)), Bytes::from(self.records(2, 200)), parity);
        let frame = (self.input.mostly(previous), repeated, Some(commit).filter(|_| !self.input.one_in(4)));
        let mut checked = count.to_le_bytes().to_vec();
        checked.put_u32_le(self.input.mostly(0));
        checked.put_u32_le(self.input.mostly(1));
        checked.extend(self.encode(&frame));
        checked.resize(PAGE_BYTES - SECTOR_BYTES - 8, 0);
        let checksum = self.superblock.key(Kind::Ring).and(0).checksum(&checked);
        let page = [&checksum.to_le_bytes()[..], &checked, &[0; SECTOR_BYTES]].concat();
        self.write(self.superblock.ring().start + count % self.superblock.ring_pages, &page);
    }

    /// Now and then, one byte of the encoding is another.
    fn encode(&mut self, value: &impl Serialize) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(value).expect("it fits memory");
        if self.input.one_in(16) {
            let at = self.input.below(bytes.len().min(64));
            bytes[at] = self.input.byte();
        }
        bytes
    }

    fn write(&mut self, page: Page, bytes: &[u8]) {
        let write = Action::durable_write(page * PAGE, Bytes::copy_from_slice(bytes));
        self.device.perform(&write).expect("the device is sound");
    }
}
