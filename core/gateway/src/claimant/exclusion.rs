//! Keeps a [copy](paddock_membership::CopyId) and every other client of its disk apart.

use paddock_membership::ClientIdentity;

use super::{Claimant, Connection, ConnectionState};
use crate::context::Context;
use crate::{ClientId, OpenError};

impl Claimant {
    /// Why a connection that is opening must stay out of the host's claim, if a copy is the reason. Of two
    /// clients that open at once and exclude each other, the first to come is let in.
    pub(super) fn exclusion(
        &self,
        cx: &Context,
        id: ClientId,
        identity: ClientIdentity,
    ) -> Option<OpenError> {
        if let Some(error) = self.exclusion_in_state(cx, identity) {
            return Some(error);
        }
        let may_enter = |other: &&Connection| {
            matches!(other.state, ConnectionState::Opening(_))
                && self.exclusion_in_state(cx, other.identity).is_none()
        };
        let earlier = self.connections.iter().take_while(|other| other.id != id).filter(may_enter);
        let open = self.connections.iter().filter(|other| matches!(other.state, ConnectionState::Open(..)));
        let claim = self.status(cx).filter(|status| status.snapshot.is_none())?.claim;
        let awaited = self.awaited().filter(|client| claim.is_some_and(|it| it.clients.contains(client)));
        let mut others = earlier.chain(open).map(|other| other.identity).chain(awaited);
        let owner = || cx.view.host_name(cx.me.gateway);
        others
            .any(|other| other.excludes(identity))
            .then(|| OpenError::Exclusive { name: self.name.clone(), owner: owner() })
    }

    fn exclusion_in_state(&self, cx: &Context, identity: ClientIdentity) -> Option<OpenError> {
        let disk = cx.view.disk_named(&self.name)?;
        if let Some(unfinished) = disk.unfinished_for(identity) {
            return Some(OpenError::Unfinished { name: self.name.clone(), unfinished });
        }
        let claim = disk.ownership.excluding_claim(cx.me.gateway, identity)?;
        Some(OpenError::Exclusive { name: self.name.clone(), owner: cx.view.host_name(claim.host()) })
    }
}
