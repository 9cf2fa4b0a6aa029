//! Has the keeper hold a hypervisor's socket for as long as the hypervisor logs written pages.

use std::fs::File;
use std::io;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use paddock_keeper::Link;

use crate::device::Device;

/// How long a disk may wait for the keeper, which may have to be started, before that is logged.
const WARN_AFTER: Duration = Duration::from_secs(1);

pub(crate) struct Custody {
    disk: String,
    keeper: Arc<Path>,
    /// With the log that the keeper was given.
    link: Option<(Link, Arc<File>)>,
    pause: Option<Pause>,
}

struct Pause {
    since: Instant,
    is_logged: bool,
}

impl Custody {
    pub(crate) fn new(disk: &str, keeper: Arc<Path>) -> Self {
        Self { disk: disk.to_owned(), keeper, link: None, pause: None }
    }

    /// Returns whether the guest's memory may be written. Call it after each message, and often while the log is on.
    pub(crate) fn follow(&mut self, socket: &UnixStream, device: &Device) -> bool {
        let wanted = device.log_file.as_ref().filter(|_| device.log.is_enabled());
        if let Some((link, _)) =
            self.link.take_if(|(_, given)| !wanted.is_some_and(|it| Arc::ptr_eq(it, given)))
        {
            link.release();
        }
        let is_kept = match wanted {
            // The keeper fails every request that it answers, and QEMU aborts if one fails while it turns the log on.
            Some(log) if self.link.is_some() || !device.has_unlogged_queue() => self.keep(socket, log),
            _ => Ok(false),
        };
        let may_write = !device.log.is_enabled() || matches!(is_kept, Ok(true));
        if may_write {
            self.end_pause()
        } else {
            self.note_pause(is_kept.err())
        }
        may_write
    }

    fn keep(&mut self, socket: &UnixStream, log: &Arc<File>) -> io::Result<bool> {
        let mut link = match self.link.take() {
            Some((link, _)) => link,
            None => Link::hand_over(&self.keeper, socket, log)?,
        };
        let is_confirmed = link.is_confirmed()?;
        self.link = Some((link, log.clone()));
        Ok(is_confirmed)
    }

    fn note_pause(&mut self, cause: Option<io::Error>) {
        let pause = self.pause.get_or_insert_with(|| Pause { since: Instant::now(), is_logged: false });
        if !pause.is_logged && pause.since.elapsed() >= WARN_AFTER {
            pause.is_logged = true;
            tracing::warn!(
                disk = self.disk,
                cause = cause.map(tracing::field::display),
                "the disk is paused while its VM migrates, until a keeper answers: run `paddock gateway keep {}`",
                self.keeper.display()
            );
        }
    }

    fn end_pause(&mut self) {
        if self.pause.take().is_some_and(|pause| pause.is_logged) {
            tracing::info!(disk = self.disk, "the disk is no longer paused");
        }
    }
}
