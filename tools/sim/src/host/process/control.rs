//! The simulated control and liveness threads.

use std::sync::Arc;
use std::time::Duration;

use paddock_process::{ControlEffect, LivenessEffect, StorageEffect};
use paddock_types::Time;

use super::Process;
use crate::host::{Effect, Input, Packet, ToControl, ToData, ToNodeControl, ToReplica};

impl Process {
    pub(super) fn handle_control(&mut self, now: Time, input: ToControl) {
        let drives =
            if matches!(input, ToControl::Goodbye) { self.statuses(Duration::ZERO) } else { Vec::new() };
        self.control.handle(now, input, || drives);
    }

    fn statuses(&self, stalled_for: Duration) -> Vec<paddock_process::DriveStatus> {
        Vec::from_iter(self.node.map(|node| paddock_process::DriveStatus {
            id: node.drive(1),
            info: paddock_membership::DriveInfo { size_bytes: self.size_bytes, ..Default::default() },
            report: self.published.store(),
            condition: paddock_process::Condition::Serving { stalled_for },
            problem: String::new(),
        }))
    }

    pub(super) fn poll_control(&mut self, now: Time, out: &mut Vec<Effect>) -> Time {
        while let Some(effect) = self.control.poll(now) {
            let effect = match effect {
                ControlEffect::Send { to, message } => Effect::Send(to, Packet::Message(message)),
                ControlEffect::Contact { address, message } => Effect::Contact(address, message),
                ControlEffect::Storage(StorageEffect::Persist(write)) => Effect::Persist(write),
                ControlEffect::Storage(StorageEffect::Audit(_)) => continue,
                ControlEffect::Storage(StorageEffect::Encode(snapshot)) => {
                    Effect::Enqueue(Input::NodeControl(ToNodeControl::Encoded(snapshot.encode())))
                }
                ControlEffect::Install(view) => Effect::Install(view),
                ControlEffect::SaveSeedPeers(addresses) => Effect::SaveSeedPeers(addresses),
                ControlEffect::Committed { .. } => continue,
                ControlEffect::Rejoined { drive, opening, epoch } => {
                    Effect::Enqueue(Input::replica(ToReplica::Rejoined { drive, opening, epoch }))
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

    pub(super) fn begin_liveness_turn(&mut self, now: Time, local_now: Time) {
        for (worker, gateway) in self.gateways.iter().enumerate() {
            self.reports.set_gateway(worker, gateway.report(local_now), local_now);
        }
        if let Some(store) = self.published.store()
            && self.watermarks_sent.back().is_none_or(|&(.., last)| last != store.watermark)
        {
            self.watermarks_sent.push_back((local_now, now, store.watermark));
        }
        // A hang is noticed at once here, whether or not the drive has work.
        let stalled_for = if now < self.drive_hung_until { Duration::MAX } else { Duration::ZERO };
        let view = self.control.machine().view().map(Arc::as_ref);
        self.liveness.begin_turn(local_now, &self.reports, &self.statuses(stalled_for), view);
        if local_now >= self.lease {
            self.last_without_lease = now;
        }
    }

    pub(super) fn poll_liveness(&mut self, local_now: Time, out: &mut Vec<Effect>) -> Time {
        while let Some(effect) = self.liveness.poll(local_now) {
            out.push(match effect {
                LivenessEffect::Note(note) => {
                    self.heartbeat_note = Some(note);
                    continue;
                }
                LivenessEffect::Heard(note) => Effect::Heard(note),
                LivenessEffect::Send { to, message } => Effect::Send(to, Packet::Liveness(message)),
                LivenessEffect::Probe(node) => Effect::Probe(node),
                LivenessEffect::Lease(until) => {
                    self.record_lease(until);
                    Effect::Enqueue(Input::Data(ToData::Lease(until)))
                }
                LivenessEffect::Answered(sent) => {
                    Effect::Enqueue(Input::replica(ToReplica::HeartbeatAnswered(sent)))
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
}
