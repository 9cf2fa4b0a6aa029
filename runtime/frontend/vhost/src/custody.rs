//! Has the keeper hold a hypervisor's socket for as long as the hypervisor logs written pages.

use std::fs::File;
use std::io;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use paddock_client::OpenError;
use paddock_keeper::{FlagPlace, Link, LogId};
use paddock_succession::saved;
use vm_memory::GuestAddress;

use crate::device::Device;
use crate::flag::Flag;

/// How long a disk may wait for the keeper, which may have to be started, before that is logged.
const WARN_AFTER: Duration = Duration::from_secs(1);

pub(crate) struct Custody {
    pub(crate) disk: String,
    keeper: Arc<Path>,
    /// With the log that the keeper was given.
    link: Option<(Link, LogId)>,
    pause: Option<Pause>,
    pub(crate) flag: Flag,
    has_refused: bool,
    has_held: bool,
}

struct Pause {
    since: Instant,
    is_logged: bool,
}

impl Custody {
    pub(crate) fn new(disk: &str, keeper: Arc<Path>, flag: Flag) -> Self {
        Self {
            disk: disk.to_owned(),
            keeper,
            link: None,
            pause: None,
            flag,
            has_refused: false,
            has_held: false,
        }
    }

    pub(crate) fn save(&self) -> io::Result<saved::VhostCustody> {
        Ok(saved::VhostCustody {
            link: self.link.as_ref().map(|(link, log)| link.save(*log)).transpose()?,
            flag_place: self.flag.place.as_ref().map(FlagPlace::save).transpose()?,
            flag_set_at: self.flag.set_at.map(|GuestAddress(address)| address),
            is_hypervisor_new: self.flag.is_hypervisor_new,
        })
    }

    pub(crate) fn restore(&mut self, saved: saved::VhostCustody) {
        self.link = saved.link.map(Link::restore);
        self.flag.place = saved.flag_place.map(FlagPlace::restore);
        self.flag.set_at = saved.flag_set_at.map(GuestAddress);
        self.flag.is_hypervisor_new = saved.is_hypervisor_new;
    }

    /// Call it before a log that the hypervisor shares is acknowledged. QEMU then turns the log on, and may abort if its
    /// gateway ends meanwhile, unless the keeper closes the socket in good order.
    pub(crate) fn prepare(&mut self, socket: &UnixStream, log: &File, device: &Device) {
        if self.link.is_none() {
            // `follow` tries again, and reports a failure.
            self.link = self.hand_over(socket, log, device).ok();
        }
    }

    /// Returns whether the guest's memory may be written. Call it after each message, and often while the log is on.
    pub(crate) fn follow(&mut self, socket: &UnixStream, device: &Device) -> bool {
        let wanted = device.log_file.as_ref().filter(|_| device.is_log_wanted);
        if let Some((link, _)) = self.link.take_if(|(_, given)| wanted.is_none_or(|(_, id)| id != given)) {
            link.release();
        }
        let is_kept = match wanted {
            Some((log, _)) if device.log.is_enabled() => self.keep(socket, log, device),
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

    /// Whether the guest may have wrong data in its memory, which it would write to its disk.
    pub(crate) fn refuses_guest(&mut self, device: &Device) -> bool {
        let is_refused = self.flag.refuses_guest(device);
        if is_refused && !std::mem::replace(&mut self.has_refused, true) {
            tracing::error!(
                disk = self.disk,
                "the guest lost its socket while it migrated, and may lack data that it has read; \
                 it is not served until it is reset: reset it, or end it and resume it at its source"
            );
        }
        is_refused
    }

    pub(crate) fn note_hold(&mut self) {
        if !std::mem::replace(&mut self.has_held, true) {
            tracing::error!(
                disk = self.disk,
                "the guest may have wrong memory, so it is kept from running, and its QEMU will not answer; \
                 kill that, run `paddock disk migrate --cancel` for the VM's disks, and resume the guest at its source"
            );
        }
    }

    /// Keeps a guest that its hypervisor has loaded from its disks, until it is reset.
    pub(crate) fn refuse_loaded_guest(&mut self, device: &Device, reason: &OpenError) {
        tracing::error!(
            disk = self.disk,
            "the guest is not served until it is reset or loaded again: {reason}"
        );
        self.has_refused = true;
        Flag::impose(device);
    }

    fn keep(&mut self, socket: &UnixStream, log: &File, device: &Device) -> io::Result<bool> {
        let (mut link, id) = self.link.take().map_or_else(|| self.hand_over(socket, log, device), Ok)?;
        // The keeper fails every request that it answers, and QEMU aborts if one fails while it turns the log on.
        let is_ready = !device.has_unlogged_queue();
        if is_ready {
            link.begin_use()?;
        }
        let is_confirmed = link.is_confirmed()?;
        self.link = Some((link, id));
        Ok(is_ready && is_confirmed)
    }

    fn hand_over(&mut self, socket: &UnixStream, log: &File, device: &Device) -> io::Result<(Link, LogId)> {
        Ok((Link::hand_over(&self.keeper, socket, log, self.flag.place(device)?)?, LogId::of(log)?))
    }

    fn note_pause(&mut self, cause: Option<io::Error>) {
        let pause = self.pause.get_or_insert_with(|| Pause { since: Instant::now(), is_logged: false });
        if !pause.is_logged && pause.since.elapsed() >= WARN_AFTER {
            pause.is_logged = true;
            tracing::warn!(
                disk = self.disk,
                cause = cause.map(tracing::field::display),
                "the disk is paused while its VM migrates, until a keeper answers: run `paddock gateway keep {}` under systemd",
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
