//! Decides when a request goes to one more node.
//!
//! A node may be dead, frozen or cut off, and only a dead one refuses the connection. So when one node is late, the
//! next is asked as well, and the first answer wins. That is safe because all the copies of a request carry the same
//! idempotency key.
//!
//! A node that has taken the request may also be late because the work is long. Each copy then adds to the load that makes
//! it long, so copies are ever further apart.

use std::sync::atomic::{AtomicU32, Ordering};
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

/// So many nodes may have taken a request before the delay begins to double. They may be cut off from the voters.
const PROMPT_COPIES: u32 = 2;

/// What the attempts of one request say about their nodes.
#[derive(Default)]
pub(crate) struct Progress {
    /// The request waits for the cluster, so a node that has taken it is not expected to answer soon.
    is_long: bool,
    taken: AtomicU32,
    /// An attempt notifies this once its node has begun to answer.
    pub(crate) begun: Notify,
}

/// Lasts for as long as a node has the request.
pub(crate) struct Taken<'a>(&'a Progress);

impl Progress {
    pub(crate) fn new(is_long: bool) -> Self {
        Self { is_long, ..Self::default() }
    }

    pub(crate) fn taken(&self) -> Taken<'_> {
        self.taken.fetch_add(1, Ordering::Relaxed);
        Taken(self)
    }

    /// How long after the last node the next is asked, unless one fails.
    fn delay(&self) -> Duration {
        match self.taken.load(Ordering::Relaxed) {
            1.. if self.is_long => ANSWER_DELAY,
            taken => {
                ANSWER_DELAY.min(HEDGE_DELAY * 2_u32.saturating_pow(taken.saturating_sub(PROMPT_COPIES)))
            }
        }
    }
}

impl Drop for Taken<'_> {
    fn drop(&mut self) {
        self.0.taken.fetch_sub(1, Ordering::Relaxed);
    }
}

/// Why one node could not answer for the cluster, so that another has to be asked.
pub(crate) enum NodeFailure {
    NoResponse(String),
    /// The node responded, but lacks what the request needs, which is usually a quorum.
    CannotServe(Problem),
}

/// Tries `count` nodes in turn, until one answers or the time is up.
pub(crate) async fn in_turn<T, F: Future<Output = Result<T, NodeFailure>>>(
    count: usize,
    deadline: Instant,
    progress: &Progress,
    attempt: impl Fn(usize) -> F,
) -> Result<T, Option<NodeFailure>> {
    let mut turns = (0..count).cycle();
    let mut is_being_asked = vec![false; count];
    let mut attempts = FuturesUnordered::new();
    let (mut next_at, mut failures, mut best_failure) = (Instant::now(), 0, None);
    // `None` once a node has failed since.
    let (mut last_asked, begun) = (None, &progress.begun);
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
                    (failures, last_asked) = (failures + 1, None);
                    next_at = Instant::now() + if failures % count == 0 { RETRY_DELAY } else { Duration::ZERO };
                    // A node's own explanation is more useful to report than a connection error.
                    if matches!(failure, NodeFailure::CannotServe(_)) || !matches!(best_failure, Some(NodeFailure::CannotServe(_))) {
                        best_failure = Some(failure);
                    }
                }
            },
            () = sleep_until(deadline) => return Err(best_failure),
            () = sleep_until(next_at) => {
                if let Some(due) = last_asked.map(|at| at + progress.delay()).filter(|&due| Instant::now() < due) {
                    next_at = due;
                    continue;
                }
                last_asked = Some(Instant::now());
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
        let (began, progress, asked) = (Instant::now(), Progress::default(), Cell::new(0));
        let attempt = async |index: usize| {
            let (silence, work, answers) = nodes[index];
            asked.set(asked.get() + 1);
            sleep(Duration::from_millis(silence)).await;
            progress.begun.notify_one();
            if work > 0 {
                sleep(Duration::from_millis(work)).await;
            }
            answers.then_some(index).ok_or(NodeFailure::NoResponse(String::new()))
        };
        let answer = in_turn(nodes.len(), began + Duration::from_secs(20), &progress, attempt).await;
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

    /// How many of a hundred nodes get a request that each of them takes at once, and answers after ten seconds.
    async fn copies_of_slow_work(progress: Progress) -> usize {
        let asked = Cell::new(0);
        let attempt = async |_| {
            asked.set(asked.get() + 1);
            let _taken = progress.taken();
            sleep(Duration::from_millis(9990)).await;
            Ok(())
        };
        assert!(in_turn(100, Instant::now() + Duration::from_secs(20), &progress, attempt).await.is_ok());
        asked.get()
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_takes_long_is_not_sent_to_ever_more_nodes() {
        assert_eq!(copies_of_slow_work(Progress::new(false)).await, 8);
        assert_eq!(copies_of_slow_work(Progress::new(true)).await, 2);
    }
}
