//! Gets an answer from whichever node can give one.
//!
//! A node may be dead, frozen or cut off, and only the first of those says so. So no node is waited
//! for: when one is late, the next is asked as well. Every request is safe to repeat.

use std::error::Error;
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use http::header::CONTENT_TYPE;
use http::{Method, Response, StatusCode};
use http_body_util::{BodyExt, Full};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use paddock_admin_types::{IDEMPOTENCY_KEY_HEADER, NODES_HEADER};
use paddock_admin_types::{Kind, Problem};
use serde::Serialize;
use tokio::time::{self, Instant, sleep_until};

use crate::contacts::Contacts;

/// How long a node has to answer before the next is asked too.
const HEDGE_AFTER: Duration = Duration::from_millis(150);
/// The pause after every node has been asked in vain.
const ROUND_PAUSE: Duration = Duration::from_millis(200);
const ATTEMPT_LIMIT: Duration = Duration::from_secs(20);
/// How many nodes are asked when all are asked at once.
const CROWD: usize = 24;

pub(crate) struct Transport {
    http: hyper_util::client::legacy::Client<HttpsConnector<HttpConnector>, Full<Bytes>>,
}

pub(crate) struct Request {
    method: Method,
    path: String,
    body: Bytes,
    key: u128,
}

/// Why one node's answer is not the cluster's.
enum Miss {
    Silent(String),
    Unable(Problem),
}

impl Request {
    pub(crate) fn new(method: Method, path: impl Into<String>) -> Self {
        Self { method, path: path.into(), body: Bytes::new(), key: rand::random() }
    }

    pub(crate) fn get(path: impl Into<String>) -> Self {
        Self::new(Method::GET, path)
    }

    pub(crate) fn with(self, body: &impl Serialize) -> Self {
        Self { body: serde_json::to_vec(body).expect("the API's types are all JSON").into(), ..self }
    }
}

impl Transport {
    pub(crate) fn new(tls: rustls::ClientConfig) -> Self {
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        let builder = hyper_util::client::legacy::Client::builder(TokioExecutor::new());
        Self { http: builder.build(HttpsConnector::from((tcp, tls))) }
    }

    pub(crate) async fn ask(
        &self,
        contacts: &Contacts,
        request: &Request,
        timeout: Duration,
    ) -> Result<Bytes, Problem> {
        let deadline = Instant::now() + timeout;
        let addresses = contacts.in_order();
        let count = addresses.len();
        let mut turns = (0..count).cycle();
        let mut is_being_asked = vec![false; count];
        let mut attempts = FuturesUnordered::new();
        let (mut next_at, mut misses, mut best_miss) = (Instant::now(), 0, None);
        loop {
            tokio::select! {
                biased;
                Some((index, outcome)) = attempts.next() => match outcome {
                    Ok(answer) => return answer,
                    Err(miss) => {
                        is_being_asked[index] = false;
                        misses += 1;
                        next_at = Instant::now() + if misses % count == 0 { ROUND_PAUSE } else { Duration::ZERO };
                        if matches!(miss, Miss::Unable(_)) || !matches!(best_miss, Some(Miss::Unable(_))) {
                            best_miss = Some(miss);
                        }
                    }
                },
                () = sleep_until(deadline) => return Err(unanswered(best_miss)),
                () = sleep_until(next_at) => {
                    if let Some(index) = turns.by_ref().take(count).find(|&index| !is_being_asked[index]) {
                        is_being_asked[index] = true;
                        attempts.push(self.attempt(contacts, &addresses[index], request).map(move |outcome| (index, outcome)));
                    }
                    next_at = Instant::now() + HEDGE_AFTER;
                }
            }
        }
    }

    /// Asks many nodes at once, and returns the answers that come in time.
    pub(crate) async fn ask_all(
        &self,
        contacts: &Contacts,
        request: &Request,
        timeout: Duration,
    ) -> Vec<Bytes> {
        let addresses = contacts.in_order();
        let attempts = addresses
            .iter()
            .take(CROWD)
            .map(|address| time::timeout(timeout, self.attempt(contacts, address, request)));
        let outcomes = futures_util::future::join_all(attempts).await;
        outcomes.into_iter().flatten().flatten().flatten().collect()
    }

    async fn attempt(
        &self,
        contacts: &Contacts,
        address: &str,
        request: &Request,
    ) -> Result<Result<Bytes, Problem>, Miss> {
        let (head, body) = match time::timeout(ATTEMPT_LIMIT, self.exchange(address, request)).await {
            Ok(Ok(response)) => response.into_parts(),
            Ok(Err(error)) if is_revoked(&*error) => {
                let problem = Problem::new(Kind::Failed, "revoked", "this admin's credential was revoked");
                return Ok(Err(problem.next("have another admin run `paddock token create --role admin`")));
            }
            Ok(Err(error)) => return Err(Miss::Silent(format!("{address}: {}", root_cause(&*error)))),
            Err(_) => return Err(Miss::Silent(format!("{address} is silent"))),
        };
        let answer =
            if head.status.is_success() { Ok(body) } else { Err(refusal(address, head.status, &body)) };
        match answer {
            Err(problem) if problem.kind == Kind::Unreachable => Err(Miss::Unable(problem)),
            answer => {
                let named = head.headers.get(NODES_HEADER).and_then(|named| named.to_str().ok());
                contacts.answered(address, named.unwrap_or_default());
                Ok(answer)
            }
        }
    }

    async fn exchange(
        &self,
        address: &str,
        request: &Request,
    ) -> Result<Response<Bytes>, Box<dyn Error + Send + Sync>> {
        let request = http::Request::builder()
            .method(&request.method)
            .uri(format!("https://{address}/v1{}", request.path))
            .header(CONTENT_TYPE, "application/json")
            .header(IDEMPOTENCY_KEY_HEADER, format!("{:032x}", request.key))
            .body(Full::new(request.body.clone()))?;
        let (head, body) = self.http.request(request).await?.into_parts();
        Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
    }
}

fn refusal(address: &str, status: StatusCode, body: &[u8]) -> Problem {
    serde_json::from_slice(body).unwrap_or_else(|_| {
        Problem::new(Kind::Failed, "bad_answer", format!("{address} answered {status}"))
            .because(String::from_utf8_lossy(body))
    })
}

fn unanswered(best_miss: Option<Miss>) -> Problem {
    let problem = Problem::new(Kind::Unreachable, "unreachable", "no node answered")
        .next("check that the nodes are running, and that PADDOCK_CONFIG names this cluster's admin.toml");
    match best_miss {
        Some(Miss::Unable(problem)) => problem,
        Some(Miss::Silent(cause)) => problem.because(cause),
        None => problem,
    }
}

/// Every node would say the same, so there is no use in asking the next.
fn is_revoked(error: &(dyn Error + 'static)) -> bool {
    let tls =
        root_cause(error).downcast_ref::<std::io::Error>().and_then(|error| error.get_ref()?.downcast_ref());
    tls == Some(&rustls::Error::AlertReceived(rustls::AlertDescription::CertificateRevoked))
}

fn root_cause<'a>(error: &'a (dyn Error + 'static)) -> &'a (dyn Error + 'static) {
    error.source().map_or(error, root_cause)
}
