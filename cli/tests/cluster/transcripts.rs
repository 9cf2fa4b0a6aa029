//! What the commands print, reviewed as diffs. `INSTA_UPDATE=always cargo test` writes them anew.

use std::fmt::Write;
use std::process::Command;

use paddock_dev::Options;

use crate::rig::{self, PADDOCK, Rig, succeed};

#[test]
fn help_lists_every_command_and_exit_code() {
    insta::assert_snapshot!(succeed(Command::new(PADDOCK).arg("--help").env("COLUMNS", "100")));
}

#[test]
fn a_usage_error_does_not_ask_for_the_configuration_that_the_environment_names() {
    let output = Command::new(PADDOCK).arg("epochs").env("PADDOCK_CONFIG", "admin.toml").output().unwrap();
    let text = String::from_utf8_lossy(&output.stderr);
    assert!(text.contains("Usage: paddock epochs --node <NAME>\n"), "{text}");
}

#[test]
fn the_api_s_description_refers_only_to_types_that_it_defines() {
    let text = succeed(Command::new(PADDOCK).args(["generate", "openapi"]));
    let description: serde_json::Value = serde_json::from_str(&text).unwrap();
    assert!(description["paths"]["/v1/disks"]["post"].is_object());
    for name in text.split("#/components/schemas/").skip(1).filter_map(|rest| rest.split('"').next()) {
        assert!(description["components"]["schemas"][name].is_object(), "{name} is not defined");
    }
}

#[test]
fn a_disk_from_creation_to_removal() {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    let mut session = Session::new(&rig);
    session.run(&["disk create web-1 50G", "disk create db 512M --json", "disk grow db 1G", "disk list"]);
    session.run(&["disk info web-1", "disk locate web-1 12M", "disk locate web-1 12M --json"]);
    session.run(&[
        "disk create web-1 1G",
        "disk create web/2 1G",
        "disk create web-2 1000",
        "disk grow db 1M",
    ]);
    session.run(&[
        "disk info web-9 --json",
        "disk create web-2 --json",
        "disk locate db 1G",
        "disk remove db",
    ]);
    let client = rig.client("db");
    session.run(&["disk list", "disk remove db --yes", "disk remove db --yes --force", "disk list"]);
    drop(client);
    session.run(&["disk attach web-1 --to hv-9", "disk attach web-1 --to g1", "disk attach web-1 --to n1"]);
    session.run(&["gateway list", "disk detach web-1", "disk list"]);
    session.assert_matches("disks");
}

#[test]
fn status_through_a_maintenance_wave_and_the_loss_of_the_quorum() {
    // A node reports no more than its file system has space for, which differs from run to run.
    let rig = Rig::with(&Options { nodes: 3, capacity_bytes: 256 << 20, ..rig::options() });
    let mut session = Session::new(&rig);
    session.run(&["disk create web-1 1G", "wait", "status", "maintenance plan", "maintenance begin n1 n2"]);
    session.run(&["maintenance begin n1", "maintenance begin n2 --json", "node remove n2 --yes"]);
    rig.stop(&["n1"]).unwrap();
    rig.until_status("n1 is Away", |status| {
        status.nodes.away == 1 && status.voters.iter().any(|status| !status.state.votes())
    });
    session.run(&[
        "status",
        "wait --timeout 1s",
        "epochs --node n1",
        "recovery cap 100M",
        "accept-loss --yes",
    ]);
    rig.kill(&["n2"]).unwrap();
    session.run(&["status"]);
    rig.kill(&["n3"]).unwrap();
    session.run(&["status --json"]);
    session.assert_matches("status");
}

#[test]
fn a_snapshot_is_taken_under_the_name_by_which_it_is_read() {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    rig.run("disk create web-1 1G");
    rig.run("disk snapshot web-1@monday");
    assert_eq!(rig.client("web-1@monday").read(0, 512).unwrap(), [0; 512]);
    assert!(rig.run("disk snapshot web-1:1@tuesday").contains("///web-1@tuesday?"));
}

#[test]
fn a_refusal_keeps_its_exit_code_if_nobody_reads_it() {
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let status = Command::new(PADDOCK).args(["status", "--config", "/nonexistent"]).stderr(writer).status();
    assert_eq!(status.unwrap().code(), Some(2));
}

#[test]
fn a_mistyped_zone_is_called_new() {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    let remark = |line: &str| String::from_utf8(rig.attempt(line).stderr).unwrap();
    for command in ["node add n4 --preview --zone", "node zone n1 --preview"] {
        assert_eq!(remark(&format!("{command} Z1")), "Z1 is a new zone, beside z1, z2 and z3\n");
        assert_eq!(remark(&format!("{command} z1")), "");
    }
}

#[test]
fn a_scrub_names_the_drives_that_it_could_not_check() {
    let rig = Rig::with(&Options { nodes: 3, drives: 2.try_into().unwrap(), ..rig::options() });
    let _disks = rig.filled_disks(2);
    rig.run(&format!("dev fail-drive --dir {} n2/2", rig.dir().display()));
    // The node may find the failure only by reading the drive.
    rig.attempt("scrub n2");
    rig.until_status("n2/2 has failed", |status| status.drives.failed == 1);
    assert!(rig.run("scrub n2").contains("not checked, since they are away or have failed: n2/2"));
    assert!(!rig.run("scrub n1").contains("not checked"));
}

/// Commands, each with all that it printed and its exit code.
struct Session<'a> {
    rig: &'a Rig,
    text: String,
}

impl<'a> Session<'a> {
    fn new(rig: &'a Rig) -> Self {
        Self { rig, text: String::new() }
    }

    fn run(&mut self, lines: &[&str]) {
        for line in lines {
            let output = self.rig.attempt(line);
            let [stderr, stdout] =
                [&output.stderr, &output.stdout].map(|bytes| String::from_utf8_lossy(bytes));
            let exit = output.status.code().filter(|&code| code != 0).map(|code| format!("[exit {code}]\n"));
            writeln!(self.text, "$ paddock {line}\n{stderr}{stdout}{}", exit.unwrap_or_default()).unwrap();
        }
    }

    /// Leaves out what differs from run to run.
    fn assert_matches(self, name: &str) {
        let text = self.text.replace(self.rig.dir().to_str().unwrap(), "DIR");
        let filters = vec![
            (r#"(epoch"?:? +)\d+"#, "${1}E"),
            (r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\dZ", "YYYY-MM-DDThh:mm:ssZ"),
            (r#"("created": )\d+"#, "${1}TIME"),
            (r"127\.\d+\.\d+\.\d+", "IP"),
            (r"about \d+m \d+s of grace", "about TIME of grace"),
            // The digests of a levelling.
            (r"copying \d+ B a second, \d+ B", "copying 0 B a second, 0 B"),
        ];
        insta::with_settings!({ filters => filters }, { insta::assert_snapshot!(name, text) });
    }
}
