//! What release 0.2.0 makes of today's messages, by a model of its decoder.

use paddock_known_issue::expect_failure;
use paddock_membership::Event;
use paddock_types::GatewayId;
use serde::Deserialize;

use crate::cluster::{Cluster, creation};
use crate::seconds;

/// A disk's access, as that release has it in its snapshots.
#[derive(Debug, PartialEq, Deserialize)]
enum OldAccess {
    Anyone,
    Only(GatewayId),
    Nobody,
}

/// It stops for a later format only once it has installed a state, and drops a snapshot that it cannot decode.
#[test]
fn a_node_of_release_0_2_0_with_an_empty_folder_can_decode_the_snapshot_that_would_stop_it() {
    let mut cluster = Cluster::of(3, 3);
    cluster.create_disk(0, "open");
    let Event::Command(command, from) = creation("private") else { panic!("that is no command") };
    cluster.order(0, Event::PrivateCreation(command, from), seconds(3)).unwrap();
    let old = cluster.add_node(0);
    cluster.start([old]);
    cluster.settle(seconds(3));

    let snapshot = cluster.process(old).control.view().unwrap();
    let decode = |disk| {
        let bytes = postcard::to_stdvec(&snapshot.disk_named(disk).unwrap().access).unwrap();
        postcard::from_bytes::<OldAccess>(&bytes)
    };
    assert_eq!(decode("open"), Ok(OldAccess::Anyone));
    let private = decode("private");
    expect_failure("it stays out", || assert!(private.is_ok(), "it stays out"));
}
