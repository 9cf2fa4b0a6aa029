//! Carries out what the control and liveness threads ask of a storage node, by passing it to the thread that can wait.

use std::sync::{Arc, mpsc};
use std::thread;

use paddock_consensus::{Control, HeardNote, HeartbeatNote};
use paddock_control::{ControlPlane, NodeDriver};
use paddock_membership::Session;
use paddock_process::{DriveStatus, StorageEffect, ToNodeControl, ToReplica};
use paddock_types::{Answered, DriveId, Epoch, Time};

use crate::DaemonError;
use crate::drives::{DriveInput, Drives};
use crate::log_thread::LogJob;
use crate::notes::{ClockGuard, HeardNotes, TrailNote};
use crate::shutdown::Spawner;

pub(crate) struct Node {
    pub(crate) drives: Arc<Drives>,
    pub(crate) log: mpsc::Sender<LogJob>,
    pub(crate) trail: Arc<TrailNote>,
    pub(crate) heard: Arc<HeardNotes>,
    pub(crate) clock_guard: Arc<ClockGuard>,
    pub(crate) spawner: Spawner,
}

impl NodeDriver<Control> for Node {
    fn store(&self, plane: &Arc<ControlPlane<Control>>, effect: StorageEffect) {
        match effect {
            // If the log's thread is gone it has failed, and the process is ending.
            StorageEffect::Persist(write) => _ = self.log.send(LogJob::Write(write)),
            StorageEffect::Audit(records) => _ = self.log.send(LogJob::Audit(records)),
            StorageEffect::Encode(snapshot) => {
                let plane = Arc::clone(plane);
                run_aside("snapshot", move || {
                    let encoded = ToNodeControl::Encoded(snapshot.encode());
                    plane.call(|task, now| task.handle_node_input(now, encoded));
                });
            }
        }
    }

    fn rejoined(&self, drive: DriveId, opening: Session, epoch: Epoch) {
        if let Some(open) = self.drives.get_open(drive.number()) {
            open.mailbox().post(DriveInput::Task(ToReplica::Rejoined { drive, opening, epoch }));
        }
    }

    fn heartbeat_answered(&self, answered: Answered) {
        // A drive may hang for months, and a later answer says all that an earlier one did.
        for drive in self.drives.all_open() {
            drive.mailbox().offer(DriveInput::Task(ToReplica::HeartbeatAnswered(answered)));
        }
    }

    fn read_heartbeat_note(&self) -> Option<HeartbeatNote> {
        self.trail.read()
    }

    fn write_heartbeat_note(&self, note: &HeartbeatNote) {
        self.trail.write(note);
    }

    fn read_heard_notes(&self) -> Vec<HeardNote> {
        self.heard.read()
    }

    fn write_heard_note(&self, note: HeardNote) {
        self.heard.write(note);
    }

    fn set_lease(&self, until: Time) {
        self.drives.set_lease(until);
    }

    fn halt_if_reverted(&self) {
        if self.clock_guard.has_jumped() {
            self.set_lease(Time::ZERO);
            self.spawner.fail(DaemonError::ClockJumped);
            loop {
                thread::park();
            }
        }
    }

    fn drives(&self, now: Time) -> Vec<DriveStatus> {
        self.drives.statuses(now)
    }
}

/// Runs a rare, slow job on a short-lived thread, or on this one if the system has no thread to spare.
fn run_aside(name: &str, job: impl FnOnce() + Clone + Send + 'static) {
    if thread::Builder::new().name(name.into()).spawn(job.clone()).is_err() {
        job();
    }
}
