//! Whom the format's rise waits for, and what status says meanwhile.

mod cluster;

use cluster::*;
use paddock_health::Code;
use paddock_membership::*;
use paddock_types::{GatewayId, Peer};

const NODES: [&str; 6] = ["n1", "n2", "n3", "n4", "n5", "n6"];

fn founded_in(format: Format) -> Cluster {
    Cluster::founded_with(Settings { format, ..Settings::default() }, 6, 3).with_disks(1)
}

fn upgrade(cluster: &mut Cluster, nodes: &[&str]) {
    for name in nodes {
        cluster.report(name).format = Format::FOURTH;
    }
    cluster.run_for(seconds(10));
}

fn awaited(cluster: &mut Cluster, code: Code) -> Vec<String> {
    cluster.health().exceptions.into_iter().filter(|it| it.code == code).flat_map(|it| it.names).collect()
}

#[test]
fn the_format_waits_loudly_for_a_node_that_is_away_and_no_longer_once_it_is_out() {
    let mut cluster = founded_in(Format::THIRD);
    cluster.stop("n1");
    upgrade(&mut cluster, &NODES[2..]);
    assert_eq!(awaited(&mut cluster, Code::Upgrading), ["n1", "n2"]);
    assert!(!cluster.codes().contains(&Code::UpgradeStuck));

    upgrade(&mut cluster, &["n2"]);
    assert_eq!(
        (cluster.state.format(), awaited(&mut cluster, Code::UpgradeStuck)),
        (Format::THIRD, vec!["n1".into()])
    );

    cluster.run_for(seconds(700));
    assert_eq!((cluster.member("n1").state, cluster.state.format()), (MemberState::Out, Format::FOURTH));
}

#[test]
fn the_format_waits_for_a_silent_gateway_with_a_guest_until_it_is_evicted() {
    let mut cluster = founded_in(Format::THIRD);
    let [busy, idle] = ["g1", "g2"].map(|name| cluster.hello(name, 1));
    cluster.connect(busy, vm_on(busy)).unwrap();
    cluster.report_gone(busy);
    cluster.report_gone(idle);

    upgrade(&mut cluster, &NODES);
    cluster.run_for(seconds(3600));
    assert_eq!(
        (cluster.state.format(), awaited(&mut cluster, Code::UpgradeStuck)),
        (Format::THIRD, vec!["g1".into()])
    );

    cluster.command(Command::Evict { host: busy.gateway, force: false }).unwrap();
    cluster.run_for(seconds(10));
    assert_eq!(cluster.state.format(), Format::FOURTH);
}

#[test]
fn the_format_waits_for_a_node_that_is_out_while_its_own_gateway_has_a_guest() {
    let mut cluster = founded_in(Format::THIRD);
    let own = GatewayProcess { gateway: GatewayId::of("n1"), session: cluster.member("n1").session };
    cluster.connect(own, vm_on(own)).unwrap();
    cluster.stop("n1");

    upgrade(&mut cluster, &NODES[1..]);
    cluster.run_for(seconds(700));

    assert_eq!((cluster.member("n1").state, cluster.state.format()), (MemberState::Out, Format::THIRD));
}

#[test]
fn the_rise_to_format_3_waits_for_no_absent_process_but_for_a_hold() {
    let mut cluster = founded_in(Format::FIRST);
    let gateway = cluster.hello("g1", 1);
    cluster.connect(gateway, vm_on(gateway)).unwrap();
    cluster.report_gone(gateway);
    cluster.stop("n1");
    cluster.report("n1").format = Format::FIRST;

    upgrade(&mut cluster, &NODES[1..]);
    assert!(cluster.codes().contains(&Code::FormatTooOld) && !cluster.health().is_settled(seconds(60)));

    cluster.reports.remove(&Peer::Node(id("n1")));
    cluster.run_for(seconds(10));
    assert_eq!(cluster.state.format(), Format::THIRD);
    assert_eq!(awaited(&mut cluster, Code::UpgradeStuck), ["g1", "n1"]);
}

#[test]
fn a_loss_from_before_format_3_still_counts_after_the_rise_and_a_readmission() {
    let mut cluster = founded_in(Format::FIRST);
    let (disk, host) = (cluster.disk("d1").id, cluster.hello("g1", 1));
    cluster.connect(host, vm_on(host)).unwrap();
    cluster.order(Event::command(Command::TakeOver { disk }, cluster.state.position())).unwrap();

    cluster.order(Event::RaiseFormat(Format::FOURTH)).unwrap();
    cluster.command(Command::readmit(host.gateway, None, false)).unwrap();

    assert!(cluster.connect(host, vm_on(host)).is_err());
    assert!(cluster.state.replaced_guest(cluster.disk("d1"), None, GatewayId::of("g2")).is_some());
}
