//! A store's file or block device, which many threads use at once.

use std::sync::mpsc;
use std::{io, thread};

use bytes::Bytes;
use paddock_device::StoreFile;
use paddock_page_store::format::{Page, Reader};
use paddock_store_api::{Action, Device, OpenError, Outcome};

/// Enough requests in flight for a fast drive, and enough hashing for what it delivers.
const THREADS: usize = 16;
/// To read this many pages in vain takes less time than another request.
const MAX_GAP_PAGES: u64 = 16;

pub(crate) trait Medium: Sync {
    fn execute(&self, action: &Action) -> io::Result<Outcome>;

    /// `None` for a file.
    fn device_bytes(&self) -> Option<u64>;

    /// Only a file is asked this, or is truncated.
    fn file_bytes(&self) -> io::Result<u64>;

    fn truncate(&self, bytes: u64) -> io::Result<()>;
}

impl Medium for StoreFile {
    fn execute(&self, action: &Action) -> io::Result<Outcome> {
        Self::execute(self, action)
    }

    fn device_bytes(&self) -> Option<u64> {
        self.fixed_bytes()
    }

    fn file_bytes(&self) -> io::Result<u64> {
        Ok(rustix::fs::fstat(self)?.st_size.unsigned_abs())
    }

    fn truncate(&self, bytes: u64) -> io::Result<()> {
        Ok(rustix::fs::ftruncate(self, bytes)?)
    }
}

impl Device for &dyn Medium {
    fn perform(&mut self, action: &Action) -> io::Result<Outcome> {
        match self.execute(action)? {
            Outcome::NoSpace => Err(io::ErrorKind::StorageFull.into()),
            outcome => Ok(outcome),
        }
    }

    fn fixed_bytes(&self) -> Option<u64> {
        self.device_bytes()
    }
}

/// The bytes of each page, or `None` if it cannot be read. Pages that lie close together share a request.
pub(crate) fn read_pages(device: &mut dyn Device, pages: &[Page]) -> Result<Vec<Option<Bytes>>, OpenError> {
    let (mut read, mut places) = (Vec::<Page>::new(), Vec::new());
    for &page in pages {
        let near = read.last().filter(|&&last| last < page && page - last <= MAX_GAP_PAGES);
        read.extend(near.map_or(page, |last| last + 1)..=page);
        places.push(read.len() - 1);
    }
    let mut found = Reader::new(device).pages(read)?;
    Ok(places.into_iter().map(|place| found[place].take()).collect())
}

/// Does the `work` for several items at once, and gives the results to `take` in the items' order.
pub(crate) fn in_parallel<I: Sync, T: Send>(
    items: &[I],
    work: impl Fn(&I) -> Result<T, OpenError> + Sync,
    mut take: impl FnMut(&I, T) -> Result<(), OpenError>,
) -> Result<(), OpenError> {
    thread::scope(|scope| {
        let spawn = |first| {
            let ((sender, results), work) = (mpsc::sync_channel(2), &work);
            let mut share = items.iter().skip(first).step_by(THREADS);
            thread::Builder::new()
                .spawn_scoped(scope, move || share.all(|it| sender.send(work(it)).is_ok()))?;
            io::Result::Ok(results)
        };
        let workers = (0..THREADS.min(items.len())).map(spawn).collect::<io::Result<Vec<_>>>()?;
        let mut due = items.iter().zip(workers.iter().cycle());
        due.try_for_each(|(item, results)| take(item, results.recv().expect("a worker has panicked")?))
    })
}
