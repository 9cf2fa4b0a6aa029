//! The latest view of the cluster. The control thread publishes each new one here, and every other thread reads it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::time::SystemTime;

use paddock_credentials::{Identity, RevokedNode, RevokedNodes, Role};
use paddock_membership::{Caller, View};
use paddock_net::Directory;
use paddock_types::{Epoch, Generation, NodeId, Origin, Position, Whereabouts};
use tokio::sync::watch;

/// For how many of the latest epochs the time of their start is kept.
const MAX_TIMED_EPOCHS: usize = 1024;

#[derive(Default)]
pub struct Views {
    latest: watch::Sender<Option<Arc<View>>>,
    /// Earlier views that another thread may still have. Whoever drops one last frees all that has changed since, which
    /// takes tens of milliseconds after a large entry. That must not be a thread that guests wait for.
    retired: Mutex<Vec<Arc<View>>>,
    /// Counts beside the latest view, which there may not be yet, and which a revoked node may have sent.
    revoked_nodes: Arc<RevokedNodes>,
    /// The addresses at which the operator says that there are nodes.
    contacts: Vec<String>,
    /// The addresses that the cluster has left. A copy may have one since, so no contact counts there.
    former_addresses: Mutex<BTreeSet<String>>,
    subscribers: Mutex<Vec<Weak<Subscriber>>>,
    /// When this process, or another, saw each recent epoch begin. It is only shown to operators: events carry no time.
    epoch_starts: Mutex<BTreeMap<Epoch, SystemTime>>,
}

/// Tells an event loop of new views. A slow loop skips to the latest view, so views never pile up.
pub struct Subscription {
    views: Arc<Views>,
    subscriber: Arc<Subscriber>,
}

struct Subscriber {
    changed: AtomicBool,
    wake: Box<dyn Fn() + Send + Sync>,
}

impl Views {
    pub fn new(revoked_nodes: Arc<RevokedNodes>, contacts: Vec<String>) -> Self {
        Self { revoked_nodes, contacts, ..Self::default() }
    }

    /// Publishes the view, and wakes each subscriber that has seen the previous one.
    ///
    /// Every subscription has the view before any thread can read it. So a loop that is sent work which was
    /// found in a view knows that view.
    pub fn install(&self, view: Arc<View>) {
        let mut subscribers = self.subscribers.lock().expect("a panic stops the process");
        subscribers.retain(|subscriber| subscriber.strong_count() > 0);
        let mut idle = Vec::from_iter(subscribers.iter().filter_map(Weak::upgrade));
        let mut previous = None;
        self.latest.send_modify(|latest| {
            previous = latest.replace(view);
            idle.retain(|subscriber| !subscriber.changed.swap(true, Ordering::AcqRel));
        });
        for subscriber in idle {
            (subscriber.wake)();
        }
        self.retired.lock().expect("a panic stops the process").extend(previous);
    }

    /// Frees the earlier views that no other thread has any more. Call this in each turn of the thread that installs them.
    pub fn free_retired(&self) {
        self.retired.lock().expect("a panic stops the process").retain(|view| Arc::strong_count(view) > 1);
    }

    pub fn set_former_addresses(&self, addresses: BTreeSet<String>) {
        *self.former_addresses.lock().expect("a panic stops the process") = addresses;
    }

    pub fn is_former_address(&self, address: &str) -> bool {
        self.former_addresses.lock().expect("a panic stops the process").contains(address)
    }

    pub fn record_epoch_start(&self, epoch: Epoch) {
        self.learn_epoch_start(epoch, SystemTime::now());
    }

    /// The earlier time is the better, since a process that catches up sees epochs late.
    pub fn learn_epoch_start(&self, epoch: Epoch, time: SystemTime) {
        let mut epoch_starts = self.epoch_starts.lock().expect("a panic stops the process");
        epoch_starts.entry(epoch).and_modify(|known| *known = time.min(*known)).or_insert(time);
        if epoch_starts.len() > MAX_TIMED_EPOCHS {
            epoch_starts.pop_first();
        }
    }

    pub fn epoch_starts(&self) -> Vec<(Epoch, SystemTime)> {
        self.epoch_starts.lock().expect("a panic stops the process").clone().into_iter().collect()
    }

    pub fn time_of(&self, epoch: Epoch) -> Option<SystemTime> {
        self.epoch_starts.lock().expect("a panic stops the process").get(&epoch).copied()
    }

    /// `None` until a process without a log has heard from the cluster.
    pub fn latest(&self) -> Option<Arc<View>> {
        self.latest.borrow().clone()
    }

    /// Waits for a view at `position` or later.
    pub async fn reach(&self, position: Position) -> Arc<View> {
        self.until(|view| view.position() >= position).await
    }

    /// Waits for a view of which `holds` is true.
    pub async fn until(&self, holds: impl Fn(&View) -> bool) -> Arc<View> {
        let mut latest = self.latest.subscribe();
        let reached = latest.wait_for(|view| view.as_deref().is_some_and(&holds));
        reached.await.ok().and_then(|view| view.clone()).expect("the sender lives as long as `self`")
    }

    /// `wake` is called whenever [`Subscription::changed`] has something new, and once at the start.
    pub fn subscribe(self: &Arc<Self>, wake: impl Fn() + Send + Sync + 'static) -> Subscription {
        let subscriber = Arc::new(Subscriber { changed: AtomicBool::new(false), wake: Box::new(wake) });
        self.subscribers.lock().expect("a panic stops the process").push(Arc::downgrade(&subscriber));
        // The subscriber may have read the view just before subscribing, and missed a newer one in between.
        subscriber.changed.store(true, Ordering::Release);
        (subscriber.wake)();
        Subscription { views: Arc::clone(self), subscriber }
    }
}

impl Directory for Views {
    fn address(&self, node: NodeId) -> Option<SocketAddr> {
        self.latest()?.member(node)?.address.parse().ok()
    }

    fn is_replaced(&self, identity: &Identity) -> bool {
        let first_serial = || Some(self.latest()?.member_named(&identity.name)?.1.first_serial);
        identity.role == Role::Node && first_serial().is_some_and(|first| identity.serial.0 < first)
    }

    fn is_revoked(&self, identity: &Identity) -> bool {
        self.revoked_nodes.contains(identity)
            || self.latest().is_some_and(|view| view.check_caller(Some(&caller_of(identity))).is_err())
    }

    fn whereabouts(&self, identity: &Identity, origin: &Origin) -> Whereabouts {
        let (view, dialer) = (self.latest(), (NodeId::of(&identity.name), identity.serial.0));
        let is_former =
            matches!(origin, Origin::Listening { address, .. } if self.is_former_address(address));
        let contacts = if is_former { &[] } else { &self.contacts[..] };
        paddock_learner::whereabouts(view.as_deref().map(|view| &**view), contacts, dialer, origin)
    }

    fn position(&self) -> Option<Generation> {
        Some(self.latest()?.latest_generation())
    }

    fn voter_addresses(&self) -> Vec<SocketAddr> {
        let Some(view) = self.latest() else { return Vec::new() };
        view.voters().filter_map(|voter| view.member(voter)?.address.parse().ok()).collect()
    }

    fn revoked_nodes(&self) -> Option<Vec<RevokedNode>> {
        let view = self.latest()?;
        let node = |(subject, through)| match Role::of_subject(subject)? {
            (Role::Node, name) => {
                Some(RevokedNode { name: name.to_owned(), through, min_basis: view.min_basis(subject) })
            }
            _ => None,
        };
        Some(view.revoked().filter_map(node).collect())
    }
}

/// How the log names this credential.
pub fn caller_of(identity: &Identity) -> Caller {
    Caller {
        subject: identity.subject(),
        serial: identity.serial.0,
        basis: identity.basis.0,
        scope: identity.scope.clone(),
    }
}

impl Subscription {
    /// The latest view, if there may be a newer one than at the last call. If not, the call costs one atomic load.
    pub fn changed(&self) -> Option<Arc<View>> {
        let changed = &self.subscriber.changed;
        if changed.load(Ordering::Acquire) && changed.swap(false, Ordering::AcqRel) {
            self.views.latest()
        } else {
            None
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::OnceLock;

    use paddock_membership::{Settings, State};

    use super::*;

    #[test]
    fn an_earlier_view_is_freed_by_the_thread_that_installs_and_not_by_its_last_reader() {
        let (views, new_view) =
            (Views::default(), || Arc::new(View::new(State::genesis(Settings::default()))));
        views.install(new_view());
        let read = views.latest().unwrap();
        let earlier = Arc::downgrade(&read);
        views.install(new_view());
        views.free_retired();

        drop(read);
        assert_eq!(earlier.strong_count(), 1);
        views.free_retired();
        assert_eq!(earlier.strong_count(), 0);
    }

    #[test]
    fn once_one_subscriber_can_act_on_a_view_every_subscription_has_it() {
        let (views, second) = (Arc::new(Views::default()), Arc::new(OnceLock::<Subscription>::new()));
        let first = views.subscribe({
            let second = Arc::clone(&second);
            move || assert!(second.get().is_none_or(|second| second.changed().is_some()))
        });
        let subscription = views.subscribe(|| {});
        assert!(first.changed().is_none() && subscription.changed().is_none());
        second.get_or_init(|| subscription);
        views.install(Arc::new(View::new(State::genesis(Settings::default()))));
    }
}
