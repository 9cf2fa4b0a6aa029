//! What a load is started with, and why it may not start.

use std::io;
use std::time::Duration;

use crate::nbd::{self, Uri};
use crate::workload::Area;

#[derive(Clone, Copy, Debug)]
pub struct Options {
    pub area: Area,
    /// Requests in flight on one disk. The default, 16, is QEMU's.
    pub depth: usize,
    pub threads: usize,
    // Off by default, so that a lost connection shows as an error. It keeps the load going through a restart of the
    // server. Turn it on if gateways are stopped during the load. The gain was not measured. No journal entry
    // explains the switch; journal/measuring.md covers how a repeated write is judged.
    /// After losing a connection, dial again and repeat what was unanswered, as QEMU does with
    /// `reconnect-delay`. Otherwise the disk drops out of this load with an error.
    pub reconnect: bool,
    /// How long to wait for an export to open, for an answer during a fill or a read-back, and for the last
    /// answers of a load.
    pub timeout: Duration,
    /// Let a write be in flight together with other operations on its sectors. NBD itself does not require
    /// that each sector then behaves as an atomic register, but Paddock promises it.
    pub overlap: bool,
    // Off by default, because Paddock makes every write durable anyway. It makes the comparison with a server that
    // caches writes a fair one. Turn it on for such a server. The gain was not measured. No journal entry explains
    // the switch.
    /// Set FUA on writes, for servers that do not make every write durable.
    pub force_unit_access: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            area: Area::WHOLE,
            depth: 16,
            threads: 1,
            reconnect: false,
            timeout: Duration::from_secs(60),
            overlap: true,
            force_unit_access: false,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot open {uri}: {source}")]
    Open { uri: Uri, source: nbd::Error },
    #[error("cannot load {0}: it is smaller than one 4 KiB block")]
    TooSmall(Uri),
    #[error("cannot start the load's threads: {0}")]
    System(#[from] io::Error),
}
