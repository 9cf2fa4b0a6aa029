//! Encrypted drives: what their bytes show, and where their keys come from.

use std::fs;
use std::process::Command;

use paddock_credentials::{Authority, Credential, node_key};
use paddock_dev::Options;
use paddock_device::StoreFile;
use paddock_membership::Format;
use paddock_page_store::format::Label;
use serde_json::Value;

use crate::rig::{Rig, options, until};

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
    rig.start(&["n2"]).unwrap();
    rig.settle();
    assert!(!rig.run("epochs --node n1").contains("data missing"));
}

#[test]
fn drives_are_plain_until_the_format_rises_and_nodes_then_get_their_keys_by_themselves() {
    let rig = Rig::with(&Options { hold_format: Some(Format::THIRD), ..three_nodes() });
    let [file, authority] =
        ["n2/node.pem", "authority.pem"].map(|it| rig.dir().join(it).display().to_string());
    rig.run(&format!("credential issue node n2 {file} --authority {authority}"));
    rig.run(&format!("credential renew {file} --issuer {}", rig.process("n1").address));
    rig.add(1).unwrap();
    rig.stop(&["n2"]).unwrap();
    rig.wipe(&["n2"]).unwrap();
    rig.start(&["n2"]).unwrap();
    rig.write_marker();
    assert!(rig.nodes().iter().all(|node| !rig.label(node).is_encrypted()));
    assert!(rig.shows_marker("n2"));

    rig.let_the_format_rise();
    until("n2 has its key", || {
        fs::read_to_string(rig.process("n2").log).unwrap().contains("has its key now")
    });
    rig.stop(&["n1", "n2"]).unwrap();
    rig.wipe(&["n2"]).unwrap();
    rig.start(&["n2"]).unwrap();
    rig.start(&["n1"]).unwrap();
    rig.settle();
    assert!(rig.label("n2").is_encrypted() && !rig.shows_marker("n2"));
    rig.assert_marker_reads();
}
