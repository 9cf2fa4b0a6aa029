//! The simulated control and liveness threads.

use std::sync::Arc;

use paddock_process::{ControlEffect, LivenessEffect, StorageEffect};
use paddock_types::Time;

use super::Process;
use crate::host::{Effect, Input, Packet, ToControl, ToData, ToNodeControl, ToReplica};

impl Process {
    pub(super) fn handle_control(&mut self, now: Time, input: ToControl) {
        self.control.handle(now, input, || self.drives.iter().map(|it| it.status(Time::NEVER)).collect());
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
                ControlEffect::SaveLearned(learned) => Effect::SaveLearned(learned),
                ControlEffect::Committed { .. } => continue,
                ControlEffect::Rejoined { drive, opening, epoch } => {
                    Effect::Enqueue(Input::replica(drive, ToReplica::Rejoined { drive, opening, epoch }))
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
        let statuses = Vec::from_iter(self.drives.iter().map(|drive| drive.status(now)));
        for (drive, status) in self.drives.iter_mut().zip(&statuses) {
            if let Some(store) = status.report
                && drive.watermarks_sent.back().is_none_or(|&(.., last)| last != store.watermark)
            {
                drive.watermarks_sent.push_back((local_now, now, store.watermark));
            }
        }
        let view = self.control.machine().view().map(Arc::as_ref);
        self.liveness.begin_turn(local_now, &self.reports, &statuses, view);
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
                LivenessEffect::Links(order) => Effect::Links(order),
                LivenessEffect::Lease(until) => {
                    self.record_lease(until);
                    self.tell_drives(&ToData::Lease(until), out);
                    continue;
                }
                LivenessEffect::Answered(answered) => {
                    self.tell_drives(&ToData::Replica(ToReplica::HeartbeatAnswered(answered)), out);
                    continue;
                }
                LivenessEffect::ToControl(input) => Effect::Enqueue(Input::Control(input)),
            });
        }
        self.liveness.machine().check_invariants();
        self.liveness.deadline()
    }

    fn tell_drives(&self, input: &ToData, out: &mut Vec<Effect>) {
        out.extend(self.drives.iter().map(|drive| Effect::Enqueue(Input::Data(drive.id, input.clone()))));
    }

    /// A lease runs from when a heartbeat was sent, so it shows which watermarks a majority of voters have heard.
    fn record_lease(&mut self, until: Time) {
        self.lease = until;
        let Some(lease) = self.published_view.as_ref().map(|view| view.settings().lease) else {
            return;
        };
        for drive in &mut self.drives {
            while let Some((_, at, watermark)) =
                drive.watermarks_sent.pop_front_if(|(sent, ..)| *sent + lease <= until)
            {
                drive.watermark_heard = Some((at, watermark));
            }
        }
    }
}
