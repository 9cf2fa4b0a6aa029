//! The record of a storage node. `docs/design.md` has the diagram of its states.

use std::time::Duration;

use crate::old::types::{Epoch, Position, Watermark};
use serde::Deserialize;

use crate::old::membership::{Continuity, Session};

/// Names the processes of a node that share one note, and so remember each other's votes (voter-recovery rule).
/// A process that finds no note begins a later boot, and the voters then ignore all earlier ones.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub(crate) struct VoterBoot {
    /// The serial of the host's credential. A new host outranks every boot of the one that it replaces.
    pub(crate) serial: u64,
    /// A count of boots in the upper half. The lower half is random, and tells two copies of one drive apart.
    pub(crate) number: u128,
}

/// A storage node, as the cluster knows it.
#[derive(Clone, PartialEq, Eq, Deserialize)]
pub(crate) struct Member {
    pub(crate) name: String,
    pub(crate) zone: String,
    pub(crate) weight: u32,
    /// Where peers reach it, as `host:port`.
    pub(crate) address: String,
    pub(crate) state: MemberState,
    /// The epoch of its join or latest rejoin. It answers no request under an earlier one (rejoin rule).
    pub(crate) rejoin_epoch: Epoch,
    /// The highest watermark of its store that the log has recorded.
    pub(crate) watermark: Watermark,
    /// The process that made that join or rejoin.
    pub(crate) session: Session,
    /// The highest serial with which it has arrived.
    pub(crate) serial: u64,
    /// Once it is removed and has no slots, no credential up to this serial brings it back.
    pub(crate) removed_serial: u64,
    /// Credentials of its name with a lower serial belong to hosts that it has replaced.
    pub(crate) first_serial: u64,
    /// The latest boot in which it has asked to vote, and the entry that says so.
    pub(crate) voter_boot: (VoterBoot, Position),
    pub(crate) intent: Intent,
    /// The operator has removed it by force since it last rejoined, so no move waits for its last good copies.
    pub(crate) is_given_up: bool,
    /// Lasts from when the node leaves until it rejoins. Each absence has a grace period of its own.
    pub(crate) absence: Option<Absence>,
    /// How often it has rejoined since it was last `Up`.
    pub(crate) rejoins_while_behind: u8,
    pub(crate) maintenance: Option<MaintenanceReservation>,
    pub(crate) continuity: Continuity,
}

impl Member {
    /// A node that rejoins this often without catching up once is flapping.
    pub(crate) const FLAPPING_REJOINS: u8 = 6;

    /// Whether placement may give it slots.
    pub(crate) fn is_target(&self) -> bool {
        self.state != MemberState::Out && self.intent == Intent::Serve && !self.is_flapping()
    }

    /// Whether it keeps coming back without ever catching up, as when its drive fails some writes. No absence
    /// of such a node need last for a grace period, so its slots move away until it has caught up.
    pub(crate) fn is_flapping(&self) -> bool {
        self.rejoins_while_behind >= Self::FLAPPING_REJOINS
    }

    /// Whether the node may still serve. One that retires is `Out` at once, but may not have heard of that, and
    /// keeps its lease until it has left like any other (lease rule).
    pub(crate) fn may_have_lease(&self) -> bool {
        self.absence.is_none()
    }

    /// Its address without the port. Nodes that share this fail together.
    pub(crate) fn host(&self) -> Option<&str> {
        host_of(&self.address)
    }

    /// Whether the log has a watermark of the latest rejoin. Until it has, the node answers no read and stores no
    /// gateway's write (rejoin rule).
    pub(crate) fn is_boot_logged(&self) -> bool {
        self.watermark.boot == self.rejoin_epoch
    }

    /// Records that the store has got as far as its latest rejoin, as it has before it resyncs anything. With that
    /// in the log, a copy of the drive from before the rejoin is noticed even after a cold start.
    pub(crate) fn log_boot(&mut self) {
        self.watermark =
            self.watermark.max(Watermark { boot: self.rejoin_epoch, commits: 0, ..self.watermark });
    }

    /// Whether the watermark is worth logging. One from before the latest rejoin is not, because the drive
    /// may have been rolled back since it was heard.
    pub(crate) fn is_newer_watermark(&self, watermark: Watermark) -> bool {
        watermark.boot == self.rejoin_epoch && watermark != self.watermark && watermark.covers(self.watermark)
    }
}

pub(crate) fn host_of(address: &str) -> Option<&str> {
    address.rsplit_once(':').map(|(host, _port)| host)
}

/// What the operator wants of a node.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) enum Intent {
    Serve,
    /// Hand every slot over, and stay a member.
    Drain,
    /// Hand every slot over, then go `Out` for good.
    Remove,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) struct Absence {
    pub(crate) since: Epoch,
    /// How much of the grace period has passed, as far as the log has recorded. The true figure is a little
    /// higher.
    pub(crate) elapsed: Duration,
}

/// Permission to stop a node for maintenance. While it lasts, no node of another zone gets one.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) struct MaintenanceReservation {
    /// Where it was first made. A renewal changes only `since`.
    pub(crate) id: Position,
    pub(crate) since: Position,
    pub(crate) lasts: Duration,
    /// How much of `lasts` has passed, as far as the log has recorded. Time stands still while the node is
    /// away, because an expiry would cut its grace period short.
    pub(crate) elapsed: Duration,
    /// Replaces the cluster's grace period while the reservation lasts, if it is longer.
    pub(crate) grace: Option<Duration>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub(crate) enum MemberState {
    Up,
    /// It has rejoined, stores new writes, and is resyncing what it missed.
    CatchingUp,
    /// It is absent but expected back. It keeps its slots, and nothing is copied.
    Away,
    /// Its grace period has ended, or it was removed. Its slots move to other nodes.
    Out,
}

impl MemberState {
    /// Whether a node in this state is running and takes requests.
    pub(crate) fn is_present(self) -> bool {
        matches!(self, Self::Up | Self::CatchingUp)
    }
}
