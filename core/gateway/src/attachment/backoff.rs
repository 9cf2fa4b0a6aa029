//! Keeps a node from attaching a disk in the background again while its owner serves it.
//!
//! An owner may be reported gone and yet serve its guest, as the gateway of a node whose drive hangs does. If the
//! node took the disk again, the two would replace each other for ever, and no consistency check would end. So
//! once the owner has taken its disk back, the node probes it through the log, and leaves the disk's background
//! jobs to it for as long as it answers.

use paddock_gateway_types::Context;
use paddock_membership::{Disk, Event, GatewayProcess};
use paddock_types::Time;

/// The owner is probed this many leases after it was last heard of, and has as long again to answer.
const PROBE_LEASES: u32 = 2;

#[derive(Clone, Copy, Debug)]
pub(super) struct Backoff {
    owner: GatewayProcess,
    /// The disk's count of probes when the owner was last heard of.
    probes: u64,
    probe_at: Time,
    until: Time,
}

impl Backoff {
    /// `owner` has just shown that it serves the disk.
    pub(super) fn new(cx: &Context, disk: &Disk, owner: GatewayProcess) -> Self {
        let interval = cx.view.settings().lease * PROBE_LEASES;
        Self { owner, probes: disk.probes, probe_at: cx.now + interval, until: cx.now + interval * 2 }
    }

    /// Takes in what the view says of the disk. Returns `None` if the node need not keep away any more.
    pub(super) fn observe(self, cx: &Context, disk: &Disk) -> Option<Self> {
        if disk.attachment != Some(self.owner) {
            None
        } else if disk.probes_answered > self.probes {
            Some(Self::new(cx, disk, self.owner))
        } else {
            (cx.now < self.until).then_some(self)
        }
    }

    /// The probe to propose, if one is due.
    pub(super) fn probe(self, cx: &Context, disk: &Disk) -> Option<Event> {
        let is_due = cx.now >= self.probe_at && disk.probes == self.probes;
        is_due.then_some(Event::ProbeOwner { disk: disk.id, generation: disk.generation })
    }

    pub(super) fn deadline(self, now: Time) -> Time {
        if now < self.probe_at { self.probe_at } else { self.until }
    }
}
