//! Gets a response from whichever node can give one.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::error::Error;
use std::io;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use http::header::CONTENT_TYPE;
use http::{Method, Response, StatusCode};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::connect::{HttpConnector, capture_connection};
use hyper_util::rt::TokioExecutor;
use paddock_admin_types::{ANCHOR_HEADER, OTHER_HISTORY};
use paddock_admin_types::{IDEMPOTENCY_KEY_HEADER, NODE_SIGNATURE_HEADER, NODES_HEADER, SEEN_HEADER};
use paddock_admin_types::{Kind, KnownCredentials, Problem, Revocation, Role};
use paddock_contacts::{Anchor, Learned};
use paddock_credentials::{
    Credential, Identity, MIN_VOTERS_FOR_TWO_WITNESSES, RevokedNode, RevokedNodes, SignedRequest, Testimony,
};
use serde::Serialize;
use tokio::time::{self, Instant};

use crate::contacts::{Contacts, locked};
use crate::hedging::{self, NodeFailure, Progress, RETRY_DELAY};

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(20);
/// The most nodes that [`Transport::ask_all`] asks.
const MAX_BROADCAST_NODES: usize = 24;
/// How long a client goes by what it has heard of revocations, before it asks again.
const REVOCATIONS_INTERVAL: Duration = Duration::from_secs(2);
/// How long it waits for two nodes to agree on who is revoked, and before it asks one more. Each first asks the
/// voters about the caller, which takes up to 0.8 s while none leads.
const REVOCATIONS_TIMEOUT: Duration = Duration::from_secs(1);
const REVOCATIONS_HEDGE_DELAY: Duration = Duration::from_millis(25);
/// The wait doubles up to this, where it cannot go on without them.
const MAX_REVOCATIONS_TIMEOUT: Duration = Duration::from_secs(2);
/// Where a node says who is revoked.
const CREDENTIALS_PATH: &str = "/self/credentials";

type Http = hyper_util::client::legacy::Client<HttpsConnector<HttpConnector>, Full<Bytes>>;

pub(crate) struct Transport {
    credential: Arc<Credential>,
    /// A node's credential, if this client can read one.
    node: Option<Credential>,
    http: Http,
    revoked: Arc<RevokedNodes>,
    /// The nodes that are asked who is revoked. They also choose the history that any other node must have.
    witnesses: Arc<Contacts>,
    /// When they were last asked, and whether two of them agreed.
    last_inquiry: Mutex<Option<(Instant, bool)>>,
}

#[derive(Clone)]
pub(crate) struct Request {
    method: Method,
    path: String,
    is_read: bool,
    /// The answer comes only once the cluster has done something, which can take many seconds.
    is_long: bool,
    body: Bytes,
    idempotency_key: u128,
    seen: Option<u64>,
    /// The only node that may get the request. Another may have been given its address.
    addressee: Option<String>,
}

/// What several nodes have said, without a quorum.
pub(crate) struct Answers {
    pub(crate) bodies: Vec<Bytes>,
    /// No two nodes agree on who is revoked, although there should be two. So a revoked one may have answered.
    pub(crate) is_unconfirmed: bool,
    /// Why a node that runs gave no answer.
    pub(crate) refusal: Option<Problem>,
}

impl Request {
    pub(crate) fn new(method: Method, path: impl Into<String>) -> Self {
        let (path, is_read, idempotency_key) = (path.into(), method == Method::GET, rand::random());
        Self {
            method,
            path,
            is_read,
            is_long: false,
            body: Bytes::new(),
            idempotency_key,
            seen: None,
            addressee: None,
        }
    }

    pub(crate) fn get(path: impl Into<String>) -> Self {
        Self::new(Method::GET, path)
    }

    /// A preview has a body, so it is a POST, but it changes nothing.
    pub(crate) fn preview(path: impl Into<String>) -> Self {
        Self { is_read: true, ..Self::new(Method::POST, path) }
    }

    /// Whether the request changes nothing.
    pub(crate) fn is_read(&self) -> bool {
        self.is_read
    }

    /// Whether the request is one of those that are for outages too.
    fn needs_no_quorum(&self) -> bool {
        self.path.starts_with("/self/")
            || self.path.starts_with("/page/")
            || self.path.ends_with("last_known=true")
    }

    pub(crate) fn long(self) -> Self {
        Self { is_long: true, ..self }
    }

    pub(crate) fn seen_at(&self, position: u64) -> Self {
        Self { seen: Some(position), ..self.clone() }
    }

    pub(crate) fn with_key(self, key: u64) -> Self {
        Self { idempotency_key: key.into(), ..self }
    }

    pub(crate) fn addressed_to(&self, node: &str) -> Self {
        Self { addressee: Some(node.to_owned()), ..self.clone() }
    }

    pub(crate) fn with(self, body: &impl Serialize) -> Self {
        Self { body: serde_json::to_vec(body).expect("the API's types are all JSON").into(), ..self }
    }
}

impl Transport {
    pub(crate) fn new(
        credential: Arc<Credential>,
        node: Option<Credential>,
        revoked: RevokedNodes,
        witnesses: Arc<Contacts>,
    ) -> Self {
        let revoked = Arc::new(revoked);
        let list = Arc::clone(&revoked);
        let http = http_client(credential.client_config_without(move |node| list.contains(node)));
        Self { credential, node, http, revoked, witnesses, last_inquiry: Mutex::default() }
    }

    /// Stops believing the nodes among these subjects.
    pub(crate) fn distrust(&self, revocations: &[Revocation]) {
        // The folder may be read-only. Then the next process has to hear of them again.
        _ = self.revoked.learn(&nodes_among(revocations, &BTreeMap::new()));
    }

    /// Asks nodes who is revoked, until two agree, and returns whether they did. One is not enough, since it may be a
    /// revoked one.
    async fn inquire(&self, timeout: Duration) -> bool {
        let began = Instant::now();
        let ask = |(turn, address): (u32, String)| async move {
            if turn > 1 {
                time::sleep(REVOCATIONS_HEDGE_DELAY * (turn - 1)).await;
            }
            self.ask_witness(&address).await
        };
        let mut answers = FuturesUnordered::from_iter((0..).zip(self.witnesses.in_order()).map(ask));
        let mut testimony = Testimony::default();
        while !testimony.is_conclusive()
            && let Ok(Some(answer)) = time::timeout_at(began + timeout, answers.next()).await
        {
            if let Some((witness, revoked)) = answer {
                testimony.add(witness, revoked);
            }
        }
        _ = self.revoked.learn_from(&testimony);
        *locked(&self.last_inquiry) = Some((began, testimony.is_conclusive()));
        testimony.is_conclusive()
    }

    /// Like [`Self::inquire`], unless that was done lately.
    async fn inquire_if_due(&self) -> bool {
        let last = *locked(&self.last_inquiry);
        match last {
            Some((at, is_conclusive)) if at.elapsed() < REVOCATIONS_INTERVAL => is_conclusive,
            _ => self.inquire(REVOCATIONS_TIMEOUT).await,
        }
    }

    /// The node at the address, and the nodes that it calls revoked.
    async fn ask_witness(&self, address: &str) -> Option<(Identity, Vec<RevokedNode>)> {
        let witness = Arc::new(OnceLock::new());
        let (shown, revoked) = (Arc::clone(&witness), Arc::clone(&self.revoked));
        let tls = self
            .credential
            .client_config_without(move |node| revoked.is_confirmed(shown.get_or_init(|| node.clone())));
        let response = self
            .exchange(&http_client(tls), address, &Request::get(CREDENTIALS_PATH), &Progress::default())
            .await
            .ok()?;
        let response = with_whole_body(response).await.ok()?;
        let KnownCredentials { revocations, min_bases, .. } = serde_json::from_slice(response.body()).ok()?;
        self.witnesses.add(&voters_named(&response));
        Some((witness.get()?.clone(), nodes_among(&revocations, &min_bases)))
    }

    /// Gets the cluster's answer from one of the nodes, if it comes in time.
    ///
    /// With enough voters, a node that no second one agrees with has no quorum, or is revoked. So it is not believed.
    pub(crate) async fn ask(
        &self,
        contacts: &Contacts,
        request: &Request,
        timeout: Duration,
    ) -> Result<Bytes, Problem> {
        let deadline = Instant::now() + timeout;
        if !self.inquire_if_due().await && !request.needs_no_quorum() && self.needs_two_witnesses() {
            // If no node answers, or this admin is revoked, the operator must be told that instead.
            self.ask_in_turn(contacts, &Request::get(CREDENTIALS_PATH), deadline).await?;
            time::timeout_at(deadline, self.inquire_until_conclusive()).await.map_err(|_| unconfirmed())?;
        }
        self.ask_in_turn(contacts, request, deadline).await
    }

    /// The nodes get more and more time, in case they are far away.
    async fn inquire_until_conclusive(&self) {
        let mut timeout = REVOCATIONS_TIMEOUT;
        while !self.inquire(timeout).await {
            timeout = (timeout * 2).min(MAX_REVOCATIONS_TIMEOUT);
            time::sleep(RETRY_DELAY).await;
        }
    }

    fn needs_two_witnesses(&self) -> bool {
        self.witnesses.known_voters() >= MIN_VOTERS_FOR_TWO_WITNESSES
    }

    /// Asks the nodes in turn, hedging and retrying, until one answers for the cluster or the time is up.
    async fn ask_in_turn(
        &self,
        contacts: &Contacts,
        request: &Request,
        deadline: Instant,
    ) -> Result<Bytes, Problem> {
        let (addresses, progress) = (contacts.in_order(), Progress::new(request.is_long));
        let attempt = |index: usize| self.attempt(contacts, &addresses[index], request, &progress);
        hedging::in_turn(addresses.len(), deadline, &progress, attempt).await.map_err(unanswered)?
    }

    /// Asks many nodes at once, and returns the answers that come in time.
    pub(crate) async fn ask_all(&self, contacts: &Contacts, request: &Request, timeout: Duration) -> Answers {
        let is_unconfirmed = !self.inquire_if_due().await && self.needs_two_witnesses();
        let (addresses, progress) = (contacts.in_order(), Progress::default());
        let attempts = addresses
            .iter()
            .take(MAX_BROADCAST_NODES)
            .map(|address| time::timeout(timeout, self.attempt(contacts, address, request, &progress)));
        let mut answers = Answers { bodies: Vec::new(), is_unconfirmed, refusal: None };
        for outcome in futures_util::future::join_all(attempts).await.into_iter().flatten() {
            match outcome {
                Ok(Ok(body)) => answers.bodies.push(body),
                Err(NodeFailure::CannotServe(problem)) => answers.refusal = Some(problem),
                Ok(Err(_)) | Err(NodeFailure::NoResponse(_)) => {}
            }
        }
        answers
    }

    /// Asks one node. The inner result is the cluster's answer, which may be a refusal.
    async fn attempt(
        &self,
        contacts: &Contacts,
        address: &str,
        request: &Request,
        progress: &Progress,
    ) -> Result<Result<Bytes, Problem>, NodeFailure> {
        let exchange = async {
            let response = self.deliver(address, request, progress).await?;
            if response.status().is_success() {
                progress.begun.notify_one();
            }
            with_whole_body(response).await
        };
        let response = match time::timeout(ATTEMPT_TIMEOUT, exchange).await {
            Ok(Ok(response)) => response,
            Ok(Err(error)) if is_revoked(&*error) => {
                let problem = Problem::new(Kind::Failed, "revoked", "this admin's credential was revoked");
                return Ok(Err(problem.next("have another admin run `paddock token create --role admin`")));
            }
            Ok(Err(error)) => {
                return Err(NodeFailure::NoResponse(format!("{address}: {}", root_cause(&*error))));
            }
            Err(_) => return Err(NodeFailure::NoResponse(format!("{address} is silent"))),
        };
        let (status, body) = (response.status(), response.body());
        let answer = if status.is_success() { Ok(body.clone()) } else { Err(refusal(address, status, body)) };
        match answer {
            Err(problem) if problem.code == OTHER_HISTORY => {
                Err(NodeFailure::NoResponse(format!("{address}: {}", problem.message)))
            }
            Err(problem) if problem.kind == Kind::Unreachable => Err(NodeFailure::CannotServe(problem)),
            answer => {
                contacts.promote(address);
                // A revoked node could otherwise name itself as the only voter, and be believed from then on.
                if !request.needs_no_quorum() || !self.needs_two_witnesses() {
                    contacts.set_voters(voters_named(&response));
                }
                Ok(answer)
            }
        }
    }

    /// A node that is not the request's addressee is refused in the handshake, and so never sees the request.
    async fn deliver(
        &self,
        address: &str,
        request: &Request,
        progress: &Progress,
    ) -> Result<Response<Incoming>, Box<dyn Error + Send + Sync>> {
        let Some(addressee) = request.addressee.clone() else {
            return self.exchange(&self.http, address, request, progress).await;
        };
        let stranger = Arc::new(OnceLock::new());
        let (shown, revoked) = (Arc::clone(&stranger), Arc::clone(&self.revoked));
        let tls = self.credential.client_config_without(move |node| {
            if node.name != addressee {
                _ = shown.set(node.name.clone());
            }
            node.name != addressee || revoked.contains(node)
        });
        let response = self.exchange(&http_client(tls), address, request, progress).await;
        stranger.get().map_or(response, |name| Err(format!("{name} answers there").into()))
    }

    async fn exchange(
        &self,
        http: &Http,
        address: &str,
        request: &Request,
        progress: &Progress,
    ) -> Result<Response<Incoming>, Box<dyn Error + Send + Sync>> {
        let path = format!("/v1{}", request.path);
        let mut builder = http::Request::builder()
            .method(&request.method)
            .uri(format!("https://{address}{path}"))
            .header(CONTENT_TYPE, "application/json");
        if let Some(seen) = request.seen {
            let key = format!("{:032x}", request.idempotency_key);
            builder = builder.header(IDEMPOTENCY_KEY_HEADER, key).header(SEEN_HEADER, seen);
        }
        if let Some((header, anchor)) = self.witnesses.anchor_for(address) {
            builder = builder.header(header, anchor.to_string());
        }
        let (caller, method) = (self.credential.identity(), request.method.as_str());
        let signed = SignedRequest { caller, method, path: &path, body: &request.body };
        if let Some(node) = self.node.as_ref().filter(|_| request.needs_no_quorum())
            && let Some(signature) = node.sign_request(&signed)
        {
            builder = builder.header(NODE_SIGNATURE_HEADER, signature);
        }
        let mut request = builder.body(Full::new(request.body.clone()))?;
        let mut connection = capture_connection(&mut request);
        let note_taking = async {
            let is_connected = connection.wait_for_connection_metadata().await.is_some();
            let _taken = is_connected.then(|| progress.taken());
            std::future::pending::<Infallible>().await
        };
        let response = tokio::select! {
            response = http.request(request) => response?,
            never = note_taking => match never {},
        };
        if let Some(anchor) = anchor_named(&response) {
            self.witnesses.heard(address, anchor);
        }
        Ok(response)
    }
}

async fn with_whole_body(
    response: Response<Incoming>,
) -> Result<Response<Bytes>, Box<dyn Error + Send + Sync>> {
    let (head, body) = response.into_parts();
    Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
}

fn voters_named(response: &Response<Bytes>) -> Learned {
    let named = response.headers().get(NODES_HEADER).and_then(|named| named.to_str().ok());
    let addresses = named.unwrap_or_default().split_whitespace().map(str::to_owned).collect();
    Learned { addresses, anchor: anchor_named(response).unwrap_or_default() }
}

/// Release 0.4.0 names none.
fn anchor_named<B>(response: &Response<B>) -> Option<Anchor> {
    response.headers().get(ANCHOR_HEADER)?.to_str().ok()?.parse().ok()
}

fn nodes_among(revocations: &[Revocation], min_bases: &BTreeMap<String, u64>) -> Vec<RevokedNode> {
    let node = |Revocation { name, through, .. }: &Revocation| {
        let min_basis = min_bases.get(&paddock_credentials::Role::Node.subject(name));
        Some(RevokedNode {
            name: name.clone(),
            through: (*through)?,
            min_basis: min_basis.copied().unwrap_or_default(),
        })
    };
    revocations.iter().filter(|revocation| revocation.role == Role::Node).filter_map(node).collect()
}

fn http_client(tls: rustls::ClientConfig) -> Http {
    let mut tcp = HttpConnector::new();
    tcp.enforce_http(false);
    tcp.set_nodelay(true);
    let mut builder = hyper_util::client::legacy::Client::builder(TokioExecutor::new());
    // A connection that was kept open would escape a later revocation of its node.
    builder.pool_max_idle_per_host(0).build(HttpsConnector::from((tcp, tls)))
}

fn unconfirmed() -> Problem {
    Problem::new(Kind::Unreachable, "no_quorum", "the cluster has no quorum")
        .because("no two nodes answer alike, and one that answers alone may be revoked")
        .next("paddock status")
}

fn refusal(address: &str, status: StatusCode, body: &[u8]) -> Problem {
    serde_json::from_slice(body).unwrap_or_else(|_| {
        Problem::new(Kind::Failed, "bad_answer", format!("{address} answered {status}"))
            .because(String::from_utf8_lossy(body))
    })
}

fn unanswered(best_failure: Option<NodeFailure>) -> Problem {
    let problem = Problem::new(Kind::Unreachable, "unreachable", "no node answered")
        .next("check that PADDOCK_CONFIG names this cluster's admin.toml, and that it lists a running node");
    match best_failure {
        Some(NodeFailure::CannotServe(problem)) => problem,
        Some(NodeFailure::NoResponse(cause)) => problem.because(cause),
        None => problem,
    }
}

/// Every node refuses a revoked credential, so there is no use in asking the next.
fn is_revoked(error: &(dyn Error + 'static)) -> bool {
    let tls = root_cause(error).downcast_ref::<io::Error>().and_then(|error| error.get_ref()?.downcast_ref());
    tls == Some(&rustls::Error::AlertReceived(rustls::AlertDescription::CertificateRevoked))
}

fn root_cause<'a>(error: &'a (dyn Error + 'static)) -> &'a (dyn Error + 'static) {
    error.source().map_or(error, root_cause)
}
