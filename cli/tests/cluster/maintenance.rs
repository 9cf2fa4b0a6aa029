//! Maintenance approves only what is safe, and a roll can be resumed whatever became of its wave.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use paddock_admin_client::{AdminConfig, Client};
use paddock_admin_types::{NodeState, VoterState};
use paddock_dev::Options;
use serde_json::json;

use crate::api::Api;
use crate::nbd::complaint_of;
use crate::rig::{self, Background, PADDOCK, Rig, succeed, until};

/// A roll whose command only notes the request, like `systemctl reboot --no-block`, and then runs `action`.
fn roll(rig: &Rig, options: &str, action: &str) -> Command {
    let mut roll = rig.command(&format!("maintenance roll {options} --exec"));
    roll.arg(format!("echo {{}} >> {}/asked; {action}", rig.dir().display())).stderr(Stdio::null());
    roll
}

/// The nodes that were told to reboot, in order of name.
fn asked(rig: &Rig) -> Vec<String> {
    let asked = fs::read_to_string(rig.dir().join("asked")).unwrap_or_default();
    let mut asked = Vec::from_iter(asked.lines().map(str::to_owned));
    asked.sort_unstable();
    asked
}

fn progress_file(admin_config: &Path) -> PathBuf {
    admin_config.with_file_name(format!("roll-{}.json", Client::open(admin_config).unwrap().cluster()))
}

/// Waits until the roll of the admin with this configuration has noted that the node's command has ended well.
pub(crate) fn await_command(admin_config: &Path, node: &str) {
    until("the roll has noted the end of its command", || {
        let file = fs::read(progress_file(admin_config)).unwrap_or_default();
        serde_json::from_slice::<serde_json::Value>(&file)
            .is_ok_and(|it| it["wave"][node]["succeeded"] == true)
    });
}

/// Runs a roll with a time limit, which must end in the wait for these reboots. A later wait has the same exit code.
pub(crate) fn assert_waits_for(nodes: &str, roll: &mut Command) {
    let output = roll.stderr(Stdio::piped()).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(7), "{said}");
    assert!(said.contains(&format!("{nodes} did not come back from a reboot")), "{said}");
}

/// An action that kills the roll, which so never learns how its command has ended.
const KILL_THE_ROLL: &str = "kill -9 $PPID";

#[test]
fn a_roll_does_not_take_a_hang_for_a_reboot() {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    let mut first = Background::spawn(&mut roll(&rig, "", ""));
    await_command(&rig.admin_config(), "n1");

    rig.pause(&["n1"]).unwrap();
    until("n1 is reported gone", || rig.member("n1").state == NodeState::Away);
    rig.resume(&["n1"]).unwrap();
    rig.settle();
    assert!(first.is_running());
    drop(first);

    // With its time limit, the resumed roll has looked at the wave for certain.
    assert_waits_for("n1", &mut roll(&rig, "--timeout 1s", ""));
    assert_eq!(asked(&rig), ["n1"], "the next zone was rebooted before n1 was");
}

#[test]
fn resuming_a_roll_neither_ends_the_longer_grace_of_its_wave_nor_reboots_it_again() {
    let rig = Rig::with(&Options { nodes: 8, zones: 4, grace: Duration::from_secs(4), ..rig::options() });
    let first = Background::spawn(&mut roll(&rig, "--grace 1h", ""));
    await_command(&rig.admin_config(), "n1");
    await_command(&rig.admin_config(), "n2");
    rig.stop(&["n1"]).unwrap();
    let grace_left = || rig.member("n1").grace_left_seconds;
    until("n1 is away for longer than the cluster's grace", || grace_left().is_some_and(|left| left < 3595));
    drop(first);

    // While the resumed roll cannot renew its reservation, it must still have the old one.
    rig.pause(&["n3"]).unwrap();
    assert_eq!(roll(&rig, "--grace 1h --timeout 1s", "").status().unwrap().code(), Some(3));
    assert!(grace_left() > Some(3000), "n1 has lost its longer grace");
    rig.resume(&["n3"]).unwrap();
    rig.until_status("only n1 is absent", |status| status.nodes.up == 7);

    assert_waits_for("n1 and n2", &mut roll(&rig, "--grace 1h --timeout 1s", ""));
    assert!(grace_left() > Some(3000), "n1 has lost its longer grace");
    assert_eq!(asked(&rig), ["n1", "n2"], "each has had its command");
}

#[test]
fn a_resumed_roll_does_not_reboot_a_node_again_that_has_gone_down_and_is_still_listed_as_up() {
    let rig = Rig::with(&Options { nodes: 3, lease: Duration::from_secs(10), ..rig::options() });
    assert_eq!(roll(&rig, "--no-reboot", KILL_THE_ROLL).status().unwrap().code(), None);
    rig.kill(&["n1"]).unwrap();

    let status = roll(&rig, "--no-reboot --timeout 1s", "").status().unwrap();
    assert_eq!(asked(&rig), ["n1"], "its second reboot could come during the next wave");
    assert_eq!(status.code(), Some(7));
}

#[test]
fn a_resumed_roll_does_not_repeat_a_command_whose_reboot_is_still_queued() {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    let first = Background::spawn(&mut roll(&rig, "", ""));
    await_command(&rig.admin_config(), "n1");
    drop(first);

    assert_waits_for("n1", &mut roll(&rig, "--timeout 1s", ""));
    assert_eq!(asked(&rig), ["n1"], "its reboot is queued twice");

    rig.stop(&["n1"]).unwrap();
    rig.start(&["n1"]).unwrap();
    succeed(&mut roll(&rig, "", &restart_unless_broken(&rig)));
}

#[test]
fn a_command_that_hangs_does_not_make_a_resumed_roll_repeat_the_others_of_its_wave() {
    let rig = Rig::with(&Options { nodes: 8, zones: 4, ..rig::options() });
    let hang = "while test {} = n1 && kill -0 $PPID; do sleep 0.1; done";
    let first = Background::spawn(&mut roll(&rig, "", hang));
    await_command(&rig.admin_config(), "n2");
    until("n1 is told to reboot", || asked(&rig) == ["n1", "n2"]);
    drop(first);

    let _resumed = Background::spawn(&mut roll(&rig, "--yes", ""));
    await_command(&rig.admin_config(), "n1");
    await_command(&rig.admin_config(), "n2");
    assert_eq!(asked(&rig), ["n1", "n1", "n2"]);
}

#[test]
fn a_resumed_roll_does_not_repeat_a_command_that_was_cut_short_after_it_had_queued_a_reboot() {
    for ending in [KILL_THE_ROLL, "false"] {
        let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
        let works = rig.dir().join("works");
        let action = format!(
            "if test -e {}; then {}; else {ending}; fi",
            works.display(),
            restart_unless_broken(&rig)
        );
        assert!(!roll(&rig, "", &action).status().unwrap().success());
        fs::write(works, "").unwrap();

        let said = complaint_of(roll(&rig, "", &action).stderr(Stdio::piped()));

        assert_eq!(asked(&rig), ["n1"], "its reboot is queued twice");
        assert!(said.contains("cut short for n1") && said.contains("--yes"), "{said}");
        assert!(rig.member("n1").maintenance_reservation_left_seconds.is_some());
        // Once the queued reboot has happened, there is nothing to ask.
        rig.stop(&["n1"]).unwrap();
        rig.start(&["n1"]).unwrap();
        rig.settle();
        succeed(&mut roll(&rig, "", &action));
        assert_eq!(asked(&rig), rig.nodes());
    }
}

/// A running node of the zone that does not lead, so that its end costs no election.
fn follower(rig: &Rig, zone: &str) -> String {
    let mut nodes = rig.admin().nodes().unwrap().into_iter();
    nodes
        .find(|it| it.zone == zone && it.state == NodeState::Up && it.voter != Some(VoterState::Leading))
        .unwrap()
        .name
}

#[test]
fn naming_a_node_that_is_out_does_not_excuse_a_silent_node_of_its_zone() {
    let rig = Rig::with(&Options { grace: Duration::from_secs(4), ..rig::options() });
    rig.filled_disks(1);
    rig.settle();
    let out = follower(&rig, "z2");
    rig.stop(&[&out]).unwrap();
    until("it is out", || rig.member(&out).state == NodeState::Out);
    rig.run("recovery watch");
    rig.run("recovery grace 1h");

    rig.pause(&[&follower(&rig, "z2")]).unwrap();
    assert_eq!(rig.attempt(&format!("maintenance begin n1 {out}")).status.code(), Some(3));
}

#[test]
fn maintenance_is_refused_while_a_node_is_silent_that_shares_the_zone_and_still_shares_slots() {
    let rig = Rig::new();
    rig.filled_disks(2);
    rig.settle();
    rig.run("recovery pause");
    let slots = (0..16).map(|slot| rig.replicas(&format!("vm-{}", 1 + slot / 8), (slot % 8) << 22));
    let mut partners = slots.filter(|replicas| replicas.iter().any(|node| node == "n1")).flatten();
    let is_follower =
        |node: &String| rig.zone("z2").contains(node) && rig.member(node).voter != Some(VoterState::Leading);
    let moved = partners.find(is_follower).unwrap();
    rig.run(&format!("node zone {moved} z1"));
    rig.run("maintenance begin n1");
    rig.run("maintenance end n1");

    rig.pause(&[&moved]).unwrap();
    assert_eq!(rig.attempt("maintenance begin n1").status.code(), Some(3));
}

#[test]
fn a_roll_goes_on_without_a_node_that_died_in_its_reboot_and_was_removed() {
    let rig = Rig::with(&Options { nodes: 8, zones: 4, ..rig::options() });
    let mut disks = rig.filled_disks(1);
    let dev = |verb| format!("{PADDOCK} dev {verb} --dir {} {{}}", rig.dir().display());
    let reboot = format!("{} && {{ test {{}} = n4 || {}; }}", dev("stop"), dev("start"));
    let first = Background::spawn(&mut roll(&rig, "", &reboot));
    until("the second wave is told to reboot", || asked(&rig).len() == 4);
    until("n3 is released", || rig.member("n3").maintenance_reservation_left_seconds.is_none());
    drop(first);

    rig.run("node remove n4 --yes");
    rig.settle();
    succeed(&mut roll(&rig, "", &reboot));
    assert_eq!(asked(&rig), rig.nodes());
    disks.read_back().unwrap().assert_clean();
}

#[test]
fn a_running_roll_does_not_wait_for_a_node_that_is_removed_during_its_reboot() {
    let rig = Rig::with(&Options { nodes: 6, ..rig::options() });
    let dev = |verb| format!("{PADDOCK} dev {verb} --dir {} {{}}", rig.dir().display());
    let reboot = format!("{} && {{ test {{}} = n6 || {}; }}", dev("stop"), dev("start"));
    let roll = Background::spawn(&mut roll(&rig, "", &reboot));
    until("the second wave is told to reboot", || asked(&rig).len() >= 4);
    await_command(&rig.admin_config(), "n6");
    until("n5 is released", || rig.member("n5").maintenance_reservation_left_seconds.is_none());

    rig.run("node remove n6 --yes");

    assert!(roll.finish().success());
}

/// Three nodes, of which n3 has little space.
fn with_a_small_node() -> Rig {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    rig.stop(&["n3"]).unwrap();
    let file = rig.process("n3").command.last().unwrap().clone();
    let mut config = paddock_daemon::Config::load(file.as_ref()).unwrap();
    config.node.as_mut().unwrap().capacity_bytes = Some(64 << 20);
    config.save(file.as_ref()).unwrap();
    rig.start(&["n3"]).unwrap();
    rig.settle();
    rig
}

fn fill_the_small_node(rig: &Rig) {
    rig.run("disk create vm 1G");
    let mut guest = rig.client("vm");
    for mebibyte in 0..100 {
        guest.write(mebibyte << 20, &vec![7; 1 << 20]).unwrap();
    }
    rig.until_status("n3 misses writes", |status| status.slots.degraded > 0);
}

#[test]
fn status_and_top_admit_that_a_write_waits_beside_a_full_replica_and_an_absent_one() {
    let rig = with_a_small_node();
    fill_the_small_node(&rig);
    rig.run("disk create idle 4M");
    let mut guest = rig.client("vm");
    rig.stop(&["n2"]).unwrap();

    std::thread::scope(|scope| {
        scope.spawn(|| guest.write(900 << 20, &vec![7; 8 << 20]).unwrap());
        until("top shows the wait", || {
            let top: paddock_admin_types::Top = rig.json("top --sort latency");
            top.disks.first().is_some_and(|it| it.name == "vm" && it.latency_us > Some(1_000_000))
        });
        let status = rig.run("status");
        rig.start(&["n2"]).unwrap();

        assert!(
            status.starts_with("Too few running copies have space for new data on 2 of 2 disks."),
            "{status}"
        );
        assert!(status.contains("DISKS_LACK_SPACE") && !status.contains("DISKS_WAITING"), "{status}");
    });
}

#[test]
fn maintenance_is_refused_while_another_replica_is_full_unless_it_is_forced() {
    let rig = with_a_small_node();
    fill_the_small_node(&rig);

    let began = Instant::now();
    let refusal = rig.attempt("maintenance begin n1");
    assert!(began.elapsed() >= Duration::from_secs(15), "n3 was given no time to catch up");
    assert_eq!(refusal.status.code(), Some(3));
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("n3, in another zone"), "{refusal:?}");
    rig.run("maintenance begin n1 --force");
}

/// The command line sends such copies by itself.
#[test]
fn a_copy_of_a_request_that_comes_after_its_reservation_has_ended_approves_nothing() {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    rig.settle();
    let config = AdminConfig::load(&rig.admin_config()).unwrap();
    let api = Api::new(&config.credential, config.nodes[0].parse().unwrap());
    let wave = json!({"nodes": ["n1"], "lasts_seconds": 3600}).to_string();
    let key = api.key("4f1c");
    let begin = || api.call("POST /maintenance/begin", &[&key], &wave);
    until("the request has its answer", || [200, 409].contains(&begin().0));
    rig.run("maintenance end n1");

    assert_eq!(begin().0, 409, "n1 may stop although it is not reserved");
}

#[test]
fn a_large_wave_that_was_refused_is_not_reserved_by_a_late_copy_of_that_request() {
    let rig = with_a_small_node();
    fill_the_small_node(&rig);
    let config = AdminConfig::load(&rig.admin_config()).unwrap();
    let api = Api::new(&config.credential, config.nodes[0].parse().unwrap());
    // The refusal names every node, and so is as long as for a zone of 200.
    let wave = json!({"nodes": vec!["n1"; 300], "lasts_seconds": 3600}).to_string();
    let key = api.key("4f1c");
    let begin = || api.call("POST /maintenance/begin", &[&key], &wave);
    let first = begin();
    assert_eq!(first.1["kind"], "unsafe", "{first:?}");

    rig.run("disk remove vm --yes --purge --force");
    until("the wave is safe to stop", || rig.attempt("maintenance begin n1").status.success());
    rig.run("maintenance end n1");

    assert_eq!(begin(), first);
    assert_eq!(rig.member("n1").maintenance_reservation_left_seconds, None);
}

#[test]
fn a_stopped_node_s_drive_is_not_replaced_while_another_copy_is_missing_or_nothing_can_be_checked() {
    let rig = Rig::with(&Options { nodes: 6, ..rig::options() });
    rig.filled_disks(1);
    rig.run("recovery pause");
    rig.stop(&["n1"]).unwrap();
    rig.run("node remove n1 --yes");
    rig.until_status("the voters are whole", |status| {
        status.voters.iter().all(|voter| voter.node != "n1" && voter.state.votes())
    });
    rig.stop(&["n3"]).unwrap();

    let file = rig.process("n3").command.last().unwrap().clone();
    let config = fs::read(&file).unwrap();
    let replace = format!("node replace-drive --file {file} --data {}/new --yes", rig.dir().display());
    assert_eq!(rig.attempt(&replace).status.code(), Some(3));
    let unchecked = rig.command(&replace).env("PADDOCK_CONFIG", "/nonexistent").output().unwrap();
    assert_eq!(unchecked.status.code(), Some(3));
    assert_eq!(fs::read(&file).unwrap(), config);

    rig.run(&format!("{replace} --force"));
}

#[test]
fn no_drive_is_replaced_while_a_node_is_away_that_shares_the_zone_and_still_shares_slots() {
    let rig = Rig::with(&Options { nodes: 6, ..rig::options() });
    rig.run("disk create vm 10G");
    rig.settle();
    rig.run("recovery pause");
    rig.run("node zone n1 z2");
    rig.stop(&["n1"]).unwrap();
    rig.run("node remove n1 --yes");
    rig.until_status("the voters are whole", |status| {
        status.voters.iter().all(|voter| voter.node != "n1" && voter.state.votes())
    });
    rig.stop(&["n3"]).unwrap();
    until("n3 is away", || rig.member("n3").state != NodeState::Up);

    let file = rig.process("n1").command.last().unwrap().clone();
    let replace = format!("node replace-drive --file {file} --data {}/new --yes", rig.dir().display());
    assert_eq!(rig.attempt(&replace).status.code(), Some(3));
}

#[test]
fn the_drive_of_a_node_that_has_only_just_died_is_replaced_although_it_has_missed_writes() {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    rig.run("disk create vm 1M");
    let mut guest = rig.client("vm");
    rig.settle();
    let file = rig.process("n1").command.last().unwrap().clone();

    rig.kill(&["n1"]).unwrap();
    guest.write(0, &[1]).unwrap();

    rig.run(&format!("node replace-drive --file {file} --data {}/new --yes", rig.dir().display()));
}

#[test]
fn a_reserved_node_s_drive_is_not_replaced_while_another_replica_misses_writes() {
    let rig = with_a_small_node();
    fill_the_small_node(&rig);
    rig.run("maintenance begin n1 --force");
    rig.stop(&["n1"]).unwrap();

    let file = rig.process("n1").command.last().unwrap().clone();
    let refusal =
        rig.attempt(&format!("node replace-drive --file {file} --data {}/new --yes", rig.dir().display()));

    assert!(String::from_utf8_lossy(&refusal.stderr).contains("n3, in another zone"), "{refusal:?}");
    assert!(rig.member("n1").maintenance_reservation_left_seconds.is_some());
}

#[test]
fn a_roll_does_not_take_a_restart_from_before_its_command_for_the_reboot() {
    let rig = with_a_small_node();
    assert_eq!(roll(&rig, "", "false").status().unwrap().code(), Some(1));
    fill_the_small_node(&rig);
    let log = rig.dir().join("roll.log");
    let waiting = Background::spawn(roll(&rig, "--yes", "").stderr(fs::File::create(&log).unwrap()));
    until("the roll waits for n3", || fs::read_to_string(&log).unwrap().contains("going on"));

    rig.stop(&["n1"]).unwrap();
    rig.start(&["n1"]).unwrap();
    until("n1 is back", || rig.member("n1").state == NodeState::Up);
    rig.run("disk remove vm --force --yes --purge");
    await_command(&rig.admin_config(), "n1");
    drop(waiting);

    rig.settle();
    assert_waits_for("n1", &mut roll(&rig, "--timeout 1s", ""));
    assert_eq!(asked(&rig), ["n1", "n1"], "the next zone was rebooted before n1 was");
}

/// Restarts the node, unless its name is in the file `broken`.
fn restart_unless_broken(rig: &Rig) -> String {
    let dir = rig.dir().display();
    format!(
        "! grep -q {{}} {dir}/broken && {PADDOCK} dev stop --dir {dir} {{}} && {PADDOCK} dev start --dir {dir} {{}}"
    )
}

/// A cluster of three whose roll has rebooted n1, and then failed for n2.
fn after_a_failed_roll() -> Rig {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    fs::write(rig.dir().join("broken"), "n2").unwrap();
    assert_eq!(roll(&rig, "", &restart_unless_broken(&rig)).status().unwrap().code(), Some(1));
    fs::write(rig.dir().join("broken"), "").unwrap();
    fs::remove_file(rig.dir().join("asked")).unwrap();
    rig
}

#[test]
fn a_roll_with_another_command_reaches_the_nodes_that_an_interrupted_one_had_finished() {
    let rig = after_a_failed_roll();
    succeed(&mut roll(&rig, "--yes", &format!("true; {}", restart_unless_broken(&rig))));
    assert_eq!(asked(&rig), rig.nodes());
}

#[test]
fn a_resumed_roll_does_not_claim_the_nodes_that_it_has_skipped() {
    let rig = after_a_failed_roll();
    let said = succeed(&mut roll(&rig, "--yes", &restart_unless_broken(&rig)));
    assert_eq!(asked(&rig), ["n2", "n3"]);
    assert!(said.contains("rebooted 2 nodes, and skipped 1"), "{said}");
}

#[test]
fn a_roll_that_is_restarted_reaches_every_node_again() {
    let rig = after_a_failed_roll();
    succeed(&mut roll(&rig, "--restart", &restart_unless_broken(&rig)));
    assert_eq!(asked(&rig), rig.nodes());
}

#[test]
fn no_drive_is_replaced_on_the_word_of_another_cluster() {
    let [rig, other] = [(); 2].map(|()| Rig::with(&Options { nodes: 3, ..rig::options() }));
    rig.stop(&["n3"]).unwrap();
    let file = rig.process("n3").command.last().unwrap().clone();
    let config = fs::read(&file).unwrap();

    let replace = format!("node replace-drive --file {file} --data {}/new --yes", rig.dir().display());

    assert_eq!(other.attempt(&replace).status.code(), Some(3));
    assert_eq!(fs::read(&file).unwrap(), config);
}

#[test]
fn a_resumed_roll_neither_ends_nor_takes_over_a_reservation_that_somebody_else_has_made_since() {
    for has_rebooted in [false, true] {
        let rig = after_a_failed_roll();
        rig.run("maintenance end n2");
        if has_rebooted {
            rig.stop(&["n2"]).unwrap();
            rig.start(&["n2"]).unwrap();
        }
        rig.settle();
        rig.run("maintenance begin n2");

        for options in ["", "--restart"] {
            assert_eq!(roll(&rig, options, &restart_unless_broken(&rig)).status().unwrap().code(), Some(3));
        }
        assert_eq!(asked(&rig), [""; 0]);
        assert!(rig.member("n2").maintenance_reservation_left_seconds.is_some());
    }
}

#[test]
fn a_roll_that_has_noted_no_reservation_does_not_take_somebody_else_s_for_its_own() {
    let rig = after_a_failed_roll();
    // So the file is left by a roll that is killed before it has noted its reservation.
    let file = progress_file(&rig.admin_config());
    let mut progress: serde_json::Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    progress["reservations"] = json!({});
    fs::write(file, progress.to_string()).unwrap();
    rig.run("maintenance end n2");
    rig.run("maintenance begin n2");

    assert_eq!(roll(&rig, "", &restart_unless_broken(&rig)).status().unwrap().code(), Some(3));
    assert_eq!(asked(&rig), [""; 0]);
}

#[test]
fn a_roll_that_is_killed_while_it_reserves_a_wave_goes_on_unless_the_reservation_is_somebody_else_s() {
    for is_replaced in [false, true] {
        let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
        rig.settle();
        // The roll notes its request and stops there, since no other zone may be reserved beside this one.
        rig.run("maintenance begin n3");
        assert_eq!(roll(&rig, "", "true").status().unwrap().code(), Some(3));
        rig.run("maintenance end n3");
        // So the file and the cluster are left if the request takes effect, and the roll never hears of that.
        let file = progress_file(&rig.admin_config());
        let mut progress: serde_json::Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
        let wave = serde_json::from_value(progress["request"]["reservation"].take()).unwrap();
        let request = rig.admin().prepare_reservation(wave).unwrap();
        rig.admin().send_reservation(&request).unwrap();
        progress["request"] = json!(request);
        fs::write(file, progress.to_string()).unwrap();
        if is_replaced {
            rig.run("maintenance end n1");
            rig.run("maintenance begin n1");
        }

        let code = roll(&rig, "", "false").status().unwrap().code();

        let expected = if is_replaced { (Some(3), 0) } else { (Some(1), 1) };
        assert_eq!((code, asked(&rig).len()), expected);
        assert!(rig.member("n1").maintenance_reservation_id.is_some());
    }
}

#[test]
fn a_resumed_roll_does_not_claim_the_nodes_of_its_interrupted_wave_that_were_back_already() {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    let restart = format!("{}; test -e {}/works", restart_unless_broken(&rig), rig.dir().display());
    assert_eq!(roll(&rig, "", &restart).status().unwrap().code(), Some(1));
    rig.settle();
    fs::write(rig.dir().join("works"), "").unwrap();

    let said = succeed(&mut roll(&rig, "", &restart));

    assert_eq!(asked(&rig), rig.nodes());
    assert!(said.contains("rebooted 2 nodes, and skipped 1"), "{said}");
}

#[test]
fn a_roll_neither_uses_nor_removes_the_progress_of_another_cluster() {
    let (rig, other) = (Rig::with(&Options { nodes: 3, ..rig::options() }), after_a_failed_roll());
    let file = progress_file(&other.admin_config());
    let progress = fs::read(&file).unwrap();

    for options in ["", "--restart"] {
        let mut roll = roll(&rig, &format!("{options} --progress {}", file.display()), "false");
        let refusal = roll.stderr(Stdio::piped()).output().unwrap();
        assert!(String::from_utf8_lossy(&refusal.stderr).contains("another cluster"), "{refusal:?}");
    }
    assert_eq!(asked(&rig), [""; 0]);
    assert_eq!(fs::read(&file).unwrap(), progress);
}

#[test]
fn the_rolls_of_two_clusters_whose_configurations_share_a_folder_keep_their_progress_apart() {
    let (rig, other) = (Rig::with(&Options { nodes: 3, ..rig::options() }), after_a_failed_roll());
    let beside = other.admin_config().with_file_name("second.toml");
    AdminConfig::load(&rig.admin_config()).unwrap().save(&beside).unwrap();
    fs::write(rig.dir().join("broken"), "").unwrap();

    succeed(roll(&rig, "", &restart_unless_broken(&rig)).env("PADDOCK_CONFIG", beside));
    succeed(&mut roll(&other, "--yes", &restart_unless_broken(&other)));

    assert_eq!(asked(&rig), rig.nodes());
    assert!(!asked(&other).contains(&"n1".to_owned()), "the first roll has lost its progress");
}

#[test]
fn a_roll_is_resumed_under_another_name_of_its_configuration() {
    let rig = after_a_failed_roll();
    let alias = rig.admin_config().with_file_name("alias.toml");
    symlink(rig.admin_config(), &alias).unwrap();

    succeed(roll(&rig, "--yes", &restart_unless_broken(&rig)).env("PADDOCK_CONFIG", alias));

    assert!(!asked(&rig).contains(&"n1".to_owned()), "the roll began anew");
}

#[test]
fn a_second_roll_is_refused_although_it_has_a_configuration_of_its_own() {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    let copy = rig.admin_config().with_file_name("copy.toml");
    fs::copy(rig.admin_config(), &copy).unwrap();
    // The command lasts for as long as the roll that runs it.
    let _first = Background::spawn(&mut roll(&rig, "", "tail --pid $PPID -f /dev/null"));
    until("the first roll has given its command", || asked(&rig) == ["n1"]);

    let second = roll(&rig, "", "false").env("PADDOCK_CONFIG", copy).stderr(Stdio::piped()).output().unwrap();

    assert!(String::from_utf8_lossy(&second.stderr).contains("another roll is running"), "{second:?}");
    assert_eq!(asked(&rig), ["n1"]);
}

#[test]
fn a_roll_needs_no_right_to_write_the_lock_that_another_user_s_roll_has_left() {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    fs::File::create(lock_file(&rig)).unwrap();

    let output = roll_beside_a_lock_of_mode(&rig, 0o444);

    assert_eq!(asked(&rig), ["n1"], "{output:?}");
}

#[test]
fn a_roll_is_not_shut_out_by_the_lock_that_another_user_s_roll_has_left_under_a_strict_umask() {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    let output = failing_roll_under(&rig, &["sh", "-c", "umask 077 && exec \"$@\"", "sh"]);
    assert_eq!(asked(&rig), ["n1"], "{output:?}");
    let rights_of_others = fs::metadata(lock_file(&rig)).unwrap().permissions().mode() & 0o7;

    let output = roll_beside_a_lock_of_mode(&rig, rights_of_others * 0o111);

    assert_eq!(asked(&rig), ["n1", "n1"], "{output:?}");
}

#[test]
fn a_roll_neither_makes_nor_changes_a_file_to_which_its_lock_is_a_link() {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    let secret = rig.dir().join("secret");
    symlink(&secret, lock_file(&rig)).unwrap();

    roll(&rig, "", "false").output().unwrap();
    assert!(!secret.exists());

    fs::write(&secret, "monday").unwrap();
    fs::set_permissions(&secret, fs::Permissions::from_mode(0o600)).unwrap();
    roll(&rig, "", "false").output().unwrap();
    assert_eq!(fs::metadata(&secret).unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(fs::read_to_string(&secret).unwrap(), "monday");
}

fn lock_file(rig: &Rig) -> PathBuf {
    progress_file(&rig.admin_config()).with_added_extension("lock")
}

fn roll_beside_a_lock_of_mode(rig: &Rig, mode: u32) -> Output {
    fs::set_permissions(lock_file(rig), fs::Permissions::from_mode(mode)).unwrap();
    // A process in a user namespace of its own has none of root's rights to files.
    failing_roll_under(rig, &["unshare", "--user"])
}

fn failing_roll_under(rig: &Rig, wrapper: &[&str]) -> Output {
    let mut command = Command::new(wrapper[0]);
    command.args(&wrapper[1..]).arg(PADDOCK).args(roll(rig, "--yes", "false").get_args());
    command.env("PADDOCK_CONFIG", rig.admin_config()).output().unwrap()
}
