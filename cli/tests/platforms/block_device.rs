//! Mapped disks under Linux's own NVMe/TCP driver, on a host with the package.

use std::process::Command;

use paddock_admin_types::IssuedAttachment;
use paddock_guest::{Guest, Image};

use crate::hosts;
use crate::rig::{Rig, succeed, until};

const KILL_GATEWAY: &str = "systemctl kill --signal KILL paddock-gateway";
const WRITE: &str = "dd if=/dev/urandom bs=4k count=1 oflag=direct conv=nocreat";
/// Sets `$path` to the hidden device under the mapped one, whose requests time out.
const FIND_PATH: &str = "path=$(echo /sys/class/nvme/nvme*/nvme*n1)";

fn host_with_a_disk() -> (Rig, Guest) {
    let image = Image::build(&[], "");
    let rig = hosts::cluster();
    let [host] = hosts::boot(&rig, &image, ["host"], 512);
    rig.run("disk create data 1G");
    (rig, host)
}

#[test]
fn a_mapped_disk_zeroes_discards_grows_keeps_its_identity_and_fails_once_its_token_is_removed() {
    let (rig, host) = host_with_a_disk();
    let device = host.run("paddock disk map data");
    assert_eq!(host.run("paddock disk map data"), device);
    let link = host.run("udevadm settle; ls /dev/disk/by-id/nvme-uuid.*");
    assert_eq!(host.run(&format!("blockdev --getsize64 --getss --getpbsz {link}")), "1073741824\n512\n4096");
    host.run(&format!(
        "for page in id-ctrl id-ns ns-descs smart-log error-log fw-log; do nvme $page {device}; done"
    ));

    host.run(&format!(
        "head -c 8M /dev/urandom >copy; dd if=copy of={link} bs=4M oflag=direct
         blkdiscard --zeroout --offset 512 --length 2M {link}; fallocate --punch-hole --offset 512 --length 2M copy
         blkdiscard --offset 5M --length 100M {link}; fallocate --punch-hole --offset 5M --length 100M copy
         cmp --bytes 8M copy {link}"
    ));
    rig.run("disk grow data 2G");
    host.until(&format!("[ $(blockdev --getsize64 {link}) = 2147483648 ]"));

    rig.run("disk snapshot data monday");
    let snapshot = host.run("paddock disk map data@monday");
    host.run(&format!("cmp --bytes 8M copy {snapshot}; [ $(blockdev --getro {snapshot}) = 1 ]"));
    host.run(&format!("paddock disk unmap {snapshot}"));

    // A reboot leaves the token and no device, as this does.
    host.run(&format!(
        "nvme disconnect-all; paddock disk map data; udevadm settle; cmp --bytes 8M copy {link}"
    ));
    assert!(complaint(&host, &format!("exec 3<{link}; paddock disk unmap data")).contains("is in use"));
    host.run("paddock disk unmap data; paddock disk unmap data");
    assert!(complaint(&host, "paddock disk map data --host g1").contains("that the token is for it"));
    assert_eq!(rig.admin().attachments(None, None).unwrap().len(), 0);

    // OpenStack connects like this, and the udev rule sets the rest.
    let issued: IssuedAttachment = rig.json("attachment create data --host host");
    let link = format!("/dev/disk/by-id/nvme-uuid.{}", issued.uuid);
    host.run(&format!("nvme connect -t tcp -a 127.0.0.1 -n {}; udevadm wait --settle {link}", issued.nqn));
    assert_eq!(host.run("cat /sys/class/nvme/nvme*/{reconnect_delay,ctrl_loss_tmo}"), "1\noff");
    rig.run(&format!("attachment remove {}", issued.attachment.token.unwrap()));
    assert!(complaint(&host, &format!("{WRITE} of={link}")).contains("Input/output error"));
    host.run(&format!("paddock disk unmap {}", issued.export));

    // A write that waits for a gateway to return fails too, if its token has gone by then.
    let device = host.run("paddock disk map data; udevadm settle; systemctl stop paddock-gateway");
    host.run(&format!("systemd-run --unit writer {WRITE} of={device}"));
    rig.run("disk take-over data --yes");
    host.run("systemctl is-active writer; systemctl start paddock-gateway");
    host.until("systemctl is-failed writer");
    host.run("cmp --bytes 8M copy $(paddock disk map data)");
}

#[test]
fn a_device_that_is_open_under_another_name_is_not_unmapped_and_a_token_maps_only_its_own_disk() {
    let (rig, host) = host_with_a_disk();
    let device = host.run("paddock disk map data");
    let other_name = format!("cp --archive {device} /dev/other; exec 3</dev/other");
    for user in [other_name, format!("losetup --find {device}")] {
        assert!(complaint(&host, &format!("{user}; paddock disk unmap data")).contains("is in use"));
    }
    let token = rig.admin().attachments(None, None).unwrap().remove(0).token.unwrap();
    for command in ["map scratch", "map data@monday", "unmap --force scratch"] {
        let without_admin = format!("paddock --config /none disk {command}~{token}");
        assert!(complaint(&host, &without_admin).contains("is not for"));
    }
    let with_broken_admin = format!("paddock --config /etc/hostname disk map data~{token}");
    assert_eq!(host.run(&with_broken_admin), device);

    host.run("losetup --detach-all");
    rig.run(&format!("attachment remove {token}"));
    assert_eq!(host.run("paddock disk unmap data >&2; ls /sys/class/nvme"), "");
}

#[test]
fn a_project_s_unmapping_does_not_wait_for_a_stalled_device_from_outside_the_project() {
    let (rig, host) = host_with_a_disk();
    let device = host.run("paddock disk map data; udevadm settle");
    host.run(
        "paddock token create --role admin --project shop | paddock join admin --name shop --dir /root/shop",
    );
    rig.run("disk create own 1M --label project=shop");
    rig.run("disk limit data --bytes 4K");
    host.run(&format!("systemd-run dd if={device} of=/dev/null bs=8M iflag=direct"));
    host.until(&format!("{FIND_PATH}; grep -E '[2-9]|[0-9][0-9]' $path/inflight"));

    host.run(
        "systemd-run --unit unmap --remain-after-exit paddock --config /root/shop/admin.toml disk unmap own",
    );

    until("it has ended", || host.run("systemctl show --value --property SubState unmap") == "exited");
}

#[test]
fn neither_a_mapped_disk_nor_its_partition_becomes_a_drive() {
    let (_rig, host) = host_with_a_disk();
    let device = host.run("paddock disk map data");
    // An MBR with one partition of 512 MiB.
    host.run(&format!(
        r"printf '\x83\0\0\0\0\x08\0\0\0\0\x10\0' | dd of={device} bs=1 seek=450 conv=fsync
          printf '\x55\xaa' | dd of={device} bs=1 seek=510 conv=fsync
          udevadm settle; blockdev --rereadpt {device}; udevadm settle; test -b {device}p1"
    ));

    for drive in [format!("{device}p1"), device] {
        let init = format!("paddock init --address 127.0.0.1 --dir /root/other --device {drive}");
        assert!(complaint(&host, &init).contains("is a mapped disk"));
    }
}

#[test]
fn ext4_verifies_while_zones_and_the_gateway_fail_and_is_clean_after_the_host_s_shutdown() {
    let (rig, mut host) = host_with_a_disk();
    host.run(
        "device=$(paddock disk map data); mkfs.ext4 -q $device; mount -o discard,errors=panic $device /mnt",
    );
    host.write("/root/load", include_str!("load.sh"));
    host.run("touch /run/rounds; systemd-run --unit load /root/load");
    let keeps_verifying = || {
        let goal = host.run("wc -l </run/rounds").parse::<u32>().unwrap() + 2;
        host.run(&format!(
            "until [ $(wc -l </run/rounds) -ge {goal} ]; do systemctl -q is-active load; sleep 1; done"
        ));
    };

    keeps_verifying();
    for zone in ["z1", "z2", "z3"] {
        rig.power_off(&rig.zone(zone)).unwrap();
        keeps_verifying();
        host.run(KILL_GATEWAY);
        keeps_verifying();
        rig.start(&rig.zone(zone)).unwrap();
        rig.settle();
    }
    host.run("dmesg --clear; systemctl reload paddock-gateway");
    keeps_verifying();
    host.run("[ $(dmesg | grep -c 'starting error recovery') = 0 ]");

    let restarts = "$(systemctl show --value --property NRestarts paddock-gateway)";
    let before = host.run(&format!("echo {restarts}; systemctl kill --signal STOP paddock-gateway"));
    host.until(&format!("[ {restarts} != {before} ]"));
    keeps_verifying();

    // Without the watchdog, a hung gateway misses a keep-alive, and wakes up with the writes of a controller that has
    // been reset.
    host.run(
        "cd /run/systemd/system; mkdir paddock-gateway.service.d
         printf '[Service]\\nWatchdogSec=0\\n' >paddock-gateway.service.d/patient.conf
         systemctl daemon-reload; systemctl restart paddock-gateway",
    );
    keeps_verifying();
    host.run("systemctl kill --signal STOP paddock-gateway");
    host.until("grep -v live /sys/class/nvme/nvme*/state");
    host.run("systemctl kill --signal CONT paddock-gateway");
    keeps_verifying();

    // Without multipath, Linux fails a request at its sixth timeout.
    host.run(&format!("{FIND_PATH}; echo 1000 >$path/queue/io_timeout; dmesg --clear"));
    rig.run("disk limit data --bytes 4K");
    host.until("[ $(dmesg | grep -c 'starting error recovery') -ge 8 ]");
    rig.run("disk limit data --bytes 10G");
    host.run(&format!("{FIND_PATH}; echo 30000 >$path/queue/io_timeout"));
    keeps_verifying();

    // Without a quorum, even the reconnection times out.
    rig.pause(&["n1", "n2"]).unwrap();
    host.run("dmesg --clear");
    host.until("dmesg | grep 'Failed reconnect attempt'");
    rig.resume(&["n1", "n2"]).unwrap();
    keeps_verifying();

    // This is more than the host's memory, which the gateway shares.
    host.run("systemctl stop load; rm -f /mnt/{direct,buffered}*; head -c 600M /dev/zero >/mnt/large");
    host.run("echo unsynced >/mnt/last; systemd-run --on-active 1 --timer-property AccuracySec=1 systemctl poweroff");
    until("the host is off", || host.has_ended());
    let image = rig.dir().join("image");
    rig.run("disk snapshot data off");
    rig.run(&format!("disk export data@off {}", image.display()));
    assert!(!succeed(Command::new("dumpe2fs").arg("-h").arg(&image)).contains("needs_recovery"));
    succeed(Command::new("e2fsck").arg("-fn").arg(&image));
    assert_eq!(succeed(Command::new("debugfs").args(["-R", "cat last"]).arg(&image)), "unsynced\n");
}

#[test]
fn a_gateway_s_restart_is_a_short_pause_in_which_nobody_can_take_its_port() {
    let (_rig, host) = host_with_a_disk();
    let device = host.run("paddock disk map data; udevadm settle");

    let script = format!(
        "gateway=$(systemctl show --value --property MainPID paddock-gateway); before=${{EPOCHREALTIME/./}}
         kill -KILL $gateway; {WRITE} of={device}; echo $(((${{EPOCHREALTIME/./}} - before) / 1000))"
    );
    let pauses_ms = [(); 5].map(|()| host.run(&script).parse::<u32>().unwrap());
    println!("a kill of the gateway paused a write for {pauses_ms:?} ms");
    // Emulation and other tests only ever add time.
    assert!(pauses_ms.iter().any(|&pause| pause < 3000), "{pauses_ms:?}");

    host.run("systemctl stop paddock-gateway");
    host.until("ss --no-header --tcp state established dport 4420 | grep .");
    let squatter = "setpriv --reuid nobody systemd-socket-activate --listen 127.0.0.1:4420 true";
    assert!(complaint(&host, squatter).contains("Address already in use"));
    assert!(
        !host.attempt("systemctl is-active paddock-gateway").status.success(),
        "a connection has started it"
    );
    host.run(&format!("systemctl start paddock-gateway; {WRITE} of={device}"));
    assert!(complaint(&host, "dpkg --remove paddock").contains("still mapped"));
}

/// What a script that must fail has said.
#[track_caller]
fn complaint(host: &Guest, script: &str) -> String {
    let output = host.attempt(script);
    assert!(!output.status.success(), "{script} has succeeded");
    let said = String::from_utf8_lossy(&output.stderr).into_owned();
    println!("{script}: {said}");
    said
}
