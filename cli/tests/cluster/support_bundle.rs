//! `paddock support-bundle`.

use std::process::Command;

use crate::nbd::{small_cluster, tool};
use crate::rig::{Rig, succeed, until};

/// The text of the archive's files that match the pattern.
fn unpacked(rig: &Rig, pattern: &str) -> String {
    succeed(
        Command::new("tar").args(["-xzOf", "bundle.tar.gz", "--wildcards", pattern]).current_dir(rig.dir()),
    )
}

fn collect(rig: &Rig) -> String {
    succeed(rig.command("support-bundle bundle.tar.gz").current_dir(rig.dir()))
}

#[test]
fn a_bundle_has_every_node_s_log_and_settings_and_no_key_token_or_guest_s_data() {
    let rig = small_cluster(1);
    rig.run("disk create vm 1M");
    rig.client("vm").write(0, &b"a guest's secret".repeat(256)).unwrap();
    until("the disk is released", || !rig.admin().disk("vm").unwrap().in_use);
    let issued: serde_json::Value = rig.json("attachment create vm --host n1");
    let [token, uri] = ["token", "uri"].map(|field| issued[field].as_str().unwrap());
    succeed(tool("qemu-io -f raw -c").arg("read 0 512").arg(uri));
    rig.run(&format!("attachment remove {token}"));
    assert!(!tool("qemu-io -f raw -c").arg("read 0 512").arg(uri).output().unwrap().status.success());
    let join_token = rig.run("token create");

    collect(&rig);

    let all = unpacked(&rig, "*");
    for secret in ["guest's secret", "PRIVATE KEY", token.split_once('-').unwrap().1, join_token.trim()] {
        assert!(!all.contains(secret), "{secret}");
    }
    assert!(unpacked(&rig, "*/audit.json").contains("disk create vm") && all.contains("-HIDDEN"));
    for node in rig.nodes() {
        assert!(unpacked(&rig, &format!("*/{node}/log.txt")).contains("INFO"), "{node}");
        assert!(unpacked(&rig, &format!("*/{node}/config.toml")).contains(&format!("{node}/")), "{node}");
        assert!(unpacked(&rig, &format!("*/{node}/metrics.txt")).contains("paddock_epoch"), "{node}");
    }
    assert!(!rig.command("support-bundle bundle.tar.gz").current_dir(rig.dir()).status().unwrap().success());
    assert_eq!(unpacked(&rig, "*"), all);
}

#[test]
fn without_a_quorum_a_bundle_has_what_the_last_node_knows_and_names_the_rest() {
    let rig = small_cluster(1);
    rig.kill(&["n2", "n3"]).unwrap();

    assert!(collect(&rig).contains("missing.txt"));

    assert!(unpacked(&rig, "*/status.json").contains("NO_QUORUM"));
    assert!(unpacked(&rig, "*/n1/log.txt").contains("INFO"));
    assert!(unpacked(&rig, "*/missing.txt").contains("n2 did not answer"));
}
