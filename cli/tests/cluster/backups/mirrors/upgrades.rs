//! Mirrors whose sites have different formats, or whose store release 0.4.0 has written.

use paddock_dev::Options;
use paddock_membership::Format;

use super::surprises::{heal, shell};
use super::{Counter, admits_a_guest, group, link, moment_of, rehearsed_moment, sync};
use crate::backups::points::{STORES, objects, refused};
use crate::backups::{bash, contents};
use crate::nbd::small_cluster;
use crate::rig::{self, Rig};

#[test]
fn a_mirror_follows_in_both_directions_beside_format_4_and_moves_once_that_has_risen() {
    let held = Options { nodes: 3, gateways: 1, hold_format: Some(Format::FOURTH), ..rig::options() };
    let (a, b) = (Rig::with(&held), small_cluster(1));
    link([&a, &b], "", a.dir().join("store").to_str().unwrap(), bash);
    Counter::at(&a, 0).count(5);
    sync(&a, &b);
    refused(&a, "mirror demote dr", "needs_format");

    b.run("mirror promote dr --force");
    Counter::at(&b, 5).count(1);
    refused(&a, "mirror run --once", "mirror_split");
    a.run("mirror rejoin dr");
    heal(&b, &a);
    assert_eq!(rehearsed_moment(&a), 6);
    b.run("mirror demote dr");
    // Release 0.4.0 would open its standby at such a point without asking.
    assert!(objects(&a, &format!("-{}.", u64::MAX)).is_empty());
    a.run("mirror promote dr");
    Counter::at(&a, 6).count(1);
    sync(&a, &b);
    assert_eq!(rehearsed_moment(&b), 7);

    a.let_the_format_rise();
    a.run("mirror demote dr");
    b.run("mirror promote dr");
    sync(&b, &a);
    assert_eq!((moment_of(&b, ""), &*group(&a).state, group(&a).term), (7, "standby", 4));
}

/// The program of commit 02139d4b has sent a point, and then demoted the group. If this fails, mend the program, and keep
/// the store.
#[test]
fn a_group_that_release_0_4_0_has_demoted_arrives_whole_and_is_opened_only_by_force() {
    let standby = small_cluster(1);
    let follow = "paddock mirror follow dr --store store --key";
    shell(&standby, &format!("cp -r {STORES}/demoted-0.4.0 store; {follow} {STORES}/demoted-0.4.0.key"));

    assert!(refused(&standby, "mirror promote dr", "not_demoted").contains("0.4.0"));

    assert!(!group(&standby).lagging && !admits_a_guest(&standby));
    standby.run("mirror promote dr --force");
    assert_eq!(&contents(&standby, "data")[..7], b"tuesday");
}
