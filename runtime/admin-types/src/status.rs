use std::time::Duration;

use super::VoterState;

super::json! {
    pub struct Status {
        pub epoch: u64,
        /// Decides which features can be used. It rises by itself once every process understands the next.
        pub format: u16,
        pub health: Health,
        /// The health in a sentence.
        pub verdict: String,
        /// If not, all the rest is the last that one node knew, and may be out of date.
        pub quorum: bool,
        pub nodes: NodeCounts,
        pub slots: SlotCounts,
        pub voters: Vec<VoterStatus>,
        pub disks: usize,
        /// Of the nodes that were heard, like the capacity. Every copy counts.
        pub used_bytes: u64,
        pub capacity_bytes: u64,
        /// An estimate of what recovery and rebalancing have yet to copy.
        pub bytes_to_move: u64,
        /// At the present rate. Absent if nothing is left, or nothing is being copied.
        pub seconds_to_move: Option<u64>,
        /// Of all guests, over the last few seconds.
        pub operations_per_second: u64,
        /// Likewise, by catch-up, repair and moves.
        pub copied_bytes_per_second: u64,
        /// The part of that which returning nodes fetch of what they missed. The rest is bulk recovery.
        pub catch_up_bytes_per_second: u64,
        /// The gravest first.
        pub exceptions: Vec<Exception>,
        /// Every member that is not out is up, every voter votes, and no slot is degraded, moving or stalled.
        pub settled: bool,
        /// Every running node and gateway was heard within this time. Absent if one has not been heard at all.
        pub heard_within_ms: Option<u64>,
    }

    #[derive(Copy, PartialOrd, Ord)]
    pub enum Health {
        /// Every slot has three good copies.
        Ok,
        /// That too, but something needs attention.
        Warning,
        /// Every disk works, some with a copy missing.
        Degraded,
        /// Some I/O is waiting.
        Stalled,
    }

    #[derive(Copy, Default)]
    pub struct NodeCounts {
        pub up: usize,
        pub away: usize,
        pub catching_up: usize,
        pub out: usize,
    }

    #[derive(Copy, Default)]
    pub struct SlotCounts {
        pub in_use: usize,
        /// With fewer than three good copies.
        pub degraded: usize,
        /// Not yet at their target.
        pub moving: usize,
        /// With too few copies to serve.
        pub stalled: usize,
        /// Stalled, and the return of no absent node would help.
        pub lost: usize,
    }

    pub struct VoterStatus {
        pub node: String,
        pub state: VoterState,
    }

    /// Something that is not as it should be.
    pub struct Exception {
        /// A stable name, explained in docs/commands.md.
        pub code: String,
        pub message: String,
        pub next: String,
        /// All the nodes or disks concerned.
        pub names: Vec<String>,
    }

    pub struct Settings {
        pub lease_ms: u64,
        pub grace_ms: u64,
        /// How long a host keeps its disks while its gateway is absent.
        pub hold_ms: u64,
        pub recovery_paused: bool,
        /// For each receiving node.
        pub recovery_cap_bytes_per_second: Option<u64>,
    }

    pub enum SettingsChange {
        GraceMs(u64),
        HoldMs(u64),
        RecoveryPaused(bool),
        RecoveryCapBytesPerSecond(Option<u64>),
    }
}

/// The codes about voters. The membership names all the others.
impl Exception {
    pub const NO_QUORUM: &str = "NO_QUORUM";
    pub const AWAITING_FORCE_QUORUM: &str = "AWAITING_FORCE_QUORUM";
    pub const VOTERS_HEALING: &str = "VOTERS_HEALING";
}

impl Status {
    /// Settled, except that slots may be moving.
    pub fn is_fully_replicated(&self) -> bool {
        let absent = self.nodes.away + self.nodes.catching_up + self.slots.degraded;
        self.quorum && absent == 0 && self.voters.iter().all(|status| status.state.votes())
    }

    pub fn was_heard_within(&self, span: Duration) -> bool {
        self.heard_within_ms.is_some_and(|age| Duration::from_millis(age) <= span)
    }

    /// What a wait is waiting for, in a few words.
    pub fn obstacle(&self) -> &str {
        self.exceptions.first().map_or("not every node has been heard yet", |exception| &exception.message)
    }
}
