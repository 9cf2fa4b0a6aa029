use std::collections::{BTreeMap, BTreeSet};

use paddock_placement::{Candidate, Placement, Placements, PoolId, SLOT_COUNT, SLOT_LIMIT, Salts, Stripes};
use paddock_types::{Lineage, NodeId, OBJECT_BYTES, ObjectIndex, SlotId};

/// Nodes n1, n2, ..., dealt out to the zones in turn.
fn cluster(nodes: u32, zones: u32, weight: impl Fn(u32) -> u32) -> Placement {
    let names: Vec<_> = (0..nodes).map(|i| format!("z{}", i % zones)).collect();
    Placement::new((0..nodes).zip(&names).map(|(i, zone)| Candidate {
        node: node(i),
        zone,
        weight: weight(i).into(),
    }))
}

fn wide(lineage: Lineage, salts: &Salts) -> Stripes<'_> {
    Stripes { lineage, width: 16, salts, pool: PoolId::DEFAULT }
}

fn node(i: u32) -> NodeId {
    NodeId::of(&format!("n{}", i + 1))
}

fn targets(placement: &Placement, step: usize) -> Vec<[NodeId; 3]> {
    (0..SLOT_COUNT).step_by(step).map(|slot| placement.target(SlotId(slot)).unwrap()).collect()
}

fn shares(targets: &[[NodeId; 3]]) -> BTreeMap<NodeId, f64> {
    let mut shares = BTreeMap::new();
    for &node in targets.as_flattened() {
        *shares.entry(node).or_insert(0.0) += 1.0 / targets.len() as f64;
    }
    shares
}

/// If this fails, the change would strand the data of every existing cluster.
#[test]
fn placement_never_changes() {
    let slots = [0, 1, 16, 16_384].map(|index| wide(Lineage(1), Salts::NONE).slot_of(ObjectIndex(index)).0);
    assert_eq!(slots, [96518, 239605, 96518, 100624]);
    let slots = [0, 1, 8, 16_384].map(|index| Stripes::plain(Lineage(1)).slot_of(ObjectIndex(index)));
    assert_eq!(slots, [0, 1, 0, 8].map(|index| wide(Lineage(1), Salts::NONE).slot_of(ObjectIndex(index))));
    let mut salts = Salts::default();
    salts = wide(Lineage(1), &salts).salts_after_growth(0..512, |slot| slot != SlotId(96518));
    assert_eq!(wide(Lineage(1), &salts).slot_of(ObjectIndex(0)), SlotId(33835));

    let checksum = |placement: Placement| {
        let nodes = targets(&placement, 1).concat();
        nodes.iter().fold(0, |sum: u64, node| sum.wrapping_mul(31).wrapping_add(node.0.into()))
    };
    assert_eq!(
        [checksum(cluster(9, 3, |_| 1)), checksum(cluster(40, 5, |i| 1 + i % 7))],
        [2597456370969087510, 3149368248918105469]
    );
}

#[test]
fn the_three_copies_are_in_three_zones_or_there_is_no_target() {
    let zone_of: BTreeMap<_, _> = (0..30).map(|i| (node(i), i % 4)).collect();
    for target in targets(&cluster(30, 4, |i| 1 + i % 3), 7) {
        assert_eq!(BTreeSet::from(target.map(|node| zone_of[&node])).len(), 3);
    }
    assert_eq!(cluster(30, 2, |_| 1).target(SlotId(0)), None);
    assert_eq!(cluster(3, 3, |i| i).target(SlotId(0)), None, "a node of no weight does not make a zone");
}

#[test]
fn the_fullest_of_600_nodes_holds_at_most_a_tenth_over_the_mean() {
    let shares = shares(&targets(&cluster(600, 20, |_| 1), 1));
    assert_eq!(shares.len(), 600);
    let fullest = shares.into_values().fold(0.0, f64::max) * 200.0;
    assert!(fullest <= 1.10, "{fullest}");
}

#[test]
fn a_join_moves_copies_only_to_the_new_nodes_and_no_more_than_their_share() {
    let (before, after) = (targets(&cluster(600, 20, |_| 1), 5), targets(&cluster(660, 20, |_| 1), 5));
    let joined: BTreeSet<_> = (600..660).map(node).collect();
    let mut moved = 0.0;
    for (before, after) in before.iter().zip(&after) {
        for incoming_replica in after.iter().filter(|node| !before.contains(node)) {
            assert!(joined.contains(incoming_replica));
            moved += 1.0;
        }
    }
    let minimum = before.len() as f64 * 3.0 * 60.0 / 660.0;
    assert!((0.97..=1.03).contains(&(moved / minimum)), "{moved} against {minimum}");
}

#[test]
fn the_first_node_of_another_weight_disturbs_no_other() {
    let (before, after) = (cluster(30, 5, |_| 4), cluster(31, 5, |i| if i < 30 { 4 } else { 9 }));
    for (before, after) in targets(&before, 3).iter().zip(targets(&after, 3)) {
        assert!(after.iter().all(|held| before.contains(held) || *held == node(30)));
    }
}

#[test]
fn nodes_share_their_zones_copies_by_weight() {
    let weight = |i| [1, 2, 5][i as usize / 3];
    let shares = shares(&targets(&cluster(9, 3, weight), 1));
    for i in 0..9 {
        let (share, fair) = (shares[&node(i)], f64::from(weight(i)) / 8.0);
        assert!((share / fair - 1.0).abs() < 0.02, "{share} against {fair}");
    }
}

#[test]
fn a_lost_nodes_slots_are_shared_out_among_all_the_others() {
    let before = targets(&cluster(60, 20, |_| 1), 1);
    let after = targets(&cluster(60, 20, |i| u32::from(i != 0)), 1);
    let mut gained: BTreeMap<_, usize> = BTreeMap::new();
    for (before, after) in before.iter().zip(&after) {
        after
            .iter()
            .filter(|node| !before.contains(node))
            .for_each(|&node| *gained.entry(node).or_default() += 1);
    }
    // The two nodes of its own zone get a double share: they also gain where it outranked them.
    let mean = gained.values().sum::<usize>() / 59;
    assert!(
        gained.len() == 59 && gained.values().all(|&slots| (mean / 2..mean * 5 / 2).contains(&slots)),
        "{gained:?}"
    );
}

#[test]
fn a_disk_uses_its_width_of_slots_for_each_64_gib_and_every_object_is_in_one() {
    let lineage = Lineage(7);
    assert_eq!(
        [512, OBJECT_BYTES + 512, 50 << 30, 200 << 30]
            .map(|size| wide(lineage, Salts::NONE).slots(size).len()),
        [1, 2, 16, 64]
    );

    let size = (64 << 30) + 5 * OBJECT_BYTES;
    let mut objects = Vec::new();
    for slot in wide(lineage, Salts::NONE).slots(size) {
        objects.extend(
            wide(lineage, Salts::NONE)
                .objects_in(size, slot)
                .inspect(|&index| assert_eq!(wide(lineage, Salts::NONE).slot_of(index), slot)),
        );
    }
    objects.sort();
    assert!(objects.into_iter().eq((0..16_389).map(ObjectIndex)));
}

#[test]
fn a_disk_that_grows_salts_only_its_new_columns_and_every_object_is_still_in_one_slot() {
    let (lineage, mut salts, mut size) = (Lineage(7), Salts::default(), 0);
    let slots = |salts: &Salts, size: u64| {
        let indices = (0..).map(ObjectIndex).take_while(|index| index.offset() < size);
        Vec::from_iter(indices.map(|index| wide(lineage, salts).slot_of(index)))
    };
    for (step, larger) in
        [512, 3 * OBJECT_BYTES + 512, 50 << 30, (64 << 30) + 512, 200 << 30].into_iter().enumerate()
    {
        let is_usable = |slot: SlotId| slot.0 as usize % 3 != step % 3;
        let (before, used_before) = (slots(&salts, size), wide(lineage, &salts).slots(size));
        salts = wide(lineage, &salts).salts_after_growth(size..larger, is_usable);
        assert_eq!(slots(&salts, size), before, "an object has changed its slot");

        size = larger;
        let mut objects = 0;
        for slot in wide(lineage, &salts).slots(size) {
            assert!(is_usable(slot) || used_before.contains(&slot));
            assert!(
                wide(lineage, &salts)
                    .objects_in(size, slot)
                    .all(|it| wide(lineage, &salts).slot_of(it) == slot)
            );
            objects += wide(lineage, &salts).objects_in(size, slot).count();
        }
        assert_eq!(objects, slots(&salts, size).len());
    }
}

#[test]
fn a_few_nodes_of_unequal_size_fill_alike_as_far_as_three_zones_allow() {
    // The sizes, and the part of the slots that each should hold.
    let table: [(&[u32], &[f64]); 4] = [
        (&[64, 64, 64, 32], &[0.857, 0.857, 0.857, 0.429]),
        (&[15, 15, 8, 8, 4, 4], &[0.833, 0.833, 0.444, 0.444, 0.222, 0.222]),
        (&[100, 10, 10, 10, 10], &[1.0, 0.5, 0.5, 0.5, 0.5]),
        (&[u32::MAX, u32::MAX, 3000, 1000], &[1.0, 1.0, 0.77, 0.23]),
    ];
    for (sizes, fair) in table {
        let nodes = u32::try_from(sizes.len()).unwrap();
        let shares = shares(&targets(&cluster(nodes, nodes, |i| sizes[i as usize]), 1));
        assert!(
            (0..nodes).zip(fair).all(|(i, fair)| (shares[&node(i)] - fair).abs() < 0.025),
            "{sizes:?}: {shares:?}"
        );
    }
}

#[test]
fn remembering_targets_changes_no_answer() {
    let (fresh, remembering) = (two_pools().1, two_pools().1);
    remembering.remember_targets();
    assert_eq!(fresh, remembering);
    for slot in (0..SLOT_LIMIT).step_by(64).map(SlotId) {
        assert_eq!(fresh.target(slot), remembering.target(slot));
        let target = |placement: &Placements| placement.target_avoiding(slot, |it| it == node(slot.0 % 11));
        assert_eq!(target(&fresh), target(&remembering));
    }
}

/// Twelve nodes are in the default pool, and six more in another. Both pools use the same four zones.
fn two_pools() -> (PoolId, Placements) {
    let other = PoolId::first_free(1, &[]).unwrap();
    let candidate = |i: u32| {
        let zone = ["a", "b", "c", "d"][i as usize % 4];
        (
            if i < 12 { PoolId::DEFAULT } else { other },
            Candidate { node: node(i), zone, weight: (1 + i).into() },
        )
    };
    (other, Placements::new((0..18).map(candidate)))
}

#[test]
fn a_second_pool_takes_its_own_disks_and_moves_no_slot_of_the_first() {
    let ((other, both), alone) = (two_pools(), cluster(12, 4, |i| 1 + i));
    for slot in (0..SLOT_COUNT).step_by(16).map(SlotId) {
        assert_eq!(both.target(slot), alone.target(slot));
    }
    let slots = Stripes { pool: other, ..Stripes::plain(Lineage(1)) }.slots(64 << 40);
    let nodes = BTreeSet::from_iter(slots.iter().flat_map(|&slot| both.target(slot).unwrap()));
    assert_eq!(nodes, (12..18).map(node).collect());
    assert_eq!(slots[..3], [262_147, 262_148, 262_150].map(SlotId), "the slots are part of the data format");
}

#[test]
fn no_two_pools_share_a_slot_and_a_removed_pool_s_slots_are_used_again() {
    let mut pools = Vec::new();
    for drives in [750, 12_000, 751, 12_000].into_iter().chain([1; 13]) {
        pools.push(PoolId::first_free(drives, &pools).unwrap());
        assert!(pools.last().unwrap().drives() >= drives);
    }
    assert_eq!(PoolId::first_free(1, &pools), None);
    let ranges = Vec::from_iter([PoolId::DEFAULT].iter().chain(&pools).map(|it| it.slots()));
    assert!(ranges.windows(2).all(|pair| pair[0].end == pair[1].start));
    let freed = pools.remove(2);
    assert_eq!([3000, 1500].map(|drives| PoolId::first_free(drives, &pools)), [None, Some(freed)]);
}
