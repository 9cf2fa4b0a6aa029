//! Finds out whether this gateway has heard of all that the cluster had decided by some moment.
//!
//! A client may call the instant that its disk was created, before the news has come this far. An event
//! ordered after the client arrived comes back behind everything that the client can know of.

use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use paddock_membership::{Event, ProposalId};

use crate::Handle;

/// At most one event is under way, however many clients wait, so they cannot flood the log.
pub(super) struct Barrier {
    handle: Handle,
    /// Says when it was proposed, once it has come back.
    under_way: Option<Pin<Box<dyn Future<Output = Option<Instant>> + Send>>>,
    heard_until: Option<Instant>,
}

impl Barrier {
    pub(super) fn new(handle: Handle) -> Self {
        Self { handle, under_way: None, heard_until: None }
    }

    /// Whether views taken from now on show everything decided before `moment`. If not, ask again soon.
    pub(super) fn has_passed(&mut self, moment: Instant) -> bool {
        if self.heard_until >= Some(moment) {
            return true;
        }
        let under_way = self.under_way.get_or_insert_with(|| {
            let (handle, proposed) = (self.handle.clone(), Instant::now());
            Box::pin(async move {
                handle.order(ProposalId(rand::random()), Event::Barrier).await.ok().map(|_| proposed)
            })
        });
        if let Poll::Ready(proposed) = under_way.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            (self.under_way, self.heard_until) = (None, self.heard_until.max(proposed));
        }
        self.heard_until >= Some(moment)
    }
}
