//! A node's data path: its links, its replica and its store.
//!
//! It is one thread, so that no operation waits for another to wake. When that thread has no time left,
//! it gives half of its links to a second, and so on. Each does its own links' sockets and TLS, and they
//! take turns at the one replica. When the load falls, the links go back.

mod hub;
mod load;
mod thread;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use mio::Token;
use paddock_credentials::Credential;
use paddock_device::{Driver, Progress};
use paddock_net::Accepted;
use paddock_store::{Owner, Settings, Store};
use paddock_types::{NodeId, StoreId, Time};

use self::hub::Hub;
pub(crate) use self::hub::Input;
use self::thread::Crew;
use crate::ending::Spawner;
use crate::mailbox::Mailbox;
use crate::turns::{Thread, Turns};
use crate::{Clock, DaemonError, Handle, NodeConfig, store_path};

const DEVICE: Token = Token(1);
/// The thread that always runs. It alone dials, takes mail, and hears the device and the timers.
const FIRST: usize = 0;
/// The replica and the store take over a quarter of the time, so more threads would only wait for the hub.
const MOST_THREADS: usize = 4;

pub(crate) enum Mail {
    Link(Box<Accepted>),
    Input(Input),
}

/// The data path, as the other threads see it.
pub(crate) struct Data {
    threads: [OnceLock<Arc<Thread<Mail>>>; MOST_THREADS],
    device: Progress,
    lease_micros: AtomicU64,
}

/// A recovered store that waits for the process's first view.
pub(crate) struct OpenStore {
    driver: Driver,
    store: Store,
    turns: Turns<Mail>,
}

impl OpenStore {
    pub(crate) fn open(
        node: &NodeConfig,
        credential: &Credential,
        clock: Clock,
    ) -> Result<(Self, Arc<Data>), DaemonError> {
        let cluster = u64::from_le_bytes(*credential.authority().0.first_chunk().expect("it has 32 bytes"));
        let owner = Owner { cluster, node: NodeId::of(&credential.identity().name) };
        let settings = Settings::new(owner, StoreId(rand::random()), node.capacity_bytes);
        let (driver, store) = Driver::open(&store_path(node), settings)?;
        let turns = Turns::new(clock)?;
        driver.register(turns.registry(), DEVICE)?;
        driver.register_alarm(turns.registry(), DEVICE)?;
        let data = Data { threads: Default::default(), device: driver.progress(), lease_micros: 0.into() };
        data.threads[FIRST].get_or_init(|| turns.thread());
        Ok((Self { driver, store, turns }, Arc::new(data)))
    }

    pub(crate) fn serve(self, handle: Handle, data: Arc<Data>, spawner: Spawner) -> Result<(), DaemonError> {
        let hub = Mutex::new(Hub::new(handle.clone(), Arc::clone(&data), self.store, self.driver));
        Arc::new(Crew { handle, data, hub, spawner }).start(FIRST, self.turns)
    }
}

impl Data {
    pub(crate) fn mailbox(&self) -> &Mailbox<Mail> {
        &self.thread(FIRST).mailbox
    }

    pub(crate) fn lease(&self) -> Time {
        Time::from_micros(self.lease_micros.load(Ordering::SeqCst))
    }

    pub(crate) fn set_lease(&self, until: Time, clock: Clock) {
        // While the old lease holds no request waits for the new one, and an idle thread can sleep on.
        if Time::from_micros(self.lease_micros.swap(until.as_micros(), Ordering::SeqCst)) <= clock.now() {
            self.mailbox().wake();
        }
    }

    /// How long the device, or a thread, has completed nothing although there was work.
    pub(crate) fn stuck_for(&self, now: Time) -> Duration {
        self.device.stalled_for().max(self.longest_turn(now))
    }

    pub(crate) fn longest_turn(&self, now: Time) -> Duration {
        self.threads
            .iter()
            .filter_map(OnceLock::get)
            .map(|thread| thread.busy_for(now))
            .max()
            .unwrap_or_default()
    }

    fn thread(&self, index: usize) -> &Arc<Thread<Mail>> {
        self.threads[index].get().expect("a thread is started before it is given anything")
    }
}
