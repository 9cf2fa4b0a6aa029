//! Who may propose which event. A gateway is not trusted, so it may speak only of itself, its clients and its
//! attachments. The voters drop whatever else it proposes.

use paddock_catalogue::Disk;
use paddock_types::{DiskId, GatewayId, Generation, Peer};

use crate::{Event, State};

/// Who may propose an event. A node may propose whatever a gateway may.
enum Proposer {
    /// The leader puts it into the log by itself, and accepts it from nobody.
    Leader,
    Node,
    Gateway(GatewayId),
    /// The gateway that has this generation of the disk. Only that can know that the disk is quiesced, clean or in use.
    AttachedGateway(DiskId, Generation),
    /// Any gateway that may read the disk.
    Reader(DiskId),
    Anyone,
}

impl Event {
    /// An event that is not listed here is a node's, so a new one gives gateways no power by oversight.
    fn proposer(&self) -> Proposer {
        match *self {
            Self::AddVoter(_)
            | Self::RemoveVoter(_)
            | Self::HoldHandovers
            | Self::Rehearsal(_)
            | Self::SetGrantor { .. } => Proposer::Leader,

            Self::GatewayHello { ref name, .. } => Proposer::Gateway(GatewayId::of(name)),
            Self::GatewayGone { gateway, .. } | Self::LateWatermarks { by: gateway, .. } => {
                Proposer::Gateway(gateway)
            }
            Self::Attach { to: by, .. } | Self::RequestDrain { by, .. } => Proposer::Gateway(by.gateway),
            Self::DepositWatermarks { by, .. } | Self::WithdrawWatermarks { by, .. } => {
                Proposer::Gateway(by.gateway)
            }
            Self::SwitchOver(request) | Self::WithdrawSwitchOver(request) => {
                Proposer::Gateway(request.by.gateway)
            }
            Self::Owner(ref event) => event.gateway().map_or(Proposer::Node, Proposer::Gateway),

            Self::Detach { disk, generation, .. }
            | Self::Quiesced { disk, generation }
            | Self::ConfirmOwner { disk, generation, .. }
            | Self::Drained { disk, generation, .. }
            | Self::Recovered { disk, generation, .. }
            | Self::BlockFails { disk, generation, .. }
            | Self::LogFloors { disk, generation, .. }
            | Self::MarkedClean { disk, generation } => Proposer::AttachedGateway(disk, generation),

            // The owner answers each probe with an event, so a stranger could use up the owner's quota.
            Self::ProbeOwner { disk, .. } => Proposer::Reader(disk),
            // The drives' signatures speak for those watermarks.
            Self::Barrier | Self::WatermarksSeen(_) => Proposer::Anyone,
            _ => Proposer::Node,
        }
    }

    /// Whether the peer may propose this in some state. [`Self::speaks_for_another`] has the half that needs the state.
    pub fn is_allowed_from(&self, peer: Peer) -> bool {
        match (self.proposer(), peer) {
            (Proposer::Leader, _) | (Proposer::Node, Peer::Gateway(_)) => false,
            (Proposer::Gateway(allowed), Peer::Gateway(gateway)) => gateway == allowed,
            (Proposer::AttachedGateway(..) | Proposer::Reader(_) | Proposer::Anyone, _)
            | (_, Peer::Node(_)) => true,
        }
    }

    /// Whether a gateway speaks of a disk that it does not have in this state.
    ///
    /// A generation that `state` has not reached yet counts as another gateway's, because the voter cannot
    /// tell whose it is. An honest gateway proposes the event again.
    pub fn speaks_for_another(&self, peer: Peer, state: &State) -> bool {
        let Peer::Gateway(proposer) = peer else { return false };
        // With no attachment, this may be a late event of the last attached gateway, so it is let through
        // unless the disk is closed to this gateway. Applying it changes nothing.
        let belongs_to_another = |disk: &Disk| match disk.attachment {
            Some(owner) => owner.gateway != proposer,
            None => !disk.is_open_to(proposer),
        };
        match self.proposer() {
            Proposer::AttachedGateway(disk, generation) => {
                generation > state.latest_generation()
                    || state
                        .disk(disk)
                        .is_some_and(|disk| disk.generation == generation && belongs_to_another(disk))
            }
            Proposer::Reader(disk) => state.disk(disk).is_none_or(|disk| !state.may_read(proposer, disk)),
            Proposer::Leader | Proposer::Node | Proposer::Gateway(_) | Proposer::Anyone => false,
        }
    }
}
