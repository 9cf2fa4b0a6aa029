//! Where a gateway's outputs go, and which background jobs the gateway inside a node must start.

use paddock_gateway::{ClientId, Export, Gateway, IoError, OpenError, Outcome, Output};
use paddock_membership::State;
use paddock_types::{DiskId, DriveId, NodeId, Time};
use paddock_wire::Request;

use crate::ControlRequest;

/// An output of a [`Gateway`], addressed to a drive, to the control thread, or to a client's front end.
#[derive(Debug)]
pub enum GatewayEffect {
    Request { to: DriveId, request: Request },
    ToControl(ControlRequest),
    Opened { client: ClientId, result: Result<Export, OpenError> },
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
            Output::Opened { client, result } => Self::Opened { client, result },
            Output::Done { client, tag, result } => Self::Done { client, tag, result },
            Output::Superseded { client, tag } => Self::Superseded { client, tag },
        }
    }
}

/// Work on a disk that the cluster's state assigns to a node, and that no client asks for.
#[derive(Clone, Debug)]
pub struct BackgroundJob {
    /// The job belongs on the worker that serves this name: see [`WorkerAssignment`](crate::WorkerAssignment).
    pub disk_name: String,
    kind: JobKind,
}

#[derive(Clone, Copy, Debug)]
enum JobKind {
    /// Attach a disk that has no guest, to run its consistency check or to quiesce it for a snapshot.
    Attach,
    /// Coalesce, flatten or reconcile the disk's layers.
    Transfer(DiskId),
}

impl BackgroundJob {
    /// The jobs that `state` assigns to `node`. Start them all after every new view: starting a job twice does no harm.
    pub fn due_at(node: NodeId, state: &State) -> impl Iterator<Item = Self> {
        let attachments = state.disks_to_attach_at(node).map(|disk| (disk, JobKind::Attach));
        let transfers = state.transfers_of(node).map(|disk| (disk, JobKind::Transfer(disk.id)));
        attachments.chain(transfers).map(|(disk, kind)| Self { disk_name: disk.name.clone(), kind })
    }

    /// The gateway must have installed the view that the job came from, or a later one.
    pub fn start(&self, now: Time, gateway: &mut Gateway) {
        match self.kind {
            JobKind::Attach => gateway.attach_in_background(now, &self.disk_name),
            JobKind::Transfer(disk) => gateway.transfer(now, disk),
        }
    }
}
