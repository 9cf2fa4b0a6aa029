//! Two pools in one cluster (pool rule). The simulator checks after each entry that no copy has left its pool.

use paddock_membership::{Command, DEFAULT_POOL, Labels, MemberState};
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Sim};

use crate::{MOMENT, minutes, monday};

/// The default pool has `web-1`. The second has `archive`, which is open on the same gateway.
struct Pools {
    cluster: Cluster,
    second: Vec<HostId>,
    web: (Guest, Block),
    archive: (Guest, Block),
}

fn two_pools(sim: Sim, nodes: usize) -> Pools {
    let (mut cluster, guest, block) = monday(sim);
    let second = cluster.add_pool(nodes);
    let archive = cluster.create_disk_in_second_pool("archive");
    let archivist = cluster.open(cluster.gateway(1), archive);
    cluster.write(archivist, archive, "monday");
    cluster.run_for(minutes(1));
    Pools { cluster, second, web: (guest, block), archive: (archivist, archive) }
}

fn is_served_at_once(cluster: &mut Cluster, (guest, block): (Guest, Block), word: &'static str) -> bool {
    let write = cluster.begin_write(guest, block, word);
    cluster.comes_within(MOMENT / 6, |cluster| cluster.has_ended(write))
}

#[test]
fn a_pool_that_loses_power_as_a_whole_stalls_no_guest_of_another() {
    for (nodes, second_nodes) in [(3, 9), (6, 12)] {
        let Pools { mut cluster, second, web, archive } =
            two_pools(Sim::new().nodes(nodes).zones(3), second_nodes);
        cluster.stop_all(&second, Ending::PowerLoss);
        let waiting = cluster.begin_write(archive.0, archive.1, "tuesday");
        for _ in 0..30 {
            assert!(is_served_at_once(&mut cluster, web, "tuesday"));
            cluster.run_for(cluster.lease() / 10);
        }
        assert!(second.iter().all(|&node| cluster.member(node).state == MemberState::Away));

        let [one, ..] = cluster.replicas(web.1);
        cluster.stop(one, Ending::Kill);
        cluster.run_for(cluster.lease() * 2);
        assert!(is_served_at_once(&mut cluster, web, "wednesday"));
        for node in second.into_iter().chain([one]) {
            cluster.launch(node);
        }
        cluster.finish(waiting).unwrap();
        cluster.settle();
    }
}

#[test]
fn a_node_of_another_pool_votes_only_while_one_of_the_voting_pool_cannot() {
    let Pools { mut cluster, second, .. } = two_pools(Sim::new().nodes(6).zones(3), 6);
    let foreign = |cluster: &Cluster| cluster.voters().iter().filter(|it| second.contains(it)).count();
    assert_eq!((cluster.voters().len(), foreign(&cluster)), (6, 0));

    let away = cluster.nodes()[1];
    cluster.stop(away, Ending::Goodbye);
    cluster.wait_until(|cluster| foreign(cluster) == 1 && !cluster.voters().contains(&away));
    cluster.start(away);
    cluster.wait_until(|cluster| foreign(cluster) == 0 && cluster.voters().len() == 6);
}

#[test]
fn a_stand_in_comes_from_the_slot_s_own_pool() {
    for (nodes, has_spare) in [(3, false), (4, true)] {
        let Pools { mut cluster, second, archive, .. } = two_pools(Sim::new().nodes(7), nodes);
        let [home, ..] = cluster.replicas(archive.1);
        cluster.stop(home, Ending::Kill);
        cluster.run_for(cluster.lease() * 3);
        let stand_in = cluster.slot(archive.1).stand_in().map(|drive| cluster.host_with(drive));
        assert_eq!(stand_in.map(|it| second.contains(&it)), has_spare.then_some(true));
        assert!(is_served_at_once(&mut cluster, archive, "tuesday"));
    }
}

#[test]
fn a_disk_that_is_created_during_an_outage_starts_on_the_running_nodes_of_its_own_pool() {
    let Pools { mut cluster, second, .. } = two_pools(Sim::new().nodes(7), 5);
    cluster.stop_all(&second[..2], Ending::Goodbye);
    cluster.run_for(cluster.lease());
    for name in ["a", "b", "c", "d", "e", "f", "g", "h"] {
        let block = cluster.create_disk_in_second_pool(name);
        assert!(!cluster.state().is_stalled(cluster.slot_id(block)));
    }
    assert_ne!(cluster.state().last_detour().0, 0);
}

#[test]
fn a_node_with_a_copy_keeps_its_pool() {
    let Pools { mut cluster, archive, .. } = two_pools(Sim::new(), 4);
    let [home, ..] = cluster.replicas(archive.1);
    cluster.command(Command::SetPool { node: cluster.id(home), pool: DEFAULT_POOL.into() });
    cluster.run_for(cluster.lease());
    assert_eq!(cluster.state().pool_name(cluster.member(home).pool), "second");
}

#[test]
fn a_flattened_clone_outlasts_the_pool_of_its_origin() {
    let Pools { mut cluster, second, archive, .. } = two_pools(Sim::new(), 3);
    let (disk, name, pool) = (archive.1.disk, "copy".into(), Some(DEFAULT_POOL.into()));
    cluster.command(Command::Clone {
        disk,
        snapshot: None,
        name,
        size: None,
        labels: Labels::default(),
        pool,
    });
    let copy = cluster.await_clone(archive.1, "copy");
    let guest = cluster.open(cluster.gateway(2), copy);
    assert_eq!(cluster.read(guest, copy), "monday");

    cluster.command(Command::Flatten { disk: copy.disk });
    cluster.wait_until(|cluster| cluster.state().other_pools_of(cluster.disk(copy)).is_empty());
    cluster.stop_all(&second, Ending::PowerLoss);
    assert_eq!(cluster.read(guest, copy), "monday");
}
