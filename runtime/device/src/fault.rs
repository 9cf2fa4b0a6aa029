//! Makes a drive fail on purpose, for `paddock dev fail-drive`. It needs no privileges and no special device.
//!
//! The fault is a word in a file beside the drive's path. So it outlasts the process, and spares a replacement.

use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

/// How long a store goes by what it last found in the file.
const CHECK_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Every operation fails with `EIO`.
    Errors,
    /// No operation ends.
    Hang,
    /// Every operation takes [`Self::DELAY`] longer.
    Slow,
}

impl Fault {
    pub const DELAY: Duration = Duration::from_millis(20);

    /// Sets or ends the fault of the drive at this path, and returns once that is in effect.
    pub fn set(drive: &Path, fault: Option<Self>) -> io::Result<()> {
        match fault {
            Some(fault) => paddock_durable::replace(&file_of(drive), fault.name())?,
            None if file_of(drive).exists() => fs::remove_file(file_of(drive))?,
            None => return Ok(()),
        }
        thread::sleep(CHECK_INTERVAL);
        Ok(())
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Errors => "errors",
            Self::Hang => "hang",
            Self::Slow => "slow",
        }
    }
}

fn file_of(drive: &Path) -> PathBuf {
    drive.with_added_extension("fault")
}

/// Follows the fault of one drive.
#[derive(Debug)]
pub(crate) struct Injector {
    file: PathBuf,
    /// What was found, and when to look again.
    last: Mutex<(Option<Fault>, Instant)>,
}

impl Injector {
    pub(crate) fn new(drive: &Path) -> Self {
        Self { file: file_of(drive), last: Mutex::new((None, Instant::now())) }
    }

    pub(crate) fn fault(&self) -> Option<Fault> {
        let (mut last, now) = (self.last.lock().expect("nothing panics under this lock"), Instant::now());
        if now >= last.1 {
            let word = fs::read_to_string(&self.file).unwrap_or_default();
            *last = (
                [Fault::Errors, Fault::Hang, Fault::Slow].into_iter().find(|it| it.name() == word),
                now + CHECK_INTERVAL,
            );
        }
        last.0
    }

    /// Whether a blocking operation fails. It does not return while the drive hangs.
    pub(crate) fn fails(&self) -> bool {
        loop {
            match self.fault() {
                Some(Fault::Hang) => thread::sleep(CHECK_INTERVAL),
                Some(Fault::Slow) => {
                    thread::sleep(Fault::DELAY);
                    return false;
                }
                fault => return fault.is_some(),
            }
        }
    }
}
