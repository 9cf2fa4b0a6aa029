//! A node's data path: its links, its replica and its store.
//!
//! It is one thread, so that no operation waits for another to wake. When that thread has no time left,
//! it gives half of its links to a second, and so on. Each does its own links' sockets and TLS, and they
//! take turns at the one replica. When the load falls, the links go back.

mod hub;
mod load;
mod thread;

use std::sync::{Arc, Mutex};

use mio::Token;
use paddock_credentials::Credential;
use paddock_device::Driver;
use paddock_event_loop::Turns;
use paddock_store::{Settings, Store};
use paddock_store_api::Identity;
use paddock_types::{NodeId, StoreId};

use self::hub::Hub;
use self::thread::Common;
use crate::ending::Spawner;
use crate::shared::{DataMail, DataPath, FIRST};
use crate::{Clock, DaemonError, Handle, NodeConfig, store_path};

const DEVICE: Token = Token(1);

/// A recovered store that waits for the process's first view.
pub(crate) struct OpenStore {
    driver: Driver,
    store: Store,
    turns: Turns<DataMail>,
}

impl OpenStore {
    pub(crate) fn open(
        node: &NodeConfig,
        credential: &Credential,
        clock: Clock,
    ) -> Result<(Self, Arc<DataPath>), DaemonError> {
        let cluster = u64::from_le_bytes(*credential.authority().0.first_chunk().expect("it has 32 bytes"));
        let owner = Identity { cluster, node: NodeId::of(&credential.identity().name) };
        let settings = Settings::new(owner, StoreId(rand::random()), node.capacity_bytes);
        let (driver, store) = Driver::open(&store_path(node), settings)?;
        let turns = Turns::new(clock)?;
        driver.register(turns.registry(), DEVICE)?;
        driver.register_alarm(turns.registry(), DEVICE)?;
        let data = DataPath::new(turns.thread(), driver.progress());
        Ok((Self { driver, store, turns }, Arc::new(data)))
    }

    pub(crate) fn serve(
        self,
        handle: Handle,
        data: Arc<DataPath>,
        spawner: Spawner,
    ) -> Result<(), DaemonError> {
        let hub = Mutex::new(Hub::new(handle.clone(), Arc::clone(&data), self.store, self.driver));
        Arc::new(Common { handle, data, hub, spawner }).start(FIRST, self.turns)
    }
}
