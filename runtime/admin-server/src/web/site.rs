//! What a node serves on its metrics port besides its own metrics: the web page, and the metrics of
//! the whole cluster.
//!
//! Nothing here changes anything or orders an event. The page's files are public, the names and
//! states that it shows need a token, and however many ask, the voters are asked at a bounded rate.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::Router;
use axum::routing::get;
use bytes::Bytes;
use http::request::Parts;
use http::{Method, StatusCode};
use paddock_admin_types::Problem;
use paddock_daemon::{Handle, Origin};
use paddock_web::responses::{self, Content, JSON, bad_web_token, to_json, unavailable};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::{gauges, overview};
use crate::api::{ApiError, Cluster, Freshness, run_blocking};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const SHORTEST_REUSE: Duration = Duration::from_millis(500);
/// A reading visits every slot. Reusing it for this many times what that took leaves the core to the store.
const REUSE_FACTOR: u32 = 10;

#[derive(Clone)]
struct Site {
    handle: Handle,
    latest: Arc<Mutex<Option<Reading>>>,
}

/// The cluster at one moment, ready to be sent.
#[derive(Clone)]
struct Reading {
    overview: Bytes,
    metrics: Bytes,
    good_until: Instant,
}

/// Starts serving on the metrics port, and returns the route by which an admin's relay gets the overview.
pub(crate) fn open(handle: &Handle) -> Router<Cluster> {
    let site = Site { handle: handle.clone(), latest: Arc::default() };
    let relayed = site.clone();
    handle.serve_pages(move |request, origin| {
        let site = site.clone();
        Box::pin(async move { responses::respond(site.find(&request, origin).await) })
    });
    let overview = async move || relayed.read().await.map(|reading| reading.overview);
    Router::new().route("/v1/page/overview", get(overview))
}

impl Site {
    async fn find(&self, request: &Parts, origin: Origin) -> Content {
        match (&request.method, request.uri.path()) {
            (&Method::GET, "/metrics/cluster") => {
                Ok((OPEN_METRICS, self.read().await.map_err(|error| unavailable(error.0))?.metrics))
            }
            (&Method::GET, "/overview") => {
                self.admit(request, origin)?;
                Ok((JSON, self.read().await.map_err(|error| unavailable(error.0))?.overview))
            }
            _ => responses::public(request),
        }
    }

    /// The port is plain HTTP. A token that was overheard on a network is of no use from there.
    fn admit(&self, request: &Parts, origin: Origin) -> Result<(), (StatusCode, Problem)> {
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
        } else {
            Ok(())
        }
    }

    /// In a task of its own, so that a caller who hangs up cannot make the work start over.
    async fn read(&self) -> Result<Reading, ApiError> {
        let mut latest = Arc::clone(&self.latest).lock_owned().await;
        if let Some(reading) = latest.as_ref().filter(|reading| Instant::now() < reading.good_until) {
            return Ok(reading.clone());
        }
        let handle = self.handle.clone();
        let task = tokio::spawn(async move { Ok(latest.insert(Reading::take(handle).await?).clone()) });
        task.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
    }
}

impl Reading {
    async fn take(handle: Handle) -> Result<Self, ApiError> {
        let survey = Cluster::new(handle.clone()).survey(Freshness { last_known: true }).await?;
        let epochs = handle.epochs().await?;
        Ok(run_blocking(move || {
            let began = Instant::now();
            let overview = overview::Overview::of(&handle, &survey, &epochs);
            let (overview, metrics) = (to_json(&overview), gauges::page(overview).into());
            Self {
                overview,
                metrics,
                good_until: Instant::now() + SHORTEST_REUSE.max(began.elapsed() * REUSE_FACTOR),
            }
        })
        .await)
    }
}
