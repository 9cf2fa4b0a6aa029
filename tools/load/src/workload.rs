//! What a load asks of its disks: how often, where, and how much at a time.

use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use paddock_units::parse_size;
use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::Zipf;
use serde::Serialize;

use crate::nbd::Command;
use crate::sector::SECTOR_BYTES;

const BLOCK_BYTES: u64 = 4 << 10;
const PIECE_STRIDE: u64 = 4 << 20;
const MAX_OPERATION_BYTES: u64 = 32 << 20;

#[derive(Clone, Debug)]
pub struct Workload {
    pub pace: Pace,
    pub mix: Mix,
    /// The load stops by itself after this long.
    pub duration: Duration,
    pub seed: u64,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            pace: Pace::PerSecond(1000.0),
            mix: Mix::default(),
            duration: Duration::from_secs(600),
            seed: 1,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Pace {
    /// Open loop: operations fall due at random at this mean rate over all disks, whether or not the earlier
    /// ones were answered. Latency counts from when each was due, which avoids coordinated omission: a stall
    /// delays, and so is seen by, every operation that falls due during it.
    PerSecond(f64),
    /// Closed loop: each answer makes the next operation due, to find the peak rate.
    Peak,
}

#[derive(Clone, Debug, Serialize, clap::Args)]
pub struct Mix {
    /// The share of operations that write data
    #[arg(long, default_value_t = 40, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(..=100))]
    pub writes: u8,
    /// The share of operations that write zeroes
    #[arg(long, default_value_t = 0, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(..=100))]
    pub zeroes: u8,
    /// Operation sizes, each with its weight
    #[arg(long, default_value = Sizes::MIXED, value_name = "SIZE[:WEIGHT],...")]
    pub sizes: Sizes,
    /// The Zipf exponent over disks, and over each disk's blocks; 0 is uniform
    #[arg(long, default_value_t = 0.9, value_parser = parse_skew)]
    pub skew: f64,
}

impl Default for Mix {
    fn default() -> Self {
        Self { writes: 40, zeroes: 0, sizes: Sizes::MIXED.parse().expect("a valid constant"), skew: 0.9 }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the skew is a number from 0 to 4")]
struct SkewError;

fn parse_skew(text: &str) -> Result<f64, SkewError> {
    text.parse().ok().filter(|skew| (0.0..=4.0).contains(skew)).ok_or(SkewError)
}

impl Mix {
    pub(crate) fn draw_command(&self, rng: &mut SmallRng) -> Command {
        match rng.random_range(0..100) {
            draw if draw < self.writes => Command::Write,
            draw if draw - self.writes < self.zeroes => Command::Zero,
            _ => Command::Read,
        }
    }

    /// The bytes for one operation on the disk with this number.
    pub(crate) fn draw_bytes(&self, area: Area, disk: u64, rng: &mut SmallRng) -> Range<u64> {
        /// A prime above any number of blocks, so that multiplying by it shuffles them.
        const SHUFFLE: u128 = 0x9e37_79b9_7f4a_7c55;

        let blocks = area.blocks();
        #[expect(clippy::cast_possible_truncation, reason = "a rank is a whole number, at most `blocks`")]
        let rank = rng.sample(Zipf::new(blocks as f64, self.skew).expect("a valid skew and area")) as u64;
        let block = u128::from(rank + disk) * SHUFFLE % u128::from(blocks);
        let (offset, piece) = area.locate(block.try_into().expect("a remainder of a u64"));
        let length = self.sizes.draw(rng).min(piece.end - piece.start);
        let slack = BLOCK_BYTES.saturating_sub(length) / SECTOR_BYTES;
        let start = (offset + rng.random_range(0..=slack) * SECTOR_BYTES).min(piece.end - length);
        start..start + length
    }

    /// How busy the disk with this number is, relative to the others.
    pub(crate) fn weight(&self, disk: usize) -> f64 {
        (disk as f64 + 1.0).powf(-self.skew)
    }
}

/// Operation sizes, each with its weight.
#[derive(Clone, Debug, Serialize)]
pub struct Sizes(Vec<(u64, u16)>);

#[derive(Debug, thiserror::Error)]
#[error("`{0}` is not SIZE or SIZE:WEIGHT, with a multiple of 512 bytes up to 32M and a weight above 0")]
pub struct SizesError(String);

impl Sizes {
    /// Mostly single blocks, with some of everything from one sector to 1 MiB. The mean is 19 KiB.
    const MIXED: &str = "512:40,1536:20,4K:640,8K:100,16K:100,64K:80,256K:15,1M:5";

    fn draw(&self, rng: &mut SmallRng) -> u64 {
        let mut left = rng.random_range(0..self.0.iter().map(|&(_, weight)| u64::from(weight)).sum::<u64>());
        for &(size, weight) in &self.0 {
            let Some(rest) = left.checked_sub(weight.into()) else { return size };
            left = rest;
        }
        unreachable!("the draw is below the sum of the weights")
    }
}

impl FromStr for Sizes {
    type Err = SizesError;

    fn from_str(text: &str) -> Result<Self, SizesError> {
        let parse = |entry: &str| {
            let (size, weight) = entry.split_once(':').unwrap_or((entry, "1"));
            let (size, weight) = (parse_size(size).ok()?, weight.parse().ok()?);
            let fits = size.is_multiple_of(SECTOR_BYTES) && (1..=MAX_OPERATION_BYTES).contains(&size);
            (fits && weight > 0).then_some((size, weight))
        };
        let entries = text.split(',').map(|entry| parse(entry).ok_or_else(|| SizesError(entry.to_owned())));
        entries.collect::<Result<_, _>>().map(Self)
    }
}

/// The part of each disk that a load touches.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Area {
    bytes: u64,
    /// How much of each 4 MiB belongs to the area.
    piece_bytes: u64,
}

impl Area {
    pub const WHOLE: Self = Self::first(u64::MAX);

    pub const fn first(bytes: u64) -> Self {
        Self { bytes: bytes / BLOCK_BYTES * BLOCK_BYTES, piece_bytes: PIECE_STRIDE }
    }

    /// Keeps only the start of every 4 MiB, so that little data reaches many objects.
    #[must_use]
    pub fn thinned_to(self, piece_bytes: u64) -> Self {
        Self { piece_bytes: piece_bytes.clamp(1, PIECE_STRIDE).next_multiple_of(BLOCK_BYTES), ..self }
    }

    /// The bytes in the area.
    pub fn size(self) -> u64 {
        self.bytes / PIECE_STRIDE * self.piece_bytes + (self.bytes % PIECE_STRIDE).min(self.piece_bytes)
    }

    /// `None` if not even one block fits.
    pub(crate) fn within(self, disk_bytes: u64) -> Option<Self> {
        let bytes = self.bytes.min(Self::first(disk_bytes).bytes);
        (bytes > 0).then_some(Self { bytes, ..self })
    }

    /// The area's first bytes at or after `offset`, up to `limit` of them.
    pub(crate) fn next(self, offset: u64, limit: u64) -> Option<Range<u64>> {
        let inside = offset % PIECE_STRIDE < self.piece_bytes;
        let start = if inside { offset } else { offset.next_multiple_of(PIECE_STRIDE) };
        (start < self.bytes).then(|| start..self.piece(start).end.min(start + limit))
    }

    fn blocks(self) -> u64 {
        self.size() / BLOCK_BYTES
    }

    /// The offset of the area's nth block, and the unbroken piece around it.
    fn locate(self, block: u64) -> (u64, Range<u64>) {
        let position = block * BLOCK_BYTES;
        let offset = position / self.piece_bytes * PIECE_STRIDE + position % self.piece_bytes;
        (offset, self.piece(offset))
    }

    fn piece(self, offset: u64) -> Range<u64> {
        if self.piece_bytes == PIECE_STRIDE {
            return 0..self.bytes;
        }
        let start = offset - offset % PIECE_STRIDE;
        start..self.bytes.min(start + self.piece_bytes)
    }
}
