//! Serials come from the log, so that no clock can defeat a revocation or a withdrawal.

mod cluster;

use cluster::Cluster;
use paddock_membership::{Caller, Command, EnrolledAs, Enrolment, Outcome, TokenRefusal};

const NOW: u64 = 1_000;
const NEXT_YEAR: u64 = 1_000_000;

impl Cluster {
    fn make_join_token(&mut self, clock: u64) -> u64 {
        self.command(Command::MakeJoinToken { token: Box::default(), clock }).unwrap();
        self.state.highest_serial()
    }

    fn enrol_ada(&mut self, serial: u64) -> Outcome {
        let (name, subject) = ("ada".into(), "admin/ada".into());
        let role = EnrolledAs::Admin;
        self.command(Command::Enrol(Enrolment {
            role,
            name,
            subject,
            serial,
            is_invited_by_name: false,
            replaces: None,
        }))
    }

    fn revoke_ada(&mut self, clock: u64) {
        self.command(Command::RevokeAll { subject: "admin/ada".into(), clock }).unwrap();
    }
}

#[test]
fn a_token_that_was_made_under_a_fast_clock_is_revoked_and_withdrawn_under_a_right_one() {
    let mut cluster = Cluster::new(3, 3);
    let serial = cluster.make_join_token(NEXT_YEAR);
    cluster.enrol_ada(serial).unwrap();

    cluster.revoke_ada(NOW);
    assert!(cluster.state.is_revoked("admin/ada", serial));

    cluster.command(Command::WithdrawJoinTokens { serial: None }).unwrap();
    assert_eq!(cluster.enrol_ada(serial), Err(TokenRefusal::Withdrawn.into()));
}

/// A forced quorum can give up a token's making.
#[test]
fn a_token_that_the_log_does_not_know_is_dead_once_all_are_withdrawn() {
    let mut cluster = Cluster::new(3, 3);
    let forgotten = cluster.make_join_token(NOW) + 1;

    cluster.command(Command::WithdrawJoinTokens { serial: None }).unwrap();

    assert_eq!(cluster.enrol_ada(forgotten), Err(TokenRefusal::Withdrawn.into()));
}

#[test]
fn a_revocation_or_withdrawal_under_a_fast_clock_covers_no_later_token() {
    let mut cluster = Cluster::new(3, 3);
    cluster.revoke_ada(NEXT_YEAR);
    cluster.command(Command::WithdrawJoinTokens { serial: None }).unwrap();

    let serial = cluster.make_join_token(NOW);

    cluster.enrol_ada(serial).unwrap();
}

#[test]
fn a_revocation_spares_only_credentials_whose_maker_had_heard_of_it_whatever_their_serials() {
    let mut cluster = Cluster::new(3, 3);
    cluster.make_join_token(NOW);
    let ada =
        |basis| Caller { subject: "admin/ada".into(), serial: NEXT_YEAR, basis, scope: Default::default() };
    let before = ada(cluster.state.highest_serial());

    cluster.revoke_ada(0);

    assert!(cluster.state.check_caller(Some(&before)).is_err());
    assert_eq!(cluster.state.check_caller(Some(&ada(cluster.state.highest_serial()))), Ok(()));
}
