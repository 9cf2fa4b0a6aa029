//! Keeps a limited credential to its routes. A route that is not listed here needs a credential without limits.
//!
//! On its own routes, a project's credential gets a [view](paddock_membership::View::within) with only its disks, and
//! the state checks each of its commands.

use axum::extract::{Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use paddock_membership::Refusal;
use percent_encoding::percent_decode_str;

use super::ApiError;
use super::cluster::{Cluster, IdempotencyKey};

/// With all that lies beneath them.
const PROJECTS_ROUTES: &[&str] = &[
    "attachments",
    "disk-batches",
    "disk-metrics",
    "disks",
    "pools",
    "position",
    "projects",
    "self/credentials",
    "settings",
    "snapshot-batches",
    "snapshots",
    "status",
    "top",
    "trash",
    "trusted-gateways",
];

pub(super) async fn guard(
    State(cluster): State<Cluster>,
    key: IdempotencyKey,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let (method, uri, scope) = (request.method(), request.uri(), cluster.scope());
    cluster
        .request
        .get_or_init(|| format!("{method} {}", percent_decode_str(&uri.to_string()).decode_utf8_lossy()));
    let is_beneath = |route: &&str| {
        let rest = uri.path().strip_prefix("/v1/").and_then(|path| path.strip_prefix(route));
        rest.is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
    };
    let only_reads = method == Method::GET;
    if (only_reads || !scope.read_only) && (scope.project.is_none() || PROJECTS_ROUTES.iter().any(is_beneath))
    {
        return Ok(next.run(request).await);
    }
    let forbidden = || ApiError::from(Refusal::Forbidden { limit: scope.clone() });
    if !only_reads {
        // This enters the attempt in the audit log.
        cluster.command(key, |_| Err(forbidden())).await?;
    }
    Err(forbidden())
}
