//! Nodes on whole block devices, and nodes that are added or given a new drive. Loop devices need root.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::os::unix::net::UnixDatagram;
use std::process::{Command, Stdio};

use serde_json::Value;

use super::{Site, free_address, node_arguments};
use crate::rig::{LoopDevice, PADDOCK, WAIT_TIMEOUT, succeed, until};

#[test]
fn as_root_a_device_that_holds_a_file_system_is_formatted_only_when_the_operator_says_so() {
    let mut site = Site::with_nodes(2);
    let device = LoopDevice::new(&site.path(""));
    succeed(Command::new("mkfs.ext4").arg("-q").arg(&device.path));
    let is_intact = || Command::new("e2fsck").arg("-fn").arg(&device.path).output().unwrap().status.success();
    let token = site.run("token create");
    let join = |name| format!("join node {} --device {}", node_arguments(name, free_address()), device.path);

    assert!(site.refusal(&token, &join("n3")).contains("it holds data of the type ext4"));
    site.refusal("a bad token", &format!("{} --erase", join("n3")));
    site.run_with(&token, &format!("join node {}", node_arguments("n9", free_address())));
    let config = fs::read_to_string(site.path("n9/node.toml")).unwrap();
    fs::write(
        site.path("n9/node.toml"),
        config.replace("[node]\n", &format!("[node]\ndevice = {:?}\n", device.path)),
    )
    .unwrap();
    assert!(site.refusal("", "node run n9/node.toml").contains("not a Paddock store"));
    assert!(is_intact());

    site.run_with(&token, &format!("{} --erase", join("n3")));
    site.start("node", "n3");
    until("n3 has joined", || site.status().nodes.up == 3);
    assert!(site.refusal(&token, &format!("{} --erase", join("n4"))).contains("is in use"));
    site.run("disk create web-1 1G");
    site.client("n1", "web-1").write(0, &vec![7; 8 << 20]).unwrap();
    site.run("wait --timeout 120s");
    site.stop("n3");

    let copy = site.run(&format!("inspect n3/data --device {} --disk web-1 --json", device.path));
    let original = site.stop_and_inspect("n2");
    assert_eq!(digests(&copy), digests(&original));
}

#[test]
fn as_root_a_node_joins_with_several_drives_and_finds_them_under_other_names() {
    let mut site = Site::with_nodes(2);
    ["a", "b", "c"].into_iter().for_each(|folder| fs::create_dir(site.path(folder)).unwrap());
    let [first, second] = ["a", "b"].map(|folder| LoopDevice::new(&site.path(folder)));
    let name = |link, device: &LoopDevice| succeed(Command::new("ln").args(["-sf", &device.path]).arg(link));
    name(site.path("sda"), &first);
    name(site.path("sdb"), &second);
    let (token, join) =
        (site.run("token create"), format!("join node {}", node_arguments("n3", free_address())));
    assert!(site.refusal(&token, &format!("{join} --device sda {}", first.path)).contains("named twice"));
    site.run_with(&token, &format!("{join} --device sda sdb c"));
    site.start("node", "n3");
    until("all have joined", || site.status().drives.up == 5);
    site.run("disk create web-1 1G");
    site.client("n1", "web-1").write(0, &vec![7; 32 << 20]).unwrap();
    site.run("wait --timeout 120s");

    // The second drive moves up, and the first gets a name that the configuration does not have.
    site.stop("n3");
    name(site.path("sda"), &second);
    fs::remove_file(site.path("sdb")).unwrap();
    site.start("node", "n3");
    site.run("wait --timeout 120s");

    let drives: Value = serde_json::from_str(&site.run("drive list n3 --json")).unwrap();
    assert_eq!([&drives[0]["path"], &drives[1]["path"]], [&first.path, &second.path]);
    assert!(!site.run("epochs --node n1").contains("data missing"));

    // The node gets a new data folder as the refusal says, and keeps its drives.
    site.stop("n3");
    assert!(
        site.refusal("", "node replace-drive --file n3/node.toml --data n3/new --yes").contains("set `data`")
    );
    fs::remove_dir_all(site.path("n3/data")).unwrap();
    site.start("node", "n3");
    site.run("wait --timeout 120s");
    assert!(!site.run("epochs --node n1").contains("data missing"));
    site.stop("n2");
    assert_eq!(site.client("n1", "web-1").read(0, 32 << 20).unwrap(), vec![7; 32 << 20]);
}

#[test]
fn as_root_a_blank_device_that_has_taken_a_drive_s_place_is_found_under_another_name_too() {
    let mut site = Site::with_nodes(2);
    ["a", "b"].into_iter().for_each(|folder| fs::create_dir(site.path(folder)).unwrap());
    let ([old, new], bay) = (["a", "b"].map(|folder| LoopDevice::new(&site.path(folder))), site.path("sda"));
    let plug = |device: &LoopDevice| succeed(Command::new("ln").args(["-sf", &device.path]).arg(&bay));
    plug(&old);
    let join = format!("join node {} --device sda", node_arguments("n3", free_address()));
    site.run_with(&site.run("token create"), &join);
    plug(&new);
    // No device has the old serial number any more.
    fs::remove_file(site.path("a/device")).unwrap();
    site.start("node", "n3");
    until("it has recorded the new serial number", || {
        fs::read_to_string(site.path("n3/node.toml")).unwrap().contains("b/device")
    });
    site.stop("n3");

    fs::remove_file(bay).unwrap();
    site.start("node", "n3");

    until("it has found the drive", || site.run("drive list").contains(&new.path));
}

#[test]
fn folders_on_one_file_system_become_drives_only_if_each_is_given_its_capacity() {
    let site = Site::with_nodes(1);
    ["a", "b"].into_iter().for_each(|folder| fs::create_dir(site.path(folder)).unwrap());
    let init = format!("init {} --device a b", node_arguments("n2", free_address()));

    for line in [&init.replace("--capacity 1G", ""), "drive add n1 a"] {
        assert!(site.refusal("", line).contains("is on the same file system as"));
    }

    site.run(&init);
}

#[test]
fn as_root_a_store_in_the_data_folder_grows_with_its_file_system() {
    let mut site = Site::with_nodes(1);
    let join = format!("join node {}", node_arguments("n2", free_address())).replace("--capacity 1G", "");
    site.run_with(&site.run("token create"), &join);
    let script =
        r#"mkdir -p n2/data; mount -t tmpfs -o size=1000M none n2/data; exec "$0" node run n2/node.toml"#;
    let mut command = Command::new("unshare");
    command.args(["--mount", "sh", "-ec", script, PADDOCK]).current_dir(site.path(""));
    site.start_with("n2", command);
    until("it is up", || site.status().drives.up == 2);

    let (node, data) = (site.pid("n2").as_raw_nonzero().to_string(), site.path("n2/data"));
    succeed(
        Command::new("nsenter").args(["--mount", "-t", &node, "mount", "-o", "remount,size=2000M"]).arg(data),
    );

    until("it has grown", || {
        let drives: Value = serde_json::from_str(&site.run("drive list n2 --json")).unwrap();
        drives[0]["size_bytes"] == 1800 << 20
    });
}

/// Loop devices can have such sectors since Linux 6.15.
#[test]
fn as_root_a_device_with_sectors_over_4_kib_is_refused_untouched() {
    let site = Site::with_nodes(1);
    let device = LoopDevice::with_sectors(&site.path(""), 16 << 10);
    let token = site.run("token create");
    let join = format!("join node {}", node_arguments("n2", free_address()));
    let refusal = site.refusal(&token, &format!("{join} --device {} --erase", device.path));
    assert!(refusal.contains("its sectors have 16384 bytes"), "{refusal}");

    site.run_with(&token, &join);
    let config = fs::read_to_string(site.path("n2/node.toml")).unwrap();
    let config = config.replace("[node]\n", &format!("[node]\ndevice = {:?}\n", device.path));
    fs::write(site.path("n2/node.toml"), config).unwrap();
    assert!(site.refusal("", "node run n2/node.toml").contains("its sectors have 16384 bytes"));
    assert_eq!(fs::metadata(site.path("device")).unwrap().blocks(), 0);
}

#[test]
fn as_root_a_node_formats_no_device_that_begins_with_zeroes_and_has_a_signature_further_on() {
    const MD_MAGIC: [u8; 4] = 0xa92b_4efc_u32.to_le_bytes();
    let mut site = Site::with_nodes(2);
    let device = LoopDevice::new(&site.path(""));
    let token = site.run("token create");
    let arguments = node_arguments("n3", free_address());
    site.run_with(&token, &format!("join node {arguments} --device {}", device.path));
    let drive = fs::File::options().write(true).open(&device.path).unwrap();

    // A member of an md array with metadata 1.0 has its superblock 8 KiB before the end.
    for (refusals, offset) in (1..).zip([(1 << 30) - (8 << 10), 256 << 10]) {
        drive.write_all_at(&MD_MAGIC, offset).unwrap();
        site.start("node", "n3");
        until("it has refused", || {
            assert_eq!(site.status().nodes.up, 2, "it has formatted the device");
            site.log("n3").matches("not a Paddock store").count() == refusals
        });
        assert!(!site.await_exit("n3").success());
        drive.write_all_at(&[0; 4], offset).unwrap();
    }

    site.start("node", "n3");
    until("n3 has joined", || site.status().nodes.up == 3);
}

#[test]
fn as_root_a_node_formats_no_other_drive_that_is_blank_only_at_its_ends() {
    let mut site = Site::with_nodes(2);
    let device = LoopDevice::new(&site.path(""));
    let token = site.run("token create");
    let arguments = node_arguments("n3", free_address());
    site.run_with(&token, &format!("join node {arguments} --device {}", device.path));
    let drive = fs::File::options().write(true).open(&device.path).unwrap();
    // The name now leads to another drive, which `join` has never written.
    drive.write_all_at(&vec![0; 1 << 20], 0).unwrap();
    drive.write_all_at(b"somebody else's data", 512 << 20).unwrap();
    drive.sync_all().unwrap();

    site.start("node", "n3");
    let has_refused = || site.log("n3").contains("not a Paddock store");
    until("it has joined or refused", || has_refused() || site.status().nodes.up == 3);

    assert!(has_refused(), "it has formatted the drive");
    assert!(!site.await_exit("n3").success());

    drive.write_all_at(&[0; 512], 512 << 20).unwrap();
    drive.sync_all().unwrap();
    site.start("node", "n3");
    until("n3 has joined with a drive that is empty", || site.status().nodes.up == 3);
}

#[test]
fn as_root_a_node_that_reads_a_large_blank_device_asks_systemd_for_time_and_stops_when_told() {
    let mut site = Site::with_nodes(1);
    let device = LoopDevice::new(&site.path(""));
    let arguments = node_arguments("n2", free_address());
    site.run_with(&site.run("token create"), &format!("join node {arguments} --device {}", device.path));
    // The name now leads to a new drive, which takes minutes to read.
    let drive = fs::File::options().write(true).open(&device.path).unwrap();
    drive.write_all_at(&vec![0; 1 << 20], 0).unwrap();
    drive.sync_all().unwrap();
    fs::File::options().write(true).open(site.path("device")).unwrap().set_len(4 << 40).unwrap();
    succeed(Command::new("losetup").args(["--set-capacity", &device.path]));
    let systemd = UnixDatagram::bind(site.path("notify")).unwrap();
    systemd.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();

    site.start_after("n2", "export NOTIFY_SOCKET=$PWD/notify");

    for _ in 0..3 {
        let mut message = [0; 256];
        systemd.recv(&mut message).expect("it asks for more time");
        assert!(String::from_utf8_lossy(&message).contains("EXTEND_TIMEOUT_USEC"));
    }
    // A socket that nobody reads would fill up, and block the node.
    drop(systemd);
    assert!(site.stop("n2").success());
    let log = site.log("n2");
    assert!(log.contains("paddock node replace-drive") && !log.contains("has started"), "{log}");
}

#[test]
fn a_node_whose_device_is_missing_does_not_start_and_makes_no_file_in_its_place() {
    let mut site = Site::founded();
    let (file, device) = (site.path("n1/node.toml"), site.path("nvme0n1"));
    let config = fs::read_to_string(&file).unwrap();
    fs::write(file, config.replace("[node]\n", &format!("[node]\ndevice = {device:?}\n"))).unwrap();

    site.start("node", "n1");
    until("it has refused", || {
        assert!(!device.exists(), "it stores in a file");
        site.log("n1").contains("is missing, or is no block device")
    });
    assert!(!site.await_exit("n1").success());
}

#[test]
fn the_first_node_gets_a_new_drive_and_is_rebuilt_by_as_much_as_the_preview_said() {
    let mut site = Site::with_nodes(3);
    site.run("disk create web-1 1G");
    site.client("n2", "web-1").write(0, &vec![7; 16 << 20]).unwrap();
    site.run("wait --timeout 120s");
    // The write was answered at two copies.
    until("the third copy is stored too", || site.status().used_bytes == 3 * (16 << 20));
    let replace = "node replace-drive --file n1/node.toml --data n1/new";

    let preview: Value = serde_json::from_str(&site.run(&format!("{replace} --preview --json"))).unwrap();
    assert_eq!(preview["bytes"], 16 << 20);
    assert!(site.refusal("", &format!("{replace} --yes")).contains("still running"));
    site.stop("n1");
    assert!(site.refusal("", replace).contains("only two copies"));
    site.run(&format!("{replace} --yes"));
    site.start("node", "n1");
    site.run("wait --timeout 120s");

    assert_eq!(site.status().used_bytes, 3 * (16 << 20));
    site.stop("n3");
    assert_eq!(site.client("n2", "web-1").read(0, 16 << 20).unwrap(), vec![7; 16 << 20]);
}

#[test]
fn a_node_is_added_under_the_name_of_one_that_was_removed() {
    let mut site = Site::with_nodes(4);
    site.run("node remove n4 --yes");
    site.await_exit("n4");
    std::fs::remove_dir_all(site.path("n4")).unwrap();

    let mut waiting = site.command("node add n4 --wait").stdout(Stdio::piped()).spawn().unwrap();
    let token = std::io::BufRead::lines(std::io::BufReader::new(waiting.stdout.as_mut().unwrap())).next();
    let token = token.expect("the name is refused").unwrap();
    site.run_with(&token, &format!("join node {}", node_arguments("n4", free_address())));
    site.start("node", "n4");

    assert!(waiting.wait().unwrap().success());
    let nodes: Value = serde_json::from_str(&site.run("node list --json")).unwrap();
    assert_eq!(nodes[3]["intent"], "serve");
}

#[test]
fn a_node_that_is_added_is_given_as_many_slots_as_the_preview_said() {
    let mut site = Site::with_nodes(3);
    site.run("disk create web-1 500G");
    assert!(site.refusal("", "node add n3").contains("already"));
    let added: Value = serde_json::from_str(&site.run("node add n4 --weight 50 --json")).unwrap();
    let mut waiting = site.command("node add n4 --weight 50 --wait").stdout(Stdio::piped()).spawn().unwrap();
    let token = std::io::BufRead::lines(std::io::BufReader::new(waiting.stdout.as_mut().unwrap())).next();

    site.run_with(
        &token.unwrap().unwrap(),
        &format!("join node --weight 50 {}", node_arguments("n4", free_address())),
    );
    site.start("node", "n4");

    assert!(waiting.wait().unwrap().success());
    let nodes: Value = serde_json::from_str(&site.run("node list --json")).unwrap();
    assert!(added["copies"].as_u64() > Some(0));
    assert_eq!(nodes[3]["slots"], added["copies"]);
}

impl Site {
    fn stop_and_inspect(&mut self, name: &str) -> String {
        self.stop(name);
        self.run(&format!("inspect {name}/data --disk web-1 --json"))
    }
}

fn digests(inspection: &str) -> Vec<&str> {
    let digests: Vec<&str> = inspection.lines().filter(|line| line.contains("sha256")).collect();
    assert!(!digests.is_empty(), "{inspection}");
    digests
}
