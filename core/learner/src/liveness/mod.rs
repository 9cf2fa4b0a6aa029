//! Heartbeats and leases (lease rule). Only voters listen, and they answer without asking a leader, so an
//! election disturbs no lease, and no process's traffic grows faster than the cluster.

mod beat;
mod grantors;
mod lease;
mod listener;
mod recent;
mod roll;
mod suspicions;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use paddock_membership::{MemberState, Report, Session, State, View};
use paddock_types::{NodeId, Peer, Position, Time};

pub use self::beat::LivenessMessage;
use self::beat::{Answer, Body, Heartbeat, Progress};
pub(crate) use self::beat::{Standing, Stay};
pub(crate) use self::lease::Grant;
use self::lease::Lease;
use self::listener::Listener;
pub(crate) use self::roll::Roll;
use self::suspicions::Suspicions;
use crate::Config;
use crate::order::Tip;

const BEATS_A_LEASE: u32 = 8;
/// A voter hears everybody. For every so many running processes, those without a voter leave out one more beat
/// after each that is answered. They leave out two at most, so that the lease never runs below a half.
const PROCESSES_PER_SPARED_BEAT: usize = 400;
const MOST_SPARED_BEATS: u32 = 2;
/// A process that has just started tries again after this long, then twice as long, until it has a lease.
const FIRST_GAP: Duration = Duration::from_millis(40);
/// LivenessUpdate for control is gathered for this long, since each costs a copy of the roll.
const GATHER: Duration = Duration::from_millis(10);

pub(crate) fn beat_gap(state: &State) -> Duration {
    state.settings().lease / BEATS_A_LEASE
}

fn spared_beats(state: &State) -> u32 {
    let running = state.gateways().filter(|(_, gateway)| gateway.live).count();
    u32::try_from(running / PROCESSES_PER_SPARED_BEAT)
        .map_or(MOST_SPARED_BEATS, |beats| beats.min(MOST_SPARED_BEATS))
}

/// How long to wait for another process to have counted `span`, since clocks run at different rates.
pub(crate) fn with_margin(span: Duration) -> Duration {
    span + span / 16
}

/// Heartbeats the voters and yields the lease. On a voter it also listens to everybody else.
pub struct Liveness {
    me: Peer,
    session: Session,
    view: Option<Arc<View>>,
    standing: Standing,
    report: Report,
    store_stuck: bool,
    /// What its heartbeats have shown so far.
    progress: Progress,
    /// A voter has heard more from this process than the process remembers. It is about to exit.
    is_reverted: bool,
    lease: Lease,
    listener: Listener,
    suspicions: Suspicions,
    beat_at: Time,
    /// When the last beat was sent to all voters, and how many may still be left out after it.
    beaten: (Time, u32),
    early_gap: Duration,
    roll_at: Time,
    last_awake: Time,
    outputs: VecDeque<LivenessOutput>,
}

#[derive(Clone, Debug)]
pub enum LivenessOutput {
    Send {
        to: Peer,
        beat: LivenessMessage,
    },
    /// The node may serve until then (lease rule).
    Lease(Time),
    /// Pass this to [`Control::liveness_update`](crate::Control::liveness_update).
    Control(LivenessUpdate),
}

/// From [`Control`](crate::Control) to [`Liveness`].
#[derive(Clone, Debug)]
pub struct ControlUpdate {
    pub(crate) view: Arc<View>,
    /// The last entry of that view.
    pub(crate) installed: Tip,
    pub(crate) standing: Standing,
}

/// From [`Liveness`] to [`Control`](crate::Control).
#[derive(Clone, Debug)]
pub struct LivenessUpdate(pub(crate) Tidings);

#[derive(Clone, Debug)]
pub(crate) enum Tidings {
    Grant(Grant),
    Ahead { voter: NodeId, position: Position },
    Closed { node: NodeId, at: Time },
    Roll(Arc<Roll>),
    Reverted,
}

impl Liveness {
    pub fn new(config: &Config, now: Time) -> Self {
        Self {
            me: config.peer(),
            session: config.session,
            view: None,
            standing: Standing::default(),
            report: Report::default(),
            store_stuck: false,
            progress: Progress::default(),
            is_reverted: false,
            lease: Lease::default(),
            listener: Listener::default(),
            suspicions: Suspicions::default(),
            beat_at: Time::NEVER,
            beaten: (now, 0),
            early_gap: FIRST_GAP,
            roll_at: Time::NEVER,
            last_awake: now,
            outputs: VecDeque::new(),
        }
    }

    /// `from` is whom the link has authenticated.
    pub fn receive(&mut self, now: Time, from: Peer, LivenessMessage(body): LivenessMessage) {
        let Some(view) = self.wake(now) else { return };
        match (body, from) {
            (Body::Heartbeat(heartbeat), _) => {
                if self.listener.hear(now, from, *heartbeat, &view) {
                    self.roll_soon(now);
                }
                self.answer(now, from, &view);
            }
            (Body::Answer(answer), Peer::Node(voter)) => self.answered(now, voter, &answer, &view),
            (Body::Answer(_), Peer::Gateway(_)) => {}
        }
    }

    /// The peer's host closed or refused a link, as it does when a process ends. Never call this for a
    /// timeout: it is how a voter knows when another stopped (voter-recovery rule).
    pub fn closed(&mut self, now: Time, peer: Peer) {
        let Some(view) = self.wake(now) else { return };
        if self.listener.closed(now, peer) {
            self.roll_soon(now);
        }
        if let Peer::Node(node) = peer
            && self.standing.watermark.is_some()
        {
            self.tell_control(Tidings::Closed { node, at: now });
            self.lease.closed(node);
            self.renew_lease(now, &view);
        }
    }

    pub fn control_update(&mut self, now: Time, ControlUpdate { view, installed, standing }: ControlUpdate) {
        let before = self.wake(now);
        let was = std::mem::replace(&mut self.standing, standing);
        self.view = Some(view.clone());
        let has_rejoined =
            matches!(self.me, Peer::Node(me) if view.member(me).is_some_and(|it| it.session == self.session));
        self.listener.follow_log(installed, has_rejoined);
        self.listener.follow_voters(now, &view);
        if let Some(before) = &before {
            self.listener.follow_returns(before.epoch(), &view);
        }
        if standing.votes() && !was.votes() {
            self.listener.start_over(now);
            for peer in self.listener.heard_since(|at| now - at < beat_gap(&view) * 2) {
                self.answer(now, peer, &view);
            }
        }
        match before {
            Some(before) if !standing.differs_from(was) && !self.has_caught_up(&before, &view) => {
                let new_voters = view
                    .voters()
                    .filter(|&voter| !before.is_voter(voter) && !self.lease.is_answered_by(voter));
                self.beat(now, &new_voters.collect::<Vec<_>>(), &[]);
            }
            _ => (self.beat_at, self.beaten.1) = (now, 0),
        }
        self.renew_lease(now, &view);
    }

    /// What the next heartbeats will say.
    pub fn set_report(&mut self, report: Report) {
        self.report = report;
    }

    /// No heartbeat leaves while the store is not completing I/O (lease rule).
    pub fn set_store_stuck(&mut self, stuck: bool) {
        self.store_stuck = stuck;
    }

    pub fn poll(&mut self, now: Time) -> Option<LivenessOutput> {
        if self.outputs.is_empty() && now >= self.deadline() {
            let view = self.wake(now)?;
            if now >= self.beat_at {
                self.round(now, &view);
            }
            if now >= self.roll_at {
                self.roll_at = Time::NEVER;
                let roll = Arc::new(self.listener.roll(now, &view));
                self.tell_control(Tidings::Roll(roll));
            }
        }
        self.outputs.pop_front()
    }

    pub fn deadline(&self) -> Time {
        self.beat_at.min(self.roll_at)
    }

    pub fn address_of(&self, peer: Peer) -> Option<&str> {
        let Peer::Node(node) = peer else { return None };
        self.view.as_ref()?.member(node).map(|member| member.address.as_str())
    }

    /// Begins every input. This machine runs at least once a beat, so a longer gap was a pause.
    fn wake(&mut self, now: Time) -> Option<Arc<View>> {
        let gap = now - std::mem::replace(&mut self.last_awake, now);
        let view = self.view.clone()?;
        if gap > beat_gap(&view) * 2 {
            self.listener.start_over(now);
        }
        Some(view)
    }

    fn round(&mut self, now: Time, state: &State) {
        self.early_gap =
            if self.is_leased(now) { beat_gap(state) } else { beat_gap(state).min(self.early_gap) };
        self.beat_at = now + self.early_gap;
        self.early_gap *= 2;
        self.listener.follow_voters(now, state);
        self.listener.tidy(now, state);
        if self.spares_beat(now, state) {
            return;
        }
        let mut silent = Vec::new();
        if self.standing.votes() {
            silent = self.listener.silent(now, state);
        }
        self.suspicions.report(now, &silent, state);
        self.beat(now, &state.voters().collect::<Vec<_>>(), &silent);
        if self.standing.watermark.is_some() {
            self.roll_at = now;
        }
    }

    fn spares_beat(&mut self, now: Time, state: &State) -> bool {
        let (sent, spare) = self.beaten;
        let was_answered =
            self.lease.until() >= sent + state.settings().lease && self.lease.has_all_watermarks();
        let spares = spare > 0 && was_answered && self.standing.watermark.is_none();
        self.beaten = if spares { (sent, spare - 1) } else { (now, spared_beats(state)) };
        spares
    }

    fn beat(&mut self, now: Time, voters: &[NodeId], silent: &[Stay]) {
        if self.store_stuck {
            return;
        }
        let Self { session, standing, mut report, .. } = *self;
        let number = self.progress.heartbeats + 1;
        self.progress = self.progress.join(Progress::of(number, &report));
        if self.is_reverted
            && let Some(store) = &mut report.store
        {
            // Writes since the revert may have carried the store past the watermark that it lost. No drive covers this one.
            store.watermark.commits = u64::MAX;
        }
        for &voter in voters {
            let heartbeat =
                Heartbeat { session, sent: now, standing, report, silent: silent.to_vec(), number };
            self.send(now, Peer::Node(voter), Body::Heartbeat(Box::new(heartbeat)));
        }
    }

    /// A voter that may not vote may have an old disk, and must not make an old epoch look current.
    fn answer(&mut self, now: Time, to: Peer, state: &State) {
        if let Some(mut answer) = self.listener.answer(to, state).filter(|_| self.standing.cleared) {
            answer.renews_lease = !self.suspicions.withholds_lease(now, to, answer.session, state);
            self.send(now, to, Body::Answer(answer));
        }
    }

    fn answered(&mut self, now: Time, voter: NodeId, answer: &Answer, state: &State) {
        if answer.session != self.session || self.is_reverted {
            return;
        }
        if !self.progress.covers(answer.furthest) {
            return self.stop_reverted(now, state);
        }
        if answer.sent > now {
            return;
        }
        if answer.position > state.position() {
            self.tell_control(Tidings::Ahead { voter, position: answer.position });
        }
        self.suspicions.note_answer(voter, answer.sent);
        self.lease.add(voter, answer);
        self.renew_lease(now, state);
    }

    /// The host was put back to an earlier moment together with its memory, so this process has forgotten writes,
    /// votes and stamps without restarting. Only a restart makes the voter-recovery, quorum-write and rejoin rules allow for that.
    fn stop_reverted(&mut self, now: Time, state: &State) {
        self.is_reverted = true;
        self.outputs.push_back(LivenessOutput::Lease(Time::ZERO));
        self.beat(now, &state.voters().collect::<Vec<_>>(), &[]);
        self.tell_control(Tidings::Reverted);
    }

    fn renew_lease(&mut self, now: Time, state: &State) {
        if self.is_reverted {
            return;
        }
        if let Some(grant) = self.lease.renew(now, self.me, state) {
            self.outputs.push_back(LivenessOutput::Lease(grant.until));
            self.tell_control(Tidings::Grant(grant));
        }
    }

    /// If so the voters should hear its report at once: the next wave waits for that.
    fn has_caught_up(&self, before: &State, after: &State) -> bool {
        let Peer::Node(me) = self.me else { return false };
        [before, after].map(|state| state.member(me).map(|member| member.state))
            == [Some(MemberState::CatchingUp), Some(MemberState::Up)]
    }

    fn is_leased(&self, now: Time) -> bool {
        now < self.lease.until()
    }

    fn roll_soon(&mut self, now: Time) {
        if self.standing.watermark.is_some() {
            self.roll_at = self.roll_at.min(now + GATHER);
        }
    }

    fn send(&mut self, now: Time, to: Peer, body: Body) {
        if to == self.me {
            self.receive(now, to, LivenessMessage(body));
        } else {
            self.outputs.push_back(LivenessOutput::Send { to, beat: LivenessMessage(body) });
        }
    }

    fn tell_control(&mut self, tidings: Tidings) {
        self.outputs.push_back(LivenessOutput::Control(LivenessUpdate(tidings)));
    }
}
