//! qemu-img, qemu-io, nbdinfo, nbdcopy and fio against a real cluster.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::iter;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use paddock_known_issue::expect_failure;
use rand::prelude::*;
use serde_json::{Value, json};

use super::{complaint_of, raw, small_cluster, tool};
use crate::rig::{Background, Rig, succeed, until};

const MIB: u64 = 1 << 20;

#[test]
fn nbdinfo_finds_every_feature_and_lists_every_disk() {
    let rig = small_cluster(1);
    rig.run("disk create web-1 50G");
    rig.run("disk create web-2 512M");

    let listing = nbdinfo(&format!("--list {}", rig.uri("")));
    assert_eq!((&listing["protocol"], &listing["structured"]), (&json!("newstyle-fixed"), &json!(true)));
    let [web_1, web_2] = &listing["exports"].as_array().unwrap()[..] else { panic!("{listing}") };
    assert_eq!((&web_1["export-name"], &web_1["export-size"]), (&json!("web-1"), &json!(50_u64 << 30)));
    assert_eq!((&web_2["block_size_minimum"], &web_2["contexts"]), (&json!(1), &json!(["base:allocation"])));
    for feature in ["df", "fast_zero", "flush", "fua", "trim", "zero"] {
        assert_eq!(web_2[format!("can_{feature}")], true, "{feature}");
    }
    rig.run("disk snapshot web-2 daily");
    let snapshot = nbdinfo(&rig.uri("web-2@daily").to_string());
    assert_eq!(web_2["can_multi_conn"], false, "a writer was offered several connections");
    assert_eq!(snapshot["exports"][0]["can_multi_conn"], true);
    assert!(
        complaint_of(&mut tool(&format!("qemu-img info {}", rig.uri("web-3"))))
            .contains("no disk named web-3")
    );
}

#[test]
fn a_gateway_that_lags_lists_a_disk_that_was_created_before_it_was_asked() {
    let rig = small_cluster(1);
    for count in 1..=5 {
        rig.pause(&["g1"]).unwrap();
        rig.run(&format!("disk create vm-{count} 64M"));
        // The question is waiting when the gateway wakes, and so races with the log entry that creates the disk.
        let mut asker = raw::connect(&rig);
        asker.write_all(b"\0\0\0\x03IHAVEOPT\0\0\0\x03\0\0\0\0IHAVEOPT\0\0\0\x02\0\0\0\0").unwrap();
        rig.resume(&["g1"]).unwrap();
        let mut answer = Vec::new();
        asker.read_to_end(&mut answer).unwrap();
        assert_eq!(String::from_utf8_lossy(&answer).matches("vm-").count(), count);
    }
}

#[test]
fn an_image_goes_in_and_comes_out_the_same_with_its_holes() {
    let rig = small_cluster(1);
    let (image, copy) = (sparse_image(rig.dir()), rig.dir().join("copy.raw"));
    let copiers = ["qemu-img convert -n -W -f raw -O raw", "nbdcopy --flush --connections=4 --threads=4"];
    for (number, copier) in copiers.iter().enumerate() {
        rig.run(&format!("disk create vm-{number} 96M"));
        let uri = rig.uri(&format!("vm-{number}"));
        succeed(tool(copier).arg(&image).arg(uri.to_string()));
        succeed(tool(&format!("qemu-img compare -f raw -F raw {uri}")).arg(&image));
        succeed(tool(&format!("nbdcopy {uri}")).arg(&copy));
        assert!(fs::read(&copy).unwrap() == fs::read(&image).unwrap(), "{copier} changed the image");
        assert_data_extents(&rig, &format!("vm-{number}"), &[(0, 9 * MIB), (40 * MIB, 34 * MIB)]);
    }
}

#[test]
fn writes_of_any_alignment_change_exactly_their_bytes() {
    let rig = small_cluster(1);
    rig.run("disk create vm 64M");
    let boundary = 4 * MIB;
    qemu_io(&rig, &["write -P 1 0 40M", "write -P 2 4095 2", &format!("write -P 3 {} 5000", boundary - 513)]);
    qemu_io(&rig, &["write -z -u 10001 9000", "write -P 4 8388609 32M"]);
    qemu_io(
        &rig,
        &[
            "read -P 1 0 4095",
            "read -P 2 4095 2",
            "read -P 1 4097 5904",
            "read -P 0 10001 9000",
            &format!("read -P 1 19001 {}", boundary - 513 - 19001),
            &format!("read -P 3 {} 5000", boundary - 513),
            &format!("read -P 1 {} 1", boundary + 4487),
            "read -P 4 8388609 32M",
            "read -P 0 41943041 1M",
        ],
    );
}

#[test]
fn trimmed_and_zeroed_ranges_read_as_zeroes_and_are_holes_unless_told_otherwise() {
    let rig = small_cluster(1);
    rig.run("disk create vm 1G");
    qemu_io(&rig, &["write -P 7 0 24M", "discard 1M 6M", "write -z -u 8M 1M", "write -z 12M 9M", "flush"]);
    qemu_io(
        &rig,
        &["read -P 0 1M 6M", "read -P 7 7M 1M", "read -P 0 8M 1M", "read -P 0 12M 9M", "read -P 7 21M 3M"],
    );
    assert_data_extents(&rig, "vm", &[(0, MIB), (7 * MIB, MIB), (9 * MIB, 15 * MIB)]);

    qemu_io(&rig, &["discard 0 1G"]);
    assert_data_extents(&rig, "vm", &[]);
}

#[test]
fn fio_verifies_what_four_connections_wrote_at_once_and_nothing_is_logged() {
    let rig = small_cluster(1);
    rig.run("disk create vm 64M");
    let job =
        "--rw=randwrite --bsrange=512-256k --iodepth=32 --fsync=16 --verify=crc32c --verify_state_save=0";
    let spread = "--numjobs=4 --size=16M --offset_increment=16M";
    succeed(&mut tool(&format!("fio --name=check --ioengine=nbd --uri={} {job} {spread}", rig.uri("vm"))));
    let log = fs::read_to_string(rig.process("g1").log).unwrap();
    assert!(!log.contains("hung up"), "a bare close is routine:\n{log}");
}

#[test]
fn the_jobs_of_fio_may_overwrite_each_other() {
    let rig = small_cluster(1);
    rig.run("disk create vm 1M");
    for kind in ["", "--thread"] {
        let job = format!("--rw=randwrite --iodepth=8 --loops=8 --numjobs=4 {kind}");
        succeed(&mut tool(&format!("fio --name=all --ioengine=nbd --uri={} {job}", rig.uri("vm"))));
    }
}

#[test]
fn the_jobs_of_fio_may_overwrite_each_other_with_a_token() {
    let rig = small_cluster(1);
    rig.run("disk create vm 1M");
    let uri = rig.issue("vm --host g1").uri;
    let job = "--rw=randwrite --iodepth=8 --loops=8 --numjobs=4 --thread";

    let run = tool(&format!("fio --name=all --ioengine=nbd --uri={uri} {job}")).output().unwrap();

    let log = fs::read_to_string(rig.process("g1").log).unwrap();
    expect_failure("hanging up", || assert!(run.status.success(), "{log}"));
}

#[test]
fn a_second_run_of_fio_does_not_get_the_disk_of_the_first() {
    assert_runs_of_fio_share_no_disk(&small_cluster(1), "fio");
}

#[test]
fn two_runs_through_one_server_of_fio_share_no_disk() {
    let rig = small_cluster(1);
    let socket = rig.dir().join("fio.sock");
    let _server = Background::spawn(
        tool(&format!("fio --server=sock:{}", socket.display())).stdout(Stdio::null()).stderr(Stdio::null()),
    );
    until("fio listens", || UnixStream::connect(&socket).is_ok());

    assert_runs_of_fio_share_no_disk(&rig, &format!("fio --client=sock:{}", socket.display()));
}

fn assert_runs_of_fio_share_no_disk(rig: &Rig, fio: &str) {
    rig.run("disk create vm 1M");
    let run = |name: &str, options: &str| {
        let job = rig.dir().join(name);
        fs::write(&job, format!("[all]\nioengine=nbd\nuri={}\nrw=write\n{options}", rig.uri("vm"))).unwrap();
        tool(&format!("{fio} --output=/dev/null {}", job.display()))
    };
    let endless = "thread\ntime_based\nruntime=1h\nrate_iops=50\nbuffer_pattern=0x01\n";
    let _first = Background::spawn(&mut run("first.fio", endless));
    let mut snapshots = 0..;
    until("the first has written", || {
        let snapshot = format!("vm@s{}", snapshots.next().unwrap());
        rig.run(&format!("disk snapshot {snapshot}"));
        rig.client(&snapshot).read(0, 1).unwrap() == [1]
    });

    assert!(!run("second.fio", "").output().unwrap().status.success(), "two runs wrote one disk");
}

#[test]
fn a_second_writer_is_told_which_gateway_has_the_disk_but_may_look_at_it() {
    let rig = small_cluster(2);
    rig.run("disk create vm 64M");
    let mut first = rig.client("vm");
    first.write(0, &[5; 512]).unwrap();

    let through_g2 = rig.process("g2").uri("vm");
    let mut second = tool(&format!("qemu-io -f raw {through_g2} -c"));
    let complaint = complaint_of(second.arg("read -P 5 0 512"));
    assert!(complaint.contains("in use on gateway g1"), "{complaint}");
    let listing = nbdinfo(&format!("--list {}", rig.process("g2").uri("")));
    assert_eq!(listing["exports"][0]["export-size"], 64 * MIB);
    assert_eq!(first.read(0, 512).unwrap(), [5; 512]);

    drop(first);
    succeed(&mut second);
}

#[track_caller]
fn qemu_io(rig: &Rig, commands: &[&str]) {
    let mut qemu_io = tool(&format!("qemu-io -f raw --discard=unmap {}", rig.uri("vm")));
    succeed(qemu_io.args(commands.iter().flat_map(|command| ["-c", command])));
}

#[track_caller]
fn nbdinfo(arguments: &str) -> Value {
    serde_json::from_str(&succeed(&mut tool(&format!("nbdinfo --json {arguments}")))).unwrap()
}

/// Checks the offset and length of everything that is not a hole, as libnbd and QEMU each see it.
///
/// A hole may pass for data until its third replica has the zeroing too. Data may never pass for a hole.
#[track_caller]
fn assert_data_extents(rig: &Rig, disk: &str, expected: &[(u64, u64)]) {
    let extents = |map: Value, start: &str, is_data: fn(&Value) -> bool| -> Vec<_> {
        let data = map.as_array().unwrap().iter().filter(|extent| is_data(extent));
        data.map(|extent| (extent[start].as_u64().unwrap(), extent["length"].as_u64().unwrap())).collect()
    };
    until("exactly the holes are reported", || {
        let by_qemu = succeed(&mut tool(&format!("qemu-img map --output=json -f raw {}", rig.uri(disk))));
        let by_qemu =
            extents(serde_json::from_str(&by_qemu).unwrap(), "start", |extent| extent["data"] == true);
        let by_libnbd =
            extents(nbdinfo(&format!("--map {}", rig.uri(disk))), "offset", |extent| extent["type"] == 0);
        for (map, &(offset, length)) in
            [&by_qemu, &by_libnbd].iter().flat_map(|map| iter::repeat(map).zip(expected))
        {
            let covered =
                map.iter().any(|&(start, bytes)| start <= offset && offset + length <= start + bytes);
            assert!(covered, "{offset}+{length} holds data, but the map is {map:?}");
        }
        by_qemu == expected && by_libnbd == expected
    });
}

fn sparse_image(folder: &Path) -> PathBuf {
    let path = folder.join("image.raw");
    let file = File::create(&path).unwrap();
    file.set_len(96 * MIB).unwrap();
    for (offset, length) in [(0, 9 << 20), (40 * MIB, 34 << 20)] {
        let mut data = vec![0; length];
        StdRng::seed_from_u64(offset).fill_bytes(&mut data);
        file.write_all_at(&data, offset).unwrap();
    }
    path
}

#[test]
fn a_copy_is_told_which_disk_is_missing_by_the_name_that_the_operator_typed() {
    let rig = small_cluster(1);
    let uri = rig.uri(&rig.admin().cluster().qualify("vm@monday"));

    let Err(refusal) = paddock_load::Client::open(&uri, crate::rig::WAIT_TIMEOUT) else {
        panic!("it was opened")
    };

    assert!(refusal.to_string().contains("no disk named vm@monday"), "{refusal}");
}
