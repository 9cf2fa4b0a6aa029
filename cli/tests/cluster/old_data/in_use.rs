//! The operator's steps, and what users find afterwards.

use std::fs;

use super::{assert_unchanged, checksum, reserve_addresses, shell, unpack};
use crate::rig::{self, MOVED_BYTES, Rig};

const ALL_DATA: &str = "cksum n?/data/*";

#[test]
fn all_that_the_old_program_stored_opens_after_an_upgrade_and_nothing_moves() {
    let _turn = reserve_addresses("varied");
    let scratch = unpack("varied");
    let dir = scratch.path().to_owned();
    let before = shell(&dir, ALL_DATA);
    assert!(shell(&dir, "! $PADDOCK node run n1/node.toml 2>&1").contains("paddock upgrade"));
    assert_eq!(shell(&dir, ALL_DATA), before);
    let output = shell(&dir, "$PADDOCK dev upgrade --dir . 2>&1");
    assert!(output.contains("n4: reading the data") && output.contains("upgraded n1, n2"), "{output}");
    assert!(shell(&dir, "$PADDOCK dev upgrade --dir .").contains("nothing is left"));

    let rig = Rig::inside(scratch, &rig::options());
    rig.settle();
    assert_unchanged(&dir);
    // That counts digests too. The stores have 44 MiB, and one of them has missed 8 KiB.
    assert!(rig.total(&rig.nodes(), rig::CATCH_UP_BYTES) < 32 << 10, "the converted replicas differ");
    for (command, expected) in [
        ("disk limit wide", "5000"),
        ("disk info wide", "g1"),
        ("recovery show", "17m"),
        ("gateway hold", "9m"),
        ("recovery show", "300"),
    ] {
        assert!(rig.run(command).contains(expected), "{command}");
    }
    let log = dir.join("g2/log");
    let mut revoked = rig.command("gateway run g2/gateway.toml");
    let revoked = rig::Background::spawn(revoked.current_dir(&dir).stderr(fs::File::create(&log).unwrap()));
    rig::until("g2 is still revoked", || fs::read_to_string(&log).unwrap().contains("revoked"));
    drop(revoked);

    // The disk is kept for its guest, and the guest that had lost it stays out even once it is free.
    let guest = |name: &str, host: &str| {
        let uri = format!("nbd+unix:///vm/{name}?socket={}", rig.process(host).socket.display());
        shell(&dir, &format!("qemu-io -f raw -c 'read -P 21 0 4k' '{uri}' 2>&1 && echo admitted || true"))
    };
    assert!(guest("another", "g1").contains("may reconnect"));
    assert!(guest("running", "g1").contains("admitted"));
    for host in ["n1", "g1"] {
        let refusal = guest("displaced", host);
        assert!(refusal.contains("readmit n1") || refusal.contains("had it on n1"), "{refusal}");
    }
    assert!(guest("another", "n1").contains("admitted"));

    // New layers, beside and on top of the old ones.
    rig.run("disk clone base@first restored");
    rig.run("disk snapshot restored first");
    shell(&dir, "$PADDOCK disk apply second.diff restored");
    assert_eq!(checksum(&dir, "restored"), checksum(&dir, "base@second"));
    for disk in ["base", "clone", "wide"] {
        rig.run(&format!("disk snapshot {disk} new"));
        rig.run(&format!("disk remove {disk}@new --yes"));
    }
    rig.run("disk flatten clone");
    rig.settle();
    assert_eq!(Vec::from_iter(rig.status().exceptions.into_iter().map(|it| it.code)), ["DRIVES_PLAIN"]);
    assert_eq!(rig.total(&rig.nodes(), MOVED_BYTES), 0);
    rig.stop(&["n1"]).unwrap();
    assert_unchanged(&dir);
}

#[test]
fn a_client_that_the_old_gateway_could_not_see_does_not_pass_for_a_new_one() {
    let _turn = reserve_addresses("unseen");
    let scratch = unpack("unseen");
    let dir = scratch.path().to_owned();
    shell(&dir, "$PADDOCK dev upgrade --dir .");
    let rig = Rig::inside(scratch, &rig::options());
    let open = |export: &str, host: &str| {
        let uri = format!("nbd+unix:///{export}?socket={}", rig.process(host).socket.display());
        shell(&dir, &format!("qemu-io -r -f raw -c 'read 0 4k' '{uri}' 2>&1 && echo admitted || true"))
    };
    for export in ["vm", "vm@first"] {
        assert!(open(export, "n1").contains("admitted"));
        let (refusal, cure) = (open(export, "g1"), format!("gateway readmit g1 --disk {export}"));
        assert!(refusal.contains(&cure), "{refusal}");
        rig.run(&cure);
        assert!(open(export, "g1").contains("admitted"));
    }
}

#[test]
fn without_the_converter_format_1_is_refused_with_the_reason_and_a_later_format_needs_none() {
    let [old, later] = ["varied", "format-2"].map(unpack);
    let alone = old.path().join("paddock");
    let alone = alone.display();
    shell(old.path(), &format!("cp $PADDOCK {alone}"));

    for command in ["upgrade n1/node.toml", "dev upgrade --dir ."] {
        let refusal = shell(old.path(), &format!("! {alone} {command} 2>&1"));
        assert!(refusal.contains("put `paddock-upgrade` of this release beside `paddock`"), "{refusal}");
    }
    assert!(shell(later.path(), &format!("{alone} dev upgrade --dir .")).contains("nothing is left"));
}

#[test]
fn one_node_is_upgraded_from_format_1_before_the_others_have_stopped_for_theirs() {
    let scratch = unpack("varied");
    let output = shell(scratch.path(), "$PADDOCK upgrade n1/node.toml 2>&1");
    paddock_known_issue::expect_failure("waits for the summaries", || {
        assert!(output.contains("upgraded n1"), "{output}")
    });
}

#[test]
fn no_host_switches_before_all_are_prepared_and_all_get_the_same_log() {
    let scratch = unpack("varied");
    let upgrade = |node| shell(scratch.path(), &format!("$PADDOCK upgrade {node}/node.toml 2>&1"));
    let old_heads = || shell(scratch.path(), "head -c 128K n?/data/{store,events} | cksum");
    let (before, nodes) = (old_heads(), ["n1", "n2", "n3", "n4"]);
    for node in nodes {
        assert!(upgrade(node).contains("waits for the summaries of"));
    }
    assert_eq!(old_heads(), before);
    // Read anew by the old checksums, each store is as whole as it was.
    let summaries = shell(scratch.path(), "rm n?/data/upgrade && cksum n?/data/summaries/*");
    for node in nodes {
        let output = upgrade(node);
        assert!(output.contains("reading the data") && !output.contains("damaged"), "{output}");
    }
    assert_eq!(shell(scratch.path(), "cksum n?/data/summaries/*"), summaries);
    shell(
        scratch.path(),
        "cp n?/data/summaries/* . && for to in n?/data/summaries; do cp *.summary $to; done",
    );
    for node in nodes {
        assert!(upgrade(node).contains(&format!("upgraded {node}")));
        shell(scratch.path(), &format!("cmp n1/data/events {node}/data/events"));
    }
}

#[test]
fn a_cluster_with_a_dead_node_and_stuck_jobs_is_upgraded_without_it_and_the_node_can_follow_later() {
    let _turn = reserve_addresses("stuck");
    let scratch = unpack("stuck");
    let dir = scratch.path().to_owned();
    let before = shell(&dir, &format!("mv n3/data dead && mkdir n3/data && {ALL_DATA}"));
    assert!(shell(&dir, "! $PADDOCK dev upgrade --dir . 2>&1").contains("--without n3"));
    assert_eq!(shell(&dir, ALL_DATA), before);
    shell(&dir, "$PADDOCK dev upgrade --dir . --without n3 && rmdir n3/data && mv dead n3/data");

    shell(&dir, r#"sed -i 's/^capacity = .*/capacity = "1G"/' n?/node.toml"#);
    let run = |line: &str| {
        let mut command = std::process::Command::new(rig::PADDOCK);
        rig::Background::spawn(command.args(line.split(' ')).current_dir(&dir))
    };
    let [n1, _n2, _g1] =
        ["node run n1/node.toml", "node run n2/node.toml", "gateway run g1/gateway.toml"].map(run);
    let shows =
        |command: &str, text| shell(&dir, &format!("$PADDOCK {command} --json || true")).contains(text);
    rig::until("the snapshot is taken", || {
        shows("disk snapshots unclean", "pending") && dir.join("g1/nbd.sock").exists()
    });
    rig::until("the clone is flattened", || shows("disk info flattening", r#""flattening": false"#));
    rig::until("the layers are coalesced", || shows("disk info coalescing", r#""coalescing": false"#));
    assert_unchanged(&dir);

    // It has a write that the old program had ruled out.
    assert!(shell(&dir, "$PADDOCK upgrade n3/node.toml --summaries summaries").contains("upgraded n3"));
    let _n3 = run("node run n3/node.toml");
    shell(&dir, "$PADDOCK wait");
    drop(n1);
    assert_unchanged(&dir);
    assert_eq!(checksum(&dir, "unclean@pending"), checksum(&dir, "unclean"));
}
