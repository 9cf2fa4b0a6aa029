//! A guest that has lost its disk does not come back to it in another process, by a migration or a restore.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use paddock_admin_types::{Disk, DiskAttachment};
use paddock_dev::Options;
use paddock_known_issue::expect_failure;
use paddock_load::{Client, Uri};
use paddock_membership::Format;
use rustix::net::{AddressFamily, SocketType, bind, connect, socket};
use serde_json::json;

use crate::guest::monitor::Monitor;
use crate::isolation::in_own_process;
use crate::nbd::proxy::Proxy;
use crate::nbd::qemu_io::QemuIo;
use crate::nbd::script::Script;
use crate::nbd::{listen, raw, small_cluster, tool};
use crate::ownership::assert_awaits_replaced_guest;
use crate::rig::{Background, Rig, WAIT_TIMEOUT, options, succeed, until};

const INCOMING: &str = "-incoming defer";

fn cluster() -> Rig {
    let rig = small_cluster(2);
    rig.run("disk create vm 4M");
    rig
}

fn uri(rig: &Rig, gateway: &str, export: &str) -> String {
    Uri::unix(rig.process(gateway).socket, export).to_string()
}

/// Returns what a QEMU with this disk says if it does not start.
fn run_qemu(uri: &str, options: &str) -> Result<(), String> {
    let (input, mut monitor) = std::io::pipe().unwrap();
    writeln!(monitor, "quit").unwrap();
    let line = format!(
        "qemu-system-x86_64 -M none -nodefaults -display none -monitor stdio -drive if=none,format=raw,file={uri} {options}"
    );
    let output = tool(&line).stdin(input).output().unwrap();
    if output.status.success() { Ok(()) } else { Err(String::from_utf8(output.stderr).unwrap()) }
}

#[track_caller]
fn refusal_of_arrival(uri: &str) -> String {
    let said = run_qemu(uri, INCOMING).expect_err("the destination was let in");
    assert!(said.contains("`paddock disk admit "), "{said}");
    said
}

/// Runs the command that a refusal names.
#[track_caller]
fn obey(rig: &Rig, refusal: &str) {
    rig.run(refusal.split('`').nth(1).and_then(|line| line.strip_prefix("paddock ")).expect(refusal));
}

fn await_release(rig: &Rig) {
    until("the disk is free", || !rig.json::<Disk>("disk info vm").in_use);
}

/// Returns the source that a migration from g1 to g2 has left behind, and the destination.
fn migrate(rig: &Rig, export: &str) -> (QemuIo, QemuIo) {
    let source = QemuIo::open(rig, "g1", export, 3);
    rig.run("disk migrate vm --to g2");
    let mut destination = QemuIo::open(rig, "g2", "vm", 3);
    destination.run("write -q 0 4k");
    (source, destination)
}

fn restart(rig: &Rig, gateway: &str) {
    rig.kill(&[gateway]).unwrap();
    rig.start(&[gateway]).unwrap();
    rig.await_service().unwrap();
}

#[test]
fn a_hypervisor_that_receives_a_guest_gets_a_disk_that_one_has_lost_only_on_the_operator_s_word() {
    let rig = cluster();
    let replaced = QemuIo::open(&rig, "g1", "vm", 3);
    rig.run("disk take-over vm --yes");
    run_qemu(&uri(&rig, "g2", "vm"), "").unwrap();
    refusal_of_arrival(&uri(&rig, "g2", "vm"));

    // It may have been saved.
    drop(replaced);
    rig.run("gateway readmit g1");
    rig.run("disk rename vm new");

    refusal_of_arrival(&uri(&rig, "g1", "new"));
    refusal_of_arrival(&uri(&rig, "g2", "new/name"));
    rig.attempt("disk migrate new --to g1");
    refusal_of_arrival(&uri(&rig, "g1", "new"));
    let token = rig.issue("new --host g2 --standby");
    obey(&rig, &refusal_of_arrival(&token.uri));
    run_qemu(&token.uri, INCOMING).unwrap();
}

#[test]
fn a_guest_that_has_lost_its_token_does_not_arrive_at_the_free_disk_but_one_that_has_closed_it_does() {
    let rig = cluster();
    let token = rig.issue("vm --host g1");
    run_qemu(&token.uri, "").unwrap();
    run_qemu(&token.uri, INCOMING).unwrap();
    let _replaced = QemuIo::open(&rig, "g1", &token.export, 3);

    rig.withdraw(&token);

    refusal_of_arrival(&uri(&rig, "g2", "vm"));
}

#[test]
fn a_guest_that_was_saved_at_the_destination_of_a_cancelled_migration_is_not_restored() {
    let rig = cluster();
    let source = QemuIo::open(&rig, "g2", "vm", 3);
    rig.run("disk migrate vm --to g1");
    let destination = QemuIo::open(&rig, "g1", "vm", 3);
    rig.run("disk migrate vm --cancel");

    drop(destination);

    drop(source);
    await_release(&rig);
    refusal_of_arrival(&uri(&rig, "g2", "vm"));
    for option in ["-loadvm", "-loadstate"] {
        assert!(!Script::start("qemu-kvm", &[option]).opens(&rig, "g2", "vm"), "{option}");
    }
}

#[test]
fn a_token_s_hypervisor_that_is_killed_has_lost_nothing_and_leaves_no_place_for_a_replaced_guest() {
    let rig = cluster();
    let kill_client_of = |gateway, export: &str| {
        assert!(Script::start("qemu-kvm", &[]).opens(&rig, gateway, export));
        until("the cluster knows", || !rig.json::<Vec<DiskAttachment>>("attachment list vm")[0].connected);
    };
    let first = rig.issue("vm --host g1");
    kill_client_of("g1", &first.export);
    run_qemu(&first.uri, INCOMING).unwrap();
    rig.withdraw(&first);

    let replaced = rig.issue("vm --host g1");
    let _replaced = QemuIo::open(&rig, "g1", &replaced.export, 3);
    rig.run("disk take-over vm --yes");
    kill_client_of("g1", &rig.issue("vm --host g1").export);

    for uri in [replaced.uri, uri(&rig, "g1", "vm")] {
        run_qemu(&uri, INCOMING).expect_err("the replaced guest was let in");
    }
}

#[test]
fn a_source_that_was_left_behind_does_not_migrate_again_until_it_has_ended() {
    let rig = cluster();
    for has_token in [false, true] {
        let export = if has_token { rig.issue("vm --host g1").export } else { "vm".into() };
        let (source, destination) = migrate(&rig, &export);

        assert_awaits_replaced_guest(&rig.attempt("disk migrate vm --to n1"));
        drop(destination);
        await_release(&rig);
        refusal_of_arrival(&uri(&rig, "g1", "vm"));

        drop(source);
        rig.run("disk migrate vm --to n1");
        rig.run("disk migrate vm --cancel");
    }
}

#[test]
fn a_source_with_a_token_that_was_left_behind_still_counts_after_its_gateway_s_restart() {
    let rig = cluster();
    let _guests = migrate(&rig, &rig.issue("vm --host g1").export);

    restart(&rig, "g1");

    assert_awaits_replaced_guest(&rig.attempt("disk migrate vm --to n1"));
    rig.run("disk migrate vm --to n1 --from g2");
}

#[test]
fn a_disk_that_a_guest_has_lost_is_plugged_into_one_that_has_arrived_and_written() {
    let rig = cluster();
    rig.run("disk create root 4M");
    let _replaced = QemuIo::open(&rig, "g1", "vm", 3);
    rig.run("disk take-over vm --yes");
    let mut hypervisor = Script::start("qemu-kvm", &["-incoming"]);
    assert!(!hypervisor.opens(&rig, "g2", "vm"));

    rig.run("disk admit root");
    assert!(hypervisor.opens(&rig, "g2", "root"));
    hypervisor.write();

    assert!(hypervisor.opens(&rig, "g2", "vm"));
}

#[test]
fn a_disk_is_not_migrated_from_a_host_with_a_guest_that_has_lost_its_token() {
    let rig = cluster();
    let token = rig.issue("vm --host g1");
    let replaced = QemuIo::open(&rig, "g1", &token.export, 3);
    rig.withdraw(&token);
    let _successor = rig.client("vm");

    assert_awaits_replaced_guest(&rig.attempt("disk migrate vm --to g2 --from g1"));

    drop(replaced);
    rig.run("disk migrate vm --to g2 --from g1");
}

#[test]
fn a_disk_is_not_migrated_from_a_host_with_a_guest_that_has_lost_its_token_and_its_connection() {
    let rig = cluster();
    let token = rig.issue("vm --host g1");
    let _replaced = QemuIo::open(&rig, "g1", &token.export, 3);
    restart(&rig, "g1");
    rig.withdraw(&token);
    let _successor = rig.client("vm");

    assert_awaits_replaced_guest(&rig.attempt("disk migrate vm --to g2 --from g1"));
}

/// The gateway gets the same bytes from a hypervisor that starts a new guest.
#[test]
fn a_hypervisor_over_tcp_that_receives_a_guest_gets_no_disk_that_one_has_lost() {
    let rig = cluster();
    let address = listen(&rig);
    let _replaced = QemuIo::open(&rig, "g2", "vm", 3);
    rig.run("disk take-over vm --yes");

    let arrival = run_qemu(&format!("nbd://{address}/vm/name"), INCOMING);

    expect_failure("was let in", || assert!(arrival.is_err(), "the destination was let in"));
}

#[test]
fn a_token_restores_a_guest_only_while_a_hypervisor_is_its_latest_client() {
    let rig = cluster();
    let uri = uri(&rig, "g1", &rig.issue("vm --host g1").export);
    let look = || succeed(&mut tool(&format!("qemu-img info {uri}")));

    look();
    look();
    refusal_of_arrival(&uri);

    run_qemu(&uri, "").unwrap();
    run_qemu(&uri, INCOMING).unwrap();
    run_qemu(&uri, INCOMING).unwrap();

    succeed(tool(&format!("qemu-io -f raw {uri} -c")).arg("write 0 4k"));
    obey(&rig, &refusal_of_arrival(&uri));
    run_qemu(&uri, INCOMING).unwrap();
}

#[test]
fn a_token_restores_no_guest_once_a_restored_one_has_written_or_a_writer_was_killed() {
    let rig = cluster();
    rig.run("disk create other 4M");
    let write_and = |uri: &str, arguments: &str, quits: bool| {
        let socket = rig.dir().join("monitor");
        let line = format!(
            "qemu-system-x86_64 -M none -nodefaults -display none -qmp unix:{},server=on,wait=off \
             -drive if=none,id=d0,format=raw,file={uri} {arguments}",
            socket.display()
        );
        let state = format!("exec:cat {}", rig.dir().join("state").display());
        _ = std::fs::remove_file(&socket);
        let qemu = Background::spawn(&mut tool(&line));
        let mut monitor = Monitor::connect(&socket);
        if !arguments.is_empty() {
            monitor.ask("migrate-incoming", &json!({ "uri": state }));
            until("it runs", || monitor.ask("query-status", &json!({}))["running"] == true);
        }
        monitor.ask("human-monitor-command", &json!({ "command-line": r#"qemu-io d0 "write -q 0 4k""# }));
        if quits {
            monitor.ask("migrate", &json!({ "uri": state.replace("cat ", "cat >") }));
            until("it is saved", || monitor.ask("query-migrate", &json!({}))["status"] == "completed");
            monitor.ask("quit", &json!({}));
            until("it has closed", || !rig.run("attachment list vm").contains("yes"));
        }
        drop(qemu);
    };

    let saved = uri(&rig, "g1", &rig.issue("vm --host g1").export);
    write_and(&saved, "", true);
    run_qemu(&saved, INCOMING).unwrap();
    write_and(&saved, "-incoming defer", true);
    obey(&rig, &refusal_of_arrival(&saved));
    run_qemu(&saved, INCOMING).unwrap();

    let killed = uri(&rig, "g1", &rig.issue("other --host g1").export);
    write_and(&killed, "", false);
    refusal_of_arrival(&killed);
}

#[test]
fn a_token_or_name_that_is_connected_is_refused_to_a_client_at_another_address() {
    let rig = cluster();
    rig.run("disk create named 4M");
    let address = listen(&rig);
    for export in [rig.issue("vm --host g1").export, "named/guest".into()] {
        let open = || Client::open(&format!("nbd://{address}/{export}").parse().unwrap(), WAIT_TIMEOUT);
        let opens_from = |source: &str| {
            let socket = socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
            bind(&socket, &source.parse::<SocketAddr>().unwrap()).unwrap();
            connect(&socket, &address.to_string().parse::<SocketAddr>().unwrap()).unwrap();
            let mut stream = TcpStream::from(socket);
            stream.write_all(&raw::export_name(&export)).unwrap();
            stream.read_exact(&mut [0; 28]).is_ok()
        };
        let mut first = open().unwrap();

        assert!(!opens_from("127.0.0.2:0"), "another machine was let in");

        first.write(0, &[1]).unwrap();
        drop(first);
        assert!(opens_from("127.0.0.2:0"), "a client may change its address");
    }
}

#[test]
fn an_unseen_client_that_has_lost_a_disk_in_a_migration_does_not_get_it_in_the_next() {
    let rig = cluster();
    rig.run("disk create named 4M");
    for (disk, export) in [("vm", rig.issue("vm --host g1").export), ("named", "named/guest".into())] {
        let (mut source, mut destination) = (Script::start("proxy", &[]), Script::start("proxy", &[]));
        assert!(source.opens(&rig, "g1", &export));
        rig.run(&format!("disk migrate {disk} --to g2"));
        assert!(destination.opens(&rig, "g2", &export));
        destination.write();
        restart(&rig, "g1");

        rig.run(&format!("disk migrate {disk} --from g2 --to g1"));

        assert!(!source.opens(&rig, "g1", &export), "the old source was let in");
        destination.write();
        let mut next = Script::start("proxy", &[]);
        assert!(next.opens(&rig, "g1", &rig.issue(&format!("{disk} --host g1 --standby --from g2")).export));
        next.write();
    }
}

#[test]
fn an_unseen_client_that_closes_after_a_migration_lets_its_token_or_name_move_back() {
    let rig = cluster();
    rig.run("disk create named 4M");
    for (disk, export) in [("vm", rig.issue("vm --host g1").export), ("named", "named/guest".into())] {
        let mut source = Script::start("proxy", &[]);
        assert!(source.opens(&rig, "g1", &export));
        for (from, to) in [("g1", "g2"), ("g2", "g1"), ("g1", "g2")] {
            rig.run(&format!("disk migrate {disk} --from {from} --to {to}"));
            let mut destination = Script::start("proxy", &[]);
            assert!(destination.opens(&rig, to, &export), "{export} did not move to {to}");
            destination.write();
            std::mem::replace(&mut source, destination).close();
        }
    }
}

/// The gateway gets the same bytes from another connection of the first client.
#[test]
fn a_second_client_over_tcp_with_a_guest_s_token_is_refused() {
    let rig = cluster();
    let uri = format!("nbd://{}/{}", listen(&rig), rig.issue("vm --host g1").export);
    let mut first = paddock_load::Client::open(&uri.parse().unwrap(), crate::rig::WAIT_TIMEOUT).unwrap();
    first.write(0, &[1]).unwrap();

    let second = run_qemu(&uri, "");

    let said = second.expect_err("the second client was let in");
    assert!(said.contains("may have only one"), "{said}");
    first.write(0, &[2]).unwrap();
}

/// The gateway gets the same bytes from fio's jobs.
#[test]
fn a_second_client_at_a_guest_s_address_is_refused_its_name_over_tcp() {
    let rig = cluster();
    let uri = format!("nbd://{}/vm/guest", listen(&rig));
    let mut first = paddock_load::Client::open(&uri.parse().unwrap(), crate::rig::WAIT_TIMEOUT).unwrap();
    first.write(0, &[1]).unwrap();

    let second = run_qemu(&uri, "");

    expect_failure("was let in", || assert!(second.is_err(), "the second client was let in"));
}

/// The gateway gets the same bytes from a client that reconnects.
#[test]
fn a_second_client_at_a_guest_s_address_is_refused_while_that_guest_has_no_connection() {
    let rig = cluster();
    let uri = format!("nbd://{}/{}", listen(&rig), rig.issue("vm --host g1").export);
    let mut first = paddock_load::Client::open(&uri.parse().unwrap(), crate::rig::WAIT_TIMEOUT).unwrap();
    first.write(0, &[1]).unwrap();
    restart(&rig, "g1");

    let second = run_qemu(&uri, "");

    expect_failure("was let in", || assert!(second.is_err(), "the second client was let in"));
}

#[test]
fn a_disk_is_not_migrated_to_a_host_where_a_cancelled_standby_could_pass_for_its_guest() {
    let rig = cluster();
    rig.run("disk create named 4M");
    for (disk, export) in [("vm", rig.issue("vm --host g2").export), ("named", "named/guest".into())] {
        let (mut source, mut standby) = (Script::start("proxy", &[]), Script::start("proxy", &[]));
        let migration = format!("disk migrate {disk} --to g1");
        assert!(source.opens(&rig, "g2", &export));
        rig.run(&migration);
        assert!(standby.opens(&rig, "g1", &export));
        rig.run(&format!("disk migrate {disk} --cancel"));
        restart(&rig, "g1");

        assert_awaits_replaced_guest(&rig.attempt(&migration));

        assert!(!standby.opens(&rig, "g1", &export), "the cancelled standby was let in");
    }
}

/// The gateway gets the same bytes from a hypervisor that starts a new guest.
#[test]
fn a_hypervisor_behind_a_proxy_that_receives_a_guest_gets_no_disk_that_one_has_lost() {
    in_own_process(|| {
        let rig = cluster();
        replace_and_end_guest(&rig);
        let proxy = Proxy::start(rig.dir().join("proxy"), rig.process("g2").socket);

        let arrival = run_qemu(&Uri::unix(proxy.path(), "vm/name").to_string(), INCOMING);

        expect_failure("was let in", || assert!(arrival.is_err(), "the destination was let in"));
    });
}

/// The cluster sees the same if it is the successor that arrives.
#[test]
fn a_replaced_guest_that_was_saved_is_not_restored_into_its_successor_s_migration() {
    let rig = cluster();
    replace_and_end_guest(&rig);
    let _successor = QemuIo::open(&rig, "g2", "vm", 3);
    rig.run("disk migrate vm --from g2 --to n1");

    let restore = run_qemu(&uri(&rig, "n1", "vm"), INCOMING);

    expect_failure("was let in", || assert!(restore.is_err(), "the guest was let in"));
}

#[test]
fn a_replaced_guest_that_was_saved_stays_out_after_a_forced_readmission() {
    let rig = cluster();
    replace_and_end_guest(&rig);

    rig.run("gateway readmit g1 --force");

    refusal_of_arrival(&uri(&rig, "g1", "vm"));
}

#[test]
fn a_replaced_guest_in_an_unlisted_program_stays_out_after_a_forced_readmission() {
    let rig = cluster();
    let _replaced = rig.client("vm");
    rig.run("disk take-over vm --yes");

    rig.run("gateway readmit g1 --force");

    let reconnection = Client::open(&Uri::unix(rig.process("g1").socket, "vm"), WAIT_TIMEOUT);
    assert!(reconnection.is_err(), "the guest was let in");
}

#[test]
fn a_source_that_was_left_behind_and_saved_is_not_restored() {
    let rig = cluster();
    let (source, destination) = migrate(&rig, "vm");
    drop(source);
    until("the source's end is known", || rig.attempt("disk migrate vm --to n1").status.success());
    rig.run("disk migrate vm --cancel");
    drop(destination);
    await_release(&rig);

    refusal_of_arrival(&uri(&rig, "g2", "vm"));
}

#[test]
fn a_replaced_guest_does_not_arrive_under_the_name_of_a_successor_that_was_killed() {
    let rig = cluster();
    rig.run("gateway hold 1h");
    let _replaced = QemuIo::open(&rig, "g1", "vm", 3);
    rig.run("disk take-over vm --yes");
    drop(QemuIo::open(&rig, "g2", "vm/successor", 3));

    refusal_of_arrival(&uri(&rig, "g2", "vm/successor"));
}

/// A guest loses the disk on g1, and its successor migrates to g2 with a token.
fn successor_that_has_arrived(rig: &Rig) -> (Script, String) {
    let _replaced = QemuIo::open(rig, "g1", "vm", 3);
    rig.run("disk take-over vm --yes");
    let source = rig.issue("vm --host n1");
    let export = rig.issue("vm --host g2 --standby --from n1").export;
    let mut successor = Script::start("qemu-kvm", &["-incoming"]);
    assert!(successor.opens(rig, "g2", &export));
    rig.withdraw(&source);
    successor.write();
    (successor, export)
}

#[test]
fn a_token_that_is_awaited_lets_its_own_hypervisor_back_in_and_no_other_that_receives_a_guest() {
    let rig = cluster();
    let (mut successor, export) = successor_that_has_arrived(&rig);

    restart(&rig, "g2");

    let refusal = run_qemu(&uri(&rig, "g2", &export), INCOMING).expect_err("the destination was let in");
    assert!(refusal.contains("another process on gateway g2 uses this token"), "{refusal}");
    assert!(successor.opens(&rig, "g2", &export));
}

/// The gateway gets the same bytes from a hypervisor that starts a new guest.
#[test]
fn a_replaced_guest_that_is_loaded_from_a_snapshot_of_qemu_s_writes_nothing() {
    let rig = cluster();
    succeed(tool("qemu-img create -q -f qcow2 state 1M").current_dir(rig.dir()));
    let start_and = |gateway: &str, job: &str| {
        let line = format!(
            "qemu-system-x86_64 -M none -nodefaults -display none -qmp unix:{job},server=on,wait=off \
             -blockdev qcow2,node-name=state,file.driver=file,file.filename=state -drive if=none,id=d0,format=raw,file={}",
            uri(&rig, gateway, "vm")
        );
        let qemu = Background::spawn(tool(&line).current_dir(rig.dir()));
        let mut monitor = Monitor::connect(&rig.dir().join(job));
        monitor.run_snapshot_job(job);
        (qemu, monitor)
    };
    let replaced = start_and("g1", "snapshot-save");
    rig.run("disk take-over vm --yes");
    drop(replaced);
    let (_qemu, mut monitor) = start_and("g2", "snapshot-load");

    monitor.ask("human-monitor-command", &json!({ "command-line": r#"qemu-io d0 "write -q -P 1 0 4k""# }));

    let byte = crate::tokens::open(&rig.issue("vm --host g2 --read-only")).unwrap().read(0, 1).unwrap();
    expect_failure("has written", || assert_eq!(byte, [0], "the guest has written"));
}

#[test]
fn the_rightful_guest_of_a_disk_that_was_taken_over_is_restored() {
    let rig = cluster();
    replace_and_end_guest(&rig);
    let token = rig.issue("vm --host g2");
    run_qemu(&token.uri, "").unwrap();

    run_qemu(&token.uri, INCOMING).unwrap();
}

#[test]
fn the_rightful_guest_of_a_disk_whose_migration_was_cancelled_is_restored() {
    let rig = cluster();
    let token = rig.issue("vm --host g2");
    let (mut source, mut destination) = (Script::start("qemu-kvm", &[]), Script::start("qemu-kvm", &[]));
    assert!(source.opens(&rig, "g2", &token.export));
    rig.run("disk migrate vm --to g1");
    assert!(destination.opens(&rig, "g1", &token.export));
    rig.run("disk migrate vm --cancel");
    drop((source, destination));

    run_qemu(&uri(&rig, "g1", &token.export), INCOMING).expect_err("the destination's guest was restored");
    run_qemu(&token.uri, INCOMING).unwrap();
}

#[test]
fn the_readmission_that_a_refusal_names_lets_a_renamed_disk_migrate() {
    let rig = cluster();
    let mut replaced = Script::start("proxy", &[]);
    assert!(replaced.opens(&rig, "g1", "vm/name"));
    drop(replaced);
    rig.run("disk take-over vm --yes");
    rig.run("disk rename vm new");
    let _successor = QemuIo::open(&rig, "g1", "new", 3);
    let migrate = "disk migrate new --from g1 --to g2";

    let refusal = String::from_utf8(rig.attempt(migrate).stderr).unwrap();

    assert!(refusal.contains("paddock gateway readmit g1 --disk vm"), "{refusal}");
    rig.run("gateway readmit g1 --disk vm");
    rig.run(migrate);
}

#[test]
fn a_replaced_guest_that_was_saved_is_not_restored_on_a_later_disk_of_the_same_name() {
    let rig = cluster();
    for line in ["disk rename vm broken", "disk remove vm --purge --yes"] {
        replace_and_end_guest(&rig);
        rig.run(line);
        rig.run("disk create vm 4M");
        rig.run("gateway readmit g1");

        obey(&rig, &refusal_of_arrival(&uri(&rig, "g2", "vm")));

        run_qemu(&uri(&rig, "g2", "vm"), INCOMING).unwrap();
    }
}

#[test]
fn a_guest_whose_snapshot_was_removed_does_not_arrive_at_a_later_one_of_the_same_name() {
    let rig = cluster();
    rig.run("disk snapshot vm latest");
    rig.run("disk admit vm@latest");
    let reader = QemuIo::open(&rig, "g1", "vm@latest", 3);
    rig.run("disk remove vm@latest --yes");
    rig.run("disk snapshot vm latest");
    let arrives = || Script::start("qemu-kvm", &["-incoming"]).opens(&rig, "g2", "vm@latest");

    assert!(!arrives(), "it has migrated");
    drop(reader);
    rig.run("gateway readmit g1");
    assert!(!arrives(), "it was restored");

    rig.run("disk admit vm@latest");
    assert!(arrives() && arrives());
}

#[test]
fn a_client_that_has_closed_its_disk_after_a_reconnection_does_not_count_as_replaced() {
    let rig = cluster();
    let mut first = QemuIo::open(&rig, "g1", "vm/first", 60);
    restart(&rig, "g1");
    first.run("write -q 0 4k");
    first.quit();
    let mut second = QemuIo::open(&rig, "g1", "vm/second", 3);
    second.run("write -q 0 4k");

    rig.run("disk migrate vm --to g2");

    rig.run("disk migrate vm --cancel");
    second.quit();
    run_qemu(&uri(&rig, "g1", "vm/third"), "").unwrap();
}

#[test]
fn a_process_that_has_closed_its_disk_after_a_reconnection_does_not_keep_the_next_from_migrating() {
    let rig = cluster();
    let _lost = rig.client("vm");
    restart(&rig, "g1");
    drop(rig.client("vm"));
    let mut next = QemuIo::open(&rig, "g1", "vm", 3);
    next.run("write -q 0 4k");

    rig.run("disk migrate vm --from g1 --to g2");
}

#[test]
fn a_renamed_disk_migrates_although_a_guest_has_lost_another_that_is_gone() {
    let rig = cluster();
    rig.run("disk create other 4M");
    let _stranger = QemuIo::open(&rig, "g1", "other/name", 3);
    rig.run("disk remove other --force --yes");
    rig.run("disk rename vm new");
    let _guest = QemuIo::open(&rig, "g1", "new", 3);

    rig.run("disk migrate new --to g2");
}

#[test]
fn a_source_that_was_left_behind_quits_although_its_gateway_has_restarted() {
    let rig = cluster();
    let mut source = QemuIo::open(&rig, "g1", "vm", 5);
    source.run("write -q 0 4k");
    rig.run("disk migrate vm --to g2");
    QemuIo::open(&rig, "g2", "vm", 3).run("write -q 0 4k");
    restart(&rig, "g1");

    let began = Instant::now();
    source.quit();

    let is_prompt = began.elapsed() < Duration::from_secs(4);
    expect_failure("has tried to reconnect", || assert!(is_prompt, "it has tried to reconnect"));
}

/// It reconnects for the flush that QEMU sends as it ends.
#[test]
fn a_named_guest_that_has_been_idle_since_its_gateway_s_restart_frees_its_disk_as_it_quits() {
    let rig = cluster();
    let mut guest = QemuIo::open(&rig, "g1", "vm/first", 60);
    guest.run("write -q 0 4k");
    restart(&rig, "g1");

    guest.quit();

    run_qemu(&uri(&rig, "g1", "vm/second"), "").unwrap();
}

#[test]
fn a_guest_that_reads_a_snapshot_migrates_although_a_named_reader_has_lost_an_earlier_one() {
    let rig = cluster();
    rig.run("disk snapshot vm latest");
    drop(QemuIo::open(&rig, "g1", "vm@latest/backup", 3));
    rig.run("disk remove vm@latest --yes");
    rig.run("disk snapshot vm latest");

    let token = rig.issue("vm@latest --host g2");

    assert!(Script::start("qemu-kvm", &["-incoming"]).opens(&rig, "g2", &token.export));
}

/// Returns once g1 has seen the guest's end, which it looks for at each open.
fn replace_and_end_guest(rig: &Rig) {
    let replaced = QemuIo::open(rig, "g1", "vm", 3);
    rig.run("disk take-over vm --yes");
    drop(replaced);
    run_qemu(&uri(rig, "g1", "vm"), "").expect_err("the host is barred");
}

#[test]
fn a_replaced_guest_that_was_saved_stays_out_in_format_3_and_after_the_rise() {
    let rig = Rig::with(&Options { nodes: 3, gateways: 2, hold_format: Some(Format::THIRD), ..options() });
    rig.run("disk create vm 4M");
    run_qemu(&uri(&rig, "g2", "vm"), INCOMING).unwrap();
    replace_and_end_guest(&rig);
    let refusal = run_qemu(&uri(&rig, "g2", "vm"), INCOMING).expect_err("the guest was let in");
    assert!(refusal.contains("`paddock gateway readmit g1 --disk vm --force`"), "{refusal}");

    for name in ["n1", "n2", "n3", "g1", "g2"] {
        crate::upgrades::release(&rig, name);
    }
    until("the format rises", || rig.status().format >= Format::FOURTH.0);
    rig.run("gateway readmit g1");

    refusal_of_arrival(&uri(&rig, "g2", "vm"));
}

#[test]
fn a_second_vm_with_the_token_or_name_of_a_running_one_does_not_start() {
    let rig = cluster();
    rig.run("disk create named 4M");
    for export in [rig.issue("vm --host g1").export, "named/guest".into()] {
        let mut first = QemuIo::open(&rig, "g1", &export, 60);
        first.run("write -q -P 1 0 4k");

        for _ in 0..2 {
            let refusal = run_qemu(&uri(&rig, "g1", &export), "").expect_err("the second VM has started");
            assert!(refusal.contains("gateway g1"), "{refusal}");
            restart(&rig, "g1");
        }

        first.run("read -q -P 1 0 4k");
        drop(first);
        run_qemu(&uri(&rig, "g1", &export), "").unwrap();
    }
}

#[test]
fn a_vm_migrates_to_a_new_qemu_on_its_own_host_and_to_another_host_with_its_token() {
    let rig = cluster();
    rig.run("disk create plain 4M");
    let token = rig.issue("vm --host g1").export;
    let start = |name: &str, gateway: &str, export: &str, options: &str| {
        let line = format!(
            "qemu-system-x86_64 -M none -nodefaults -display none -qmp unix:{name},server=on,wait=off \
             -drive if=none,id=d0,format=raw,file={} {options}",
            uri(&rig, gateway, export)
        );
        (Background::spawn(tool(&line).current_dir(rig.dir())), Monitor::connect(&rig.dir().join(name)))
    };
    let write = |monitor: &mut Monitor, byte: u8| {
        monitor.ask(
            "human-monitor-command",
            &json!({ "command-line": format!(r#"qemu-io d0 "write -q -P {byte} 0 4k""#) }),
        );
    };
    for (case, (disk, export, to)) in
        [("plain", "plain", "g1"), ("vm", &*token, "g1"), ("vm", &*token, "g2")].into_iter().enumerate()
    {
        let (_old, mut old) = start(&format!("old-{case}"), "g1", export, "");
        rig.run(&format!("disk migrate {disk} --to {to}"));
        let (_new, mut new) =
            start(&format!("new-{case}"), to, export, &format!("-incoming unix:channel-{case}"));
        write(&mut old, 1);

        old.ask("migrate", &json!({ "uri": format!("unix:channel-{case}") }));

        until("the VM has arrived", || new.ask("query-status", &json!({}))["running"] == true);
        write(&mut new, 2);
        old.ask("cont", &json!({}));
        write(&mut old, 3);
        let reader = rig.issue(&format!("{disk} --host {to} --read-only --label reader"));
        assert_eq!(crate::tokens::open(&reader).unwrap().read(0, 1).unwrap(), [2], "{export} to {to}");
        rig.withdraw(&reader);
    }
}
