//! `paddock drive add`, `remove` and `replace` on running nodes, under a checked load.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Command;
use std::process::Stdio;

use paddock_admin_types::{NewDrive, NodeState};
use paddock_dev::Fault;
use serde_json::Value;

use super::hosts;
use crate::rig::{LoopDevice, Rig, succeed, until};

impl Rig {
    fn new_folder(&self, name: &str) -> String {
        fs::create_dir(self.dir().join(name)).unwrap();
        self.dir().join(name).display().to_string()
    }

    #[track_caller]
    fn assert_refused(&self, line: &str, reason: &str) {
        let output = self.attempt(line);
        assert!(
            !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(reason),
            "{output:?}"
        );
    }

    fn numbers_of(&self, node: &str) -> Vec<u16> {
        let drives: Vec<paddock_admin_types::Drive> = self.json(&format!("drive list {node}"));
        drives.iter().map(|drive| drive.number).collect()
    }
}

#[test]
fn drives_are_added_removed_and_replaced_with_no_restart_and_stay_so_after_one() {
    let rig = hosts(4, false);
    rig.under_load(|_| {
        let (session, add) =
            (rig.member("n2").session, format!("drive add n2 {} --capacity 1G", rig.new_folder("a")));
        let preview: Value = rig.json(&format!("{add} --preview"));
        assert!(preview["copies"].as_u64() > Some(0) && !rig.dir().join("a/store").exists(), "{preview}");
        for _ in 0..2 {
            assert_eq!(rig.json::<Value>(&format!("{add} --wait"))["name"], "n2/5");
        }
        assert!(rig.drive("n2/5").slots > 0);
        assert_eq!(rig.manifest().unwrap().nodes[1].drives.last().unwrap().name, "n2/5");

        rig.assert_refused("drive remove n2/1", "not confirmed");
        for line in ["recovery pause", "drive remove n2/4 --yes", "drive keep n2/4", "recovery resume"] {
            rig.run(line);
        }
        rig.run("drive remove n2/1 --yes --wait");
        until("its node has closed it", || rig.log_of("n2").contains("is removed, and can be pulled"));
        rig.run(&format!("drive replace n2/2 {} --capacity 512M --yes --wait", rig.new_folder("b")));
        assert_eq!(rig.numbers_of("n2"), [3, 4, 5, 6]);

        rig.fail_drive("n2/3", Some(Fault::Hang)).unwrap();
        until("it has left", || rig.drive("n2/3").state != NodeState::Up);
        rig.run(&format!("drive replace n2/3 {} --capacity 512M --yes --wait", rig.new_folder("c")));
        assert!(rig.drive("n2/3").path.ends_with("/c/store") && rig.drive("n2/3").slots > 0);
        assert_eq!(rig.member("n2").session, session);
    });
    assert_eq!((rig.numbers_of("n2"), rig.status().drives.up), (vec![3, 4, 5, 6], 16));
    let listed = rig.manifest().unwrap().node("n2").unwrap().drives.clone();
    assert_eq!(Vec::from_iter(listed.iter().map(|drive| &drive.name)), ["n2/3", "n2/4", "n2/5", "n2/6"]);
}

#[test]
fn a_drive_that_was_removed_while_it_was_absent_keeps_its_number_until_it_is_given_up() {
    let rig = hosts(3, false);
    let last = *rig.numbers_of("n2").last().unwrap();
    let (name, file) = (format!("n2/{last}"), rig.dir().join("n2/node.toml"));
    let add = |folder| {
        rig.run(&format!(
            "drive add n2 {} --capacity 256M --erase --file {}",
            rig.new_folder(folder),
            file.display()
        ));
        *rig.numbers_of("n2").last().unwrap()
    };
    rig.fail_drive(&name, Some(Fault::Errors)).unwrap();
    until("it has left", || rig.drive(&name).state != NodeState::Up);
    rig.run(&format!("drive remove {name} --yes --wait"));
    until("its node has let it go", || rig.log_of("n2").contains("is removed, and can be pulled"));

    assert_eq!(add("new"), last + 1);

    assert_eq!(rig.member("n2").kept_drive_numbers, [last]);
    rig.run(&format!("drive remove {name} --yes --force"));
    assert!(rig.member("n2").kept_drive_numbers.is_empty());
}

#[test]
fn the_next_command_knows_a_drive_that_was_just_added() {
    let rig = Rig::with(&paddock_dev::Options { nodes: 3, ..crate::rig::options() });
    for number in 2..=6 {
        rig.run(&format!("drive add n2 {} --capacity 256M", rig.new_folder(&format!("new-{number}"))));
        assert_eq!(rig.numbers_of("n2").last(), Some(&number));
    }
}

#[test]
fn what_cannot_be_a_drive_is_refused_and_so_is_giving_up_one_that_may_be_needed() {
    let rig = hosts(3, false);
    rig.filled_disks(2);
    rig.settle();
    let [copy, used, blank] = ["copy", "used", "blank"].map(|name| rig.new_folder(name));
    rig.shell("n1", "cp data/store-2 ../copy/store; echo precious >../used/store");
    for (line, reason) in [
        (format!("drive add n1 {copy}"), "is a copy of, the drive n1/2"),
        (format!("drive add n2 {copy}"), "refusing to overwrite"),
        (format!("drive add n1 {used}"), "refusing to overwrite"),
        (format!("drive add n1 {used}/store"), "is not a block device"),
        (format!("drive add n1 {used}/mistyped"), "No such file"),
        (format!("drive add n9 {blank}"), "no node named n9"),
        (format!("drive add n1 {used} --erase"), "type the command on its host"),
        (format!("drive replace n1/1 {} --yes", rig.drive("n1/2").path), "already"),
        ("drive remove n1/9 --yes".to_owned(), "no drive named n1/9"),
    ] {
        rig.assert_refused(&line, reason);
    }
    let new = NewDrive { path: blank.clone(), capacity_bytes: Some(1 << 30) };
    assert_eq!(rig.admin().replace_drive(&rig.drive("n1/1"), &new, true).unwrap_err().code, "drive_works");

    rig.stop(&["n3"]).unwrap();
    rig.fail_drive("n1/1", Some(Fault::Errors)).unwrap();
    until("it has left", || rig.drive("n1/1").state != NodeState::Up);
    rig.assert_refused(&format!("drive replace n1/1 {blank} --capacity 1G --yes"), "it may be needed");
    rig.assert_refused("drive remove n1/1 --yes", "it may be needed");

    assert_eq!(rig.numbers_of("n1"), [1, 2, 3, 4]);
    assert_eq!(fs::read_to_string(format!("{used}/store")).unwrap(), "precious\n");
    assert_eq!(fs::read_dir(blank).unwrap().count(), 0);
}

#[test]
fn an_empty_folder_is_not_added_in_the_place_of_a_drive_that_may_be_needed() {
    let rig = hosts(3, false);
    let folder = rig.new_folder("mount-point");
    let add = format!("drive add n1 {folder} --capacity 4G");
    rig.run(&format!("{add} --wait"));
    rig.filled_disks(2);
    rig.settle();
    rig.stop(&["n3", "n1"]).unwrap();
    rig.shell("n1", "mv ../mount-point ../unmounted; mkdir ../mount-point");
    rig.start(&["n1"]).unwrap();
    until("it has left", || rig.drive("n1/1").is_present() && !rig.drive("n1/5").is_present());

    rig.assert_refused(&add, "it may be needed");

    assert_eq!(fs::read_dir(folder).unwrap().count(), 0);
}

#[test]
fn a_drive_that_hangs_is_taken_back_under_another_path_with_its_data() {
    let rig = hosts(3, false);
    rig.under_load(|_| {
        rig.fail_drive("n2/2", Some(Fault::Hang)).unwrap();
        until("it has left", || rig.drive("n2/2").state != NodeState::Up);
        let bay = rig.new_folder("bay");
        rig.shell("n2", "cp data/store-2 ../bay/store");

        rig.run(&format!("drive add n2 {bay} --wait"));
        assert!(rig.drive("n2/2").path.ends_with("/bay/store"));
        assert!(!rig.run("epochs --node n1").contains("data missing"));
    });
}

#[test]
fn a_failed_drive_in_another_s_bay_gives_way_to_its_replacement() {
    let rig = hosts(3, false);
    rig.stop(&["n2"]).unwrap();
    rig.shell("n2", "cd data; mv store spare; mv store-2 store; mv spare store-2");
    rig.start(&["n2"]).unwrap();
    rig.settle();
    Fault::set(rig.drive("n2/1").path.as_ref(), Some(Fault::Errors)).unwrap();
    until("it has failed", || rig.drive("n2/1").failed);

    rig.run(&format!("drive replace n2/1 {} --capacity 512M --yes --wait", rig.new_folder("new")));
    assert!(rig.drive("n2/1").path.ends_with("/new/store"));
}

#[test]
fn as_root_a_device_that_holds_a_file_system_is_added_only_with_erase() {
    let rig = hosts(3, false);
    let device = LoopDevice::new(rig.dir());
    succeed(Command::new("mkfs.ext4").arg("-q").arg(&device.path));
    let add = format!("drive add n1 {} --file {}/n1/node.toml", device.path, rig.dir().display());

    rig.assert_refused(&add, "it holds data of the type ext4");
    rig.run(&format!("{add} --erase --preview"));
    succeed(Command::new("e2fsck").arg("-fn").arg(&device.path));

    rig.run(&format!("{add} --erase --wait"));
    assert_eq!(rig.drive("n1/5").size_bytes, 1 << 30);
}

#[test]
fn as_root_a_failed_drive_that_may_be_needed_is_not_erased() {
    let rig = hosts(3, true);
    rig.filled_disks(2);
    rig.settle();
    rig.stop(&["n3"]).unwrap();
    rig.run("recovery pause");
    rig.fail_drive("n1/1", Some(Fault::Errors)).unwrap();
    until("it has left", || rig.drive("n1/1").state != NodeState::Up);

    let path = rig.drive("n1/1").path;
    let superblock = || Command::new("head").args(["-c", "4096", &path]).output().unwrap().stdout;
    let (before, erase) =
        (superblock(), format!("{path} --erase --file {}/n1/node.toml", rig.dir().display()));
    for command in ["replace n1/1 --yes", "replace n1/2 --yes --force", "add n1"] {
        rig.assert_refused(&format!("drive {command} {erase}"), "cannot give up n1/1");
        assert!(superblock() == before, "`drive {command}` has erased it");
    }
    rig.fail_drive("n1/1", None).unwrap();
}

#[test]
fn a_command_that_waits_for_paused_recovery_says_so_and_goes_on() {
    let rig = hosts(3, false);
    rig.run("disk create vm 100G");
    rig.run("recovery pause");
    let mut command = rig.command("drive remove n2/1 --yes --wait");
    let mut removal = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();

    let said = BufReader::new(removal.stderr.take().unwrap()).lines().next().unwrap().unwrap();

    rig.run("recovery resume");
    assert!(removal.wait().unwrap().success());
    assert_eq!(said, "waiting, since recovery is paused");
}

#[test]
fn a_drive_that_hangs_from_the_start_is_named_as_hanging() {
    let rig = hosts(3, false);
    rig.stop(&["n2"]).unwrap();
    rig.fail_drive("n2/3", Some(Fault::Hang)).unwrap();

    rig.start(&["n2"]).unwrap();

    until("the log names it", || rig.log_of("n2").contains("store-3) has not opened yet"));
    until("status says that it hangs", || rig.run("status").contains("store-3, hangs)"));
    rig.fail_drive("n2/3", None).unwrap();
    rig.until_up("n2/3");
}
