//! The handlers' access to the cluster: linearizable reads of its state, and commands that take effect once.

use std::fmt::Display;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use paddock_admin_types::{FENCE_TIMEOUT_LEASES, IDEMPOTENCY_KEY_HEADER, SEEN_HEADER};
use paddock_admin_types::{Kind, Problem, VoterProcess, VoterState};
use paddock_consensus::{self as consensus, QuorumStatus, fits_an_entry};
use paddock_credentials::Identity;
use paddock_daemon::{Handle, unix_time};
use paddock_membership::{
    Caller, Command, Disk, Era, Event, JoinToken, Outcome, ProposalId, Provenance, ReceivedReport, Reports,
    View,
};
use paddock_types::{Generation, NodeId, Position, Scope};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};
use utoipa::IntoParams;
use xxhash_rust::xxh3::xxh3_128;

use super::ApiError;

/// After this long without a commit, a node answers that it has no quorum. The time can be generous to voters
/// with slow drives, because the client asks other nodes meanwhile.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(8);
/// How long a request for the last known state waits for this node to fetch the entries that the leader has.
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);
const FENCE_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Caps the wait for heartbeats in a cluster with a long lease, so that the answer arrives before the client
/// times out. The client then asks again.
pub(super) const MAX_HEARTBEAT_WAIT: Duration = Duration::from_secs(14);
/// Bounds what a refusal adds to the state: each of its texts is cut to this length.
const MAX_LOGGED_TEXT_BYTES: usize = 512;

#[derive(Clone)]
pub(crate) struct Cluster {
    pub(super) handle: Handle,
    /// The admin on the other end of the connection.
    pub(super) caller: Option<Caller>,
    /// A position that the log had reached before the request was sent.
    pub(super) opened_at: Generation,
    /// The method and path of the connection's one request, for the audit log.
    pub(super) request: Arc<OnceLock<String>>,
    /// Keeps the commands of a batch in their order, and from taking a thread each.
    pub(super) dry_runs: Arc<Mutex<()>>,
    pub(super) last_count: Arc<super::usage::LastCount>,
    /// The disks that this request makes are private, whoever asks.
    pub(super) makes_private_disks: bool,
}

/// A command that has taken effect, and a view that includes it.
pub(super) struct Committed {
    pub(super) view: Arc<View>,
    id: ProposalId,
    scope: Scope,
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
pub(super) struct IdempotencyKey {
    id: ProposalId,
    /// The client has chosen the key, and so may repeat the request.
    is_given: bool,
    /// What `GET /position` told the client before it made the request, if it says.
    seen: Option<Generation>,
}

/// How [`IdempotencyKey`] appears in the API's description.
#[derive(IntoParams)]
#[into_params(parameter_in = Header, names("Idempotency-Key", "Paddock-Seen"))]
#[expect(dead_code, reason = "it is only used in the OpenAPI description")]
pub(super) struct IdempotencyKeyHeader(
    /// Any unique text. If one of the cluster's last 4,096 commands, or of the last minute's 65,536, had the same key,
    /// its outcome is returned and nothing is changed. It is refused without `Paddock-Seen`.
    Option<String>,
    /// What `GET /position` answered before the request was first sent. However long the request is delayed, it
    /// then takes effect at most once, and not on anything that was opened or changed since. Without it, a request
    /// spares what was opened or changed after it was sent, and must not be repeated.
    Option<u64>,
);

impl Cluster {
    pub(crate) fn new(handle: Handle) -> Self {
        Self {
            opened_at: handle.view().latest_generation(),
            handle,
            caller: None,
            request: Arc::default(),
            dry_runs: Arc::default(),
            last_count: Arc::default(),
            makes_private_disks: false,
        }
    }

    /// A view that includes every change committed before this call. It is obtained by committing a no-op
    /// entry and applying the log up to it, so a node that is cut off can never return one. Nor does a caller
    /// get one after its revocation.
    pub(super) async fn view(&self) -> Result<Arc<View>, ApiError> {
        self.commit(
            ProposalId(rand::random()),
            self.handle.view().missing_rules_of_format_3().unwrap_or(Event::Barrier),
        )
        .await
        .ok_or_else(no_quorum)??;
        let view = self.handle.view();
        view.check_caller(self.caller.as_ref())?;
        if self.caller.as_ref().is_some_and(|caller| view.serial_of(&caller.subject) < Some(caller.serial)) {
            let provenance = self.provenance(view.latest_generation());
            let introduction = Event::Command(Command::Introduce, provenance);
            self.commit(ProposalId(rand::random()), introduction).await.ok_or_else(no_quorum)??;
        }
        Ok(self.within_scope(view))
    }

    /// Waits for a later view than this one.
    pub(super) async fn view_after(&self, view: &View) -> Arc<View> {
        self.within_scope(self.handle.view_at(view.position().next()).await)
    }

    pub(super) fn scope(&self) -> Scope {
        self.caller.as_ref().map(|caller| caller.scope.clone()).unwrap_or_default()
    }

    fn within_scope(&self, view: Arc<View>) -> Arc<View> {
        match self.scope().project {
            Some(project) => Arc::new(view.within(&project)),
            None => view,
        }
    }

    /// Goes only by what this node knows.
    pub(crate) fn check_caller(&self) -> Result<(), ApiError> {
        Ok(self.handle.view().check_caller(self.caller.as_ref())?)
    }

    /// Asks the voters, and learns of their revocations before it checks the caller.
    pub(super) async fn quorum_status(&self) -> Result<Arc<QuorumStatus>, ApiError> {
        let status = self.handle.quorum_status().await?;
        timeout(FETCH_TIMEOUT, self.handle.view_at(status.last_revocation)).await.map_err(|_| behind())?;
        self.check_caller()?;
        Ok(status)
    }

    pub(crate) async fn report(
        &self,
        Freshness { last_known }: Freshness,
    ) -> Result<ClusterReport, ApiError> {
        if !last_known {
            self.view().await?;
        }
        let quorum_status = self.quorum_status().await?;
        let limit = if last_known { FETCH_TIMEOUT } else { COMMIT_TIMEOUT };
        let is_caught_up = timeout(limit, self.handle.view_at(quorum_status.position)).await.is_ok();
        if !is_caught_up && !last_known {
            return Err(no_quorum().into());
        }
        let has_quorum = !last_known || (is_caught_up && quorum_status.leader.is_some());
        let now = self.handle.now();
        let reports = quorum_status.heard.iter().map(|heard| (heard.peer, heard.as_of(now)));
        Ok(ClusterReport { view: self.handle.view(), reports: reports.collect(), has_quorum, quorum_status })
    }

    /// Has the running processes report at once whose reports do not account for all that happened before `began`.
    pub(super) fn summon_older(&self, report: &ClusterReport, began: Instant) {
        let waited = began.elapsed();
        let is_older = |it: &ReceivedReport| it.greatest_age().saturating_add(it.report.gateway.lag) > waited;
        let runs = |it: &ReceivedReport| it.age < report.view.settings().lease;
        let older = report.reports.iter().filter(|(_, it)| runs(it) && is_older(it));
        let peers = Vec::from_iter(older.map(|(&peer, _)| peer));
        if let Some(leader) = report.leader().filter(|_| !peers.is_empty()) {
            self.handle.summon(leader, peers);
        }
    }

    /// Commits the command that `make_command` builds from a current view, unless a command with this key was
    /// committed already.
    pub(super) async fn command(
        &self,
        key: IdempotencyKey,
        make_command: impl FnOnce(&View) -> Result<Command, ApiError>,
    ) -> Result<Committed, ApiError> {
        let view = self.view().await?;
        if let Some(outcome) = key.outcome_in(&view) {
            outcome.clone()?;
            return Ok(Committed { view, id: key.id, scope: self.scope() });
        }
        let command = make_command(&view).unwrap_or_else(|ApiError(problem)| self.logged_refusal(problem));
        self.commit_command(key, &view, command).await?;
        Ok(Committed { view: self.within_scope(self.handle.view()), id: key.id, scope: self.scope() })
    }

    /// Waits until no quorum of replicas can serve a host that this request, or an earlier one, has fenced. Replicas
    /// that are cut off together with that host would otherwise go on doing so until their leases end.
    pub(super) async fn await_fence(&self, key: IdempotencyKey) -> Result<(), ApiError> {
        let position = self.position_of(key);
        self.await_nodes(|view, reports| !view.may_ignore_fence(position, reports)).await
    }

    /// Waits until no replica at all serves a host that this request has shut out. A hostile one needs no quorum.
    pub(super) async fn await_closure(&self, key: IdempotencyKey) -> Result<(), ApiError> {
        let position = self.position_of(key);
        self.await_nodes(|view, reports| view.nodes_serving_without(position, reports) == 0).await
    }

    /// Where the first copy of the request was logged, or else the latest position. A repeat must not wait for a later
    /// one each time, since heartbeats can be further apart than one request may wait.
    fn position_of(&self, key: IdempotencyKey) -> Position {
        let view = self.handle.view();
        view.position_of_command(key.id).unwrap_or(view.position())
    }

    /// Waits until the heartbeats confirm a command.
    pub(super) async fn await_nodes(
        &self,
        have_heard: impl Fn(&View, &Reports) -> bool,
    ) -> Result<(), ApiError> {
        let wait = async {
            loop {
                let ClusterReport { view, reports, .. } = self.report(Freshness { last_known: true }).await?;
                if have_heard(&view, &reports) {
                    return Ok(());
                }
                sleep(FENCE_POLL_INTERVAL).await;
            }
        };
        timeout(MAX_HEARTBEAT_WAIT.min(self.handle.view().settings().lease * FENCE_TIMEOUT_LEASES), wait)
            .await
            .map_err(|_| {
                Problem::new(Kind::Unreachable, "unconfirmed", "a host that was shut out may still be served")
                .because(
                    "the command has taken effect, but some nodes have not confirmed that they know of it",
                )
                .next("paddock status, and then run the command again")
            })?
    }

    /// `view` must be from [`Self::view`], during this request.
    pub(super) async fn commit_command(
        &self,
        key: IdempotencyKey,
        view: &View,
        mut command: Command,
    ) -> Result<(), ApiError> {
        if let Some(project) = self.scope().project {
            command.default_to_project(&project);
            super::mirrors::check_is_no_point(&command)?;
        }
        command.check_bounds().map_err(too_large)?;
        // Only a command needs the position. The client of release 0.3.0 sends a key with every request, and reads too.
        if key.is_given && key.seen.is_none() {
            return Err(position_missing().into());
        }
        if key.seen > Some(view.latest_generation()) {
            return Err(bad_position().into());
        }
        let provenance = self.provenance(key.seen.unwrap_or(self.opened_at));
        let destroys_unseen = view.would_destroy_unseen(&command, provenance.seen);
        // This node may have been behind when the connection was opened, and the client may know of the change. So
        // the refusal stays out of the log, where it would also decide the client's next copy of the request.
        if key.seen.is_none() && (destroys_unseen || view.has_overtaken(&command, provenance.seen)) {
            return Err(held_up().into());
        }
        let event = if self.makes_private_disks {
            Event::PrivateCreation(command, provenance)
        } else {
            view.event_for(command, provenance)
        };
        // The voters silently drop an event that is too large or of too new a format, so it is refused here.
        self.handle.view().admits(&event)?;
        if !fits_an_entry(&event) {
            return Err(too_large("it does not fit an entry of the log").into());
        }
        self.dry_run(key.id, event.clone()).await;
        Ok(self.commit(key.id, event).await.ok_or_else(|| no_quorum().with_unknown_outcome())??)
    }

    /// If applying the event panics, that happens here. From the log it would stop every node, again at each start.
    async fn dry_run(&self, id: ProposalId, event: Event) {
        let _turn = self.dry_runs.lock().await;
        let view = self.handle.view();
        run_blocking(move || view.dry_run_event(id, &event)).await;
    }

    fn provenance(&self, seen: Generation) -> Provenance {
        let (era, seen) = Era::and_position(seen);
        Provenance { seen, era: Some(era), caller: self.caller.clone(), time: unix_time() }
    }

    /// Enters in the audit log what this node does by itself. That needs a quorum, and a caller who is not revoked.
    pub(super) async fn note(&self, words: String) -> Result<(), ApiError> {
        let provenance = self.provenance(self.view().await?.latest_generation());
        let note = Event::Command(Command::RecordRequest(words), provenance);
        Ok(self.commit(ProposalId(rand::random()), note).await.ok_or_else(no_quorum)??)
    }

    /// The command that records a node's refusal, so that every copy of the request gets the same answer.
    fn logged_refusal(&self, mut problem: Problem) -> Command {
        let mut request = self.request.get().cloned().unwrap_or_default();
        let texts = [&mut request, &mut problem.message].into_iter();
        for text in texts.chain(&mut problem.cause).chain(&mut problem.next) {
            if text.len() > MAX_LOGGED_TEXT_BYTES {
                text.truncate(text.floor_char_boundary(MAX_LOGGED_TEXT_BYTES));
                text.push_str("...");
            }
        }
        Command::Refuse {
            request,
            problem: serde_json::to_string(&problem).expect("the API's types are all JSON"),
        }
    }

    /// `None` if the event was not seen in the log in time. It is then withdrawn, but may be committed all the same.
    pub(super) async fn commit(&self, id: ProposalId, event: Event) -> Option<Outcome> {
        let (_, outcome) = timeout(COMMIT_TIMEOUT, self.handle.order(id, event)).await.ok()?.ok()?;
        Some(outcome)
    }
}

impl Committed {
    /// Where the first copy of the request took effect.
    pub(super) fn applied_at(&self) -> Result<Position, Problem> {
        self.view.position_of_command(self.id).ok_or_else(forgotten)
    }

    /// The disk that the command made or changed, even if it has been removed since. One that has left the caller's
    /// project is not shown.
    pub(super) fn disk(&self) -> Result<&Disk, Problem> {
        let is_visible =
            |disk: &&Disk| self.scope.project.as_deref().is_none_or(|it| disk.project() == Some(it));
        self.view.disk_of_command(self.id).filter(is_visible).ok_or_else(forgotten)
    }

    /// The token that the command made, and its serial.
    pub(super) fn join_token(&self) -> Result<(u64, &JoinToken), Problem> {
        let serial = self.view.serial_of_command(self.id).ok_or_else(forgotten)?;
        Ok((serial, self.view.join_token(serial).ok_or_else(forgotten)?))
    }
}

impl Deref for Committed {
    type Target = View;

    fn deref(&self) -> &View {
        &self.view
    }
}

impl ClusterReport {
    /// How long a request may wait for reports that are newer than itself.
    pub(super) fn heartbeat_wait(&self) -> Duration {
        self.view.settings().lease.min(MAX_HEARTBEAT_WAIT)
    }

    /// Whether named grantors keep this node serving, with or without the voters.
    pub(super) fn has_lease_of_grantors(&self) -> bool {
        self.view.names_grantors() && self.quorum_status.has_lease
    }

    pub(super) fn leader(&self) -> Option<NodeId> {
        self.quorum_status.leader
    }

    /// Whether the leader knows the voter's log to be durable up to `position`.
    pub(super) fn has_written(&self, voter: NodeId, position: Position) -> bool {
        self.quorum_status.written.get(&voter).is_some_and(|&written| written >= position)
    }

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

    pub(super) fn voter_process(&self, node: NodeId) -> Option<VoterProcess> {
        let voter = self.quorum_status.running.iter().find(|voter| voter.node == node && !self.has_quorum)?;
        Some(VoterProcess {
            session: format!("{:016x}", voter.session.0),
            has_whole_log: voter.has_whole_log,
            knows_of_other_voters: self.quorum_status.know_of_other_voters.contains(&node),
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

pub(super) fn no_quorum() -> Problem {
    Problem::new(Kind::Unreachable, "no_quorum", "the cluster has no quorum")
        .because("no node that answered can reach a majority of the voters, or of the grantors")
        .next("paddock status")
}

impl IdempotencyKey {
    /// Mixes the body into the key, so that a key that is reused with another body counts as another request.
    pub(super) fn with(self, body: &impl Serialize) -> Self {
        let text = serde_json::to_vec(&(self.id.0, body)).expect("the API's types are all JSON");
        Self { id: ProposalId(xxh3_128(&text)), ..self }
    }

    /// How the request ended, if this is a repeat.
    pub(super) fn outcome_in(self, view: &View) -> Option<&Outcome> {
        view.outcome_of(self.id)
    }
}

impl<S: Sync> FromRequestParts<S> for IdempotencyKey {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let key = parts.headers.get(IDEMPOTENCY_KEY_HEADER);
        let id = ProposalId(key.map_or_else(rand::random, |key| xxh3_128(key.as_bytes())));
        let seen = parts.headers.get(SEEN_HEADER).map(|seen| {
            seen.to_str().ok().and_then(|seen| seen.parse().ok()).map(Generation).ok_or_else(bad_position)
        });
        let key = Self { id, is_given: key.is_some(), seen: seen.transpose()? };
        // A limited credential must neither learn the outcome of another's request, nor decide it beforehand.
        let scope = parts.extensions.get::<Identity>().map(|caller| &caller.scope);
        Ok(key.with(&(parts.method.as_str(), parts.uri.path(), parts.uri.query(), scope)))
    }
}

pub(super) fn too_large(cause: impl Display) -> Problem {
    Problem::new(Kind::Invalid, "too_large", "the request is too large, and was not carried out")
        .because(cause)
        .next("shorten it, or send several smaller ones")
}

fn forgotten() -> Problem {
    Problem::new(Kind::Failed, "forgotten", "the command took effect, but its result is no longer known")
}

fn behind() -> Problem {
    Problem::new(Kind::Unreachable, "behind", "this node has yet to learn who has been revoked")
        .next("ask another node")
}

fn held_up() -> Problem {
    Problem::new(Kind::Unreachable, "held_up", "the request may be out of date, and was not carried out")
        .because("what it names has been opened or changed, perhaps after it was sent")
        .next("if it is still wanted, send it again")
}

fn position_missing() -> Problem {
    Problem::new(Kind::Invalid, "position_missing", "the request has an Idempotency-Key, but no Paddock-Seen")
        .because("the cluster forgets old keys, so a late repeat could take effect a second time")
        .next("GET /v1/position once, and send that number as Paddock-Seen with every copy of the request")
}

fn bad_position() -> Problem {
    Problem::new(
        Kind::Invalid,
        "bad_position",
        "Paddock-Seen is not a position that this cluster has reached",
    )
    .next("GET /v1/position")
}
