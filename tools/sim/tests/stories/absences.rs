//! Drives that are levelled away, in a random mix with all that can happen before they end (unclean-disk and
//! reconciliation rules). Seeded runs seldom keep either in force for long, so here their ends are held up.

use paddock_membership::{Command, Intent, MemberState};
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Interception, Traffic};

use crate::layers::{finish_transfers, hold_transfers};
use crate::{MOMENT, minutes, monday, seven_nodes};

const WORDS: [&str; 4] = ["tuesday", "wednesday", "thursday", "friday"];
const BLOCKS: u64 = 3;

struct Mix {
    cluster: Cluster,
    guest: Guest,
    first: Block,
    random: u64,
    away: Option<HostId>,
    /// The consistency checks, the transfers and the resyncs, while they are held up.
    held: [Option<Interception>; 3],
    snapshots: Vec<String>,
    has_drained: bool,
}

/// The simulator checks every answer, and audits the copies of every write.
#[test]
fn no_answer_is_wrong_whatever_happens_while_a_replica_is_levelled_away() {
    for seed in 0..16 {
        let mut mix = Mix::new(seed);
        for step in 0..40 {
            mix.step(step);
        }
        mix.end();
    }
}

#[test]
fn no_answer_is_wrong_if_a_quorum_is_forced_while_a_replica_is_levelled_away() {
    for seed in 0..8 {
        let mut mix = Mix::new(seed);
        for step in 0..30 {
            mix.step(step);
            if step == 20 {
                mix.force_quorum();
            }
        }
        mix.end();
    }
}

impl Mix {
    fn new(seed: u64) -> Self {
        println!("seed {seed}");
        let (cluster, guest, first) = monday(seven_nodes());
        let (away, held, snapshots, has_drained) = Default::default();
        Self { cluster, guest, first, random: seed, away, held, snapshots, has_drained }
    }

    /// A blackout takes every log but the leader's.
    fn force_quorum(&mut self) {
        let cluster = &mut self.cluster;
        cluster.wait_until(|cluster| cluster.leader().is_some());
        let (survivor, away) = (cluster.leader().unwrap(), Vec::from_iter(self.away.take()));
        cluster.stop_all(&cluster.nodes_but(&away), Ending::PowerLoss);
        for node in cluster.nodes_but(&[survivor]) {
            cluster.lose_log(node);
        }
        for node in cluster.nodes() {
            cluster.launch(node);
        }
        cluster.run_for(minutes(1));
        cluster.force_quorum_back_to(survivor);
        cluster.wait_until(|cluster| cluster.nodes().into_iter().all(|node| cluster.takes_requests(node)));
        self.reopen(self.guest.gateway);
    }

    fn step(&mut self, step: usize) {
        let (block, node) = (self.first.plus(self.below(BLOCKS)), self.any_replica());
        let word = WORDS[step % WORDS.len()];
        match self.below(16) {
            0..=2 => self.without(&[node], |cluster, guest| _ = cluster.begin_write(guest, block, word)),
            3..=5 => self.without(&[node], |cluster, guest| _ = cluster.begin_read(guest, block)),
            6 | 7 => {
                let others = self.cluster.nodes_but(&[node]);
                let writes = self.cluster.intercept(Traffic::Writes, &[self.guest.gateway], &others);
                self.cluster.begin_write(self.guest, block, word);
                self.cluster.run_for(MOMENT / 10);
                self.cluster.stop(self.guest.gateway, Ending::PowerLoss);
                self.cluster.lose(writes);
                self.stop(node);
                self.cluster.launch(self.guest.gateway);
                let other = 1 + usize::from(self.guest.gateway == self.cluster.gateway(1));
                self.reopen(self.cluster.gateway(other));
            }
            8 => self.stop(node),
            9 | 10 => self.start(),
            11 => self.hold_or_release(),
            12 => {
                self.snapshots.push(format!("day-{step}"));
                self.cluster.command(Command::Snapshot { disk: block.disk, name: format!("day-{step}") });
            }
            13 if !self.snapshots.is_empty() => {
                let nth = self.below(self.snapshots.len() as u64);
                let name = self.snapshots.remove(usize::try_from(nth).unwrap());
                self.cluster.command(Command::RemoveSnapshot { disk: block.disk, name });
            }
            14 if !self.has_drained => {
                self.has_drained = true;
                self.cluster
                    .command(Command::SetIntent { node: self.cluster.id(node), intent: Intent::Drain });
            }
            _ if self.is_whole() || (self.away.is_none() && self.below(4) == 0) => {
                self.cluster.wipe(node);
                self.cluster.start(node);
            }
            _ => self.hold_or_release(),
        }
        let moments = u32::try_from(self.below(4)).unwrap();
        self.cluster.run_for(MOMENT * moments);
    }

    fn reopen(&mut self, gateway: HostId) {
        self.cluster.command(Command::TakeOver { disk: self.first.disk });
        self.cluster.run_for(MOMENT);
        self.cluster.wait_until(|cluster| cluster.disk(self.first).ownership.owner().is_none());
        self.cluster.readmit(gateway, self.first);
        self.guest = self.cluster.open(gateway, self.first);
    }

    /// Begins a request that these nodes do not get for a while.
    fn without(&mut self, nodes: &[HostId], begin: impl FnOnce(&mut Cluster, Guest)) {
        let requests = self.cluster.intercept(Traffic::Io, &[self.guest.gateway], nodes);
        begin(&mut self.cluster, self.guest);
        self.cluster.run_for(MOMENT);
        self.cluster.lose(requests);
    }

    fn stop(&mut self, node: HostId) {
        if self.away.is_none() {
            let ending = if self.below(3) == 0 { Ending::PowerLoss } else { Ending::Goodbye };
            self.cluster.stop(node, ending);
            self.cluster.wait_until(|cluster| !cluster.member(node).state.is_present());
            self.away = Some(node);
        }
    }

    fn start(&mut self) {
        if let Some(node) = self.away.take() {
            if self.below(2) == 0 && self.held[0].is_none() {
                self.held[0] = Some(self.cluster.intercept_all(Traffic::ConsistencyChecks));
            }
            self.cluster.start(node);
        }
    }

    fn hold_or_release(&mut self) {
        let nth = usize::try_from(self.below(3)).unwrap();
        self.held[nth] = match (self.held[nth].take(), nth) {
            (Some(interception), _) => return self.cluster.release(interception),
            (None, 0) => Some(self.cluster.intercept_all(Traffic::ConsistencyChecks)),
            (None, 1) => Some(hold_transfers(&mut self.cluster)),
            (None, _) => Some(self.cluster.intercept_all(Traffic::Resyncs)),
        };
    }

    fn is_whole(&self) -> bool {
        self.cluster.nodes().into_iter().all(|node| self.cluster.member(node).state == MemberState::Up)
    }

    fn end(mut self) {
        if let Some(node) = self.away {
            self.cluster.start(node);
        }
        for interception in self.held.into_iter().flatten() {
            self.cluster.release(interception);
        }
        // A drive may have been wiped while another was without power.
        if self.cluster.state().is_lost(self.cluster.slot_id(self.first)) {
            self.cluster.accept_loss();
            self.reopen(self.guest.gateway);
        }
        finish_transfers(&mut self.cluster);
        self.cluster.settle();
        for block in (0..BLOCKS).map(|number| self.first.plus(number)) {
            for silent in self.cluster.replicas(block) {
                self.cluster.read_from(&self.cluster.nodes_but(&[silent]), self.guest, block);
            }
        }
    }

    fn any_replica(&mut self) -> HostId {
        let nth = usize::try_from(self.below(3)).unwrap();
        self.cluster.replicas(self.first)[nth]
    }

    fn below(&mut self, bound: u64) -> u64 {
        self.random =
            self.random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (self.random >> 33) % bound
    }
}
