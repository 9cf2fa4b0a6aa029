//! One simulated process: the production tasks, each on a simulated thread, and what the checks record about them.
//!
//! *True time* is the simulator's own. The process's clock may differ from it in origin and in pace.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use paddock_consensus::{Config, Control};
use paddock_gateway::{ClientId, Gateway};
use paddock_membership::{Attachment, ClientIdentity, Disk, Format, View};
use paddock_process::{
    BackgroundJob, ControlEffect, ControlRequest, ControlTask, GatewayEffect, LivenessEffect, LivenessTask,
    ReplicaEffect, ReplicaTask, Reports, StorageEffect, Unsent, WorkerAssignment,
};
use paddock_replica::Replica;
use paddock_store::Store;
use paddock_store_api::{BlockStore, MemoryDevice};
use paddock_types::{
    DiskId, GatewayId, Generation, NodeId, OBJECT_BYTES, Peer, Position, ReserveAccess, Time, Watermark,
};
use paddock_wire::{Refusal, ReplyBody};

use super::{
    Effect, Host, HostId, Input, Link, Packet, Thread, ToControl, ToData, ToGateway, ToNodeControl, ToReplica,
};
use crate::check::Meters;
use crate::clock::Clock;
use crate::network::Lane;
use crate::setup::{Setup, Tunings};

pub(crate) struct Process {
    host: HostId,
    pub(crate) life: usize,
    pub(crate) attachment: Attachment,
    tunings: Tunings,
    pub(crate) clock: Clock,
    pub(crate) threads: [Schedule; 4],
    pub(crate) control: ControlTask<Control>,
    pub(crate) liveness: LivenessTask,
    reports: Reports,
    /// `None` on a host that runs only a gateway.
    node: Option<NodeId>,
    /// The store, until the first view lets a replica take it.
    store: Option<Store>,
    replica: Option<ReplicaTask<Store>>,
    /// The latest lease to have reached the data thread.
    replica_lease: Time,
    /// One for each worker, once the process has a view.
    pub(crate) gateways: Vec<Gateway>,
    worker_count: usize,
    workers: WorkerAssignment,
    worker_of_client: BTreeMap<ClientId, usize>,
    pub(crate) gateway_view: Option<Arc<View>>,
    meters: Meters,
    /// The generation in which the gateway last gained each disk. A new attachment made to fail a write does not count.
    pub(crate) generations: BTreeMap<DiskId, Generation>,
    /// The latest claim that this process has had on each disk.
    pub(crate) admissions: BTreeMap<DiskId, Admission>,
    /// When the latest lease ends, by the process's own clock.
    pub(crate) lease: Time,
    /// When the process last had no lease, in true time.
    pub(crate) last_without_lease: Time,
    /// The watermarks that recent heartbeats carried. Each has the time when it was read, first by the process's clock
    /// and then in true time.
    watermarks_sent: VecDeque<(Time, Time, Watermark)>,
    /// The latest of those watermarks that a majority of voters have heard, as a lease proves, with its true time.
    pub(crate) watermark_heard: Option<(Time, Watermark)>,
    /// The highest watermark in each node's replies to the gateway, among the replies of the gateway's own epoch.
    pub(crate) watermarks_seen: BTreeMap<NodeId, Watermark>,
    /// The device finishes nothing before this true time.
    pub(crate) drive_hung_until: Time,
    /// The process has been asked to stop, and is still running.
    pub(crate) is_leaving: bool,
    /// Peers with an open link for consensus or heartbeats, which need no address.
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

/// A thread's inbox, and when the thread next runs, in true time.
#[derive(Debug)]
pub(crate) struct Schedule {
    pub(crate) inbox: VecDeque<Input>,
    pub(crate) wakes_at: Time,
    pub(crate) suspended_until: Time,
}

impl Process {
    pub(crate) fn new(
        (id, host): (HostId, &Host),
        config: Config,
        setup: &Setup,
        clock: Clock,
        now: Time,
        store: Option<Store>,
    ) -> Self {
        let idle =
            |_| Schedule { inbox: VecDeque::new(), wakes_at: Time::NEVER, suspended_until: Time::ZERO };
        Self {
            host: id,
            life: host.life(),
            attachment: Attachment { gateway: GatewayId::of(&config.name), session: config.session },
            tunings: setup.tunings.clone(),
            clock,
            threads: std::array::from_fn(idle),
            store,
            reports: Reports::default(),
            node: host.node(),
            liveness: LivenessTask::new(&config, Format::default(), clock.read(now)),
            control: ControlTask::recover(
                config,
                &host.media.log,
                || host.seed_peers.clone(),
                clock.read(now),
            )
            .expect("it can find the cluster, and a damaged log counts as an old one"),
            replica: None,
            replica_lease: Time::ZERO,
            gateways: Vec::new(),
            worker_count: setup.gateway_workers,
            workers: WorkerAssignment::new(setup.gateway_workers),
            worker_of_client: BTreeMap::new(),
            gateway_view: None,
            meters: Meters::default(),
            generations: BTreeMap::new(),
            admissions: BTreeMap::new(),
            lease: Time::ZERO,
            last_without_lease: now,
            watermarks_sent: VecDeque::new(),
            watermark_heard: None,
            watermarks_seen: BTreeMap::new(),
            drive_hung_until: Time::ZERO,
            is_leaving: false,
            linked: BTreeSet::new(),
        }
    }

    /// Whether the disk is attached to this process, and has been without a break since that generation.
    pub(crate) fn is_attached_since(&self, disk: &Disk, since: Option<Generation>) -> bool {
        disk.attachment == Some(self.attachment) && self.generations.get(&disk.id).copied() == since
    }

    /// Whether this process still has the claim under which it admitted a client.
    pub(crate) fn has_claim(&self, disk: &Disk, admission: Admission) -> bool {
        disk.ownership.claims().any(|claim| claim.by == self.attachment && claim.since == admission.claim)
    }

    /// `None` on a gateway, and until the process has a view.
    pub(crate) fn replica(&self) -> Option<&Replica<Store>> {
        self.replica.as_ref().map(ReplicaTask::machine)
    }

    /// A node that a gateway worker has seen lose writes, while that is_attached_since up some of its reads.
    pub(crate) fn rolled_back(&self) -> Option<NodeId> {
        self.gateways.iter().find_map(|gateway| gateway.report().rolled_back)
    }

    pub(crate) fn schedule(&mut self, thread: Thread) -> &mut Schedule {
        &mut self.threads[thread as usize]
    }

    /// Gives a thread its inbox and lets it work until it is idle. Returns the true time at which it next has work.
    pub(crate) fn turn(
        &mut self,
        thread: Thread,
        now: Time,
        device: &mut MemoryDevice,
        out: &mut Vec<Effect>,
    ) -> Time {
        let local_now = self.clock.read(now);
        if thread == Thread::Liveness {
            self.begin_liveness_turn(now, local_now);
        }
        while let Some(input) = self.schedule(thread).inbox.pop_front() {
            match input {
                Input::Control(input) => self.handle_control(local_now, input),
                Input::NodeControl(input) => self.control.handle_node_input(local_now, input),
                Input::ReplicaProposal(event) => {
                    self.handle_control(local_now, ToControl::Request(ControlRequest::Propose(event)));
                }
                Input::Liveness(input) => self.liveness.handle(local_now, input),
                Input::Data(input) => self.handle_data(local_now, input, out),
                Input::Gateway(input) => self.handle_gateway(local_now, input),
            }
        }
        let (deadline, device_deadline) = match thread {
            Thread::Control => (self.poll_control(local_now, out), Time::NEVER),
            Thread::Liveness => (self.poll_liveness(local_now, out), Time::NEVER),
            Thread::Data => self.poll_replica(now, device, out),
            Thread::Gateway => (self.poll_gateways(local_now, out), Time::NEVER),
        };
        assert!(deadline > local_now, "the {thread:?} thread would spin: it has nothing to do, yet is due");
        self.clock.reaches(deadline).min(device_deadline)
    }

    fn handle_control(&mut self, now: Time, input: ToControl) {
        self.control.handle(now, input, || self.reports.store());
    }

    fn poll_control(&mut self, now: Time, out: &mut Vec<Effect>) -> Time {
        while let Some(effect) = self.control.poll(now) {
            let effect = match effect {
                ControlEffect::Send { to, message } => Effect::Send(to, Packet::Message(message)),
                ControlEffect::Contact { address, message } => Effect::Contact(address, message),
                ControlEffect::Storage(StorageEffect::Persist(write)) => Effect::Persist(write),
                ControlEffect::Storage(StorageEffect::Encode(snapshot)) => {
                    Effect::Enqueue(Input::NodeControl(ToNodeControl::Encoded(snapshot.encode())))
                }
                ControlEffect::Install(view) => Effect::Install(view),
                ControlEffect::SaveSeedPeers(addresses) => Effect::SaveSeedPeers(addresses),
                ControlEffect::Committed { .. } => continue,
                ControlEffect::Rejoined { epoch, forfeited } => {
                    Effect::Enqueue(Input::replica(ToReplica::Rejoined { epoch, forfeited }))
                }
                ControlEffect::QuorumStatus(status) => Effect::QuorumStatus(status),
                ControlEffect::ToLiveness(input) => Effect::Enqueue(Input::Liveness(input)),
                ControlEffect::Stop(stop) => {
                    out.push(Effect::Stop(stop));
                    return Time::NEVER;
                }
            };
            out.push(effect);
        }
        self.control.check_invariants();
        self.control.machine().check_invariants();
        self.control.deadline()
    }

    fn begin_liveness_turn(&mut self, now: Time, local_now: Time) {
        for (worker, gateway) in self.gateways.iter().enumerate() {
            self.reports.set_gateway(worker, gateway.report());
        }
        if let Some(store) = self.reports.store()
            && self.watermarks_sent.back().is_none_or(|&(.., last)| last != store.watermark)
        {
            self.watermarks_sent.push_back((local_now, now, store.watermark));
        }
        // A hang is noticed at once here, whether or not the drive has work.
        let stalled_for = if now < self.drive_hung_until { Duration::MAX } else { Duration::ZERO };
        let view = self.control.machine().view().map(Arc::as_ref);
        self.liveness.begin_turn(local_now, &self.reports, stalled_for, view);
        if local_now >= self.lease {
            self.last_without_lease = now;
        }
    }

    fn poll_liveness(&mut self, local_now: Time, out: &mut Vec<Effect>) -> Time {
        while let Some(effect) = self.liveness.poll(local_now) {
            out.push(match effect {
                LivenessEffect::Send { to, message } => Effect::Send(to, Packet::Liveness(message)),
                LivenessEffect::Probe(node) => Effect::Probe(node),
                LivenessEffect::Lease(until) => {
                    self.record_lease(until);
                    Effect::Enqueue(Input::Data(ToData::Lease(until)))
                }
                LivenessEffect::ToControl(input) => Effect::Enqueue(Input::Control(input)),
            });
        }
        self.liveness.machine().check_invariants();
        self.liveness.deadline()
    }

    /// A lease runs from when a heartbeat was sent, so it shows which watermarks a majority of voters have heard.
    fn record_lease(&mut self, until: Time) {
        self.lease = until;
        let Some(lease) = self.replica.as_ref().map(|replica| replica.view().settings().lease) else {
            return;
        };
        while let Some((_, at, watermark)) =
            self.watermarks_sent.pop_front_if(|(sent, ..)| *sent + lease <= until)
        {
            self.watermark_heard = Some((at, watermark));
        }
    }

    /// Hands the replica `first`, and the inputs that follow it in the inbox as far as the next view or lease.
    fn handle_data(&mut self, now: Time, first: ToData, out: &mut Vec<Effect>) {
        let (mut new_view, mut inputs) = (None, Vec::new());
        match first {
            ToData::Install(view) => new_view = Some(view),
            ToData::Lease(until) => self.replica_lease = until,
            ToData::Replica(input) => inputs.push(input),
        }
        let inbox = &mut self.threads[Thread::Data as usize].inbox;
        while let Some(Input::Data(ToData::Replica(input))) =
            inbox.pop_front_if(|input| matches!(input, Input::Data(ToData::Replica(_))))
        {
            inputs.push(input);
        }
        if let (Some(me), None) = (self.node, &self.replica)
            && let Some(view) = new_view.take()
        {
            let store = self.store.take().expect("a node has a store");
            self.replica = Some(ReplicaTask::new(me, store, view, now, self.tunings.replica.clone()));
            self.replica_lease = self.lease;
        }
        let Some(replica) = &mut self.replica else { return };
        let installed = new_view.as_ref().unwrap_or(replica.view()).epoch();
        for input in &inputs {
            if let ToReplica::Request(caller, request) = input {
                let link = Link::numbered(caller.link);
                out.push(Effect::Received { link, request: request.id, tagged: request.epoch, installed });
            }
        }
        replica.handle(now, self.replica_lease, new_view, inputs);
    }

    /// Returns the replica's deadline, and the device's in true time.
    fn poll_replica(&mut self, now: Time, device: &mut MemoryDevice, out: &mut Vec<Effect>) -> (Time, Time) {
        let Some(replica) = &mut self.replica else { return (Time::NEVER, Time::NEVER) };
        let (local_now, link) =
            (self.clock.read(now), Link { host: self.host, life: self.life, lane: Lane::Resync, worker: 0 });
        let mut unsent = Unsent::default();
        let deadlines = loop {
            while let Some(effect) = replica.poll(local_now) {
                let store = replica.machine().store();
                if let ReplicaEffect::Reply { reply, .. } = &effect
                    && reply.body == ReplyBody::Refused(Refusal::Full)
                    && is_full(store)
                {
                    unsent.push(Effect::RefusedAsFull(store.slots().map(|(slot, _)| slot).collect()));
                }
                unsent.push(match effect {
                    ReplicaEffect::Reply { link, reply } => Effect::Reply(Link::numbered(link), reply),
                    ReplicaEffect::Request { to, request } => {
                        Effect::Send(Peer::Node(to), Packet::Request(link, request))
                    }
                    ReplicaEffect::ToControl(ControlRequest::Propose(event)) => {
                        Effect::Enqueue(Input::ReplicaProposal(event))
                    }
                    ReplicaEffect::ToControl(request) => {
                        Effect::Enqueue(Input::Control(ToControl::Request(request)))
                    }
                });
            }
            if now < self.drive_hung_until {
                break (replica.deadline(), self.drive_hung_until);
            }
            match device.step(now, replica.store_mut()) {
                Ok(true) => {}
                Ok(false) if replica.machine().store().has_done() => {}
                Ok(false) => break (replica.deadline(), device.deadline()),
                Err(_) => {
                    unsent.push(Effect::SyncFailed);
                    break (Time::NEVER, Time::NEVER);
                }
            }
        };
        replica.machine().check_invariants();
        replica.release(&mut self.reports, &mut unsent, out);
        deadlines
    }

    fn handle_gateway(&mut self, now: Time, input: ToGateway) {
        if let ToGateway::Install(view) = &input {
            self.record_claims(view);
            self.gateway_view = Some(Arc::clone(view));
            self.gateways.resize_with(self.worker_count, || {
                Gateway::new(self.attachment, Arc::clone(view), self.tunings.gateway.clone())
            });
        }
        let Some(view) = &self.gateway_view else { return };
        self.meters.watch(now, view, &input);
        let gateways = &mut self.gateways;
        // A client that the process does not know, such as one of an earlier process, may go to any worker.
        let worker_of = |client| self.worker_of_client.get(&client).copied().unwrap_or(0);
        match input {
            ToGateway::Install(view) => {
                for gateway in gateways.iter_mut() {
                    gateway.install(now, Arc::clone(&view));
                }
                if let Some(node) = self.node {
                    for job in BackgroundJob::due_at(node, &view) {
                        job.start(now, &mut gateways[self.workers.worker_for(&job.disk_name, |_| 0)]);
                    }
                }
            }
            ToGateway::Open(client, name, identity) => {
                let worker = self.workers.worker_for(&name, |_| 0);
                self.workers.check_invariants();
                self.worker_of_client.insert(client, worker);
                gateways[worker].open(now, client, &name, identity);
            }
            ToGateway::Submit(client, tag, io) => gateways[worker_of(client)].submit(now, client, tag, io),
            ToGateway::Close(client, ending) => gateways[worker_of(client)].close(now, client, ending),
            ToGateway::ClientExited(export, identity) => {
                gateways[self.workers.worker_for(&export, |_| 0)].client_exited(now, &export, identity);
            }
            ToGateway::PrepareToStop => {
                for gateway in gateways {
                    gateway.prepare_to_stop();
                }
            }
            ToGateway::ConfirmAlive { client, raised_by } => {
                gateways[worker_of(client)].confirm_alive(now, client, raised_by);
            }
            ToGateway::ForgetExited { client, running } => {
                gateways[worker_of(client)].forget_exited(now, client, |identity| {
                    matches!(identity, ClientIdentity::Process { .. }) && !running.contains(&identity)
                });
            }
            ToGateway::Reply { worker, from, reply } => {
                if reply.epoch == view.epoch() && !reply.body.is_refusal() {
                    let seen = self.watermarks_seen.entry(from).or_default();
                    *seen = reply.watermark.max(*seen);
                }
                gateways[worker].reply(now, from, reply);
            }
            ToGateway::Disconnected(node) => {
                for gateway in gateways {
                    gateway.disconnected(now, node);
                }
            }
        }
    }

    /// Records, for the checks, the attachments and claims that this process gains with a view.
    fn record_claims(&mut self, view: &View) {
        let is_mine = |disk: &Disk| disk.attachment == Some(self.attachment);
        for disk in view.disks() {
            let before = self.gateway_view.as_ref().and_then(|view| view.disk(disk.id));
            if is_mine(disk) && !before.is_some_and(is_mine) {
                self.generations.insert(disk.id, disk.generation);
            }
            if let Some(claim) = disk.ownership.claims().find(|claim| claim.by == self.attachment)
                && self.admissions.get(&disk.id).is_none_or(|admission| admission.claim != claim.since)
            {
                self.admissions.insert(disk.id, Admission { claim: claim.since, seen_at: view.position() });
            }
        }
    }

    fn poll_gateways(&mut self, now: Time, out: &mut Vec<Effect>) -> Time {
        let mut deadline = Time::NEVER;
        for worker in 0..self.gateways.len() {
            deadline = deadline.min(self.poll_gateway(worker, now, out));
        }
        deadline
    }

    fn poll_gateway(&mut self, worker: usize, now: Time, out: &mut Vec<Effect>) -> Time {
        let gateway = &mut self.gateways[worker];
        let link = Link { host: self.host, life: self.life, lane: Lane::Guest, worker };
        while let Some(output) = gateway.poll(now) {
            let effect = GatewayEffect::from(output);
            if let GatewayEffect::Done { client, tag, result: Ok(_) } = effect
                && let Some(kept_to_limits) = self.meters.judge(now, client, tag)
            {
                out.push(Effect::Metered { tag, kept_to_limits });
            }
            out.push(match effect {
                GatewayEffect::Request { to, request } => {
                    Effect::Send(Peer::Node(to), Packet::Request(link, request))
                }
                GatewayEffect::ToControl(request) => {
                    Effect::Enqueue(Input::Control(ToControl::Request(request)))
                }
                GatewayEffect::Doubt { client, raised_by } => Effect::Doubt { client, raised_by },
                GatewayEffect::Opened { client, result } => Effect::Opened(client, result),
                GatewayEffect::Done { tag, result, .. } => Effect::Done(tag, result),
            });
        }
        gateway.check_invariants();
        gateway.deadline()
    }
}

/// Whether the largest request may not fit.
fn is_full(store: &Store) -> bool {
    store.waits_for_space() || store.free_bytes(ReserveAccess::Ordinary) < OBJECT_BYTES
}
