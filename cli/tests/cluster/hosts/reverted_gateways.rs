//! A gateway whose host is reverted together with its memory.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use paddock_daemon::Config;
use paddock_load::Client;

use super::Site;
use crate::rig::{PADDOCK, WAIT_TIMEOUT, until};

/// A successor whose clock is put back has forgotten heartbeats of its session, just as after a revert.
#[test]
fn a_gateway_that_has_stopped_as_reverted_admits_no_client_until_an_operator_says_so() {
    let mut site = Site::with_nodes(3);
    site.add_gateway("g1");
    site.run("disk create vm 4M");
    site.client("g1", "vm/first").write(0, &[1]).unwrap();
    let program = site.path("reverted");
    let script =
        format!("#!/bin/sh\nPADDOCK_SUCCESSION=\"${{PADDOCK_SUCCESSION% *}} 0\" exec {PADDOCK} \"$@\"\n");
    fs::write(&program, script).unwrap();
    fs::set_permissions(&program, fs::Permissions::from_mode(0o755)).unwrap();
    let socket = site.path("").join(Config::load(&site.path("g1/gateway.toml")).unwrap().operator_socket());
    // The successor may end before it has answered.
    _ = paddock_succession::operator::restart(&socket, &program);
    site.await_exit("g1");
    until("the successor has stopped", || {
        site.log("g1").contains("more from this process than it remembers")
    });

    site.start("gateway", "g1");

    until("status names it", || site.status().exceptions.iter().any(|it| it.code == "SERVICES_DOWN"));
    let uri = paddock_load::Uri::unix(site.path("g1/nbd.sock"), "vm/second");
    assert!(Client::open(&uri, WAIT_TIMEOUT).is_err());
    assert!(site.log("g1").contains("g1/reverted"));
    fs::remove_file(site.path("g1/reverted")).unwrap();
    until("it serves again", || Client::open(&uri, WAIT_TIMEOUT).is_ok());
}
