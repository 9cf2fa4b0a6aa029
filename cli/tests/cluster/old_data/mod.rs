//! Opening the clusters that `runtime/upgrade/tests/data/make.sh` had earlier programs write.

mod in_use;
mod later_formats;
mod real_drives;
mod second_attempts;

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::Path;
use std::process::Command;
use std::time::Duration;
use std::{fs, io, thread};

use crate::rig::{PADDOCK, succeed};
use crate::scratch::Scratch;

const ARCHIVES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../runtime/upgrade/tests/data");

/// A revoked gateway is taken out of the manifest, so that nothing waits for it.
fn unpack(archive: &str) -> Scratch {
    let scratch = Scratch::new();
    let paths = r#"sed -i "s|@DIR@|$PWD|g" cluster.json *.toml */*.toml"#;
    shell(scratch.path(), &format!("tar -xf {ARCHIVES}/{archive}.tar.xz && {paths}"));
    let file = scratch.path().join("cluster.json");
    let mut manifest: paddock_dev::Manifest = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    manifest.gateways.truncate(1);
    fs::write(file, serde_json::to_vec(&manifest).unwrap()).unwrap();
    scratch
}

/// An archive's addresses are in its event log, so the tests that start its nodes take turns.
fn reserve_addresses(archive: &str) -> UnixDatagram {
    let name = SocketAddr::from_abstract_name(format!("paddock-old-data-{archive}")).unwrap();
    loop {
        match UnixDatagram::bind_addr(&name) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {
                thread::sleep(Duration::from_millis(100))
            }
            turn => return turn.unwrap(),
        }
    }
}

#[track_caller]
fn shell(dir: &Path, script: &str) -> String {
    let variables = [("PADDOCK", PADDOCK), ("PADDOCK_CONFIG", "admin.toml")];
    succeed(Command::new("bash").args(["-eo", "pipefail", "-c", script]).envs(variables).current_dir(dir))
}

fn checksum(dir: &Path, export: &str) -> String {
    shell(dir, &format!("$PADDOCK disk export {export} - --raw | sha256sum"))[..64].to_owned()
}

/// Checks that each export reads as it did for the old program.
#[track_caller]
fn assert_unchanged(dir: &Path) {
    let checksums = fs::read_to_string(dir.join("checksums")).unwrap();
    assert!(checksums.lines().count() >= 3);
    for (export, expected) in checksums.lines().map(|line| line.split_once(' ').unwrap()) {
        assert_eq!(checksum(dir, export), expected, "{export}");
    }
}
