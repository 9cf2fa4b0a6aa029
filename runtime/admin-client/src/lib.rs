//! A blocking client of the admin API. It depends on neither the daemon nor Raft, so a control plane can link it.
//!
//! Reads are linearizable: a response reflects every change that was complete when the request was made, through
//! whichever node. The few methods that work without a quorum, and so may be stale, say so.
//!
//! A change takes effect at most once, and however long it is delayed, never on what was opened or changed after it was
//! asked for. If no answer comes, the problem's code is `outcome_unknown`.

mod attachments;
mod audit;
mod backups;
mod catalogue;
mod config;
mod contacts;
mod copies;
mod cut_off;
mod drives;
mod hedging;
mod page;
mod pools;
mod projects;
mod snapshots;
mod transport;

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

pub use config::AdminConfig;
use contacts::Contacts;
use cut_off::CutOffGateways;
use http::Method;
use paddock_credentials::{Credential, RevokedNodes, Serial};
use paddock_types::ClusterId;
use percent_encoding::{NON_ALPHANUMERIC, PercentEncode, utf8_percent_encode};
use serde::de::DeserializeOwned;
use tokio::runtime::Runtime;
use transport::{Answers, Request, Transport};

use paddock_admin_types::{
    Boot, Diagnostics, Disk, DiskSize, EpochRecord, ForceQuorum, Health, JoinPreview, Kind, KnownCredentials,
    Limits, ListedCredential, ListedToken, Location, Loss, MaintenancePlan, MaintenanceReservation, NewDisk,
    NewNode, NewToken, Node, NodeAddress, NodeChange, Preview, Problem, Removal, Revocation, Revoked, Scrub,
    Settings, SettingsChange, StandIns, Status, Token, Wave,
};
use paddock_admin_types::{FENCE_TIMEOUT_LEASES, MAX_DISKS_PER_BATCH};

/// Long enough for an election, and for voters to find each other after a restart.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a request waits for a node with a quorum, if it can fall back on what any node last knew.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(3);
/// How long to wait for a request that only one particular node can answer.
const NODE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_UNPROVEN_LOOKS: u32 = 15;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A block that has just been overwritten or repaired stays listed for a few seconds.
pub const LOST_BLOCKS_PATIENCE: Duration = Duration::from_secs(10);

/// A client of one cluster. It may be shared between threads.
#[derive(Clone)]
pub struct Client {
    runtime: Arc<Runtime>,
    transport: Arc<Transport>,
    contacts: Arc<Contacts>,
    socket: PathBuf,
    sockets: Arc<BTreeMap<String, PathBuf>>,
    portals: Arc<BTreeMap<String, SocketAddrV4>>,
    credential: Arc<Credential>,
    /// The position by which changes are judged. `None` for the one at which each is asked for.
    seen: Option<u64>,
}

type Result<T> = std::result::Result<T, Problem>;

/// See [`Client::serials_for`].
#[derive(Clone, Copy, Debug)]
pub struct KnownSerials {
    /// The highest serial that any node knows. One that is unconfirmed is believed only up to the clock.
    pub highest: u64,
    /// All the subject's credentials were revoked once, so a new one works only with a basis from after that.
    pub was_revoked: bool,
    /// A node has answered alone. It may be revoked, and name a basis that no revocation covers.
    pub is_unconfirmed: bool,
}

/// A request for a reservation that takes effect once, even if another process sends it again.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct PreparedReservation {
    pub reservation: MaintenanceReservation,
    key: u64,
    seen: u64,
}

impl Client {
    /// Reads an `admin.toml` and the credential that it names. No connection is made until the first request.
    pub fn open(config: &Path) -> Result<Self> {
        let config = AdminConfig::load(config)?;
        let credential = Credential::load(&config.credential)
            .map_err(|error| Problem::from_error(Kind::Invalid, "bad_credential", &error))?;
        Self::new(config, credential)
    }

    /// Like [`open`](Self::open), with another credential than the one that the configuration names.
    pub fn new(config: AdminConfig, credential: Credential) -> Result<Self> {
        let folder = config.remember.as_ref().unwrap_or(&config.credential).parent();
        let revoked = RevokedNodes::load(folder.unwrap_or(Path::new("")), credential.authority());
        // The runtime has a thread of its own, so that the connections of abandoned requests are closed even
        // between calls. A node that still had one open would carry the request out when it regained its
        // quorum, after the caller had been told that it failed.
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
        let node = Credential::load(&config.node_credential).ok();
        let node = node.filter(|it| it.authority() == credential.authority());
        let credential = Arc::new(credential);
        let contacts = Arc::new(Contacts::new(config.nodes, config.remember));
        Ok(Self {
            runtime: Arc::new(runtime.map_err(|error| Problem::new(Kind::Failed, "system", error))?),
            transport: Arc::new(Transport::new(
                Arc::clone(&credential),
                node,
                revoked,
                Arc::clone(&contacts),
            )),
            contacts,
            socket: config.socket,
            sockets: Arc::new(config.sockets),
            portals: Arc::new(config.portals),
            credential,
            seen: None,
        })
    }

    /// A client whose changes are refused if what they name is opened or changed from now on. Take it before
    /// looking at the state on which a decision rests, or before asking an operator.
    pub fn as_of_now(&self) -> Result<Self> {
        Ok(Self { seen: Some(self.position()?), ..self.clone() })
    }

    /// The path at which this cluster's gateways serve NBD by default.
    pub fn socket(&self) -> &Path {
        &self.socket
    }

    pub fn socket_of(&self, gateway: &str) -> &Path {
        self.sockets.get(gateway).unwrap_or(&self.socket)
    }

    /// The project to which the credential is limited.
    pub fn project(&self) -> Option<&str> {
        self.credential.identity().scope.project.as_deref()
    }

    pub fn cluster(&self) -> ClusterId {
        self.credential.cluster()
    }

    /// Without a quorum this is the newest that any node knows, and [`Status::quorum`] is false. So it is if
    /// a node answers alone that should not, whatever it says.
    pub fn status(&self) -> Result<Status> {
        let (status, is_unconfirmed) =
            self.current_or_last_known("/status", |status: &Status| (status.quorum, status.epoch))?;
        if !is_unconfirmed {
            return Ok(status);
        }
        let verdict = "The cluster has no quorum, or cannot be reached. The rest is one node's word, which no other confirms.";
        Ok(Status {
            quorum: false,
            settled: false,
            health: Health::Stalled,
            verdict: verdict.to_owned(),
            ..status
        })
    }

    /// Like [`status`](Self::status), which goes by the last heartbeats. But this finds no slot degraded only if every
    /// write that was acknowledged before the call has three copies. That takes the gateways' next heartbeats, and a
    /// lease if one has just died.
    pub fn confirmed_status(&self) -> Result<Status> {
        let needs_confirming = |status: &Status| status.quorum && status.slots.degraded == 0;
        let status = self.status()?;
        if !needs_confirming(&status) {
            return Ok(status);
        }
        self.send(&Request::get("/status?confirm_writes=true"))
            .or_else(|problem| self.status().ok().filter(|status| !needs_confirming(status)).ok_or(problem))
    }

    /// Waits until the cluster is settled, judging only by heartbeats that were sent since the call began.
    /// `watch` is called with each status that is not settled yet. It fails early if only lost blocks, or gateways that
    /// are cut off, are left.
    pub fn wait(&self, timeout: Duration, watch: impl FnMut(&Status)) -> Result<Status> {
        let began = Instant::now();
        let is_hopeless =
            |status: &Status| status.only_lost_blocks().is_some() && began.elapsed() > LOST_BLOCKS_PATIENCE;
        let mut cut_off = CutOffGateways::default();
        let is_over = |status: &Status| {
            cut_off.follow(status, began.elapsed());
            status.settled || is_hopeless(status) || cut_off.check(began.elapsed()).is_err()
        };
        let status = self.wait_for(timeout, is_over, watch)?;
        cut_off.check(began.elapsed())?;
        match status.only_lost_blocks() {
            Some(lost) => {
                Err(Problem::new(Kind::Failed, "blocks_lost", "the cluster has settled, but blocks are lost")
                    .because(&lost.message)
                    .next(&lost.next))
            }
            None => Ok(status),
        }
    }

    /// Like [`wait`](Self::wait), with another goal.
    pub fn wait_for(
        &self,
        timeout: Duration,
        mut is_reached: impl FnMut(&Status) -> bool,
        mut watch: impl FnMut(&Status),
    ) -> Result<Status> {
        let began = Instant::now();
        // A look that proves its node's quorum adds an entry to the log, which wakes every node. So only the last look needs
        // to, and one now and then, in case the node has fallen behind.
        let mut unproven_looks = 0;
        loop {
            let waited = began.elapsed();
            let request_timeout = timeout.saturating_sub(waited).clamp(QUORUM_TIMEOUT, REQUEST_TIMEOUT);
            let is_proven = unproven_looks == 0;
            unproven_looks = if is_proven { MAX_UNPROVEN_LOOKS } else { unproven_looks - 1 };
            let freshness = if is_proven { "" } else { "&last_known=true" };
            let request = Request::get(format!("/status?waited_ms={}{freshness}", waited.as_millis()));
            let obstacle = match self.ask::<Status>(&self.contacts, &request, request_timeout) {
                Ok(Status { quorum: false, .. }) | Err(_) if !is_proven => {
                    unproven_looks = 0;
                    continue;
                }
                Err(problem) if problem.kind == Kind::Unreachable => {
                    unproven_looks = 0;
                    "no node with a quorum answers".to_owned()
                }
                Err(problem) => return Err(problem),
                Ok(status) if status.was_heard_within(waited) && is_reached(&status) => {
                    if is_proven {
                        return Ok(status);
                    }
                    unproven_looks = 0;
                    continue;
                }
                Ok(status) => {
                    watch(&status);
                    status.obstacle().to_owned()
                }
            };
            if began.elapsed() >= timeout {
                let message =
                    format!("the cluster did not settle within {}", humantime::format_duration(timeout));
                return Err(Problem::new(Kind::TimedOut, "timed_out", message)
                    .because(obstacle)
                    .next("paddock status"));
            }
            thread::sleep((waited / 20).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL));
        }
    }

    pub fn disks(&self) -> Result<Vec<Disk>> {
        self.send(&Request::get("/disks"))
    }

    pub fn disk(&self, name: &str) -> Result<Disk> {
        self.send(&Request::get(format!("/disks/{}", escaped(name))))
    }

    pub fn create_disk(&self, name: &str, size: u64) -> Result<Disk> {
        self.create_labelled_disk(&NewDisk::new(name, size))
    }

    /// Creates the disks in batches, which is far faster than one at a time. If one is refused, others may
    /// have been created.
    pub fn create_disks(&self, disks: &[NewDisk]) -> Result<()> {
        for batch in disks.chunks(MAX_DISKS_PER_BATCH) {
            self.send::<()>(&Request::new(Method::POST, "/disk-batches").with(&batch))?;
        }
        Ok(())
    }

    pub fn grow_disk(&self, name: &str, size: u64) -> Result<Disk> {
        self.send(&Request::new(Method::PATCH, format!("/disks/{}", escaped(name))).with(&DiskSize { size }))
    }

    pub fn limit_disk(&self, name: &str, limits: &Limits) -> Result<Disk> {
        self.send(&Request::new(Method::PUT, format!("/disks/{}/limits", escaped(name))).with(limits))
    }

    /// Moves a disk that has no snapshots to the trash. Refused while a client has the disk, unless forced.
    pub fn remove_disk(&self, name: &str, force: bool) -> Result<()> {
        self.remove_disk_with(name, Removal { force, ..Removal::default() }).map(drop)
    }

    pub fn locate(&self, disk: &str, offset: u64) -> Result<Location> {
        self.send(&Request::get(format!("/disks/{}/locations/{offset}", escaped(disk))))
    }

    pub fn nodes(&self) -> Result<Vec<Node>> {
        self.send(&Request::get("/nodes"))
    }

    pub fn preview(&self, node: &str, change: &NodeChange) -> Result<Preview> {
        self.send(&Request::preview(format!("/nodes/{}/previews", escaped(node))).with(change))
    }

    pub fn preview_join(&self, node: &NewNode) -> Result<JoinPreview> {
        self.send(&Request::preview("/join-previews").with(node))
    }

    /// With `force`, a removal gives up the last good copies that the node may have.
    pub fn change_node(&self, node: &str, change: &NodeChange, force: bool) -> Result<()> {
        self.send(
            &Request::new(Method::PATCH, format!("/nodes/{}?force={force}", escaped(node))).with(change),
        )
    }

    pub fn set_node_address(&self, node: &str, address: &NodeAddress) -> Result<()> {
        self.send(&Request::new(Method::PUT, format!("/nodes/{}/address", escaped(node))).with(address))
    }

    /// The epochs that this node has installed. It needs no quorum.
    pub fn epochs(&self, node: &str) -> Result<Vec<EpochRecord>> {
        self.epochs_of(&self.node_as_last_known(node)?)
    }

    pub fn epochs_of(&self, node: &Node) -> Result<Vec<EpochRecord>> {
        self.ask_node(node, &Request::get("/self/epochs"))
    }

    /// Which boot of its host the node runs in. It needs no quorum.
    pub fn boot_of(&self, node: &Node) -> Result<Boot> {
        self.ask_node(node, &Request::get("/self/boot"))
    }

    /// It needs no quorum.
    pub fn diagnostics_of(&self, node: &Node) -> Result<Diagnostics> {
        self.ask_node(node, &Request::get("/self/diagnostics"))
    }

    /// It needs no quorum.
    pub fn nodes_as_last_known(&self) -> Result<Vec<Node>> {
        Ok(self.current_or_last_known("/nodes", Vec::len)?.0)
    }

    /// It needs no quorum.
    pub fn drives_as_last_known(&self) -> Result<Vec<paddock_admin_types::Drive>> {
        Ok(self.current_or_last_known("/drives", Vec::len)?.0)
    }

    /// The same, of each node that answers at an address that this client lists, and of these. It needs no quorum.
    pub fn boots(&self, nodes: &[String]) -> Vec<Boot> {
        let listed = self.ask_all(&Request::get("/self/boot")).bodies;
        let recorded = nodes.iter().flat_map(|name| self.boot_of(&self.node_as_last_known(name)?));
        listed.iter().flat_map(|body| parse(body)).chain(recorded).collect()
    }

    pub fn start_scrub(&self, node: &Node) -> Result<Scrub> {
        self.ask_node(node, &Request::new(Method::POST, "/self/scrub"))
    }

    pub fn scrub(&self, node: &Node) -> Result<Scrub> {
        self.ask_node(node, &Request::get("/self/scrub"))
    }

    pub fn settings(&self) -> Result<Settings> {
        self.send(&Request::get("/settings"))
    }

    pub fn preview_settings(&self, change: &SettingsChange) -> Result<Preview> {
        self.send(&Request::preview("/settings/previews").with(change))
    }

    pub fn change_settings(&self, change: &SettingsChange) -> Result<Settings> {
        self.send(&Request::new(Method::PATCH, "/settings").with(change))
    }

    pub fn maintenance_plan(&self) -> Result<MaintenancePlan> {
        self.send(&Request::get("/maintenance/plan"))
    }

    /// Checks that the nodes are safe to stop, reserves them, and waits for their stand-ins.
    pub fn begin_maintenance(&self, reservation: &MaintenanceReservation) -> Result<StandIns> {
        self.send_reservation(&self.prepare_reservation(reservation.clone())?)
    }

    pub fn prepare_reservation(&self, reservation: MaintenanceReservation) -> Result<PreparedReservation> {
        Ok(PreparedReservation { reservation, key: rand::random(), seen: self.seen()? })
    }

    pub fn send_reservation(&self, prepared: &PreparedReservation) -> Result<StandIns> {
        let request = Request::new(Method::POST, "/maintenance/begin").long().with(&prepared.reservation);
        self.send_command(&request.with_key(prepared.key).seen_at(prepared.seen))
    }

    pub fn end_maintenance(&self, nodes: &[String]) -> Result<()> {
        self.send(
            &Request::new(Method::POST, "/maintenance/end").long().with(&Wave { nodes: nodes.to_vec() }),
        )
    }

    /// The tokens with which hosts can still join.
    pub fn tokens(&self) -> Result<Vec<ListedToken>> {
        self.send(&Request::get("/tokens"))
    }

    pub fn credentials(&self) -> Result<Vec<ListedCredential>> {
        self.send(&Request::get("/credentials"))
    }

    pub fn create_token(&self, token: &NewToken) -> Result<Token> {
        self.send(&Request::new(Method::POST, "/tokens").with(token))
    }

    /// Withdraws the token with this serial or, with `None`, every token made until now.
    pub fn withdraw_tokens(&self, serial: Option<u64>) -> Result<()> {
        let path = serial.map_or_else(|| "/tokens".to_owned(), |serial| format!("/tokens/{serial}"));
        self.send(&Request::new(Method::DELETE, path))
    }

    /// Refused if the cluster does not know the subject, unless forced. Returns all that is revoked of it now.
    pub fn revoke(&self, revocation: &Revocation, force: bool) -> Result<Revoked> {
        let revoked: Revoked =
            self.send(&Request::new(Method::POST, format!("/revocations?force={force}")).with(revocation))?;
        self.transport.distrust(&[Revocation { through: revoked.through, ..revocation.clone() }]);
        Ok(revoked)
    }

    /// What the nodes know that bears on a new credential for the subject, if one answers. It needs no quorum.
    pub fn serials_for(&self, subject: &str) -> Option<KnownSerials> {
        let Answers { bodies, is_unconfirmed, .. } = self.ask_all(&Request::get("/self/credentials"));
        let answers = Vec::from_iter(bodies.iter().flat_map(|answer| parse::<KnownCredentials>(answer)));
        let limit = if is_unconfirmed { Serial::now().0 } else { u64::MAX };
        Some(KnownSerials {
            highest: answers.iter().map(|known| known.highest_serial.min(limit)).max()?,
            was_revoked: answers.iter().any(|known| known.min_bases.get(subject) > Some(&0)),
            is_unconfirmed,
        })
    }

    pub fn revocations(&self) -> Result<Vec<Revocation>> {
        self.send(&Request::get("/revocations"))
    }

    /// What accepting a loss would give up: in the slots of these nodes, or in all if there are none.
    pub fn loss(&self, nodes: &[String]) -> Result<Loss> {
        // An empty name would read as no name, and so stand for every node.
        if nodes.iter().any(String::is_empty) {
            return Err(Problem::no_such_node("\"\""));
        }
        self.send(&Request::get(format!("/loss?nodes={}", escaped(&nodes.join(",")))))
    }

    /// The same in the slots that have two whole copies, where no client would be cut off.
    pub fn loss_beside_whole_copies(&self) -> Result<Loss> {
        self.send(&Request::get("/loss?whole_copies=true"))
    }

    /// Accepts what [`loss`](Self::loss) has shown. Refused if the loss has changed since.
    pub fn accept_loss(&self, loss: &Loss) -> Result<()> {
        let query = if loss.hosts_with_lost_changes.is_empty() { "" } else { "?lost_changes=true" };
        self.send(&Request::new(Method::POST, format!("/loss/accept{query}")).with(&loss.acceptance))
    }

    /// Lets the waiting voters vote without proof that their logs are current. Every listed node is
    /// told, since without a quorum there is no knowing which can reach the voters.
    pub fn force_quorum(&self, seen: &ForceQuorum) -> Result<()> {
        let request = Request::new(Method::POST, "/self/force-quorum").with(seen);
        let told = self.ask_all(&request).bodies;
        if told.is_empty() { self.ask(&self.contacts, &request, NODE_TIMEOUT) } else { Ok(()) }
    }

    fn node_as_last_known(&self, name: &str) -> Result<Node> {
        let nodes = self.nodes_as_last_known()?;
        nodes.into_iter().find(|node| node.name == name).ok_or_else(|| Problem::no_such_node(name))
    }

    /// Falls back, if no node has a quorum, on the most recent of the states that the nodes last knew. Also returns
    /// whether that [is unconfirmed](Answers::is_unconfirmed).
    fn current_or_last_known<T: DeserializeOwned, K: Ord>(
        &self,
        path: &str,
        recency: fn(&T) -> K,
    ) -> Result<(T, bool)> {
        match self.ask(&self.contacts, &Request::get(path), QUORUM_TIMEOUT) {
            Err(problem) if problem.kind == Kind::Unreachable => {
                let request = Request::get(format!("{path}?last_known=true"));
                let Answers { bodies, is_unconfirmed, refusal } = self.ask_all(&request);
                let newest = bodies.iter().flat_map(|answer| parse(answer)).max_by_key(recency);
                Ok((newest.ok_or(refusal.unwrap_or(problem))?, is_unconfirmed))
            }
            answer => Ok((answer?, false)),
        }
    }

    fn ask_all(&self, request: &Request) -> Answers {
        self.runtime.block_on(self.transport.ask_all(&self.contacts, request, NODE_TIMEOUT))
    }

    fn ask_node<T: DeserializeOwned>(&self, node: &Node, request: &Request) -> Result<T> {
        self.ask_node_within(node, request, NODE_TIMEOUT)
    }

    fn ask_node_within<T: DeserializeOwned>(
        &self,
        node: &Node,
        request: &Request,
        timeout: Duration,
    ) -> Result<T> {
        let contacts = Contacts::new(vec![node.address.clone()], None);
        let answer = self.ask(&contacts, &request.addressed_to(&node.name), timeout);
        answer.map_err(|problem| match problem.kind {
            Kind::Unreachable => Problem { message: format!("{} did not answer", node.name), ..problem }
                .next("paddock node list"),
            _ => problem,
        })
    }

    fn send<T: DeserializeOwned>(&self, request: &Request) -> Result<T> {
        if request.is_read() {
            return self.ask(&self.contacts, request, REQUEST_TIMEOUT);
        }
        self.send_command(&request.seen_at(self.seen()?))
    }

    fn seen(&self) -> Result<u64> {
        self.seen.map_or_else(|| self.position(), Ok)
    }

    /// A node waits for a fence only as long as one request may last, which a lease can exceed. So it is asked again.
    fn send_command<T: DeserializeOwned>(&self, request: &Request) -> Result<T> {
        let began = Instant::now();
        let has_time = |settings: Settings| {
            began.elapsed() < Duration::from_millis(settings.lease_ms) * FENCE_TIMEOUT_LEASES
        };
        loop {
            let problem = match self.ask(&self.contacts, request, REQUEST_TIMEOUT) {
                Err(problem) if problem.kind == Kind::Unreachable => problem,
                answer => return answer,
            };
            match &*problem.code {
                "unconfirmed" if self.settings().is_ok_and(has_time) => {}
                "unconfirmed" | "no_issuer" => return Err(problem),
                _ => return Err(problem.with_unknown_outcome()),
            }
        }
    }

    fn position(&self) -> Result<u64> {
        self.ask(&self.contacts, &Request::get("/position"), REQUEST_TIMEOUT)
    }

    fn ask<T: DeserializeOwned>(
        &self,
        contacts: &Contacts,
        request: &Request,
        timeout: Duration,
    ) -> Result<T> {
        parse(&self.runtime.block_on(self.transport.ask(contacts, request, timeout))?)
    }
}

fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    serde_json::from_slice(if body.is_empty() { b"null" } else { body }).map_err(|error| {
        Problem::new(Kind::Failed, "bad_answer", "cannot understand the node's answer")
            .because(error)
            .next("use the same version of paddock as the nodes")
    })
}

fn escaped(name: &str) -> PercentEncode<'_> {
    utf8_percent_encode(name, NON_ALPHANUMERIC)
}
