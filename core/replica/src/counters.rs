//! The replica's counters, which the daemon exports as metrics.

/// What a replica has done since its process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    pub reads: u64,
    /// The part of `reads` that was of snapshots, including the base snapshot of a clone.
    pub snapshot_reads: u64,
    pub writes: u64,
    pub stale_epoch_refusals: u64,
    pub resync_received_bytes: ResyncBytes,
    /// How often a resync task has tried to begin.
    pub resync_task_steps: u64,
    /// How often a held request has been tried again.
    pub held_request_tries: u64,
    /// How many slots the drive has looked at for its rejoins and for lost hints.
    pub reviewed_slots: u64,
    /// The same, for the levellings of an epoch.
    pub reviewed_levellings: u64,
    /// How often a background task has had its turn, and was obsolete or had no source.
    pub fruitless_turns: u64,
    /// Damaged blocks found by reads and scrubs. A block counts again each time it is found.
    pub damaged_blocks: u64,
    pub scrubbed_bytes: u64,
}

/// Everything that resyncs have received, digests and stamps included, by the reason for the resync.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ResyncBytes {
    pub catch_up: u64,
    pub repair: u64,
    pub moves: u64,
}

impl std::ops::AddAssign for Counters {
    fn add_assign(&mut self, other: Self) {
        let Self {
            reads,
            snapshot_reads,
            writes,
            stale_epoch_refusals,
            resync_received_bytes: ResyncBytes { catch_up, repair, moves },
            resync_task_steps,
            held_request_tries,
            reviewed_slots,
            reviewed_levellings,
            fruitless_turns,
            damaged_blocks,
            scrubbed_bytes,
        } = other;
        self.reads += reads;
        self.snapshot_reads += snapshot_reads;
        self.writes += writes;
        self.stale_epoch_refusals += stale_epoch_refusals;
        self.resync_received_bytes.catch_up += catch_up;
        self.resync_received_bytes.repair += repair;
        self.resync_received_bytes.moves += moves;
        self.resync_task_steps += resync_task_steps;
        self.held_request_tries += held_request_tries;
        self.reviewed_slots += reviewed_slots;
        self.reviewed_levellings += reviewed_levellings;
        self.fruitless_turns += fruitless_turns;
        self.damaged_blocks += damaged_blocks;
        self.scrubbed_bytes += scrubbed_bytes;
    }
}

impl ResyncBytes {
    pub fn total(self) -> u64 {
        self.catch_up + self.repair + self.moves
    }
}
