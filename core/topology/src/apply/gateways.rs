//! Applies the events by which gateways come and go.

use paddock_state_base::{Outcome, Refusal, check_name};
use paddock_types::{GatewayId, Position};

use super::{Change, HostChange};
use crate::{GatewayMember, Session};

impl Change<'_> {
    pub fn hello(&mut self, name: &str, session: Session) -> Outcome {
        check_name(name)?;
        self.set_live(name, session);
        Ok(())
    }

    pub(super) fn set_live(&mut self, name: &str, session: Session) {
        let gateway = GatewayMember { name: name.into(), live: true, session, since: self.state.position };
        let earlier = self.state.gateways.insert(GatewayId::of(name), gateway);
        let has_ended = earlier.is_some_and(|earlier| earlier.session != session);
        self.scratch.changed_hosts.push(HostChange { host: GatewayId::of(name), has_ended });
    }

    pub fn gateway_gone(&mut self, id: GatewayId, since: Position) -> Outcome {
        let gateway =
            self.state.gateways.get_mut(&id).filter(|gateway| gateway.live && gateway.since == since);
        gateway.ok_or(Refusal::Stale)?.live = false;
        self.scratch.changed_hosts.push(HostChange { host: id, has_ended: true });
        Ok(())
    }
}
