//! The steps by which a gateway's process passes its connections to its successor.

use paddock_gateway::{Gateway, Standing};

use super::{Block, Cluster, Guest, HostId};
use crate::host::{Input, ToGateway};

/// A connection on its way to the next process.
#[derive(Clone, Debug)]
pub struct SavedGuest(Guest, Standing);

impl Cluster {
    /// The guest must have no request in flight.
    #[track_caller]
    pub fn save(&self, guest: Guest) -> SavedGuest {
        let standing = self.workers(guest.gateway).iter().find_map(|it| it.standing(guest.client));
        SavedGuest(guest, standing.expect("the connection is served"))
    }

    /// Has the process begin to detach its disks.
    pub fn let_go(&mut self, gateway: HostId) {
        self.world.enqueue(gateway, Input::Gateway(ToGateway::LetGo));
    }

    pub fn has_let_go(&self, gateway: HostId) -> bool {
        self.workers(gateway).iter().all(Gateway::has_let_go)
    }

    /// Starts the successor, with these connections to one disk. Each needs [`Self::finish_open`].
    #[track_caller]
    pub fn inherit<const N: usize>(&mut self, block: Block, saved: [SavedGuest; N]) -> [Guest; N] {
        let (gateway, name) = (saved[0].0.gateway, self.disk(block).name.clone());
        self.launch(gateway);
        self.wait_until(|cluster| cluster.world.takes_guests(gateway));
        let ids =
            self.world.inherit(gateway, (block.disk, &name), saved.iter().map(|it| it.1.clone()).collect());
        std::array::from_fn(|index| Guest { client: ids[index], ..saved[index].0 })
    }

    fn workers(&self, gateway: HostId) -> &[Gateway] {
        &self.world.host(gateway).process.as_ref().expect("the gateway runs").gateways
    }
}
