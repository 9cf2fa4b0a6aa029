//! The controller, as a process of its own, against a real cluster. The node plugin needs a kernel: see `platforms`.

mod support;

use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};
use std::{iter, thread};

use paddock_admin_types::{NodeState, VoterState};
use paddock_dev::Cluster;
use paddock_known_issue::expect_failure;
use paddock_nbd_client::{Client, Uri};
use support::proto::access::Mode;
use support::proto::*;
use support::{Controller, DRIVER, Service, access, at_least, new_volume, until};
use tempfile::TempDir;
use tonic::{Code, Status};

struct Site {
    csi: Controller,
    _driver: Service,
    cluster: Cluster,
    _folder: TempDir,
}

impl Site {
    fn new() -> Self {
        Self::with_nodes(3)
    }

    fn with_nodes(nodes: usize) -> Self {
        let (folder, cluster) = support::cluster(nodes);
        let socket = folder.path().join("csi");
        let driver = Service::start(DRIVER, |it| {
            it.arg("--socket")
                .arg(&socket)
                .arg("--config")
                .arg(support::project_admin(&cluster).join("admin.toml"))
        });
        until("the driver listens", || UnixStream::connect(&socket).is_ok());
        Self { csi: Controller(socket), _driver: driver, cluster, _folder: folder }
    }

    /// Attaches the volume, and opens it at that node's gateway.
    fn open(&self, volume: &Volume, node: &str, mode: Mode) -> Client {
        let token = &self.csi.attach(volume, node, access(mode, None)).unwrap().attachment["token"];
        let export = format!("{}~{token}", volume.id.split_once(':').unwrap().0);
        let uri = Uri::unix(self.cluster.client().unwrap().socket_of(node), &export);
        Client::open(&uri, Duration::from_secs(120)).unwrap()
    }

    fn delete(&self, volume: &Volume) -> Result<Empty, Status> {
        self.csi.call(async |it| it.delete_volume(Id { id: volume.id.clone() }).await)
    }

    fn snapshot(&self, volume: &Volume, name: &str) -> Result<Snapshot, Status> {
        let wanted = NewSnapshot { volume: volume.id.clone(), name: name.into() };
        Ok(self.csi.call(async |it| it.create_snapshot(wanted).await)?.snapshot.unwrap())
    }

    /// The ids on each page.
    fn snapshots(&self, query: SnapshotQuery) -> Vec<Vec<String>> {
        let fetch = |after| {
            self.csi
                .call(async |it| it.list_snapshots(SnapshotQuery { after, ..query.clone() }).await)
                .unwrap()
        };
        let pages = iter::successors(Some(fetch(String::new())), |page| {
            (!page.next.is_empty()).then(|| fetch(page.next.clone()))
        });
        pages.map(|page| page.entries.into_iter().map(|entry| entry.snapshot.unwrap().id).collect()).collect()
    }
}

#[test]
fn calls_can_be_repeated_and_a_late_one_never_meets_a_newer_volume_of_that_name() {
    let site = Site::new();
    let parameters = [("bytesPerSecond", "1M"), ("csi.storage.k8s.io/pvc/name", "db")]
        .map(|(key, it)| (key.into(), it.into()));
    let wanted = NewVolume { parameters: parameters.into(), ..new_volume("any name/é", 8) };
    let first = site.csi.create(wanted.clone()).unwrap();
    assert_eq!(site.csi.create(wanted.clone()).unwrap(), first);
    let attach = || site.csi.attach(&first, "g1", access(Mode::OnePod, Some("xfs"))).unwrap();
    assert_eq!(attach(), attach());
    for mebibytes in [16, 16, 12] {
        let growth = Growth { volume: first.id.clone(), size: at_least(mebibytes) };
        assert_eq!(
            site.csi.call(async |it| it.controller_expand_volume(growth).await).unwrap().bytes,
            16 << 20
        );
    }
    let disk = site.cluster.client().unwrap().disk(&first.id).unwrap();
    assert_eq!(
        (disk.size, disk.limits.bytes_per_second, &*disk.labels["claim"]),
        (16 << 20, Some(1 << 20), "db")
    );

    assert_eq!(site.delete(&first).unwrap_err().code(), Code::FailedPrecondition);
    site.csi.detach(&first, "g1");
    site.delete(&first).unwrap();
    let mut second = site.open(&site.csi.create(wanted).unwrap(), "g1", Mode::OneNode);
    site.csi.detach(&first, "g1");
    site.delete(&first).unwrap();
    second.write(0, &[1; 512]).unwrap();
}

#[test]
fn a_node_is_told_that_a_volume_is_unwritten_only_if_nothing_can_have_written_it() {
    let site = Site::new();
    let admin = site.cluster.client().unwrap();
    let is_unwritten = |volume: &Volume| {
        site.csi
            .attach(volume, "g1", access(Mode::OneNode, None))
            .unwrap()
            .attachment
            .contains_key("unwritten")
    };
    let volume = site.csi.create(new_volume("data", 8)).unwrap();
    until("every replica says that it has nothing", || is_unwritten(&volume));

    site.open(&volume, "g1", Mode::OneNode).write(4 << 20, &[1; 512]).unwrap();
    let source = Some(Source { snapshot: None, volume: Some(Id { id: volume.id.clone() }) });
    let clone = site.csi.create(NewVolume { source, ..new_volume("clone", 8) }).unwrap();
    assert!(!is_unwritten(&volume) && !is_unwritten(&clone));

    admin.flatten("clone").unwrap();
    until("it is flattened", || admin.disk("clone").unwrap().clone_of.is_none());
    assert!(!admin.disk("clone").unwrap().unwritten && !is_unwritten(&clone));
}

/// Kubernetes may have adopted it through an earlier controller, which left no trace of that.
#[test]
fn a_snapshot_that_the_driver_has_never_heard_of_outlives_its_volume() {
    let (site, night) = delete_a_volume_with_an_operator_s_snapshot();
    assert_eq!(site.snapshots(night).concat().len(), 1);
}

#[test]
fn a_snapshot_that_kubernetes_has_not_adopted_goes_with_its_volume() {
    let (site, night) = delete_a_volume_with_an_operator_s_snapshot();
    let is_gone = site.snapshots(night).concat().is_empty();
    expect_failure("it is kept", || assert!(is_gone, "it is kept"));
}

fn delete_a_volume_with_an_operator_s_snapshot() -> (Site, SnapshotQuery) {
    let site = Site::new();
    let volume = site.csi.create(new_volume("data", 8)).unwrap();
    site.cluster.client().unwrap().snapshot("data", "night-1").unwrap();
    site.delete(&volume).unwrap();
    (site, SnapshotQuery { snapshot: format!("{}@night-1", volume.id), ..SnapshotQuery::default() })
}

#[test]
fn a_volume_moves_to_another_node_only_once_the_first_is_fenced_even_if_that_hangs() {
    let site = Site::new();
    let volume = site.csi.create(new_volume("data", 8)).unwrap();
    let mut old = site.open(&volume, "g1", Mode::OneNode);
    old.write(0, &[1; 512]).unwrap();
    for (node, code) in [("g2", Code::FailedPrecondition), ("unknown", Code::NotFound)] {
        site.csi.detach(&volume, node);
        assert_eq!(site.csi.attach(&volume, node, access(Mode::OneNode, None)).unwrap_err().code(), code);
    }

    site.cluster.pause(&["g1"]).unwrap();
    site.csi.detach(&volume, "g1");
    let mut new = site.open(&volume, "g2", Mode::OneNode);
    site.cluster.resume(&["g1"]).unwrap();
    old.write(0, &[2; 512]).unwrap_err();
    assert_eq!(new.read(0, 512).unwrap(), [1; 512]);
}

#[test]
fn a_repeated_detachment_waits_for_the_nodes_that_could_still_serve_the_host() {
    let site = Site::with_nodes(5);
    let (admin, volume) = (site.cluster.client().unwrap(), site.csi.create(new_volume("data", 8)).unwrap());
    let attached = site.csi.attach(&volume, "g1", access(Mode::OneNode, None)).unwrap();
    let followers = || {
        let voters = admin.status().unwrap().voters.into_iter();
        Vec::from_iter(voters.filter(|it| it.state == VoterState::Voting).map(|it| it.node))
    };
    until("all nodes vote", || followers().len() == 4);
    let silent = &followers()[2..];
    site.cluster.pause(silent).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| admin.remove_attachment(&attached.attachment["token"]));
        until("the token is gone", || admin.attachments(None, None).unwrap().is_empty());
        site.csi.detach(&volume, "g1");
        assert!(admin.nodes().unwrap().iter().any(|node| node.state != NodeState::Up));
    });
}

#[test]
fn a_vm_migrates_although_an_earlier_one_has_lost_its_volume_and_runs_on() {
    let site = Site::new();
    let (accesses, parameters) =
        (vec![access(Mode::ManyWrite, None)], [("liveMigration".into(), "true".into())].into());
    let volume = site.csi.create(NewVolume { accesses, parameters, ..new_volume("vm", 8) }).unwrap();
    let [_elsewhere, beside_source] = ["n1", "g1"].map(|node| {
        let earlier = site.open(&volume, node, Mode::ManyWrite);
        site.csi.detach(&volume, node);
        earlier
    });
    let _source = site.open(&volume, "g1", Mode::ManyWrite);
    let refusal = site.csi.attach(&volume, "g2", access(Mode::ManyWrite, None)).unwrap_err();
    assert!(refusal.message().contains("may still run on g1"), "{refusal}");

    drop(beside_source);

    site.open(&volume, "g2", Mode::ManyWrite).write(0, &[1; 512]).unwrap();
}

#[test]
fn a_vm_s_volume_is_attached_to_both_sides_of_its_migration() {
    let site = Site::new();
    let (accesses, parameters) =
        (vec![access(Mode::ManyWrite, None)], [("liveMigration".into(), "true".into())].into());
    let volume = site.csi.create(NewVolume { accesses, parameters, ..new_volume("vm", 8) }).unwrap();
    let [mut source, mut destination] = ["g1", "g2"].map(|node| site.open(&volume, node, Mode::ManyWrite));

    source.write(0, &[1; 512]).unwrap();
    destination.write(512, &[2; 512]).unwrap();
    source.write(0, &[3; 512]).unwrap_err();
    site.csi.detach(&volume, "g1");
    assert_eq!(destination.read(511, 2).unwrap(), [1, 2]);
}

#[test]
fn snapshots_and_clones_have_their_source_s_data_and_outlive_it() {
    let site = Site::new();
    let volume = site.csi.create(new_volume("data", 8)).unwrap();
    let clone = |name, snapshot: Option<&str>, volume: Option<&str>| {
        let [snapshot, volume] = [snapshot, volume].map(|id| id.map(|id| Id { id: id.into() }));
        site.csi.create(NewVolume { source: Some(Source { snapshot, volume }), ..new_volume(name, 16) })
    };
    let mut writer = site.open(&volume, "g1", Mode::OneNode);
    let [monday, tuesday] = [(1, "monday"), (2, "tuesday")].map(|(byte, name)| {
        writer.write(0, &[byte; 512]).unwrap();
        site.snapshot(&volume, name).unwrap().id
    });
    writer.write(0, &[3; 512]).unwrap();
    let copy = clone("copy", None, Some(&volume.id)).unwrap();
    assert_eq!(site.snapshot(&volume, "monday").unwrap().id, monday);
    assert_eq!(site.snapshot(&copy, "monday").unwrap_err().code(), Code::AlreadyExists);
    assert_eq!(clone("copy", Some(&monday), None).unwrap_err().code(), Code::AlreadyExists);

    site.csi.detach(&volume, "");
    site.delete(&volume).unwrap();
    assert_eq!(
        site.snapshots(SnapshotQuery { max_entries: 1, ..SnapshotQuery::default() }),
        [[&*monday], [&*tuesday]]
    );
    let restored = clone("restored", Some(&monday), None).unwrap();
    for _ in 0..2 {
        site.csi.call(async |it| it.delete_snapshot(Id { id: monday.clone() }).await).unwrap();
    }
    assert_eq!(site.snapshots(SnapshotQuery { volume: volume.id, ..SnapshotQuery::default() }), [[tuesday]]);
    assert_eq!(clone("late", Some(&monday), None).unwrap_err().code(), Code::NotFound);
    for (volume, byte) in [(restored, 1), (copy, 3)] {
        assert_eq!(volume.bytes, 16 << 20);
        assert_eq!(site.open(&volume, "g2", Mode::OneNode).read(0, 512).unwrap(), [byte; 512]);
    }
}

#[test]
fn a_request_that_cannot_be_met_is_refused_and_creates_nothing() {
    let site = Site::new();
    site.csi.create(new_volume("taken", 8)).unwrap();
    let usual = || new_volume("data", 8);
    let used_as = |mode, kind| NewVolume { accesses: vec![access(mode, kind)], ..usual() };
    for (wanted, code) in [
        (new_volume("", 8), Code::InvalidArgument),
        (new_volume("data", -1), Code::InvalidArgument),
        (new_volume("data", i64::MAX >> 20), Code::InvalidArgument),
        (new_volume("taken", 9), Code::AlreadyExists),
        (NewVolume { size: Some(SizeRange { min_bytes: 1, max_bytes: 4095 }), ..usual() }, Code::OutOfRange),
        (
            NewVolume { parameters: [("replicas".into(), "2".into())].into(), ..usual() },
            Code::InvalidArgument,
        ),
        (used_as(Mode::ManyWrite, None), Code::InvalidArgument),
        (used_as(Mode::OneNode, Some("ntfs")), Code::InvalidArgument),
    ] {
        assert_eq!(site.csi.create(wanted.clone()).unwrap_err().code(), code, "{wanted:?}");
    }
    assert_eq!(site.cluster.client().unwrap().disks().unwrap().len(), 1);
}

/// Prints how long that takes.
#[test]
fn a_hundred_volumes_are_created_and_attached_at_once() {
    let Site { csi, cluster, .. } = &Site::new();
    for count in [1, 100] {
        let started = Instant::now();
        thread::scope(|scope| {
            for number in 0..count {
                scope.spawn(move || {
                    let volume = csi.create(new_volume(&format!("{number}-of-{count}"), 50 << 10)).unwrap();
                    csi.attach(&volume, "g1", access(Mode::OneNode, None)).unwrap();
                });
            }
        });
        println!("creating and attaching {count} took {:?}", started.elapsed());
    }
    assert_eq!(cluster.client().unwrap().attachments(None, Some("g1")).unwrap().len(), 101);
}

#[test]
fn a_class_chooses_the_pool_and_a_clone_from_another_pool_is_flattened_into_it() {
    let site = Site::new();
    site.cluster.ensure_pool("slow").unwrap();
    site.cluster.await_members(&site.cluster.add_to(Some("slow"), 3).unwrap()).unwrap();
    let in_pool = |name, pool: &str| NewVolume {
        parameters: [("pool".into(), pool.into())].into(),
        ..new_volume(name, 8)
    };
    let disk = |volume: &Volume| site.cluster.client().unwrap().disk(&volume.id).unwrap();

    let archive = site.csi.create(in_pool("archive", "slow")).unwrap();
    assert_eq!(disk(&archive).pool, "slow");
    assert_eq!(site.csi.create(in_pool("archive", "default")).unwrap_err().code(), Code::AlreadyExists);
    assert_eq!(site.csi.create(in_pool("other", "slwo")).unwrap_err().code(), Code::InvalidArgument);

    let source = Some(Source { volume: Some(Id { id: archive.id }), snapshot: None });
    let clone = site.csi.create(NewVolume { source, ..in_pool("clone", "default") }).unwrap();
    until("the clone is flattened", || disk(&clone).clone_of.is_none());
    assert_eq!(disk(&clone).pool, "default");
}
