//! Upgrading the cluster that `runtime/upgrade/tests/data/make.sh` had the program of commit d397aac3 write.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::rig::{self, MOVED_BYTES, PADDOCK, Rig, succeed};
use crate::scratch::Scratch;

const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../runtime/upgrade/tests/data/d397aac3.tar.xz");
const ALL_DATA: &str = "cksum n?/data/*";

#[test]
fn all_that_the_old_program_stored_opens_after_an_upgrade_and_nothing_moves() {
    let scratch = unpack();
    let dir = scratch.path().to_owned();
    let before = shell(&dir, ALL_DATA);
    assert!(shell(&dir, "! $PADDOCK node run n1/node.toml 2>&1").contains("paddock upgrade"));
    assert_eq!(shell(&dir, ALL_DATA), before);
    assert!(shell(&dir, "$PADDOCK dev upgrade --dir .").contains("upgraded n1, n2"));
    assert!(shell(&dir, "$PADDOCK dev upgrade --dir .").contains("nothing is left"));

    let rig = Rig::inside(scratch, &rig::options());
    rig.settle();
    let checksums = fs::read_to_string(dir.join("checksums")).unwrap();
    let checksum = |export: &str| {
        shell(&dir, &format!("set -o pipefail; $PADDOCK disk export {export} - --raw | sha256sum"))[..64]
            .to_owned()
    };
    let assert_unchanged = || {
        assert_eq!(checksums.lines().count(), 5);
        for (export, expected) in checksums.lines().filter_map(|line| line.split_once(' ')) {
            assert_eq!(checksum(export), expected, "{export}");
        }
    };
    assert_unchanged();
    // That counts digests too. The stores have 44 MiB, and one of them has missed 8 KiB.
    assert!(rig.total(&rig.nodes(), rig::CATCH_UP_BYTES) < 32 << 10, "the converted replicas differ");
    assert!(rig.run("disk limit wide").contains("5000"));
    let log = dir.join("g2/log");
    let mut revoked = rig.command("gateway run g2/gateway.toml");
    let revoked = rig::Background::spawn(revoked.current_dir(&dir).stderr(fs::File::create(&log).unwrap()));
    rig::until("g2 is still revoked", || fs::read_to_string(&log).unwrap().contains("revoked"));
    drop(revoked);

    // New layers, beside and on top of the old ones.
    rig.run("disk clone base@first restored");
    rig.run("disk snapshot restored first");
    shell(&dir, "$PADDOCK disk apply second.diff restored");
    assert_eq!(checksum("restored"), checksum("base@second"));
    for disk in ["base", "clone", "wide"] {
        rig.run(&format!("disk snapshot {disk} new"));
        rig.run(&format!("disk remove {disk}@new --yes"));
    }
    rig.run("disk flatten clone");
    rig.settle();
    assert_eq!(rig.status().exceptions, []);
    assert_eq!(rig.total(&rig.nodes(), MOVED_BYTES), 0);
    rig.stop(&["n1"]).unwrap();
    assert_unchanged();
}

#[test]
fn no_host_switches_before_all_are_prepared_and_all_get_the_same_log() {
    let scratch = unpack();
    let upgrade =
        |node| shell(scratch.path(), &format!("$PADDOCK upgrade {node}/node.toml --summaries gathered"));
    let old_files = || shell(scratch.path(), "cksum n?/data/{store,events}");
    let before = old_files();
    for node in ["n1", "n2", "n3"] {
        assert!(upgrade(node).contains("waits for the summaries of"));
    }
    assert_eq!(old_files(), before);
    for node in ["n4", "n3", "n2", "n1"] {
        assert!(upgrade(node).contains(&format!("upgraded {node}")));
        shell(scratch.path(), &format!("cmp n4/data/events {node}/data/events"));
    }
}

/// The revoked gateway is taken out of the manifest, so that nothing waits for it.
fn unpack() -> Scratch {
    let scratch = Scratch::new();
    shell(
        scratch.path(),
        &format!(r#"tar -xf {ARCHIVE} && sed -i "s|@DIR@|$PWD|g" cluster.json *.toml */*.toml"#),
    );
    let file = scratch.path().join("cluster.json");
    let mut manifest: paddock_dev::Manifest = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    manifest.gateways.truncate(1);
    fs::write(file, serde_json::to_vec(&manifest).unwrap()).unwrap();
    scratch
}

#[track_caller]
fn shell(dir: &Path, script: &str) -> String {
    let variables = [("PADDOCK", PADDOCK), ("PADDOCK_CONFIG", "admin.toml")];
    succeed(Command::new("bash").args(["-c", script]).envs(variables).current_dir(dir))
}
