//! Bounds what one admin's requests take of a node: their number, their bodies, the time for which those may be
//! unfinished, and the answers that the admin has yet to read. Each admin has an allowance of its own, so a tenant that uses its up delays only itself.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use axum::body::{Body, HttpBody, to_bytes};
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use paddock_admin_types::{Kind, Problem};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::ApiError;
use super::cluster::too_large;

const MAX_CONNECTIONS: usize = 1024;
/// For a request's line and headers.
pub(super) const MAX_HEAD_BYTES: usize = 64 << 10;
const MAX_BODY_BYTES: u32 = 2 << 20;
/// For all the bodies of one admin. Further ones wait unread.
const MAX_OPEN_BYTES: usize = 32 << 20;
/// For all the large answers to one admin that are still being sent.
const MAX_UNREAD_BYTES: u32 = 64 << 20;
/// An answer of up to this size needs no allowance.
const SMALL_ANSWER_BYTES: u64 = 64 << 10;
/// A list that is written while it is sent counts as this much for each item, and at most as [`LIST_BYTES`].
const BYTES_PER_ITEM: u64 = 8 << 10;
const LIST_BYTES: u32 = MAX_UNREAD_BYTES / 8;
/// Our own client has given up by then.
const BODY_TIMEOUT: Duration = Duration::from_secs(30);

/// The allowances of the admins that have a connection, by their names.
#[derive(Default)]
pub(super) struct Allowances(BTreeMap<String, Weak<Allowance>>);

pub(super) struct Allowance {
    connections: Arc<Semaphore>,
    bytes: Semaphore,
    unread: Arc<Semaphore>,
}

/// How many items an answer is going to have.
#[derive(Clone, Copy)]
pub(super) struct ListLength(pub(super) usize);

/// One of an admin's connections. It counts until it is dropped.
pub(super) struct Place {
    allowance: Arc<Allowance>,
    _connection: OwnedSemaphorePermit,
    answer: OnceLock<OwnedSemaphorePermit>,
}

impl Allowances {
    /// `None` if the admin has too many connections.
    pub(super) fn admit(&mut self, admin: &str) -> Option<Arc<Place>> {
        let allowance = self.0.get(admin).and_then(Weak::upgrade).unwrap_or_else(|| {
            let allowance = Arc::new(Allowance {
                connections: Semaphore::new(MAX_CONNECTIONS).into(),
                bytes: Semaphore::new(MAX_OPEN_BYTES),
                unread: Semaphore::new(MAX_UNREAD_BYTES as usize).into(),
            });
            self.0.retain(|_, it| it.strong_count() > 0);
            self.0.insert(admin.to_owned(), Arc::downgrade(&allowance));
            allowance
        });
        let _connection = Arc::clone(&allowance.connections).try_acquire_owned().ok()?;
        Some(Arc::new(Place { allowance, _connection, answer: OnceLock::new() }))
    }
}

impl Place {
    /// A list waits for room, since it takes no memory until it is sent. An answer that is written already cannot wait.
    async fn make_room_for(&self, size: Option<u64>, list: Option<ListLength>) -> Result<(), Problem> {
        let unread = Arc::clone(&self.allowance.unread);
        let at_most = |most: u32, bytes: u64| bytes.try_into().unwrap_or(most).min(most);
        let room = match size {
            Some(..=SMALL_ANSWER_BYTES) => return Ok(()),
            Some(bytes) => unread.try_acquire_many_owned(at_most(MAX_UNREAD_BYTES, bytes)).ok(),
            None => {
                let bytes = list.map_or(u64::MAX, |ListLength(items)| items as u64 * BYTES_PER_ITEM);
                let room = unread.acquire_many_owned(at_most(LIST_BYTES, bytes));
                timeout(BODY_TIMEOUT, room).await.ok().and_then(Result::ok)
            }
        };
        _ = self.answer.set(room.ok_or_else(unread_answers)?);
        Ok(())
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
        let mut taken = place.allowance.bytes.acquire_many(announced).await.expect("it is never closed");
        let body = to_bytes(body, announced as usize).await.map_err(|_| refusal())?;
        Ok::<_, Problem>((taken.split(body.len()), body))
    };
    let (_taken, body) = timeout(BODY_TIMEOUT, read).await.map_err(|_| unfinished())??;
    let answer = next.run(Request::from_parts(head, Body::from(body))).await;
    let (size, list) = (answer.size_hint().upper(), answer.extensions().get().copied());
    place.make_room_for(size, list).await?;
    Ok(answer)
}

fn unread_answers() -> Problem {
    Problem::new(Kind::Unreachable, "unread_answers", "the node has no room for the answer")
        .because("this credential has yet to read its other answers")
        .next("read those or close their connections, and send the request again")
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

    #[tokio::test(start_paused = true)]
    async fn an_admin_gets_no_more_large_answers_until_it_has_read_the_others() {
        let answers: [fn() -> Body; 2] = [endless, || vec![0; LIST_BYTES as usize].into()];
        for answer in answers {
            let (mut allowances, mut connections) = (Allowances::default(), Vec::new());
            let mut ask = async |admin| {
                let guarded = middleware::from_fn_with_state(allowances.admit(admin).unwrap(), guard);
                let mut router: Router =
                    Router::new().route("/", post(move || async move { answer() })).layer(guarded);
                (router.call(Request::post("/").body(Body::empty()).unwrap()).await.unwrap().status(), router)
            };
            for _ in 0..8 {
                connections.push(ask("shop").await);
            }

            assert_eq!(ask("shop").await.0, StatusCode::SERVICE_UNAVAILABLE);
            assert_eq!(ask("blog").await.0, StatusCode::OK);
            assert_eq!(connections.pop().unwrap().0, StatusCode::OK);
            assert_eq!(ask("shop").await.0, StatusCode::OK);
        }
    }

    #[tokio::test]
    async fn a_body_beyond_the_limit_is_refused() {
        let mut allowances = Allowances::default();
        for (bytes, status) in [(2 << 20, StatusCode::OK), ((2 << 20) + 1, StatusCode::BAD_REQUEST)] {
            assert_eq!(send(&mut allowances, "shop", vec![b' '; bytes].into()).await.unwrap(), status);
        }
    }
}
