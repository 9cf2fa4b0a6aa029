//! Applies the commands that admit and revoke subjects. `credentials.rs` in the
//! parent folder explains the serials.

use paddock_state_base::{Outcome, TokenRefusal, check_name};
use paddock_topology::NodeCredentials;

use super::Change;
use crate::{EnrolledAs, Enrolment, NODE_PREFIX, REPLACED_GATEWAYS};

impl Change<'_> {
    pub(super) fn enrol(&mut self, enrolment: &Enrolment) -> Outcome {
        check_name(&enrolment.name)?;
        self.state.check_enrolment(enrolment)?;
        // A forced quorum has given up this token's making, so no withdrawal could name it.
        let scope =
            self.state.credentials.join_token(enrolment.serial).ok_or(TokenRefusal::Withdrawn)?.scope.clone();
        if enrolment.role == EnrolledAs::Gateway {
            self.state.catalogue.topology.reserve_gateway_name(&enrolment.name);
        }
        self.state.credentials.record_with(&enrolment.subject, enrolment.serial, &scope);
        // A false claim of a lower serial only lets a revocation through that serial pass without `--force`.
        if let Some(replaced) = enrolment.replaces.filter(|&replaced| replaced < enrolment.serial) {
            self.state.credentials.record(&enrolment.subject, replaced);
        }
        Ok(())
    }

    /// Revokes the earlier credentials of a gateway that has started with one from a token for its name. A host that
    /// has only joined replaces nobody yet, so the old one serves until then.
    pub fn supersede_gateway(&mut self, name: &str, serial: Option<u64>) {
        let subject = format!("gateway/{name}");
        if let Some(serial) = serial.filter(|_| self.state.has(REPLACED_GATEWAYS))
            && self.state.has_had_serial(&subject, serial)
            && self.state.join_token(serial).is_some_and(|token| token.name.is_some())
        {
            self.revoke(&subject, serial - 1);
        }
    }

    pub(super) fn revoke_all(&mut self, subject: &str, clock: u64) {
        self.revoke(subject, clock.max(self.state.highest_serial()));
        self.state.credentials.raise_basis(subject, self.state.position);
    }

    pub(super) fn revoke(&mut self, subject: &str, through: u64) {
        // The record names a node by its id, which must not be another member's.
        let node = subject.strip_prefix(NODE_PREFIX).filter(|name| !self.state.collides_with_member(name));
        self.state.credentials.revoke(subject, through, node, self.state.position);
    }
}
