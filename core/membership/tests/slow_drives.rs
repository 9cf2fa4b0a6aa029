//! Which drives are called slow (culprit rule).

mod cluster;

use cluster::*;
use paddock_health::Code;
use paddock_membership::Pace;

/// The least and the greatest milliseconds of the last minute.
fn pace(latencies: (u32, u32), efforts: (u32, u32)) -> Pace {
    let micros = |(least, greatest)| (least * 1000, greatest * 1000);
    Pace { latencies_micros: micros(latencies), efforts_micros: micros(efforts), ..Pace::default() }
}

#[test]
fn a_drive_is_slow_only_if_it_has_lagged_far_behind_its_like_for_a_whole_minute() {
    let (quick, slow) = (pace((1, 2), (1, 2)), pace((50, 80), (50, 80)));
    // The pace of n1 to n3, which are larger than the rest; that of the rest; and who is named.
    let table: [(&str, [Pace; 3], Pace, &[&str]); 6] = [
        ("one limps", [slow, quick, quick], quick, &["n1/1"]),
        ("one had a bad moment", [pace((1, 80), (1, 80)), quick, quick], quick, &[]),
        ("one has a long queue", [pace((50, 80), (1, 2)), quick, quick], quick, &[]),
        ("all are overloaded", [slow; 3], slow, &[]),
        ("an overload is ending", [slow, pace((1, 80), (1, 80)), quick], quick, &[]),
        ("the large ones are of a slower kind", [slow; 3], quick, &[]),
    ];
    for (scene, large, rest, expected) in table {
        let mut cluster = Cluster::new(9, 3).with_disks(4);
        for nth in 0..9 {
            let store = cluster.store(&format!("n{}", nth + 1));
            store.pace = Some(large.get(nth).copied().unwrap_or(rest));
            store.capacity_bytes = if nth < large.len() { 16 << 40 } else { 4 << 40 };
        }
        let exceptions = cluster.health().exceptions.into_iter().filter(|it| it.code == Code::DrivesSlow);
        assert_eq!(Vec::from_iter(exceptions.flat_map(|it| it.names)), expected, "{scene}");
    }
}

#[test]
fn slow_drives_are_named_although_they_are_most_of_their_like() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    for (node, milliseconds) in [("n1", (50, 80)), ("n2", (50, 80)), ("n3", (1, 2))] {
        cluster.store(node).pace = Some(pace(milliseconds, milliseconds));
    }
    let is_named = cluster.health().exceptions.iter().any(|it| it.code == Code::DrivesSlow);
    paddock_known_issue::expect_failure("none is named", || assert!(is_named, "none is named"));
}
