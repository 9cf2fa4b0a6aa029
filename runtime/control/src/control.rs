//! The control thread: drives the control task, and publishes its views to the other threads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use bytes::Bytes;
use paddock_credentials::Serial;
use paddock_event_loop::EventLoop;
use paddock_learner::{Message, QuorumStatus, Rebuff};
use paddock_membership::{Event, MemberState, Outcome, ProposalId, View};
use paddock_net::{Accepted, Lane, LinkEvent, LinkId, Links};
use paddock_process::{ControlEffect, ControlMachine, ControlRequest, ControlTask, Stop, ToControl};
use paddock_types::{NodeId, Peer, Position, Time};
use tokio::sync::oneshot;
use tracing::{debug, info, warn};

use crate::backlog::Backlog;
use crate::liveness::LivenessInput;
use crate::{ControlPlane, NodeDriver};

/// Idle links are closed only after this long. A gateway listens on no port, so new entries can reach it only over a
/// link that it has dialled and kept open.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// Without a quorum nothing commits, and admins' requests must not pile up without end.
const MAX_SUBMITTED: usize = 4096;
/// After this much of a turn, the gateways' frames go to the [`Backlog`].
const GATEWAYS_TURN: Duration = Duration::from_millis(10);

pub(crate) enum ControlInput<M> {
    Link(Box<Accepted>),
    Task(ToControl),
    /// See [`LinkOrder::Redial`](paddock_learner::LinkOrder::Redial).
    Redial {
        nodes: Vec<NodeId>,
        drops_open_links: bool,
    },
    Submit {
        id: ProposalId,
        event: Event,
        answer: oneshot::Sender<(Position, Outcome)>,
    },
    /// Somebody has stopped waiting for this submitted event.
    Abandon(ProposalId),
    QuorumStatus(oneshot::Sender<Arc<QuorumStatus>>),
    Call(Call<M>),
}

type Call<M> = Box<dyn FnOnce(&mut ControlTask<M>, Time) + Send>;

pub struct ControlThread<M: ControlMachine> {
    plane: Arc<ControlPlane<M>>,
    task: ControlTask<M>,
    event_loop: EventLoop<ControlInput<M>>,
    links: Links,
    backlog: Backlog<Peer, (LinkId, Serial)>,
    encoder: FrameEncoder,
    /// Who waits for the outcome of each submitted event.
    submitted: BTreeMap<ProposalId, Vec<oneshot::Sender<(Position, Outcome)>>>,
    /// Who waits for the quorum status that is being gathered.
    quorum_status: Vec<oneshot::Sender<Arc<QuorumStatus>>>,
    /// Who asked after that began. Its answer could be older than their question, so they wait for the next one.
    next_quorum_status: Vec<oneshot::Sender<Arc<QuorumStatus>>>,
}

impl<M: ControlMachine> ControlThread<M> {
    pub(crate) fn new(
        plane: Arc<ControlPlane<M>>,
        task: ControlTask<M>,
        event_loop: EventLoop<ControlInput<M>>,
    ) -> io::Result<Self> {
        let links = Links::new(plane.endpoint.clone(), Lane::Control, event_loop.registry())?
            .closing_idle_after(IDLE_TIMEOUT);
        Ok(Self {
            plane,
            task,
            event_loop,
            links,
            backlog: Backlog::new(),
            encoder: FrameEncoder::default(),
            submitted: BTreeMap::new(),
            quorum_status: Vec::new(),
            next_quorum_status: Vec::new(),
        })
    }

    /// Returns when the process must end, which is normally after its goodbye.
    pub fn run(mut self) -> io::Result<Stop> {
        loop {
            if let Some(node) = &self.plane.node {
                node.halt_if_reverted();
            }
            let stop = self.carry_out_effects();
            self.links.flush();
            if let Some(stop) = stop {
                return Ok(stop);
            }
            self.plane.views.free_retired();
            let deadline = if self.backlog.is_empty() { self.task.deadline() } else { Time::ZERO };
            let (now, inputs) = self.event_loop.wait(&mut self.links, deadline)?;
            for input in inputs {
                self.handle_input(now, input);
            }
            while let Some(event) = self.links.poll() {
                match event {
                    LinkEvent::Request { link, from: from @ Peer::Gateway(_), serial, frame }
                        if !self.backlog.is_empty() || self.plane.clock.now() - now > GATEWAYS_TURN =>
                    {
                        self.backlog.push(from, (link, serial), frame);
                    }
                    event => self.handle_link_event(now, event),
                }
            }
            self.work_off_backlog();
        }
    }

    fn work_off_backlog(&mut self) {
        let now = self.plane.clock.now();
        while self.plane.clock.now() - now < GATEWAYS_TURN
            && let Some((from, (link, serial), frame)) = self.backlog.pop()
        {
            // The link may have been closed because its credential was revoked.
            if self.links.is_open(link) {
                self.handle_link_event(now, LinkEvent::Request { link, from, serial, frame });
            }
        }
    }

    fn handle_input(&mut self, now: Time, input: ControlInput<M>) {
        match input {
            ControlInput::Link(accepted) => self.links.add_accepted(*accepted),
            ControlInput::Task(input) => self.handle(now, input),
            ControlInput::Redial { nodes, drops_open_links } => {
                nodes.into_iter().for_each(|node| self.links.redial(node, drops_open_links));
            }
            ControlInput::Submit { .. } if self.submitted.len() >= MAX_SUBMITTED => {}
            ControlInput::Submit { id, event, answer } => {
                if !self.submitted.contains_key(&id) {
                    self.handle(now, ToControl::Submit { id, event });
                }
                let waiting = self.submitted.entry(id).or_default();
                waiting.retain(|answer| !answer.is_closed());
                waiting.push(answer);
            }
            ControlInput::Abandon(id) => {
                if self
                    .submitted
                    .get(&id)
                    .is_some_and(|waiting| waiting.iter().all(oneshot::Sender::is_closed))
                {
                    self.submitted.remove(&id);
                    self.handle(now, ToControl::Withdraw(id));
                }
            }
            ControlInput::QuorumStatus(answer) => self.next_quorum_status.push(answer),
            ControlInput::Call(call) => call(&mut self.task, now),
        }
    }

    fn handle_link_event(&mut self, now: Time, event: LinkEvent) {
        let (from, serial, frame, accepted) = match event {
            LinkEvent::Request { link, from, serial, frame } => (from, serial, frame, Some(link)),
            LinkEvent::Reply { from, serial, frame } => (Peer::Node(from), serial, frame, None),
            LinkEvent::Lost { peer, .. } => return self.handle(now, ToControl::Disconnected(peer)),
            LinkEvent::DriveReply { .. } | LinkEvent::Down(_) | LinkEvent::Reached(_) => return,
        };
        match Message::decode(&frame) {
            Ok(message) if matches!(from, Peer::Node(_)) && message.claimed_serial() > serial.0 => {
                self.links.disconnect(from, &"it claims a later credential than it has shown; restart it");
            }
            Ok(mut message) => {
                message.link_serial = Some(serial.0);
                if let Some(link) = accepted
                    && let Some(Rebuff { answer }) =
                        self.task.screen(now, (from, self.links.whereabouts(link)), &message)
                {
                    self.links.disown(link);
                    if let Some(answer) = answer {
                        self.links.reply(link, |_| self.encoder.encode(answer));
                    }
                    return;
                }
                self.handle(now, ToControl::Message(from, message));
            }
            Err(error) => self.links.disconnect(from, &error),
        }
    }

    fn handle(&mut self, now: Time, input: ToControl) {
        match input {
            ToControl::Request(ControlRequest::Rejoin { .. }) => debug!("asks for an epoch, to arrive"),
            ToControl::Request(ControlRequest::Propose(
                Event::MovesResynced { .. } | Event::Verified { .. } | Event::CaughtUp { .. },
            )) => debug!("reports a drive's resyncs"),
            ToControl::Goodbye => debug!("asks for an epoch, to leave"),
            _ => {}
        }
        self.task
            .handle(now, input, || self.plane.node.as_ref().map(|node| node.drives(now)).unwrap_or_default());
    }

    /// Returns `None` once the task has nothing more to do.
    fn carry_out_effects(&mut self) -> Option<Stop> {
        loop {
            let now = self.plane.clock.now();
            if self.quorum_status.is_empty() && !self.next_quorum_status.is_empty() {
                self.quorum_status = mem::take(&mut self.next_quorum_status);
                self.handle(now, ToControl::QuorumStatus);
            }
            match self.task.poll(now)? {
                ControlEffect::Send { to, message } => {
                    let address = self.task.machine().address_of(to).and_then(|address| address.parse().ok());
                    self.links.send_to_peer(to, address, |_| self.encoder.encode(message));
                }
                ControlEffect::Contact { address, message } => {
                    // A revoked node may have named it.
                    if !self.plane.views.is_former_address(&address)
                        && let Ok(address) = address.parse()
                    {
                        self.links.send_to_address(address, |_| self.encoder.encode(message));
                    }
                }
                ControlEffect::Storage(effect) => self.node().store(&self.plane, effect),
                ControlEffect::Install(view) => self.install(view),
                ControlEffect::SaveLearned(learned) => _ = self.plane.learned.send_replace(learned),
                ControlEffect::Committed { id, position, outcome } => {
                    for answer in self.submitted.remove(&id).unwrap_or_default() {
                        _ = answer.send((position, outcome.clone()));
                    }
                }
                ControlEffect::Rejoined { drive, opening, epoch } => {
                    self.node().rejoined(drive, opening, epoch)
                }
                ControlEffect::QuorumStatus(status) => {
                    for answer in self.quorum_status.drain(..) {
                        _ = answer.send(status.clone());
                    }
                }
                ControlEffect::ToLiveness(input) => {
                    self.plane.liveness.mailbox.post(LivenessInput::Task(input))
                }
                ControlEffect::Stop(stop) => return Some(stop),
            }
        }
    }

    fn node(&self) -> &dyn NodeDriver<M> {
        self.plane.node.as_deref().expect("only a node has this effect")
    }

    fn install(&mut self, view: Arc<View>) {
        // The messages that came before the view must leave before any thread acts on it.
        self.links.flush();
        let before = self.plane.views.latest();
        self.plane.views.install(Arc::clone(&view));
        if before
            .as_ref()
            .is_none_or(|before| before.revoked().ne(view.revoked()) || has_moved(before, &view))
        {
            self.plane.endpoint.directory_changed();
        }
        self.log_format(before.as_deref(), &view);
        if before.as_ref().is_none_or(|before| before.epoch() != view.epoch()) {
            self.log_epoch(before.as_deref(), &view);
        }
    }

    fn log_format(&self, before: Option<&View>, view: &View) {
        let format = view.format();
        match before.map(|before| before.format()) {
            Some(before) if before == format => {}
            _ if format > self.plane.format => {
                warn!("`hold_format` has no effect: the cluster uses {format}")
            }
            Some(_) => info!("the cluster now uses {format}"),
            None => {}
        }
    }

    /// `paddock-bench summary` parses these log lines, and those in [`Self::handle`].
    fn log_epoch(&self, before: Option<&View>, view: &View) {
        let own_state = |view: &View| view.member(NodeId::of(&self.plane.name)).map(|member| member.state);
        let me = view.member(NodeId::of(&self.plane.name));
        // Epochs from before this process rejoined are history that it is only now reading, so their times are unknown.
        if me.is_some_and(|me| me.state.is_present() && me.session == self.plane.session) {
            self.plane.views.record_epoch_start(view.epoch());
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

/// Whether some node's links may now be judged otherwise (address rule).
fn has_moved(before: &View, after: &View) -> bool {
    fn hosts(view: &View) -> impl Iterator<Item = (NodeId, &str, u64)> {
        view.members().map(|(node, member)| (node, member.address.as_str(), member.serial))
    }
    before.format() != after.format() || (before.epoch() != after.epoch() && hosts(before).ne(hosts(after)))
}

/// Encodes messages outside the links' buffers, and shares the bytes of consecutive equal messages.
///
/// A voter may send the same large entry to a hundred learners. It should neither encode nor hold that a hundred times,
/// nor be left with a hundred large buffers.
#[derive(Default)]
struct FrameEncoder {
    scratch: Vec<u8>,
    last: Option<(Message, Bytes)>,
}

impl FrameEncoder {
    fn encode(&mut self, message: Message) -> Bytes {
        self.last.take_if(|(last, _)| !last.is_same_push(&message));
        let (_, frame) = self.last.get_or_insert_with(|| {
            self.scratch.clear();
            message.encode(&mut self.scratch);
            (message, Bytes::copy_from_slice(&self.scratch))
        });
        frame.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Waker};

    use paddock_credentials::{Authority, Role};
    use paddock_event_loop::Clock;
    use paddock_learner::{Config, Tuning};
    use paddock_membership::{Format, Session};

    use super::*;
    use crate::Parts;

    impl<M: ControlMachine> ControlThread<M> {
        fn empty_mailbox(&mut self) {
            for input in self.plane.control.mailbox.take() {
                self.handle_input(self.plane.clock.now(), input);
            }
        }
    }

    #[test]
    fn an_event_is_withdrawn_when_the_last_of_its_callers_stops_waiting() {
        let credential = &Authority::generate().unwrap().issue(Role::Gateway, "g1").unwrap();
        let config = &Config {
            cluster: credential.cluster(),
            name: "g1".to_owned(),
            role: paddock_learner::Role::Gateway,
            session: Session(1),
            serial: 1,
            contacts: vec!["127.0.0.1:1".to_owned()],
            tuning: Tuning::default(),
        };
        let (clock, format, revoked_nodes) = (Clock::start(), Format::NEWEST, Arc::default());
        let task = ControlTask::for_gateway(config.clone(), clock.now()).unwrap();
        let parts =
            Parts { config, format, clock, credential, revoked_nodes, source: None, task, node: None };
        let (plane, mut thread, _) = ControlPlane::build(parts).unwrap();
        let id = ProposalId(7);
        let [first, second] = [(); 2].map(|()| {
            let mut waiting = Box::pin(plane.submit_while_awaited(id, Event::Barrier));
            assert!(waiting.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
            waiting
        });

        drop(first);
        thread.empty_mailbox();
        assert!(thread.submitted.contains_key(&id));

        drop(second);
        thread.empty_mailbox();
        assert!(!thread.submitted.contains_key(&id));
    }
}
