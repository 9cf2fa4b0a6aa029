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
    let create = || site.api().call("POST /disks", &["idempotency-key: 4f1c"], NEW_DISK);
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
    let remove = || site.api().call("DELETE /disks/vm", &["idempotency-key: 9a07"], "");
    let first = remove();
    assert_eq!(first.0, 404);

    site.run("disk create vm 4M");

    assert_eq!(remove(), first);
    site.run("disk info vm");
}
