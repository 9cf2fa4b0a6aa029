//! The handlers' access to the cluster: linearizable reads of its state, and commands that take effect once.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use paddock_admin_types::IDEMPOTENCY_KEY_HEADER;
use paddock_admin_types::{Kind, Problem, VoterState};
use paddock_consensus::{self as consensus, QuorumStatus, fits_an_entry};
use paddock_daemon::Handle;
use paddock_membership::{Command, Event, Outcome, ProposalId, ReceivedReport, Reports, View};
use paddock_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use utoipa::IntoParams;
use xxhash_rust::xxh3::xxh3_128;

use super::ApiError;

/// After this long without a commit, a node answers that it has no quorum. The time can be generous to voters
/// with slow drives, because the client asks other nodes meanwhile.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(8);
/// How long a request for the last known state waits for this node to fetch the entries that the leader has.
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct Cluster {
    pub(super) handle: Handle,
}

/// The replicated state, together with what the voters know from heartbeats.
pub(crate) struct ClusterReport {
    pub(crate) view: Arc<View>,
    pub(crate) reports: Reports,
    /// If false, `view` is only the last that this node knew, and may be stale.
    pub(super) has_quorum: bool,
    quorum_status: Arc<QuorumStatus>,
}

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Freshness {
    /// Answer from what this node knows, even without a quorum.
    #[serde(default)]
    pub(crate) last_known: bool,
}

/// Identifies one request of one client, however often and to whichever nodes it is sent. It becomes the id
/// of the proposal, and the state remembers the outcomes of recent ids.
#[derive(Clone, Copy)]
pub(super) struct IdempotencyKey(u128);

/// How [`IdempotencyKey`] appears in the API's description.
#[derive(IntoParams)]
#[into_params(parameter_in = Header, names("Idempotency-Key"))]
#[expect(dead_code, reason = "it is only used in the OpenAPI description")]
pub(super) struct IdempotencyKeyHeader(
    /// Any unique text. If one of the cluster's last 4,096 commands had the same key, its outcome is returned
    /// and nothing is changed.
    Option<String>,
);

impl Cluster {
    pub(crate) fn new(handle: Handle) -> Self {
        Self { handle }
    }

    /// A view that includes every change committed before this call. It is obtained by committing a no-op
    /// entry and applying the log up to it, so a node that is cut off can never return one.
    pub(super) async fn view(&self) -> Result<Arc<View>, ApiError> {
        self.commit(ProposalId(rand::random()), Event::Barrier).await??;
        Ok(self.handle.view())
    }

    pub(crate) async fn report(
        &self,
        Freshness { last_known }: Freshness,
    ) -> Result<ClusterReport, ApiError> {
        if !last_known {
            self.view().await?;
        }
        let quorum_status = self.handle.quorum_status().await?;
        let limit = if last_known { FETCH_TIMEOUT } else { COMMIT_TIMEOUT };
        let is_caught_up = timeout(limit, self.handle.view_at(quorum_status.position)).await.is_ok();
        if !is_caught_up && !last_known {
            return Err(no_quorum().into());
        }
        let has_quorum = !last_known || (is_caught_up && quorum_status.leader.is_some());
        let now = self.handle.now();
        let reports = quorum_status
            .heard
            .iter()
            .map(|heard| (heard.peer, ReceivedReport { age: now - heard.at, report: heard.report }));
        Ok(ClusterReport { view: self.handle.view(), reports: reports.collect(), has_quorum, quorum_status })
    }

    /// Commits the command that `make_command` builds from a current view, unless a command with this key was
    /// committed already. Returns a view that includes the command.
    ///
    /// Getting the view first also keeps a cut-off node from proposing. Its proposal could otherwise be
    /// committed when the partition heals, long after the client gave up.
    pub(super) async fn command(
        &self,
        key: IdempotencyKey,
        make_command: impl FnOnce(&View) -> Result<Command, ApiError>,
    ) -> Result<Arc<View>, ApiError> {
        let view = self.view().await?;
        match view.outcome_of(ProposalId(key.0)) {
            Some(outcome) => outcome.clone()?,
            None => self.commit_command(key, make_command(&view)?).await?,
        }
        Ok(self.handle.view())
    }

    pub(super) async fn commit_command(&self, key: IdempotencyKey, command: Command) -> Result<(), ApiError> {
        let event = Event::Command(command);
        // The voters silently drop an event that is too large or of too new a format, and this process would
        // then propose it again for as long as it runs. So such an event is refused here.
        self.handle.view().admits(&event)?;
        if !fits_an_entry(&event) {
            return Err(Problem::new(
                Kind::Invalid,
                "too_large",
                "the command is too large for an entry of the log",
            )
            .into());
        }
        Ok(self.commit(ProposalId(key.0), event).await??)
    }

    async fn commit(&self, id: ProposalId, event: Event) -> Result<Outcome, ApiError> {
        let (_, outcome) =
            timeout(COMMIT_TIMEOUT, self.handle.order(id, event)).await.map_err(|_| no_quorum())??;
        Ok(outcome)
    }
}

impl ClusterReport {
    pub(super) fn voter_state(&self, node: NodeId) -> Option<VoterState> {
        let state =
            self.quorum_status.voters.iter().find(|(voter, _)| *voter == node).map(|&(_, state)| state);
        self.view.is_voter(node).then(|| match state {
            Some(consensus::VoterState::Voting) if self.quorum_status.leader == Some(node) => {
                VoterState::Leading
            }
            Some(consensus::VoterState::Voting) => VoterState::Voting,
            Some(consensus::VoterState::Waiting) => VoterState::Waiting,
            Some(consensus::VoterState::Silent) | None => VoterState::Silent,
        })
    }

    /// Whether the set of voters is as the leader wants it, with none left to add or move.
    pub(super) fn voters_are_placed(&self) -> bool {
        self.quorum_status.leader.is_some() && !self.quorum_status.voters_moving
    }
}

/// Runs work that visits every slot or disk on another thread. The API's own thread also accepts all
/// connections to the node's port, and must not be held up.
pub(crate) async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work)
        .await
        .unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

fn no_quorum() -> Problem {
    Problem::new(Kind::Unreachable, "no_quorum", "the cluster has no quorum")
        .because("no node that answered can reach a majority of the voters")
        .next("paddock status")
}

impl IdempotencyKey {
    /// Mixes the body into the key, so that a key that is reused with another body counts as another request.
    pub(super) fn with(self, body: &impl Serialize) -> Self {
        Self(xxh3_128(&serde_json::to_vec(&(self.0, body)).expect("the API's types are all JSON")))
    }
}

impl<S: Sync> FromRequestParts<S> for IdempotencyKey {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        let key = parts
            .headers
            .get(IDEMPOTENCY_KEY_HEADER)
            .map_or_else(rand::random, |key| xxh3_128(key.as_bytes()));
        Ok(Self(key).with(&(parts.method.as_str(), parts.uri.path(), parts.uri.query())))
    }
}
