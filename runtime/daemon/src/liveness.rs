//! The liveness thread: heartbeats and the lease, on links of their own, so that load cannot starve them (lease rule).

use std::net::SocketAddr;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use paddock_consensus::{Beat, Liveness, LivenessOutput};
use paddock_event_loop::Turns;
use paddock_net::{Lane, LinkEvent, Links, Loss};
use paddock_types::{Peer, Time};

use crate::DaemonError;
use crate::meter::Meter;
use crate::shared::{Shared, ToControl, ToLiveness};

const FEW_CALLERS: u32 = 50;
const REST_PER_CALLER: Duration = Duration::from_micros(40);
const LONGEST_REST: Duration = Duration::from_millis(20);

pub(crate) struct LivenessThread {
    shared: Arc<Shared>,
    liveness: Liveness,
    turns: Turns<ToLiveness>,
    links: Links,
    meter: Meter,
}

impl LivenessThread {
    pub(crate) fn new(
        shared: Arc<Shared>,
        liveness: Liveness,
        turns: Turns<ToLiveness>,
    ) -> Result<Self, DaemonError> {
        let links = Links::new(shared.endpoint.clone(), Lane::Liveness, turns.registry())?;
        Ok(Self { shared, liveness, turns, links, meter: Meter::default() })
    }

    pub(crate) fn run(mut self) -> Result<(), DaemonError> {
        loop {
            let (now, mail) = self.turns.next(&mut self.links, self.liveness.deadline())?;
            self.liveness
                .set_report(self.meter.add_rates(now, self.shared.reports().sum(self.shared.format)));
            self.liveness.set_store_stuck(self.is_store_stuck(now));
            for mail in mail {
                match mail {
                    ToLiveness::Link(accepted) => self.links.adopt(*accepted),
                    ToLiveness::Notice(notice) => self.liveness.notice(now, notice),
                }
            }
            let mut was_called = false;
            while let Some(event) = self.links.poll() {
                was_called |= matches!(event, LinkEvent::Request { .. });
                self.hear(event);
            }
            self.act(self.shared.clock.now());
            self.links.flush();
            if was_called {
                thread::sleep(self.rest());
            }
        }
    }

    /// Waking costs a voter more than answering does, so in a large cluster it lets heartbeats gather.
    fn rest(&self) -> Duration {
        let callers = u32::try_from(self.links.callers()).unwrap_or(u32::MAX);
        (REST_PER_CALLER * callers.saturating_sub(FEW_CALLERS)).min(LONGEST_REST)
    }

    /// A saturated disk is slow but still completes operations. One that completes none for a whole lease hangs.
    fn is_store_stuck(&self, now: Time) -> bool {
        let (Some(data), Some(view)) = (&self.shared.data, self.shared.views.latest()) else { return false };
        data.stuck_for(now) > view.settings().lease
    }

    fn hear(&mut self, event: LinkEvent) {
        // Read after the frame was: a voter must never date a heartbeat earlier than it was sent.
        let now = self.shared.clock.now();
        let (from, frame) = match event {
            LinkEvent::Request { from, frame, .. } => (from, frame),
            LinkEvent::Reply { from, frame } => (Peer::Node(from), frame),
            LinkEvent::Lost { peer, loss } => return self.lose(now, peer, loss),
            LinkEvent::Down(_) => return,
        };
        match Beat::decode(&frame) {
            Ok(beat) => self.liveness.receive(now, from, beat),
            Err(error) => self.links.expel(from, &error),
        }
    }

    /// A voter may later vouch for the disk of a node that it saw stop (voter-recovery rule), so a hang-up is not proof
    /// enough: a live node hangs up too, after a partition or a revocation. A refused dial is.
    fn lose(&mut self, now: Time, peer: Peer, loss: Loss) {
        match (loss, peer) {
            (Loss::Refused, _) | (Loss::HungUp, Peer::Gateway(_)) => self.liveness.closed(now, peer),
            (Loss::HungUp, Peer::Node(node)) => self.links.probe(node, self.address_of(peer)),
            (Loss::Unexplained, _) => {}
        }
    }

    fn address_of(&self, peer: Peer) -> Option<SocketAddr> {
        self.liveness.address_of(peer)?.parse().ok()
    }

    fn act(&mut self, now: Time) {
        while let Some(output) = self.liveness.poll(now) {
            match output {
                LivenessOutput::Send { to, beat } => {
                    self.links.tell(to, self.address_of(to), |frame| {
                        beat.encode(frame);
                        Bytes::new()
                    });
                }
                LivenessOutput::Lease(until) => {
                    self.shared.data.iter().for_each(|data| data.set_lease(until, self.shared.clock))
                }
                LivenessOutput::Control(news) => self.shared.control.mailbox.post(ToControl::News(news)),
            }
        }
    }
}
