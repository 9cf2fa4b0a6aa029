//! What the other threads of a process can see of the control and liveness threads, and ask of them.

use std::io;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use paddock_client::{Environment, Ordered};
use paddock_credentials::{Credential, RevokedNodes};
use paddock_event_loop::{Clock, EventLoop, LoopHandle, Views};
use paddock_learner::{Config, HeardNote, HeartbeatNote, Learned, QuorumStatus, Role};
use paddock_membership::{Event, Format, GatewayProcess, GatewayReport, Outcome, ProposalId, Session};
use paddock_net::{Accepted, Endpoint, Residence};
use paddock_process::{
    ControlMachine, ControlRequest, ControlTask, DriveStatus, LivenessTask, Reports, ToControl, ToLiveness,
};
use paddock_types::{Answered, DriveId, Epoch, GatewayId, Hastened, Peer, Position, Time};
use tokio::sync::{oneshot, watch};

use crate::control::ControlInput;
use crate::liveness::LivenessInput;
use crate::{ControlThread, LivenessThread};

/// No method blocks.
pub struct ControlPlane<M: ControlMachine> {
    pub name: String,
    pub session: Session,
    /// The newest format that this process admits to understanding.
    pub format: Format,
    pub clock: Clock,
    pub endpoint: Arc<Endpoint>,
    pub views: Arc<Views>,
    /// What the host should keep for its next start. It has no addresses until there is something to keep.
    pub learned: watch::Sender<Learned>,
    pub(crate) node: Option<Box<dyn NodeDriver<M>>>,
    pub(crate) control: Arc<LoopHandle<ControlInput<M>>>,
    pub(crate) liveness: Arc<LoopHandle<LivenessInput>>,
    pub(crate) answered: Mutex<Time>,
    peer: Peer,
    reports: Mutex<Reports>,
}

/// What a [`ControlPlane`] is built from.
pub struct Parts<'a, M: ControlMachine> {
    pub config: &'a Config,
    pub format: Format,
    pub clock: Clock,
    pub credential: &'a Credential,
    pub revoked_nodes: Arc<RevokedNodes>,
    /// The address from which links leave. Without one the kernel picks.
    pub source: Option<IpAddr>,
    pub task: ControlTask<M>,
    /// `None` in a process with no store.
    pub node: Option<Box<dyn NodeDriver<M>>>,
}

/// Carries out the effects that only a storage node has. The control and liveness threads call it, so no method may
/// wait for a drive or for the replica.
pub trait NodeDriver<M: ControlMachine>: Send + Sync {
    fn store(&self, plane: &Arc<ControlPlane<M>>, effect: M::StorageEffect);

    fn rejoined(&self, drive: DriveId, opening: Session, epoch: Epoch);

    fn set_lease(&self, until: Time);

    /// A majority of the grantors has answered a later heartbeat or revert check.
    fn heartbeat_answered(&self, answered: Answered);

    /// What an earlier process left in the host's memory.
    fn read_heartbeat_note(&self) -> Option<HeartbeatNote>;

    /// If the note cannot be written, no older one may be left.
    fn write_heartbeat_note(&self, note: &HeartbeatNote);

    /// What earlier processes have heard from the other nodes as voters.
    fn read_heard_notes(&self) -> Vec<HeardNote>;

    fn write_heard_note(&self, note: HeardNote);

    /// Never returns if the host may have been reverted with its memory, since the process is then ending. Each thread
    /// calls this between reading its messages and sending any.
    fn halt_if_reverted(&self);

    /// Every drive that the node should have.
    fn drives(&self, now: Time) -> Vec<DriveStatus>;
}

#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("this node is stopping, or has too many requests waiting")]
pub struct Unavailable;

impl<M: ControlMachine> ControlPlane<M> {
    /// The caller runs each of the two on a thread of its own.
    pub fn build(parts: Parts<'_, M>) -> io::Result<(Arc<Self>, ControlThread<M>, LivenessThread<M>)> {
        let Parts { config, format, clock, credential, revoked_nodes, source, task, node } = parts;
        let views = Arc::new(Views::new(revoked_nodes, config.contacts.clone()));
        if let Some(view) = task.machine().view() {
            // A node's port must know who is revoked from its first connection on.
            views.install(Arc::clone(view));
        }
        let (control_loop, liveness_loop) = (EventLoop::new(clock)?, EventLoop::new(clock)?);
        let plane = Arc::new(Self {
            name: config.name.clone(),
            session: config.session,
            format,
            clock,
            endpoint: Endpoint::with_residence(credential, source, residence_of(config), views.clone()),
            views,
            learned: watch::Sender::default(),
            node,
            control: control_loop.handle(),
            liveness: liveness_loop.handle(),
            answered: Mutex::default(),
            peer: config.peer(),
            reports: Mutex::default(),
        });
        let control = ControlThread::new(Arc::clone(&plane), task, control_loop)?;
        let mut liveness = LivenessTask::new(config, format, clock.now());
        if let Some(node) = &plane.node {
            liveness.set_note(node.read_heartbeat_note());
            liveness.set_heard(node.read_heard_notes());
        }
        let liveness = LivenessThread::new(Arc::clone(&plane), liveness, liveness_loop)?;
        Ok((plane, control, liveness))
    }

    pub fn reports(&self) -> MutexGuard<'_, Reports> {
        self.reports.lock().expect("nothing panics under this lock")
    }

    /// How long the current turn of the slower of the two threads has lasted.
    pub fn longest_turn(&self, now: Time) -> Duration {
        self.control.busy_for(now).max(self.liveness.busy_for(now))
    }

    /// Gives the control thread a link that a peer has dialled.
    pub fn add_control_link(&self, link: Accepted) {
        self.control.mailbox.offer(ControlInput::Link(Box::new(link)));
    }

    pub fn add_liveness_link(&self, link: Accepted) {
        self.liveness.mailbox.offer(LivenessInput::Link(Box::new(link)));
    }

    /// The input is dropped if the liveness thread's mailbox is full.
    pub fn tell_liveness(&self, input: ToLiveness) {
        self.liveness.mailbox.offer(LivenessInput::Task(input));
    }

    /// When the latest heartbeat was sent that a majority of the grantors has answered.
    pub fn answered_heartbeat(&self) -> Time {
        *self.answered.lock().expect("nothing panics under this lock")
    }

    pub fn hasten_heartbeat(&self) {
        self.tell_liveness(ToLiveness::HeartbeatWanted { peer: self.peer, kind: Hastened::Heartbeat });
    }

    /// Proposes an event. The future resolves, however long that takes, once the event is in the log and its view has
    /// been published. Submitting the same `id` again, at any node, yields the first outcome.
    pub fn submit(
        &self,
        id: ProposalId,
        event: Event,
    ) -> impl Future<Output = Result<(Position, Outcome), Unavailable>> + use<M> {
        let (answer, answered) = oneshot::channel();
        self.control.mailbox.offer(ControlInput::Submit { id, event, answer });
        async { answered.await.map_err(|_| Unavailable) }
    }

    /// Like [`Self::submit`], but the event is withdrawn if the future is dropped. So a node that is cut off does not
    /// bring up a request again whose caller has given up.
    pub async fn submit_while_awaited(
        &self,
        id: ProposalId,
        event: Event,
    ) -> Result<(Position, Outcome), Unavailable> {
        let mut withdrawal = Withdrawal { plane: self, id: Some(id) };
        let answer = self.submit(id, event).await;
        withdrawal.id = None;
        answer
    }

    /// What the voters know, from a round of questions that began after this call. Its times are of [`Self::clock`].
    pub async fn quorum_status(&self) -> Result<Arc<QuorumStatus>, Unavailable> {
        let (answer, answered) = oneshot::channel();
        self.control.mailbox.offer(ControlInput::QuorumStatus(answer));
        answered.await.map_err(|_| Unavailable)
    }

    /// Runs `call` on the control thread. It is never dropped, so the caller must bound how many are outstanding.
    pub fn call(&self, call: impl FnOnce(&mut ControlTask<M>, Time) + Send + 'static) {
        self.control.mailbox.post(ControlInput::Call(Box::new(call)));
    }

    /// Like [`Self::call`], but `call` is dropped if the control thread's mailbox is full.
    pub fn try_call(&self, call: impl FnOnce(&mut ControlTask<M>, Time) + Send + 'static) {
        self.control.mailbox.offer(ControlInput::Call(Box::new(call)));
    }

    /// Leaves the cluster. [`ControlThread::run`] then returns within about a second.
    pub fn goodbye(&self) {
        self.tell_control(ToControl::Goodbye);
    }

    pub(crate) fn tell_control(&self, input: ToControl) {
        self.control.mailbox.post(ControlInput::Task(input));
    }
}

fn residence_of(config: &Config) -> Option<Residence> {
    let Role::Node { address, .. } = &config.role else { return None };
    let contacts = config.contacts.iter().filter_map(|contact| contact.parse().ok()).collect();
    Some(Residence { address: address.parse().ok()?, process: config.session.0, contacts })
}

/// Tells the control thread, when dropped, that one caller no longer waits for an event.
struct Withdrawal<'a, M: ControlMachine> {
    plane: &'a ControlPlane<M>,
    id: Option<ProposalId>,
}

impl<M: ControlMachine> Drop for Withdrawal<'_, M> {
    fn drop(&mut self) {
        if let Some(id) = self.id {
            self.plane.control.mailbox.post(ControlInput::Abandon(id));
        }
    }
}

impl<M: ControlMachine> Environment for ControlPlane<M> {
    fn attachment(&self) -> GatewayProcess {
        GatewayProcess { gateway: GatewayId::of(&self.name), session: self.session }
    }

    fn clock(&self) -> Clock {
        self.clock
    }

    fn views(&self) -> &Arc<Views> {
        &self.views
    }

    fn endpoint(&self) -> &Arc<Endpoint> {
        &self.endpoint
    }

    fn request(&self, request: ControlRequest) {
        if request.may_be_dropped() {
            self.control.mailbox.offer(ControlInput::Task(ToControl::Request(request)));
        } else {
            self.tell_control(ToControl::Request(request));
        }
    }

    fn order(&self, event: Event) -> Ordered {
        let committed = self.submit(ProposalId(rand::random()), event);
        Box::pin(async { committed.await.is_ok() })
    }

    fn report(&self, worker: usize, report: GatewayReport, as_of: Time) {
        self.reports().set_gateway(worker, report, as_of);
    }
}
