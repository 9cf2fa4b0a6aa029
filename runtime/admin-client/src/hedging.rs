//! Decides when a request goes to one more node.
//!
//! A node may be dead, frozen or cut off, and only a dead one refuses the connection. So when one node is late, the
//! next is asked as well, and the first answer wins. That is safe because all the copies of a request carry the same
//! idempotency key.

use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use paddock_admin_types::Problem;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

/// How long a node has to begin its answer before the next is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(150);
/// How long it then has to end it. A long list costs the cluster much, so no second node should work it out.
const ANSWER_DELAY: Duration = Duration::from_secs(5);
/// The delay before the next round, once every node has failed.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Why one node could not answer for the cluster, so that another has to be asked.
pub(crate) enum NodeFailure {
    NoResponse(String),
    /// The node responded, but lacks what the request needs, which is usually a quorum.
    CannotServe(Problem),
}

/// Tries `count` nodes in turn, until one answers or the time is up. An attempt notifies `begun` once its node has begun
/// to answer.
pub(crate) async fn in_turn<T, F: Future<Output = Result<T, NodeFailure>>>(
    count: usize,
    deadline: Instant,
    begun: &Notify,
    attempt: impl Fn(usize) -> F,
) -> Result<T, Option<NodeFailure>> {
    let mut turns = (0..count).cycle();
    let mut is_being_asked = vec![false; count];
    let mut attempts = FuturesUnordered::new();
    let (mut next_at, mut failures, mut best_failure) = (Instant::now(), 0, None);
    loop {
        tokio::select! {
            biased;
            () = begun.notified() => next_at = Instant::now() + ANSWER_DELAY,
            Some((index, outcome)) = attempts.next() => match outcome {
                Ok(answer) => return Ok(answer),
                Err(failure) => {
                    // It may have begun and failed in one step.
                    _ = begun.notified().now_or_never();
                    is_being_asked[index] = false;
                    failures += 1;
                    next_at = Instant::now() + if failures % count == 0 { RETRY_DELAY } else { Duration::ZERO };
                    // A node's own explanation is more useful to report than a connection error.
                    if matches!(failure, NodeFailure::CannotServe(_)) || !matches!(best_failure, Some(NodeFailure::CannotServe(_))) {
                        best_failure = Some(failure);
                    }
                }
            },
            () = sleep_until(deadline) => return Err(best_failure),
            () = sleep_until(next_at) => {
                if let Some(index) = turns.by_ref().take(count).find(|&index| !is_being_asked[index]) {
                    is_being_asked[index] = true;
                    attempts.push(attempt(index).map(move |outcome| (index, outcome)));
                }
                next_at = Instant::now() + HEDGE_DELAY;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::time::sleep;

    use super::*;

    const NEVER: u64 = 1_000_000;

    /// Each node begins after so many milliseconds, and so many later it answers or fails. Returns the node that has
    /// answered, how many were asked, and the milliseconds.
    async fn ask(nodes: &[(u64, u64, bool)]) -> (Option<usize>, usize, u128) {
        let (began, begun, asked) = (Instant::now(), Notify::new(), Cell::new(0));
        let attempt = async |index: usize| {
            let (silence, work, answers) = nodes[index];
            asked.set(asked.get() + 1);
            sleep(Duration::from_millis(silence)).await;
            begun.notify_one();
            if work > 0 {
                sleep(Duration::from_millis(work)).await;
            }
            answers.then_some(index).ok_or(NodeFailure::NoResponse(String::new()))
        };
        let answer = in_turn(nodes.len(), began + Duration::from_secs(20), &begun, attempt).await;
        (answer.ok(), asked.get(), began.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_silent_node_or_one_that_stops_in_its_answer_gets_a_rival() {
        let sound = (10, 2000, true);
        assert_eq!(ask(&[sound; 20]).await, (Some(0), 1, 2010));
        assert_eq!(ask(&[(NEVER, 0, true), sound, sound]).await, (Some(1), 2, 2160));
        assert_eq!(ask(&[(10, NEVER, true), sound, sound]).await, (Some(1), 2, 7020));
        assert_eq!(ask(&[(10, 100, false), sound, sound]).await, (Some(1), 2, 2120));
        assert_eq!(ask(&[(10, 0, false), sound, sound]).await, (Some(1), 2, 2020));
    }
}
