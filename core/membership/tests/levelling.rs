//! Doing without a seat, and giving it back (levelling rule).

mod cluster;

use cluster::*;
use paddock_membership::*;
use paddock_types::*;

/// A slot of n1, n2 and n3, whose levelling without n1 is open.
fn levelling() -> (Cluster, SlotId) {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    cluster.fills = false;
    cluster.stop("n1");
    cluster.run_for(seconds(1));
    let slot = cluster.disk("d1").slots()[0];
    assert!(is_levelling(&cluster, slot));
    (cluster, slot)
}

fn is_levelling(cluster: &Cluster, slot: SlotId) -> bool {
    cluster.state.move_in(slot).is_some_and(|moving| moving.incoming().is_none())
}

fn standing(cluster: &Cluster, name: &str, slot: SlotId) -> Standing {
    cluster.state.slot(slot).unwrap().standing_of(id(name).drive(1)).unwrap()
}

fn failure(cluster: &Cluster) -> Event {
    let levellings = cluster.state.moves().filter(|(_, moving)| moving.incoming().is_none());
    Event::MovesFailed { moves: levellings.map(|(slot, moving)| (slot, moving.epoch)).collect() }
}

#[test]
fn the_second_report_makes_the_seat_vacant() {
    let (mut cluster, slot) = levelling();
    let [first, second] = cluster.move_reports().try_into().unwrap();
    assert_eq!(cluster.order_all(vec![first.clone()]).epoch, None);
    assert_eq!(cluster.order(first), Err(Refusal::Stale));
    assert_eq!(standing(&cluster, "n1", slot), Standing::Verified);

    cluster.order(second).unwrap();
    assert_eq!((standing(&cluster, "n1", slot), cluster.state.move_in(slot)), (Standing::Vacant, None));
    let slots = cluster.health().slots;
    assert_eq!((slots.degraded, slots.moving), (slots.in_use, 0));
}

#[test]
fn a_levelling_is_called_off_when_any_of_its_drives_rejoins_or_one_that_stays_leaves() {
    let changes: [fn(&mut Cluster); 3] = [|it| it.start("n1"), |it| it.start("n2"), |it| it.stop("n2")];
    for change in changes {
        let (mut cluster, slot) = levelling();
        let reports = cluster.move_reports();
        change(&mut cluster);
        assert!(!is_levelling(&cluster, slot));
        cluster.order_all(reports);
        assert_eq!(standing(&cluster, "n1", slot), Standing::Verified);
    }
}

#[test]
fn no_levelling_opens_beside_a_seat_that_is_unverified() {
    let (mut cluster, slot) = levelling();
    let mut arrival = cluster.arrival("n2", "");
    cluster.log_boots();
    arrival.drives[0].proof.last = None;
    cluster.arrive(arrival).unwrap();

    assert_eq!(standing(&cluster, "n2", slot), Standing::Unverified);
    assert_eq!(
        cluster.order(Event::OpenLevellings { except: Vec::new(), crowded: Vec::new() }),
        Err(Refusal::Stale)
    );
}

#[test]
fn the_pause_after_a_failed_levelling_doubles_and_ends_with_a_rejoin() {
    let (mut cluster, slot) = levelling();
    let mut tries = Vec::new();
    for second in 1..300 {
        if cluster.order(failure(&cluster)).is_ok() {
            tries.push(second);
        }
        cluster.run_for(seconds(1));
    }
    assert_eq!(tries, [1, 2, 4, 8, 16, 32, 64, 128, 256]);

    cluster.start("n2");
    cluster.run_for(seconds(1));
    assert!(is_levelling(&cluster, slot));
}

#[test]
fn a_levelling_displaces_a_lost_seat_s_fill_only_once_and_not_for_long() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let slot = cluster.disk("d1").slots()[0];
    cluster.fills = false;
    cluster.wipe("n1");
    cluster.start("n1");
    cluster.run_for(seconds(1));
    assert!(is_levelling(&cluster, slot));
    cluster.run_for(seconds(15));

    let fill = cluster.state.move_in(slot).unwrap();
    cluster.run_for(seconds(600));
    assert_eq!((fill.incoming(), cluster.state.move_in(slot)), (Some(id("n1").drive(1)), Some(fill)));
}

#[test]
fn a_node_that_is_away_keeps_its_seats_from_a_newcomer_and_gets_them_back_whatever_the_limits() {
    let mut cluster = Cluster::new(3, 3).with_disks(64);
    let seats = cluster.state.slot_count(id("n1").drive(1));
    cluster.fills = false;
    cluster.join("n4", "z1");
    cluster.run_for(seconds(5));
    assert!(cluster.moves_opened() > 0);
    cluster.stop("n1");
    cluster.run_for(seconds(1));
    cluster.fills = true;
    cluster.run_for(seconds(60));
    assert_eq!(cluster.state.unheld_slots(id("n1").drive(1)).count(), seats as usize);

    cluster.command(Command::PauseRecovery(true)).unwrap();
    cluster.store("n1").utilization.capacity = 91;
    cluster.start("n1");
    // The newcomer has stood in, so there are two passes.
    for _ in 0..2 {
        cluster.order_all(cluster.move_reports());
    }
    assert_eq!(
        (cluster.state.unheld_slots(id("n1").drive(1)).count(), cluster.state.slot_count(id("n1").drive(1))),
        (0, seats)
    );
}

#[test]
fn a_seat_whose_home_drive_is_too_full_to_get_it_back_can_move_to_a_newcomer() {
    let (mut cluster, _) = levelling();
    cluster.order_all(cluster.move_reports());
    cluster.start("n1");
    cluster.join("n4", "z1");
    cluster.run_for(seconds(10));
    assert_eq!(cluster.moves_opened(), 0);

    cluster.store("n1").utilization.capacity = 99;
    cluster.run_for(seconds(10));
    assert!(cluster.state.moves().any(|(_, moving)| moving.incoming() == Some(id("n4").drive(1))));
}

#[test]
fn a_wave_of_thirty_among_six_hundred_takes_few_and_small_events_and_no_move() {
    let mut cluster = Cluster::new(600, 20);
    let create = |i| Event::command(Command::create_disk(&format!("d{i}"), 8192 * GIB), Position(600));
    cluster.order_all((0..800).map(create).collect());
    let (wave, epoch) = (Vec::from_iter((1..=30).map(|i| format!("n{i}"))), cluster.state.epoch());
    let unheld = |cluster: &Cluster| {
        wave.iter().map(|it| cluster.state.unheld_slots(id(it).drive(1)).count()).sum::<usize>()
    };
    cluster.log.clear();

    cluster.order_all(wave.iter().map(|name| cluster.departure(name)).collect());
    cluster.run_for(seconds(3));
    assert!(unheld(&cluster) > 35_000, "{}", unheld(&cluster));
    let arrivals = Vec::from_iter(wave.iter().map(|name| Event::Arrive(Box::new(cluster.arrival(name, "")))));
    cluster.order_all(arrivals);
    cluster.run_for(seconds(1));

    let proposals = cluster.log.iter().flat_map(|(entry, _)| &entry.proposals);
    let sizes = Vec::from_iter(proposals.map(paddock_types::encoding::size_of));
    let (bytes, largest) = (sizes.iter().sum::<usize>(), sizes.iter().max().unwrap());
    let epochs = cluster.state.epoch().0 - epoch.0;
    assert!(
        bytes < 300_000 && *largest < 8192 && epochs <= 16,
        "{bytes} bytes, {largest} at most, {epochs} epochs"
    );
    assert_eq!((unheld(&cluster), cluster.moves_opened()), (0, 0));
}

#[test]
fn after_a_large_cluster_s_cold_start_levellings_wait_until_most_have_caught_up_but_not_for_ever() {
    for (caught_up, wait) in [(70, 2), (0, 120)] {
        let mut cluster = Cluster::new(130, 10).with_disks(40);
        cluster.fills = false;
        cluster.stop("n130");
        for name in (1..130).map(|n| format!("n{n}")) {
            let arrival = cluster.arrival(&name, "");
            cluster.arrive(arrival).unwrap();
        }
        cluster.run_for(seconds(10));
        assert_eq!(cluster.state.moves().count(), 0);

        (1..=caught_up).for_each(|n| cluster.catch_up(&format!("n{n}")));
        cluster.run_for(seconds(wait));
        assert_eq!(cluster.state.moves().count(), cluster.state.host_slot_count(id("n130")) as usize);
    }
}

#[test]
fn many_departures_in_one_entry_call_off_the_same_levellings_as_one_by_one() {
    let [together, apart] = [100, 1].map(|per_entry| {
        let mut cluster = Cluster::new(100, 10).with_disks(1000);
        cluster.fills = false;
        cluster.stop("n100");
        cluster.run_for(seconds(1));
        let departures = Vec::from_iter((1..=60).map(|n| cluster.departure(&format!("n{n}"))));
        departures.chunks(per_entry).for_each(|events| _ = cluster.order_all(events.into()));
        Vec::from_iter(cluster.state.moves())
    });
    assert!(!apart.is_empty());
    assert_eq!(together, apart);
}
