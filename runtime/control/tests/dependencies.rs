//! What a program that embeds a gateway has to link.

use std::process::Command;

#[test]
fn a_gateway_needs_neither_raft_nor_a_store_nor_the_daemon() {
    let arguments =
        ["tree", "--frozen", "--package", "paddock-control", "--edges", "normal", "--prefix", "none"];
    let output = Command::new(env!("CARGO")).args(arguments).output().unwrap();
    let tree = String::from_utf8(output.stdout).unwrap();
    let crates = Vec::from_iter(tree.lines().filter_map(|line| line.split(' ').next()));

    assert!(crates.contains(&"paddock-client"), "{}", String::from_utf8_lossy(&output.stderr));
    for unwanted in ["raft", "paddock-consensus", "paddock-replica", "paddock-page-store", "paddock-daemon"] {
        assert!(!crates.contains(&unwanted), "a gateway links {unwanted}");
    }
}
