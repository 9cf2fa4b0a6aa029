//! Bounds what one admin's requests take of a node: their number, their bodies, and the time for which those may be
//! unfinished. Each admin has an allowance of its own, so a tenant that uses its up delays only itself.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::body::{Body, HttpBody, to_bytes};
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use paddock_admin_types::{Kind, Problem};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::ApiError;
use super::cluster::too_large;

const MAX_CONNECTIONS: usize = 1024;
/// For a request's line and headers.
pub(super) const MAX_HEAD_BYTES: usize = 64 << 10;
const MAX_BODY_BYTES: u32 = 2 << 20;
/// For all the bodies of one admin. Further ones wait unread.
const MAX_OPEN_BYTES: usize = 32 << 20;
/// Our own client has given up by then.
const BODY_TIMEOUT: Duration = Duration::from_secs(30);

/// The allowances of the admins that have a connection, by their names.
#[derive(Default)]
pub(super) struct Allowances(BTreeMap<String, Weak<Allowance>>);

pub(super) struct Allowance {
    connections: Semaphore,
    bytes: Semaphore,
}

/// One of an admin's connections. It counts until it is dropped.
pub(super) struct Place(Arc<Allowance>);

impl Allowances {
    /// `None` if the admin has too many connections.
    pub(super) fn admit(&mut self, admin: &str) -> Option<Arc<Place>> {
        let allowance = self.0.get(admin).and_then(Weak::upgrade).unwrap_or_else(|| {
            let (connections, bytes) = (Semaphore::new(MAX_CONNECTIONS), Semaphore::new(MAX_OPEN_BYTES));
            let allowance = Arc::new(Allowance { connections, bytes });
            self.0.retain(|_, it| it.strong_count() > 0);
            self.0.insert(admin.to_owned(), Arc::downgrade(&allowance));
            allowance
        });
        allowance.connections.try_acquire().ok()?.forget();
        Some(Arc::new(Place(allowance)))
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.0.connections.add_permits(1);
    }
}

/// Reads the body, which counts against the allowance until the request has been answered.
pub(super) async fn guard(
    State(place): State<Arc<Place>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let (head, body) = request.into_parts();
    let announced = body.size_hint().upper().map_or(Ok(MAX_BODY_BYTES), u32::try_from);
    let refusal = || too_large(format!("its body has over {MAX_BODY_BYTES} bytes, or was cut short"));
    let announced = announced.unwrap_or(u32::MAX).min(MAX_BODY_BYTES);
    let read = async {
        let mut taken = place.0.bytes.acquire_many(announced).await.expect("it is never closed");
        let body = to_bytes(body, announced as usize).await.map_err(|_| refusal())?;
        Ok::<_, Problem>((taken.split(body.len()), body))
    };
    let (_taken, body) = timeout(BODY_TIMEOUT, read).await.map_err(|_| unfinished())??;
    Ok(next.run(Request::from_parts(head, Body::from(body))).await)
}

fn unfinished() -> Problem {
    Problem::new(
        Kind::Unreachable,
        "unfinished_request",
        "the request did not arrive whole, and was not carried out",
    )
    .because(format!(
        "its body took over {} s, or waited that long behind this credential's other requests",
        BODY_TIMEOUT.as_secs()
    ))
    .next("send it again")
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use axum::http::StatusCode;
    use axum::routing::post;
    use axum::{Router, middleware};
    use bytes::Bytes;
    use futures_util::stream;
    use tokio::task::{JoinHandle, yield_now};
    use tokio::time::Instant;
    use tower::Service;

    use super::*;

    fn send(allowances: &mut Allowances, admin: &str, body: Body) -> JoinHandle<StatusCode> {
        let guarded = middleware::from_fn_with_state(allowances.admit(admin).unwrap(), guard);
        let mut router = Router::new().route("/", post(|_: Bytes| async {})).layer(guarded);
        tokio::spawn(
            async move { router.call(Request::post("/").body(body).unwrap()).await.unwrap().status() },
        )
    }

    fn endless() -> Body {
        Body::from_stream(stream::pending::<Result<Bytes, Infallible>>())
    }

    #[test]
    fn an_admin_with_too_many_connections_keeps_out_only_its_own() {
        let mut allowances = Allowances::default();
        let mut open = Vec::from_iter((0..MAX_CONNECTIONS).map(|_| allowances.admit("shop").unwrap()));
        assert!(allowances.admit("shop").is_none() && allowances.admit("blog").is_some());
        open.pop();
        assert!(allowances.admit("shop").is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn unfinished_bodies_hold_up_only_their_own_admin_and_only_for_a_time() {
        let (mut allowances, began) = (Allowances::default(), Instant::now());
        let stuck = Vec::from_iter((0..100).map(|_| send(&mut allowances, "shop", endless())));
        while allowances.0["shop"].upgrade().unwrap().bytes.available_permits() > 0 {
            yield_now().await;
        }

        assert_eq!(send(&mut allowances, "blog", "{}".into()).await.unwrap(), StatusCode::OK);
        assert_eq!(began.elapsed(), Duration::ZERO);
        for request in stuck {
            assert_eq!(request.await.unwrap(), StatusCode::SERVICE_UNAVAILABLE);
        }
        assert_eq!(began.elapsed(), BODY_TIMEOUT);
        assert_eq!(send(&mut allowances, "shop", "{}".into()).await.unwrap(), StatusCode::OK);
    }

    #[tokio::test]
    async fn a_body_beyond_the_limit_is_refused() {
        let mut allowances = Allowances::default();
        for (bytes, status) in [(2 << 20, StatusCode::OK), ((2 << 20) + 1, StatusCode::BAD_REQUEST)] {
            assert_eq!(send(&mut allowances, "shop", vec![b' '; bytes].into()).await.unwrap(), status);
        }
    }
}
