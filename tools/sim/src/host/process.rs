//! One process: the production cores, each on a thread of its own that takes turns.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use paddock_consensus::{self as group, Config, Control, Liveness, LivenessOutput};
use paddock_gateway::{self as gateway, Gateway};
use paddock_membership::{Attachment, ClientIdentity, Disk, Event, Report, View};
use paddock_replica::{self as replica, Replica};
use paddock_store::{MemoryDevice, Store};
use paddock_types::{
    Allowance, DiskId, GatewayId, Generation, NodeId, OBJECT_BYTES, Peer, Position, Time, Watermark,
};
use paddock_wire::{Refusal, ReplyBody};

use super::{Effect, HostId, Input, Link, Packet, Thread, ToControl, ToData, ToGateway, ToLiveness};
use crate::check::Meters;
use crate::clock::Clock;
use crate::network::Lane;
use crate::setup::Tunings;

pub(crate) struct Process {
    host: HostId,
    pub(crate) life: usize,
    pub(crate) attachment: Attachment,
    tunings: Tunings,
    pub(crate) clock: Clock,
    pub(crate) threads: [Schedule; 4],
    pub(crate) control: Control,
    pub(crate) liveness: Liveness,
    /// The store, until the first view lets a replica take it.
    store: Option<(NodeId, Store)>,
    pub(crate) replica: Option<Replica>,
    /// What the replica has installed.
    replica_view: Option<Arc<View>>,
    pub(crate) gateway: Option<Gateway>,
    pub(crate) gateway_view: Option<Arc<View>>,
    meters: Meters,
    /// The generation in which the gateway last took each disk. Attaching anew to fail a write does not count.
    pub(crate) generations: BTreeMap<DiskId, Generation>,
    /// The latest claim that this process has had on each disk.
    pub(crate) admissions: BTreeMap<DiskId, Admission>,
    /// By the process's own clock.
    pub(crate) lease: Time,
    /// When the process last had no lease, in true time.
    pub(crate) unleased_at: Time,
    /// The watermarks of recent heartbeats, each with when it was read, by this clock and in true time.
    watermarks_sent: VecDeque<(Time, Time, Watermark)>,
    /// The latest of those that a majority of voters have heard, as a lease proves.
    pub(crate) heard: Option<(Time, Watermark)>,
    /// The highest watermark in each node's answers to the gateway, of those under the gateway's own epoch.
    pub(crate) watermarks_seen: BTreeMap<NodeId, Watermark>,
    /// The device finishes nothing before this true time.
    pub(crate) disk_hung_until: Time,
    /// It has been asked to stop, and has yet to.
    pub(crate) is_leaving: bool,
    /// Peers with an open link of the group layer, which need no address.
    pub(crate) linked: BTreeSet<(Peer, Lane)>,
}

/// The claim under which a gateway process admits a disk's clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Admission {
    /// Where the host's claim began, which may have been under an earlier process.
    pub(crate) claim: Position,
    /// Where this process first saw the claim as its own. Its writes come after those of every earlier one.
    pub(crate) seen_at: Position,
}

/// When a thread runs, in true time.
#[derive(Debug)]
pub(crate) struct Schedule {
    pub(crate) inbox: VecDeque<Input>,
    pub(crate) wakes_at: Time,
    pub(crate) held_until: Time,
}

impl Process {
    pub(crate) fn new(
        (host, life): (HostId, usize),
        config: Config,
        tunings: Tunings,
        clock: Clock,
        now: Time,
        file: &[u8],
        store: Option<Store>,
    ) -> Self {
        let idle = |_| Schedule { inbox: VecDeque::new(), wakes_at: Time::NEVER, held_until: Time::ZERO };
        Self {
            host,
            life,
            attachment: Attachment { gateway: GatewayId::of(&config.name), session: config.session },
            tunings,
            clock,
            threads: std::array::from_fn(idle),
            store: store.map(|store| (NodeId::of(&config.name), store)),
            liveness: Liveness::new(&config, clock.read(now)),
            control: Control::new(config, file, clock.read(now))
                .expect("a damaged file counts as an old disk"),
            replica: None,
            replica_view: None,
            gateway: None,
            gateway_view: None,
            meters: Meters::default(),
            generations: BTreeMap::new(),
            admissions: BTreeMap::new(),
            lease: Time::ZERO,
            unleased_at: now,
            watermarks_sent: VecDeque::new(),
            heard: None,
            watermarks_seen: BTreeMap::new(),
            disk_hung_until: Time::ZERO,
            is_leaving: false,
            linked: BTreeSet::new(),
        }
    }

    /// Whether the disk is attached to this process, and has been without a break since that generation.
    pub(crate) fn holds(&self, disk: &Disk, since: Option<Generation>) -> bool {
        disk.attachment == Some(self.attachment) && self.generations.get(&disk.id).copied() == since
    }

    /// Whether this process still has the claim under which it admitted a client.
    pub(crate) fn has_claim(&self, disk: &Disk, admission: Admission) -> bool {
        disk.ownership.claims().any(|claim| claim.by == self.attachment && claim.since == admission.claim)
    }

    pub(crate) fn schedule(&mut self, thread: Thread) -> &mut Schedule {
        &mut self.threads[thread as usize]
    }

    /// Gives a thread its inbox and lets it work until it has nothing to do. Returns when it next has.
    pub(crate) fn turn(
        &mut self,
        thread: Thread,
        now: Time,
        device: &mut MemoryDevice,
        out: &mut Vec<Effect>,
    ) -> Time {
        let reading = self.clock.read(now);
        if thread == Thread::Liveness {
            self.report(now, reading);
        }
        while let Some(input) = self.schedule(thread).inbox.pop_front() {
            match input {
                Input::Control(input) => self.tell_control(reading, input),
                Input::Liveness(input) => self.tell_liveness(reading, input),
                Input::Data(input) => self.tell_replica(reading, input, out),
                Input::Gateway(input) => self.tell_gateway(reading, input),
            }
        }
        let (deadline, device_deadline) = match thread {
            Thread::Control => (self.poll_control(reading, out), Time::NEVER),
            Thread::Liveness => (self.poll_liveness(reading, out), Time::NEVER),
            Thread::Data => self.poll_replica(now, device, out),
            Thread::Gateway => (self.poll_gateway(reading, out), Time::NEVER),
        };
        assert!(deadline > reading, "the {thread:?} thread would spin: it has nothing to do, yet is due");
        self.clock.reaches(deadline).min(device_deadline)
    }

    fn tell_control(&mut self, now: Time, input: ToControl) {
        let control = &mut self.control;
        match input {
            ToControl::Message(from, message) => control.receive(now, from, message),
            ToControl::Disconnected(peer) => control.disconnected(now, peer),
            ToControl::Persisted => control.persisted(now),
            ToControl::Encoded(snapshot) => control.encoded(now, snapshot),
            ToControl::News(news) => control.news(now, news),
            ToControl::Propose(event @ Event::Command(_)) => drop(control.propose(now, event)),
            ToControl::Propose(event) | ToControl::Notice(event) => control.propose_once(now, event),
            ToControl::Return(found, lost) => control.request_rejoin(now, found, lost),
            ToControl::Offer(entries) => control.offer(now, &entries),
            ToControl::Behind(position, hint) => control.behind(now, position, hint),
            ToControl::Goodbye => {
                control.goodbye(now, self.replica.as_ref().map(|replica| replica.report().watermark))
            }
            ToControl::QuorumStatus => control.request_quorum_status(now),
            ToControl::Vouch => control.vouch(now),
        }
    }

    fn poll_control(&mut self, now: Time, out: &mut Vec<Effect>) -> Time {
        while let Some(output) = self.control.poll(now) {
            out.push(match output {
                group::Output::Send { to, message } => Effect::Send(to, Packet::Message(message)),
                group::Output::Contact { address, message } => Effect::Contact(address, message),
                group::Output::Persist(write) => Effect::Persist(write),
                group::Output::Encode(snapshot) => {
                    Effect::Hand(Input::Control(ToControl::Encoded(snapshot.encode())))
                }
                group::Output::Install(view) => Effect::Install(view),
                group::Output::Ordered { .. } => continue,
                group::Output::Rejoined { epoch, forfeited } => {
                    Effect::Hand(Input::Data(ToData::Rejoined { epoch, forfeited }))
                }
                group::Output::QuorumStatus(quorum_status) => Effect::QuorumStatus(quorum_status),
                group::Output::Liveness(notice) => Effect::Hand(Input::Liveness(ToLiveness::Notice(notice))),
                group::Output::Exit(exit) => Effect::Exit(exit),
            });
        }
        self.control.deadline()
    }

    fn report(&mut self, now: Time, reading: Time) {
        let gateway = self.gateway.as_ref().map(Gateway::report).unwrap_or_default();
        let store = self.replica.as_ref().map(Replica::report);
        let is_news =
            |&watermark: &Watermark| self.watermarks_sent.back().is_none_or(|&(.., last)| last != watermark);
        self.watermarks_sent.extend(
            store.map(|store| store.watermark).filter(is_news).map(|watermark| (reading, now, watermark)),
        );
        self.liveness.set_report(Report { store, gateway, ..Report::default() });
        self.liveness.set_store_stuck(now < self.disk_hung_until);
        if reading >= self.lease {
            self.unleased_at = now;
        }
    }

    fn tell_liveness(&mut self, now: Time, input: ToLiveness) {
        match input {
            ToLiveness::Beat(from, beat) => self.liveness.receive(now, from, beat),
            ToLiveness::Closed(peer) => self.liveness.closed(now, peer),
            ToLiveness::Notice(notice) => self.liveness.notice(now, notice),
        }
    }

    fn poll_liveness(&mut self, reading: Time, out: &mut Vec<Effect>) -> Time {
        while let Some(output) = self.liveness.poll(reading) {
            out.push(match output {
                LivenessOutput::Send { to, beat } => Effect::Send(to, Packet::Beat(beat)),
                LivenessOutput::Lease(until) => {
                    self.renew(until);
                    Effect::Hand(Input::Data(ToData::Lease(until)))
                }
                LivenessOutput::Control(news) => Effect::Hand(Input::Control(ToControl::News(news))),
            });
        }
        self.liveness.deadline()
    }

    fn renew(&mut self, until: Time) {
        self.lease = until;
        let Some(lease) = self.replica_view.as_ref().map(|view| view.settings().lease) else { return };
        while let Some((_, at, watermark)) =
            self.watermarks_sent.pop_front_if(|(sent, ..)| *sent + lease <= until)
        {
            self.heard = Some((at, watermark));
        }
    }

    fn tell_replica(&mut self, now: Time, input: ToData, out: &mut Vec<Effect>) {
        if let ToData::Install(view) = &input {
            self.replica_view = Some(Arc::clone(view));
            if let Some((me, store)) = self.store.take() {
                let mut replica =
                    Replica::new(me, store, Arc::clone(view), now, self.tunings.replica.clone());
                replica.set_lease(self.lease);
                self.replica = Some(replica);
                return;
            }
        }
        let (Some(replica), Some(view)) = (&mut self.replica, &self.replica_view) else { return };
        match input {
            ToData::Install(view) => replica.install(now, view),
            ToData::Lease(until) => replica.set_lease(until),
            ToData::Rejoined { epoch, forfeited } => replica.returned(now, epoch, &forfeited),
            ToData::Request(caller, request) => {
                let link = Link::numbered(caller.link);
                out.push(Effect::Took {
                    link,
                    request: request.id,
                    tagged: request.epoch,
                    installed: view.epoch(),
                });
                replica.request(now, caller, request);
            }
            ToData::Reply(from, reply) => replica.reply(now, from, reply),
            ToData::Disconnected(node) => replica.disconnected(now, node),
            ToData::Scrub => replica.start_scrub(now),
        }
    }

    /// Returns the replica's deadline, and the device's in true time.
    fn poll_replica(&mut self, now: Time, device: &mut MemoryDevice, out: &mut Vec<Effect>) -> (Time, Time) {
        let Some(replica) = &mut self.replica else { return (Time::NEVER, Time::NEVER) };
        let (reading, link) =
            (self.clock.read(now), Link { host: self.host, life: self.life, lane: Lane::Resync });
        loop {
            while let Some(output) = replica.poll(reading) {
                if let replica::Output::Reply { reply, .. } = &output
                    && reply.answer == ReplyBody::Refused(Refusal::Full)
                    && is_full(replica.store())
                {
                    out.push(Effect::RefusedAsFull(replica.store().slots().map(|(slot, _)| slot).collect()));
                }
                let to_control = |input| Effect::Hand(Input::Control(input));
                out.push(match output {
                    replica::Output::Reply { link, reply } => Effect::Answer(Link::numbered(link), reply),
                    replica::Output::Request { to, request } => {
                        Effect::Send(Peer::Node(to), Packet::Request(link, request))
                    }
                    replica::Output::Propose(event) => to_control(ToControl::Notice(event)),
                    replica::Output::Behind(position) => to_control(ToControl::Behind(position, None)),
                    replica::Output::Return { found, lost } => to_control(ToControl::Return(found, lost)),
                });
            }
            if now < self.disk_hung_until {
                return (replica.deadline(), self.disk_hung_until);
            }
            match device.step(now, replica.store_mut()) {
                Ok(true) => {}
                Ok(false) if replica.store().has_done() => {}
                Ok(false) => return (replica.deadline(), device.deadline()),
                Err(_) => {
                    out.push(Effect::SyncFailed);
                    return (Time::NEVER, Time::NEVER);
                }
            }
        }
    }

    fn tell_gateway(&mut self, now: Time, input: ToGateway) {
        if let ToGateway::Install(view) = &input {
            let was_mine =
                |id| self.gateway_view.as_ref()?.disk(id)?.attachment.filter(|&to| to == self.attachment);
            let taken = view
                .disks()
                .filter(|disk| disk.attachment == Some(self.attachment) && was_mine(disk.id).is_none());
            self.generations.extend(taken.map(|disk| (disk.id, disk.generation)));
            for disk in view.disks() {
                let Some(claim) = disk.ownership.claims().find(|claim| claim.by == self.attachment) else {
                    continue;
                };
                if self.admissions.get(&disk.id).is_none_or(|admission| admission.claim != claim.since) {
                    self.admissions
                        .insert(disk.id, Admission { claim: claim.since, seen_at: view.position() });
                }
            }
            self.gateway_view = Some(Arc::clone(view));
            self.gateway.get_or_insert_with(|| {
                Gateway::new(self.attachment, Arc::clone(view), self.tunings.gateway.clone())
            });
        }
        let (Some(gateway), Some(view)) = (&mut self.gateway, &self.gateway_view) else { return };
        self.meters.watch(now, view, &input);
        match input {
            ToGateway::Install(view) => {
                gateway.install(now, Arc::clone(&view));
                let node =
                    view.members().find(|(_, member)| GatewayId::of(&member.name) == self.attachment.gateway);
                node.into_iter()
                    .flat_map(|(node, _)| view.disks_to_attach_at(node))
                    .for_each(|ward| gateway.attach_in_background(now, &ward.name));
                node.into_iter()
                    .flat_map(|(node, _)| view.transfers_of(node))
                    .for_each(|disk| gateway.transfer(now, disk.id));
            }
            ToGateway::Open(client, name, identity) => gateway.open(now, client, &name, identity),
            ToGateway::Submit(client, tag, io) => gateway.submit(now, client, tag, io),
            ToGateway::Close(client, ending) => gateway.close(now, client, ending),
            ToGateway::ClientExited(export, identity) => gateway.client_exited(now, &export, identity),
            ToGateway::PrepareToStop => gateway.prepare_to_stop(),
            ToGateway::ConfirmAlive { client, raised_by } => gateway.confirm_alive(now, client, raised_by),
            ToGateway::ForgetExited { client, running } => gateway.forget_exited(now, client, |identity| {
                matches!(identity, ClientIdentity::Process { .. }) && !running.contains(&identity)
            }),
            ToGateway::Reply(from, reply) => {
                if reply.epoch == view.epoch() && !reply.answer.is_refusal() {
                    let seen = self.watermarks_seen.entry(from).or_default();
                    *seen = reply.watermark.max(*seen);
                }
                gateway.reply(now, from, reply)
            }
            ToGateway::Disconnected(node) => gateway.disconnected(now, node),
        }
    }

    fn poll_gateway(&mut self, now: Time, out: &mut Vec<Effect>) -> Time {
        let Some(gateway) = &mut self.gateway else { return Time::NEVER };
        let link = Link { host: self.host, life: self.life, lane: Lane::Guest };
        while let Some(output) = gateway.poll(now) {
            if let gateway::Output::Done { client, tag, result: Ok(_) } = output {
                let verdict = self.meters.judge(now, client, tag);
                out.extend(verdict.map(|kept_to_limits| Effect::Metered { tag, kept_to_limits }));
            }
            let to_control = |input| Effect::Hand(Input::Control(input));
            out.push(match output {
                gateway::Output::Request { to, request } => {
                    Effect::Send(Peer::Node(to), Packet::Request(link, request))
                }
                gateway::Output::Propose(event) => to_control(ToControl::Propose(event)),
                gateway::Output::Offer(entries) => to_control(ToControl::Offer(entries)),
                gateway::Output::Behind { position, hint } => {
                    to_control(ToControl::Behind(position, Some(hint)))
                }
                gateway::Output::Doubt { client, raised_by } => Effect::Doubt { client, raised_by },
                gateway::Output::Opened { client, result } => Effect::Opened(client, result),
                gateway::Output::Done { tag, result, .. } => Effect::Done(tag, result),
            });
        }
        gateway.deadline()
    }
}

/// Whether the largest request may not fit.
fn is_full(store: &Store) -> bool {
    store.waits_for_space() || store.free_bytes(Allowance::Ordinary) < OBJECT_BYTES
}
