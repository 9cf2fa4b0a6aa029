//! Runs the Proxmox plugin's quick tests, which are in Perl.

use std::fs;
use std::path::Path;
use std::process::Command;

use paddock_admin_client::AdminConfig;
use paddock_dev::Options;
use paddock_known_issue::expect_failure;
use paddock_load::{Client, Uri};

use crate::nbd::{reconfigure, small_cluster};
use crate::rig::{PADDOCK, Rig, WAIT_TIMEOUT, options, succeed};

/// Perl with the plugin at hand. After `program` it gets the arguments that `vms.t` describes.
fn perl(rig: &Rig, program: &[&str]) -> Command {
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
    perl.args(["-T", "-I.", "-Itests"]).args(program);
    perl.args([bin, config, rig.process("g1").socket, rig.process("g2").socket]).arg(rig.dir());
    perl
}

#[test]
fn the_plugin_serves_real_qemus_on_two_hosts() {
    let rig = small_cluster(2);
    reconfigure(&rig, "reconnect_on_growth = true");
    succeed(&mut perl(&rig, &["tests/vms.t"]));
}

#[test]
fn a_volume_that_a_vm_uses_is_not_hot_plugged_on_another_host() {
    const ACTIVATION: &str = "my ($bin, $config) = map {/(.*)/} @ARGV; %ENV = (PATH => $bin); $Proxmox::HOST = 'g2';
        eval { PVE::Storage::Custom::PaddockPlugin->activate_volume('pool', {'paddock-config' => $config}, 'vm-1-a') }";
    let rig = small_cluster(2);
    rig.run("disk create pool.vm-1-a 1M --label project=proxmox");
    let _first = rig.client("pool.vm-1-a");

    succeed(&mut perl(&rig, &["-MProxmox", "-MPaddockPlugin", "-e", ACTIVATION]));

    let second = Client::open(&Uri::unix(rig.process("g2").socket, "pool.vm-1-a/second"), WAIT_TIMEOUT);
    assert!(second.is_err(), "both have it");
}

#[test]
fn a_storage_keeps_its_volumes_in_its_pool_and_shows_that_pool_s_space() {
    const PROGRAM: &str = "my ($bin, $config) = map {/(.*)/} @ARGV; %ENV = (PATH => $bin);
        my ($plugin, $scfg) = ('PVE::Storage::Custom::PaddockPlugin', {'paddock-config' => $config, pool => 'slow'});
        $plugin->alloc_image('hdd', $scfg, 1, 'raw', 'vm-1-a', 1024);
        eval { $plugin->status('hdd', {%$scfg, pool => 'slwo'}) } and die 'a mistyped pool has space';
        print(($plugin->status('hdd', $scfg))[1])";
    let rig = Rig::with(&Options { nodes: 3, gateways: 2, capacity_bytes: 64 << 20, ..options() });
    rig.run(&format!("dev add --nodes 6 --pool slow --dir {}", rig.dir().display()));
    rig.settle();

    let free = succeed(&mut perl(&rig, &["-MProxmox", "-MPaddockPlugin", "-e", PROGRAM]));

    assert_eq!(rig.admin().disk("hdd.vm-1-a").unwrap().pool, "slow");
    assert_eq!(free, (128 << 20).to_string());
}

#[test]
fn a_cloud_init_drive_that_is_mapped_is_exported() {
    let export = "open(my $output, '>', '/dev/null');
        $plugin->volume_export($scfg, 'pool', $output, 'vm-1-cloudinit', 'raw+size', undef, undef, 0)";
    let (_rig, mut call) = beside_a_mapping("pool.vm-1-cloudinit", "g1", export);
    expect_failure("in use", || _ = succeed(&mut call));
}

#[test]
fn a_cloud_init_drive_that_its_vm_s_former_host_has_left_mapped_is_deleted() {
    let (_rig, mut call) =
        beside_a_mapping("pool.vm-1-cloudinit", "g2", "$plugin->free_image('pool', $scfg, 'vm-1-cloudinit')");
    expect_failure("in use", || _ = succeed(&mut call));
}

#[test]
fn a_volume_whose_snapshot_was_left_mapped_is_deleted() {
    let (_rig, mut call) = beside_a_mapping(
        "pool.vm-1-disk-0@monday",
        "g1",
        "$plugin->free_image('pool', $scfg, 'vm-1-disk-0')",
    );
    expect_failure("in use", || _ = succeed(&mut call));
}

/// A call of the plugin on `host`, while g1 has no guest, but the token that `disk map` makes for the export.
fn beside_a_mapping(export: &str, host: &str, call: &str) -> (Rig, Command) {
    let rig = small_cluster(2);
    let disk = export.split('@').next().unwrap();
    rig.run(&format!("disk create {disk} 1M --label project=proxmox"));
    rig.run(&format!("disk snapshot {disk} monday"));
    let mut token = rig.command(&format!("attachment create {export} --host g1"));
    succeed(token.args(["--label", "disk map"]));
    fs::create_dir_all(rig.dir().join("nodes/g1")).unwrap();
    let program = format!(
        "my ($bin, $config, $g1, $g2, $folder) = map {{/(.*)/}} @ARGV; %ENV = (PATH => $bin);
        ($Proxmox::HOST, $PVE::Storage::Custom::PaddockPlugin::HOSTS) = ('{host}', qq($folder/nodes));
        my $plugin = 'PVE::Storage::Custom::PaddockPlugin';
        my $scfg = {{'paddock-config' => $config, 'paddock-socket' => ${host}}}; {call}"
    );
    let perl = perl(&rig, &["-MProxmox", "-MPaddockPlugin", "-e", &program]);
    (rig, perl)
}
