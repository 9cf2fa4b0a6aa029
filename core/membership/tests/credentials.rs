//! Serials come from the log, so that no clock can defeat a revocation or a withdrawal.

mod cluster;

use cluster::Cluster;
use paddock_membership::*;
use paddock_types::Scope;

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

impl Cluster {
    /// Has the subject join with a token for its name. Returns the credential's serial and limit.
    fn invite(&mut self, role: EnrolledAs, name: &str, scope: Scope) -> (u64, Scope) {
        let word = format!("{role:?}").to_lowercase();
        let (subject, name) = (format!("{word}/{name}"), name.to_owned());
        let token =
            Box::new(JoinToken { role: word, name: Some(name.clone()), scope, ..JoinToken::default() });
        self.command(Command::MakeJoinToken { token, clock: NOW }).unwrap();
        let serial = self.state.highest_serial();
        let enrolment =
            Enrolment { role, name, subject, serial, is_invited_by_name: true, replaces: Some(1) };
        self.command(Command::Enrol(enrolment)).unwrap();
        (serial, self.state.join_token(serial).unwrap().scope.clone())
    }
}

#[test]
fn a_token_for_an_admin_s_name_keeps_each_limit_of_the_latest_credential_that_it_does_not_name() {
    let mut cluster = Cluster::new(3, 3);
    let scope = |read_only, project: Option<&str>| Scope { read_only, project: project.map(String::from) };
    for (asked, made) in [
        (scope(false, None), scope(false, None)),
        (scope(false, Some("shop")), scope(false, Some("shop"))),
        (scope(false, None), scope(false, Some("shop"))),
        (scope(false, Some("blog")), scope(false, Some("blog"))),
        (scope(true, None), scope(true, Some("blog"))),
        (scope(false, None), scope(true, Some("blog"))),
    ] {
        assert_eq!(cluster.invite(EnrolledAs::Admin, "ada", asked).1, made);
    }
}

#[test]
fn a_gateway_that_has_joined_under_a_used_name_shuts_its_predecessor_out_once_it_starts() {
    let mut cluster = Cluster::new(3, 3);
    let [old, new] = [(); 2].map(|()| cluster.invite(EnrolledAs::Gateway, "g1", Scope::default()).0);
    let mut revoked_after_hello = |serial| {
        let hello = Event::GatewayHello { name: "g1".into(), session: Session(serial), serial: Some(serial) };
        cluster.order(hello).unwrap();
        [old, new].map(|serial| cluster.state.is_revoked("gateway/g1", serial))
    };

    assert_eq!(revoked_after_hello(old), [false, false]);
    assert_eq!(revoked_after_hello(NEXT_YEAR), [false, false], "nobody has that serial");
    assert_eq!(revoked_after_hello(new), [true, false]);
}

#[test]
fn no_disk_is_given_to_a_revoked_host_so_nothing_voids_its_forced_eviction() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let (host, disk) = (cluster.hello("g1", 1).gateway, cluster.disk("d1").id);
    cluster.command(Command::RevokeAll { subject: "gateway/g1".into(), clock: NOW }).unwrap();
    let eviction = Event::command(Command::Evict { host, force: true }, cluster.state.position());

    for command in
        [Command::SetAccess { disk, access: Access::Only(host) }, Command::Migrate { disk, to: Some(host) }]
    {
        assert_eq!(cluster.command(command), Err(Refusal::HostRevoked { host: "g1".into() }));
    }

    assert_eq!(cluster.order(eviction), Ok(()));
}
