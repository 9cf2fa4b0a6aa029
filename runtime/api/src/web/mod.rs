//! What a node serves on its metrics port besides its own metrics: the web page, and the metrics of
//! the whole cluster.
//!
//! Nothing here changes anything or orders an event. The page's files are public, the names and
//! states that it shows need a pass, and however many ask, the seats are asked at a bounded rate.

mod gauges;
mod overview;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use http::header::{self, HeaderName, HeaderValue};
use http::request::Parts;
use http::{Method, Response, StatusCode};
use paddock_daemon::Handle;
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::server::{Cluster, Freshness, at_leisure};
use crate::types::{Kind, Problem};

const HTML: &str = "text/html; charset=utf-8";
const CSS: &str = "text/css; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";
const JSON: &str = "application/json";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

macro_rules! files {
    ($($name:literal: $kind:expr,)*) => {
        &[$(($name, $kind, include_bytes!(concat!("../../page/", $name)))),*]
    };
}

const FILES: &[(&str, &str, &[u8])] = files! {
    "index.html": HTML,
    "icon.svg": "image/svg+xml",
    "page.css": CSS,
    "page.js": SCRIPT,
    "charts.js": SCRIPT,
    "feed.js": SCRIPT,
    "map.js": SCRIPT,
    "panels.js": SCRIPT,
    "words.js": SCRIPT,
    "uplot/uPlot.min.css": CSS,
    "uplot/uPlot.iife.min.js": SCRIPT,
    "uplot/LICENSE": "text/plain",
};

/// A page whose node reboots turns to another, so other origins may ask. That lends them nothing,
/// because a browser never adds the pass by itself.
const HEADERS: [(HeaderName, &str); 6] = [
    (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
    (header::ACCESS_CONTROL_ALLOW_HEADERS, "authorization"),
    (header::ACCESS_CONTROL_MAX_AGE, "600"),
    (header::CACHE_CONTROL, "no-store"),
    (header::CONTENT_SECURITY_POLICY, "default-src 'self'; connect-src 'self' http:"),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
];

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

pub(crate) fn open(handle: &Handle) {
    let site = Site { handle: handle.clone(), latest: Arc::default() };
    handle.serve_pages(move |request| Box::pin(site.clone().answer(request)));
}

impl Site {
    async fn answer(self, request: Parts) -> Response<Bytes> {
        let (status, (kind, body)) = match self.find(&request).await {
            Ok(content) => (StatusCode::OK, content),
            Err((status, problem)) => (status, (JSON, to_json(&problem))),
        };
        let mut response = Response::new(body);
        *response.status_mut() = status;
        let headers = HEADERS.into_iter().chain([(header::CONTENT_TYPE, kind)]);
        response.headers_mut().extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
        response
    }

    async fn find(&self, request: &Parts) -> Result<(&'static str, Bytes), (StatusCode, Problem)> {
        let unavailable = |problem| (StatusCode::SERVICE_UNAVAILABLE, problem);
        match (&request.method, request.uri.path().trim_start_matches('/')) {
            (&Method::OPTIONS, _) => Ok((JSON, Bytes::new())),
            (&Method::GET, "metrics/cluster") => {
                Ok((OPEN_METRICS, self.read().await.map_err(unavailable)?.metrics))
            }
            (&Method::GET, "overview") => {
                self.admit(request).map_err(|problem| (StatusCode::UNAUTHORIZED, problem))?;
                Ok((JSON, self.read().await.map_err(unavailable)?.overview))
            }
            (&Method::GET | &Method::HEAD, path) => file(path),
            _ => Err((
                StatusCode::METHOD_NOT_ALLOWED,
                Problem::new(Kind::Invalid, "read_only", "this port changes nothing"),
            )),
        }
    }

    fn admit(&self, request: &Parts) -> Result<(), Problem> {
        let refused =
            |why: &dyn std::fmt::Display| Problem::new(Kind::Failed, "bad_pass", why).next("paddock web");
        let header = request.headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
        let pass = header.and_then(|value| value.strip_prefix("Bearer ")).filter(|pass| !pass.is_empty());
        let pass = pass.ok_or_else(|| refused(&"this page needs a pass"))?;
        let admin = self.handle.usher().admit(pass, SystemTime::now()).map_err(|error| refused(&error))?;
        if self.handle.is_revoked(&admin) {
            Err(refused(&"the admin who made the pass was revoked"))
        } else {
            Ok(())
        }
    }

    /// In a task of its own, so that a caller who hangs up cannot make the work start over.
    async fn read(&self) -> Result<Reading, Problem> {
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
    async fn take(handle: Handle) -> Result<Self, Problem> {
        let survey = Cluster::new(handle.clone()).survey(Freshness { last_known: true }).await?;
        let epochs = handle.epochs().await?;
        Ok(at_leisure(move || {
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

fn file(path: &str) -> Result<(&'static str, Bytes), (StatusCode, Problem)> {
    let name = if path.is_empty() { "index.html" } else { path };
    let found = FILES.iter().find(|file| file.0 == name).map(|&(_, kind, bytes)| (kind, bytes.into()));
    found.ok_or_else(|| (StatusCode::NOT_FOUND, Problem::new(Kind::NotFound, "no_such_page", "no such page")))
}

fn to_json(value: &impl serde::Serialize) -> Bytes {
    serde_json::to_vec(value).expect("the API's types are all JSON").into()
}
