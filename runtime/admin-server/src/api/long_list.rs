//! Sends a JSON array while several threads are still writing its later parts.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures_util::{FutureExt, StreamExt, stream};
use serde::Serialize;

use super::allowances::ListLength;
use super::cluster::run_blocking;

const ITEMS_PER_PART: usize = 2000;
const PARTS_AT_ONCE: usize = 4;

/// The response's head goes out before `describer` is awaited, which keeps the client from asking a second node.
pub(super) fn respond<I: Send + Sync + 'static, T: Serialize, D: Fn(&I) -> T + Send + Sync + 'static>(
    items: Vec<I>,
    describer: impl Future<Output = D> + Send + 'static,
) -> Response {
    let length = Extension(ListLength(items.len()));
    let parts = describer.map(|describe| {
        let (starts, shared) = ((0..items.len()).step_by(ITEMS_PER_PART), Arc::new((items, describe)));
        let parts = stream::iter(starts).map(move |start| {
            let shared = Arc::clone(&shared);
            run_blocking(move || {
                let ((items, describe), mut part) = (&*shared, Vec::new());
                for (index, item) in items.iter().enumerate().skip(start).take(ITEMS_PER_PART) {
                    part.extend((index > 0).then_some(b','));
                    serde_json::to_writer(&mut part, &describe(item)).expect("it is plain data");
                }
                part
            })
        });
        parts.buffered(PARTS_AT_ONCE)
    });
    let array =
        stream::iter([b"[".to_vec()]).chain(parts.flatten_stream()).chain(stream::iter([b"]".to_vec()]));
    (length, [(CONTENT_TYPE, "application/json")], Body::from_stream(array.map(Ok::<_, Infallible>)))
        .into_response()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_list_of_any_length_is_one_array_in_order() {
        for length in [0, 1, ITEMS_PER_PART, ITEMS_PER_PART * (PARTS_AT_ONCE + 1) + 1] {
            let body = respond(Vec::from_iter(0..length), async { |it: &usize| it * 2 }).into_body();
            let bytes = axum::body::to_bytes(body, usize::MAX).await.unwrap();
            assert_eq!(
                serde_json::from_slice::<Vec<usize>>(&bytes).unwrap(),
                Vec::from_iter((0..length).map(|it| it * 2))
            );
        }
    }
}
