//! The gateway's bounds and timers.

use std::time::Duration;

/// These affect speed and memory only: none of the product's promises depends on any of them.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// The bounds of the hedge delay, which follows the usual latency. A request that has been unanswered for
    /// that long is overdue, and a read then asks another replica.
    pub hedge_min: Duration,
    pub hedge_max: Duration,
    /// A read waits this much longer for a late replica before it turns to one that is catching up.
    pub catch_up_delay: Duration,
    /// A late replica is avoided for a few times as long as it was late, and at most this long.
    pub avoid_max: Duration,
    /// A replica that answers nothing for this long gets only pings until it does.
    pub silence: Duration,
    /// The time between pings, and before the first retry of a request that a replica refused.
    pub retry: Duration,
    /// An unanswered request is sent again after this long, then after twice as long, and so on, but only once its
    /// replica has answered a later one.
    pub resend: Duration,
    /// An unanswered request counts as lost after this long, and no longer takes up its replica's window.
    pub forget: Duration,
    /// The most bytes that one replica may have unanswered. Further requests for it wait, and a write that
    /// the other replicas acknowledge meanwhile is replaced by a hint.
    pub window_bytes: usize,
    /// Hints are collected for this long before they are sent. Each late answer from their replica postpones
    /// them by up to `hint_delay`, but they are sent after `hint_max` at the latest.
    pub hint_min: Duration,
    pub hint_delay: Duration,
    pub hint_max: Duration,
    /// The time between two probes of a link, unless half a lease is longer.
    pub probe_interval: Duration,
    /// How many probes a node sends at once in each round, to find slow ports. Zero turns that off.
    pub probes_per_burst: u64,
    /// An open that would be refused waits this long for an event that may be on its way, such as the disk's
    /// creation or its release by another host.
    pub open_timeout: Duration,
    /// An event that has had no effect after this long is proposed again.
    pub repropose: Duration,
    /// How much of one drive's work a node's transfers may take, over all disks. Those for which somebody waits may take
    /// as much again.
    pub transfer_bytes_per_second: u64,
    /// How many of a node's transfers have a turn at once, and likewise how many of those for which somebody waits.
    pub transfers_at_once: usize,
    /// A transfer's turn ends after this long, if another waits for one.
    pub transfer_turn: Duration,
    /// A reconciliation that has not ended after this long is also begun by other nodes.
    pub reconciliation_help_delay: Duration,
    /// How many reads the floor checks of all disks may have under way, apart from those that something waits for.
    pub floor_check_reads: usize,
    /// Beyond this many batches of floors in doubt, over all disks, the oldest are forgotten, unless they are owed a check.
    pub batches_in_doubt: usize,
    /// So many of the disks that are being opened, sealed or closed are looked at in one turn, unless their records change.
    pub disks_per_slice: usize,
    /// A block status or a discard that is longer than this lists its slots, so as to skip the objects that do not exist.
    pub unlisted_bytes: u32,
    /// A larger read is cut into pieces, which overlap on the drives and the links, and use several replicas.
    pub read_piece_blocks: u16,
    /// A read asks a clone and its base together if so many of the clone's last eight reads have needed the base.
    pub base_reads_for_head_start: u32,
    /// A request that has waited this long is logged, with what it waits for. `None` turns that off.
    pub slow_request: Option<Duration>,
    pub fairness: Fairness,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            hedge_min: Duration::from_millis(1),
            hedge_max: Duration::from_millis(40),
            catch_up_delay: Duration::from_millis(10),
            avoid_max: Duration::from_secs(5),
            silence: Duration::from_millis(250),
            retry: Duration::from_millis(25),
            resend: Duration::from_millis(500),
            forget: Duration::from_secs(10),
            window_bytes: 32 << 20,
            hint_min: Duration::from_millis(250),
            hint_delay: Duration::from_secs(1),
            hint_max: Duration::from_secs(10),
            probe_interval: Duration::from_millis(2500),
            probes_per_burst: 32,
            open_timeout: Duration::from_millis(400),
            repropose: Duration::from_secs(1),
            transfer_bytes_per_second: 256 << 20,
            transfers_at_once: 32,
            transfer_turn: Duration::from_millis(250),
            reconciliation_help_delay: Duration::from_secs(10),
            floor_check_reads: 16,
            batches_in_doubt: 1024,
            disks_per_slice: 32,
            unlisted_bytes: 64 << 20,
            read_piece_blocks: 64,
            base_reads_for_head_start: 6,
            slow_request: Some(Duration::from_secs(5)),
            fairness: Fairness::default(),
        }
    }
}

/// The scheduler's bounds. Work is counted in units of one small read.
#[derive(Clone, Debug)]
pub struct Fairness {
    /// The work that every disk may always have under way.
    pub window: u64,
    /// The further work that the deep disks may have under way between them.
    pub shared_window: u64,
    /// A disk's requests are bulk if it has had more work than this outstanding, on average over its latest `memory` requests.
    pub bulk_load: u64,
    pub memory: u64,
    /// With more than this it is busy. The 16 mixed requests that a guest has outstanding over NBD weigh less.
    pub busy_load: u64,
    /// A disk that asks less often than this is idle, and nobody gives way to it.
    pub idle_gap: Duration,
    /// How much work at its usual rate a disk may make up for before it gives way.
    pub max_credit: Duration,
    pub slice_blocks: u16,
    /// The slack of the [window](paddock_types::AdaptiveWindow) of the disks that are throttled, if they share the worker with a quiet disk.
    /// If not, most of their queue is on their own thread, where that disk does not feel it.
    pub slack: Duration,
    pub distant_slack: Duration,
    /// About the longest queue that a worker builds on its links while no disk is quiet.
    pub link_slack: Duration,
}

impl Default for Fairness {
    fn default() -> Self {
        Self {
            window: 8,
            shared_window: 1024,
            bulk_load: 48,
            busy_load: 96,
            memory: 1024,
            idle_gap: Duration::from_millis(100),
            max_credit: Duration::from_secs(4),
            slice_blocks: 16,
            slack: Duration::from_micros(100),
            distant_slack: Duration::from_micros(1500),
            link_slack: Duration::from_millis(10),
        }
    }
}
