//! QEMU's own live migration carries a guest from one gateway to another while it writes.

use std::time::Duration;

use paddock_admin_types::Disk;
use paddock_dev::Options;
use paddock_load::nbd::{Errno, Error};
use paddock_load::{Client, Uri};
use serde_json::{Value, json};

use super::monitor::Monitor;
use super::{DISKS, Guest, check_root, cluster_with_images, nbd_disks, vhost_disks};
use crate::cpu_waits::CpuWaits;
use crate::rig::{Rig, WAIT_TIMEOUT, options, until};

const MAX_PAUSE: Duration = Duration::from_millis(200);
/// On a very busy machine the guest always waits for a processor, which could explain any pause. A wait for an election
/// must still fail at once.
const MAX_EXPLAINED: Duration = Duration::from_millis(800);
const MAX_MOVES: usize = 20;

#[test]
fn a_guest_migrates_there_and_back_while_it_writes_and_the_old_side_never_writes_again() {
    let rig = cluster_with_images(&Options { gateways: 2, ..options() });
    there_and_back(&rig, Front::Nbd);
}

#[test]
fn a_guest_on_vhost_user_blk_migrates_there_and_back_too() {
    let rig = cluster_with_images(&Options { gateways: 2, ..options() });
    for gateway in ["g1", "g2"] {
        rig.offer_vhost(gateway, "");
    }
    there_and_back(&rig, Front::Vhost);
}

fn there_and_back(rig: &Rig, front: Front) {
    let mut vm = Vm::start(rig, front, "g1", "");
    vm.guest.keeps_working();

    vm = migrate_promptly(rig, vm);
    rig.stop(&rig.zone("z2")).unwrap();
    vm = migrate_promptly(rig, vm);

    vm.guest.shut_down();
    check_root(rig);
}

/// One move must keep to [`MAX_PAUSE`] with nothing taken off. A slower one shows nothing either way if waiting for a
/// processor can explain it, so the guest is then moved again.
fn migrate_promptly(rig: &Rig, mut vm: Vm) -> Vm {
    for _ in 0..MAX_MOVES {
        let pause;
        (vm, pause) = migrate(rig, vm);
        if pause.is_none_or(|pause| pause <= MAX_PAUSE) {
            return vm;
        }
    }
    panic!("a write took longer than {MAX_PAUSE:?} in each of {MAX_MOVES} moves");
}

/// Moves the guest to the other gateway. Returns the time of its slowest write there, if QEMU can tell.
fn migrate(rig: &Rig, mut source: Vm) -> (Vm, Option<Duration>) {
    let to = if source.gateway == "g1" { "g2" } else { "g1" };
    let token = rig.issue(&format!("root --host {} --read-only", source.gateway));
    let old_side: Uri = token.uri.parse().unwrap();
    let mut straggler = Client::open(&old_side, WAIT_TIMEOUT).unwrap();
    for (disk, _) in DISKS {
        rig.run(&format!("disk migrate {disk} --to {to}"));
    }
    let stream = format!("unix:{}", rig.dir().join(format!("{to}.stream")).display());
    let mut destination = Vm::start(rig, source.front, to, &format!("-incoming {stream}"));
    // Over vhost-user-blk, QEMU sees no request that it could time.
    let is_timed = source.front == Front::Nbd;
    if is_timed {
        destination.time_writes();
    }
    source.guest.keeps_working();

    source.monitor.ask("migrate-set-parameters", &json!({ "max-bandwidth": 1u64 << 34 }));
    let cpu_waits = CpuWaits::during(
        rig,
        destination.guest.qemu.id(),
        || (),
        || {
            source.monitor.ask("migrate", &json!({ "uri": stream }));
            until("QEMU has moved the guest", || {
                let migration = source.monitor.ask("query-migrate", &json!({}));
                assert!(migration["status"] != "failed", "{migration}");
                migration["status"] == "completed"
            });
            destination.guest.keeps_working();
        },
    );

    // The handover is part of the destination's first write, so the slowest write bounds it.
    let pause = is_timed.then(|| destination.slowest_write());
    if let Some(pause) = pause {
        let explained = cpu_waits.most_within(pause).min(MAX_EXPLAINED);
        println!(
            "moving to {to}, no write took longer than {pause:?}, with up to {explained:?} of waiting for the CPU"
        );
        assert!(pause <= MAX_PAUSE + explained, "a write took up to {pause:?}");
    }
    assert!(matches!(straggler.read(0, 4096), Err(Error::Failed(Errno::IO))));
    // Were this to land, it would destroy the superblock.
    assert!(matches!(straggler.write(0, &[0xff; 4096]), Err(Error::Failed(_))));
    assert!(matches!(Client::open(&old_side, WAIT_TIMEOUT), Err(Error::Refused { .. })));
    rig.withdraw(&token);

    // The guest never writes to its boot disk, which can be told to follow once the old QEMU has gone.
    drop(source);
    until("the old QEMU has closed", || rig.attempt("disk migrate boot --finish").status.success());
    for (disk, _) in DISKS {
        until("the disk has moved", || {
            let disk: Disk = rig.json(&format!("disk info {disk}"));
            disk.attached_to.as_deref() == Some(to) && disk.migrating_to.is_none() && !disk.unclean
        });
    }
    destination.guest.keeps_working();
    (destination, pause)
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Front {
    Nbd,
    Vhost,
}

/// One QEMU, with its monitor.
struct Vm {
    guest: Guest,
    gateway: &'static str,
    front: Front,
    monitor: Monitor,
}

impl Vm {
    /// How finely QEMU counts the latency of writes, and in how many steps.
    const STEP: Duration = Duration::from_millis(1);
    const STEPS: u32 = 2000;

    fn start(rig: &Rig, front: Front, gateway: &'static str, arguments: &str) -> Self {
        let disks = match front {
            Front::Nbd => nbd_disks(rig, gateway),
            Front::Vhost => vhost_disks(rig, gateway),
        };
        let (guest, monitor) = Monitor::boot(rig, gateway, &format!("{disks} {arguments}"));
        Self { guest, gateway, front, monitor }
    }

    fn time_writes(&mut self) {
        let boundaries: Vec<_> = (1..=Self::STEPS).map(|step| (Self::STEP * step).as_nanos()).collect();
        let device = self.root_statistics()["qdev"].take();
        self.monitor
            .ask("block-latency-histogram-set", &json!({ "id": device, "boundaries-write": boundaries }));
    }

    /// Rounded up to a step.
    fn slowest_write(&mut self) -> Duration {
        let bins = self.root_statistics()["stats"]["wr_latency_histogram"]["bins"].take();
        let used = (1..).zip(bins.as_array().unwrap()).filter(|&(_, count)| *count != 0);
        Self::STEP * used.last().expect("the guest has written").0
    }

    fn root_statistics(&mut self) -> Value {
        let all = self.monitor.ask("query-blockstats", &json!({}));
        all.as_array().unwrap().iter().find(|disk| disk["node-name"] == "root").unwrap().clone()
    }
}
