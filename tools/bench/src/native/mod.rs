//! A load generator that speaks each of a gateway's interfaces itself. fio has no engine for two of them.
//!
//! As with fio, each disk has a thread, which sleeps while it waits. Every sector begins with its own offset, and every
//! read is checked for that. So nothing else may write these disks.

mod streams;
mod vhost;

use std::path::PathBuf;
use std::sync::Barrier;
use std::time::{Duration, Instant};
use std::{io, thread};

use hdrhistogram::Histogram;
use rand::prelude::*;
use rand_distr::{Exp1, Zipf};
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;

const SECTOR_BYTES: usize = 512;
const BLOCK_BYTES: u32 = 4096;

/// Where a gateway offers one disk.
#[derive(Clone, Debug)]
pub(crate) enum Address {
    Nbd { socket: PathBuf, export: String },
    Vhost(PathBuf),
    Nvme { portal: String, nqn: String },
}

/// What each disk is asked to do.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Load {
    pub(crate) read_percent: u32,
    /// Each length in bytes, with its weight.
    pub(crate) lengths: &'static [(u32, u32)],
    pub(crate) order: Order,
    /// Added to every offset.
    pub(crate) shift: u64,
    pub(crate) depth: u16,
    /// The mean rate of requests that arrive at random. It needs a depth of 1.
    pub(crate) per_second: Option<u32>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Order {
    Random,
    Sequential,
    /// Some blocks are hot, by Zipf's law.
    Zipf,
    /// Each multiple of this step, in turn.
    Steps(u64),
    RandomSteps(u64),
}

/// What all the disks of one run have done together.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Totals {
    pub(crate) operations: u64,
    pub(crate) operations_per_second: f64,
    pub(crate) p50_us: f64,
    pub(crate) p99_us: f64,
    pub(crate) longest_ms: f64,
    /// The generator's own.
    pub(crate) cpu: Duration,
}

#[derive(Clone, Copy, Default)]
struct Request {
    writes: bool,
    offset: u64,
    length: u32,
}

trait Client: Send {
    /// The request leaves when [`complete`](Self::complete) has to wait, at the latest.
    fn submit(&mut self, id: u16, request: Request) -> io::Result<()>;

    /// Waits for the answer to any of the `requests`, which are listed by id. Returns its id and what it has read.
    fn complete(&mut self, requests: &[Request]) -> io::Result<(u16, &[u8])>;
}

impl Load {
    pub(crate) const LONE_WRITE: Self = Self {
        read_percent: 0,
        lengths: &[(BLOCK_BYTES, 1)],
        order: Order::Random,
        shift: 0,
        depth: 1,
        per_second: None,
    };
    pub(crate) const STREAM: Self =
        Self { lengths: &[(1 << 20, 1)], order: Order::Sequential, depth: 4, ..Self::LONE_WRITE };
    pub(crate) const SKEWED: Self = Self {
        read_percent: 70,
        lengths: &[(4 << 10, 70), (16 << 10, 20), (64 << 10, 9), (256 << 10, 1)],
        order: Order::Zipf,
        depth: 32,
        ..Self::LONE_WRITE
    };

    pub(crate) fn reading(self) -> Self {
        Self { read_percent: 100, ..self }
    }

    pub(crate) fn run(self, disks: &[Address], disk_bytes: u64, duration: Duration) -> io::Result<Totals> {
        self.run_while(disks, disk_bytes, |_, elapsed| elapsed < duration)
    }

    /// Makes so many requests to each disk.
    pub(crate) fn repeat(self, disks: &[Address], disk_bytes: u64, requests: u64) -> io::Result<Totals> {
        self.run_while(disks, disk_bytes, |made, _| made < requests)
    }

    /// `goes_on` is given how many requests a disk has had, and for how long.
    pub(crate) fn run_while(
        self,
        disks: &[Address],
        disk_bytes: u64,
        goes_on: impl Fn(u64, Duration) -> bool + Sync,
    ) -> io::Result<Totals> {
        let mut clients = disks.iter().map(|disk| self.connect(disk)).collect::<io::Result<Vec<_>>>()?;
        let start = Barrier::new(disks.len());
        let drive = |client: &mut dyn Client| {
            start.wait();
            let (started, cpu_before) = (Instant::now(), thread_cpu());
            let latencies = self.drive(client, disk_bytes, &goes_on)?;
            io::Result::Ok((latencies, started.elapsed(), thread_cpu() - cpu_before))
        };
        let (mut all, mut operations_per_second, mut cpu) = (nanoseconds(), 0.0, Duration::ZERO);
        thread::scope(|scope| {
            let threads = Vec::from_iter(clients.iter_mut().map(|it| scope.spawn(|| drive(it.as_mut()))));
            for thread in threads {
                let (latencies, elapsed, used) = thread.join().expect("a generator does not panic")?;
                operations_per_second += latencies.len() as f64 / elapsed.as_secs_f64();
                all += latencies;
                cpu += used;
            }
            io::Result::Ok(())
        })?;
        let [p50_us, p99_us] = [0.5, 0.99].map(|share| all.value_at_quantile(share) as f64 / 1e3);
        let longest_ms = all.max() as f64 / 1e6;
        Ok(Totals { operations: all.len(), operations_per_second, p50_us, p99_us, longest_ms, cpu })
    }

    fn connect(self, disk: &Address) -> io::Result<Box<dyn Client>> {
        Ok(match disk {
            Address::Nbd { socket, export } => Box::new(streams::Nbd::open(socket, export)?),
            Address::Vhost(socket) => {
                let longest = self.lengths.iter().map(|&(length, _)| length).max().unwrap_or_default();
                Box::new(vhost::Driver::open(socket, self.depth, longest as usize)?)
            }
            Address::Nvme { portal, nqn } => Box::new(streams::Nvme::open(portal, nqn)?),
        })
    }

    fn drive(
        self,
        client: &mut dyn Client,
        disk_bytes: u64,
        goes_on: impl Fn(u64, Duration) -> bool,
    ) -> io::Result<Histogram<u64>> {
        let (started, depth, mut random) = (Instant::now(), self.depth.into(), SmallRng::from_os_rng());
        let (mut requests, mut sent_at) = (vec![Request::default(); depth], vec![started; depth]);
        let (mut idle, mut latencies) = (Vec::from_iter(0..self.depth), nanoseconds());
        let (mut made, mut now, mut due) = (0, started, started);
        loop {
            while goes_on(made, now - started)
                && let Some(id) = idle.pop()
            {
                if let Some(per_second) = self.per_second {
                    due += Duration::from_secs_f64(random.sample::<f64, _>(Exp1) / f64::from(per_second));
                    thread::sleep(due.saturating_duration_since(now));
                }
                let request = self.request(made, disk_bytes, &mut random);
                (requests[usize::from(id)], sent_at[usize::from(id)]) = (request, Instant::now());
                client.submit(id, request)?;
                made += 1;
            }
            if idle.len() == depth {
                return Ok(latencies);
            }
            let (id, data) = client.complete(&requests)?;
            now = Instant::now();
            latencies += u64::try_from((now - sent_at[usize::from(id)]).as_nanos()).unwrap_or(u64::MAX);
            let offsets = (requests[usize::from(id)].offset..).step_by(SECTOR_BYTES);
            if !data.chunks(SECTOR_BYTES).zip(offsets).all(|(it, at)| it.starts_with(&at.to_le_bytes())) {
                return Err(io::Error::other("a read has returned the wrong data"));
            }
            idle.push(id);
        }
    }

    fn request(self, number: u64, disk_bytes: u64, random: &mut SmallRng) -> Request {
        /// A prime, which spreads the hot blocks over the disk.
        const SCATTER: u64 = 2_654_435_761;
        let &(length, _) = self.lengths.choose_weighted(random, |it| it.1).expect("a load has a length");
        let step = match self.order {
            Order::Random | Order::Sequential => length.into(),
            Order::Zipf => BLOCK_BYTES.into(),
            Order::Steps(step) | Order::RandomSteps(step) => step,
        };
        let places = (disk_bytes - self.shift - u64::from(length)) / step + 1;
        let place = match self.order {
            Order::Random | Order::RandomSteps(_) => random.random(),
            Order::Sequential | Order::Steps(_) => number,
            #[expect(clippy::cast_possible_truncation, reason = "a rank is a whole number")]
            Order::Zipf => {
                random.sample(Zipf::new(places as f64, 0.9).expect("there is a place")) as u64 * SCATTER
            }
        };
        let writes = !random.random_ratio(self.read_percent, 100);
        Request { writes, offset: self.shift + place % places * step, length }
    }
}

/// Writes all of each disk, so that reads can be checked.
pub(crate) fn fill(disks: &[Address], disk_bytes: u64) -> io::Result<()> {
    Load::STREAM.repeat(disks, disk_bytes, disk_bytes >> 20).map(drop)
}

impl Request {
    /// Makes the start of `buffer` the data of this write.
    fn mark(self, buffer: &mut [u8]) -> &[u8] {
        let data = &mut buffer[..self.length as usize];
        for (sector, offset) in data.chunks_mut(SECTOR_BYTES).zip((self.offset..).step_by(SECTOR_BYTES)) {
            sector[..8].copy_from_slice(&offset.to_le_bytes());
        }
        data
    }

    fn read_bytes(self) -> usize {
        if self.writes { 0 } else { self.length as usize }
    }
}

fn nanoseconds() -> Histogram<u64> {
    Histogram::new(3).expect("three digits are allowed")
}

fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}
