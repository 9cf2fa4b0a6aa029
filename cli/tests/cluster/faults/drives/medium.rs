//! The sectors of a simulated drive, with a volatile cache in front of them.

use std::collections::{BTreeSet, HashMap};

use rand::Rng;
use rustix::io::Errno;

pub(super) const SECTOR_BYTES: usize = 512;

type Sector = [u8; SECTOR_BYTES];

#[derive(Default)]
pub(super) struct Medium {
    /// What survives a loss of power, by sector number. A missing sector holds zeroes.
    durable: HashMap<usize, Sector>,
    /// The newest contents of the sectors that were written since the last flush.
    cache: HashMap<usize, Sector>,
    /// Those writes, oldest first, each with its first sector.
    unflushed: Vec<(usize, Vec<Sector>)>,
    /// These sectors cannot be read until they are written again.
    pub(super) bad: BTreeSet<usize>,
    /// Every read fails, whatever is written.
    pub(super) is_unreadable: bool,
    /// A write that contains these bytes fails.
    pub(super) poison: Option<Vec<u8>>,
    pub(super) failed_reads: usize,
    /// How often the power has failed. A connection from before the last time gets only errors.
    pub(super) cuts: usize,
}

impl Medium {
    pub(super) fn read(&mut self, offset: usize, length: usize) -> Result<Vec<u8>, Errno> {
        let sectors = offset / SECTOR_BYTES..(offset + length) / SECTOR_BYTES;
        if self.is_unreadable || self.bad.range(sectors.clone()).next().is_some() {
            self.failed_reads += 1;
            return Err(Errno::IO);
        }
        let contents = |sector| self.cache.get(&sector).or(self.durable.get(&sector)).copied();
        Ok(sectors.map(|sector| contents(sector).unwrap_or([0; _])).collect::<Vec<_>>().into_flattened())
    }

    pub(super) fn write(&mut self, offset: usize, bytes: &[u8]) -> Result<(), Errno> {
        if self.poison.as_ref().is_some_and(|poison| contains(bytes, poison)) {
            return Err(Errno::IO);
        }
        let (first, sectors) = (offset / SECTOR_BYTES, bytes.as_chunks().0.to_vec());
        self.bad.retain(|bad| !(first..first + sectors.len()).contains(bad));
        self.cache.extend((first..).zip(sectors.iter().copied()));
        self.unflushed.push((first, sectors));
        Ok(())
    }

    pub(super) fn flush(&mut self) {
        self.unflushed.clear();
        self.durable.extend(std::mem::take(&mut self.cache));
    }

    /// Each write that was not flushed is kept, dropped or torn.
    pub(super) fn cut_power(&mut self, rng: &mut impl Rng) {
        for (first, sectors) in self.unflushed.drain(..) {
            let kept_share = [0.0, 0.5, 0.9, 1.0][rng.random_range(0..4)];
            self.durable.extend((first..).zip(sectors).filter(|_| rng.random_bool(kept_share)));
        }
        self.cache.clear();
        self.cuts += 1;
    }

    /// The durable sectors that contain these bytes.
    pub(super) fn find(&self, bytes: &[u8]) -> BTreeSet<usize> {
        self.durable
            .iter()
            .filter(|(_, sector)| contains(*sector, bytes))
            .map(|(&number, _)| number)
            .collect()
    }

    /// Zeroes the sector, as if its last write had never arrived.
    pub(super) fn forget(&mut self, sector: usize) {
        self.durable.remove(&sector);
    }
}

fn contains(bytes: &[u8], part: &[u8]) -> bool {
    bytes.windows(part.len()).any(|window| window[0] == part[0] && window == part)
}
