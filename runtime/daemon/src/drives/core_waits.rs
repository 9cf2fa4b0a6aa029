//! Measures how long a drive's thread waits for a core when it wakes, so that its resyncs can give way on a busy host.

use std::cell::OnceCell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use paddock_types::Time;

const READING_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct CoreWaits {
    /// Those of the thread that reads first. `None` on a kernel that keeps none.
    statistics: OnceCell<Option<File>>,
    read_at: Time,
    /// The nanoseconds that the thread had waited by then, and how often it had got a core.
    last: (u64, u64),
}

impl CoreWaits {
    /// The mean wait since the last reading, unless that is too recent.
    pub(super) fn read(&mut self, now: Time) -> Option<Duration> {
        if now < self.read_at + READING_INTERVAL {
            return None;
        }
        self.read_at = now;
        let mut text = [0; 64];
        let statistics = self.statistics.get_or_init(|| File::open("/proc/thread-self/schedstat").ok());
        let length = statistics.as_ref()?.read_at(&mut text, 0).ok()?;
        let mut numbers =
            str::from_utf8(&text[..length]).ok()?.split_ascii_whitespace().skip(1).map(str::parse);
        let (waited, turns): (u64, u64) = (numbers.next()?.ok()?, numbers.next()?.ok()?);
        let (waited_before, turns_before) = std::mem::replace(&mut self.last, (waited, turns));
        Some(Duration::from_nanos((waited - waited_before) / (turns - turns_before).max(1)))
    }
}
