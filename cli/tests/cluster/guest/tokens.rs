//! A control plane starts and migrates a real guest with tokens alone.

use paddock_admin_types::{DiskAttachment, IssuedAttachment};
use paddock_dev::Options;
use serde_json::json;

use super::monitor::Monitor;
use super::{DISKS, SHARED_MEMORY, check_root, cluster_with_images, vhost_device};
use crate::rig::{Rig, options, until};

#[test]
fn a_guest_with_tokens_on_nbd_outlasts_its_gateway_and_migrates() {
    let rig = cluster_with_images(&Options { gateways: 2, ..options() });
    restart_and_migrate(&rig, "", |issued| {
        issued.qemu.replace("=d0", &format!("={}", issued.attachment.disk))
    });
}

#[test]
fn a_guest_with_tokens_on_vhost_user_blk_outlasts_its_gateway_and_migrates() {
    let rig = cluster_with_images(&Options { gateways: 2, ..options() });
    for gateway in ["g1", "g2"] {
        rig.offer_vhost(gateway, "");
    }
    restart_and_migrate(&rig, SHARED_MEMORY, |IssuedAttachment { attachment, export, .. }| {
        vhost_device(&attachment.disk, &rig.token_socket(&attachment.host, export))
    });
}

fn restart_and_migrate(rig: &Rig, memory: &str, device_of: impl Fn(&IssuedAttachment) -> String) {
    let start = |host: &str, role: &str, incoming: &str| {
        let tokens = DISKS.map(|(disk, _)| rig.issue(&format!("{disk} --host {host} {role}")));
        let devices = tokens.each_ref().map(&device_of).join(" ");
        (Monitor::boot(rig, host, &format!("{memory} {devices} {incoming}")), tokens)
    };
    let ((mut source, mut monitor), source_tokens) = start("g1", "", "");
    source.keeps_working();
    rig.kill(&["g1"]).unwrap();
    rig.start(&["g1"]).unwrap();
    source.keeps_working();

    let stream = format!("unix:{}", rig.dir().join("stream").display());
    let ((mut destination, _monitor), tokens) = start("g2", "--standby", &format!("-incoming {stream}"));
    source.keeps_working();
    monitor.ask("migrate-set-parameters", &json!({ "max-bandwidth": 1u64 << 34 }));
    monitor.ask("migrate", &json!({ "uri": stream }));
    until("QEMU has moved the guest", || {
        let migration = monitor.ask("query-migrate", &json!({}));
        assert!(migration["status"] != "failed", "{migration}");
        migration["status"] == "completed"
    });
    destination.keeps_working();
    // The guest never writes to its boot disk, which follows only now.
    source_tokens.iter().for_each(|token| rig.withdraw(token));

    let attached: Vec<DiskAttachment> = rig.json("attachment list");
    assert!(
        attached.iter().map(|it| &it.token).eq(tokens.iter().map(|it| &it.attachment.token)),
        "{attached:?}"
    );
    destination.keeps_working();
    destination.shut_down();
    tokens.iter().for_each(|token| rig.withdraw(token));
    check_root(rig);
}
