//! How the cluster is doing, in counts and in words: what `status` shows and `wait` waits for.

mod backlog;
mod cover;
mod culprits;
mod exception;
mod hints;
mod pools;
mod preview;
mod service;
mod space;
mod stopping;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub use cover::Cover;
use culprits::Culprits;
pub use culprits::DrivePace;
pub use exception::{Code, Exception};
pub use hints::unaccounted_gateways;
use paddock_membership::words::count;
use paddock_membership::{
    MemberState, PoolId, Rates, ReceivedReport, Reports, Seat, SpaceEstimate, Standing, State, store_of,
};
use paddock_types::{DriveId, Epoch, GatewayId, NodeId, Peer, SlotId};
pub use pools::PoolHealth;
pub use preview::Preview;
use serde::{Deserialize, Serialize};
use service::Unserved;
pub use space::{Space, Zone};
pub use stopping::{reason_not_to_reserve, reason_not_to_stop, relied_on_without};

/// Placing a slot takes a draw for each node. Beyond this many, the targets are kept until the placement changes.
const DRAWS_WORTH_REMEMBERING: usize = 2_000_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    pub epoch: Epoch,
    /// The gravest among the exceptions, and at least `Degraded` while a slot is.
    pub level: Level,
    /// One sentence.
    pub verdict: String,
    pub nodes: NodeCounts,
    pub drives: DriveCounts,
    pub slots: SlotCounts,
    pub disks: usize,
    /// In order of name.
    pub stalled_disks: Vec<String>,
    /// Of the running nodes, counting every copy.
    pub used_bytes: u64,
    pub capacity_bytes: u64,
    /// An estimate of what moves and fills have yet to copy.
    pub bytes_to_move: u64,
    /// How long that will take. `None` unless fills have been receiving data for some seconds.
    pub time_to_move: Option<Duration>,
    /// The gravest first, and at most one for each code.
    pub exceptions: Vec<Exception>,
    /// The longest that a running process has gone unheard, or has not accounted for its writes. `None` if a node
    /// was never heard.
    pub longest_silence: Option<Duration>,
    /// Summed over the running processes.
    pub rates: Rates,
    /// The gateways with disks that still say that they do not reach a node, when a wait has outlasted the grace period.
    /// They may lie, so that wait must end. They may not, so it must not succeed.
    pub cut_off_gateways: Vec<String>,
    /// The default pool first.
    pub pools: Vec<PoolHealth>,
    removals_pending: bool,
    has_lost_blocks: bool,
    has_culprits: bool,
    has_drives_set_aside: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Level {
    #[default]
    Ok,
    /// Every slot has its three copies, but something needs attention.
    Warning,
    /// Some disks have fewer than three copies, lost blocks, or no space for new data.
    Degraded,
    /// Some disks are not served.
    Stalled,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeCounts {
    pub up: usize,
    pub away: usize,
    pub catching_up: usize,
    pub out: usize,
}

/// A drive that is absent with its node, or missing within its grace period, is neither.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriveCounts {
    /// Those that are catching up included.
    pub up: usize,
    pub failed: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotCounts {
    pub in_use: usize,
    /// With a replica that is absent, catching up, unverified, without its seat, or known to lack a write.
    pub degraded: usize,
    /// Those of them in which a stand-in takes the new writes.
    pub with_stand_in: usize,
    /// Not yet at their target, whether or not a move is open.
    pub moving: usize,
    /// With too few usable copies to serve. They count as degraded too.
    pub stalled: usize,
    /// With too few copies, even if every node that is away rejoined (no-silent-loss rule).
    pub lost: usize,
}

/// What a pass over the slots finds besides counts.
#[derive(Default)]
struct Findings {
    /// How many slots each node has yet to receive.
    copies_left: BTreeMap<NodeId, u64>,
    /// The drives that have slots still to receive, and to give up.
    incoming: BTreeSet<DriveId>,
    outgoing: BTreeSet<DriveId>,
    /// Slots that the heartbeats say are behind. One slot may be counted by several processes.
    behind: usize,
    /// The gateways whose latest writes no report covers.
    unaccounted: BTreeSet<GatewayId>,
    /// The drives that are out, and those that have lost data, among the replicas of the lost slots.
    out_of_lost_slots: BTreeSet<DriveId>,
    without_data_in_lost_slots: BTreeSet<DriveId>,
    /// Whether a replica of any stalled slot is absent.
    stalls_for_absent_node: bool,
    /// The slots behind those [counts](SlotCounts), as far as the state shows them.
    degraded: Vec<SlotId>,
    moving: Vec<SlotId>,
    stalled: Vec<SlotId>,
    lost: Vec<SlotId>,
    /// How many seats drives have yet to take over from others of their nodes.
    owed_seats: BTreeMap<PoolId, usize>,
}

impl Health {
    /// This places every slot in use, so keep it off the threads that serve I/O.
    pub fn of(state: &State, reports: &Reports) -> Self {
        Self::after_waiting(state, reports, Duration::ZERO)
    }

    /// The health as seen by somebody who has waited this long for the cluster to settle. After long enough,
    /// gateways' reports of missed writes make no slot degraded: see `hints.rs`.
    pub fn after_waiting(state: &State, reports: &Reports, waited: Duration) -> Self {
        Self::find(state, &hints::dated_for_a_wait(state, reports, waited), waited, BTreeSet::new())
    }

    /// The health with regard to every write that had been acknowledged `ago`. A write that no report covers yet counts
    /// as having two copies.
    pub fn covering(state: &State, reports: &Reports, ago: Duration) -> Self {
        Self::find(state, reports, Duration::ZERO, unaccounted_gateways(state, reports, ago))
    }

    fn find(state: &State, reports: &Reports, waited: Duration, unaccounted: BTreeSet<GatewayId>) -> Self {
        let mut health = Self {
            epoch: state.epoch(),
            disks: state.disks().filter(|disk| !disk.is_removed()).count(),
            ..Self::default()
        };
        let mut findings = Findings { unaccounted, ..Findings::default() };
        let space = SpaceEstimate::of(state, reports);
        health.count_nodes(state, &mut findings);
        health.count_slots(state, &mut findings);
        for (node, member) in state.members() {
            let seats: usize = space.owed_seats(node).map(|(_, seats)| seats).sum();
            if seats > 0 {
                // The slots that move between nodes may pay that debt.
                let copies = findings.copies_left.entry(node).or_default();
                *copies = (seats as u64).max(*copies);
                *findings.owed_seats.entry(member.pool).or_default() += seats;
            }
        }
        let owed: usize = findings.owed_seats.values().sum();
        health.slots.moving = health.slots.moving.max(owed.min(health.slots.in_use));
        health.add_reports(state, reports, &mut findings);
        findings.behind += hints::unheard(state, reports).union(&findings.unaccounted).count();
        findings.behind += hints::unreported(state, reports).len();
        // A gateway can forge damage, so it counts no longer than a gateway's word does.
        if waited < state.settings().grace {
            findings.behind += state.slots_to_repair().len();
            let present = state.drives().filter(|(_, record)| record.state.is_present());
            let stores = present.filter_map(|(drive, _)| store_of(reports, drive));
            findings.behind += stores.filter(|store| store.has_unlisted_damage).count();
        }
        // No wait cures a lost block. Its slot does not count as degraded, so that nodes can still be rebooted.
        health.has_lost_blocks = state.lost_blocks().next().is_some();
        let mut cut_off = BTreeSet::new();
        if hints::are_overruled(state, reports, &findings.unaccounted, waited, state.settings().grace) {
            cut_off = &hints::senders(state, reports) | &hints::unheard(state, reports);
            cut_off.retain(|&host| hints::has_disks(state, host));
            findings.behind = 0;
        }
        // Reports do not name their slots, and mostly speak of the same ones as the state.
        findings.behind = findings.behind.min(health.slots.in_use);
        health.slots.degraded = health.slots.degraded.max(findings.behind);
        let backlog = backlog::Backlog::of(state, reports, &findings.copies_left, &space);
        (health.bytes_to_move, health.time_to_move) = (backlog.bytes, backlog.time_left());
        let culprits = Culprits::of(state, reports);
        health.has_culprits = !culprits.is_empty();
        if waited >= state.settings().grace {
            cut_off.extend(culprits.complaining_gateways());
        }
        health.cut_off_gateways = cut_off.into_iter().map(|host| state.host_name(host)).collect();
        health.has_drives_set_aside = state.drives_set_aside().next().is_some();
        let unserved = Unserved::of(state, reports);
        health.exceptions = exception::find(state, reports, &space, &health, &findings, &culprits, &unserved);
        let levels = health.exceptions.iter().map(|each| each.code.level()).chain([unserved.level()]);
        health.level =
            levels.chain((health.slots.degraded > 0).then_some(Level::Degraded)).max().unwrap_or_default();
        health.verdict = health.verdict(&unserved);
        let of_pool = |(pool, _)| PoolHealth::of(pool, (state, reports), &findings, &culprits);
        health.pools = state.pools().map(of_pool).collect();
        health
    }

    /// Whether a `wait` that began this long before the reports were gathered may end, as far as
    /// members and slots go. Older reports could not show the writes that came just before it.
    pub fn is_settled(&self, waited: Duration) -> bool {
        let SlotCounts { degraded, moving, stalled, .. } = self.slots;
        self.nodes.away + self.nodes.catching_up + degraded + moving + stalled == 0
            && !self.removals_pending
            && !self.has_lost_blocks
            && !self.has_culprits
            && self.cut_off_gateways.is_empty()
            && !self.has_drives_set_aside
            && !self.awaits_format()
            && self.longest_silence.is_some_and(|silence| silence <= waited)
    }

    fn count_nodes(&mut self, state: &State, findings: &mut Findings) {
        self.nodes = NodeCounts::of(state.members().map(|(_, member)| member.state));
        self.removals_pending = state.members().any(|(node, _)| state.may_retire(node));
        self.removals_pending |= state.drives_to_retire().next().is_some();
        self.removals_pending |= state.refilling_drives().any(|(_, it)| it.state.is_present());
        for (drive, record) in state.drives() {
            self.drives.up += usize::from(record.state.is_present());
            self.drives.failed += usize::from(record.is_failed() && !state.is_host_out(drive.host()));
            if record.state.is_present() && state.has_lost_data_on(drive) {
                *findings.copies_left.entry(drive.host()).or_default() +=
                    state.unheld_slots(drive).count() as u64;
            }
        }
    }

    fn count_slots(&mut self, state: &State, findings: &mut Findings) {
        let not_up = state.drives().filter(|(_, record)| record.state != MemberState::Up);
        let not_up: BTreeSet<_> = not_up.map(|(drive, _)| drive).collect();
        if state.members().len() * state.slots().count() >= DRAWS_WORTH_REMEMBERING {
            state.placement().remember_targets();
        }
        let mut stalled = Vec::new();
        for (slot, replicas) in state.slots() {
            self.slots.in_use += 1;
            let is_sound = |seat: &Seat| {
                seat.stand_in.is_none()
                    && seat.standing == Standing::Verified
                    && !not_up.contains(&seat.drive)
            };
            if !state.slot(slot).is_some_and(|it| it.seats.iter().all(is_sound)) {
                self.slots.degraded += 1;
                findings.degraded.push(slot);
                if state.is_stalled(slot) {
                    stalled.push(slot);
                }
            }
            let target = state.target(slot).unwrap_or(replicas);
            let incoming_replicas = target.iter().filter(|drive| !replicas.contains(drive));
            if incoming_replicas.clone().next().is_some() || state.planned_move(slot).is_some() {
                self.slots.moving += 1;
                findings.moving.push(slot);
                for &drive in incoming_replicas {
                    *findings.copies_left.entry(drive.host()).or_default() += 1;
                    findings.incoming.insert(drive);
                }
                findings.outgoing.extend(replicas.iter().filter(|drive| !target.contains(drive)));
            }
        }
        (self.slots.stalled, self.slots.with_stand_in) = (stalled.len(), state.stand_in_count());
        for &slot in &stalled {
            let replicas = state.slot(slot).expect("the slot is in use").occupants();
            findings.stalls_for_absent_node |= replicas.iter().any(|&drive| !state.is_present(drive));
            if state.has_lost_data(slot) {
                self.slots.lost += 1;
                findings.lost.push(slot);
                for drive in replicas {
                    if state.is_out(drive) {
                        findings.out_of_lost_slots.insert(drive);
                    } else if state.slot(slot).and_then(|it| it.standing_of(drive)) == Some(Standing::Lost) {
                        findings.without_data_in_lost_slots.insert(drive);
                    }
                }
            }
        }
        self.stalled_disks = state.disks_using(&stalled).iter().map(|disk| disk.name.clone()).collect();
        findings.stalled = stalled;
    }

    fn add_reports(&mut self, state: &State, reports: &Reports, findings: &mut Findings) {
        self.longest_silence = Some(Duration::ZERO);
        for (peer, received) in running(state).map(|peer| (peer, reports.get(&peer))) {
            let longest = hints::longest_silence(state);
            let lag = received.map_or(Duration::ZERO, |it| it.report.gateway.lag.min(longest));
            let age = match peer {
                Peer::Node(_) => received.map(ReceivedReport::greatest_age),
                // Beyond either limit it counts as unheard.
                Peer::Gateway(_) => {
                    Some(received.map_or(longest, |it| it.age.min(longest) + it.transit.min(longest)))
                }
            };
            let silence = age.map(|age| age.saturating_add(lag));
            self.longest_silence = self.longest_silence.zip(silence).map(|(longest, it)| longest.max(it));
            let Some(ReceivedReport { report, .. }) = received else { continue };
            findings.behind += report.gateway.hints_owed as usize;
            self.rates.add(report.rates);
            let Peer::Node(node) = peer else { continue };
            for store in state.running_stores(node, report) {
                findings.behind += store.slots_behind as usize;
                self.used_bytes = self.used_bytes.saturating_add(store.used_bytes);
                self.capacity_bytes = self.capacity_bytes.saturating_add(store.capacity_bytes);
            }
        }
    }

    fn awaits_format(&self) -> bool {
        self.exceptions.iter().any(|it| it.code == Code::FormatTooOld)
    }

    fn verdict(&self, unserved: &Unserved) -> String {
        let SlotCounts { in_use, degraded, .. } = self.slots;
        match self.level {
            _ if self.has_drives_set_aside => {
                "The cluster has lost its latest changes, and some drives wait for the operator.".into()
            }
            _ if self.awaits_format() => "No disk is served until the cluster's format has risen.".into(),
            _ if self.slots.stalled > 0 => {
                format!(
                    "Too few copies are running to serve {} of {}.",
                    self.stalled_disks.len(),
                    count(self.disks.max(self.stalled_disks.len()), "disk")
                )
            }
            _ if let Some(verdict) = unserved.verdict(self.disks) => verdict,
            _ if self.has_lost_blocks => "Every disk is served, but some blocks are lost.".into(),
            _ if degraded > 0 => {
                format!(
                    "Every disk is served, with a copy missing or behind in {degraded} of {}.",
                    count(in_use, "slot")
                )
            }
            Level::Ok => "Every disk is served, with three copies.".into(),
            _ => "Every disk is served, but something needs attention.".into(),
        }
    }
}

/// The processes that should be sending heartbeats: the present nodes and the live standalone gateways.
fn running(state: &State) -> impl Iterator<Item = Peer> {
    let nodes = state.members().filter(|(_, member)| member.state.is_present());
    let standalone = state.standalone_gateways().map(|(gateway, _)| Peer::Gateway(gateway));
    nodes.map(|(node, _)| Peer::Node(node)).chain(standalone)
}
