//! How much work that can wait may be under way, so that other work finds no queue ahead of it.
//!
//! That work stands in the queues that it builds, and so it can measure them: the time in a queue is how much longer an
//! answer takes than the fastest of its kind. The window grows while answers are prompt, and shrinks when they are late.
//! So it fills a path of any length, and keeps the queue short at any speed, as delay-based congestion control does.

use std::collections::BTreeMap;
use std::time::Duration;

/// A late answer takes half of its work off the window, and a prompt one adds an eighth. So one in five is late.
const PARTS: u64 = 8;
const LATE_PARTS: u64 = 4;
/// About how many answers it takes to learn that a path has become slower for good.
const MEMORY: u32 = 64;
/// After this many windows of work, the window narrows for a *probe*. If it had begun behind a queue, it would otherwise
/// keep that for ever, and never see a faster answer.
const PROBE_WINDOWS: u64 = 128;

/// Answers of one `Kind` take equally long when nothing is queued.
#[derive(Debug)]
pub struct AdaptiveWindow<Kind> {
    /// In [`PARTS`] of a unit of work.
    width: u64,
    /// The work that must end before the next probe is over, likewise.
    /// A probe begins at a quarter of the width, and widens steadily, since a burst would build a queue.
    until_probe_ends: u64,
    fastest: BTreeMap<Kind, Duration>,
}

/// Some work that has ended.
#[derive(Clone, Copy, Debug)]
pub struct Sample<Kind> {
    pub kind: Kind,
    pub work: u64,
    pub took: Duration,
}

impl<Kind> Default for AdaptiveWindow<Kind> {
    fn default() -> Self {
        Self { width: 0, until_probe_ends: 0, fastest: BTreeMap::new() }
    }
}

impl<Kind: Ord> AdaptiveWindow<Kind> {
    /// Whether more may start. Something always may if nothing is under way, so nothing starves.
    pub fn has_room(&self, under_way: u64) -> bool {
        let narrowing = if self.until_probe_ends < 3 * self.width { self.until_probe_ends / 4 } else { 0 };
        under_way * PARTS <= self.width - narrowing
    }

    /// An answer is late if it has taken a third longer than the fastest, and `slack` on top. `under_way` includes its work.
    /// Returns how long it has stood in queues.
    pub fn observe(
        &mut self,
        Sample { kind, work, took }: Sample<Kind>,
        under_way: u64,
        slack: Duration,
    ) -> Duration {
        self.until_probe_ends = match self.until_probe_ends.checked_sub(work * PARTS) {
            Some(left) => left,
            None => PROBE_WINDOWS * (self.width + work * PARTS),
        };
        let fastest = self.fastest.entry(kind).or_insert(took);
        *fastest = took.min(*fastest);
        if took <= *fastest * 4 / 3 + slack {
            // A prompt answer says nothing about a width that was not tried.
            if self.width < (under_way + work) * PARTS {
                self.width += work;
            }
        } else if self.width > 0 {
            self.width = self.width.saturating_sub(work * LATE_PARTS);
        } else {
            // Only the narrowest window cannot take its own queue for a slower path.
            *fastest += (took - *fastest) / MEMORY;
        }
        took - *fastest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGE: Duration = Duration::from_micros(100);

    /// The pages under way at each of the last 10,000 answers, on a path that has room for so many.
    fn settle(window: &mut AdaptiveWindow<()>, path_pages: u32) -> Vec<u32> {
        let answer = |_| {
            let pages = (1..).find(|&pages| !window.has_room(u64::from(pages))).unwrap();
            let took = PAGE * path_pages.max(pages);
            window.observe(Sample { kind: (), work: 1, took }, pages.into(), PAGE);
            pages
        };
        Vec::from_iter((0..200_000).map(answer)).split_off(190_000)
    }

    #[test]
    fn the_window_fills_a_path_and_keeps_its_queue_short_also_when_the_path_changes() {
        let mut window = AdaptiveWindow::default();
        for path_pages in [4, 200, 1, 20] {
            let settled = settle(&mut window, path_pages);
            let used: u32 = settled.iter().map(|&pages| pages.min(path_pages)).sum();
            assert!(used >= 9500 * path_pages, "{used} of a path of {path_pages}");
            assert!(settled.iter().all(|&pages| pages <= path_pages * 4 / 3 + 2), "a path of {path_pages}");
        }
    }
}
