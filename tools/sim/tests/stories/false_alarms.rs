//! Nodes in several zones are cut off from the grantors, while gateways still reach them (lease rule).

use std::time::Duration;

use paddock_sim::story::{Block, Cluster, Guest, HostId, Sim, Traffic};

const CUTS: [Duration; 2] = [Duration::from_secs(9), Duration::from_secs(60)];

/// Four nodes that neither vote nor grant, and a guest whose block is on two of them or three, and says "monday".
fn monday_on_plain_nodes(paced_as: u16) -> (Cluster, Guest, Block, Vec<HostId>) {
    let sim = Sim::new().nodes(14).paced_as(paced_as);
    let mut cluster = sim.tune(|it| (it.consensus.most_voters, it.consensus.most_grantors) = (4, 6)).start();
    cluster.wait_until(|cluster| cluster.grantors().len() == 6);
    let mut plain = cluster.nodes_but(&[cluster.voters(), cluster.grantors()].concat());
    let block = loop {
        let block = cluster.create_disk(&format!("web-{}", cluster.state().disks().count()));
        if cluster.replicas(block).iter().filter(|it| plain.contains(it)).count() >= 2 {
            break block;
        }
    };
    plain.sort_by_key(|it| !cluster.replicas(block).contains(it));
    plain.truncate(4);
    cluster.create_disk_of("large", 1 << 30);
    let guest = cluster.open(cluster.gateway(1), block);
    cluster.write(guest, block, "monday");
    cluster.settle();
    cluster.run_for(cluster.lease() * 2);
    (cluster, guest, block, plain)
}

#[test]
fn a_guest_goes_on_as_soon_as_a_cut_from_all_other_nodes_has_healed() {
    for (paced_as, span) in [0, 1000].into_iter().flat_map(|paced_as| CUTS.map(|span| (paced_as, span))) {
        let (mut cluster, guest, block, victims) = monday_on_plain_nodes(paced_as);
        let others = cluster.nodes_but(&victims);
        let cut = [(&victims, &others), (&others, &victims)]
            .map(|(from, to)| cluster.intercept(Traffic::Everything, from, to));
        cluster.run_for(cluster.lease());
        let read = cluster.begin_read(guest, block);
        cluster.run_for(span - cluster.lease());
        assert!(!cluster.has_ended(read));

        cut.into_iter().for_each(|it| cluster.lose(it));
        let healed = cluster.age();
        assert_eq!(cluster.finish(read), Ok("monday"));
        cluster.write(guest, block, "tuesday");
        let waited = cluster.age() - healed;
        assert!(waited < Duration::from_millis(200), "{waited:?} after {span:?}, paced as {paced_as}");
    }
}
