//! Applies the commands that make and withdraw tokens, and that admit and revoke subjects. `credentials.rs` in the
//! parent folder explains the serials.

use super::{Change, Outcome, check_name};
use crate::old::membership::credentials::FullRevocation;
use crate::old::membership::node_revocations::NODE_PREFIX;
use crate::old::membership::{EnrolledAs, Enrolment, Refusal, TokenRefusal};

impl Change<'_> {
    pub(super) fn make_token(&mut self, invited: Option<&str>, clock: u64) {
        let serial = self.draw_serial(clock);
        let credentials = &mut self.state.credentials;
        credentials.tokens.insert(serial);
        if let Some(subject) = invited {
            credentials.subjects.entry(subject.to_owned()).or_default();
        }
    }

    /// A serial above all that the log knows, and below those of all later tokens.
    pub(super) fn draw_serial(&mut self, clock: u64) -> u64 {
        let highest = &mut self.state.credentials.highest_serial;
        *highest = clock.max(highest.saturating_add(1));
        *highest
    }

    pub(super) fn withdraw_tokens(&mut self, serial: Option<u64>) -> Outcome {
        let credentials = &mut self.state.credentials;
        let (from, through) = serial.map_or((0, credentials.highest_serial), |serial| (serial, serial));
        if serial.is_some_and(|serial| !credentials.tokens.contains(&serial)) {
            return Err(Refusal::NoSuchToken);
        }
        let last = credentials.withdrawn.entry(from).or_default();
        *last = through.max(*last);
        Ok(())
    }

    pub(super) fn enrol(&mut self, enrolment: &Enrolment) -> Outcome {
        check_name(&enrolment.name)?;
        self.state.check_enrolment(enrolment).map_err(Refusal::Token)?;
        // A forced quorum has given up this token's making, so no withdrawal could name it.
        if !self.state.credentials.tokens.contains(&enrolment.serial) {
            return Err(Refusal::Token(TokenRefusal::Withdrawn));
        }
        if enrolment.role == EnrolledAs::Gateway {
            self.reserve_gateway_name(&enrolment.name);
        }
        self.state.credentials.record(&enrolment.subject, enrolment.serial);
        Ok(())
    }

    pub(super) fn revoke_all(&mut self, subject: &str, clock: u64) {
        self.revoke(subject, clock.max(self.state.highest_serial()));
        let revocation =
            FullRevocation { position: self.state.position, min_basis: self.state.highest_serial() };
        self.state.credentials.all_revoked.insert(subject.to_owned(), revocation);
    }

    pub(super) fn revoke(&mut self, subject: &str, through: u64) {
        // The record names a node by its id, which must not be another member's.
        let node = subject.strip_prefix(NODE_PREFIX).filter(|name| !self.state.collides_with_member(name));
        if let Some(name) = node.filter(|_| !self.state.is_revoked(subject, through)) {
            self.state.credentials.node_revocations.record(self.state.position, name, through);
        }
        self.revoke_unused(subject, through);
    }

    /// For credentials that nobody is known to hold, and that two histories therefore need not be compared for.
    pub(super) fn revoke_unused(&mut self, subject: &str, through: u64) {
        if self.state.is_revoked(subject, through) {
            return;
        }
        let credentials = &mut self.state.credentials;
        credentials.revoked.insert(subject.to_owned(), through);
        credentials.last_revocation = self.state.position;
        // A node that revokes its predecessors has the next serial itself.
        credentials.highest_serial = credentials.highest_serial.max(through.saturating_add(1));
    }
}
