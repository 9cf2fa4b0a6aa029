//! The view that the control thread installed last, for every other thread to read.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::time::SystemTime;

use paddock_credentials::Identity;
use paddock_membership::View;
use paddock_net::Directory;
use paddock_types::{Epoch, NodeId, Position};
use tokio::sync::watch;

const TIMED_EPOCHS: usize = 64;

#[derive(Default)]
pub struct Views {
    latest: watch::Sender<Option<Arc<View>>>,
    subscribers: Mutex<Vec<Weak<Subscriber>>>,
    /// For people only. The events themselves carry no time.
    began: Mutex<BTreeMap<Epoch, SystemTime>>,
}

/// Tells an event loop of new views. A loop that is slow skips to the latest, so nothing piles up.
pub struct Subscription {
    views: Arc<Views>,
    subscriber: Arc<Subscriber>,
}

struct Subscriber {
    changed: AtomicBool,
    wake: Box<dyn Fn() + Send + Sync>,
}

impl Views {
    pub fn install(&self, view: Arc<View>) {
        self.latest.send_replace(Some(view));
        let mut subscribers = self.subscribers.lock().expect("a panic stops the process");
        subscribers.retain(|subscriber| subscriber.strong_count() > 0);
        for subscriber in subscribers.iter().filter_map(Weak::upgrade) {
            if !subscriber.changed.swap(true, Ordering::AcqRel) {
                (subscriber.wake)();
            }
        }
    }

    pub fn saw_begin(&self, epoch: Epoch) {
        let mut began = self.began.lock().expect("a panic stops the process");
        began.insert(epoch, SystemTime::now());
        if began.len() > TIMED_EPOCHS {
            began.pop_first();
        }
    }

    pub fn time_of(&self, epoch: Epoch) -> Option<SystemTime> {
        self.began.lock().expect("a panic stops the process").get(&epoch).copied()
    }

    /// `None` until a process without a log has heard from the cluster.
    pub fn latest(&self) -> Option<Arc<View>> {
        self.latest.borrow().clone()
    }

    pub async fn reach(&self, position: Position) -> Arc<View> {
        self.until(|view| view.position() >= position).await
    }

    pub async fn until(&self, holds: impl Fn(&View) -> bool) -> Arc<View> {
        let mut latest = self.latest.subscribe();
        let reached = latest.wait_for(|view| view.as_deref().is_some_and(&holds));
        reached.await.ok().and_then(|view| view.clone()).expect("the sender lives as long as `self`")
    }

    pub fn subscribe(self: &Arc<Self>, wake: impl Fn() + Send + Sync + 'static) -> Subscription {
        let subscriber = Arc::new(Subscriber { changed: AtomicBool::new(false), wake: Box::new(wake) });
        self.subscribers.lock().expect("a panic stops the process").push(Arc::downgrade(&subscriber));
        // The subscriber may have looked at the view a moment ago, and missed one since.
        subscriber.changed.store(true, Ordering::Release);
        (subscriber.wake)();
        Subscription { views: Arc::clone(self), subscriber }
    }
}

impl Directory for Views {
    fn address(&self, node: NodeId) -> Option<SocketAddr> {
        self.latest()?.member(node)?.address.parse().ok()
    }

    fn is_revoked(&self, identity: &Identity) -> bool {
        self.latest().is_some_and(|view| view.is_revoked(&identity.subject(), identity.serial.0))
    }
}

impl Subscription {
    /// The latest view, if there may be a newer one than at the last call. Otherwise it costs one load.
    pub fn changed(&self) -> Option<Arc<View>> {
        let changed = &self.subscriber.changed;
        (changed.load(Ordering::Acquire) && changed.swap(false, Ordering::AcqRel))
            .then(|| self.views.latest())?
    }
}
