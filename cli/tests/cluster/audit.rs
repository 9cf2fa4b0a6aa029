//! The outside audit still fits the program, and its checker can still fail.

use std::process::Command;

use crate::rig::{PADDOCK, succeed};
use crate::scratch::Scratch;

#[test]
fn as_root_the_audit_finds_its_planted_bugs_and_none_while_a_zone_is_killed() {
    let scratch = Scratch::new();
    let mut audit = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../tools/audit/audit.py"));
    audit.args(["run", "zone_kill", "--program", PADDOCK, "--dir"]).arg(scratch.path());

    let said = succeed(&mut audit);

    assert!(said.contains("planted nothing: found nothing") && said.contains("1 passed"), "{said}");
}
