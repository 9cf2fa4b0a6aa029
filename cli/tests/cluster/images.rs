//! `disk import` and `export` never report success for other bytes than their user meant.

use std::fs::{self, File};
use std::io::Write;
use std::process::{Command, Stdio};

use paddock_admin_types::Disk;
use rand::prelude::*;

use crate::nbd::{complaint_of, small_cluster};
use crate::rig::{Rig, succeed, until};

#[test]
fn a_file_that_is_no_raw_image_is_imported_only_on_the_operator_s_word() {
    let rig = cluster_with_an_image();
    run(&rig, "disk import guest.raw vm");
    rig.run("disk snapshot vm monday");
    rig.run("disk snapshot vm tuesday");
    run(&rig, "disk export vm@tuesday diff --since monday");
    let convert = |options: &str| format!("qemu-img convert -f raw -O {options} guest.raw file");

    for (making, advice) in [
        (convert("qcow"), "convert -n -f qcow "),
        (convert("qcow2"), "convert -n -f qcow2"),
        (convert("qed"), "convert -n -f qed"),
        (convert("vmdk"), "convert -n -f vmdk"),
        (convert("vmdk -o subformat=streamOptimized"), "convert -n -f vmdk"),
        (convert("vmdk -o subformat=monolithicFlat"), "convert -n -f vmdk"),
        (convert("vhdx"), "convert -n -f vhdx"),
        (convert("vpc"), "convert -n -f vpc"),
        (convert("vpc -o subformat=fixed"), "convert -n -f vpc"),
        (convert("vdi"), "convert -n -f vdi"),
        (convert("parallels"), "convert -n -f parallels"),
        ("gzip < guest.raw > file".into(), "gzip -dc"),
        ("xz -0 < guest.raw > file".into(), "xz -dc"),
        ("tar -cf file guest.raw".into(), "unpack it"),
        ("tar --format v7 -cf file guest.raw".into(), "unpack it"),
        ("python3 -m zipfile -c file guest.raw".into(), "unpack it"),
        ("printf '%-512s' '<!doctype html>' > file".into(), "a web page"),
        ("cp diff file".into(), "paddock disk apply file copy"),
    ] {
        shell(&rig, &format!("rm -f file && {making}"));
        let said = refusal(&rig, "disk import file copy");
        assert!(said.contains(advice) && said.contains("--raw"), "{making}: {said}");
    }

    assert_eq!(rig.json::<Vec<Disk>>("disk list").len(), 1);
    run(&rig, "disk import file copy --raw");
}

#[test]
fn a_raw_image_that_ends_before_its_partitions_do_is_imported_only_on_the_operator_s_word() {
    let rig = small_cluster(1);
    let mut image = vec![0; 4 << 20];
    // The one entry that protects a GPT covers all sectors but the first.
    image[446..462].copy_from_slice(b"\0\0\x02\0\xee\xff\xff\xff\x01\0\0\0\xff\x1f\0\0");
    image[510..512].copy_from_slice(b"\x55\xaa");
    fs::write(rig.dir().join("whole"), &image).unwrap();
    fs::write(rig.dir().join("short"), &image[..image.len() - 512]).unwrap();

    assert!(refusal(&rig, "disk import short short").contains("is cut short"));

    run(&rig, "disk import whole whole");
    run(&rig, "disk import short short --raw");
}

#[test]
fn a_raw_image_is_refused_if_it_ends_before_its_file_system_or_its_gpt_does_or_within_a_sector() {
    let rig = small_cluster(1);
    let put = |bytes: &str, offset| format!("printf '{bytes}' | dd of=image bs=1 seek={offset} conv=notrunc");
    let gpt = "echo ,,L | /sbin/sfdisk --label gpt image".to_owned();
    let iso = [put(r"\001CD001", 32768), put(r"\0\0\004", 32848)].join(" && ");
    let kinds = ["ext4 -q", "xfs -q", "btrfs -q", "ntfs -FQ", "fat -F 16", "fat -F 32", "exfat"];
    let file_systems = kinds.map(|kind| format!("/sbin/mkfs.{kind} image"));

    for (number, making) in file_systems.into_iter().chain([gpt, iso]).enumerate() {
        shell(&rig, &format!("rm -f image && truncate --size 512M image && {making}"));
        run(&rig, &format!("disk import image whole-{number}"));
        shell(&rig, "truncate --size 511M image");
        assert!(!command(&rig, "disk import image short").output().unwrap().status.success(), "{making}");
    }
    shell(&rig, "rm image && truncate --size 1000003 image");
    assert!(!command(&rig, "disk import image odd").output().unwrap().status.success());
    run(&rig, "disk import image odd --raw");
}

#[test]
fn a_raw_image_without_a_partition_table_is_refused_if_it_is_cut_short() {
    let rig = cluster_with_an_image();
    shell(&rig, "tail --bytes +513 guest.raw | head --bytes 512K > bare");

    assert!(refusal(&rig, "disk import bare vm").contains("no partition table"));
    assert!(refusal(&rig, "disk import bare vm --size 1M").contains("shorter"));

    run(&rig, "disk import bare vm --size 512K");
    run(&rig, "disk import bare other --raw");
}

#[test]
fn a_raw_image_that_is_damaged_in_the_middle_is_refused_without_a_checksum() {
    let rig = cluster_with_an_image();
    shell(&rig, "printf XX | dd of=guest.raw bs=1 seek=70000 conv=notrunc");
    let import = command(&rig, "disk import guest.raw vm").output().unwrap();
    paddock_known_issue::expect_failure("it was imported", || {
        assert!(!import.status.success(), "it was imported")
    });
}

#[test]
fn an_image_whose_download_has_left_zeroes_for_its_end_is_refused_by_its_gpt() {
    let rig = small_cluster(1);
    shell(&rig, "truncate --size 8M whole && echo ,,L | /sbin/sfdisk --label gpt whole");
    shell(&rig, "head --bytes 4M whole > half && truncate --size 8M half");

    assert!(refusal(&rig, "disk import half vm").contains("second header"));
    assert!(!has_imported_from_a_pipe(&rig, "half", "vm --size 8M"));

    assert!(rig.json::<Vec<Disk>>("disk list").is_empty());
    assert!(has_imported_from_a_pipe(&rig, "whole", "vm --size 8M"));
    run(&rig, "disk import half half --raw");
}

#[test]
fn a_luks_image_that_ends_before_its_data_begins_is_refused() {
    let rig = small_cluster(1);
    for kind in ["luks1", "luks2"] {
        let format =
            format!("/sbin/cryptsetup luksFormat --type {kind} --pbkdf pbkdf2 --pbkdf-force-iterations 1000");
        shell(&rig, &format!("rm -f image && truncate --size 20M image && printf secret | {format} image -"));
        run(&rig, &format!("disk import image {kind}"));
        shell(&rig, "truncate --size 1M image");
        assert!(refusal(&rig, "disk import image short").contains("is cut short"), "{kind}");
    }
}

#[test]
fn an_import_is_verified_by_a_checksum_and_says_so_if_it_has_none() {
    let rig = cluster_with_an_image();
    shell(
        &rig,
        "sha256sum guest.raw > sum && cp guest.raw bad && printf XX | dd of=bad bs=1 seek=70000 conv=notrunc",
    );
    let line = fs::read_to_string(rig.dir().join("sum")).unwrap();
    let size = fs::metadata(rig.dir().join("guest.raw")).unwrap().len();
    let options = format!("vm --size {size} --sha256 {}", &line[..64]);

    assert!(refusal(&rig, &format!("disk import bad {options}")).contains("another checksum"));
    assert!(!has_imported_from_a_pipe(&rig, "bad", &options));
    assert!(refusal(&rig, "disk import guest.raw vm --sha256 1234").contains("64 hexadecimal digits"));

    assert!(rig.json::<Vec<Disk>>("disk list").is_empty());
    assert!(has_imported_from_a_pipe(&rig, "guest.raw", &options));
    let remark = |import: &mut Command| {
        let output = import.output().unwrap();
        assert!(output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    let pasted = format!("\u{feff} {}\r\n", line.trim_end().to_uppercase());
    assert_eq!(remark(command(&rig, "disk import guest.raw checked --sha256").arg(pasted)), "");
    assert!(remark(&mut command(&rig, "disk import bad unchecked")).contains("not verified"));
}

fn has_imported_from_a_pipe(rig: &Rig, file: &str, options: &str) -> bool {
    let mut import = command(rig, &format!("disk import - {options}")).stdin(Stdio::piped()).spawn().unwrap();
    _ = import.stdin.take().unwrap().write_all(&fs::read(rig.dir().join(file)).unwrap());
    import.wait().unwrap().success()
}

#[test]
fn what_is_no_file_block_device_or_pipe_is_not_imported() {
    let rig = cluster_with_an_image();

    for path in [".", "/dev/zero", "/dev/stdin", "-"] {
        for line in
            [format!("import {path} vm"), format!("import {path} vm --raw"), format!("apply {path} vm")]
        {
            let said = refusal(&rig, &format!("disk {line}"));
            assert!(said.contains("not a file, a block device or a pipe"), "{line}: {said}");
        }
    }
}

/// As one does that is still being downloaded, or whose VM still runs.
#[test]
fn an_image_that_changes_during_its_import_leaves_no_disk() {
    let rig = cluster_with_an_image();
    rig.pause(&["g1"]).unwrap();
    let import = command(&rig, "disk import guest.raw vm").stderr(Stdio::piped()).spawn().unwrap();
    until("the disk is made", || rig.attempt("disk info vm").status.success());

    File::options().append(true).open(rig.dir().join("guest.raw")).unwrap().write_all(b"more").unwrap();
    rig.resume(&["g1"]).unwrap();

    let said = String::from_utf8(import.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("has changed during the import"), "{said}");
    assert!(rig.json::<Vec<Disk>>("disk list").is_empty());
}

#[test]
fn an_export_does_not_go_under_the_name_of_another_format() {
    let rig = cluster_with_an_image();
    run(&rig, "disk import guest.raw vm");
    rig.run("disk snapshot vm monday");
    rig.run("disk snapshot vm night");

    for (file, reason) in
        [("backup.qcow2", "--raw"), ("backup.raw.GZ", "--raw"), ("backup.diff.zst --since monday", "--raw")]
    {
        assert!(refusal(&rig, &format!("disk export vm@night {file}")).contains(reason), "{file}");
        assert!(!rig.dir().join(file.split(' ').next().unwrap()).exists());
    }

    for (file, option) in [("./-", ""), ("backup.qcow2", "--raw")] {
        run(&rig, &format!("disk export vm@night {file} {option}"));
        shell(&rig, &format!("cmp guest.raw {file}"));
    }
}

pub(crate) fn cluster_with_an_image() -> Rig {
    let rig = small_cluster(1);
    let mut image = vec![0; 4 << 20];
    StdRng::seed_from_u64(1).fill_bytes(&mut image[..1 << 20]);
    // A partition table, whose one partition has all sectors but the first.
    image[446..510].fill(0);
    image[446..462].copy_from_slice(b"\0\0\x02\0\x83\xff\xff\xff\x01\0\0\0\xff\x1f\0\0");
    image[510..512].copy_from_slice(b"\x55\xaa");
    fs::write(rig.dir().join("guest.raw"), image).unwrap();
    rig
}

fn command(rig: &Rig, line: &str) -> Command {
    let mut command = rig.command(line);
    command.current_dir(rig.dir());
    command
}

#[track_caller]
pub(crate) fn run(rig: &Rig, line: &str) {
    succeed(&mut command(rig, line));
}

#[track_caller]
pub(crate) fn refusal(rig: &Rig, line: &str) -> String {
    complaint_of(&mut command(rig, line))
}

#[track_caller]
pub(crate) fn shell(rig: &Rig, line: &str) {
    succeed(Command::new("sh").args(["-c", line]).current_dir(rig.dir()));
}
