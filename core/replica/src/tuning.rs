use std::time::Duration;

use paddock_types::RateLimit;

/// The replica's bounds and timers. No promise depends on any of them.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// A request that cannot be answered yet is held this long, if fewer than this many bytes are.
    pub hold_timeout: Duration,
    pub max_held_bytes: usize,
    /// While the store has this much to read and write, the peers that have most of it are refused more.
    pub max_store_bytes: usize,
    /// How fast one gateway may name slots in which this node has missed a write. Each costs a comparison with
    /// both other replicas, which goes before moves.
    pub hints: RateLimit,
    /// A store with less room than this tells gateways to ask before they write.
    pub low_space_bytes: u64,
    /// How long room is kept for a write that does not come.
    pub reservation_timeout: Duration,
    /// The most objects in one page of a survey.
    pub survey_objects: usize,
    /// The most parts in one summary. At least 2.
    pub summary_parts: usize,
    /// The most blocks fetched or scrubbed at once, which is how long a guest may have to wait.
    pub page_blocks: u16,
    /// How many resyncs of each urgency run at once, and how many steps of each.
    pub max_sessions: usize,
    pub max_steps_per_session: usize,
    /// A source that owes an answer and has been silent this long is late: another is asked.
    pub late_after: Duration,
    /// How long a source that failed is left alone.
    pub retry_delay: Duration,
    /// When an unanswered query, or a notice without effect, is sent again.
    pub resend_interval: Duration,
    /// How fast background work may go while guests are being served, and when they are not.
    pub busy_bytes_per_second: u64,
    pub idle_bytes_per_second: u64,
    /// A resync slows down whenever an answer takes this much longer than it can, to at least this rate.
    pub slow_answer: Duration,
    pub min_bytes_per_second: u64,
    /// Notices gather this long, so that one event carries many.
    pub report_delay: Duration,
    /// The anti-entropy compares with one peer this often, and rests between rounds.
    pub anti_entropy_step: Duration,
    pub anti_entropy_rest: Duration,
    /// A background scrub takes at most this long for the whole store, and rests between passes.
    pub scrub_period: Duration,
    pub scrub_rest: Duration,
    /// How soon after an event the store is searched for what can be freed.
    pub reclaim_delay: Duration,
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
            survey_objects: 256,
            summary_parts: 48,
            page_blocks: 32,
            max_sessions: 8,
            max_steps_per_session: 8,
            late_after: Duration::from_millis(50),
            retry_delay: Duration::from_millis(100),
            resend_interval: Duration::from_secs(2),
            busy_bytes_per_second: 96 << 20,
            idle_bytes_per_second: 1 << 30,
            slow_answer: Duration::from_millis(3),
            min_bytes_per_second: 12 << 20,
            report_delay: Duration::from_millis(30),
            anti_entropy_step: Duration::from_secs(2),
            anti_entropy_rest: Duration::from_secs(20),
            scrub_period: Duration::from_secs(7 * 24 * 3600),
            scrub_rest: Duration::from_secs(600),
            reclaim_delay: Duration::from_millis(500),
        }
    }
}
