//! What a rejoin, a report and an operator's override do to seats.

mod cluster;

use Standing::{Lost, Unverified, Vacant, Verified};
use cluster::*;
use paddock_health::{Code, Level};
use paddock_membership::*;
use paddock_types::*;

/// Three nodes that have served, and the sixteen slots of d1.
fn served() -> Cluster {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    cluster.store("n1").watermark.commits = 100;
    cluster.run_for(seconds(6));
    cluster
}

/// The standings of the seats of n1, n2 and n3, which must be the same in every slot.
#[track_caller]
fn standings(cluster: &Cluster) -> [Standing; 3] {
    let of = |slot| {
        ["n1", "n2", "n3"]
            .map(|name| cluster.state.slot(slot).unwrap().standing_of(id(name).drive(1)).unwrap())
    };
    let mut all = Vec::from_iter(cluster.disk("d1").slots().into_iter().map(of));
    all.dedup();
    assert_eq!(all.len(), 1, "{all:?}");
    cluster.state.check_invariants();
    all[0]
}

fn lose_power(cluster: &mut Cluster, name: &str) {
    let mut arrival = cluster.arrival(name, "");
    arrival.drives[0].proof.last = None;
    cluster.arrive(arrival).unwrap();
}

/// Gives the node a blank drive, and returns the watermark of the one that it had.
fn replace_drive(cluster: &mut Cluster, name: &str) -> Watermark {
    let former = cluster.store(name).watermark;
    cluster.wipe(name);
    cluster.start(name);
    former
}

fn force_quorum(cluster: &mut Cluster) {
    let (position, term) = (cluster.state.position().next(), cluster.state.era().next_term());
    cluster.state.apply(&Entry { position, term, proposals: Vec::new() });
}

fn accept_loss(cluster: &mut Cluster) -> LossPlan {
    let plan = cluster.state.plan_loss(&[]).unwrap();
    cluster.command(plan.command()).unwrap();
    plan
}

#[test]
fn a_rejoin_has_three_outcomes() {
    type Change = fn(&mut Arrival);
    let table: [(&str, Change, Standing); 9] = [
        ("as it was left", |_| {}, Verified),
        ("no proof", |it| it.drives[0].proof.last = None, Unverified),
        (
            "a note of an earlier rejoin",
            |it| it.drives[0].proof.last = Some(Watermark::default()),
            Unverified,
        ),
        ("behind the log", |it| (it.drives[0].watermark.commits, it.drives[0].proof.last) = (99, None), Lost),
        (
            "behind its note",
            |it| it.drives[0].proof.last = Some(Watermark { commits: 101, ..it.drives[0].watermark }),
            Lost,
        ),
        (
            "behind what was heard",
            |it| it.drives[0].heard_watermark = Some(Watermark { commits: 101, ..it.drives[0].watermark }),
            Lost,
        ),
        ("another store", |it| it.drives[0].watermark.store = StoreId(9), Lost),
        ("ahead of the log", |it| it.drives[0].watermark.boot = Epoch(99), Lost),
        ("has lost everything", |it| it.drives[0].losses = Losses::All, Lost),
    ];
    for (name, change, expected) in table {
        let mut cluster = served();
        let mut arrival = cluster.arrival("n1", "");
        change(&mut arrival);
        cluster.arrive(arrival).unwrap();
        assert_eq!(standings(&cluster), [expected, Verified, Verified], "{name}");
        assert_eq!(cluster.state.has_lost_data_on(id("n1").drive(1)), expected == Lost, "{name}");
    }
}

#[test]
fn a_store_that_has_lost_stamps_loses_only_their_seats() {
    let mut cluster = served();
    let slot = cluster.disk("d1").slots()[0];
    let arrival = cluster.arrival_with("n1", |it| it.losses = Losses::Slots(vec![slot, SlotId(1 << 30)]));
    cluster.arrive(arrival).unwrap();
    assert!(cluster.state.unheld_slots(id("n1").drive(1)).eq([slot]));
}

#[test]
fn a_copy_from_before_a_report_or_a_catch_up_loses_its_seats() {
    for reports in [|it: &mut Cluster| it.catch_up("n1"), |it: &mut Cluster| it.verify("n1").unwrap()] {
        let mut cluster = served();
        let copy = cluster.store("n1").watermark;
        lose_power(&mut cluster, "n1");
        reports(&mut cluster);

        // Everything stops before the balancer has logged a watermark, so no voter remembers one.
        cluster.store("n1").watermark = copy;
        lose_power(&mut cluster, "n1");
        assert_eq!(standings(&cluster)[0], Lost);
    }
}

#[test]
fn a_drive_that_has_not_served_since_its_rejoin_needs_no_proof() {
    let mut cluster = served();
    let found = cluster.store("n1").watermark;
    cluster.start("n1");
    cluster.store("n1").watermark = found;
    lose_power(&mut cluster, "n1");
    assert_eq!(standings(&cluster), [Verified; 3]);
}

#[test]
fn a_lost_seat_outlasts_restarts_and_returns_only_by_a_fill_of_the_latest_rejoin() {
    let mut cluster = served();
    replace_drive(&mut cluster, "n1");
    let late = cluster.move_reports();
    cluster.start("n1");
    cluster.catch_up("n1");
    assert_eq!(cluster.order_all(late).epoch, None);
    assert_eq!((standings(&cluster)[0], cluster.codes()), (Lost, vec![Code::Rebuilding]));

    cluster.order_all(cluster.move_reports());
    assert_eq!((standings(&cluster), cluster.health().level), ([Verified; 3], Level::Ok));
}

#[test]
fn a_report_verifies_all_but_the_slots_that_it_lists_and_no_seat_that_was_marked_later() {
    let mut cluster = served();
    lose_power(&mut cluster, "n1");
    let (slots, marked_at) = (cluster.disk("d1").slots(), cluster.state.epoch());
    let report = |cluster: &mut Cluster, as_of, except: &[SlotId]| {
        let Event::Verified { drive: node, rejoin_epoch, watermark, .. } = cluster.verification("n1") else {
            unreachable!()
        };
        let event = Event::Verified { drive: node, rejoin_epoch, as_of, except: except.into(), watermark };
        let is_spent = cluster.state.is_spent(&event);
        assert_eq!(cluster.order(event).is_err(), is_spent);
        cluster.state.check_invariants();
        Vec::from_iter(cluster.state.unverified_slots(node))
    };
    assert_eq!(report(&mut cluster, Epoch(marked_at.0 - 1), &[]), slots);
    assert_eq!(report(&mut cluster, marked_at, &slots[..2]), slots[..2]);
    assert_eq!(report(&mut cluster, marked_at, &slots[1..]), slots[1..2], "a late report takes nothing back");

    replace_drive(&mut cluster, "n2");
    assert_eq!(accept_loss(&mut cluster).unverified_slots, slots[1..2]);
    assert_eq!(report(&mut cluster, marked_at, &[]), slots[1..2]);
    cluster.verify("n1").unwrap();
    assert_eq!(cluster.state.doubted_at(id("n1").drive(1)), None);
}

#[test]
fn a_report_from_before_a_forced_quorum_verifies_nothing() {
    let mut cluster = served();
    let Event::Verified { drive: node, rejoin_epoch, watermark, .. } = cluster.verification("n1") else {
        unreachable!()
    };
    force_quorum(&mut cluster);
    let given_up =
        Event::Verified { drive: node, rejoin_epoch, as_of: Epoch(99), except: Vec::new(), watermark };
    assert_eq!(cluster.order(given_up), Err(Refusal::Stale));
    cluster.start("n1");
    assert_eq!(standings(&cluster), [Unverified; 3]);
}

#[test]
fn a_store_that_is_put_back_regains_the_seats_that_are_still_lost() {
    // What is known of the store when it returns, and what its seats then count for.
    for (commits, is_closed, expected) in [(100, true, Verified), (100, false, Unverified), (99, true, Lost)]
    {
        let mut cluster = served();
        let former = replace_drive(&mut cluster, "n1");
        replace_drive(&mut cluster, "n2");
        // A second blank drive does not make the cluster forget the first.
        replace_drive(&mut cluster, "n1");

        let mut arrival = cluster.arrival("n1", "");
        (arrival.drives[0].watermark, arrival.drives[0].proof.is_closed) =
            (Watermark { commits, ..former }, is_closed);
        cluster.arrive(arrival).unwrap();
        assert_eq!(standings(&cluster), [expected, Lost, Verified]);
        assert_eq!(cluster.state.lost_slots().is_empty(), expected == Verified);
    }
}

#[test]
fn a_store_that_is_put_back_regains_no_seat_that_the_others_have_done_without() {
    for (is_filled, expected) in [(false, Vacant), (true, Lost)] {
        let mut cluster = served();
        let former = replace_drive(&mut cluster, "n1");
        if !is_filled {
            cluster.order(Event::OpenLevellings { except: Vec::new(), crowded: Vec::new() }).unwrap();
        }
        cluster.order_all(cluster.move_reports());

        cluster.store("n1").watermark = former;
        cluster.start("n1");
        assert_eq!(standings(&cluster)[0], expected);
        assert!(cluster.state.has_lost_data_on(id("n1").drive(1)));
    }
}

#[test]
fn a_seat_with_an_unreadable_page_is_levelled_away_only_beside_two_sound_ones() {
    type Trouble = fn(&mut Cluster);
    let troubles: [(Trouble, bool); 3] =
        [(|_| {}, true), (|it| it.stop("n2"), false), (|it| lose_power(it, "n2"), false)];
    for (trouble, expected) in troubles {
        let mut cluster = served();
        trouble(&mut cluster);
        let (rejoin_epoch, slots) = (cluster.member("n1").rejoin_epoch, cluster.disk("d1").slots());
        let outcome = cluster.order(Event::Unreadable { drive: id("n1").drive(1), rejoin_epoch, slots });
        assert_eq!((outcome.is_ok(), standings(&cluster)[0]), (expected, Verified));
    }
}

#[test]
fn a_slot_waits_for_the_operator_exactly_when_no_two_seats_can_vouch_for_it() {
    // What happens to n1, n2 and n3; what the seats count for after an acceptance, and whether that cuts clients off.
    let table = [
        ("wiped, -, -", None),
        ("levelled, wiped, -", None),
        ("levelled, power, power", None),
        ("away, power, power", None),
        ("wiped, power, -", Some(([Vacant, Unverified, Unverified], false))),
        ("wiped, -, power", Some(([Vacant, Unverified, Unverified], false))),
        ("out, power, -", Some(([Vacant, Unverified, Unverified], false))),
        ("wiped, wiped, -", Some(([Unverified; 3], true))),
        ("out, wiped, -", Some(([Vacant, Unverified, Unverified], true))),
        ("levelled, wiped, power", Some(([Unverified; 3], true))),
        ("levelled, wiped, wiped", Some(([Unverified; 3], true))),
    ];
    for (faults, expected) in table {
        let mut cluster = served();
        for (name, fault) in ["n1", "n2", "n3"].into_iter().zip(faults.split(", ")) {
            match fault {
                "-" => {}
                "wiped" => _ = replace_drive(&mut cluster, name),
                "power" => lose_power(&mut cluster, name),
                _ => cluster.stop(name),
            }
            match fault {
                "levelled" => cluster.run_for(seconds(10)),
                "out" => {
                    cluster.command(Command::SetIntent { node: id(name), intent: Intent::Remove }).unwrap()
                }
                _ => {}
            }
        }
        let outcome = (!cluster.state.lost_slots().is_empty()).then(|| {
            let cuts_off = !accept_loss(&mut cluster).disks.is_empty();
            (standings(&cluster), cuts_off)
        });
        assert_eq!((outcome, cluster.state.lost_slots()), (expected, Vec::new()), "{faults}");
    }
}

#[test]
fn an_acceptance_cuts_clients_off_until_the_slot_has_been_verified_since_an_override() {
    let lose_two_drives = |cluster: &mut Cluster| {
        _ = ["n2", "n3"].map(|name| replace_drive(cluster, name));
        accept_loss(cluster);
    };
    let overrides = [force_quorum, lose_two_drives];
    for (apply, is_verified) in overrides.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut cluster = served();
        apply(&mut cluster);
        for name in ["n1", "n2", "n3"] {
            cluster.start(name);
            if is_verified {
                cluster.verify(name).unwrap();
            }
        }
        lose_power(&mut cluster, "n2");
        replace_drive(&mut cluster, "n1");
        assert_eq!(accept_loss(&mut cluster).disks.is_empty(), is_verified);
    }
}
