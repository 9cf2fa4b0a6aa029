//! A process that is short of descriptors or threads delays the work in hand, and goes on afterwards.

use std::fs;
use std::process::Command;

use paddock_credentials::Credential;
use paddock_daemon::Config;

use super::{Site, join_gateway};
use crate::rig::{PADDOCK, succeed, until, without_descriptors};

#[test]
fn a_node_that_is_out_of_descriptors_writes_its_log_once_it_has_some_again() {
    let site = Site::with_nodes(3);
    without_descriptors(site.pid("n3"), || {
        site.run("disk create vm 4M");
        until("n3 has failed to write", || site.log("n3").contains("Too many open files"));
    });

    until("n3 has written the event", || {
        assert!(!site.log("n3").contains("error: "), "n3 has ended");
        fs::read(site.path("n3/data/events")).unwrap().windows(3).any(|bytes| bytes == b"\x02vm")
    });
    site.run("wait --timeout 120s");
}

#[test]
fn a_credential_that_is_renewed_while_its_node_is_out_of_descriptors_is_taken_up_later() {
    let site = Site::with_nodes(3);
    site.run("credential issue node n3 renewed.pem --authority n1/authority.pem");
    without_descriptors(site.pid("n3"), || {
        fs::rename(site.path("renewed.pem"), site.path("n3/node.pem")).unwrap();
        until("n3 has failed to read it", || site.log("n3").contains("keeping the old credential"));
    });
    until("n3 has taken it up", || site.log("n3").contains("took up a renewed credential"));
}

#[test]
fn as_root_a_node_that_can_start_no_thread_answers_the_operator_and_stops_cleanly() {
    let mut site = Site::founded();
    // The limit on threads counts all of a user's, and does not bind root.
    let user = rand::random_range(1 << 20..1 << 30);
    let as_user = format!("setpriv --reuid {user} --regid {user} --clear-groups");
    let notes = Config::load(&site.path("n1/node.toml")).unwrap().node.unwrap().notes.unwrap();
    // Were the copy open here, a child of another test could still have it open when it is run, which Linux refuses.
    succeed(Command::new("cp").arg(PADDOCK).arg(site.path("paddock")));
    succeed(Command::new("chown").args(["-R", &user.to_string()]).args([site.path(""), notes]));
    let shell = |site: &Site, line: &str| {
        let mut command = Command::new("sh");
        command.args(["-c", &format!("exec {as_user} {line}")]).current_dir(site.path(""));
        command
    };
    site.start_with("n1", shell(&site, "./paddock node run n1/node.toml"));
    until("n1 is up", || site.log("n1").contains("this node is up"));

    succeed(&mut shell(&site, &format!("prlimit --nproc=1 --pid {}", site.pid("n1").as_raw_nonzero())));
    assert!(site.status().quorum);
    assert!(site.stop("n1").success());
}

#[test]
fn a_gateway_saves_the_voters_once_it_can_although_they_have_not_changed_since_it_could_not() {
    let mut site = Site::with_nodes(1);
    let cluster = Credential::load(&site.path("n1/node.pem")).unwrap().authority();
    let file = site.path(&format!("g1/voters-{:.16}", cluster.to_string()));
    site.run_with(&site.run("token create --role gateway"), &join_gateway("g1"));
    fs::create_dir(&file).unwrap();
    site.start("gateway", "g1");
    until("the save has failed", || site.log("g1").contains("cannot write"));

    fs::remove_dir(&file).unwrap();

    until("the voters are saved", || file.exists());
}

#[test]
fn a_first_node_saves_the_voters_once_it_can_although_it_could_not_when_they_joined() {
    let site = Site::founded();
    let cluster = Credential::load(&site.path("n1/node.pem")).unwrap().authority();
    let file = site.path(&format!("n1/voters-{:.16}", cluster.to_string()));
    fs::create_dir(&file).unwrap();
    let site = Site::grow(site, 3);
    until("the save has failed", || site.log("n1").contains("cannot write"));

    fs::remove_dir(&file).unwrap();

    until("the voters are saved", || file.exists());
}
