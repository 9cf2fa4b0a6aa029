//! The pulse thread: heartbeats and the lease, on links of their own, so that load cannot starve them (R2).

use std::net::SocketAddr;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use paddock_group::{Beat, Pulse, PulseOutput};
use paddock_net::{Lane, LinkEvent, Links, Loss};
use paddock_types::{Peer, Time};

use crate::DaemonError;
use crate::meter::Meter;
use crate::shared::{Shared, ToControl, ToPulse};
use crate::turns::Turns;

const FEW_CALLERS: u32 = 50;
const REST_PER_CALLER: Duration = Duration::from_micros(40);
const LONGEST_REST: Duration = Duration::from_millis(20);

pub(crate) struct PulseThread {
    shared: Arc<Shared>,
    pulse: Pulse,
    turns: Turns<ToPulse>,
    links: Links,
    meter: Meter,
}

impl PulseThread {
    pub(crate) fn new(shared: Arc<Shared>, pulse: Pulse, turns: Turns<ToPulse>) -> Result<Self, DaemonError> {
        let links = Links::new(shared.endpoint.clone(), Lane::Pulse, turns.registry())?;
        Ok(Self { shared, pulse, turns, links, meter: Meter::default() })
    }

    pub(crate) fn run(mut self) -> Result<(), DaemonError> {
        loop {
            let (now, mail) = self.turns.next(&mut self.links, self.pulse.deadline())?;
            self.pulse.set_report(self.meter.add_rates(now, self.shared.reports().sum(self.shared.format)));
            self.pulse.set_store_stuck(self.is_store_stuck(now));
            for mail in mail {
                match mail {
                    ToPulse::Link(accepted) => self.links.adopt(*accepted),
                    ToPulse::Notice(notice) => self.pulse.notice(now, notice),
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

    /// Waking costs a seat more than answering does, so in a large cluster it lets heartbeats gather.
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
        // Read after the frame was: a seat must never date a heartbeat earlier than it was sent.
        let now = self.shared.clock.now();
        let (from, frame) = match event {
            LinkEvent::Request { from, frame, .. } => (from, frame),
            LinkEvent::Reply { from, frame } => (Peer::Node(from), frame),
            LinkEvent::Lost { peer, loss } => return self.lose(now, peer, loss),
            LinkEvent::Down(_) => return,
        };
        match Beat::decode(&frame) {
            Ok(beat) => self.pulse.receive(now, from, beat),
            Err(error) => self.links.expel(from, &error),
        }
    }

    /// A seat may later vouch for the disk of a node that it saw stop (R3), so a hang-up is not proof
    /// enough: a live node hangs up too, after a partition or a revocation. A refused dial is.
    fn lose(&mut self, now: Time, peer: Peer, loss: Loss) {
        match (loss, peer) {
            (Loss::Refused, _) | (Loss::HungUp, Peer::Gateway(_)) => self.pulse.closed(now, peer),
            (Loss::HungUp, Peer::Node(node)) => self.links.probe(node, self.address_of(peer)),
            (Loss::Unexplained, _) => {}
        }
    }

    fn address_of(&self, peer: Peer) -> Option<SocketAddr> {
        self.pulse.address_of(peer)?.parse().ok()
    }

    fn act(&mut self, now: Time) {
        while let Some(output) = self.pulse.poll(now) {
            match output {
                PulseOutput::Send { to, beat } => {
                    self.links.tell(to, self.address_of(to), |frame| {
                        beat.encode(frame);
                        Bytes::new()
                    });
                }
                PulseOutput::Lease(until) => {
                    self.shared.data.iter().for_each(|data| data.set_lease(until, self.shared.clock))
                }
                PulseOutput::Control(news) => self.shared.control.mailbox.post(ToControl::News(news)),
            }
        }
    }
}
