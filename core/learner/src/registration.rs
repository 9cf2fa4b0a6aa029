//! A process's own comings and goings: a node's join or return (rejoin rule), a gateway's hello, and goodbye.

use std::time::Duration;

use paddock_membership::{Arrival, Departure, Event, Intent, Outcome, ProposalId, Refusal, State};
use paddock_types::{Epoch, Losses, NodeId, Peer, Time, Watermark};

use crate::liveness::{Grant, Stay};
use crate::output::Outbox;
use crate::{Config, Exit, Output, Role};

/// The rest of the cluster may be stopping too, so that no goodbye can be ordered.
const GOODBYE_WITHIN: Duration = Duration::from_millis(700);
/// What is then left for the last write.
const EXIT_WITHIN: Duration = Duration::from_secs(1);

pub(crate) struct Presence {
    config: Config,
    returning: Option<Rejoining>,
    /// A gateway says hello at each start, even if its predecessor is not yet reported gone.
    said_hello: bool,
    /// The one proposal that is on its way.
    open: Option<ProposalId>,
    goodbye: Option<Goodbye>,
    refusal: Option<Refusal>,
    /// Whether the node had a voter when it last asked to return.
    asked_as_voter: bool,
    exited: bool,
}

struct Rejoining {
    found: Watermark,
    lost: Losses,
    /// This process's latest return epoch when the return was asked for.
    after: Option<Epoch>,
}

struct Goodbye {
    began: Time,
    watermark: Option<Watermark>,
    /// Only the disk is still waited for.
    given_up: bool,
}

impl Presence {
    pub(crate) fn new(config: Config) -> Self {
        Self {
            config,
            returning: None,
            said_hello: false,
            open: None,
            goodbye: None,
            refusal: None,
            asked_as_voter: false,
            exited: false,
        }
    }

    pub(crate) fn request_rejoin(&mut self, state: &State, found: Watermark, lost: Losses) {
        self.returning = Some(Rejoining { found, lost, after: self.rejoin_epoch(state) });
    }

    /// Whether the store has been put back to before its watermark in the log. The file has probably gone with it.
    pub(crate) fn is_rolled_back(&self, state: &State) -> bool {
        let member = self.config.node().and_then(|me| state.member(me));
        self.returning.as_ref().zip(member).is_some_and(|(Rejoining { found, .. }, member)| {
            member.session != self.config.session
                && found.store == member.watermark.store
                && !found.covers(member.watermark)
        })
    }

    pub(crate) fn goodbye(&mut self, now: Time, watermark: Option<Watermark>) {
        self.goodbye.get_or_insert(Goodbye { began: now, watermark, given_up: false });
    }

    pub(crate) fn is_leaving(&self) -> bool {
        self.goodbye.is_some()
    }

    /// What to propose next, if anything. Tell [`Self::proposed`] its id.
    pub(crate) fn wish(&mut self, now: Time, state: &State, grant: Grant) -> Option<Event> {
        // A removed node stays while it has a voter, since its vote may be needed to take that away. Then it asks
        // once more: the voters that order the answer know for good that they no longer need it.
        let seated = self.config.node().is_some_and(|me| state.is_voter(me));
        self.asked_as_voter |= seated;
        // The operator may also have thought better of it meanwhile.
        let member = self.config.node().and_then(|me| state.member(me));
        let is_wanted = member.is_some_and(|member| member.intent != Intent::Remove);
        let asks_again = is_wanted || (self.asked_as_voter && !seated);
        self.refusal.take_if(|refusal| matches!(refusal, Refusal::Removed { .. }) && asks_again);
        if self.open.is_some() || self.refusal.is_some() {
            return None;
        }
        if let Some(goodbye) = &self.goodbye {
            return self.stay(state).map(|stay| stay.end(Departure::Goodbye, goodbye.watermark));
        }
        // A process that the voters cannot hear would only be reported gone again.
        if now >= grant.until {
            return None;
        }
        let name = || self.config.name.clone();
        let Role::Node { zone, weight, address } = &self.config.role else {
            let me = self.config.peer();
            let is_due = !self.said_hello || Stay::of(me, state).is_none() || state.poses_as_node(me);
            return is_due.then(|| Event::GatewayHello { name: name(), session: self.config.session });
        };
        let returning = self.returning.as_ref().filter(|_| grant.has_all_watermarks)?;
        self.asked_as_voter = seated;
        Some(Event::Arrive(Box::new(Arrival {
            name: name(),
            zone: zone.clone(),
            weight: *weight,
            address: address.clone(),
            session: self.config.session,
            previous_rejoin: member.map(|member| member.rejoin_epoch),
            drive_watermark: returning.found,
            heard_watermark: grant.earlier_watermark,
            losses: returning.lost.clone(),
            is_remembered: grant.is_remembered,
        })))
    }

    pub(crate) fn proposed(&mut self, id: ProposalId) {
        self.open = Some(id);
    }

    /// Returns whether the proposal was this machine's.
    pub(crate) fn ordered(&mut self, id: ProposalId, outcome: &Outcome) -> bool {
        if self.open.take_if(|open| *open == id).is_none() {
            return false;
        }
        match outcome {
            Ok(()) => self.said_hello = true,
            Err(Refusal::Stale) => {}
            Err(refusal) => self.refusal = Some(refusal.clone()),
        }
        true
    }

    /// Must follow each `Install`.
    pub(crate) fn installed(&mut self, state: &State, outbox: &mut Outbox) {
        if let Some(epoch) = self.rejoin_epoch(state)
            && let Some(Rejoining { found, .. }) = self.returning.take_if(|it| it.after < Some(epoch))
        {
            let me = self.config.node().expect("only nodes return");
            let forfeited = state.replaceable_slots(me, found.boot).collect();
            outbox.push(Output::Rejoined { epoch, forfeited });
        }
    }

    /// `has_duties` is whether the voters still need this node; `is_written`, whether its file is up to date.
    pub(crate) fn exit(
        &mut self,
        now: Time,
        state: &State,
        has_duties: impl FnOnce() -> bool,
        is_written: bool,
    ) -> Option<Exit> {
        let is_gone = self.open.is_none() && self.stay(state).is_none();
        let exit = match (&mut self.goodbye, &self.refusal) {
            _ if self.exited => return None,
            (Some(goodbye), _) => {
                goodbye.given_up |= now >= goodbye.began + GOODBYE_WITHIN;
                let is_done = is_written && (goodbye.given_up || (is_gone && !has_duties()));
                (is_done || now >= goodbye.began + EXIT_WITHIN).then_some(Exit::Goodbye)
            }
            (None, Some(Refusal::Removed { .. }))
                if self.asked_as_voter || state.is_voter(NodeId::of(&self.config.name)) =>
            {
                None
            }
            (None, refusal) => refusal.clone().map(Exit::Refused),
        };
        self.exited = exit.is_some();
        exit
    }

    pub(crate) fn deadline(&self) -> Time {
        let goodbye = self.goodbye.as_ref().filter(|_| !self.exited);
        goodbye.map_or(Time::NEVER, |goodbye| {
            goodbye.began + if goodbye.given_up { EXIT_WITHIN } else { GOODBYE_WITHIN }
        })
    }

    /// The latest that this very process made.
    fn rejoin_epoch(&self, state: &State) -> Option<Epoch> {
        let member = state.member(self.config.node()?)?;
        (member.session == self.config.session).then_some(member.rejoin_epoch)
    }

    /// `None` unless the cluster counts this very process as running.
    fn stay(&self, state: &State) -> Option<Stay> {
        let session = match self.config.peer() {
            Peer::Node(node) => state.member(node)?.session,
            Peer::Gateway(gateway) => state.gateway(gateway)?.session,
        };
        Stay::of(self.config.peer(), state).filter(|_| session == self.config.session)
    }
}
