//! Rolling from one format to the next. A process with `hold_format` stands for one of an older release.

use std::{fs, io};

use paddock_dev::Options;
use paddock_membership::Format;

use crate::nbd::tool;
use crate::rig::{self, Background, MOVED_BYTES, PADDOCK, Rig, keeps_writing, steady, succeed, until};

#[test]
fn a_loaded_cluster_rolls_to_the_next_format_with_no_error_and_uses_it_only_when_all_have() {
    let rig = Rig::with(&Options { hold_format: Some(Format::FIRST), ..rig::options() });
    let mut disks = rig.filled_disks(4);
    disks.options.reconnect = true;
    let load = disks.start(&steady()).unwrap();
    assert_later_commands_wait(&rig, &[]);

    let dir = rig.dir().display();
    let upgrade = format!(
        "sed -i '/^hold_format/d' {dir}/{{}}/node.toml \
         && {PADDOCK} dev stop --dir {dir} {{}} && {PADDOCK} dev start --dir {dir} {{}}"
    );
    succeed(rig.command("maintenance roll --exec").arg(upgrade));
    keeps_writing(&load);
    assert_later_commands_wait(&rig, &["g1"]);

    // A node that is away may come back with the old program.
    rig.stop(&["n5"]).unwrap();
    release(&rig, "g1");
    keeps_writing(&load);
    assert_later_commands_wait(&rig, &["n5"]);

    rig.start(&["n5"]).unwrap();
    rig.until_status("the format has risen", |status| status.format == Format::NEWEST.0);
    rig.run("project trust g1 --project shop");
    rig.run("disk snapshot vm-1 upgraded");
    keeps_writing(&load);
    rig.settle();
    assert_eq!(rig.status().exceptions, []);
    assert_eq!(rig.total(&rig.nodes(), MOVED_BYTES), 0);
    load.stop().assert_clean();
    disks.read_back().unwrap().assert_clean();
}

/// Release 0.2.0 opens only version 9, and would take a later event in such a file for damage.
#[test]
fn event_logs_keep_the_version_of_format_2_until_the_format_rises() {
    let rig = Rig::with(&Options { hold_format: Some(Format::FIRST), ..rig::options() });
    let all_have = |version| {
        let log_of = |node| fs::read(rig.dir().join(node).join("data/events")).unwrap();
        rig.nodes().into_iter().all(|node| log_of(node)[8] == version)
    };
    rig.run("disk create kept 1G");
    rig.until_status("every node has written its log", |_| all_have(9));

    for node in rig.nodes() {
        release(&rig, &node);
    }
    assert!(all_have(9));
    release(&rig, "g1");

    rig.until_status("every log has the new version", |_| all_have(11));
    release(&rig, "n1");
    rig.settle();
    assert_eq!(rig.status().format, Format::NEWEST.0);
    assert!(rig.run("disk list").contains("kept"));
}

#[test]
fn a_run_of_fio_starts_another_job_after_the_format_has_risen() {
    let rig = Rig::with(&Options { nodes: 3, hold_format: Some(Format::FIRST), ..rig::options() });
    rig.run("disk create vm 1M");
    for name in ["n1", "n2", "g1"] {
        release(&rig, name);
    }
    rig.await_service().unwrap();
    // The job `gate` lasts until its standard input is closed.
    let (input, gate) = io::pipe().unwrap();
    let writes = format!("--ioengine=nbd --uri={} --rw=write", rig.uri("vm"));
    let mut fio = tool(&format!(
        "fio --thread --size=4k --output=/dev/null \
         --name=early {writes} --buffer_pattern=0x01 --time_based --runtime=1h --rate_iops=50 \
         --name=gate --ioengine=null --exec_prerun=cat \
         --name=late {writes} --buffer_pattern=0x02 --offset=4k --wait_for=gate"
    ));
    let _fio = Background::spawn(fio.current_dir(rig.dir()).stdin(input));
    let mut reader = rig.reader("vm");
    until("the early job has written", || reader.read(0, 1).unwrap() == [1]);

    release(&rig, "n3");
    rig.until_status("the format has risen", |status| status.format == Format::NEWEST.0);
    // A gateway that serves a later disk knows of the rise.
    rig.run("disk create later 1M");
    rig.client("later");
    drop(gate);

    until("the late job has written", || reader.read(4096, 1).unwrap() == [2]);
}

#[track_caller]
fn assert_later_commands_wait(rig: &Rig, awaited: &[&str]) {
    rig.until_status("status names who is awaited", |status| {
        let upgrading = status.exceptions.iter().filter(|exception| exception.code == "UPGRADING");
        upgrading.flat_map(|exception| &exception.names).eq(awaited)
    });
    let refusal = rig.attempt("project trust g1 --project shop");
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("needs format 3"), "{refusal:?}");
    assert_eq!(rig.status().format, Format::FIRST.0);
}

pub(crate) fn release(rig: &Rig, name: &str) {
    let file = rig.process(name).command.pop().unwrap();
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("hold_format", "# hold_format")).unwrap();
    rig.stop(&[name]).and_then(|()| rig.start(&[name])).unwrap();
}
