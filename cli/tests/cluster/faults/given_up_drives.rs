//! What an operator does after `accept-loss`, as the runbooks say.

use std::fs;

use paddock_admin_types::Disk;
use paddock_dev::Options;

use crate::rig::{self, Rig};

fn names(rig: &Rig, code: &str) -> Vec<String> {
    rig.status().exceptions.into_iter().filter(|it| it.code == code).flat_map(|it| it.names).collect()
}

#[test]
fn a_lost_write_is_exported_from_a_drive_that_returns_after_it_was_given_up() {
    let rig = Rig::with(&Options { nodes: 7, zones: 7, ..rig::options() });
    rig.run("disk create vm 4M");
    let mut client = rig.client("vm");
    client.write(0, b"monday.").unwrap();
    rig.settle();
    let [behind, wiped, last]: [String; 3] = rig.replicas("vm", 0).try_into().unwrap();
    // A stand-in would have the write too.
    let spares = Vec::from_iter(rig.nodes().into_iter().filter(|it| ![&behind, &wiped, &last].contains(&it)));
    spares.iter().for_each(|node| drop(rig.run(&format!("node drain {node}"))));
    rig.stop(&[&behind]).unwrap();
    client.write(0, b"tuesday").unwrap();
    rig.stop(&[&last]).unwrap();
    rig.wipe(&[&wiped]).unwrap();
    rig.start(&[&behind, &wiped]).unwrap();
    rig.until_status("two are back", |status| status.quorum && status.nodes.away == 1);
    spares.iter().for_each(|node| drop(rig.run(&format!("node undrain {node}"))));
    rig.run("recovery grace 3s");
    rig.until_status("the third is out", |status| status.nodes.out == 1);
    rig.run("recovery grace 10m");
    rig.run("accept-loss --yes");
    rig.settle();
    assert!(rig.run("disk info vm").contains("may have lost data"));
    assert_eq!(names(&rig, "DISKS_NEED_CHECKING"), ["vm"]);
    let release = format!("drive release {last}/1");
    assert!(!rig.attempt(&format!("{release} --yes")).status.success());

    rig.start(&[&last]).unwrap();
    rig::until("it is set aside", || names(&rig, "DRIVES_SET_ASIDE") == [format!("{last}/1")]);
    assert!(rig.run(&format!("drive list {last}")).contains("set aside"));
    assert_eq!(&rig.attempt("disk export vm - --raw --unmarked").stdout[..7], b"monday.");
    rig.stop(&[&last]).unwrap();
    let (data, lost) = (rig.dir().join(&last).join("data"), rig.dir().join("lost"));
    let [file]: [serde_json::Value; 1] =
        rig.json(&format!("inspect {} --export-lost {}", data.display(), lost.display()));
    assert_eq!(file["disk"], "vm");
    assert_eq!(&fs::read(file["file"].as_str().unwrap()).unwrap()[..7], b"tuesday");

    rig.start(&[&last]).unwrap();
    assert_eq!(rig.attempt(&release).status.code(), Some(2), "it needs confirmation");
    rig.run(&format!("{release} --yes"));
    rig.until_status("it has rejoined", |status| status.drives.up == 7);
    rig.run("disk acknowledge-loss vm");
    assert!(!rig.json::<Disk>("disk info vm").may_have_lost_data);
    assert_eq!([names(&rig, "DRIVES_SET_ASIDE"), names(&rig, "DISKS_NEED_CHECKING")].concat(), [""; 0]);
}
