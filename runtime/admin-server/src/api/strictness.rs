//! Refuses the parts of a request that its handler would not look at. A mistyped `?disk=` would otherwise lift all
//! of a host's bars instead of one.

use std::sync::Arc;

use axum::body::{Body, to_bytes};
use axum::extract::{MatchedPath, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use paddock_admin_types::{Kind, Problem};
use utoipa::openapi::OpenApi;
use utoipa::openapi::path::{Operation, ParameterIn};

use super::ApiError;

/// What clients send when they have nothing to send.
const EMPTY_BODIES: [&[u8]; 3] = [b"", b"{}", b"null"];

/// Lets a request through only if the API's description has all its query parameters, and its body.
pub(super) async fn refuse_undescribed(
    State(description): State<Arc<OpenApi>>,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let Some(operation) = operation_of(&description, &request) else { return Ok(next.run(request).await) };
    let is_described = |name: &str| {
        let mut parameters = operation.parameters.iter().flatten();
        parameters.any(|parameter| parameter.parameter_in == ParameterIn::Query && parameter.name == name)
    };
    let pairs = request.uri().query().unwrap_or_default().split('&').filter(|pair| !pair.is_empty());
    if let Some(name) = pairs.filter_map(|pair| pair.split('=').next()).find(|name| !is_described(name)) {
        return Err(bad_request(format!("unknown parameter `{name}`")));
    }
    if operation.request_body.is_none() {
        let body = to_bytes(std::mem::replace(request.body_mut(), Body::empty()), 16).await;
        if !body.is_ok_and(|body| EMPTY_BODIES.contains(&body.trim_ascii())) {
            return Err(bad_request("this request takes no body".to_owned()));
        }
    }
    Ok(next.run(request).await)
}

fn operation_of<'a>(description: &'a OpenApi, request: &Request) -> Option<&'a Operation> {
    let path = description.paths.paths.get(request.extensions().get::<MatchedPath>()?.as_str())?;
    match *request.method() {
        Method::GET => path.get.as_ref(),
        Method::POST => path.post.as_ref(),
        Method::PUT => path.put.as_ref(),
        Method::PATCH => path.patch.as_ref(),
        Method::DELETE => path.delete.as_ref(),
        _ => None,
    }
}

fn bad_request(message: String) -> ApiError {
    Problem::new(Kind::Invalid, "bad_request", message).next("paddock generate openapi").into()
}
