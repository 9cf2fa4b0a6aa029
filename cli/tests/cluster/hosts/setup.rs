//! What `init` and `join` refuse before they have changed anything, and what they leave behind.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use paddock_daemon::Config;

use super::{Site, free_address, join_gateway, node_arguments};
use crate::rig::{PADDOCK, succeed, until};

#[test]
fn no_cluster_is_founded_that_could_never_run() {
    let site = Site::founded();
    for (name, mistake) in [("a1", "--lease 0s"), ("a2", "--zone rack/1"), ("_a3", "")] {
        site.refusal("", &format!("init {} {mistake}", node_arguments(name, free_address())));
        assert!(!site.path(&format!("{name}/data")).exists(), "{name} {mistake} left a data folder");
    }
}

#[test]
fn a_second_init_never_replaces_the_authority_of_the_first() {
    let site = Site::founded();
    let authority = || fs::read(site.path("n1/authority.pem")).unwrap();
    let first = authority();

    // As after the loss of the founder's drive, when the rest of its cluster lives on.
    fs::remove_dir_all(site.path("n1/data")).unwrap();
    fs::remove_file(site.path("n1/node.toml")).unwrap();
    let refusal = site.refusal("", &format!("init {}", node_arguments("n1", free_address())));
    assert!(refusal.contains("authority.pem exists already"), "{refusal}");
    assert_eq!(authority(), first);
}

#[test]
fn the_service_s_user_can_read_its_configuration_whatever_root_s_umask() {
    let site = Site::founded();
    let init = format!("umask 077; exec \"$0\" init {}", node_arguments("a1", free_address()));
    let mut shell = Command::new("sh");
    shell.args(["-c", &init, PADDOCK]).env("PADDOCK_VOLATILE", site.memory.path());
    succeed(shell.current_dir(site.path("")));
    let mode = |file| site.path(file).metadata().unwrap().permissions().mode() & 0o777;
    assert_eq!([mode("a1/node.toml"), mode("a1/node.pem")], [0o644, 0o600]);
}

#[test]
fn a_host_lists_the_direct_clients_that_it_was_set_up_with_and_no_others() {
    let site = Site::founded_with(|init| _ = init.env("PADDOCK_DIRECT_CLIENTS", "python3, other,"));
    let site = Site::grow(site, 1);
    let token = site.run("token create --role gateway");
    site.run_with(&token, &format!("{} --direct-clients backup", join_gateway("g1")));
    site.run_with(&token, &join_gateway("g2"));

    let listed = |file| Config::load(&site.path(file)).unwrap().nbd.direct_clients;
    assert_eq!(listed("n1/node.toml"), ["python3", "other"]);
    assert_eq!(listed("g1/gateway.toml"), ["backup"]);
    assert!(listed("g2/gateway.toml").is_empty());
}

#[test]
fn another_cluster_s_event_log_is_refused_by_join_and_stops_only_the_node_that_has_it() {
    let mut other = Site::with_nodes(1);
    other.stop("n1");
    let stranger = fs::read(other.path("n1/data/events")).unwrap();
    let site = Site::with_nodes(1);
    let (log, token) = (site.path("n2/data/events"), site.run("token create"));
    let join = format!("join node {}", node_arguments("n2", free_address()));

    fs::create_dir_all(site.path("n2/data")).unwrap();
    fs::write(&log, &stranger).unwrap();
    let refusal = site.refusal(&token, &join);
    assert!(
        refusal.contains("already holds a node's data") && refusal.contains("empty the folder"),
        "{refusal}"
    );

    fs::remove_file(&log).unwrap();
    site.run_with(&token, &join);
    fs::write(&log, &stranger).unwrap();
    let refusal = site.refusal("", "node run n2/node.toml");
    assert!(refusal.contains("belongs to another cluster"), "{refusal}");
    assert!(fs::read(&log).unwrap() == stranger && !site.path("n2/data/store").exists());
    assert!(site.status().quorum);
}

#[test]
fn as_root_the_unit_waits_for_the_mount_that_a_linked_data_folder_leads_to() {
    let site = Site::founded();
    fs::rename(site.path("n1/data"), site.path("drive")).unwrap();
    std::os::unix::fs::symlink("../drive", site.path("n1/data")).unwrap();

    let settings = site.run("unit-settings n1/node.toml");

    let drive = site.path("drive").canonicalize().unwrap();
    assert!(settings.contains(&format!("RequiresMountsFor=\"{}\"", drive.display())), "{settings}");
}

#[test]
fn as_root_the_unit_s_settings_follow_root_s_link_to_a_drive_that_is_not_mounted_yet_and_nobody_else_s() {
    let site = Site::founded();
    fs::remove_dir_all(site.path("n1/data")).unwrap();
    std::os::unix::fs::symlink("/home/unmounted/data", site.path("n1/data")).unwrap();

    let settings = site.run("unit-settings n1/node.toml");
    for setting in ["RequiresMountsFor", "BindPaths"] {
        assert!(settings.contains(&format!("{setting}=\"/home/unmounted/data\"")), "{settings}");
    }

    std::os::unix::fs::lchown(site.path("n1/data"), Some(65534), None).unwrap();
    assert!(site.refusal("", "unit-settings n1/node.toml").contains("root has not made"));
}

#[test]
fn as_root_prepare_follows_no_link_that_the_service_s_user_can_make() {
    let site = Site::founded();
    let prepare = "prepare nobody n1/node.toml";
    let shell = |line: &str| succeed(Command::new("sh").args(["-c", line]).current_dir(site.path("")));
    let owner = |path: &str| shell(&format!("stat --format %U {path}")).trim().to_owned();
    shell("mkdir -p system/data && touch system/passwd && mv n1/data drive && ln -s ../drive n1/data");
    site.run(prepare);
    assert_eq!([owner("drive"), owner("drive/events")], ["nobody", "nobody"]);

    for attack in [
        "ln -s ../system/passwd drive/store && chown --no-dereference nobody drive/store",
        "rm drive/store && ln system/passwd drive/store",
        "ln -sfn ../system/data n1/data && chown --no-dereference nobody n1/data",
        "ln -s system way && chown --no-dereference nobody way && ln -sfn ../way/data n1/data",
    ] {
        shell(attack);
        let said = String::from_utf8(site.feed("", prepare).stderr).unwrap();
        assert_eq!([owner("system/data"), owner("system/passwd")], ["root", "root"], "after {attack}");
        assert!(said.contains("link"), "after {attack}: {said}");
    }
}

#[test]
fn an_init_that_is_repeated_removes_the_first_note_of_the_interrupted_one() {
    let site = Site::founded_without_notes();
    let credential = paddock_credentials::Credential::load(&site.path("n1/node.pem")).unwrap();
    let first_note = paddock_daemon::notes::founder::folder(&credential);
    assert!(first_note.exists());
    fs::rename(site.path("n1/node.toml"), site.path("n1/node.toml.unfinished")).unwrap();
    site.run(&format!("init {}", node_arguments("n1", site.founder)));
    assert!(!first_note.exists());
}

#[test]
fn an_init_that_is_killed_at_any_of_its_syncs_can_be_repeated() {
    let mut site = Site::founded();
    for nth in 1.. {
        let name = format!("a{nth}");
        let init = format!("init {}", node_arguments(&name, free_address()));
        let mut strace = Command::new("strace");
        strace.args(["-e", "trace=fsync", "-e", &format!("inject=fsync:signal=KILL:when={nth}"), PADDOCK]);
        let output = strace.args(init.split(' ')).current_dir(site.path("")).output().unwrap();
        if output.status.success() {
            assert!(nth > 1, "it was never killed");
            break;
        }
        if !site.path(&format!("{name}/node.toml")).exists() {
            site.run(&init);
        }
        site.start("node", &name);
        until("the node is up", || site.log(&name).contains("this node is up"));
        site.run(&format!("--config {name}/admin.toml status"));
        site.stop(&name);
    }
}

#[test]
fn a_gateway_is_not_set_up_on_the_socket_of_its_host_s_node() {
    let site = Site::with_nodes(1);
    let token = site.run("token create --role gateway");

    for (name, socket) in [("g1", "n1/nbd.sock"), ("g2", "n1/../n1/nbd.sock")] {
        let said = site.refusal(&token, &format!("join gateway --name {name} --dir n1 --socket {socket}"));

        assert!(said.contains("this host's node serves"), "{said}");
        assert!(!site.path("n1/gateway.toml").exists());
    }
}

#[test]
fn a_credential_is_not_issued_over_the_authority_or_another_subject_s_file() {
    let site = Site::founded();
    for file in ["n1/authority.pem", "n1/node.pem"] {
        let before = fs::read(site.path(file)).unwrap();
        site.refusal("", &format!("credential issue admin alice {file} --authority n1/authority.pem"));
        assert_eq!(fs::read(site.path(file)).unwrap(), before);
    }
    site.refusal("", "credential issue gateway n1 n1/node.pem --authority n1/authority.pem");
    let other = Site::founded();
    let foreign = other.path("n1/admin.pem");
    site.refusal(
        "",
        &format!("credential issue admin admin {} --authority n1/authority.pem", foreign.display()),
    );
}

#[test]
fn inspect_neither_shows_a_store_that_was_replaced_as_the_node_s_nor_makes_a_folder() {
    let mut site = Site::with_nodes(3);
    site.stop("n3");
    site.run("node replace-drive --file n3/node.toml --data n3/new --yes --force");
    site.start("node", "n3");
    until("n3 is back", || site.status().nodes.up == 3);
    site.run("wait --timeout 120s");
    site.stop("n3");
    site.run("inspect n3/new");

    // So it is after a move to a device, which keeps the folder.
    fs::rename(site.path("n3/data/store"), site.path("n3/new/store")).unwrap();
    assert!(site.refusal("", "inspect n3/new").contains("has used another store since"));
    site.run("inspect n3/new --device n3/new/store");
    site.refusal("", "inspect nowhere --device n3/new/store");
    assert!(!site.path("nowhere").exists());
}

#[test]
fn tokens_credentials_and_configurations_work_as_windows_and_mail_programs_leave_them() {
    let mut site = Site::with_nodes(1);
    let from_windows = |text: &str| format!("\u{feff}{}", text.replace('\n', "\r\n"));
    let mut token = site.run("token create");
    token.insert(72, '\n');
    site.run_with(&from_windows(&token), &format!("join node {}", node_arguments("n2", free_address())));

    for file in ["n1/admin.toml", "n1/admin.pem", "n2/node.toml", "n2/node.pem"].map(|it| site.path(it)) {
        fs::write(&file, from_windows(&fs::read_to_string(&file).unwrap())).unwrap();
    }
    site.start("node", "n2");
    until("n2 is up", || site.status().nodes.up == 2);
}

#[test]
fn a_relative_socket_is_recorded_so_that_printed_uris_work_in_any_folder() {
    let site = Site::founded();
    let config = fs::read_to_string(site.path("n1/admin.toml")).unwrap();
    assert!(config.contains(site.path("n1/nbd.sock").to_str().unwrap()), "{config}");
}

#[test]
fn a_node_s_file_that_is_given_as_the_admin_s_is_not_ignored() {
    let refusal = Site::founded().refusal("", "node run --config n1/node.toml");
    assert!(refusal.contains("give that file without --config"), "{refusal}");
}
