//! The rise to format 4, and what it leaves in the nodes' files.

use paddock_membership::{Event, Format};
use paddock_types::encoding;

use crate::cluster::Cluster;
use crate::seconds;

/// The file's header, and the head of its first frame.
const SNAPSHOT_AT: usize = 33 + 24;

#[test]
fn every_node_saves_a_snapshot_after_the_rise_and_starts_from_that() {
    let mut cluster = Cluster::founded_in(Format::THIRD, 1, 4, 3, Default::default());
    cluster.create_disk(0, "before");
    let numbered = |cluster: &Cluster| {
        cluster.hosts.iter().filter(|host| encoding::is_numbered(&host.file[SNAPSHOT_AT..])).count()
    };
    assert_eq!(numbered(&cluster), 0);

    cluster.order(0, Event::RaiseFormat(Format::FOURTH), seconds(3)).unwrap();
    cluster.run_for(seconds(1));

    assert_eq!(numbered(&cluster), 4);
    cluster.create_disk(0, "after");
    cluster.kill(cluster.all());
    cluster.start(cluster.all());
    cluster.settle(seconds(20));
    assert_eq!(cluster.process(3).control.view().unwrap().disks().count(), 2);
}
