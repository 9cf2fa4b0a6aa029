/// What a replica has done since its process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    pub reads: u64,
    /// Those of the reads that were of a snapshot, or of the image under a clone.
    pub snapshot_reads: u64,
    pub writes: u64,
    pub stale_epoch_refusals: u64,
    pub resync_received_bytes: ResyncBytes,
    /// Blocks that a read or a scrub found damaged, each time that one did.
    pub damaged_blocks: u64,
    pub scrubbed_bytes: u64,
}

/// All that resyncs received, digests and stamps included, by the reason for the resync.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ResyncBytes {
    pub catch_up: u64,
    pub repair: u64,
    pub moves: u64,
}

impl ResyncBytes {
    pub fn total(self) -> u64 {
        self.catch_up + self.repair + self.moves
    }
}
