//! `paddock attachment`, and QEMU's own client with the tokens that it issues.

use std::thread;
use std::time::{Duration, Instant};

use paddock_admin_types::{
    AttachmentRole, Disk, DiskAttachment, IssuedAttachment, KeyKind, NewAttachment, NodeState, VoterState,
};
use paddock_dev::Options;
use paddock_known_issue::expect_failure;
use paddock_load::Client;
use paddock_load::nbd::{Map, Mapper};

use crate::nbd::qemu_io::QemuIo;
use crate::nbd::{complaint_of, listen, small_cluster, tool};
use crate::rig::{self, Rig, WAIT_TIMEOUT, succeed, until};

impl Rig {
    /// Takes the arguments of `attachment create`.
    pub(crate) fn issue(&self, arguments: &str) -> IssuedAttachment {
        self.json(&format!("attachment create {arguments}"))
    }

    /// Opens the disk beside whichever client has it on g1.
    pub(crate) fn reader(&self, disk: &str) -> Client {
        open(&self.issue(&format!("{disk} --host g1 --read-only"))).unwrap()
    }

    pub(crate) fn withdraw(&self, issued: &IssuedAttachment) {
        self.run(&format!("attachment remove {}", issued.attachment.token.as_ref().unwrap()));
    }
}

pub(crate) fn open(issued: &IssuedAttachment) -> Result<Client, String> {
    Client::open(&issued.uri.parse().unwrap(), WAIT_TIMEOUT).map_err(|error| error.to_string())
}

fn two_hosts() -> Rig {
    let rig = Rig::with(&Options { nodes: 3, gateways: 2, hold: Duration::from_secs(1), ..rig::options() });
    rig.run("disk create vm 16M");
    rig
}

#[test]
fn a_standby_s_first_write_succeeds_although_the_writer_s_token_was_never_used() {
    let rig = two_hosts();
    rig.issue("vm --host g1");
    let mut standby = open(&rig.issue("vm --host g2 --standby")).unwrap();

    let written = standby.write(0, &[1; 512]);

    expect_failure("it is hung up on", || assert!(written.is_ok(), "it is hung up on: {written:?}"));
}

#[test]
fn a_token_is_its_disk_s_only_key_from_any_process_until_it_is_removed() {
    let rig = two_hosts();
    let issued = rig.issue("vm --host g2");
    assert_eq!(rig.issue("vm --host g2").uri, issued.uri);
    succeed(tool(&format!("qemu-io -f raw {} -c", issued.uri)).arg("write -P 1 0 4k"));
    let mut guest = QemuIo::open(&rig, "g2", &issued.export, 3);

    rig.kill(&["g2"]).unwrap();
    until("the gateway is reported gone", || !rig.admin().gateway("g2").unwrap().running);
    for command in ["attachment create vm --host g1", "disk remove vm --yes", "disk detach vm"] {
        let refusal = rig.attempt(command);
        let said = String::from_utf8_lossy(&refusal.stderr);
        assert!(
            refusal.status.code() == Some(6) && said.contains("paddock attachment remove"),
            "{command}: {said}"
        );
    }
    rig.start(&["g2"]).unwrap();
    rig.await_service().unwrap();
    guest.run("read -q -P 1 0 4k");
    for export in ["vm", "vm/another"] {
        let refusal = complaint_of(&mut tool(&format!("qemu-img info {}", rig.uri(export))));
        assert!(refusal.contains("admits only its tokens"), "{refusal}");
    }
    let refusal = complaint_of(&mut tool(&format!("qemu-img info {}", rig.uri(&issued.export))));
    assert!(refusal.contains("no such token for gateway g1"), "{refusal}");

    rig.withdraw(&issued);
    rig.withdraw(&issued);

    guest.begin("write -q -P 2 0 4k");
    assert!(guest.complaint().contains("Input/output error"));
    assert!(open(&issued).is_err_and(|refusal| refusal.contains("no such token")));
    assert_eq!(rig.client("vm").read(0, 1).unwrap(), [1]);
}

#[test]
fn a_paused_host_writes_nothing_once_its_token_s_removal_has_returned() {
    let rig = two_hosts();
    let old = rig.issue("vm --host g1");
    let mut guest = QemuIo::open(&rig, "g1", &old.export, 3);
    rig.pause(&["g1"]).unwrap();
    guest.begin("write -q -P 1 0 4k");

    rig.withdraw(&old);
    let mut next = open(&rig.issue("vm --host g2")).unwrap();
    next.write(0, &[2]).unwrap();
    rig.resume(&["g1"]).unwrap();

    assert!(guest.complaint().contains("failed"));
    assert_eq!(next.read(0, 1).unwrap(), [2]);
}

#[test]
fn a_standby_reads_and_takes_over_by_its_first_write_or_the_writer_s_removal() {
    let rig = two_hosts();
    let first = rig.issue("vm --host g1");
    let mut source = open(&first).unwrap();
    let cancelled = rig.issue("vm --host g2 --standby");
    source.write(0, &[1]).unwrap();
    assert_eq!(open(&cancelled).unwrap().read(0, 1).unwrap(), [1]);
    rig.withdraw(&cancelled);
    source.write(0, &[2]).unwrap();

    let second = rig.issue("vm --host g2 --standby");
    let mut destination = open(&second).unwrap();
    destination.write(0, &[3]).unwrap();
    assert!(source.write(0, &[4]).is_err() && open(&first).is_err());

    let back = rig.issue("vm --host g1 --standby");
    assert_eq!(back.attachment.role, AttachmentRole::Standby);
    rig.withdraw(&second);
    let disk: Disk = rig.json("disk info vm");
    assert_eq!((disk.attached_to.as_deref(), disk.migrating_to), (Some("g1"), None));
    assert!(destination.write(0, &[4]).is_err());
    assert_eq!(open(&back).unwrap().read(0, 1).unwrap(), [3]);
}

#[test]
fn a_read_only_token_reads_beside_a_guest_on_its_host_and_a_snapshot_s_on_any() {
    let rig = two_hosts();
    let mut guest = QemuIo::open(&rig, "g1", "vm", 3);
    guest.run("write -q -P 1 0 4k");
    rig.run("disk snapshot vm nightly");
    let near = rig.issue("vm --host g1 --read-only --label backup");
    let [far, snapshot] = ["vm --host g2 --read-only", "vm@nightly --host g2"].map(|it| rig.issue(it));

    succeed(&mut tool(&format!("qemu-img info {}", near.uri)));
    let mut reader = open(&near).unwrap();
    guest.run("write -q -P 2 0 4k");
    assert_eq!(reader.read(0, 1).unwrap(), [2]);
    assert!(reader.write(0, &[3]).is_err());
    assert!(open(&far).is_err_and(|refusal| refusal.contains("works only there")));
    assert_eq!(open(&snapshot).unwrap().read(0, 1).unwrap(), [1]);

    let listed: Vec<DiskAttachment> = rig.json("attachment list vm --host g1");
    let listed = Vec::from_iter(listed.into_iter().map(|it| (it.key, it.role, it.label, it.connected)));
    let expected = [
        (KeyKind::Process, AttachmentRole::Writer, None, true),
        (KeyKind::Token, AttachmentRole::Reader, Some("backup".to_owned()), true),
    ];
    assert_eq!(listed, expected);

    rig.run("disk remove vm@nightly --yes");
    rig.run("disk snapshot vm nightly");
    assert!(open(&snapshot).is_err(), "the token reads a later snapshot");
}

#[test]
fn a_token_works_over_tcp_and_a_mistyped_one_is_refused_and_removes_nothing() {
    let rig = small_cluster(1);
    rig.run("disk create vm 16M");
    let (address, issued) = (listen(&rig), rig.issue("vm --host g1"));
    let cut_short = &issued.export[..issued.export.len() - 1];

    assert!(
        complaint_of(&mut tool(&format!("qemu-img info nbd://{address}/{cut_short}")))
            .contains("no attachment's token")
    );
    assert_eq!(
        rig.attempt(&format!("attachment remove {}", &cut_short["vm~".len()..])).status.code(),
        Some(2)
    );
    let last = if issued.export.ends_with('0') { '1' } else { '0' };
    assert!(
        rig.run(&format!("attachment remove {}{last}", &cut_short["vm~".len()..])).starts_with("no disk has")
    );
    for arguments in ["vm --host nowhere", "other --host g1", "vm@never --host g1"] {
        assert_eq!(
            rig.attempt(&format!("attachment create {arguments}")).status.code(),
            Some(5),
            "{arguments}"
        );
    }
    assert!(rig.run("audit nowhere").contains("there is no gateway named nowhere"));

    succeed(tool(&format!("qemu-io -f raw nbd://{address}/{} -c", issued.export)).arg("write 0 4k"));
    assert!(
        rig.run(&format!("attachment remove {}", issued.attachment.token.unwrap())).starts_with("removed")
    );
}

#[test]
fn commands_name_the_token_that_has_a_disk_and_list_only_what_exists() {
    let rig = small_cluster(1);
    rig.run("disk create vm 16M");
    rig.run("disk snapshot vm nightly");
    rig.issue("vm@nightly --host g1");
    assert!(!rig.json::<Disk>("disk info vm").needs_token);
    rig.issue("vm --host g1");

    let export = rig.attempt(&format!("disk export vm {}", rig.dir().join("vm.raw").display())).stderr;
    for said in [rig.attempt("disk info vm").stdout, export] {
        let said = String::from_utf8_lossy(&said);
        assert!(said.contains("paddock attachment list vm") && !said.contains("may reconnect"), "{said}");
    }
    let listed = |filter| {
        let all: Vec<DiskAttachment> = rig.json(&format!("attachment list {filter}"));
        Vec::from_iter(all.into_iter().map(|it| it.disk))
    };
    assert_eq!(listed("vm --host g1"), ["vm", "vm@nightly"]);
    assert_eq!(listed("vm@nightly"), ["vm@nightly"]);
    for filter in ["vm@never", "--host nowhere"] {
        assert_eq!(rig.attempt(&format!("attachment list {filter}")).status.code(), Some(5), "{filter}");
    }
}

#[test]
fn a_token_that_has_lost_a_connection_gets_every_dirty_bitmap_but_a_later_one_of_that_name() {
    let rig = small_cluster(1);
    rig.run("disk create vm 16M");
    let back_up = |issued: &IssuedAttachment, night: u32| {
        Mapper::open(&rig.process("g1").socket, &issued.export, Map::ChangedSince(&format!("night-{night}")))
    };
    let kept = rig.issue("vm --host g1 --read-only");
    for night in 0..=20 {
        rig.run(&format!("disk snapshot vm night-{night}"));
    }
    let _lost = back_up(&kept, 0).unwrap();
    rig.kill(&["g1"]).unwrap();
    rig.start(&["g1"]).unwrap();
    rig.await_service().unwrap();

    // Unlike `back_up`, this program closes its connections with `NBD_CMD_DISC`.
    let uri = format!("nbd+unix:///{}?socket={}", kept.export, rig.process("g1").socket.display());
    for night in 1..=20 {
        succeed(&mut tool(&format!("nbdinfo --map=qemu:dirty-bitmap:night-{night} {uri}")));
    }
    for night in 0..2 {
        rig.run(&format!("disk remove vm@night-{night} --yes"));
        rig.run(&format!("disk snapshot vm night-{night}"));
    }

    back_up(&kept, 1).unwrap();
    let refusal = back_up(&kept, 0).err().expect("a bitmap that may be in use was forgotten");
    assert!(refusal.to_string().contains("a new name or token"), "{refusal}");
    back_up(&rig.issue("vm --host g1 --read-only --label next"), 0).unwrap();
}

/// The next night's connection looks just like the last night's that reconnects.
#[test]
fn a_token_gets_the_next_night_s_dirty_bitmap_after_a_backup_that_was_killed() {
    let rig = small_cluster(1);
    rig.run("disk create vm 16M");
    rig.run("disk snapshot vm nightly");
    let export = rig.issue("vm --host g1 --read-only").export;
    let back_up = || Mapper::open(&rig.process("g1").socket, &export, Map::ChangedSince("nightly"));
    drop(back_up().unwrap());
    rig.run("disk remove vm@nightly --yes");
    rig.run("disk snapshot vm nightly");

    let next = back_up().map(drop);

    paddock_known_issue::expect_failure("a new name or token", || next.unwrap());
}

#[test]
fn a_repeated_command_that_finds_nothing_to_remove_waits_for_the_nodes_that_could_still_serve_the_host() {
    let rig = Rig::with(&Options { nodes: 5, lease: Duration::from_secs(4), ..rig::options() });
    let commands = [("a", "disk unmap a --host g1"), ("b", "disk remove b --force --yes")];
    for (disk, _) in commands {
        rig.run(&format!("disk create {disk} 4M"));
        rig.admin().create_attachment(&NewAttachment::writer(disk, "g1", "disk map")).unwrap();
    }
    rig.settle();
    let followers = rig.status().voters.into_iter().filter(|it| it.state != VoterState::Leading);
    let silent = Vec::from_iter(followers.map(|it| it.node).take(2));
    rig.pause(&silent).unwrap();
    let rig = &rig;
    thread::scope(|scope| {
        for (disk, command) in commands {
            scope.spawn(move || rig.attempt(command));
            scope.spawn(move || {
                let admin = rig.admin();
                until("the token is gone", || {
                    admin.attachments(None, None).unwrap().iter().all(|it| it.disk != disk)
                });
                rig.attempt(command);
                assert!(admin.nodes().unwrap().iter().any(|node| node.state != NodeState::Up), "{command}");
            });
        }
    });
}

#[test]
fn a_token_leaves_the_list_only_once_no_quorum_can_serve_its_client() {
    let rig = Rig::with(&Options { nodes: 5, lease: Duration::from_secs(4), ..rig::options() });
    rig.run("disk create vm 4M");
    let issued = rig.issue("vm --host g1");
    let _client = open(&issued).unwrap();
    rig.settle();
    let followers = rig.status().voters.into_iter().filter(|it| it.state != VoterState::Leading);
    rig.pause(&Vec::from_iter(followers.map(|it| it.node).take(2))).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| rig.withdraw(&issued));
        let admin = rig.admin();

        until("the token is gone", || admin.attachments(None, None).unwrap().is_empty());

        assert!(
            admin.nodes().unwrap().iter().any(|node| node.state != NodeState::Up),
            "it may still be served"
        );
    });
}

/// A gateway that is fenced can log no floor, and leaves the disk unclean.
#[test]
fn a_token_s_removal_lets_its_gateway_finish_a_close_beside_two_silent_replicas() {
    let rig = Rig::with(&Options { nodes: 6, ..rig::options() });
    rig.run("disk create vm 4M");
    let issued = rig.issue("vm --host g1");
    let mut silent = rig.replicas("vm", 0);
    silent.sort_by_cached_key(|name| rig.member(name).voter == Some(VoterState::Leading));
    let admin = rig.admin_at(&silent.pop().unwrap());
    let mut client = open(&issued).unwrap();
    rig.pause(&silent[..1]).unwrap();
    client.write(0, &[1]).unwrap();
    rig.pause(&silent[1..]).unwrap();
    drop(client);

    let began = Instant::now();
    thread::scope(|scope| {
        let removal = scope.spawn(|| admin.remove_attachment(issued.attachment.token.as_ref().unwrap()));
        until("the token is removed", || admin.disk("vm").is_ok_and(|disk| !disk.needs_token));
        let (has_given_up, disk) = (began.elapsed() >= Duration::from_secs(2), admin.disk("vm"));
        rig.resume(&silent).unwrap();
        assert!(has_given_up || !disk.unwrap().unclean, "the gateway was fenced at once");
        removal.join().unwrap().unwrap();
    });
}

#[test]
fn disk_info_gives_a_vm_the_token_that_an_operator_has_issued_but_not_a_platform_s() {
    let rig = two_hosts();
    let settings = || rig.json::<paddock_admin_types::Connection>("disk info vm");
    let platform_s = rig.issue("vm --host g1 --label platform").attachment.token.unwrap();
    assert!(settings().libvirt.contains("name='vm'"));
    rig.run(&format!("attachment remove {platform_s}"));

    let export = rig.issue("vm --host g1").export;

    assert!(settings().libvirt.contains(&format!("name='{export}'")));
    assert!(settings().qemu.contains(&format!("export={export},")));
    assert!(!settings().uri.contains(&export));
}
