//! A node joins the pool that its operator meant.

use paddock_admin_types::Node;

use super::{Site, free_address, node_arguments};
use crate::rig::until;

#[test]
fn among_several_pools_a_node_joins_only_one_that_is_named_and_exists() {
    let mut site = Site::with_nodes(1);
    site.run("pool create slow");
    let token = site.run("token create");
    let [second, third] =
        ["n2", "n3"].map(|name| format!("join node {}", node_arguments(name, free_address())));
    let retry = |join: &str, said: &str, pool: &str| {
        site.run(&format!("{join} {}", said.split_once(" and add ").unwrap().1.replace("POOL", pool)))
    };

    let said = site.refusal(&token, &second);
    assert!(said.contains("n2 needs a pool"), "{said}");
    retry(&second, &said, "slow");
    let said = site.refusal(&token, &format!("{third} --pool slwo"));
    assert!(said.contains("there is no pool slwo"), "{said}");
    // With a credential, `join` asks no node.
    retry(&third, &said, "solw");
    site.start("node", "n3");
    until("n3 says why it is refused", || site.log("n3").contains("solw"));
    site.start("node", "n2");

    until("n2 is up", || site.status().nodes.up == 2);
    let nodes: Vec<Node> = serde_json::from_str(&site.run("node list --json")).unwrap();
    assert_eq!(Vec::from_iter(nodes.iter().map(|it| &it.pool)), ["default", "slow"]);
}
