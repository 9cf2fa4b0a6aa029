//! The steps by which a gateway's process passes its connections to its successor.

use paddock_gateway::{Gateway, Standing};

use super::{Block, Cluster, Guest, HostId};
use crate::host::{Input, ToGateway};
use crate::world::succession::Predecessor;

/// A connection on its way to the next process.
#[derive(Clone, Debug)]
pub struct SavedGuest(Guest, Standing, Predecessor);

impl Cluster {
    /// Has the process log its writes so far.
    pub fn prepare_to_save(&mut self, gateway: HostId) {
        self.world.enqueue(gateway, Input::Gateway(ToGateway::PrepareToSave));
    }

    /// Has the process settle and save these connections, which are all that it has. It then stands still.
    #[track_caller]
    pub fn save<const N: usize>(&mut self, guests: [Guest; N]) -> [SavedGuest; N] {
        let gateway = guests[0].gateway;
        self.world.enqueue(gateway, Input::Gateway(ToGateway::BeginSettling));
        self.wait_until(|cluster| cluster.is_settled(gateway));
        let predecessor = self.world.save_gateway(gateway);
        guests.map(|guest| {
            let standing = self.workers(gateway).iter().find_map(|it| it.standing(guest.client));
            SavedGuest(guest, standing.expect("the connection is served"), predecessor.clone())
        })
    }

    pub fn is_settled(&self, gateway: HostId) -> bool {
        self.world.is_settled(gateway)
    }

    pub fn call_off_succession(&mut self, gateway: HostId) {
        self.world.enqueue(gateway, Input::Gateway(ToGateway::GoOn));
    }

    /// Starts the successor, and waits until it has caught up.
    #[track_caller]
    pub fn start_successor(&mut self, block: Block, SavedGuest(guest, _, predecessor): &SavedGuest) {
        let name = self.disk(block).name.clone();
        self.world.start_as(guest.gateway, Some(predecessor.identity)).expect("a gateway has no store");
        self.wait_until(|cluster| {
            let may_inherit =
                cluster.world.may_inherit(guest.gateway, &predecessor.legacy, [&name].into_iter());
            cluster.world.takes_guests(guest.gateway)
                && (may_inherit
                    || !cluster
                        .disk(block)
                        .ownership
                        .attachments()
                        .any(|it| it.host == cluster.gateway_id(guest.gateway)))
        });
    }

    /// Gives the successor these connections to one disk, and starts it if need be. Each needs [`Self::finish_open`].
    #[track_caller]
    pub fn inherit<const N: usize>(&mut self, block: Block, saved: [SavedGuest; N]) -> [Guest; N] {
        let (gateway, name, legacy) = (saved[0].0.gateway, self.disk(block).name.clone(), &saved[0].2.legacy);
        self.start_successor(block, &saved[0]);
        self.world.enqueue(gateway, Input::Gateway(ToGateway::Continue(legacy.clone())));
        let standings = saved.iter().map(|it| it.1.clone()).collect();
        let ids = self.world.inherit(gateway, (block.disk, &name), legacy.clone(), standings);
        std::array::from_fn(|index| Guest { client: ids[index], ..saved[index].0 })
    }

    fn workers(&self, gateway: HostId) -> &[Gateway] {
        &self.world.host(gateway).process.as_ref().expect("the gateway runs").gateways
    }
}
