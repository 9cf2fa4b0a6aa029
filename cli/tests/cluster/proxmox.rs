//! Runs the Proxmox plugin's quick tests, which are in Perl.

use std::fs;
use std::path::Path;
use std::process::Command;

use paddock_admin_client::AdminConfig;

use crate::nbd::{reconfigure, small_cluster};
use crate::rig::{PADDOCK, succeed};

#[test]
fn the_plugin_serves_real_qemus_on_two_hosts() {
    let rig = small_cluster(2);
    reconfigure(&rig, "reconnect_on_growth = true");
    let [config, credential, bin] = ["proxmox.toml", "proxmox.pem", "bin"].map(|name| rig.dir().join(name));
    let authority = rig.dir().join("authority.pem");
    rig.run(&format!(
        "credential issue admin proxmox {} --project proxmox --authority {}",
        credential.display(),
        authority.display()
    ));
    AdminConfig { credential, ..AdminConfig::load(&rig.admin_config()).unwrap() }.save(&config).unwrap();
    fs::create_dir(&bin).and_then(|()| std::os::unix::fs::symlink(PADDOCK, bin.join("paddock"))).unwrap();

    let mut perl = Command::new("perl");
    perl.current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../integrations/proxmox"));
    perl.args(["-T", "-I.", "-Itests", "tests/vms.t"]);
    succeed(perl.args([bin, config, rig.process("g1").socket, rig.process("g2").socket]).arg(rig.dir()));
}
