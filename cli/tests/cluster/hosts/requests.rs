//! What becomes of requests to the admin API that are delayed, repeated or mistyped.

use super::Site;
use crate::api::Api;
use crate::rig::until;

const NEW_DISK: &str = r#"{"name": "vm", "size": 1048576}"#;

impl Site {
    fn api(&self) -> Api {
        Api::new(&self.path("n1/admin.pem"), self.founder)
    }

    fn write_and_close(&self, disk: &str, bytes: &[u8]) {
        self.client("n2", disk).write(0, bytes).unwrap();
        until("the disk is free", || {
            self.run(&format!("disk info {disk} --json")).contains(r#""in_use": false"#)
        });
    }
}

#[test]
fn a_roll_back_that_reaches_a_node_late_spares_what_was_written_since() {
    let site = Site::with_nodes(3);
    site.run("disk create vm 4M");
    site.run("disk snapshot vm empty");
    let seen = format!("paddock-seen: {}", site.api().call("GET /position", &[], "").1);
    let client =
        paddock_admin_client::Client::open(&site.path("n1/admin.toml")).unwrap().as_of_now().unwrap();

    site.write_and_close("vm", b"monday");

    let (status, problem) = site.api().call("POST /disks/vm/snapshots/empty/rollback", &[&seen], "");
    assert_eq!((status, problem["code"].as_str()), (409, Some("overtaken")));
    assert_eq!(client.roll_back("vm", "empty").unwrap_err().code, "overtaken");
    assert_eq!(site.client("n2", "vm").read(0, 6).unwrap(), b"monday");
}

#[test]
fn a_late_removal_spares_a_newer_snapshot_whose_name_ends_like_the_path_of_a_preview() {
    let site = Site::with_nodes(3);
    site.run("disk create vm 4M");
    let client =
        paddock_admin_client::Client::open(&site.path("n1/admin.toml")).unwrap().as_of_now().unwrap();

    site.run("disk snapshot vm site-previews");

    assert_eq!(client.remove_snapshot("vm", "site-previews").unwrap_err().code, "overtaken");
}

#[test]
fn a_late_purge_spares_a_disk_with_a_snapshot_that_its_caller_never_saw() {
    let site = Site::with_nodes(3);
    site.run("disk create vm 4M");
    let purge = "DELETE /disks/vm?purge=true&snapshots=remove";
    let seen = format!("paddock-seen: {}", site.api().call("GET /position", &[], "").1);
    let without_position = site.api().hold_up(purge, &[]);

    site.run("disk snapshot vm keep-this");

    assert_eq!(site.api().call(purge, &[&seen], "").1["code"], "overtaken");
    assert_eq!(without_position.finish().1["code"], "held_up");
    assert!(site.run("disk snapshots vm").contains("keep-this"));
}

#[test]
fn a_repeated_request_for_a_token_gets_the_first_token_with_its_expiry() {
    let site = Site::with_nodes(1);
    let wanted = r#"{"role": "admin", "lasts_seconds": 1}"#;
    let key = site.api().key("51ab");
    let create = || site.api().call("POST /tokens", &[&key], wanted);
    let first = create();
    let expires = first.1["expires"].as_u64().unwrap();

    until("the token has expired", || paddock_daemon::unix_time() >= expires);

    assert_eq!(create(), first);
}

#[test]
fn a_change_that_gets_no_answer_says_that_its_outcome_is_unknown() {
    let mut site = Site::with_nodes(3);
    let client =
        paddock_admin_client::Client::open(&site.path("n1/admin.toml")).unwrap().as_of_now().unwrap();
    site.stop("n2");
    site.stop("n3");

    assert_eq!(client.create_disk("vm", 1 << 20).unwrap_err().code, "outcome_unknown");
}

#[test]
fn a_repeat_gets_the_same_answer_after_its_disk_was_removed_and_the_name_reused() {
    let site = Site::with_nodes(3);
    let key = site.api().key("4f1c");
    let create = || site.api().call("POST /disks", &[&key], NEW_DISK);
    let first = create();
    assert_eq!(first.0, 200);

    site.run("disk remove vm --yes");
    assert_eq!(create(), first);

    site.run("disk create vm 4M");
    assert_eq!(create(), first);
}

#[test]
fn a_removal_that_found_no_disk_is_not_carried_out_when_it_is_repeated_after_one_was_made() {
    let site = Site::with_nodes(3);
    let key = site.api().key("9a07");
    let remove = || site.api().call("DELETE /disks/vm", &[&key], "");
    let first = remove();
    assert_eq!(first.0, 404);

    site.run("disk create vm 4M");

    assert_eq!(remove(), first);
    site.run("disk info vm");
}

#[test]
fn a_key_without_a_position_is_refused_since_its_late_repeat_could_not_be_recognised() {
    let site = Site::with_nodes(3);
    site.run("disk create vm 4M");
    site.run("disk snapshot vm empty");
    site.write_and_close("vm", b"monday");

    let roll_back = "POST /disks/vm/snapshots/empty/rollback";
    let (status, problem) = site.api().call(roll_back, &["idempotency-key: 4f1c"], "");

    assert_eq!((status, problem["code"].as_str()), (400, Some("position_missing")));
    // The client of release 0.3.0 asks like this.
    assert_eq!(site.api().call("GET /position", &["idempotency-key: 4f1c"], "").0, 200);
    assert_eq!(site.client("n2", "vm").read(0, 6).unwrap(), b"monday");
}

#[test]
fn a_mistyped_request_is_refused_and_changes_nothing() {
    let site = Site::with_nodes(3);
    site.run("disk create vm 4M");
    site.run("disk limit vm --operations 100");
    let before = site.run("disk info vm --json");

    for (request, body) in [
        ("PUT /disks/vm/limits", r#"{"iops": 5}"#),
        ("PUT /disks/vm/migration-target", r#"{"gatewy": "n2"}"#),
        ("POST /disks/vm/detach?to_anybody=true", ""),
        ("POST /disks/vm/detach", r#"{"to_anyone": true}"#),
    ] {
        let (status, problem) = site.api().call(request, &[], body);
        assert_eq!(problem["code"].as_str(), Some("bad_request"), "{request} got {status}");
    }

    assert_eq!(site.run("disk info vm --json"), before);
}

#[test]
fn the_api_s_description_has_the_body_of_every_request_that_takes_one() {
    let description = serde_json::to_value(paddock_admin_server::description()).unwrap();
    let mut without_body = Vec::new();
    for (path, operations) in description["paths"].as_object().unwrap() {
        for method in ["post", "put", "patch"] {
            if operations.get(method).is_some_and(|operation| operation.get("requestBody").is_none()) {
                without_body.push(format!("{method} {path}"));
            }
        }
    }
    without_body.sort();
    let take_none = [
        "post /v1/disks/{name}/admit",
        "post /v1/disks/{name}/copies/{copy}/loss-mark",
        "post /v1/disks/{name}/detach",
        "post /v1/disks/{name}/imports/{copy}/finish",
        "post /v1/disks/{name}/loss-acknowledgement",
        "post /v1/disks/{name}/migration-target/finish",
        "post /v1/disks/{name}/recovery",
        "post /v1/disks/{name}/snapshots/{snapshot}/rollback",
        "post /v1/gateways/{name}/evict",
        "post /v1/gateways/{name}/readmit",
        "post /v1/loss/acknowledgement",
        "post /v1/nodes/{name}/drives/{number}/encryption",
        "post /v1/nodes/{name}/drives/{number}/release",
        "post /v1/self/scrub",
    ];
    assert_eq!(without_body, take_none);
}

#[test]
fn every_body_in_the_api_s_description_refuses_unknown_fields() {
    let description = serde_json::to_value(paddock_admin_server::description()).unwrap();
    assert!(description["paths"]["/v1/disks"]["post"]["requestBody"].is_object());
    let operations = description["paths"]
        .as_object()
        .unwrap()
        .values()
        .flat_map(|path| path.as_object().unwrap().values());
    for body in operations.filter_map(|operation| operation.get("requestBody")) {
        let schema = &body["content"]["application/json"]["schema"];
        let name =
            schema.get("items").unwrap_or(schema)["$ref"].as_str().unwrap().rsplit('/').next().unwrap();
        let schema = &description["components"]["schemas"][name];
        // An enum has one field, which names its variant.
        assert!(
            schema["additionalProperties"] == false || schema["oneOf"].is_array(),
            "{name} drops unknown fields"
        );
    }
}

#[test]
fn a_roll_back_that_names_no_position_and_is_held_up_spares_what_was_written_since() {
    let site = Site::with_nodes(3);
    site.run("disk create vm 4M");
    site.run("disk snapshot vm empty");
    let held_up = site.api().begin("POST /disks/vm/snapshots/empty/rollback", &[], "{}");

    site.write_and_close("vm", b"monday");
    held_up.finish();

    assert!(site.client("n2", "vm").read(0, 6).unwrap() == b"monday", "the write is gone");
}

#[test]
fn a_removal_that_names_no_position_and_arrives_late_is_refused_and_may_be_sent_again() {
    let site = Site::with_nodes(3);
    site.run("disk create vm 4M");
    let held_up = site.api().hold_up("DELETE /disks/vm", &[]);

    site.write_and_close("vm", b"monday");
    let (status, problem) = held_up.finish();

    assert_eq!((status, problem["code"].as_str()), (503, Some("held_up")));
    site.run("disk info vm");
    assert_eq!(site.api().call("DELETE /disks/vm", &[], "").0, 200);
}
