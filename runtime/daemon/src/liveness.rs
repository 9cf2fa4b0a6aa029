//! The liveness thread: heartbeats and the lease, on links of their own, so that load cannot starve them (lease rule).

use std::net::SocketAddr;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use paddock_consensus::LivenessMessage;
use paddock_event_loop::EventLoop;
use paddock_net::{Lane, LinkEvent, Links, Loss};
use paddock_process::{LinkLoss, LivenessEffect, LivenessTask, ToLiveness};
use paddock_types::{Peer, Time};

use crate::DaemonError;
use crate::shared::{LivenessInput, Shared};

const FEW_CALLERS: u32 = 50;
const REST_PER_CALLER: Duration = Duration::from_micros(40);
const LONGEST_REST: Duration = Duration::from_millis(20);

pub(crate) struct LivenessThread {
    shared: Arc<Shared>,
    task: LivenessTask,
    event_loop: EventLoop<LivenessInput>,
    links: Links,
}

impl LivenessThread {
    pub(crate) fn new(
        shared: Arc<Shared>,
        task: LivenessTask,
        event_loop: EventLoop<LivenessInput>,
    ) -> Result<Self, DaemonError> {
        let links = Links::new(shared.endpoint.clone(), Lane::Liveness, event_loop.registry())?;
        Ok(Self { shared, task, event_loop, links })
    }

    pub(crate) fn run(mut self) -> Result<(), DaemonError> {
        loop {
            let (now, inputs) = self.event_loop.wait(&mut self.links, self.task.deadline())?;
            self.begin_turn(now);
            for input in inputs {
                match input {
                    LivenessInput::Link(accepted) => self.links.add_accepted(*accepted),
                    LivenessInput::Task(input) => self.task.handle(now, input),
                }
            }
            let mut was_called = false;
            while let Some(event) = self.links.poll() {
                was_called |= matches!(event, LinkEvent::Request { .. });
                self.handle_link_event(event);
            }
            self.carry_out_effects(self.shared.clock.now());
            self.links.flush();
            if was_called {
                thread::sleep(self.rest());
            }
        }
    }

    /// Waking costs a voter more than answering does, so in a large cluster it lets heartbeats gather.
    fn rest(&self) -> Duration {
        let callers = u32::try_from(self.links.peer_count()).unwrap_or(u32::MAX);
        (REST_PER_CALLER * callers.saturating_sub(FEW_CALLERS)).min(LONGEST_REST)
    }

    fn begin_turn(&mut self, now: Time) {
        let stalled_for = self.shared.data.as_ref().map_or(Duration::ZERO, |data| data.stalled_for(now));
        let view = self.shared.views.latest();
        self.task.begin_turn(now, &self.shared.readings().reports, stalled_for, view.as_deref());
    }

    fn handle_link_event(&mut self, event: LinkEvent) {
        // The task needs a time that was read after the frame was.
        let now = self.shared.clock.now();
        let (from, frame) = match event {
            LinkEvent::Request { from, frame, .. } => (from, frame),
            LinkEvent::Reply { from, frame } => (Peer::Node(from), frame),
            LinkEvent::Lost { peer, loss } => {
                let loss = match loss {
                    Loss::Refused => LinkLoss::Refused,
                    Loss::HungUp => LinkLoss::HungUp,
                    Loss::Unexplained => LinkLoss::Unexplained,
                };
                return self.task.handle(now, ToLiveness::LinkLost(peer, loss));
            }
            LinkEvent::Down(_) => return,
        };
        match LivenessMessage::decode(&frame) {
            Ok(message) => self.task.handle(now, ToLiveness::Message(from, message)),
            Err(error) => self.links.disconnect(from, &error),
        }
    }

    fn address_of(&self, peer: Peer) -> Option<SocketAddr> {
        self.task.machine().address_of(peer)?.parse().ok()
    }

    fn carry_out_effects(&mut self, now: Time) {
        while let Some(effect) = self.task.poll(now) {
            match effect {
                LivenessEffect::Send { to, message } => {
                    self.links.send_to_peer(to, self.address_of(to), |frame| {
                        message.encode(frame);
                        Bytes::new()
                    });
                }
                LivenessEffect::Probe(node) => self.links.probe(node, self.address_of(Peer::Node(node))),
                LivenessEffect::Lease(until) => {
                    if let Some(data) = &self.shared.data {
                        data.set_lease(until, self.shared.clock);
                    }
                }
                LivenessEffect::ToControl(input) => self.shared.tell_control(input),
            }
        }
    }
}
