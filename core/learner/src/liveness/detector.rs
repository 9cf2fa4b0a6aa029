//! A voter's side of the heartbeats: who was heard when, and who is gone (lease rule).
//!
//! Silence counts only while this voter was listening. One that is new, has restarted or was itself
//! paused counts everybody as just heard.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use paddock_membership::{Report, Session, State};
use paddock_types::{Epoch, NodeId, Peer, RateLimit, RateLimiter, Time};

use super::beat::{Answer, Heartbeat, Memory, Progress, Stay};
use super::grantors::Grantors;
use super::recent::RecentEntries;
use super::roll::{Record, Roll};
use super::{BEATS_A_LEASE, beat_gap, spared_beats, with_margin};
use crate::order::Tip;

/// Processes that never joined are forgotten after this many leases.
const FORGET_AFTER: u32 = 8;
const REMEMBERED_SESSIONS: usize = 16;
/// Fewer may be delayed ones of a process that died before this voter started. They may be of any age, so they do not
/// let the voter vouch for a drive (rejoin rule), unless one shows that it is recent.
const HEARTBEATS_OF_A_LIVE_PROCESS: u32 = 3;

/// Enough for a gateway to start and to stop.
const GATEWAY_NEWS_BURST: u32 = 4;

#[derive(Debug, Default)]
pub(super) struct Listener {
    records: BTreeMap<Peer, Record>,
    /// Each peer's earlier processes, the latest first.
    ended: BTreeMap<Peer, VecDeque<(Session, Progress)>>,
    /// Since when this voter has known of each stay, and listened without a break. For a gateway, no earlier
    /// than the last heartbeat of the very process that said hello.
    watched: BTreeMap<Stay, Time>,
    /// Each voter's latest word on who is silent.
    verdicts: BTreeMap<NodeId, (Time, Vec<Stay>)>,
    grantors: Grantors,
    gateway_news: RateLimiter,
    /// When this voter last began to listen, as after a pause.
    listening_since: Time,
    recent_entries: RecentEntries,
}

impl Listener {
    pub(super) fn start_over(&mut self, now: Time) {
        self.listening_since = now;
        self.watched.clear();
        self.verdicts.clear();
    }

    /// Returns whether control should hear of it soon.
    pub(super) fn hear(&mut self, now: Time, from: Peer, heartbeat: Heartbeat, state: &State) -> bool {
        let Heartbeat { session, sent, standing, report, silent, number } =
            heartbeat.sanitized_for_gateway(from, state);
        let mut furthest = Progress::of(number, &report);
        if let Some(last) = self.records.get_mut(&from).filter(|last| last.session == session) {
            furthest = furthest.join(last.furthest);
            last.furthest = furthest;
            if last.sent > sent {
                return false;
            }
        }
        let last = self.records.get(&from).copied();
        if let Some(last) = last.filter(|last| last.session != session) {
            furthest = furthest.join(self.change_session(from, &last, session));
        }
        if let Peer::Gateway(gateway) = from
            && state.gateway(gateway).is_some_and(|member| member.session == session)
            && let Some(since) = Stay::of(from, state).and_then(|stay| self.watched.get_mut(&stay))
        {
            *since = now;
        }
        let restarted = last.is_some_and(|last| last.session != session);
        // It may have been on its way over one link when another closed.
        let closed_at =
            last.and_then(|last| last.closed_at).filter(|&at| !restarted && now - at < beat_gap(state) / 2);
        let earlier_watermark =
            last.and_then(|last| last.earlier_watermark.max(last.watermark().filter(|_| restarted)));
        let same = last.filter(|_| !restarted);
        let first_heard = same.map_or(now, |last| last.first_heard);
        let heartbeats = same.map_or(1, |last| last.heartbeats.saturating_add(u32::from(sent > last.sent)));
        let is_recent =
            standing.watermark.is_some_and(|watermark| self.recent_entries.contains(watermark.tip));
        let is_alive =
            is_recent || heartbeats >= HEARTBEATS_OF_A_LIVE_PROCESS && now - first_heard >= beat_gap(state);
        let mut serving_watermark = last.and_then(|last| last.serving_watermark);
        if let Peer::Node(node) = from
            && is_alive
            && state.member(node).is_some_and(|member| member.session == session)
        {
            serving_watermark = serving_watermark.max(report.store.map(|store| store.watermark));
        }
        let mut heard_until_end = last.and_then(|last| last.heard_until_end);
        if let (Peer::Node(node), Some(last)) = (from, last)
            && state.member(node).is_some_and(|member| member.session == last.session)
        {
            let has_ended = restarted && last.is_within(longest_gap(state), now);
            heard_until_end = has_ended.then_some(last.session);
        }
        let record = Record {
            at: now,
            session,
            sent,
            standing,
            report,
            first_heard,
            heartbeats,
            furthest,
            earlier_watermark,
            serving_watermark,
            return_heard: last.and_then(|last| last.return_heard),
            closed_at,
            is_prompt: now - self.listening_since > beat_gap(state),
            heard_until_end,
        };
        self.records.insert(from, record);
        let accuses = !silent.is_empty();
        if let Peer::Node(voter) = from {
            if standing.votes() {
                self.verdicts.insert(voter, (now, silent));
            } else {
                self.verdicts.remove(&voter);
            }
        }
        let is_behind = |report: Report| report.store.is_some_and(|store| store.slots_behind > 0);
        let caught_up = last.is_some_and(|last| is_behind(last.report)) && !is_behind(report);
        let is_news =
            accuses || restarted || caught_up || last.is_none_or(|last| last.standing.differs_from(standing));
        // Each piece of news has the leader copy the roll and plan again.
        let limit = RateLimit { burst: GATEWAY_NEWS_BURST, gap: beat_gap(state) };
        match from {
            Peer::Node(_) => is_news,
            Peer::Gateway(gateway) => is_news && self.gateway_news.try_take(now, limit, gateway, 1),
        }
    }

    /// Remembers how far the peer's last process came, and returns the same for `session` if it was heard before.
    /// A host that is reverted together with its memory brings back a process that seemed to have ended.
    fn change_session(&mut self, peer: Peer, last: &Record, session: Session) -> Progress {
        let ended = self.ended.entry(peer).or_default();
        let known = ended.iter().position(|&(earlier, _)| earlier == session).and_then(|at| ended.remove(at));
        ended.push_front((last.session, last.furthest));
        ended.truncate(REMEMBERED_SESSIONS);
        known.map(|(_, progress)| progress).unwrap_or_default()
    }

    /// The peer's process has ended. Returns whether control should hear of it soon.
    pub(super) fn closed(&mut self, now: Time, peer: Peer) -> bool {
        let open = self.records.get_mut(&peer).filter(|record| record.closed_at.is_none());
        open.map(|record| record.closed_at = Some(now)).is_some() && matches!(peer, Peer::Node(_))
    }

    pub(super) fn answer(&self, to: Peer, state: &State) -> Option<Answer> {
        let record @ &Record { session, sent, earlier_watermark, furthest, .. } = self.records.get(&to)?;
        let mut memory = Memory::Nothing;
        if record.remembers(to, state) || record.has_heard_return(to, state) {
            memory = record.heard_until_end.map_or(Memory::Heartbeats, Memory::UntilEnd);
        }
        let position = state.position();
        Some(Answer { session, sent, position, earlier_watermark, memory, furthest, renews_lease: true })
    }

    pub(super) fn heard_since(&self, since: impl Fn(Time) -> bool) -> Vec<Peer> {
        self.records.iter().filter(|(_, record)| since(record.at)).map(|(&peer, _)| peer).collect()
    }

    /// Those that this voter has not heard for longer than the lease. Call it once a beat.
    pub(super) fn silent(&mut self, now: Time, state: &State) -> Vec<Stay> {
        let lease = state.settings().lease;
        self.watched =
            Stay::all(state).map(|stay| (stay, self.watched.get(&stay).copied().unwrap_or(now))).collect();
        let heard = |stay: Stay, since: Time| match stay.peer() {
            // A dead gateway's hello can be ordered after its successor's, whose heartbeats must not keep it alive.
            Peer::Gateway(_) => since,
            node @ Peer::Node(_) => self.records.get(&node).map_or(since, |record| record.at.max(since)),
        };
        let silent =
            self.watched.iter().filter(|&(&stay, &since)| now - heard(stay, since) > with_margin(lease));
        silent.map(|(&stay, _)| stay).collect()
    }

    pub(super) fn tidy(&mut self, now: Time, state: &State) {
        let is_member = |peer| matches!(peer, Peer::Node(node) if state.member(node).is_some());
        self.records.retain(|&peer, record| {
            now - record.at < state.settings().lease * FORGET_AFTER || is_member(peer)
        });
        self.ended.retain(|peer, _| self.records.contains_key(peer));
    }

    /// Notes the returns since the epoch `before` of the processes that this voter has heard (rejoin rule).
    pub(super) fn follow_returns(&mut self, before: Epoch, state: &State) {
        if state.epoch() == before {
            return;
        }
        for (node, member) in state.members().filter(|(_, member)| member.rejoin_epoch > before) {
            if let Some(record) = self.records.get_mut(&Peer::Node(node))
                && record.session == member.session
            {
                record.return_heard = Some(member.rejoin_epoch);
            }
        }
    }

    pub(super) fn follow_log(&mut self, installed: Tip, has_rejoined: bool) {
        self.recent_entries.install(installed, has_rejoined);
    }

    pub(super) fn follow_voters(&mut self, now: Time, state: &State) {
        self.grantors.follow(now, state);
    }

    pub(super) fn roll(&mut self, now: Time, state: &State) -> Roll {
        let recent: Duration = beat_gap(state) * (BEATS_A_LEASE / 4);
        self.verdicts.retain(|&voter, (at, _)| state.is_voter(voter) && now - *at < recent);
        let mut deaf: BTreeMap<Stay, Vec<NodeId>> = BTreeMap::new();
        for (&voter, (_, silent)) in &self.verdicts {
            silent.iter().for_each(|&stay| deaf.entry(stay).or_default().push(voter));
        }
        deaf.retain(|_, voters| self.grantors.are_met_by(now, state, voters));
        let gone = deaf.into_keys().collect();
        let spared = beat_gap(state) * spared_beats(state);
        Roll { taken: now, recent, spared, records: self.records.clone(), gone }
    }
}

/// A voter that has not heard a process for longer has missed a heartbeat, or the process has stopped.
fn longest_gap(state: &State) -> Duration {
    beat_gap(state) * (2 + spared_beats(state))
}
