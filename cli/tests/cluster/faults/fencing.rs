//! Stale writers: a gateway that was replaced, and a request of an epoch that is over (fencing rule).

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::{Events, Poll};
use paddock_admin_types::Disk;
use paddock_credentials::{Credential, Identity};
use paddock_daemon::Config;
use paddock_dev::Options;
use paddock_load::nbd::{self, Address};
use paddock_net::{Directory, Endpoint, Lane, LinkEvent, Links};
use paddock_types::{
    BlockRange, Blocks, DiskId, Epoch, Generation, NodeId, ObjectIndex, Position, Stamp, Version,
};
use paddock_wire::{Class, FencingToken, Refusal, Reply, ReplyBody, Request, RequestBody, RequestId};

use super::{DISKS, NEW, OLD, crowded};
use crate::rig::{self, Rig, WAIT_TIMEOUT, keeps_writing};

const STALE_REFUSALS: &str = "paddock_stale_epoch_refusals_total";

#[test]
fn a_paused_gateway_that_wakes_after_a_takeover_writes_nothing() {
    let rig = Rig::with(&Options { gateways: 2, ..rig::options() });
    let mut disks = rig.filled_disks(DISKS);
    rig.run("disk create probe 4M");
    let mut old_guest = rig.client("probe");
    disks.options.timeout = 2 * rig::options().lease;
    let load = disks.start(&crowded()).unwrap();
    keeps_writing(&load);

    // Writes pile up in the frozen gateway's sockets, and their guests give up on them.
    rig.pause(&["g1"]).unwrap();
    old_guest.timeout = Duration::from_secs(1);
    assert!(matches!(old_guest.write(0, &OLD), Err(nbd::Error::TimedOut(_))));
    let report = load.stop();
    assert!(report.errors > 0 && report.violations.is_empty(), "{report}");

    let successor = rig.process("g2").socket;
    for disk in (1..=DISKS).map(|number| format!("vm-{number}")).chain(["probe".to_owned()]) {
        rig.run(&format!("disk take-over {disk} --yes"));
    }
    let mut new_guest = nbd::Client::open(&nbd::Uri::unix(&successor, "probe"), WAIT_TIMEOUT).unwrap();
    new_guest.write(0, &NEW).unwrap();
    disks.move_to(&Address::Unix(successor));
    disks.options.timeout = WAIT_TIMEOUT;
    disks.read_back().unwrap().assert_clean();
    let load = disks.start(&crowded()).unwrap();

    rig.resume(&["g1"]).unwrap();
    old_guest.timeout = WAIT_TIMEOUT;
    let answer = old_guest.wait();
    assert!(!matches!(answer, Ok(_) | Err(nbd::Error::TimedOut(_))), "{answer:?}");
    keeps_writing(&load);
    load.stop().assert_clean();
    assert_eq!(new_guest.read(0, 4096).unwrap(), NEW);
    rig.read_back_from_every_pair(&mut disks);
}

#[test]
fn the_disks_of_a_dead_host_open_on_another_without_an_operator() {
    let rig = Rig::with(&Options { gateways: 2, hold: Duration::from_secs(2), ..rig::options() });
    let mut disks = rig.filled_disks(DISKS);
    let load = disks.start(&crowded()).unwrap();
    keeps_writing(&load);

    rig.kill(&["g1"]).unwrap();
    let report = load.stop();
    assert!(report.violations.is_empty(), "{report}");

    rig::until("the hold is over", || rig.admin().disks().unwrap().iter().all(|disk| !disk.in_use));
    disks.move_to(&Address::Unix(rig.process("g2").socket));
    disks.read_back().unwrap().assert_clean();
    let load = disks.start(&crowded()).unwrap();
    rig.start(&["g1"]).unwrap();
    keeps_writing(&load);
    load.stop().assert_clean();
    rig.read_back_from_every_pair(&mut disks);
}

#[test]
fn a_write_of_an_older_epoch_on_a_fresh_connection_is_refused_counted_and_changes_nothing() {
    let rig = Rig::new();
    rig.run("disk create probe 4M");
    let mut guest = rig.client("probe");
    guest.write(0, &OLD).unwrap();
    let old_epoch = rig.status().epoch;
    rig.stop(&["n9"]).unwrap();
    rig.start(&["n9"]).unwrap();
    rig.settle();
    let epoch = rig.status().epoch;
    let replicas = rig.replicas("probe", 0);

    // With the gateway's own credential and generation, and a stamp above any, only the epoch is wrong.
    let generation = Generation(rig.json::<Disk>("disk info probe").generation);
    let version = Version::untagged(Stamp { generation, sequence: 1 << 40 });
    let blocks = Blocks::uniform(BlockRange::new(0, 1), version, Bytes::from_static(&NEW));
    let fence = FencingToken { disk: DiskId(1), generation };
    let ask = RequestBody::Write {
        token: fence,
        index: ObjectIndex(0),
        blocks,
        kind: paddock_wire::WriteKind::Ordinary,
    };
    let write_under = |epoch, replica: &str| {
        let request = Request {
            id: RequestId(1),
            epoch: Epoch(epoch),
            position: Position(generation.0),
            revision: Position(0),
            class: Class::Ordinary,
            body: ask.clone(),
        };
        rig.ask_as("g1", replica, &request)
    };

    for replica in &replicas {
        rig::until("the replica has the epoch", || rig.metric(replica, "paddock_epoch") == epoch);
        let refusals = rig.metric(replica, STALE_REFUSALS);
        let answer = write_under(old_epoch, replica);
        assert!(matches!(answer, ReplyBody::Refused(Refusal::Stale(_))), "{answer:?}");
        rig::until("the refusal is counted", || rig.metric(replica, STALE_REFUSALS) == refusals + 1);
    }
    assert_eq!(guest.read(0, 4096).unwrap(), OLD);

    // The same write under the current epoch does land, so nothing else kept it out.
    assert!(replicas.iter().all(|replica| write_under(epoch, replica) == ReplyBody::Done));
    assert_eq!(guest.read(0, 4096).unwrap(), NEW);
}

struct OneNode(SocketAddr);

impl Directory for OneNode {
    fn address(&self, _: NodeId) -> Option<SocketAddr> {
        Some(self.0)
    }

    fn is_revoked(&self, _: &Identity) -> bool {
        false
    }
}

impl Rig {
    fn config(&self, name: &str) -> Config {
        Config::load(self.process(name).command.last().unwrap().as_ref()).unwrap()
    }

    /// Sends one request to a node, on a new connection that shows the credential of `sender`.
    fn ask_as(&self, sender: &str, node: &str, request: &Request) -> ReplyBody {
        let credential = Credential::load(&self.config(sender).credential).unwrap();
        let directory = Arc::new(OneNode(self.config(node).node.unwrap().address));
        let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(8));
        let mut links =
            Links::new(Endpoint::new(&credential, None, directory), Lane::Data, poll.registry()).unwrap();
        links.send(NodeId::of(node).drive(1), |head| request.encode(head));
        let deadline = Instant::now() + WAIT_TIMEOUT;
        while Instant::now() < deadline {
            links.flush();
            poll.poll(&mut events, Some(Duration::from_millis(10))).unwrap();
            for event in events.iter() {
                assert!(links.ready(event));
            }
            match links.poll() {
                Some(LinkEvent::DriveReply { frame, .. }) => return Reply::decode(frame).unwrap().body,
                Some(event) => panic!("{event:?}"),
                None => {}
            }
        }
        panic!("{node} did not answer");
    }
}
