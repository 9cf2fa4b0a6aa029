//! The page's files, and the HTTP responses that a node and a relay have in common.

use bytes::Bytes;
use http::header::{self, HeaderName, HeaderValue};
use http::request::Parts;
use http::{Method, Response, StatusCode};
use paddock_admin_types::{Kind, Problem};

const HTML: &str = "text/html; charset=utf-8";
const CSS: &str = "text/css; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";
pub const JSON: &str = "application/json";

macro_rules! files {
    ($($name:literal: $kind:expr,)*) => {
        &[$(($name, $kind, include_bytes!(concat!("../page/", $name)))),*]
    };
}

const FILES: &[(&str, &str, &[u8])] = files! {
    "index.html": HTML,
    "icon.svg": "image/svg+xml",
    "page.css": CSS,
    "page.js": SCRIPT,
    "charts.js": SCRIPT,
    "disk.js": SCRIPT,
    "history.js": SCRIPT,
    "poll.js": SCRIPT,
    "map.js": SCRIPT,
    "panels.js": SCRIPT,
    "tables.js": SCRIPT,
    "format.js": SCRIPT,
    "uplot/uPlot.min.css": CSS,
    "uplot/uPlot.iife.min.js": SCRIPT,
    "uplot/LICENSE": "text/plain",
};

/// When the node that served the page reboots, the page turns to another node, so cross-origin requests are
/// allowed. That gives other sites nothing: the token is not a cookie, so a browser never adds it by itself.
const HEADERS: [(HeaderName, &str); 6] = [
    (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
    (header::ACCESS_CONTROL_ALLOW_HEADERS, "authorization"),
    (header::ACCESS_CONTROL_MAX_AGE, "600"),
    (header::CACHE_CONTROL, "no-store"),
    (header::CONTENT_SECURITY_POLICY, "default-src 'self'; connect-src 'self' http:"),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
];

/// A content type and a body, or a refusal.
pub type Content = Result<(&'static str, Bytes), (StatusCode, Problem)>;

pub fn respond(content: Content) -> Response<Bytes> {
    let (status, (kind, body)) = match content {
        Ok(content) => (StatusCode::OK, content),
        Err((status, problem)) => (status, (JSON, to_json(&problem))),
    };
    let mut response = Response::new(body);
    *response.status_mut() = status;
    let headers = HEADERS.into_iter().chain([(header::CONTENT_TYPE, kind)]);
    response.headers_mut().extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}

/// Answers the requests that need neither a token nor the cluster: the files, and CORS preflights.
pub fn public(request: &Parts) -> Content {
    match request.method {
        Method::OPTIONS => Ok((JSON, Bytes::new())),
        Method::GET | Method::HEAD => file(request.uri.path().trim_start_matches('/')),
        _ => Err((
            StatusCode::METHOD_NOT_ALLOWED,
            Problem::new(Kind::Invalid, "read_only", "this port changes nothing"),
        )),
    }
}

fn file(path: &str) -> Content {
    let name = if path.is_empty() { "index.html" } else { path };
    let found = FILES.iter().find(|file| file.0 == name).map(|&(_, kind, bytes)| (kind, bytes.into()));
    found.ok_or_else(|| (StatusCode::NOT_FOUND, Problem::new(Kind::NotFound, "no_such_page", "no such page")))
}

pub fn web_token_of(request: &Parts) -> Result<&str, (StatusCode, Problem)> {
    let header = request.headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    let token = header.and_then(|value| value.strip_prefix("Bearer ")).filter(|token| !token.is_empty());
    token.ok_or_else(|| bad_web_token("this page needs a web token"))
}

pub fn bad_web_token(why: impl std::fmt::Display) -> (StatusCode, Problem) {
    (StatusCode::UNAUTHORIZED, Problem::new(Kind::Failed, "bad_web_token", why).next("paddock web"))
}

pub fn unavailable(problem: Problem) -> (StatusCode, Problem) {
    (StatusCode::SERVICE_UNAVAILABLE, problem)
}

pub fn to_json(value: &impl serde::Serialize) -> Bytes {
    serde_json::to_vec(value).expect("the API's types are all JSON").into()
}
