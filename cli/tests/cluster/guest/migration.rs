//! QEMU's own live migration carries a guest from one gateway to another while it writes.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use paddock_api::types::Disk;
use paddock_dev::Options;
use paddock_load::nbd::{Errno, Error};
use paddock_load::{Client, Uri};
use serde_json::{Value, json};

use super::{DISKS, Guest, check_root, cluster_with_images, nbd_disks};
use crate::rig::{PATIENCE, Rig, options, until};

const LONGEST_PAUSE: Duration = Duration::from_millis(200);

#[test]
fn a_guest_migrates_there_and_back_while_it_writes_and_the_old_side_never_writes_again() {
    let rig = cluster_with_images(&Options { gateways: 2, ..options() });
    let mut vm = Vm::start(&rig, "g1", "");
    vm.guest.keeps_working();

    vm = migrate(&rig, vm, "g2");
    rig.stop(&rig.zone("z2")).unwrap();
    vm = migrate(&rig, vm, "g1");

    vm.guest.shut_down();
    check_root(&rig);
}

fn migrate(rig: &Rig, mut source: Vm, to: &'static str) -> Vm {
    let old_side = Uri::unix(rig.process(source.gateway).socket, "root");
    let mut straggler = Client::open(&old_side, PATIENCE).unwrap();
    for (disk, _) in DISKS {
        rig.run(&format!("disk migrate {disk} --to {to}"));
    }
    let stream = format!("unix:{}", rig.dir().join(format!("{to}.stream")).display());
    let mut destination = Vm::start(rig, to, &format!("-incoming {stream}"));
    destination.time_writes();
    source.guest.keeps_working();

    source.ask("migrate-set-parameters", &json!({ "max-bandwidth": 1u64 << 34 }));
    source.ask("migrate", &json!({ "uri": stream }));
    until("QEMU has moved the guest", || {
        let migration = source.ask("query-migrate", &json!({}));
        assert!(migration["status"] != "failed", "{migration}");
        migration["status"] == "completed"
    });
    destination.guest.keeps_working();

    // The handover is part of the destination's first write, so the slowest write bounds it.
    let pause = destination.slowest_write();
    println!("moving to {to}, no write took longer than {pause:?}");
    assert!(pause <= LONGEST_PAUSE, "a write took up to {pause:?}");
    // Were this to land, it would destroy the superblock.
    assert!(matches!(straggler.write(0, &[0xff; 4096]), Err(Error::Failed(Errno::IO))));
    assert!(matches!(Client::open(&old_side, PATIENCE), Err(Error::Refused { .. })));

    // The guest never writes to its boot disk, which follows once the old QEMU has gone.
    drop(source);
    for (disk, _) in DISKS {
        until("the disk has moved", || {
            let disk: Disk = rig.json(&format!("disk info {disk}"));
            disk.attached_to.as_deref() == Some(to) && disk.migrating_to.is_none() && !disk.unswept
        });
    }
    destination.guest.keeps_working();
    destination
}

/// One QEMU, with its monitor.
struct Vm {
    guest: Guest,
    gateway: &'static str,
    monitor: BufReader<UnixStream>,
}

impl Vm {
    /// How finely QEMU counts the latency of writes, and in how many steps.
    const STEP: Duration = Duration::from_millis(1);
    const STEPS: u32 = 2000;

    fn start(rig: &Rig, gateway: &'static str, arguments: &str) -> Self {
        let path = rig.dir().join(format!("{gateway}.monitor"));
        let monitor = format!("-qmp unix:{},server=on,wait=off", path.display());
        let guest = Guest::boot(rig, &format!("{} {monitor} {arguments}", nbd_disks(rig, gateway)));
        let mut stream = None;
        until("QEMU's monitor listens", || {
            stream = UnixStream::connect(&path).ok();
            stream.is_some()
        });
        let stream = stream.unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        let mut vm = Self { guest, gateway, monitor: BufReader::new(stream) };
        vm.ask("qmp_capabilities", &json!({}));
        vm
    }

    fn time_writes(&mut self) {
        let boundaries: Vec<_> = (1..=Self::STEPS).map(|step| (Self::STEP * step).as_nanos()).collect();
        let device = self.root_statistics()["qdev"].take();
        self.ask("block-latency-histogram-set", &json!({ "id": device, "boundaries-write": boundaries }));
    }

    /// Rounded up to a step.
    fn slowest_write(&mut self) -> Duration {
        let bins = self.root_statistics()["stats"]["wr_latency_histogram"]["bins"].take();
        let used = (1..).zip(bins.as_array().unwrap()).filter(|&(_, count)| *count != 0);
        Self::STEP * used.last().expect("the guest has written").0
    }

    fn root_statistics(&mut self) -> Value {
        let all = self.ask("query-blockstats", &json!({}));
        all.as_array().unwrap().iter().find(|disk| disk["node-name"] == "root").unwrap().clone()
    }

    /// Skips the greeting and any events before the answer.
    #[track_caller]
    fn ask(&mut self, command: &str, arguments: &Value) -> Value {
        let request = json!({ "execute": command, "arguments": arguments }).to_string();
        self.monitor.get_mut().write_all(request.as_bytes()).unwrap();
        for line in (&mut self.monitor).lines() {
            let mut message: Value = serde_json::from_str(&line.unwrap()).unwrap();
            assert!(message.get("error").is_none(), "{command}: {message}");
            if let Some(answer) = message.get_mut("return") {
                return answer.take();
            }
        }
        panic!("QEMU ended during {command}");
    }
}
