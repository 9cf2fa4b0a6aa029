//! Names the links and drives that pass heartbeats, and yet do not carry data as they should (culprit rule).
//!
//! Status, `wait` and maintenance all go by this one judgement.

use std::collections::{BTreeMap, BTreeSet};

use paddock_membership::words::list;
use paddock_membership::{Pace, Reports, State};
use paddock_types::{DriveId, GatewayId, NodeId, Peer};

use crate::hints::has_disks;

/// A slow drive takes this many times as long as its like.
const SLOW_FACTOR: u32 = 5;
/// A drive that answers within this time is not slow, however quick the others are.
const QUICK_MICROS: u32 = 5_000;
/// With fewer, a slow drive could be its own median.
const MIN_COMPARED: usize = 3;
/// One node alone may have a bad path of its own.
const MIN_WITNESSES: usize = 2;

pub(crate) struct Culprits {
    /// Each with the process that complains first. A standalone gateway is heard only if it has a disk.
    pub(crate) links: Vec<(Peer, NodeId)>,
    /// The nodes whose port is slow, or loses packets.
    pub(crate) slow_ports: Vec<NodeId>,
    pub(crate) slow_drives: Vec<DrivePace>,
}

/// How quickly a drive serves guests, beside its like.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DrivePace {
    pub drive: DriveId,
    pub pace: Pace,
    pub is_slow: bool,
}

impl Culprits {
    pub(crate) fn of(state: &State, reports: &Reports) -> Self {
        let matters =
            |&(from, _): &(Peer, NodeId)| !matches!(from, Peer::Gateway(id) if !has_disks(state, id));
        Self {
            links: state.broken_links(reports).into_iter().filter(matters).collect(),
            slow_ports: slow_ports(state, reports),
            slow_drives: DrivePace::all(state, reports).into_iter().filter(|it| it.is_slow).collect(),
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.links.is_empty() && self.slow_ports.is_empty() && self.slow_drives.is_empty()
    }

    pub(crate) fn complaining_gateways(&self) -> impl Iterator<Item = GatewayId> {
        self.links.iter().filter_map(|link| match link.0 {
            Peer::Gateway(id) => Some(id),
            Peer::Node(_) => None,
        })
    }

    /// The names of the hosts to blame, each with a few words on its links. A link is blamed on the end that has more
    /// broken ones, or else on both. So a gateway cannot have a sound node named without being named itself.
    pub(crate) fn blamed_hosts(&self, state: &State) -> Vec<(String, String)> {
        let mut partners = BTreeMap::<_, BTreeSet<_>>::new();
        for &(from, to) in &self.links {
            partners.entry(from).or_default().insert(Peer::Node(to));
            partners.entry(Peer::Node(to)).or_default().insert(from);
        }
        let blamed = partners.iter().filter(|(_, own)| own.iter().any(|it| partners[it].len() <= own.len()));
        let describe = |(&host, partners): (&Peer, &BTreeSet<Peer>)| {
            let (name, mut partners) =
                (state.peer_name(host), Vec::from_iter(partners.iter().map(|&it| state.peer_name(it))));
            partners.sort();
            let words = format!("{name} (to {})", list(&partners));
            (name, words)
        };
        blamed.map(describe).collect()
    }
}

impl DrivePace {
    /// Of the present drives that serve guests, the slowest first.
    ///
    /// A drive's like are those of its pool and size, or of its pool if those are too few. Its best ten seconds of the last minute are
    /// held against their worst, so a load that slows them all names none, not even as it comes or goes.
    pub fn all(state: &State, reports: &Reports) -> Vec<Self> {
        let present = state.drives().filter(|(_, record)| record.state.is_present());
        let paces = Vec::from_iter(present.filter_map(|(drive, _)| {
            let heard =
                reports.get(&Peer::Node(drive.host())).filter(|it| it.age < state.settings().lease)?;
            let store = heard.report.stores.get(drive)?;
            Some((drive, store.capacity_bytes >> 30, store.pace?))
        }));
        let mut classes = BTreeMap::<_, Vec<_>>::new();
        for &(drive, size, pace) in &paces {
            for class in [None, Some(size)] {
                classes.entry((state.pool_of(drive), class)).or_default().push(pace);
            }
        }
        classes.retain(|_, paces| paces.len() >= MIN_COMPARED);
        let limits = BTreeMap::from_iter(classes.into_iter().map(|(class, paces)| {
            let limit = |of| median(&paces, of).saturating_mul(SLOW_FACTOR);
            (class, (limit(|it| it.latencies_micros.1).max(QUICK_MICROS), limit(|it| it.efforts_micros.1)))
        }));
        let mut all = Vec::from_iter(paces.into_iter().map(|(drive, size, pace)| {
            let pool = state.pool_of(drive);
            let limits = limits.get(&(pool, Some(size))).or_else(|| limits.get(&(pool, None)));
            let is_slow = limits.is_some_and(|&(latency, effort)| {
                pace.latencies_micros.0 > latency && pace.efforts_micros.0 > effort
            });
            Self { drive, pace, is_slow }
        }));
        all.sort_by_key(|it| std::cmp::Reverse(it.pace.latency_micros));
        all
    }
}

/// Only nodes are believed.
fn slow_ports(state: &State, reports: &Reports) -> Vec<NodeId> {
    let mut witnesses = BTreeMap::<_, usize>::new();
    for (&peer, heard) in reports {
        if matches!(peer, Peer::Node(node) if state.is_host_present(node))
            && heard.age < state.settings().lease
        {
            for node in heard.report.gateway.probed.slow() {
                *witnesses.entry(node).or_default() += 1;
            }
        }
    }
    witnesses.retain(|&node, &mut count| count >= MIN_WITNESSES && state.is_host_present(node));
    witnesses.into_keys().collect()
}

fn median(paces: &[Pace], of: fn(&Pace) -> u32) -> u32 {
    let mut values = Vec::from_iter(paces.iter().map(of));
    *values.select_nth_unstable(paces.len() / 2).1
}
