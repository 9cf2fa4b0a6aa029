//! Known issues: background work that takes more steps than it should, or that a guest must queue behind.

use paddock_known_issue::expect_failure;
use paddock_sim::story::{Ending, Sim, Traffic};

use crate::{MOMENT, monday};

/// How many replies with data a node needs for 32 missed blocks of one object, which are `stride` blocks apart.
fn replies_of_a_catch_up(stride: u64) -> usize {
    let (mut cluster, guest, first) = monday(Sim::new().without_spares());
    let blocks = Vec::from_iter((1..=32).map(|number| first.plus(number * stride)));
    let returning = cluster.replicas(first)[0];
    cluster.stop(returning, Ending::Goodbye);
    blocks.iter().for_each(|&block| cluster.write(guest, block, "tuesday"));
    cluster.run_for(cluster.lease());

    cluster.launch(returning);
    let (mut replies, began) = (0, cluster.age());
    while blocks.iter().any(|&block| cluster.copy_on(returning, block) != Some("tuesday")) {
        assert!(cluster.age() < began + cluster.lease() * 10, "the node does not catch up");
        let data = cluster.intercept(Traffic::ResyncData, &cluster.nodes(), &[returning]);
        cluster.run_for(MOMENT / 10);
        replies += cluster.intercepted(data);
        cluster.release_in_order(data);
    }
    replies
}

/// The pacer counts replies of any size alike, and allows only one at a time beside busy guests.
#[test]
fn a_catch_up_fetches_an_object_s_scattered_blocks_in_as_few_replies_as_adjacent_ones() {
    let [adjacent, scattered] = [1, 2].map(replies_of_a_catch_up);

    assert!(adjacent > 0);
    expect_failure("replies for the scattered blocks", || {
        assert!(
            scattered <= 2 * adjacent,
            "{scattered} replies for the scattered blocks, against {adjacent}"
        );
    });
}
