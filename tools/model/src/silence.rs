//! A model of what silence means: the lease rule, the epoch-barrier rule, and the wait of a take-over.
//!
//! One *quorum* of replicas follows the log late, and serves while a majority of the grantors that it knows of has
//! answered it. The grantors follow the log late too, for any length of time, since they need not be voters. The leader
//! can always commit. Time passes in ticks. There are three promises:
//!
//! - The quorum never serves under an epoch older than the one before the latest. Quorums of those two always meet.
//!   Its own departure does not count as the latest, since that epoch does not wait for it.
//! - Once a take-over is confirmed, the quorum serves only if it has installed that.
//! - If epochs wait for pledges, as from format 5 on, the quorum stops within a lease of an epoch that it lacks.
//!
//! Heartbeats may also go through a *tunnel*, whose relay keeps the answers for as long as it likes, or dies with them. The
//! promises are the same then, also if the tunnels bring heartbeats and no log, or the other way round.

use clap::ValueEnum;
use fastrand::Rng;

const HOSTS: usize = 6;
const LEASE_TICKS: u8 = 2;
const STEPS: usize = 60;

/// Breaks one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Flaw {
    /// A barrier's wait for leases begins when it is committed, and not when the grantors have settled it.
    WaitBeginsAtCommit,
    /// An epoch needs no grantors if every node that the log counts as leased has confirmed its barrier.
    BarrierSkipsTheDeparted,
    /// A take-over does not wait for the grantors to settle a departure.
    TakeOverSkipsTheDeparted,
    /// A grantor settles a departure as it installs that, although it has just renewed the node's lease.
    GrantsAreForgotten,
    /// A grantor that has restarted grants with whatever its file has.
    RestartedGrantorGrants,
    /// The grantors change again before they have settled their last change.
    ChangesDoNotWait,
    /// The grantors change while a departure is due, or before they have settled it.
    ChangesOvertakeDepartures,
    /// A logged suspicion counts as the end of a lease.
    SuspicionEndsLease,
    /// An epoch needs no pledges.
    NoPledges,
    /// One pledge is enough.
    TooFewPledges,
    /// The leader still counts a pledge after it has logged another entry.
    PledgesAreKept,
    /// A grantor that has restarted catches up without an entry of its own.
    RecoveryNeedsNoEntry,
    /// A relay answers heartbeats in its own words, so a lease runs from when the relay passes an answer on.
    RelayRepeatsAnswers,
    /// An answer from a tunnel counts without the log that it names.
    RelayedAnswersNeedNoLog,
    /// The far end of a tunnel need not be the process that the log has, so a relay can lead to a copy of the grantors.
    TunnelsLeadToCopies,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Entry {
    Barrier,
    /// An epoch in which a seat changes hands.
    Handover,
    /// An epoch in which the quorum's nodes are reported gone.
    Leave,
    /// The quorum's nodes have been silent for much less than a lease.
    Suspect,
    TakeOver,
    /// The host becomes a grantor, or ceases to be one.
    Toggle(usize),
    /// A restarted grantor's own proposal.
    Recovery,
}

#[derive(Clone, Copy, Debug, Default)]
struct Host {
    installed: usize,
    /// It has restarted, and has not yet installed a proposal of its own.
    is_restarting: bool,
    /// For how many ticks the quorum counts its last answer.
    granted: u8,
    /// For how many ticks it remembers an answer that named no departure.
    remembered: u8,
    /// The most that it has told the leader.
    said_settled: usize,
    /// Its answers count only for a quorum that has so many entries.
    pledged: usize,
    /// The leader has its pledge for the next entry.
    has_pledged: bool,
    /// The answer that a relay has.
    relayed: Option<Answer>,
}

#[derive(Clone, Copy, Debug)]
struct Answer {
    /// It counts only for a quorum that has so many entries.
    needs: usize,
    /// For how many ticks it would still count.
    lasts: u8,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Tick,
    Install(Hosts),
    Answer(Hosts),
    AnswerToRelay(Hosts),
    /// The relay gets these answers from a copy, whose log has stood still since the run began.
    AskCopies(Hosts),
    RelayPassesOn(Hosts),
    RelayDies,
    Report(Hosts),
    Pledge(Hosts),
    Restart(usize, usize),
    Recover(usize),
    QuorumInstalls(usize),
    Accuse,
    Commit(Entry),
    ConfirmTakeOver,
}

/// A bit for each host.
type Hosts = u8;

#[derive(Default)]
struct World {
    flaw: Option<Flaw>,
    log: Vec<Entry>,
    hosts: [Host; HOSTS],
    quorum_installed: usize,
    lease: u8,
    /// A majority has once missed the quorum for a lease. Its departure may be committed at any later time.
    is_accused: bool,
    /// The barrier that no epoch has followed yet, and for how many ticks it has waited for leases.
    barrier: Option<(usize, u8)>,
    is_take_over_confirmed: bool,
    has_forgotten_a_grant: bool,
    has_pledges: bool,
    /// For each entry, how many ticks ago it was committed.
    ages: Vec<u8>,
}

/// The first of the seeds that breaks a promise, with its steps.
pub fn search(seeds: std::ops::Range<u64>, flaw: Option<Flaw>) -> Option<(u64, String)> {
    let modes = |seed: u64| [(false, false), (true, false), (seed.is_multiple_of(2), true)].into_iter();
    seeds.into_iter().find_map(|seed| Some((seed, modes(seed).find_map(|mode| run(seed, flaw, mode))?)))
}

fn run(seed: u64, flaw: Option<Flaw>, (has_pledges, has_tunnels): (bool, bool)) -> Option<String> {
    let mut rng = Rng::with_seed(seed);
    let (mut world, mut steps) = (World { flaw, has_pledges, ..World::default() }, Vec::new());
    // A run has changes of the grantors or restarts, since one restart is allowed for only in an even number.
    let has_changes = rng.bool();
    let cut = rng.u8(..);
    for _ in 0..STEPS {
        let hosts = [u8::MAX, cut, !cut, rng.u8(..)][rng.usize(..4)];
        let step = match rng.u8(..if has_pledges { 23 } else { 20 }) {
            0..3 => Step::Tick,
            3..5 => Step::Install(hosts),
            5..8 if has_tunnels => match rng.u8(..12) {
                0..4 => Step::AnswerToRelay(hosts),
                4..9 => Step::RelayPassesOn(hosts),
                9 => Step::AskCopies(hosts),
                10 => Step::RelayDies,
                _ => Step::Answer(hosts),
            },
            5..8 => Step::Answer(hosts),
            8..10 => Step::Report(hosts),
            10..13 if has_changes => Step::Commit(Entry::Toggle(rng.usize(..HOSTS))),
            10 | 11 => Step::Restart(rng.usize(..4), rng.usize(..3)),
            12 => Step::Recover(rng.usize(..4)),
            13 if rng.bool() => Step::QuorumInstalls(rng.usize(1..3)),
            13 => Step::Accuse,
            14 | 15 => Step::Commit(Entry::Barrier),
            16 | 17 => Step::Commit(if rng.bool() { Entry::Handover } else { Entry::Leave }),
            18 => Step::Commit(if rng.bool() { Entry::TakeOver } else { Entry::Suspect }),
            19 => Step::ConfirmTakeOver,
            _ => Step::Pledge(hosts),
        };
        if world.take(step).is_some() {
            steps.push(step);
        }
        if let Some(broken) = world.broken_promise() {
            return Some(format!("{broken}, after {steps:?}"));
        }
    }
    None
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl World {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// How many entries a process needs to have the last one that matches.
    fn position_of(&self, matches: impl Fn(&Entry) -> bool) -> Option<usize> {
        self.log.iter().rposition(matches).map(|index| index + 1)
    }

    fn departure(&self) -> Option<usize> {
        self.position_of(|&it| it == Entry::Leave)
    }

    /// Whether the leader takes the quorum's lease to have ended.
    fn counts_as_gone(&self) -> bool {
        self.departure().is_some()
            || (self.has(Flaw::SuspicionEndsLease) && self.log.contains(&Entry::Suspect))
    }

    fn grantors_at(&self, position: usize) -> Hosts {
        let toggle =
            |hosts, entry: &Entry| if let Entry::Toggle(host) = entry { hosts ^ (1 << host) } else { hosts };
        self.log[..position].iter().fold(0b1111, toggle)
    }

    /// The highest value that a majority of the grantors at that position has reached.
    fn by_majority<T: Ord + Copy>(&self, position: usize, value: impl Fn(&Host) -> T) -> T {
        let mut values = Vec::from_iter(each(self.grantors_at(position)).map(|it| value(&self.hosts[it])));
        values.sort_unstable();
        values[(values.len() - 1) / 2]
    }

    fn is_settled(&self, position: usize) -> bool {
        self.by_majority(self.log.len(), |it| it.said_settled) >= position
    }

    /// `None` if the step cannot be taken now.
    fn take(&mut self, step: Step) -> Option<()> {
        let (head, departure) = (self.log.len(), self.departure().unwrap_or(usize::MAX));
        match step {
            Step::Tick => self.tick(),
            Step::Install(hosts) => each(hosts).for_each(|it| self.hosts[it].installed = head),
            Step::Answer(hosts) => each(hosts).for_each(|it| self.answer(it)),
            Step::AnswerToRelay(hosts) => each(hosts).for_each(|it| self.answer_to_relay(it)),
            Step::AskCopies(hosts) => {
                require(self.has(Flaw::TunnelsLeadToCopies))?;
                each(hosts)
                    .for_each(|it| self.hosts[it].relayed = Some(Answer { needs: 0, lasts: LEASE_TICKS }));
            }
            Step::RelayPassesOn(hosts) => each(hosts).for_each(|it| self.pass_on(it)),
            Step::RelayDies => self.hosts.iter_mut().for_each(|it| it.relayed = None),
            Step::Report(hosts) => {
                let forgets = self.has(Flaw::GrantsAreForgotten);
                for host in each(hosts) {
                    let host = &mut self.hosts[host];
                    let limit = if host.remembered > 0 && !forgets { departure - 1 } else { head };
                    if !host.is_restarting {
                        host.said_settled = host.said_settled.max(host.installed.min(limit));
                    }
                }
            }
            Step::Pledge(hosts) => {
                for host in each(hosts) {
                    (self.hosts[host].pledged, self.hosts[host].has_pledged) = (head + 1, true);
                }
            }
            Step::Restart(host, lost) => {
                let host = &mut self.hosts[host];
                require(host.remembered == 0 || !self.has_forgotten_a_grant)?;
                self.has_forgotten_a_grant |= host.remembered > 0;
                (host.installed, host.remembered) = (host.installed.saturating_sub(lost), 0);
                (host.is_restarting, host.pledged) = (true, 0);
            }
            Step::Recover(host) => {
                if self.has_pledges && !self.has(Flaw::RecoveryNeedsNoEntry) {
                    self.commit(Entry::Recovery)?;
                }
                (self.hosts[host].installed, self.hosts[host].is_restarting) = (self.log.len(), false);
            }
            Step::QuorumInstalls(count) => self.quorum_installed = head.min(self.quorum_installed + count),
            Step::Accuse => {
                require(self.lease == 0)?;
                self.is_accused = true;
            }
            Step::Commit(entry) => self.commit(entry)?,
            Step::ConfirmTakeOver => {
                let take_over = self.position_of(|&it| it == Entry::TakeOver)?;
                let is_settled = self.has(Flaw::TakeOverSkipsTheDeparted)
                    || self.departure().is_none_or(|it| self.is_settled(it));
                require(self.quorum_installed >= take_over || (self.counts_as_gone() && is_settled))?;
                self.is_take_over_confirmed = true;
            }
        }
        self.lease = self.lease.max(self.by_majority(self.quorum_installed, |it| it.granted));
        Some(())
    }

    fn tick(&mut self) {
        for host in &mut self.hosts {
            (host.granted, host.remembered) =
                (host.granted.saturating_sub(1), host.remembered.saturating_sub(1));
            host.relayed = host.relayed.map(|it| Answer { lasts: it.lasts.saturating_sub(1), ..it });
        }
        self.lease = self.lease.saturating_sub(1);
        self.ages.iter_mut().for_each(|age| *age += 1);
        if let Some((position, waited)) = self.barrier
            && (self.is_settled(position) || self.has(Flaw::WaitBeginsAtCommit))
        {
            self.barrier = Some((position, waited + 1));
        }
    }

    /// An answer counts only for a quorum that has installed all that the grantor has, or has pledged to wait for.
    fn answer(&mut self, host: usize) {
        let Host { installed, is_restarting, pledged, .. } = self.hosts[host];
        if installed.max(pledged) <= self.quorum_installed
            && (!is_restarting || self.has(Flaw::RestartedGrantorGrants))
        {
            self.hosts[host].granted = LEASE_TICKS;
            if self.departure().is_none_or(|departure| installed < departure) {
                self.hosts[host].remembered = LEASE_TICKS;
            }
        }
    }

    /// The grantor cannot know whether its answer will count, and remembers it all the same.
    fn answer_to_relay(&mut self, host: usize) {
        let departure = self.departure().unwrap_or(usize::MAX);
        let host = &mut self.hosts[host];
        if !host.is_restarting {
            host.relayed = Some(Answer { needs: host.installed.max(host.pledged), lasts: LEASE_TICKS });
            if host.installed < departure {
                host.remembered = LEASE_TICKS;
            }
        }
    }

    fn pass_on(&mut self, host: usize) {
        let Some(Answer { needs, lasts }) = self.hosts[host].relayed else { return };
        if needs <= self.quorum_installed || self.has(Flaw::RelayedAnswersNeedNoLog) {
            let lasts = if self.has(Flaw::RelayRepeatsAnswers) { LEASE_TICKS } else { lasts };
            self.hosts[host].granted = self.hosts[host].granted.max(lasts);
        }
    }

    fn commit(&mut self, entry: Entry) -> Option<()> {
        match entry {
            Entry::Barrier => {
                require(self.barrier.is_none())?;
                self.barrier = Some((self.log.len() + 1, 0));
            }
            Entry::Handover | Entry::Leave => {
                let (barrier, waited) = self.barrier?;
                let leaves = entry == Entry::Leave;
                require(!leaves || (self.is_accused && self.departure().is_none()))?;
                let is_skipped = self.counts_as_gone() && self.has(Flaw::BarrierSkipsTheDeparted);
                require(self.is_settled(barrier) || is_skipped)?;
                let has_confirmed = self.quorum_installed >= barrier;
                require(has_confirmed || self.counts_as_gone() || leaves || waited >= LEASE_TICKS)?;
                require(!self.has_pledges || self.has_enough_pledges())?;
                self.barrier = None;
            }
            Entry::Recovery => {}
            Entry::TakeOver | Entry::Suspect => require(!self.log.contains(&entry))?,
            Entry::Toggle(host) => {
                let last = self.position_of(|it| matches!(it, Entry::Toggle(_))).unwrap_or(0);
                require(self.is_settled(last) || self.has(Flaw::ChangesDoNotWait))?;
                let is_departing = self.is_accused && self.departure().is_none_or(|it| !self.is_settled(it));
                require(!is_departing || self.has(Flaw::ChangesOvertakeDepartures))?;
                require((self.grantors_at(self.log.len()) ^ (1 << host)).count_ones() >= 3)?;
            }
        }
        self.log.push(entry);
        self.ages.push(0);
        if !self.has(Flaw::PledgesAreKept) {
            self.hosts.iter_mut().for_each(|host| host.has_pledged = false);
        }
        Some(())
    }

    fn has_enough_pledges(&self) -> bool {
        match self.flaw {
            Some(Flaw::NoPledges) => true,
            Some(Flaw::TooFewPledges) => self.hosts.iter().any(|it| it.has_pledged),
            _ => self.by_majority(self.log.len(), |it| it.has_pledged),
        }
    }

    fn broken_promise(&self) -> Option<&'static str> {
        let has_left = self.departure().is_some_and(|it| it <= self.quorum_installed);
        require(self.lease > 0 && !has_left)?;
        let missed = self.log[self.quorum_installed..].iter();
        let missed = Vec::from_iter(missed.filter(|it| matches!(it, Entry::Handover | Entry::Leave)));
        if matches!(missed[..], [_, .., Entry::Handover]) {
            return Some("the quorum serves two epochs late");
        }
        let mut lacked = self.log.iter().zip(&self.ages).skip(self.quorum_installed);
        if self.has_pledges
            && lacked.any(|(it, &age)| matches!(it, Entry::Handover | Entry::Leave) && age >= LEASE_TICKS)
        {
            return Some("the quorum serves an epoch that ended a lease ago");
        }
        let lacks_take_over = self.log[self.quorum_installed..].contains(&Entry::TakeOver);
        (self.is_take_over_confirmed && lacks_take_over).then_some("the quorum serves a host that was fenced")
    }
}

fn each(hosts: Hosts) -> impl Iterator<Item = usize> {
    (0..HOSTS).filter(move |host| hosts & (1 << host) != 0)
}
