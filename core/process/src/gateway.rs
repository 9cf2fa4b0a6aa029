//! Where a gateway's outputs go, and which background jobs the gateway inside a node must start.

use paddock_gateway::{ClientId, Data, Export, Gateway, IoError, OpenError, Outcome, Output};
use paddock_membership::NodeJob;
use paddock_types::{DriveId, Time};
use paddock_wire::Request;

use crate::ControlRequest;

/// An output of a [`Gateway`], addressed to a drive, to the control thread, or to a client's front end.
#[derive(Debug)]
pub enum GatewayEffect {
    Request { to: DriveId, request: Request },
    ToControl(ControlRequest),
    Opened { client: ClientId, result: Result<Export, OpenError> },
    Piece { client: ClientId, tag: u64, at: u32, data: Data },
    Done { client: ClientId, tag: u64, result: Result<Outcome, IoError> },
    Superseded { client: ClientId, tag: u64 },
}

impl From<Output> for GatewayEffect {
    #[inline]
    fn from(output: Output) -> Self {
        match output {
            Output::Request { to, request } => Self::Request { to, request },
            Output::Propose(event) => Self::ToControl(ControlRequest::Propose(event)),
            Output::Offer(entries) => Self::ToControl(ControlRequest::Offer(entries)),
            Output::Behind { position, hint } => Self::ToControl(ControlRequest::Behind { position, hint }),
            Output::Reverted => Self::ToControl(ControlRequest::Reverted),
            Output::Hold(subject) => Self::ToControl(ControlRequest::Hold(subject)),
            Output::Release(subject) => Self::ToControl(ControlRequest::Release(subject)),
            Output::Opened { client, result } => Self::Opened { client, result },
            Output::Piece { client, tag, at, data } => Self::Piece { client, tag, at, data },
            Output::Done { client, tag, result } => Self::Done { client, tag, result },
            Output::Superseded { client, tag } => Self::Superseded { client, tag },
        }
    }
}

/// A [`NodeJob`] on its way to a worker.
#[derive(Clone, Debug)]
pub struct BackgroundJob(pub NodeJob);

impl BackgroundJob {
    /// The job belongs on the worker that serves this name: see [`WorkerAssignment`](crate::WorkerAssignment).
    /// Transfers draw no stamps, so they all go to one worker, which paces them together.
    pub fn worker_name(&self) -> &str {
        match &self.0 {
            NodeJob::Attach(disk) => disk,
            NodeJob::Transfer(_) | NodeJob::Hasten(_) | NodeJob::ProbeLinks => "",
        }
    }

    /// The gateway must have installed the view that the job came from, or a later one.
    pub fn start(&self, now: Time, gateway: &mut Gateway) {
        match &self.0 {
            NodeJob::Attach(disk) => gateway.attach_in_background(now, disk),
            NodeJob::Transfer(disk) => gateway.transfer(now, *disk),
            NodeJob::Hasten(layer) => gateway.hasten(now, *layer),
            NodeJob::ProbeLinks => gateway.probe_links(now),
        }
    }
}
