//! The cluster as one node can answer for it: current views, and commands that take effect once.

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

/// After this long a node admits that it has no quorum. It can be generous to slow disks, because the
/// client asks others meanwhile.
const ORDER_LIMIT: Duration = Duration::from_secs(8);
/// How long a node that is asked what it last knew may take to fetch what the leader has.
const FETCH_LIMIT: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct Cluster {
    pub(super) handle: Handle,
}

/// The state, and what the voters have heard.
pub(crate) struct Survey {
    pub(crate) view: Arc<View>,
    pub(crate) reports: Reports,
    /// If not, the view is only the last that this node knew.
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

/// Names one wish of one client, however often it is sent.
#[derive(Clone, Copy)]
pub(super) struct Key(u128);

/// How [`Key`] appears in the API's description.
#[derive(IntoParams)]
#[into_params(parameter_in = Header, names("Idempotency-Key"))]
#[expect(dead_code, reason = "it is only described")]
pub(super) struct KeyHeader(
    /// Any unique text. A repeat among the cluster's last 4,096 commands has the first outcome.
    Option<String>,
);

impl Cluster {
    pub(crate) fn new(handle: Handle) -> Self {
        Self { handle }
    }

    /// A view that holds every change made before this call. A cut-off node can never get one.
    pub(super) async fn view(&self) -> Result<Arc<View>, ApiError> {
        self.order(ProposalId(rand::random()), Event::Barrier).await??;
        Ok(self.handle.view())
    }

    pub(crate) async fn survey(&self, Freshness { last_known }: Freshness) -> Result<Survey, ApiError> {
        if !last_known {
            self.view().await?;
        }
        let quorum_status = self.handle.quorum_status().await?;
        let limit = if last_known { FETCH_LIMIT } else { ORDER_LIMIT };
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
        Ok(Survey { view: self.handle.view(), reports: reports.collect(), has_quorum, quorum_status })
    }

    /// Orders the command that `word` makes from a current view, unless it was ordered already.
    ///
    /// Getting that view first also keeps a cut-off node from proposing, and so from having a
    /// command ordered long after its client gave up.
    pub(super) async fn command(
        &self,
        key: Key,
        word: impl FnOnce(&View) -> Result<Command, ApiError>,
    ) -> Result<Arc<View>, ApiError> {
        let view = self.view().await?;
        match view.outcome_of(ProposalId(key.0)) {
            Some(outcome) => outcome.clone()?,
            None => self.order_command(key, word(&view)?).await?,
        }
        Ok(self.handle.view())
    }

    pub(super) async fn order_command(&self, key: Key, command: Command) -> Result<(), ApiError> {
        let event = Event::Command(command);
        // What the voters drop would be proposed again for as long as this process runs.
        self.handle.view().admits(&event)?;
        if !fits_an_entry(&event) {
            return Err(
                Problem::new(Kind::Invalid, "too_large", "the command is too large to be ordered").into()
            );
        }
        Ok(self.order(ProposalId(key.0), event).await??)
    }

    async fn order(&self, id: ProposalId, event: Event) -> Result<Outcome, ApiError> {
        let (_, outcome) =
            timeout(ORDER_LIMIT, self.handle.order(id, event)).await.map_err(|_| no_quorum())??;
        Ok(outcome)
    }
}

impl Survey {
    pub(super) fn voter_of(&self, node: NodeId) -> Option<VoterState> {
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

    /// Whether no voter is waiting to be filled or moved.
    pub(super) fn voters_are_placed(&self) -> bool {
        self.quorum_status.leader.is_some() && !self.quorum_status.voters_moving
    }
}

/// For work that visits every slot or disk: the API's thread also answers the node's port.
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

impl Key {
    /// The same key with another body is another wish.
    pub(super) fn with(self, body: &impl Serialize) -> Self {
        Self(xxh3_128(&serde_json::to_vec(&(self.0, body)).expect("the API's types are all JSON")))
    }
}

impl<S: Sync> FromRequestParts<S> for Key {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        let key = parts
            .headers
            .get(IDEMPOTENCY_KEY_HEADER)
            .map_or_else(rand::random, |key| xxh3_128(key.as_bytes()));
        Ok(Self(key).with(&(parts.method.as_str(), parts.uri.path(), parts.uri.query())))
    }
}
