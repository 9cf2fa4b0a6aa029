//! The control thread: drives the group layer, and installs its views for the other threads.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{mem, thread};

use bytes::Bytes;
use paddock_consensus::{Exit, Message, QuorumStatus, Unencoded};
use paddock_event_loop::EventLoop;
use paddock_membership::{MemberState, Outcome, ProposalId, View};
use paddock_net::{Lane, LinkEvent, Links};
use paddock_process::{ControlEffect, ControlRequest, ControlTask, Stop, ToControl, ToReplica};
use paddock_types::{NodeId, Peer, Position, Time};
use tokio::sync::oneshot;
use tracing::{debug, info, warn};

use crate::DaemonError;
use crate::log_thread::LogJob;
use crate::seed_peers::SeedPeersFile;
use crate::shared::{ControlInput, DataInput, LivenessInput, Shared};

/// A gateway does not listen, so events can reach it only while it keeps its link.
const IDLE_LIMIT: Duration = Duration::from_secs(120);
/// Without a quorum nothing is ordered, and admins' requests must not pile up without end.
const MAX_OPEN_ORDERS: usize = 4096;

pub(crate) struct ControlThread {
    shared: Arc<Shared>,
    task: ControlTask,
    seed_peers: SeedPeersFile,
    event_loop: EventLoop<ControlInput>,
    links: Links,
    frames: Frames,
    /// `None` on a gateway, which keeps no file.
    log: Option<mpsc::Sender<LogJob>>,
    orders: BTreeMap<ProposalId, Vec<oneshot::Sender<(Position, Outcome)>>>,
    /// Who waits for the quorum status that is under way.
    quorum_status: Vec<oneshot::Sender<Arc<QuorumStatus>>>,
    /// Who asked after it began, and so waits for the next.
    next_quorum_status: Vec<oneshot::Sender<Arc<QuorumStatus>>>,
}

impl ControlThread {
    pub(crate) fn new(
        shared: Arc<Shared>,
        task: ControlTask,
        seed_peers: SeedPeersFile,
        event_loop: EventLoop<ControlInput>,
        log: Option<mpsc::Sender<LogJob>>,
    ) -> Result<Self, DaemonError> {
        let links = Links::new(shared.endpoint.clone(), Lane::Control, event_loop.registry())?
            .closing_idle_after(IDLE_LIMIT);
        Ok(Self {
            shared,
            task,
            seed_peers,
            event_loop,
            links,
            frames: Frames::default(),
            log,
            orders: BTreeMap::new(),
            quorum_status: Vec::new(),
            next_quorum_status: Vec::new(),
        })
    }

    /// Returns once the process has said goodbye.
    pub(crate) fn run(mut self) -> Result<(), DaemonError> {
        loop {
            let stop = self.carry_out_effects();
            self.links.flush();
            match stop {
                Some(Stop::Exit(Exit::Goodbye)) => return Ok(()),
                Some(stop) => return Err(DaemonError::Stopped(stop)),
                None => {}
            }
            let (now, inputs) = self.event_loop.wait(&mut self.links, self.task.deadline())?;
            for input in inputs {
                self.handle_input(now, input);
            }
            while let Some(event) = self.links.poll() {
                self.handle_link_event(now, event);
            }
        }
    }

    fn handle_input(&mut self, now: Time, input: ControlInput) {
        match input {
            ControlInput::Link(accepted) => self.links.add_accepted(*accepted),
            ControlInput::Task(input) => self.handle(now, input),
            ControlInput::Submit { .. } if self.orders.len() >= MAX_OPEN_ORDERS => {}
            ControlInput::Submit { id, event, answer } => {
                if !self.orders.contains_key(&id) {
                    self.handle(now, ToControl::Submit { id, event });
                }
                let waiting = self.orders.entry(id).or_default();
                waiting.retain(|answer| !answer.is_closed());
                waiting.push(answer);
            }
            ControlInput::QuorumStatus(answer) => self.next_quorum_status.push(answer),
            ControlInput::Epochs(answer) => _ = answer.send(self.task.machine().epochs()),
            ControlInput::ScrubLog(answer) => self.send_to_log(LogJob::Scrub(answer)),
        }
    }

    fn handle_link_event(&mut self, now: Time, event: LinkEvent) {
        let (from, frame) = match event {
            LinkEvent::Request { from, frame, .. } => (from, frame),
            LinkEvent::Reply { from, frame } => (Peer::Node(from), frame),
            LinkEvent::Lost { peer, .. } => return self.handle(now, ToControl::Disconnected(peer)),
            LinkEvent::Down(_) => return,
        };
        match Message::decode(&frame) {
            Ok(message) => self.handle(now, ToControl::Message(from, message)),
            Err(error) => self.links.disconnect(from, &error),
        }
    }

    fn handle(&mut self, now: Time, input: ToControl) {
        match input {
            ToControl::Request(ControlRequest::Rejoin { .. }) => debug!("asks for an epoch, to arrive"),
            ToControl::Goodbye => debug!("asks for an epoch, to leave"),
            _ => {}
        }
        self.task.handle(now, input, || self.shared.readings().reports.store());
    }

    /// Returns `None` once the task has nothing more to do.
    fn carry_out_effects(&mut self) -> Option<Stop> {
        loop {
            let now = self.shared.clock.now();
            if self.quorum_status.is_empty() && !self.next_quorum_status.is_empty() {
                self.quorum_status = mem::take(&mut self.next_quorum_status);
                self.handle(now, ToControl::QuorumStatus);
            }
            match self.task.poll(now)? {
                ControlEffect::Send { to, message } => {
                    let address = self.task.machine().address_of(to).and_then(|address| address.parse().ok());
                    self.links.send_to_peer(to, address, |_| self.frames.encode(&message));
                }
                ControlEffect::Contact { address, message } => {
                    let address = address.parse().expect("contacts were parsed when they were loaded");
                    self.links.send_to_address(address, |_| self.frames.encode(&message));
                }
                ControlEffect::Persist(write) => self.send_to_log(LogJob::Write(write)),
                ControlEffect::Encode(snapshot) => self.encode(snapshot),
                ControlEffect::Install(view) => self.install(view),
                ControlEffect::SaveSeedPeers(addresses) => self.seed_peers.save(&addresses),
                ControlEffect::Committed { id, position, outcome } => {
                    for answer in self.orders.remove(&id).unwrap_or_default() {
                        _ = answer.send((position, outcome.clone()));
                    }
                }
                ControlEffect::Rejoined { epoch, forfeited } => {
                    let data = self.shared.data.as_ref().expect("only a node rejoins");
                    data.mailbox().post(DataInput::Task(ToReplica::Rejoined { epoch, forfeited }));
                }
                ControlEffect::QuorumStatus(status) => {
                    for answer in self.quorum_status.drain(..) {
                        _ = answer.send(status.clone());
                    }
                }
                ControlEffect::ToLiveness(input) => {
                    self.shared.liveness.mailbox.post(LivenessInput::Task(input))
                }
                ControlEffect::Stop(stop) => return Some(stop),
            }
        }
    }

    fn send_to_log(&self, job: LogJob) {
        // If the log's thread is gone it has failed, and the process is ending.
        _ = self.log.as_ref().expect("only a node has a log").send(job);
    }

    fn encode(&self, snapshot: Unencoded) {
        let shared = self.shared.clone();
        let job = move || shared.tell_control(ToControl::Encoded(snapshot.encode()));
        if thread::Builder::new().name("snapshot".into()).spawn(job.clone()).is_err() {
            job();
        }
    }

    fn install(&mut self, view: Arc<View>) {
        // The group layer wants what it has said so far to leave before anybody acts on the view.
        self.links.flush();
        let before = self.shared.views.latest();
        self.shared.views.install(Arc::clone(&view));
        if before.as_ref().is_none_or(|before| before.revoked().ne(view.revoked())) {
            self.shared.endpoint.revocations_changed();
        }
        let format = view.format();
        match before.as_ref().map(|before| before.format()) {
            Some(before) if before == format => {}
            _ if format > self.shared.format => {
                warn!("`hold_format` has no effect: the cluster uses {format}")
            }
            Some(_) => info!("the cluster now uses {format}"),
            None => {}
        }
        if before.as_ref().is_none_or(|before| before.epoch() != view.epoch()) {
            self.log_epoch(before.as_deref(), &view);
        }
    }

    fn log_epoch(&self, before: Option<&View>, view: &View) {
        let own_state = |view: &View| view.member(NodeId::of(&self.shared.name)).map(|member| member.state);
        let me = view.member(NodeId::of(&self.shared.name));
        if me.is_some_and(|me| me.state.is_present() && me.session == self.shared.session) {
            self.shared.views.record_epoch_start(view.epoch());
        }
        let epoch = view.epoch().0;
        match own_state(view).filter(|&state| before.is_some_and(|before| own_state(before) != Some(state))) {
            Some(MemberState::Up) => info!(epoch, "this node is up"),
            Some(MemberState::CatchingUp) => info!(epoch, "this node is catching up"),
            Some(MemberState::Away) => info!(epoch, "this node is away"),
            Some(MemberState::Out) => warn!(epoch, "this node is out"),
            None => debug!(epoch, position = view.position().0, "installed an epoch"),
        }
    }
}

/// Encodes messages outside the links' buffers. A voter sends the same large entry to a hundred followers,
/// and should neither hold a hundred copies nor be left with a hundred large buffers.
#[derive(Default)]
struct Frames {
    scratch: Vec<u8>,
    last: Bytes,
}

impl Frames {
    fn encode(&mut self, message: &Message) -> Bytes {
        self.scratch.clear();
        message.encode(&mut self.scratch);
        if self.last != self.scratch {
            self.last = Bytes::copy_from_slice(&self.scratch);
        }
        self.last.clone()
    }
}
