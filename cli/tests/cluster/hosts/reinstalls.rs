//! Hosts that have lost all but their drives.

use std::fs;

use serde_json::Value;

use super::{Site, free_address, node_arguments};
use crate::rig::until;

#[test]
fn a_host_that_is_installed_anew_joins_with_the_drives_that_it_had() {
    let mut site = Site::with_nodes(2);
    for folder in ["a", "b", "c"] {
        fs::create_dir(site.path(folder)).unwrap();
    }
    let join = format!("join node {}", node_arguments("n3", free_address()));
    site.run_with(&site.run("token create"), &format!("{join} --device a b"));
    site.start("node", "n3");
    until("both drives have joined", || site.status().drives.up == 4);
    site.run("disk create web-1 1G");
    site.client("n1", "web-1").write(0, &vec![7; 32 << 20]).unwrap();
    site.run("wait --timeout 120s");
    site.power_off("n3");
    fs::remove_dir_all(site.path("n3")).unwrap();

    let token = site.run("token create --name n3");
    let as_another = format!("join node {} --device a", node_arguments("n4", free_address()));
    assert!(site.refusal(&site.run("token create"), &as_another).contains("refusing to overwrite"));
    assert!(site.refusal(&token, &as_another).contains("add --name n3"));
    let stranger = Site::with_nodes(1).run("token create");
    assert!(site.refusal(&stranger, &format!("{join} --device a")).contains("refusing to overwrite"));
    site.run_with(&token, &format!("{join} --device c b a"));
    site.start("node", "n3");

    until("all drives have joined", || site.status().drives.up == 5);
    site.run("wait --timeout 120s");
    let drives: Value = serde_json::from_str(&site.run("drive list n3 --json")).unwrap();
    for (index, folder) in ["a", "b", "c"].into_iter().enumerate() {
        assert!(drives[index]["path"].as_str().unwrap().ends_with(&format!("/{folder}/store")));
    }
    assert!(!site.run("epochs --node n1").contains("data missing"));
    site.stop("n2");
    assert!(site.client("n1", "web-1").read(0, 32 << 20).unwrap() == vec![7; 32 << 20]);
}
