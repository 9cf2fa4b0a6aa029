//! Bugs of waiting and of space that are still open. Each story asserts the right behaviour, and is expected to fail.

use paddock_known_issue::expect_failure;
use paddock_sim::story::Block;
use paddock_types::OBJECT_BLOCKS;

use crate::minutes;
use crate::resyncing::catch_up_beside_a_rebalance;

#[test]
fn a_resync_gets_on_beside_a_rebalance_although_one_page_takes_longer_than_two_leases() {
    let (mut cluster, slow, _) = catch_up_beside_a_rebalance(8 << 10);
    // The link carries 18 pages in this time.
    cluster.run_for(minutes(5));

    let first = Block { disk: cluster.state().disk_named("web-1").unwrap().id, number: 0 };
    let pages =
        (0..16).flat_map(|object| (0..8).map(move |page| object * u64::from(OBJECT_BLOCKS) + page * 32));
    let stored = pages.filter(|&number| cluster.copy_on(slow, first.plus(number)) == Some("monday")).count();
    expect_failure("pages are stored", || assert!(stored >= 6, "only {stored} pages are stored"));
}
