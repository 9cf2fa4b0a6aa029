//! Who gets into a cluster, and how they are shut out again.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, SystemTime};

use paddock_admin_types::Token;
use paddock_credentials::{Authority, Credential, Role};
use paddock_load::{Area, Client, Disks};

use super::{Site, free_address, join_gateway, node_arguments};
use crate::rig::{keeps_writing, steady, until};

#[test]
fn hosts_that_joined_with_tokens_serve_a_disk_and_leave_no_secret_in_the_open() {
    let mut site = Site::with_nodes(3);
    let token = site.run("token create --role gateway");
    site.run_with(&token, &join_gateway("g1"));
    site.start("gateway", "g1");
    site.run_with(&site.run("token create --role admin"), "join admin --name alice --dir alice");

    site.run("--config alice/admin.toml disk create web-1 1G");
    site.client("g1", "web-1").write(0, b"monday").unwrap();
    assert_eq!(site.client("n2", "web-1").read(0, 6).unwrap(), b"monday");

    let mut secrets = vec![token.trim().to_owned()];
    for file in ["n1/authority", "n1/admin", "n1/node", "n2/node", "g1/gateway", "alice/admin"] {
        let path = site.path(&format!("{file}.pem"));
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600, "{file}");
        secrets.push(fs::read_to_string(path).unwrap().lines().nth(2).unwrap().to_owned());
    }
    for (name, role) in [("n1", "node"), ("n2", "node"), ("g1", "gateway")] {
        let open = site.log(name) + &fs::read_to_string(site.path(&format!("{name}/{role}.toml"))).unwrap();
        assert!(!secrets.iter().any(|secret| open.contains(secret)), "{name} shows a secret");
    }
}

#[test]
fn a_token_allows_only_what_it_was_made_for() {
    let site = Site::with_nodes(1);
    let any_gateway = site.run("token create --role gateway");
    let only_g1 = site.run("token create --role gateway --name g1");
    let expired = site.run("token create --role gateway --expires 0s");
    let join_node = format!("join node {}", node_arguments("n2", free_address()));

    assert!(site.refusal(&expired, &join_gateway("g1")).contains("the token has expired"));
    assert!(site.refusal(&only_g1[..40], &join_gateway("g1")).contains("not a Paddock token"));
    assert!(site.refusal(&only_g1, &join_gateway("g2")).contains("the token is for g1 only"));
    assert!(site.refusal(&any_gateway, &join_gateway("n1")).contains("the name n1 is taken"));
    assert!(site.refusal(&any_gateway, &join_node).contains("the token is for the role gateway"));

    site.run("credential revoke gateway g1 --yes");
    assert!(site.refusal(&only_g1, &join_gateway("g1")).contains("revoked after the token was made"));
    assert!(!site.path("g1/gateway.pem").exists());
    site.run_with(&site.run("token create --role gateway --name g1"), &join_gateway("g1"));
}

#[test]
fn a_token_admits_no_second_host_under_the_name_of_a_gateway_that_has_never_run_nor_of_a_node() {
    let site = Site::with_nodes(1);
    let any_gateway = site.run("token create --role gateway");
    site.run_with(&any_gateway, &join_gateway("g1"));
    site.run_with(&site.run("token create --role gateway --name g2"), &join_gateway("g2"));
    let thief = |name| format!("join gateway --name {name} --dir thief --socket thief/nbd.sock");

    for name in ["g1", "g2"] {
        assert!(site.refusal(&any_gateway, &thief(name)).contains("is taken"), "{name}");
    }
    let join_node = format!("join node {}", node_arguments("g1", free_address()));
    assert!(site.refusal(&site.run("token create"), &join_node).contains("is taken"));
    let only_n1 = site.run("token create --role gateway --name n1");
    assert!(site.refusal(&only_n1, &thief("n1")).contains("the name of a node"));
}

#[test]
fn a_withdrawn_token_admits_nobody_more_and_those_that_it_admitted_stay() {
    let mut site = Site::with_nodes(1);
    let create = || serde_json::from_str::<Token>(&site.run("token create --role gateway --json")).unwrap();
    let [leaked, other] = [create(), create()];
    site.run_with(&leaked.token, &join_gateway("g1"));

    site.run(&format!("token withdraw {}", leaked.serial));
    assert!(site.refusal(&leaked.token, &join_gateway("g2")).contains("the token was withdrawn"));
    site.run_with(&other.token, &join_gateway("g2"));

    site.run("token withdraw --all");
    site.stop("n1");
    site.start("node", "n1");
    site.run("wait --timeout 120s");
    assert!(site.refusal(&other.token, &join_gateway("g3")).contains("the token was withdrawn"));
    site.run_with(&site.run("token create --role gateway"), &join_gateway("g3"));
    site.run(&format!("credential renew g1/gateway.pem --issuer {}", site.founder));
}

#[test]
fn a_revoked_gateway_writes_no_more_and_its_disk_goes_to_another() {
    let mut site = Site::with_nodes(3);
    site.add_gateway("g1");
    site.run("disk create web-1 1G");
    let mut thief = Client::open(&site.uri("g1", "web-1"), Duration::from_secs(8)).unwrap();
    thief.write(0, b"monday").unwrap();
    site.run(&format!("credential renew g1/gateway.pem --issuer {}", site.founder));
    until("the thief uses a renewal", || site.log("g1").contains("took up a renewed credential"));

    site.run("gateway hold 1s");
    site.run("credential revoke gateway g1 --yes");
    until("the nodes have cut it off", || {
        ["n1", "n2", "n3"].iter().all(|node| site.log(node).contains("is revoked"))
    });

    assert!(thief.write(0, b"stolen").is_err());
    assert!(
        site.refusal("", &format!("credential renew g1/gateway.pem --issuer {}", site.founder))
            .contains("Revoked")
    );
    until("the hold is over", || !site.run("disk info web-1 --json").contains(r#""in_use": true"#));
    assert_eq!(site.client("n2", "web-1").read(0, 6).unwrap(), b"monday");
    assert!(site.run("credential revoked").starts_with("gateway g1"));
}

#[test]
fn a_revoked_node_is_reported_gone_and_rejoins_with_a_new_credential() {
    let site = Site::with_nodes(4);

    site.run("credential revoke node n4 --yes");
    until("n4 is Away", || site.status().nodes.away == 1);

    site.run_with(&site.run("token create --name n4"), "credential replace n4/node.pem");
    until("n4 is Up", || site.status().nodes.up == 4);
}

#[test]
fn a_revoked_admin_is_refused_and_the_authority_s_file_lets_an_admin_back_in() {
    let site = Site::with_nodes(1);

    site.run("credential revoke admin admin --yes");
    assert!(site.refusal("", "disk list").contains("credential was revoked"));

    site.run("credential issue admin admin n1/admin.pem --authority n1/authority.pem");
    site.run("disk list");
}

#[test]
fn every_key_is_changed_and_the_old_ones_are_revoked_under_load_without_an_error() {
    let mut site = Site::with_nodes(3);
    site.add_gateway("g1");
    site.run("disk create web-1 64M");
    let mut disks = Disks::blank([site.uri("g1", "web-1")]);
    disks.options.area = Area::WHOLE.thinned_to(256 << 10);
    let load = disks.start(&steady()).unwrap();
    let epoch = site.status().epoch;

    for (role, name) in [("node", "n1"), ("node", "n2"), ("node", "n3"), ("gateway", "g1")] {
        let file = format!("{name}/{role}.pem");
        let old = Credential::load(&site.path(&file)).unwrap().identity().serial;
        site.run_with(
            &site.run(&format!("token create --role {role} --name {name}")),
            &format!("credential replace {file}"),
        );
        until("the new credential is in use", || site.log(name).contains("took up a renewed credential"));
        site.run(&format!("credential revoke {role} {name} --through {} --yes", old.0));
        keeps_writing(&load);
    }

    load.stop().assert_clean();
    disks.read_back().unwrap().assert_clean();
    assert_eq!(site.status().epoch, epoch, "no node was missed");
}

#[test]
fn status_warns_a_month_before_a_credential_expires_and_the_runbook_replaces_one_that_has() {
    let site = Site::with_nodes(3);
    let is_warned =
        || site.status().exceptions.iter().any(|it| it.code == "CREDENTIALS_EXPIRING" && it.names == ["n2"]);
    let day = Duration::from_secs(24 * 60 * 60);

    expire_at(&site, "n2", SystemTime::now() + 29 * day);
    until("status warns", is_warned);
    site.run("wait --timeout 120s");

    expire_at(&site, "n2", SystemTime::now() - day / 2);
    assert!(
        site.refusal("", &format!("credential renew n2/node.pem --issuer {}", site.founder))
            .contains("Expired")
    );
    assert!(
        include_str!("../../../../docs/runbooks.md").contains("$ paddock credential issue node n2 n2.pem")
    );
    site.run("credential issue node n2 n2.pem --authority n1/authority.pem");
    fs::rename(site.path("n2.pem"), site.path("n2/node.pem")).unwrap();

    until("the warning is gone", || !is_warned());
    site.run(&format!("credential renew n2/node.pem --issuer {}", site.founder));
}

/// Gives the node a credential that ends at that time.
fn expire_at(site: &Site, node: &str, time: SystemTime) {
    let authority = Authority::load(&site.path("n1/authority.pem")).unwrap().granting_until(time);
    authority.issue(Role::Node, node).unwrap().save(&site.path(&format!("{node}/node.pem"))).unwrap();
}
