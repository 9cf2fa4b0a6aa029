//! What the gateways and the admin API may ask of the process that they run in.

use std::net::SocketAddr;
use std::sync::{Arc, MutexGuard};
use std::time::SystemTime;

use hyper::http::request::Parts;
use paddock_consensus::QuorumStatus;
use paddock_credentials::{Authority, Identity, WebTokenVerifier};
use paddock_event_loop::Subscription;
use paddock_membership::{Attachment, EpochRecord, Event, GatewayReport, Outcome, ProposalId, View};
use paddock_net::Directory;
use paddock_process::{ControlRequest, ToControl};
use paddock_replica::ScrubProgress;
use paddock_types::{Epoch, GatewayId, Position, Time};
use tokio::sync::oneshot;

use crate::Clock;
use crate::shared::{ControlInput, DataInput, Shared};
use crate::web_pages::{Origin, PageFuture};

/// One exists only once the process has a view. No method blocks.
#[derive(Clone)]
pub struct Handle(pub(crate) Arc<Shared>);

#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("this node is stopping, or has too many requests waiting")]
pub struct Unavailable;

impl Handle {
    pub fn name(&self) -> &str {
        &self.0.name
    }

    /// The gateway of this process, in this run.
    pub fn attachment(&self) -> Attachment {
        Attachment { gateway: GatewayId::of(&self.0.name), session: self.0.session }
    }

    pub fn now(&self) -> Time {
        self.0.clock.now()
    }

    pub fn clock(&self) -> Clock {
        self.0.clock
    }

    /// `None` unless this node keeps the cluster's signing key.
    pub fn authority(&self) -> Option<&Authority> {
        self.0.authority.as_ref()
    }

    pub fn is_revoked(&self, identity: &Identity) -> bool {
        self.0.views.is_revoked(identity)
    }

    pub fn view(&self) -> Arc<View> {
        self.0.views.latest().expect("a handle is made after the first view")
    }

    /// Waits for a view at `position` or later.
    pub async fn view_at(&self, position: Position) -> Arc<View> {
        if self.view().position() < position {
            self.0.ask_control(ControlRequest::Behind { position, hint: None });
        }
        self.0.views.reach(position).await
    }

    /// `wake` is called whenever [`Subscription::changed`] has something new, and once at the start.
    pub(crate) fn subscribe(&self, wake: impl Fn() + Send + Sync + 'static) -> Subscription {
        self.0.views.subscribe(wake)
    }

    /// Passes on what a gateway's machine asks of the control thread.
    pub(crate) fn ask_control(&self, request: ControlRequest) {
        self.0.ask_control(request);
    }

    /// Waits, however long it takes, until the event is ordered and its view installed.
    /// Asking again with the same `id`, at any node, yields the first outcome.
    pub async fn order(&self, id: ProposalId, event: Event) -> Result<(Position, Outcome), Unavailable> {
        self.ask(|answer| ControlInput::Submit { id, event, answer }).await
    }

    /// What the voters know, from a quorum status that began after this call. Its times are of [`Self::clock`].
    pub async fn quorum_status(&self) -> Result<Arc<QuorumStatus>, Unavailable> {
        self.ask(ControlInput::QuorumStatus).await
    }

    /// This process's own record of the latest epochs.
    pub async fn epochs(&self) -> Result<Vec<EpochRecord>, Unavailable> {
        self.ask(ControlInput::Epochs).await
    }

    /// The operator's word that the disks of the waiting voters are not old (voter-recovery rule).
    pub fn force_quorum(&self) {
        self.0.control.mailbox.offer(ControlInput::Task(ToControl::ForceQuorum));
    }

    /// How this node's scrub is getting on, after scrubbing the event log and starting a pass if `start`.
    pub async fn scrub(&self, start: bool) -> Result<ScrubProgress, Unavailable> {
        let data = self.0.data.as_ref().ok_or(Unavailable)?;
        if start {
            self.ask(ControlInput::ScrubLog).await?;
        }
        let (answer, answered) = oneshot::channel();
        data.mailbox().offer(DataInput::Scrub { start, answer });
        answered.await.map_err(|_| Unavailable)
    }

    /// Heartbeats carry the sum of the workers' latest reports.
    pub(crate) fn report_gateway(&self, worker: usize, report: GatewayReport) {
        self.0.readings().reports.set_gateway(worker, report);
    }

    /// For registering metrics. Their names get the prefix `paddock_`.
    pub fn metrics(&self) -> MutexGuard<'_, prometheus_client::registry::Registry> {
        self.0.metrics.lock().expect("a panic ends the process")
    }

    pub fn metrics_address(&self) -> Option<SocketAddr> {
        self.0.metrics_address
    }

    /// Has `answer` serve every path of the metrics port but `/metrics`. Only the first call counts.
    pub fn serve_pages(&self, answer: impl Fn(Parts, Origin) -> PageFuture + Send + Sync + 'static) {
        self.0.pages.get_or_init(|| Box::new(answer));
    }

    pub fn web_token_verifier(&self) -> &WebTokenVerifier {
        &self.0.web_token_verifier
    }

    /// When a recent epoch began, if this process was there to see it.
    pub fn time_of(&self, epoch: Epoch) -> Option<SystemTime> {
        self.0.views.time_of(epoch)
    }

    async fn ask<T>(&self, mail: impl FnOnce(oneshot::Sender<T>) -> ControlInput) -> Result<T, Unavailable> {
        let (answer, answered) = oneshot::channel();
        self.0.control.mailbox.offer(mail(answer));
        answered.await.map_err(|_| Unavailable)
    }
}
