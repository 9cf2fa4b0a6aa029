//! Reads a full backup and its diffs side by side, as the one full backup that they add up to.
//!
//! Changes are sorted by offset, so this needs one record of each in memory. It also works out the checksum of every
//! snapshot of the chain. So a diff that was made from other data is noticed, wherever the two differ.

use std::io::Read;
use std::ops::Range;

use paddock_types::BLOCK_BYTES;

use crate::{Changes, Check, Checksum, DiffError, Full, Header, Reader, Record, Settings};

const BLOCK: u64 = BLOCK_BYTES as u64;

pub struct Merge<R> {
    header: Header,
    /// Oldest first.
    layers: Vec<Layer<R>>,
    /// All before this has been handed over.
    at: u64,
    /// A block within which one of the snapshots ends.
    short_block: Box<[u8; BLOCK_BYTES]>,
}

struct Layer<R> {
    reader: Reader<R>,
    /// That of the reader's last change. `None` after its end.
    range: Option<Range<u64>>,
    expected: Option<Checksum>,
    /// What the layer has added to the checksum so far.
    difference: Checksum,
}

impl<R: Read> Merge<R> {
    /// Each backup may come with the checksum that its snapshot must have. The result names no snapshot, and has
    /// the last one's mark.
    pub fn new(chain: Vec<(Reader<R>, Option<Checksum>)>) -> Result<Self, DiffError> {
        let Some(Header::Full(mut full)) = chain.first().map(|(reader, _)| reader.header().clone()) else {
            return Err(DiffError::NoChain);
        };
        for (reader, _) in &chain[1..] {
            match reader.header() {
                Header::Diff(diff) if diff.check == Check::Whole && diff.size >= full.size => {
                    (full.size, full.may_have_lost_data) = (diff.size, diff.may_have_lost_data)
                }
                _ => return Err(DiffError::NoChain),
            }
        }
        let layer = |(reader, expected)| Layer {
            reader,
            range: Some(0..0),
            expected,
            difference: Checksum::default(),
        };
        Ok(Self {
            header: Header::Full(Full { snapshot: None, ..full }),
            layers: chain.into_iter().map(layer).collect(),
            at: 0,
            short_block: Box::new([0; BLOCK_BYTES]),
        })
    }

    /// Replaces the settings of the chain's full backup.
    #[must_use]
    pub fn with_settings(mut self, settings: Settings) -> Self {
        if let Header::Full(full) = &mut self.header {
            full.settings = Some(settings);
        }
        self
    }

    /// The next range that some layer changes, and within which no change begins or ends. A short block stands alone.
    fn next_range(&mut self) -> Result<Option<Range<u64>>, DiffError> {
        for layer in &mut self.layers {
            while layer.range.as_ref().is_some_and(|range| range.end <= self.at) {
                layer.range = layer.reader.next_change()?.map(|change| change.range());
            }
        }
        let ranges = self.layers.iter().filter_map(|layer| layer.range.as_ref());
        let Some(start) = ranges.clone().map(|range| range.start.max(self.at)).min() else { return Ok(None) };
        if self.short_blocks().any(|block| block == start) {
            return Ok(Some(start..self.header.size().min(start.saturating_add(BLOCK))));
        }
        let borders = ranges.flat_map(|range| [range.start, range.end]).chain(self.short_blocks());
        Ok(borders.filter(|&border| border > start).min().map(|end| start..end))
    }

    fn short_blocks(&self) -> impl Iterator<Item = u64> {
        let sizes = self.layers.iter().map(|layer| layer.reader.header().size());
        sizes.filter(|size| !size.is_multiple_of(BLOCK)).map(|size| size - size % BLOCK)
    }

    /// Returns the newest layer that changes the range, if that leaves data there.
    fn add_up(&mut self, range: &Range<u64>) -> Option<usize> {
        let (mut below, mut top) = (Checksum::default(), None);
        for (index, layer) in self.layers.iter_mut().enumerate().filter(|(_, it)| it.changes(range)) {
            let (mut sum, data) = (Checksum::default(), layer.data_in(range));
            sum.include(range.start, data);
            top = (!data.is_empty()).then_some(index);
            (layer.difference, below) = (layer.difference.replacing(below, sum), sum);
        }
        top
    }

    /// A short block's hash changes with its length, also in a layer that only grows the disk. Returns whether it has data.
    fn add_up_short_block(&mut self, range: &Range<u64>) -> bool {
        let mut below = Checksum::default();
        self.short_block.fill(0);
        for layer in &mut self.layers {
            if layer.changes(range) {
                let data = layer.data_in(range);
                self.short_block.fill(0);
                self.short_block[..data.len()].copy_from_slice(data);
            }
            let (mut sum, end) =
                (Checksum::default(), layer.reader.header().size().clamp(range.start, range.end));
            sum.include(range.start, &self.short_block[..length(range.start..end)]);
            (layer.difference, below) = (layer.difference.replacing(below, sum), sum);
        }
        self.short_block.iter().any(|&byte| byte != 0)
    }

    fn check_sums(&self) -> Result<(), DiffError> {
        let mut sum = Checksum::default();
        for layer in &self.layers {
            let fits = !matches!(layer.reader.header(), Header::Diff(diff) if diff.checksum != sum);
            sum = sum.replacing(Checksum::default(), layer.difference);
            if !fits || layer.expected.is_some_and(|expected| expected != sum) {
                return Err(DiffError::OtherContents);
            }
        }
        Ok(())
    }
}

impl<R: Read> Changes for Merge<R> {
    fn header(&self) -> &Header {
        &self.header
    }

    fn next_change(&mut self) -> Result<Option<Record<'_>>, DiffError> {
        while let Some(range) = self.next_range()? {
            self.at = range.end;
            if self.short_blocks().any(|block| block == range.start) {
                if self.add_up_short_block(&range) {
                    return Ok(Some(Record::Data {
                        offset: range.start,
                        data: &self.short_block[..length(range)],
                    }));
                }
            } else if let Some(top) = self.add_up(&range) {
                return Ok(Some(Record::Data {
                    offset: range.start,
                    data: self.layers[top].data_in(&range),
                }));
            }
        }
        self.check_sums().map(|()| None)
    }
}

impl<R: Read> Layer<R> {
    fn changes(&self, range: &Range<u64>) -> bool {
        self.range.as_ref().is_some_and(|own| own.contains(&range.start))
    }

    /// Empty for zeroes.
    fn data_in(&self, range: &Range<u64>) -> &[u8] {
        let Ok(Record::Data { offset, data }) = postcard::from_bytes(&self.reader.body) else { return &[] };
        &data[length(offset..range.start)..data.len().min(length(offset..range.end))]
    }
}

fn length(range: Range<u64>) -> usize {
    (range.end - range.start).try_into().expect("it lies within one record")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Diff, Writer};

    fn checksum(image: &[u8]) -> Checksum {
        let mut sum = Checksum::default();
        sum.include(0, image);
        sum
    }

    /// Random backups of a disk that grows by sectors, with the image after each.
    fn chain(random: &mut fastrand::Rng) -> Vec<(Vec<u8>, Vec<u8>)> {
        let (mut chain, mut image) = (Vec::new(), Vec::new());
        for night in 0..random.usize(1..6) {
            let (source, base) = ("vm".to_owned(), checksum(&image));
            let growth = if night == 0 || random.bool() { random.usize(1..40) * 512 } else { 0 };
            image.resize(image.len() + growth, 0);
            let size = image.len() as u64;
            let header = match night {
                0 => Header::Full(Full {
                    source,
                    snapshot: None,
                    size,
                    settings: None,
                    may_have_lost_data: false,
                }),
                _ => Header::Diff(Diff {
                    may_have_lost_data: false,
                    source,
                    from: "a".into(),
                    to: "b".into(),
                    size,
                    check: Check::Whole,
                    checksum: base,
                }),
            };
            let (mut file, mut start) = (Vec::new(), 0);
            let mut writer = Writer::new(&mut file, header).unwrap();
            while start < image.len() {
                let end = image.len().min(start + random.usize(1..4) * BLOCK_BYTES);
                let (data, offset) = (&mut image[start..end], start as u64);
                match random.u8(0..4) {
                    0 => {
                        data.fill(0);
                        writer
                            .push(&Record::Zeroes { offset, length: data.len().try_into().unwrap() })
                            .unwrap();
                    }
                    1 => {
                        random.fill(data);
                        writer.push(&Record::Data { offset, data }).unwrap();
                    }
                    _ => {}
                }
                start = end;
            }
            writer.finish().unwrap();
            chain.push((file, image.clone()));
        }
        chain
    }

    /// Only the last backup has a checksum to meet.
    fn restore(chain: &[(Vec<u8>, Vec<u8>)], last: Checksum) -> Result<Vec<u8>, DiffError> {
        let mut readers =
            Vec::from_iter(chain.iter().map(|(file, _)| (Reader::new(&file[..]).unwrap(), None)));
        readers.last_mut().unwrap().1 = Some(last);
        let mut merge = Merge::new(readers)?;
        let (header, mut reached) = (merge.header().clone(), 0);
        let mut image = vec![0; length(0..header.size())];
        while let Some(change) = merge.next_change()? {
            let Record::Data { offset, data } = change else { panic!("a full backup has only data") };
            assert!(header.allows(&change.range()) && offset >= reached);
            image[length(0..offset)..][..data.len()].copy_from_slice(data);
            reached = change.range().end;
        }
        Ok(image)
    }

    #[test]
    fn a_chain_merges_into_its_last_snapshot_and_one_that_lacks_a_change_is_refused() {
        let mut refused = 0;
        for seed in 0..3000 {
            let mut chain = chain(&mut fastrand::Rng::with_seed(seed));
            let image = chain.last().unwrap().1.clone();
            assert!(restore(&chain, checksum(&image)).unwrap() == image, "seed {seed}");
            assert!(restore(&chain, checksum(b"other")).is_err(), "seed {seed}");
            if chain.len() > 2 && checksum(&chain[0].1) != checksum(&chain[1].1) {
                chain.remove(1);
                assert!(restore(&chain, checksum(&image)).is_err(), "seed {seed}");
                refused += 1;
            }
        }
        assert!(refused > 100);
    }
}
