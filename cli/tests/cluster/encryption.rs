//! Encrypted drives: what their bytes show, and where their keys come from, and their conversion.

use std::fs;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use paddock_credentials::{Authority, Credential, Role, node_key};
use paddock_dev::{Fault, Options};
use paddock_device::StoreFile;
use paddock_membership::Format;
use paddock_page_store::format::Label;
use serde_json::Value;

use crate::rig::{Rig, keeps_writing, options, steady, until};

const MARKER: &str = "a tenant's ledger, page one. ...";

fn three_nodes() -> Options {
    Options { nodes: 3, capacity_bytes: 256 << 20, ..options() }
}

impl Rig {
    /// With a write of less than a block, and with data that only a snapshot still has.
    fn write_marker(&self) {
        self.run("disk create ledger 16M");
        let mut guest = self.client("ledger");
        guest.write(0, MARKER.repeat(1 << 15).as_bytes()).unwrap();
        self.run("disk snapshot ledger before");
        guest.write((8 << 20) + 512, MARKER.repeat(16).as_bytes()).unwrap();
        guest.write(4096, &[7; 4096]).unwrap();
        self.settle();
    }

    #[track_caller]
    fn assert_marker_reads(&self) {
        assert!(self.client("ledger").read(0, 4096).unwrap() == MARKER.repeat(128).as_bytes());
    }

    /// Searches all that the node keeps: its folder, its drives and its notes.
    fn shows_marker(&self, node: &str) -> bool {
        let manifest = self.manifest().unwrap();
        let record = manifest.node(node).unwrap();
        let mut grep = Command::new("grep");
        grep.args(["-rqF", MARKER]).arg(self.dir().join(node)).args(record.notes_folder());
        let status = grep.args(record.drives.iter().map(|it| &it.path)).env("LC_ALL", "C").status().unwrap();
        assert!(status.code() < Some(2));
        status.success()
    }

    fn named_as(&self, code: &str) -> Vec<String> {
        self.status().exceptions.into_iter().filter(|it| it.code == code).flat_map(|it| it.names).collect()
    }

    fn until_all_have_keys(&self) {
        for node in self.nodes() {
            until("the node has its key", || {
                fs::read_to_string(self.process(&node).log).unwrap().contains("has its key now")
            });
        }
        self.settle();
    }

    /// A node's key reaches the log a moment after the node.
    fn encrypt(&self, arguments: &str) {
        until("the node has its key", || {
            let output = self.attempt(&format!("drive encrypt {arguments}"));
            let errors = String::from_utf8_lossy(&output.stderr);
            assert!(output.status.success() || errors.contains("no key yet"), "{errors}");
            output.status.success()
        });
    }

    fn label(&self, node: &str) -> Label {
        Label::find(&mut StoreFile::peek(&self.dir().join(node).join("data/store")).unwrap()).unwrap()
    }
}

#[test]
fn no_node_shows_a_guests_bytes_and_a_cold_start_needs_no_authority() {
    let rig = Rig::with(&three_nodes());
    rig.write_marker();
    let nodes = rig.nodes();
    assert!(nodes.iter().all(|node| !rig.shows_marker(node)));
    assert!(!rig.places_of("n2", MARKER.as_bytes()).is_empty());

    rig.kill(&nodes).unwrap();
    fs::remove_file(rig.dir().join("authority.pem")).unwrap();
    rig.start(&nodes).unwrap();
    rig.await_service().unwrap();
    rig.assert_marker_reads();
}

#[test]
fn a_drive_is_refused_untouched_without_its_key_and_opens_with_a_new_credential() {
    let rig = Rig::with(&three_nodes());
    rig.write_marker();
    rig.stop(&["n2"]).unwrap();
    let [file, store, authority] =
        ["n2/node.pem", "n2/data/store", "authority.pem"].map(|it| rig.dir().join(it));
    let before = fs::read(&store).unwrap();
    let credential = Credential::load(&file).unwrap();
    let own_file = file.with_file_name(format!("key-n2-{:.16}.pem", credential.authority().to_string()));
    credential.without_node_key().save(&file).unwrap();
    for refusal in ["the node's key is missing", "not with this node's key"] {
        rig.start(&["n2"]).unwrap();
        until("n2 refuses its drive", || {
            fs::read_to_string(rig.process("n2").log).unwrap().contains(refusal)
        });
        rig.kill(&["n2"]).unwrap();
        assert!(fs::read(&store).unwrap() == before);
        node_key::save(Authority::load(&authority).unwrap().node_key("n3"), &own_file).unwrap();
    }

    let inspect = format!("inspect {}", store.parent().unwrap().display());
    let refused = rig.attempt(&format!("{inspect} --key-file {}", file.display()));
    assert!(String::from_utf8_lossy(&refused.stderr).contains("the key of n2 was not found"));
    assert!(rig.json::<Value>(&inspect)[0]["data_bytes"].as_u64() >= Some(1 << 20));

    fs::remove_file(&file).unwrap();
    rig.run(&format!("credential issue node n2 {} --authority {}", file.display(), authority.display()));
    let empty = rig.dir().join("empty");
    fs::create_dir(&empty).unwrap();
    let elsewhere = format!("inspect {} --device {} --key-file", empty.display(), store.display());
    let refused = rig.attempt(&format!("{elsewhere} {}", authority.display()));
    assert!(String::from_utf8_lossy(&refused.stderr).contains("credential issue node NAME FILE"));
    rig.run(&format!("{elsewhere} {}", file.display()));
    rig.start(&["n2"]).unwrap();
    rig.settle();
    assert!(!rig.run("epochs --node n1").contains("data missing"));
}

/// The commands of release 0.3.0 write such credentials.
#[test]
fn a_running_node_that_gets_a_credential_without_its_key_still_opens_its_drives_after_a_restart() {
    let rig = Rig::with(&three_nodes());
    rig.write_marker();
    let authority = Authority::load(&rig.dir().join("authority.pem")).unwrap();
    let renewed = authority.issue(Role::Node, "n2").unwrap().without_node_key();
    let log = || fs::read_to_string(rig.process("n2").log).unwrap();

    renewed.save(&rig.dir().join("n2/node.pem")).unwrap();
    until("n2 has the new credential", || log().contains("took up a renewed credential"));
    rig.stop(&["n2"]).unwrap();
    rig.start(&["n2"]).unwrap();

    until("n2 has started again", || {
        assert!(!log().contains("the node's key is missing"), "n2 has lost its key");
        log().matches("node n2 has started").count() == 2
    });
    rig.settle();
    assert!(!rig.run("epochs --node n1").contains("data missing"));
    rig.assert_marker_reads();
}

#[test]
fn drives_are_plain_until_the_format_rises_and_nodes_then_get_their_keys_by_themselves() {
    let rig = Rig::with(&Options { hold_format: Some(Format::THIRD), ..three_nodes() });
    let [file, authority] =
        ["n2/node.pem", "authority.pem"].map(|it| rig.dir().join(it).display().to_string());
    rig.run(&format!("credential issue node n2 {file} --authority {authority}"));
    rig.run(&format!("credential renew {file} --issuer {}", rig.process("n1").address));
    assert!(node_key::load(file.as_ref()).is_err(), "the key has come too early");
    rig.add(1).unwrap();
    rig.stop(&["n2"]).unwrap();
    rig.wipe(&["n2"]).unwrap();
    rig.start(&["n2"]).unwrap();
    rig.write_marker();
    assert!(rig.nodes().iter().all(|node| !rig.label(node).is_encrypted()));
    assert!(rig.shows_marker("n2") && rig.named_as("DRIVES_PLAIN").is_empty());
    assert!(String::from_utf8_lossy(&rig.attempt("drive encrypt n2/1").stderr).contains("format"));

    rig.let_the_format_rise();
    rig.until_all_have_keys();
    rig.stop(&["n1", "n2"]).unwrap();
    rig.wipe(&["n2"]).unwrap();
    rig.start(&["n2"]).unwrap();
    rig.start(&["n1"]).unwrap();
    rig.settle();
    assert!(rig.label("n2").is_encrypted() && !rig.shows_marker("n2"));
    rig.assert_marker_reads();
}

/// Each node has two drives, so that one can take the other's copies.
fn converts_under_load(on_loop_devices: bool) {
    let rig =
        Rig::with_plain_drives(&Options { drives: 2.try_into().unwrap(), on_loop_devices, ..three_nodes() });
    rig.write_marker();
    if on_loop_devices {
        // A young store uses only the start of its device, and an old one has left bytes all over it.
        for drive in &rig.manifest().unwrap().node("n2").unwrap().drives {
            let device = fs::File::options().write(true).open(&drive.path).unwrap();
            for offset in [128 << 20, (256 << 20) - 4096] {
                device.write_all_at(MARKER.as_bytes(), offset).unwrap();
            }
            device.sync_all().unwrap();
        }
    }
    let mut disks = rig.filled_disks(2);
    let load = disks.start(&steady()).unwrap();
    assert!(rig.shows_marker("n2") && rig.named_as("DRIVES_PLAIN").len() == 6);

    rig.encrypt("n2/1");
    rig.encrypt("n2/1 --wait");
    rig.encrypt("n2/2 --wait --force");
    keeps_writing(&load);
    assert!(!rig.shows_marker("n2") && rig.shows_marker("n3"));
    assert_eq!(rig.named_as("DRIVES_PLAIN"), ["n1/1", "n1/2", "n3/1", "n3/2"]);
    assert_eq!(rig.json::<Value>("drive list n2")[1]["encrypted"], true);
    load.stop().assert_clean();

    rig.settle();
    rig.stop(&["n3"]).unwrap();
    rig.assert_marker_reads();
    disks.read_back().unwrap().assert_clean();
}

#[test]
fn a_conversion_under_load_leaves_no_old_bytes_in_files() {
    converts_under_load(false);
}

#[test]
fn as_root_a_conversion_under_load_leaves_no_old_bytes_on_devices() {
    converts_under_load(true);
}

#[test]
fn a_change_of_key_finishes_although_its_node_is_killed_at_each_step() {
    let rig = Rig::with(&Options { nodes: 4, zones: 4, ..three_nodes() });
    rig.write_marker();
    let mut disks = rig.filled_disks(2);
    let load = disks.start(&steady()).unwrap();
    let (old, store) = (rig.label("n2"), rig.dir().join("n2/data/store"));

    rig.run("recovery pause");
    rig.encrypt("n2/1");
    rig.kill(&["n2"]).unwrap();
    rig.start(&["n2"]).unwrap();
    rig.until_status("n2 is back", |status| status.nodes.up == 4);
    assert!(rig.label("n2") == old && rig.named_as("DRIVES_CONVERTING") == ["n2/1"]);

    // A file is erased too quickly to aim at, so this leaves it as a kill in the middle would.
    rig.kill(&["n2"]).unwrap();
    old.begin_erasing(&mut StoreFile::open_existing(&store).unwrap()).unwrap();
    fs::File::options().append(true).open(&store).unwrap().write_all(MARKER.repeat(128).as_bytes()).unwrap();
    rig.start(&["n2"]).unwrap();
    let label = || Label::find(&mut StoreFile::peek(&store).unwrap());
    until("the drive is formatted", || label().is_ok_and(|it| it.is_encrypted()));
    rig.kill(&["n2"]).unwrap();
    rig.start(&["n2"]).unwrap();
    rig.run("recovery resume");
    until("the conversion ends", || rig.named_as("DRIVES_CONVERTING").is_empty());
    assert!(rig.label("n2").store != old.store && !rig.shows_marker("n2"));

    let second = rig.label("n2");
    rig.settle();
    rig.encrypt("n2/1 --wait");
    assert!(rig.label("n2").store != second.store && rig.json::<Value>("drive list n2")[0]["slots"] != 0);
    // A drive can miss the writes that were under way as it got its last seats, and then fetches them.
    let began = Instant::now();
    until("no write is missed", || {
        let (is_early, exceptions) = (began.elapsed() < Duration::from_secs(15), rig.status().exceptions);
        assert!(exceptions.iter().all(|it| is_early && it.code == "WRITES_MISSED"), "{exceptions:?}");
        exceptions.is_empty()
    });
    load.stop().assert_clean();
    disks.read_back().unwrap().assert_clean();
}

#[test]
fn a_change_of_key_that_is_called_off_is_not_reported_as_done() {
    let rig = Rig::with(&Options { nodes: 4, zones: 4, ..three_nodes() });
    rig.write_marker();
    rig.run("recovery pause");
    let old = rig.label("n2");

    let waited = thread::scope(|scope| {
        let waiting = scope.spawn(|| rig.attempt("drive encrypt n2/1 --wait"));
        until("the conversion has begun", || rig.named_as("DRIVES_CONVERTING") == ["n2/1"]);
        rig.run("drive keep n2/1");
        rig.run("recovery resume");
        waiting.join().unwrap()
    });

    assert!(rig.label("n2") == old);
    assert!(!waited.status.success() && String::from_utf8_lossy(&waited.stderr).contains("called off"));
}

#[test]
fn a_node_that_holds_format_3_formats_plain_drives_although_it_has_its_key() {
    let rig = Rig::with(&Options { hold_format: Some(Format::THIRD), ..three_nodes() });
    let [file, authority] = ["n2/node.pem", "authority.pem"].map(|it| rig.dir().join(it));
    let nodes = rig.nodes();
    rig.stop(&nodes).unwrap();
    rig.run(&format!("credential issue node n2 {} --authority {}", file.display(), authority.display()));
    rig.wipe(&["n2"]).unwrap();
    rig.start(&nodes).unwrap();
    rig.settle();
    assert!(!rig.label("n2").is_encrypted());

    // Without the hold it may have encrypted a drive, and the issuer gives no key yet.
    let key = node_key::load(&file).unwrap();
    rig.run(&format!("credential renew {} --issuer {}", file.display(), rig.process("n1").address));
    assert_eq!(node_key::load(&file).ok(), Some(key));
}

/// For a while the state still has such a node as up, as it has one that is full or cut off from a gateway.
#[test]
fn no_drive_is_erased_in_place_while_another_copy_takes_no_writes() {
    let rig = Rig::with(&three_nodes());
    rig.write_marker();
    rig.pause(&["n3"]).unwrap();

    let output = rig.attempt("drive encrypt n2/1 --force");

    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("n3"));
    assert!(rig.named_as("DRIVES_CONVERTING").is_empty());
}

/// The drive is large and slow, so that its erasing lasts for seconds.
#[test]
fn as_root_a_drive_that_is_removed_while_its_erasing_is_interrupted_stays_removed() {
    let drives = 2.try_into().unwrap();
    let rig = Rig::with(&Options { drives, on_loop_devices: true, capacity_bytes: 4 << 30, ..three_nodes() });
    let log = || fs::read_to_string(rig.process("n2").log).unwrap();
    let listed = || rig.json::<Vec<Value>>("drive list n2").len();
    rig.fail_drive("n2/2", Some(Fault::Slow)).unwrap();
    rig.encrypt("n2/2");
    until("the erasing has begun", || log().contains("is being erased"));
    rig.kill(&["n2"]).unwrap();
    rig.run("drive remove n2/2 --yes");
    until("the drive has left", || listed() == 1);

    rig.start(&["n2"]).unwrap();

    until("its node lets it go", || {
        assert_eq!(listed(), 1, "the drive has joined again");
        log().contains("is removed, and can be pulled")
    });
}

#[test]
fn a_node_without_its_key_formats_no_drive_once_the_format_has_risen() {
    let rig = Rig::with(&Options { hold_format: Some(Format::THIRD), ..three_nodes() });
    fs::remove_file(rig.dir().join("authority.pem")).unwrap();
    rig.let_the_format_rise();
    let folder = rig.dir().join("new");
    fs::create_dir(&folder).unwrap();

    let added = rig.attempt(&format!("drive add n2 {} --capacity 256M", folder.display()));
    assert!(String::from_utf8_lossy(&added.stderr).contains("no key yet"), "{added:?}");

    rig.stop(&["n2"]).unwrap();
    rig.wipe(&["n2"]).unwrap();
    rig.start(&["n2"]).unwrap();
    until("the drive waits for the key", || {
        String::from_utf8_lossy(&rig.attempt("drive list n2").stdout).contains("no key yet")
    });
    assert!(Label::find(&mut StoreFile::peek(&rig.dir().join("n2/data/store")).unwrap()).is_err());
}

/// The drive is so large and slow that its erasing would last for minutes.
#[test]
fn as_root_a_node_that_restarts_while_its_only_drive_is_erased_is_back_at_once() {
    let rig = Rig::with(&Options { on_loop_devices: true, capacity_bytes: 64 << 30, ..three_nodes() });
    let log = || fs::read_to_string(rig.process("n2").log).unwrap();
    rig.fail_drive("n2/1", Some(Fault::Slow)).unwrap();
    rig.encrypt("n2/1 --force");
    until("the erasing has begun", || log().contains("is being erased"));
    let session = rig.member("n2").session;

    rig.kill(&["n2"]).unwrap();
    rig.start(&["n2"]).unwrap();

    until("n2 has rejoined", || rig.member("n2").session != session);
    assert_eq!(rig.json::<Value>("drive list n2")[0]["being_encrypted"], true);
}
