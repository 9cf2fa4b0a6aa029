//! When a drive may be erased in order to be encrypted, and how its conversion ends.

mod cluster;

use cluster::*;
use paddock_membership::Conversion::{AfterDraining, InPlace};
use paddock_membership::*;

fn encrypt(cluster: &mut Cluster, name: &str, how: Conversion) -> Result<(), String> {
    cluster.command(Command::EncryptDrive { drive: drive(name), how }).map_err(|it| it.to_string())
}

#[test]
fn a_nodes_only_drive_is_erased_once_it_is_empty_and_serves_again_with_its_new_store() {
    let mut cluster = Cluster::new(6, 3).with_disks(4);
    let (id, slots) = (drive("n1/1"), cluster.state.slot_count(drive("n1/1")));
    encrypt(&mut cluster, "n1/1", AfterDraining).unwrap();
    assert!(slots > 0 && !cluster.state.may_erase_drive(id));
    cluster.settle();
    cluster.run_for(seconds(30));
    assert!(cluster.state.may_erase_drive(id) && !cluster.drive("n1/1").is_removed());

    cluster.stop("n1");
    cluster.start("n1");
    assert!(!cluster.state.may_erase_drive(id), "the store may be an older image, with copies");
    cluster.run_for(seconds(1));
    assert!(cluster.state.may_erase_drive(id), "the old store has ended the conversion");
    cluster.stop("n1");
    cluster.wipe("n1");
    cluster.start("n1");
    assert!(!cluster.state.may_erase_drive(id));
    cluster.catch_up("n1");
    cluster.settle();
    assert_eq!((cluster.state.slot_count(id), cluster.codes()), (slots, vec![]));
}

#[test]
fn no_drive_drains_if_that_leaves_two_zones() {
    let mut cluster = Cluster::new(6, 3).with_disks(4);
    let zone = cluster.member("n1").zone.clone();
    let other = (2..=6).map(|it| format!("n{it}")).find(|it| cluster.member(it).zone == zone).unwrap();
    encrypt(&mut cluster, "n1/1", AfterDraining).unwrap();
    assert!(encrypt(&mut cluster, &format!("{other}/1"), AfterDraining).unwrap_err().contains("--force"));
}

#[test]
fn a_drive_is_erased_in_place_only_while_both_other_copies_are_whole() {
    let mut cluster = Cluster::new(3, 3).with_disks(4);
    cluster.stop("n3");
    assert!(encrypt(&mut cluster, "n1/1", InPlace).unwrap_err().contains("n3/1"));
    cluster.wipe("n3");
    cluster.start("n3");
    assert!(encrypt(&mut cluster, "n1/1", InPlace).unwrap_err().contains("n3/1"));
    cluster.catch_up("n3");
    cluster.settle();

    encrypt(&mut cluster, "n1/1", InPlace).unwrap();
    assert!(cluster.state.may_erase_drive(drive("n1/1")));
    assert!(encrypt(&mut cluster, "n2/1", InPlace).unwrap_err().contains("n1/1"));
    cluster.stop("n3");
    assert!(!cluster.state.may_erase_drive(drive("n1/1")));
}

#[test]
fn keeping_a_drive_calls_its_conversion_off() {
    let mut cluster = Cluster::new(6, 3).with_disks(4);
    encrypt(&mut cluster, "n1/1", AfterDraining).unwrap();
    cluster.settle();
    cluster.command(Command::KeepDrive { drive: drive("n1/1") }).unwrap();
    assert!(!cluster.state.may_erase_drive(drive("n1/1")) && cluster.drive("n1/1").is_in_service());
}

#[test]
fn a_drive_is_not_erased_in_place_while_a_node_with_another_copy_is_silent() {
    let mut cluster = Cluster::new(3, 3).with_disks(4);
    encrypt(&mut cluster, "n1/1", InPlace).unwrap();
    let rejoin_epoch = cluster.member("n3").rejoin_epoch;
    cluster.order(Event::Suspect { node: id("n3"), rejoin_epoch, suspicion: Suspicion::Silent }).unwrap();
    assert!(!cluster.state.may_erase_drive(drive("n1/1")));
}

#[test]
fn a_conversion_that_is_repeated_while_the_drive_is_refilled_erases_nothing() {
    for how in [AfterDraining, InPlace] {
        let mut cluster = Cluster::new(6, 3).with_disks(4);
        encrypt(&mut cluster, "n1/1", how).unwrap();
        cluster.settle();
        cluster.fills = false;
        cluster.stop("n1");
        cluster.wipe("n1");
        cluster.start("n1");
        cluster.catch_up("n1");
        cluster.run_for(seconds(30));

        encrypt(&mut cluster, "n1/1", how).unwrap();

        assert_eq!(cluster.drive("n1/1").conversion, Some(Conversion::Refilling));
        cluster.fills = true;
        cluster.settle();
        assert!(cluster.drive("n1/1").conversion.is_none() && cluster.state.slot_count(drive("n1/1")) > 0);
    }
}

#[test]
fn a_drive_that_goes_missing_during_its_conversion_has_failed() {
    for is_erased in [false, true] {
        let mut cluster = Cluster::new(6, 3).with_disks(4);
        encrypt(&mut cluster, "n1/1", AfterDraining).unwrap();
        cluster.settle();
        let (drive, rejoin_epoch) = (drive("n1/1"), cluster.drive("n1/1").rejoin_epoch);
        let mut is_failed_after = |trouble, problem: &str| {
            let departure =
                DriveDeparture { drive, rejoin_epoch, trouble, problem: problem.into(), watermark: None };
            _ = cluster.order(Event::DriveLeaves(Box::new(departure)));
            cluster.codes().contains(&paddock_health::Code::DrivesFailed)
        };
        assert!(!(is_erased && is_failed_after(Trouble::Erasing, BEING_ERASED)));
        assert!(!is_failed_after(Trouble::Missing, ""));
        assert!(is_failed_after(Trouble::Missing, "no such file"));
        assert!(!is_failed_after(Trouble::Erasing, BEING_ERASED));
    }
}
