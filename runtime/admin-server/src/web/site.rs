//! The routes of a node's metrics port, other than the process's own metrics.
//!
//! The port is plain HTTP and open to anybody, so nothing here changes anything or adds an entry to the log. The
//! page's files are public. The names and states that the page shows need a web token. Responses are cached or made one at a time, so
//! that the load on the voters is bounded however many clients ask.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::Router;
use axum::extract::{Query, State};
use axum::routing::get;
use bytes::Bytes;
use http::request::Parts;
use http::{Method, StatusCode};
use paddock_admin_types::{Kind, Problem};
use paddock_daemon::{Handle, Origin};
use paddock_web::responses::{self, Content, JSON, bad_web_token, to_json, unavailable};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::{gauges, overview};
use crate::api::{ApiError, Cluster, Freshness, HistoryQuery, TableQuery, run_blocking};

const MIN_CACHE_TIME: Duration = Duration::from_millis(500);
/// Building the overview visits every slot. It is cached for this many times as long as that took, so that it
/// never uses more than about a tenth of a core.
const CACHE_TIME_FACTOR: u32 = 10;

#[derive(Clone)]
struct Site {
    handle: Handle,
    latest: Arc<Mutex<Option<CachedOverview>>>,
    /// Tables and histories are made one at a time.
    turn: Arc<Mutex<()>>,
}

/// The cluster at one moment, encoded for the page and for Prometheus.
#[derive(Clone)]
struct CachedOverview {
    overview: Bytes,
    metrics: Bytes,
    expires: Instant,
}

/// Starts serving on the metrics port, and returns the route by which an admin's relay gets the overview.
pub(crate) fn open(handle: &Handle) -> Router<Cluster> {
    let site = Site { handle: handle.clone(), latest: Arc::default(), turn: Arc::default() };
    let relayed = site.clone();
    handle.serve_pages(move |request, origin| {
        let site = site.clone();
        Box::pin(async move { responses::respond(site.route(&request, origin).await) })
    });
    let [tables, histories] = [relayed.clone(), relayed.clone()];
    let history = async move |State(cluster): State<Cluster>, Query(query)| {
        let history = histories.history(query).await?;
        cluster.check_caller().map(|()| history)
    };
    let table = async move |State(cluster): State<Cluster>, Query(query)| {
        let table = tables.table(query).await?;
        cluster.check_caller().map(|()| table)
    };
    let overview = async move |State(cluster): State<Cluster>| {
        let cached = relayed.read().await?;
        cluster.check_caller().map(|()| cached.overview)
    };
    Router::new()
        .route("/v1/page/overview", get(overview))
        .route("/v1/page/table", get(table))
        .route("/v1/page/history", get(history))
}

impl Site {
    async fn route(&self, request: &Parts, origin: Origin) -> Content {
        match (&request.method, request.uri.path()) {
            (&Method::GET, "/metrics/cluster") => Ok((
                paddock_daemon::Exposition::CONTENT_TYPE,
                self.read().await.map_err(|error| unavailable(error.0))?.metrics,
            )),
            (&Method::GET, "/overview") => {
                self.authorize(request, origin)?;
                let cached = self.read().await.map_err(|error| unavailable(error.0))?;
                // Reading may have brought news of a revocation.
                self.authorize(request, origin)?;
                Ok((JSON, cached.overview))
            }
            (&Method::GET, "/table") => {
                self.authorize(request, origin)?;
                let table = self.table(query_of(request)?).await.map_err(|error| unavailable(error.0))?;
                self.authorize(request, origin).map(|()| (JSON, table))
            }
            (&Method::GET, "/history") => {
                self.authorize(request, origin)?;
                let history = self.history(query_of(request)?).await.map_err(|error| unavailable(error.0))?;
                self.authorize(request, origin).map(|()| (JSON, history))
            }
            _ => responses::public(request),
        }
    }

    async fn table(&self, query: TableQuery) -> Result<Bytes, ApiError> {
        let cluster = Cluster::new(self.handle.clone());
        self.in_turn(async move { cluster.table(query).await }).await
    }

    async fn history(&self, query: HistoryQuery) -> Result<Bytes, ApiError> {
        let cluster = Cluster::new(self.handle.clone());
        self.in_turn(async move { cluster.history(query).await }).await
    }

    async fn in_turn(
        &self,
        work: impl Future<Output = Result<impl Serialize, ApiError>> + Send + 'static,
    ) -> Result<Bytes, ApiError> {
        let turn = Arc::clone(&self.turn).lock_owned().await;
        let task = tokio::spawn(async move { work.await.map(|answer| (to_json(&answer), turn).0) });
        task.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
    }

    /// The port is plain HTTP, so only requests from this host are served. A token that was overheard on the
    /// network is then of no use from there.
    fn authorize(&self, request: &Parts, origin: Origin) -> Result<(), (StatusCode, Problem)> {
        if origin == Origin::Network {
            return Err(bad_web_token("this page is not shown over a network without encryption"));
        }
        let admin = self
            .handle
            .web_token_verifier()
            .verify(responses::web_token_of(request)?, SystemTime::now())
            .map_err(bad_web_token)?;
        if self.handle.is_revoked(&admin) {
            Err(bad_web_token("the admin who made the web token was revoked"))
        } else if admin.scope.project.is_some() {
            Err(bad_web_token("the page shows the whole cluster, which a project's credential may not see"))
        } else {
            Ok(())
        }
    }

    /// Returns the cached overview, or builds a new one. That runs in a task of its own, so that clients who
    /// hang up cannot cancel the work and make it start over.
    async fn read(&self) -> Result<CachedOverview, ApiError> {
        let mut latest = Arc::clone(&self.latest).lock_owned().await;
        if let Some(cached) = latest.as_ref().filter(|cached| Instant::now() < cached.expires) {
            return Ok(cached.clone());
        }
        let handle = self.handle.clone();
        let task =
            tokio::spawn(async move { Ok(latest.insert(CachedOverview::build(handle).await?).clone()) });
        task.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
    }
}

fn query_of<T: DeserializeOwned>(request: &Parts) -> Result<T, (StatusCode, Problem)> {
    let refusal = |error| (StatusCode::BAD_REQUEST, Problem::new(Kind::Invalid, "bad_request", error));
    Query::try_from_uri(&request.uri).map(|Query(query)| query).map_err(refusal)
}

impl CachedOverview {
    async fn build(handle: Handle) -> Result<Self, ApiError> {
        let report = Cluster::new(handle.clone()).report(Freshness { last_known: true }).await?;
        let first = (paddock_figures::Order::Load, overview::BUSIEST_DISKS);
        let (busiest, _) = crate::api::busy_disks(&handle, &report, None, first).await;
        Ok(run_blocking(move || {
            let began = Instant::now();
            let overview = overview::Overview::of(&handle, &report, busiest);
            let (overview, metrics) = (to_json(&overview), gauges::page(overview).into());
            Self {
                overview,
                metrics,
                expires: Instant::now() + MIN_CACHE_TIME.max(began.elapsed() * CACHE_TIME_FACTOR),
            }
        })
        .await)
    }
}
