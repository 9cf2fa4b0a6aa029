//! What the admin API may ask of the process that it runs in.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::sync::{Arc, MutexGuard};
use std::time::{Duration, SystemTime};

use hyper::http::request::Parts;
use paddock_client::Environment;
use paddock_consensus::{QuorumStatus, RunningVoter};
use paddock_control::Unavailable;
use paddock_credentials::{Authority, Identity, WebTokenVerifier};
use paddock_event_loop::caller_of;
use paddock_figures::{Page, Query, Series, Shard, Span, Subject};
use paddock_membership::{EpochRecord, Event, GatewayProcess, Outcome, ProposalId, View};
use paddock_net::Directory;
use paddock_process::{ControlRequest, ToNodeControl};
use paddock_replica::ScrubProgress;
use paddock_types::{Epoch, NodeId, Peer, Position, SlotId, Time};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use crate::Clock;
use crate::audit::{self, AuditExcerpt, AuditQuery};
use crate::drives::{DriveError, DriveInput, Drives};
use crate::log_thread::LogJob;
use crate::shared::Shared;
use crate::usage::{self, Usage};
use crate::web_pages::{Origin, PageFuture};

const SCRUB_ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// A handle exists only once the process has its first view. No method blocks its thread.
#[derive(Clone)]
pub struct Handle(pub(crate) Arc<Shared>);

impl Handle {
    pub fn name(&self) -> &str {
        &self.0.plane.name
    }

    /// The identity under which this process's gateway attaches disks. It differs at each start.
    pub fn attachment(&self) -> GatewayProcess {
        self.0.plane.attachment()
    }

    /// Where this node listens, which its log may not have yet.
    pub fn address(&self) -> Option<SocketAddr> {
        self.0.config.node.as_ref().map(|node| node.address)
    }

    pub fn now(&self) -> Time {
        self.0.plane.clock.now()
    }

    pub fn clock(&self) -> Clock {
        self.0.plane.clock
    }

    /// `None` unless this node keeps the cluster's signing key.
    pub fn authority(&self) -> Option<&Authority> {
        self.0.authority.get()
    }

    pub fn is_revoked(&self, identity: &Identity) -> bool {
        self.0.plane.views.is_revoked(identity)
    }

    /// Whether a node's credential has signed the request, and is not known to be revoked.
    pub fn accepts_node_signature(
        &self,
        request: &paddock_credentials::SignedRequest,
        signature: &str,
    ) -> bool {
        self.0.credential.signer_of(request, signature).is_some_and(|node| !self.is_revoked(&node))
    }

    pub async fn until_revoked(&self, identity: &Identity) {
        let caller = caller_of(identity);
        self.0.plane.views.until(|view| view.check_caller(Some(&caller)).is_err()).await;
    }

    pub fn view(&self) -> Arc<View> {
        self.0.plane.views.latest().expect("a handle is made after the first view")
    }

    /// Waits for a view of a later epoch.
    pub async fn view_after(&self, epoch: Epoch) -> Arc<View> {
        self.0.plane.views.until(|view| view.epoch() > epoch).await
    }

    /// Waits for a view at `position` or later.
    pub async fn view_at(&self, position: Position) -> Arc<View> {
        if self.view().position() < position {
            self.0.plane.request(ControlRequest::Behind { position, hint: None });
        }
        self.0.plane.views.reach(position).await
    }

    /// Proposes an event, and waits, however long it takes, until it is in the log and its view is installed.
    /// Asking again with the same `id`, at any node, yields the first outcome. Dropping the future withdraws the event.
    pub async fn order(&self, id: ProposalId, event: Event) -> Result<(Position, Outcome), Unavailable> {
        self.0.plane.submit_while_awaited(id, event).await
    }

    /// What the voters know, from a round of questions that began after this call. Its times are of [`Self::clock`].
    pub async fn quorum_status(&self) -> Result<Arc<QuorumStatus>, Unavailable> {
        self.0.plane.quorum_status().await
    }

    /// Has these processes send the leader their reports before those are due. That may fail unnoticed.
    pub fn summon(&self, leader: NodeId, peers: Vec<Peer>) {
        self.0.plane.tell_liveness(paddock_process::ToLiveness::Summon { leader, peers });
    }

    /// This process's own record of the latest epochs.
    pub async fn epochs(&self) -> Result<Vec<EpochRecord>, Unavailable> {
        let (answer, answered) = oneshot::channel();
        self.0.plane.try_call(|task, _| _ = answer.send(task.machine().epochs()));
        answered.await.map_err(|_| Unavailable)
    }

    /// Passes on the operator's statement that the waiting voters were not restored from old copies (voter-recovery rule).
    pub fn force_quorum(&self, seen: Vec<RunningVoter>) {
        self.0.plane.try_call(|task, now| task.handle_node_input(now, ToNodeControl::ForceQuorum { seen }));
    }

    /// The progress of this node's scrub, and the names of the drives that it leaves out because they do not serve.
    /// With `start`, it first scrubs the event log and begins a pass over each other drive.
    pub async fn scrub(&self, start: bool) -> Result<(ScrubProgress, Vec<String>), Unavailable> {
        let Some(log) = &self.0.log else { return Err(Unavailable) };
        if start {
            let (answer, answered) = oneshot::channel();
            _ = log.send(LogJob::Scrub(answer));
            answered.await.map_err(|_| Unavailable)?;
        }
        let view = self.view();
        let (mut answers, mut skipped) = (Vec::new(), Vec::new());
        for (id, _) in view.drives_of(NodeId::of(self.name())).filter(|(_, it)| !it.is_removed()) {
            let Some(drive) = self.drives().get_open(id.number()).filter(|_| view.is_present(id)) else {
                skipped.push(view.drive_label(id));
                continue;
            };
            let (answer, answered) = oneshot::channel();
            drive.mailbox().offer(DriveInput::Scrub { start, answer });
            answers.push(answered);
        }
        let (deadline, mut all) = (Instant::now() + SCRUB_ANSWER_TIMEOUT, Vec::new());
        for answered in answers {
            all.push(timeout_at(deadline, answered).await.ok().and_then(Result::ok).ok_or(Unavailable)?);
        }
        Ok((all.into_iter().reduce(ScrubProgress::plus).ok_or(Unavailable)?, skipped))
    }

    /// Gives this node a blank block device or a folder, and returns the drive's number. One of its own drives is opened
    /// again instead. The change is finished even if the future is dropped.
    pub async fn add_drive(&self, path: PathBuf, capacity_bytes: Option<u64>) -> Result<u16, DriveError> {
        tokio::spawn(Arc::clone(self.drives()).add(path, capacity_bytes))
            .await
            .expect("a panic ends the process")
    }

    /// Like [`Self::add_drive`], in the place of a drive that does not work.
    pub async fn replace_drive(
        &self,
        number: NonZeroU16,
        path: PathBuf,
        capacity_bytes: Option<u64>,
    ) -> Result<u16, DriveError> {
        let change = Arc::clone(self.drives()).replace(number, path, capacity_bytes);
        tokio::spawn(change).await.expect("a panic ends the process")
    }

    /// How many bytes [`Self::add_drive`] would add. It changes nothing.
    pub async fn preview_drive(&self, path: &Path, capacity_bytes: Option<u64>) -> Result<u64, DriveError> {
        self.drives().preview(path, capacity_bytes).await
    }

    fn drives(&self) -> &Arc<Drives> {
        self.0.drives.as_ref().expect("only a node serves the admin API")
    }

    /// The audit log as of `view`. Only a node has one.
    pub async fn audit_log(&self, view: Arc<View>, query: AuditQuery) -> AuditExcerpt {
        audit::read(self.0.clone(), view, query).await
    }

    /// Has the drives count the data in these slots. Unlike the other methods, this blocks.
    pub fn count_usage(&self, view: &View, slots: BTreeSet<SlotId>) -> Usage {
        usage::survey(&self.0, view, slots)
    }

    /// For registering metrics. Their names get the prefix `paddock_`.
    pub fn metrics(&self) -> MutexGuard<'_, prometheus_client::registry::Registry> {
        self.0.metrics.lock().expect("a panic ends the process")
    }

    /// Asks the nodes that collect the figures of these shards' gateways.
    pub async fn survey_figures(&self, shards: Vec<Shard>, query: &Query) -> Page {
        crate::figures::survey(&self.0, shards, query).await
    }

    /// Asks the collectors of each shard for the series of its `subject`.
    pub async fn survey_history(&self, subject: impl Fn(Shard) -> Subject, span: Span) -> Vec<Series> {
        crate::history::survey(&self.0, subject, span).await
    }

    /// What a scrape would give.
    pub fn metrics_text(&self) -> String {
        crate::metrics::as_text(&self.0)
    }

    /// The configuration that the process was started with, as TOML.
    pub fn config_text(&self) -> String {
        toml::to_string(&self.0.config).unwrap_or_else(|error| error.to_string())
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
        self.0.plane.views.time_of(epoch)
    }
}
