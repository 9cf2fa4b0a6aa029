//! The replica's bounds and timers.

use std::time::Duration;

use paddock_types::RateLimit;

/// Safety depends on none of these, so the simulator varies them freely.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// How long a request that cannot be served yet is held before it is refused.
    pub hold_timeout: Duration,
    /// The memory for held requests. Beyond it, the peers that use most are refused.
    pub max_held_bytes: usize,
    /// The memory for outstanding store operations. Beyond it, the peers that use most are refused.
    pub max_store_bytes: usize,
    /// How fast one gateway may name slots in which this node has missed a write. Each hint costs a
    /// comparison with both other replicas, and that takes priority over moves.
    pub hints: RateLimit,
    /// With less free space than this, the replica tells gateways to reserve space before they write.
    pub low_space_bytes: u64,
    /// How long a space reservation is kept for a write that does not arrive.
    pub reservation_timeout: Duration,
    /// The most objects in one reply that lists objects or their digests.
    pub max_objects_per_page: usize,
    /// The most objects that a summary of a whole slot lists. It describes a larger group by the digests of its parts.
    pub summary_parts: usize,
    /// The same for one of those parts. Each summary makes both drives visit the whole slot, which costs more than a long list.
    pub subgroup_parts: usize,
    /// The most blocks that are fetched or scrubbed at once. This bounds how long a guest waits behind them.
    pub page_blocks: u16,
    /// How many resync tasks of each priority run at once.
    pub max_tasks: usize,
    /// How many steps of one task are under way at once, and how many pages' worth of blocks they may have between them.
    pub max_steps_per_task: usize,
    pub max_pages_per_task: usize,
    /// A source that has unanswered queries and has been silent this long is late, and another is tried.
    pub late_after: Duration,
    /// How long a source is avoided after it has failed.
    pub retry_delay: Duration,
    /// When an unanswered query is overdue, and a report that has had no effect is sent again.
    pub resend_interval: Duration,
    /// How long a queue the windows tolerate: those of requests that give way in the store, of a resync beside guests, and
    /// of one that is below its minimum rate or on a drive without guests.
    pub store_slack: Duration,
    pub resync_slack: Duration,
    pub idle_resync_slack: Duration,
    /// A resync rests whenever an answer's way takes this much longer than the fastest from its source.
    pub slow_answer: Duration,
    /// The rate below which moves do not slow down. That of a slot which lacks a copy is twice this.
    pub min_bytes_per_second: u64,
    /// How long the node first asks to be given no moves, after a slot did not fit.
    pub move_pause: Duration,
    /// Finished resyncs are collected for this long, so that one event reports many.
    pub report_delay: Duration,
    /// Anti-entropy visits one peer at this interval, and rests for `anti_entropy_rest` after the last peer.
    pub anti_entropy_step: Duration,
    pub anti_entropy_rest: Duration,
    /// A background scrub takes at most this long for the whole store, and rests between passes.
    pub scrub_period: Duration,
    pub scrub_rest: Duration,
    /// Work for many slots or disks is done in slices of about so many, and requests are served in between.
    pub slots_per_slice: usize,
    pub slice_interval: Duration,
    /// How soon after an event the store is searched for what can be freed.
    pub reclaim_delay: Duration,
    /// The pause after merging an object of an alias, while guests are being served and there is ample space.
    pub merge_gap: Duration,
}

impl Tuning {
    pub(crate) fn max_blocks_per_task(&self) -> usize {
        self.max_pages_per_task.min(self.max_steps_per_task) * usize::from(self.page_blocks)
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            hold_timeout: Duration::from_secs(1),
            max_held_bytes: 64 << 20,
            max_store_bytes: 96 << 20,
            hints: RateLimit { burst: 16_384, gap: Duration::from_millis(1) },
            low_space_bytes: 256 << 20,
            reservation_timeout: Duration::from_secs(10),
            max_objects_per_page: 256,
            summary_parts: 48,
            subgroup_parts: 384,
            page_blocks: 32,
            max_tasks: 8,
            max_steps_per_task: 64,
            max_pages_per_task: 8,
            late_after: Duration::from_millis(50),
            retry_delay: Duration::from_millis(100),
            resend_interval: Duration::from_secs(2),
            store_slack: Duration::from_micros(100),
            resync_slack: Duration::from_micros(500),
            idle_resync_slack: Duration::from_millis(10),
            slow_answer: Duration::from_micros(3000),
            min_bytes_per_second: 12 << 20,
            move_pause: Duration::from_secs(20),
            report_delay: Duration::from_millis(30),
            anti_entropy_step: Duration::from_secs(2),
            anti_entropy_rest: Duration::from_secs(20),
            scrub_period: Duration::from_secs(7 * 24 * 3600),
            scrub_rest: Duration::from_secs(600),
            slots_per_slice: 256,
            slice_interval: Duration::from_millis(2),
            reclaim_delay: Duration::from_millis(500),
            merge_gap: Duration::from_millis(3),
        }
    }
}
