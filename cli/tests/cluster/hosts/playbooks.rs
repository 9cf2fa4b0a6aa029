//! Commands that a playbook runs again and again.

use serde_json::Value;

use super::{Site, free_address, join_gateway, node_arguments};

#[test]
fn with_if_absent_a_repeated_step_changes_nothing_and_another_host_or_disk_is_still_refused() {
    let mut site = Site::with_nodes(2);
    let (node, gateway) = (site.run("token create"), site.run("token create --role gateway"));
    let (admin, address) = (site.run("token create --role admin"), free_address());
    let changed = |site: &Site, token: &str, line: &str| {
        let output = site.feed(token, &format!("{line} --if-absent --json"));
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        serde_json::from_slice::<Value>(&output.stdout).unwrap()["changed"].as_bool().unwrap()
    };
    let joins = [
        (&node, format!("join node {}", node_arguments("n3", address))),
        (&gateway, join_gateway("g1")),
        // A host that is a gateway may run commands under the same name.
        (&admin, "join admin --name g1 --dir g1".to_owned()),
    ];
    for (token, line) in &joins {
        assert!(changed(&site, token, line) && !changed(&site, "", line), "{line}");
    }
    assert!(!changed(&site, "", &format!("init {}", node_arguments("n1", site.founder))));
    site.start("node", "n3");
    site.run("wait --timeout 120s");
    let create = "disk create vm 1M --label tier=gold";
    assert!(changed(&site, "", create) && !changed(&site, "", create));

    for (line, complaint) in [
        (format!("join node {}", node_arguments("n3", free_address())), "another address"),
        (join_gateway("g1").replace("--name g1", "--name g2"), "set up as g1"),
        ("disk create vm 2M".to_owned(), "another size"),
        ("disk create vm 1M --label tier=tin".to_owned(), "tier=tin"),
    ] {
        let said = site.refusal("", &format!("{line} --if-absent"));
        assert!(said.contains(complaint), "{line}: {said}");
    }
}
