//! Nodes and clients that have missed a revocation or a detachment.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use paddock_admin_types::VoterState;
use paddock_credentials::{Credential, RevokedNodes};
use paddock_dev::Options;
use paddock_known_issue::expect_failure;
use paddock_net::revocations::Inquiry;
use rustix::process::Signal;
use serde_json::json;

use super::{Impostor, Site, file_of};
use crate::api::Api;
use crate::isolation::in_own_process;
use crate::rig::{self, Rig, until};

/// Until then it would let any gateway read the disk.
#[test]
fn a_disk_is_attached_or_detached_only_once_a_node_that_missed_that_has_lost_its_lease() {
    let site = Site::with_nodes(3);
    site.run("disk create web-1 1G");
    for line in ["disk attach web-1 --to n1", "disk detach web-1"] {
        site.run("wait --timeout 120s");
        site.signal(&["n3"], Signal::STOP);

        site.run(line);

        assert_eq!(site.status().nodes.away, 1, "{line}");
        site.signal(&["n3"], Signal::CONT);
    }
}

/// Under a long lease, heartbeats are further apart than one request may wait.
#[test]
fn a_repeated_detachment_waits_for_no_node_that_has_confirmed_the_first() {
    let rig = Rig::with(&Options { nodes: 3, lease: Duration::from_secs(30), ..rig::options() });
    rig.run("disk create web-1 1G");
    let api = Api::new(&rig.dir().join("admin.pem"), rig.member("n1").address.parse().unwrap());
    let key = api.key("4f1c");
    let detach = || api.call("POST /disks/web-1/detach", &[&key], "").0;
    until("it is confirmed", || detach() == 200);
    let nodes = rig.admin().nodes().unwrap();
    let follower = nodes.iter().find(|it| it.name != "n1" && it.voter != Some(VoterState::Leading)).unwrap();
    rig.pause(&[&follower.name]).unwrap();

    assert_eq!(detach(), 200);
}

#[test]
fn a_disk_is_taken_over_only_once_a_node_that_missed_that_has_lost_its_lease() {
    let rig = Rig::with(&Options { nodes: 3, lease: Duration::from_secs(20), ..rig::options() });
    rig.run("disk create web-1 1G");
    rig.run("disk attach web-1 --to g1");
    let _guest = rig.client("web-1");
    rig.pause(&["n3"]).unwrap();

    rig.run("disk take-over web-1 --yes");

    let away = rig.status().nodes.away;
    expect_failure("it may still serve", || assert!(away == 1, "it may still serve the old host's reads"));
}

#[test]
fn a_node_that_has_missed_the_revocations_of_an_admin_and_a_node_does_not_obey_a_thief_of_both() {
    const FORCE: &str = "POST /self/force-quorum";
    let mut site = Site::with_nodes(5);
    let thief = site.add_admin("thief");
    site.stop("n1");
    site.run("credential revoke admin thief --yes");
    revoke_n5_and_leave_only(&mut site, &["n1"]);

    let body = json!({ "voters": [] }).to_string();
    let (status, _) = thief.call(FORCE, &[&site.signature("thief", "n5", FORCE, &body)], &body);

    expect_failure("it is obeyed", || assert!(status != 200, "it is obeyed"));
}

#[test]
fn not_even_a_signed_request_forces_a_minority_of_the_voters() {
    const FORCE: &str = "POST /self/force-quorum";
    let mut site = Site::with_nodes(3);
    let admin = site.add_admin("operator");
    for node in ["n1", "n2", "n3"] {
        site.power_off(node);
    }
    site.start("node", "n1");
    site.until_voters_wait(1);

    let body = json!({ "voters": site.status().voters }).to_string();
    let (_, answer) = admin.call(FORCE, &[&site.signature("operator", "n1", FORCE, &body)], &body);
    assert!(answer.to_string().contains("half the voters or more are silent"), "{answer}");
}

#[test]
fn two_nodes_that_have_missed_a_revocation_do_not_pass_for_two_witnesses() {
    let mut site = Site::with_nodes(5);
    site.stop("n1");
    revoke_n5_and_leave_only(&mut site, &["n1", "n5"]);
    let [asker, liar] = ["n2/node.pem", "n5/node.pem"].map(|it| Credential::load(&site.path(it)).unwrap());
    let revoked = Arc::new(RevokedNodes::default());

    let mut inquiry = Inquiry::new(&asker, None, &["n1", "n5"].map(|it| site.address(it)), revoked.clone());
    until("two nodes agree", || inquiry.run_round());

    expect_failure("they are believed", || assert!(revoked.contains(liar.identity()), "they are believed"));
}

#[test]
fn a_program_that_embeds_paddock_does_not_follow_a_revoked_node_that_is_its_only_contact() {
    in_own_process(|| {
        let mut site = Site::with_nodes(4);
        site.run("credential issue gateway g1 g1.pem --authority n1/authority.pem");
        let credential = Credential::load(&site.path("g1.pem")).unwrap();
        let impostor = Impostor::alone(&mut site, "[]".to_owned());

        _ = paddock_control::connect(&credential, &[impostor.address], Duration::from_secs(5));

        let is_followed = impostor.is_followed.load(Ordering::SeqCst);
        expect_failure("it is followed", || assert!(!is_followed, "it is followed"));
    });
}

/// Pauses the nodes that know of the revocation, and starts these.
fn revoke_n5_and_leave_only(site: &mut Site, nodes: &[&str]) {
    site.stop("n5");
    site.run("credential revoke node n5 --yes");
    site.signal(&["n2", "n3", "n4"], Signal::STOP);
    // The admin shares n1's folder, and would tell it.
    std::fs::remove_file(file_of(site, "n1", "revoked-").unwrap()).unwrap();
    for node in nodes {
        site.start("node", node);
    }
    site.await_answer_without_quorum();
}
