//! What a gateway that is broken into can hold up, by saying what a slow, cut-off or old one would say.

mod cluster;

use std::time::Duration;

use cluster::*;
use paddock_health::{Health, reason_not_to_stop};
use paddock_known_issue::expect_failure;
use paddock_membership::*;
use paddock_types::{Peer, Signature, SignedWatermark, Watermark};

#[test]
fn a_gateway_that_never_accounts_for_its_writes_does_not_hold_up_a_roll_for_ever() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let process = cluster.hello("g1", 1);
    cluster.open(process).unwrap();
    let report = &mut cluster.reports.entry(Peer::Gateway(process.gateway)).or_default().report.gateway;
    (report.lag, report.hints_owed) = (Duration::MAX, 1);
    for node in ["n1", "n2", "n3"] {
        cluster.store(node).compared_within = Some(seconds(1));
    }

    let waited = cluster.state.settings().grace * 100;
    let refusal = reason_not_to_stop(&cluster.state, &cluster.reports, &[id("n1")], seconds(1), waited);

    expect_failure("it is held up", || assert!(refusal.is_none(), "it is held up"));
}

#[test]
fn a_gateway_that_never_accounts_for_its_writes_does_not_make_a_wait_fail() {
    let [honest, lying] = [(Duration::ZERO, 0), (Duration::MAX, 1)].map(|claim| {
        let mut cluster = Cluster::new(3, 3).with_disks(1);
        let process = cluster.hello("g1", 1);
        cluster.open(process).unwrap();
        let report = &mut cluster.reports.entry(Peer::Gateway(process.gateway)).or_default().report.gateway;
        (report.lag, report.hints_owed) = claim;
        for node in ["n1", "n2", "n3"] {
            cluster.store(node).compared_within = Some(seconds(1));
        }
        let waited = cluster.state.settings().grace * 100;
        Health::after_waiting(&cluster.state, &cluster.reports, waited).cut_off_gateways
    });

    assert!(honest.is_empty());
    expect_failure("it fails for g1", || assert!(lying.is_empty(), "it fails for {}", lying[0]));
}

#[test]
fn a_gateway_that_claims_an_old_program_does_not_hold_the_format_back_for_ever() {
    let [honest, lying] = [Format::NEWEST, Format::THIRD].map(|claimed| {
        let mut cluster =
            Cluster::founded_with(Settings { format: Format::THIRD, ..Settings::default() }, 3, 3);
        let gateway = Peer::Gateway(cluster.hello("g1", 1).gateway);
        let nodes = ["n1", "n2", "n3"].map(|name| (Peer::Node(id(name)), Format::NEWEST));
        for (peer, format) in nodes.into_iter().chain([(gateway, claimed)]) {
            cluster.reports.entry(peer).or_default().report.format = format;
        }
        cluster.run_for(cluster.state.settings().grace * 2);
        cluster.state.format()
    });

    assert_eq!(honest, Format::NEWEST);
    expect_failure("it is held back", || assert!(lying == honest, "it is held back"));
}

/// The state cannot judge a watermark of a drive that it has forgotten, and so takes it for a loss.
#[test]
fn a_gateway_can_have_a_disk_marked_by_naming_it_only_if_that_was_taken_from_it() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let [stranger, former] = [("g1", 1), ("g2", 2)].map(|(name, session)| cluster.hello(name, session));
    cluster.open(former).unwrap();
    let disk = cluster.disk("d1").id;
    cluster.command(Command::TakeOver { disk }).unwrap();
    let seen =
        SignedWatermark { drive: drive("n9"), watermark: Watermark::default(), signature: Signature([0; 8]) };

    let marks = [stranger, former].map(|by| {
        cluster.order(Event::LateWatermarks { by: by.gateway, disk, seen: vec![seen] }).unwrap();
        cluster.disk("d1").suspect_since.is_some()
    });

    assert_eq!(marks, [false, true]);
}

/// Each mark keeps the disk's guest from starting.
#[test]
fn a_gateway_from_which_a_disk_was_taken_cannot_have_it_marked_again_and_again() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let former = cluster.hello("g1", 1);
    cluster.open(former).unwrap();
    let disk = cluster.disk("d1").id;
    cluster.command(Command::TakeOver { disk }).unwrap();
    let seen =
        SignedWatermark { drive: drive("n9"), watermark: Watermark::default(), signature: Signature([0; 8]) };

    let marks = [(); 2].map(|()| {
        cluster.command(Command::AcknowledgeLoss { disk: Some(disk) }).unwrap();
        cluster.order(Event::LateWatermarks { by: former.gateway, disk, seen: vec![seen] }).unwrap();
        cluster.disk("d1").suspect_since.is_some()
    });

    assert_eq!(marks, [true, false]);
}

/// Its gateway would otherwise find the client on record, and take it for one that reconnects.
#[test]
fn a_new_client_that_was_reported_before_its_gateway_knew_of_a_mark_is_not_put_on_record() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let [former, next] = [("g1", 1), ("g2", 2)].map(|(name, session)| cluster.hello(name, session));
    cluster.open(former).unwrap();
    let disk = cluster.disk("d1").id;
    cluster.command(Command::TakeOver { disk }).unwrap();
    let report = cluster.step(next, vm_on(next), Step::Connect);
    let seen =
        SignedWatermark { drive: drive("n9"), watermark: Watermark::default(), signature: Signature([0; 8]) };
    cluster.order(Event::LateWatermarks { by: former.gateway, disk, seen: vec![seen] }).unwrap();

    _ = cluster.order(report);

    assert_eq!(cluster.disk("d1").ownership.attachments().count(), 0);
}
