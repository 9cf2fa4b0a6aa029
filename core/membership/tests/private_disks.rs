//! What the nodes allow a gateway, honest or not, to do with a disk that a project's credential has made.

mod cluster;

use cluster::{Cluster, GIB, admin_of, vm_on};
use paddock_known_issue::expect_failure;
use paddock_membership::*;
use paddock_types::Peer;

/// d1 is private, and has the snapshots `monday` and `tuesday`.
fn with_private_disk() -> (Cluster, GatewayProcess) {
    with_private_disk_in(Cluster::new(3, 3))
}

fn with_private_disk_in(mut cluster: Cluster) -> (Cluster, GatewayProcess) {
    let mut command = Command::create_disk("d1", GIB);
    command.default_to_project("shop");
    let from =
        Provenance { seen: cluster.state.position(), era: None, caller: Some(admin_of("shop")), time: 0 };
    let is_early = !cluster.state.has(DISK_SERVICE);
    cluster
        .order(if is_early { Event::Command(command, from) } else { cluster.state.event_for(command, from) })
        .unwrap();
    for name in ["monday", "tuesday"] {
        cluster.command(Command::Snapshot { disk: cluster.disk("d1").id, name: name.into() }).unwrap();
    }
    let host = cluster.hello("g1", 1);
    (cluster, host)
}

impl Cluster {
    fn issue(&mut self, to: GatewayProcess, snapshot: Option<&str>, role: Role) -> Token {
        let (disk, snapshot) = (self.disk("d1").id, snapshot.map(str::to_owned));
        let token = NewToken { snapshot, host: to.gateway, role, label: String::new(), random: [0; 12] };
        self.command(Command::CreateToken { disk, token: Box::new(token) }).unwrap();
        self.state.tokens_at(to.gateway).next().unwrap().1
    }

    /// Whether the replicas answer the host's reads of `monday`, of `tuesday` and of the disk.
    fn reads_of(&self, host: GatewayProcess) -> [bool; 3] {
        let disk = self.disk("d1");
        let is_shown =
            |index: usize| !self.state.is_withheld(host.gateway, disk.history.snapshots[index].layer);
        [is_shown(0), is_shown(1), self.state.may_read(host.gateway, disk)]
    }
}

#[test]
fn a_gateway_that_is_not_trusted_can_neither_read_nor_take_nor_disturb_a_private_disk() {
    let (mut cluster, host) = with_private_disk();
    let before = cluster.disk("d1").clone();

    _ = cluster.order(cluster.step(host, vm_on(host), Step::Connect));
    assert!(cluster.attach(host).is_err());

    assert_eq!((cluster.disk("d1"), cluster.reads_of(host)), (&before, [false; 3]));
    let probe = Event::ProbeOwner { disk: before.id, generation: before.generation };
    assert!(probe.speaks_for_another(Peer::Gateway(host.gateway), &cluster.state));

    cluster
        .command(Command::SetTrust { project: "shop".into(), host: host.gateway, is_trusted: true })
        .unwrap();
    assert_eq!((cluster.reads_of(host), cluster.open(host)), ([true; 3], Ok(())));
}

#[test]
fn a_snapshot_s_token_gives_its_host_neither_later_data_nor_the_right_to_write() {
    let (mut cluster, host) = with_private_disk();
    let token = cluster.issue(host, Some("monday"), Role::Reader);

    for key in [Key::issued(token), vm_on(host)] {
        _ = cluster.order(cluster.step(host, key, Step::Connect));
        assert!(cluster.attach(host).is_err());
    }

    assert_eq!(cluster.reads_of(host), [true, false, false]);
}

#[test]
fn a_host_writes_a_private_disk_only_with_a_writer_s_token_and_keeps_no_right_after_its_last_token() {
    for role in [Role::Reader, Role::Writer] {
        let (mut cluster, host) = with_private_disk();
        let token = cluster.issue(host, None, role);
        cluster.connect(host, Key::issued(token)).unwrap();
        assert_eq!(cluster.attach(host).is_ok(), role == Role::Writer, "a reader's host can write");
        cluster.order(cluster.step(host, Key::issued(token), Step::End)).unwrap();
        assert_eq!(cluster.reads_of(host), [true; 3]);
        _ = cluster.order(cluster.step(host, vm_on(host), Step::Connect));

        cluster.command(Command::RemoveToken(token)).unwrap();

        assert_eq!((cluster.reads_of(host), cluster.disk("d1").attachment), ([false; 3], None), "{role:?}");
    }
}

#[test]
fn a_gateway_that_is_distrusted_and_evicted_loses_the_snapshots_that_it_had_open() {
    let (mut cluster, by) = with_private_disk();
    let set_trust = |is_trusted| Command::SetTrust { project: "shop".into(), host: by.gateway, is_trusted };
    cluster.command(set_trust(true)).unwrap();
    let status = cluster.state.export_status("d1@monday", by.gateway).unwrap();
    let (disk, snapshot, replaces) = (status.disk.id, status.snapshot, status.version);
    let steps = vec![KeyStep::new(vm_on(by), Step::Connect, Vec::new())];
    let report = KeyReport { disk, snapshot, by, replaces, serial: 1, steps, is_unwritten: false };
    cluster.order(OwnerEvent::Report(report).into()).unwrap();
    cluster.command(set_trust(false)).unwrap();
    assert_eq!(cluster.reads_of(by), [true, false, false]);

    cluster.command(Command::Evict { host: by.gateway, force: true }).unwrap();

    assert_eq!(cluster.reads_of(by), [false; 3]);
}

#[test]
fn a_gateway_cannot_read_a_project_s_disk_from_before_format_3() {
    let settings = Settings { format: Format::FIRST, ..Settings::default() };
    let (cluster, host) = with_private_disk_in(Cluster::founded_with(settings, 3, 3));
    let reads = cluster.reads_of(host);
    expect_failure("it is open", || assert_eq!(reads, [false; 3], "it is open"));
}

#[test]
fn a_host_that_is_not_trusted_opens_a_private_disk_only_as_its_import_and_only_while_it_is_empty() {
    let (mut cluster, copy) = (Cluster::new(3, 3), CopyId(7));
    let [importer, stranger] = ["g1", "g2"].map(|name| cluster.hello(name, 1));
    let new = NewDisk { name: "d1".into(), size: GIB, labels: Labels::default(), pool: None };
    let from = Provenance { seen: cluster.state.position(), era: None, caller: None, time: 0 };
    cluster.order(Event::PrivateCreation(Command::BeginImport { new, copy }, from)).unwrap();
    let try_as = |cluster: &mut Cluster, host: GatewayProcess, key| {
        _ = cluster.order(cluster.step(host, key, Step::Connect));
        cluster.state.may_read(host.gateway, cluster.disk("d1"))
    };

    assert!(
        !try_as(&mut cluster, stranger, vm_on(stranger))
            && !try_as(&mut cluster, stranger, Key::Copy(CopyId(8)))
    );
    assert!(try_as(&mut cluster, importer, Key::Copy(copy)));
    assert!(!try_as(&mut cluster, stranger, Key::Copy(copy)));

    cluster.command(Command::FinishCopy { disk: cluster.disk("d1").id, copy, snapshot: None }).unwrap();
    cluster.order(cluster.step(importer, Key::Copy(copy), Step::End)).unwrap();
    assert!(
        !try_as(&mut cluster, importer, Key::Copy(copy)) && !try_as(&mut cluster, importer, vm_on(importer))
    );
}
