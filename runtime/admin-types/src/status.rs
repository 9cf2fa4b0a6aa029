//! The cluster's health and its settings.

use std::time::Duration;

use super::{DriveCounts, Kind, Pool, Problem, VoterState};

super::json! {
    /// The drives of one zone that are meant to hold data. Absent ones count as they were last heard.
    pub struct ZoneSpace {
        pub name: String,
        #[serde(default = "crate::default_pool")]
        pub pool: String,
        pub capacity_bytes: u64,
        /// What of that can be filled. A zone holds only one copy, so the other zones must have room for two.
        pub usable_bytes: u64,
        pub used_bytes: u64,
        /// How full its fullest drive is.
        pub fullest_percent: u8,
        /// More space in this zone would let guests write more, while more in some other would not.
        pub limits_writes: bool,
    }

    pub struct Status {
        pub epoch: u64,
        /// No node can serve under this epoch or an earlier one, since each has left it or lost its lease.
        pub retired_epoch: u64,
        /// Decides which features can be used. It rises by itself once every process understands the next.
        pub format: u16,
        pub health: Health,
        /// The health in a sentence.
        pub verdict: String,
        /// Whether the node that answered reaches a majority of the voters. If not, all other fields are the
        /// last that it knew, and may be out of date.
        pub quorum: bool,
        pub nodes: NodeCounts,
        pub drives: DriveCounts,
        pub slots: SlotCounts,
        pub voters: Vec<VoterStatus>,
        /// The nodes whose majority grants the leases. Absent if they are the voters.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub grantors: Vec<String>,
        pub disks: usize,
        /// Summed over the nodes whose heartbeats were received, as is the capacity. Every copy counts.
        pub used_bytes: u64,
        pub capacity_bytes: u64,
        /// About how much guests can write before the fullest drive is full. Absent drives count as they were last heard.
        pub writable_bytes: u64,
        /// In order of pool, and then of name. A node without a zone is a zone of its own.
        #[serde(default)]
        pub zones: Vec<ZoneSpace>,
        /// The default pool first. The other fields cover all pools together.
        #[serde(default)]
        pub pools: Vec<Pool>,
        /// The sum of the disks' sizes.
        pub provisioned_bytes: u64,
        /// An estimate of what recovery and rebalancing have yet to copy.
        pub bytes_to_move: u64,
        /// How long that copying will take at the present rate. Absent if nothing is left, or nothing is
        /// being copied.
        pub seconds_to_move: Option<u64>,
        /// Of all guests, over the last few seconds.
        pub operations_per_second: u64,
        /// Copied between replicas over the last few seconds, by resyncs of every kind.
        pub copied_bytes_per_second: u64,
        /// The part of that rate with which rejoining nodes fetch the writes that they missed. The rest is
        /// bulk recovery.
        pub catch_up_bytes_per_second: u64,
        /// The most serious first.
        pub exceptions: Vec<Exception>,
        /// Every member that is not out is up, every voter votes, no slot is degraded, moving or stalled,
        /// and no block is lost.
        pub settled: bool,
        /// The gateways with disks that still do not reach a node, by their own word, once `waited_ms` has passed the
        /// grace period. The cluster may then never settle. Absent if there are none.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub cut_off_gateways: Vec<String>,
        /// Every running node and gateway has sent a heartbeat within this time. Absent if one of them has
        /// sent none at all.
        pub heard_within_ms: Option<u64>,
    }

    #[derive(Copy, PartialOrd, Ord)]
    pub enum Health {
        /// Every slot has three good copies.
        Ok,
        /// Every slot has three good copies, but something needs attention.
        Warning,
        /// Every disk works, some with a copy missing, or with lost blocks.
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
        /// With fewer than three good copies. A block with none shows as `BLOCKS_LOST` instead.
        pub degraded: usize,
        /// Those of them in which a stand-in takes the third copy of new writes.
        pub with_stand_in: usize,
        /// Not yet at their target.
        pub moving: usize,
        /// With too few copies to serve.
        pub stalled: usize,
        /// Stalled, and would stay so even if every absent node rejoined.
        pub lost: usize,
    }

    pub struct VoterStatus {
        pub node: String,
        pub state: VoterState,
        /// Given only while there is no quorum, and only if the voter answers.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub process: Option<VoterProcess>,
    }

    pub struct VoterProcess {
        /// Differs from one start of the node to the next.
        pub session: String,
        /// Its event log has all that it ever acknowledged, unless its drive is an old copy.
        pub has_whole_log: bool,
        /// Its event log ends with a change of voters that this status lacks, and that may have taken effect.
        #[serde(default)]
        pub knows_of_other_voters: bool,
    }

    /// A forced quorum applies only to the processes that the operator has seen.
    #[serde(deny_unknown_fields)]
    pub struct ForceQuorum {
        /// The `voters` of the status on which the decision rests.
        pub voters: Vec<VoterStatus>,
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
        /// How long a removed disk stays in the trash.
        #[serde(default)]
        pub trash_ms: u64,
        pub recovery_paused: bool,
        /// For each receiving node.
        pub recovery_cap_bytes_per_second: Option<u64>,
        /// Whether `accept-loss --whole-copies` runs by itself when the grace period ends.
        #[serde(default)]
        pub trusts_whole_copies: bool,
        /// It runs after this delay, if that ends first.
        #[serde(default)]
        pub whole_copies_after_ms: Option<u64>,
    }

    pub enum SettingsChange {
        GraceMs(u64),
        HoldMs(u64),
        TrashMs(u64),
        TrustsWholeCopies(bool),
        TrustsWholeCopiesAfterMs(u64),
        RecoveryPaused(bool),
        RecoveryCapBytesPerSecond(Option<u64>),
    }
}

/// The codes that concern the voters. `paddock_health::Code` has all the others.
impl Exception {
    pub const NO_QUORUM: &str = "NO_QUORUM";
    pub const NO_LEASES: &str = "NO_LEASES";
    pub const AWAITING_FORCE_QUORUM: &str = "AWAITING_FORCE_QUORUM";
    pub const BACKUP_OVERDUE: &str = "BACKUP_OVERDUE";
    pub const MIRROR_LAGGING: &str = "MIRROR_LAGGING";
    pub const MIRROR_SPLIT: &str = "MIRROR_SPLIT";
    pub const CREDENTIALS_EXPIRING: &str = "CREDENTIALS_EXPIRING";
    pub const VOTERS_HEALING: &str = "VOTERS_HEALING";
}

impl Status {
    pub fn pool(&self, name: &str) -> Result<&Pool, Problem> {
        self.pools.iter().find(|pool| pool.name == name).ok_or_else(|| {
            let problem = Problem::new(Kind::Invalid, "no_such_pool", format!("there is no pool {name:?}"));
            problem.next("paddock pool list")
        })
    }

    /// This status with the counts of one pool, for a wait that other pools must not hold up.
    pub fn within(&self, pool: &str) -> Result<Self, Problem> {
        let &Pool { nodes, slots, settled, .. } = self.pool(pool)?;
        let mut status = Self { nodes, slots, ..self.clone() };
        status.settled = settled && status.is_fully_replicated();
        Ok(status)
    }

    /// Whether every member is up, every voter votes and no slot is degraded. Unlike `settled`, this allows
    /// slots to be moving, and blocks to be lost.
    pub fn is_fully_replicated(&self) -> bool {
        let absent = self.nodes.away + self.nodes.catching_up + self.slots.degraded;
        // Only a leader leaves out the reports of a process that has restarted and not yet rejoined.
        let has_leader = self.voters.iter().any(|status| status.state == VoterState::Leading);
        self.quorum && has_leader && absent == 0 && self.voters.iter().all(|status| status.state.votes())
    }

    /// The exception that names lost blocks, if nothing else keeps the cluster from being settled.
    pub fn only_lost_blocks(&self) -> Option<&Exception> {
        let lost = self.exceptions.iter().find(|exception| exception.code == "BLOCKS_LOST");
        lost.filter(|_| !self.settled && self.is_fully_replicated() && self.slots.moving == 0)
    }

    /// Whether every running process has sent a heartbeat within the last `span`. A node that has just died
    /// is still listed as up for a lease, so a caller that waits for a healthy cluster must check this too.
    pub fn was_heard_within(&self, span: Duration) -> bool {
        self.heard_within_ms.is_some_and(|age| Duration::from_millis(age) <= span)
    }

    /// Why the cluster is not settled, in a few words.
    pub fn obstacle(&self) -> &str {
        self.exceptions.first().map_or("not every node has been heard yet", |exception| &exception.message)
    }
}

impl ForceQuorum {
    /// Refuses to force a minority. That could not go on now, and would later give up what the silent voters have.
    pub fn check(&self) -> Result<(), Problem> {
        let running = self.voters.iter().filter(|voter| voter.process.is_some()).count();
        if (1..=self.voters.len() / 2).contains(&running) {
            return Err(Self::refusal("half the voters or more are silent"));
        }
        Ok(())
    }

    pub fn refusal(cause: &str) -> Problem {
        Problem::new(Kind::Failed, "nothing_to_force", "there is no quorum to force")
            .because(cause)
            .next("paddock status")
    }
}
#[cfg(test)]
mod tests {
    use super::*;

    fn without_absent_nodes(voters: [VoterState; 3]) -> Status {
        Status {
            epoch: 7,
            format: 1,
            health: Health::Ok,
            verdict: String::new(),
            quorum: true,
            nodes: NodeCounts { up: 3, ..NodeCounts::default() },
            drives: DriveCounts::default(),
            slots: SlotCounts::default(),
            voters: voters.map(|state| VoterStatus { node: String::new(), state, process: None }).into(),
            disks: 0,
            cut_off_gateways: Vec::new(),
            grantors: Vec::new(),
            used_bytes: 0,
            capacity_bytes: 0,
            writable_bytes: 0,
            zones: Vec::new(),
            pools: Vec::new(),
            provisioned_bytes: 0,
            bytes_to_move: 0,
            seconds_to_move: None,
            retired_epoch: 0,
            operations_per_second: 0,
            copied_bytes_per_second: 0,
            catch_up_bytes_per_second: 0,
            exceptions: Vec::new(),
            settled: false,
            heard_within_ms: Some(1),
        }
    }

    /// The node had a quorum when the request began, and the leader stepped down before it was asked for its reports.
    #[test]
    fn a_status_that_no_leader_has_reported_does_not_show_three_copies() {
        use VoterState::{Leading, Voting};
        assert!(without_absent_nodes([Leading, Voting, Voting]).is_fully_replicated());
        assert!(!without_absent_nodes([Voting; 3]).is_fully_replicated());
    }
}
