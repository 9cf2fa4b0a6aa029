//! Hosts whose address or clock is wrong, or has changed.

use std::fs;
use std::net::SocketAddr;
use std::process::Command;

use paddock_admin_types::Node;
use paddock_daemon::Config;

use super::{
    Site, enter_a_network, enter_a_network_of_containers, free_address, join_gateway, node_arguments,
};
use crate::rig::{PADDOCK, succeed, until};

#[test]
fn a_node_that_is_moved_as_the_guide_says_takes_its_metrics_along() {
    let mut site = Site::with_nodes(2);
    let [old, new] = [(); 2].map(|()| free_address().ip());
    let arguments = node_arguments("n3", SocketAddr::new(old, 7400));
    site.run_with(&site.run("token create"), &format!("join node {arguments}"));
    site.start("node", "n3");
    until("it is up", || site.status().nodes.up == 3);
    site.stop("n3");

    let config = fs::read_to_string(site.path("n3/node.toml")).unwrap();
    fs::write(site.path("n3/node.toml"), config.replace(&format!("{old}:7400"), &format!("{new}:7400")))
        .unwrap();
    site.start("node", "n3");
    let command = format!("node address n3 {new}:7400");
    until("both sides name the command", || ["n1", "n3"].iter().all(|it| site.log(it).contains(&command)));
    assert_eq!(site.status().nodes.up, 2);
    assert!(site.refusal("", &format!("node address n2 {new}")).contains("n2 runs at"));
    assert!(site.refusal("", &format!("node address n3 {}", site.founder)).contains("n1 runs at"));
    assert!(site.refusal("", "node address n3 0.0.0.0").contains("no IP address and port at which"));
    site.run(&command);

    site.run("wait --timeout 120s");
    site.run(&command);
    assert!(site.run("audit").contains(&command));
    assert_eq!(minreq::get(format!("http://{new}:7401/metrics")).send().unwrap().status_code, 200);
}

/// To the receiver, that is the same as address translation.
#[test]
fn nodes_that_dial_from_other_addresses_than_their_own_are_called_back() {
    let mut site = Site::with_nodes(3);
    site.run("disk create vm 4M");
    for node in ["n1", "n2", "n3"] {
        site.stop(node);
        let file = site.path(&format!("{node}/node.toml"));
        Config { source: Some(free_address().ip()), ..Config::load(&file).unwrap() }.save(&file).unwrap();
        site.start("node", node);
        site.run("wait --timeout 120s");
    }
    site.client("n2", "vm").write(0, b"monday").unwrap();
}

#[test]
fn a_node_with_a_loopback_address_does_not_join_a_cluster_on_other_hosts() {
    let mut site = Site::founded();
    site.start("node", "n1");
    let (token, join) =
        (site.run("token create"), format!("join node {}", node_arguments("n2", free_address())));
    site.run("credential issue node n2 issued.pem --authority n1/authority.pem");
    // This is no loopback address, and yet a connection to it could only reach this machine.
    let elsewhere = format!("0.0.0.0:{}", site.founder.port());
    let mut invitation = token.parse::<paddock_credentials::Token>().unwrap().invitation;
    invitation.issuer = elsewhere.parse().unwrap();
    let authority = paddock_credentials::Authority::load(&site.path("n1/authority.pem")).unwrap();

    for said in [
        site.refusal(&authority.invite(invitation).reveal(), &join),
        site.refusal("", &format!("{join} --credential issued.pem --contact {elsewhere}")),
    ] {
        assert!(said.contains("is a loopback address"), "{said}");
    }

    site.run_with(&token, &join);
}

#[test]
fn a_gateway_whose_clock_is_a_year_behind_says_so() {
    let mut site = Site::with_nodes(3);
    site.run_with(&site.run("token create --role gateway"), &join_gateway("g1"));
    let mut command = Command::new(PADDOCK);
    command.args(["gateway", "run", "g1/gateway.toml"]).current_dir(site.path(""));
    command.env("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1");
    command.envs([("FAKETIME", "-1y"), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")]);

    site.start_with("g1", command);

    until("it names the cause", || site.log("g1").contains("check the clocks"));
}

#[test]
fn a_node_that_reaches_no_contact_says_why() {
    let mut site = Site::with_nodes(1);
    site.run_with(&site.run("token create"), &format!("join node {}", node_arguments("n2", free_address())));
    site.stop("n1");

    site.start("node", "n2");

    until("it names the cause", || {
        site.log("n2").lines().any(|line| line.contains("WARN") && line.contains("Connection refused"))
    });
}

#[test]
fn a_node_that_joins_with_a_mistyped_zone_is_told_that_it_is_new() {
    let site = Site::with_nodes(3);
    let join = format!("join node --zone rakc-1 {}", node_arguments("n4", free_address()));

    let output = site.feed(&site.run("token create"), &join);

    assert!(output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("is a new zone"), "no remark");
    let join = format!("join node --zone n2 {}", node_arguments("n5", free_address()));
    assert!(!String::from_utf8_lossy(&site.feed(&site.run("token create"), &join).stderr).contains("zone"));
}

#[test]
fn as_root_the_nodes_of_one_host_share_a_zone_although_each_has_an_address_of_its_own() {
    enter_a_network_of_three_addresses();
    let mut site = Site::founded_at(address(1), |init| _ = init.args(["--zone", "n1"]));
    site.start("node", "n1");
    let token = site.run("token create");
    until("n1 is up", || site.status().nodes.up == 1);

    site.run_with(&token, &format!("join node {}", node_arguments("n2", address(2))));
    let third = format!("join node {}", node_arguments("n3", address(3)));
    let said = site.refusal(&token, &format!("{third} --zone other"));

    assert!(said.contains("several copies"), "{said}");
    site.run(&format!("{third} {}", &said.trim_end()[said.find("--zone").unwrap()..]));
    site.start("node", "n2");
    site.start("node", "n3");
    until("all are up", || site.status().nodes.up == 3);
    let zones = || {
        let nodes: Vec<Node> = serde_json::from_str(&site.run("node list --json")).unwrap();
        Vec::from_iter(nodes.into_iter().map(|node| node.zone))
    };
    assert_eq!(zones(), ["n1"; 3]);
    until("the nodes have said that they share a kernel, and so move together", || {
        site.run("node zone n3 other");
        let is_together = zones() == ["other"; 3];
        site.run("node zone n3 n1");
        is_together
    });
}

#[test]
fn as_root_status_names_nodes_of_one_host_that_each_see_a_boot_id_of_their_own() {
    let site = three_zones_on_one_host([0; 3]);
    until("status names the host's nodes", || {
        site.status()
            .exceptions
            .iter()
            .any(|it| it.code == "HOST_SPANS_ZONES" && it.names == ["n1", "n2", "n3"])
    });
    for node in ["n2", "n3"] {
        site.run(&format!("node zone {node} n1"));
    }
    assert!(site.status().exceptions.iter().all(|it| it.code != "HOST_SPANS_ZONES"));
}

fn three_zones_on_one_host(added_uptimes: [u32; 3]) -> Site {
    enter_a_network_of_containers();
    grow_to_three_zones(Site::founded_at(address(1), |init| _ = init.args(["--zone", "n1"])), added_uptimes)
}

fn grow_to_three_zones(mut site: Site, added_uptimes: [u32; 3]) -> Site {
    site.launch_in_boot("n1", "n1", added_uptimes[0]);
    let token = site.run("token create");
    for (name, host) in [("n2", 2), ("n3", 3)] {
        site.run_with(&token, &format!("join node --zone {name} {}", node_arguments(name, address(host))));
        site.launch_in_boot(name, name, added_uptimes[usize::from(host) - 1]);
    }
    until("all are up", || site.status().nodes.up == 3);
    site.run("wait --timeout 120s");
    site
}

fn enter_a_network_of_three_addresses() {
    enter_a_network();
    let script = "for host in 1 2 3; do ip address add 10.0.0.$host/32 dev lo; done";
    succeed(Command::new("sh").args(["-ec", script]));
}

fn address(host: u8) -> SocketAddr {
    SocketAddr::from(([10, 0, 0, host], 7400))
}
