//! The liveness thread: drives the liveness task. It has links of its own and does no other work, so that load cannot
//! delay a heartbeat and look like a failure (lease rule).

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use bytes::Bytes;
use paddock_event_loop::EventLoop;
use paddock_learner::{LinkOrder, LivenessMessage};
use paddock_net::{Accepted, Lane, LinkEvent, Links, Loss};
use paddock_process::{ControlMachine, LinkLoss, LivenessEffect, LivenessTask, ToLiveness};
use paddock_types::{Peer, Time};
use tracing::debug;

use crate::ControlPlane;
use crate::control::ControlInput;

/// A voter with up to this many peers answers each heartbeat at once. See [`LivenessThread::batching_delay`].
const UNBATCHED_PEERS: u32 = 50;
const BATCHING_DELAY_PER_PEER: Duration = Duration::from_micros(40);
/// Short, since a guest may wait for the answer.
const MAX_BATCHING_DELAY: Duration = Duration::from_millis(4);

pub(crate) enum LivenessInput {
    Link(Box<Accepted>),
    Task(ToLiveness),
    /// The control thread has ended, in a process that lives on.
    Stop,
}

pub struct LivenessThread<M: ControlMachine> {
    plane: Arc<ControlPlane<M>>,
    task: LivenessTask,
    event_loop: EventLoop<LivenessInput>,
    links: Links,
}

impl<M: ControlMachine> LivenessThread<M> {
    pub(crate) fn new(
        plane: Arc<ControlPlane<M>>,
        task: LivenessTask,
        event_loop: EventLoop<LivenessInput>,
    ) -> io::Result<Self> {
        let links = Links::new(plane.endpoint.clone(), Lane::Liveness, event_loop.registry())?;
        Ok(Self { plane, task, event_loop, links })
    }

    pub fn run(mut self) -> io::Result<()> {
        loop {
            let (now, inputs) = self.event_loop.wait(&mut self.links, self.task.deadline())?;
            self.begin_turn(now);
            for input in inputs {
                match input {
                    LivenessInput::Link(accepted) => self.links.add_accepted(*accepted),
                    LivenessInput::Task(input) => self.task.handle(now, input),
                    LivenessInput::Stop => return Ok(()),
                }
            }
            let mut has_served_peer = false;
            while let Some(event) = self.links.poll() {
                has_served_peer |= matches!(event, LinkEvent::Request { .. });
                self.handle_link_event(event);
            }
            if let Some(node) = &self.plane.node {
                node.halt_if_reverted();
            }
            self.carry_out_effects(self.plane.clock.now());
            self.links.flush();
            if has_served_peer {
                thread::sleep(self.batching_delay());
            }
        }
    }

    /// Waking up costs a voter more than answering a heartbeat does. So in a large cluster it sleeps briefly after each
    /// turn, and answers the heartbeats in batches.
    fn batching_delay(&self) -> Duration {
        let paced_as = self.plane.views.latest().map_or(0, |view| view.settings().paced_as);
        let peers = u32::try_from(self.links.peer_count()).unwrap_or(u32::MAX).max(paced_as.into());
        (BATCHING_DELAY_PER_PEER * peers.saturating_sub(UNBATCHED_PEERS)).min(MAX_BATCHING_DELAY)
    }

    fn begin_turn(&mut self, now: Time) {
        let drives = self.plane.node.as_ref().map(|node| node.drives(now)).unwrap_or_default();
        let view = self.plane.views.latest();
        self.task.begin_turn(now, &self.plane.reports(), &drives, view.as_deref());
    }

    fn handle_link_event(&mut self, event: LinkEvent) {
        // The task needs a time that was read after the frame was.
        let now = self.plane.clock.now();
        let (from, frame, accepted) = match event {
            LinkEvent::Request { link, from, frame, .. } => (from, frame, Some(link)),
            LinkEvent::Reply { from, frame, .. } => (Peer::Node(from), frame, None),
            LinkEvent::Lost { peer, loss } => {
                let loss = match loss {
                    Loss::Refused => LinkLoss::Refused,
                    Loss::HungUp => LinkLoss::HungUp,
                    Loss::Unexplained => LinkLoss::Unexplained,
                };
                return self.task.handle(now, ToLiveness::LinkLost(peer, loss));
            }
            LinkEvent::Reached(node) => return self.task.handle(now, ToLiveness::Reached(node)),
            LinkEvent::DriveReply { .. } | LinkEvent::Down(_) => return,
        };
        match LivenessMessage::decode(&frame) {
            Ok(message) => match accepted {
                Some(link) if self.task.machine().is_from_other_history(from, &message) => {
                    self.links.disown(link)
                }
                _ => self.task.handle(now, ToLiveness::Message(from, message)),
            },
            Err(error) => self.links.disconnect(from, &error),
        }
    }

    fn address_of(&self, peer: Peer) -> Option<SocketAddr> {
        self.task.machine().address_of(peer)?.parse().ok()
    }

    fn obey(&mut self, order: LinkOrder) {
        match order {
            LinkOrder::Knock(node) => self.links.knock(node, self.address_of(Peer::Node(node))),
            LinkOrder::Redial { nodes, drops_open_links } => {
                debug!("reaches the grantors again");
                nodes.iter().for_each(|&node| self.links.redial(node, false));
                self.plane.control.mailbox.post(ControlInput::Redial { nodes, drops_open_links });
            }
        }
    }

    fn carry_out_effects(&mut self, now: Time) {
        while let Some(effect) = self.task.poll(now) {
            match effect {
                LivenessEffect::Note(note) => {
                    if let Some(node) = &self.plane.node {
                        node.write_heartbeat_note(&note);
                    }
                }
                LivenessEffect::Heard(note) => {
                    if let Some(node) = &self.plane.node {
                        node.write_heard_note(note);
                    }
                }
                LivenessEffect::Send { to, message } => {
                    self.links.send_to_peer(to, self.address_of(to), |frame| {
                        message.encode(frame);
                        Bytes::new()
                    });
                }
                LivenessEffect::Probe(node) => self.links.probe(node, self.address_of(Peer::Node(node))),
                LivenessEffect::Links(order) => self.obey(order),
                LivenessEffect::Lease(until) => {
                    if let Some(node) = &self.plane.node {
                        node.set_lease(until);
                    }
                }
                LivenessEffect::Answered(answered) => {
                    *self.plane.answered.lock().expect("nothing panics under this lock") = answered.heartbeat;
                    if let Some(node) = &self.plane.node {
                        node.heartbeat_answered(answered);
                    }
                }
                LivenessEffect::ToControl(input) => self.plane.tell_control(input),
            }
        }
    }
}
