//! `paddock mirror` between two real clusters.

mod endings;
mod faults;
mod names;
mod surprises;
mod terms;
mod upgrades;

use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;

use paddock_admin_types::AuditFilter;
use paddock_nbd_client::Client;
use serde::Deserialize;

use super::executioner::Executioner;
use super::points::refused;
use super::s3::Server;
use super::{Guest, MIB, READ_BYTES, bash, contents};
use crate::documents::blocks;
use crate::nbd::small_cluster;
use crate::rig::{Background, Rig, succeed, until};

const GUIDE: &str = include_str!("../../../../../docs/disaster-recovery.md");
const DISKS: [&str; 2] = ["data", "log"];
const BLOCK: usize = 4096;
const BLOCKS: u64 = 256;

/// What `mirror status --json` says of a group.
#[derive(Debug, Deserialize)]
struct Group {
    group: String,
    state: String,
    term: u32,
    disks: Vec<String>,
    as_of: Option<u64>,
    lagging: bool,
}

fn group(rig: &Rig) -> Group {
    rig.json::<Vec<Group>>("mirror status").remove(0)
}

/// Two sites, of which the first is the source of the group `db`. `shell` gives each one's shell.
fn link(sites: [&Rig; 2], options: &str, store: &str, shell: impl Fn(&Rig, &str) -> Command) {
    for disk in DISKS {
        sites[0].run(&format!("disk create {disk} 2M --label mirror=dr --label vm=db"));
    }
    let enable =
        format!("paddock mirror enable dr --label mirror=dr --group-by vm {options} --store {store}");
    succeed(&mut shell(sites[0], &enable));
    let key = sites[0].dir().join("mirror.key");
    succeed(&mut shell(
        sites[1],
        &format!("paddock mirror follow dr --store {store} --key {}", key.display()),
    ));
}

/// Links the sites through an S3 server that they reach by way of the executioner.
fn link_by_s3(sites: [&Rig; 2], options: &str) -> (Server, Executioner) {
    let server = Server::beside(sites[0]);
    let executioner = Executioner::before(&server);
    let store = format!("s3://backups/dr --endpoint http://{}", executioner.address);
    link(sites, options, &store, |rig, script| server.bash(rig, script));
    (server, executioner)
}

fn sync(source: &Rig, standby: &Rig) {
    source.run("mirror run --once");
    standby.run("mirror run --once");
}

/// A guest that writes each number to its place in `data`, and only then to `log`.
struct Counter {
    disks: [Client; 2],
    last: u64,
}

fn place_of(number: u64) -> usize {
    usize::try_from(number % BLOCKS).unwrap() * BLOCK
}

impl Counter {
    fn at(rig: &Rig, last: u64) -> Self {
        Self { disks: DISKS.map(|disk| rig.client(disk)), last }
    }

    fn count(&mut self, numbers: u64) -> u64 {
        for _ in 0..numbers {
            self.last += 1;
            for disk in &mut self.disks {
                disk.write(place_of(self.last) as u64, &self.last.to_le_bytes().repeat(BLOCK / 8)).unwrap();
            }
        }
        self.last
    }
}

/// The last number in `log`. Both exports must be, byte for byte, as they were at one moment.
#[track_caller]
fn moment_of(rig: &Rig, suffix: &str) -> u64 {
    let [data, log] = DISKS.map(|disk| {
        let found = contents(rig, &format!("{disk}{suffix}"));
        let last =
            found.chunks(BLOCK).map(|it| u64::from_le_bytes(it[..8].try_into().unwrap())).max().unwrap();
        let mut expected = vec![0; found.len()];
        for number in last.saturating_sub(BLOCKS - 1)..=last {
            expected[place_of(number)..][..BLOCK].copy_from_slice(&number.to_le_bytes().repeat(BLOCK / 8));
        }
        assert!(found == expected, "{disk}{suffix} has never been like this");
        last
    });
    assert!(data == log || data == log + 1, "data has {data}, and log has {log}");
    log
}

#[track_caller]
fn rehearsed_moment(standby: &Rig) -> u64 {
    standby.run("mirror rehearse dr");
    let moment = moment_of(standby, "-rehearsal");
    until("the clones are deleted", || standby.attempt("mirror rehearse dr --end").status.success());
    moment
}

fn admits_a_guest(rig: &Rig) -> bool {
    match Client::open(&rig.uri("data"), std::time::Duration::from_secs(60)) {
        Err(error) if error.to_string().contains("is a mirror's standby") => false,
        opened => opened.map(|_| true).unwrap(),
    }
}

fn exception(rig: &Rig, code: &str) -> Option<String> {
    rig.status().exceptions.into_iter().find(|it| it.code == code).map(|it| it.message)
}

fn service(rig: &Rig) -> Background {
    Background::spawn(rig.command("mirror run").stdout(Stdio::null()))
}

/// Ends the guest also if the test fails.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[test]
fn a_running_guest_s_disks_follow_through_a_cut_link_and_take_over_at_one_moment_and_fail_back() {
    let (a, b) = (small_cluster(1), small_cluster(1));
    let (_server, link) = link_by_s3([&a, &b], "--lag 2s");
    let audited =
        || [&a, &b].map(|rig| rig.admin().audit_log(&AuditFilter::default()).unwrap().entries.len());
    let (is_stopped, written) = (AtomicBool::new(false), AtomicU64::new(0));
    let mut services = [&a, &b].map(|rig| Some(service(rig)));
    let follows = || {
        let wanted = written.load(Ordering::Relaxed) + 1;
        until("the standby has a later moment", || !group(&b).lagging && rehearsed_moment(&b) >= wanted);
    };

    let promoted = thread::scope(|scope| {
        let _stop = Stop(&is_stopped);
        scope.spawn(|| {
            let mut guest = Counter::at(&a, 0);
            while !is_stopped.load(Ordering::Relaxed) {
                written.store(guest.count(1), Ordering::Relaxed);
                thread::sleep(std::time::Duration::from_millis(2));
            }
        });
        until("the standby has its disks", || !b.json::<Vec<Group>>("mirror status").is_empty());
        follows();
        assert!(!admits_a_guest(&b));
        refused(&b, "mirror promote dr", "not_demoted");

        let (before, point) = (audited(), || b.admin().disk("log").unwrap().mirror.unwrap().snapshot);
        for _ in 0..2 {
            let earlier = point();
            until("another point", || point() != earlier);
        }
        assert_eq!(audited(), before, "the routine is not audited");

        link.cut(Some(""));
        until("both sites tell", || [&a, &b].iter().all(|rig| exception(rig, "MIRROR_LAGGING").is_some()));
        link.cut(None);
        follows();
        until("both sites are content", || {
            [&a, &b].iter().all(|rig| exception(rig, "MIRROR_LAGGING").is_none())
        });

        services[1] = None;
        until("the runner is missed", || {
            exception(&b, "MIRROR_LAGGING").is_some_and(|it| it.contains("no word"))
        });
        until("the source tells", || {
            exception(&a, "MIRROR_LAGGING").is_some_and(|it| it.contains("2 disks"))
        });
        let applied = rehearsed_moment(&b);
        b.run("mirror promote dr --force");
        let promoted = moment_of(&b, "");
        assert!(promoted > applied, "what the store had was not applied");
        services[1] = Some(service(&b));

        until("the old source tells", || exception(&a, "MIRROR_SPLIT").is_some());
        refused(&a, "mirror rejoin dr", "in_use");
        promoted
    });

    let mut guest = Counter::at(&b, promoted);
    guest.count(3);
    let read = b.metric("g1", READ_BYTES);
    a.run("mirror rejoin dr");
    assert_eq!(moment_of(&a, "@diverged.1"), written.into_inner());
    let last = guest.count(3);
    drop(guest);
    b.run("mirror demote dr");
    assert!(!admits_a_guest(&a) && !admits_a_guest(&b));
    a.run("mirror promote dr");
    let blocks = (b.metric("g1", READ_BYTES) - read) / BLOCK as u64;
    assert!(blocks < 100, "the disks were copied in full: {blocks} blocks were read");
    assert_eq!(moment_of(&a, ""), last);
    let last = Counter::at(&a, last).count(3);
    until("the other site follows again", || group(&b).state == "standby" && rehearsed_moment(&b) == last);
    assert_eq!((group(&b).term, exception(&a, "MIRROR_SPLIT")), (3, None));
}

#[test]
fn the_guide_can_be_followed_to_the_other_site_and_back() {
    let (a, b) = (small_cluster(1), small_cluster(1));
    let (server, mut guest) = (Server::beside(&a), Guest::new(&a, 20 * MIB));
    guest.write(MIB, 17 * MIB);
    succeed(&mut bash(&a, "paddock disk rename vm web-1; paddock disk create web-1-data 1T; mkdir stick"));

    for block in blocks(GUIDE, "sh") {
        let script = block
            .replace("https://s3.example.com", &server.endpoint())
            .replace("/media/stick", a.dir().join("stick").to_str().unwrap())
            .replace("/etc/paddock", ".")
            .replace("systemctl enable --now paddock-mirror", "paddock mirror run --once");
        succeed(&mut server.bash(if script.starts_with("# At site A") { &a } else { &b }, &script));
    }

    assert!(contents(&a, "web-1") == guest.image && contents(&b, "web-1-diverged") == guest.image);
    sync(&a, &b);
    assert_eq!((&*group(&b).state, group(&b).disks.len(), group(&b).lagging), ("standby", 2, false));
}
