//! Tests the scheduler in front of one server that works in order of arrival, as connections and nodes do.

use super::*;

/// What one unit of work takes the server, and what every request spends on its way besides.
const SERVICE_MICROS: u64 = 10;
const TRAVEL_MICROS: u64 = 200;
const SERVER: DriveId = paddock_types::NodeId(1).drive(1);
const SECOND: u64 = 1_000_000;

/// How many pieces a guest wants to have outstanding at some microsecond, and what each weighs.
type Guest<'a> = (&'a dyn Fn(u64) -> usize, u64);

#[derive(Clone, Debug, Default)]
struct Seen {
    outstanding: usize,
    work: u64,
    longest_wait_micros: u64,
    held_back: bool,
}

/// Runs for two seconds, and reports on the second.
fn run(guests: &[Guest]) -> Vec<Seen> {
    run_at(TRAVEL_MICROS, 2, guests)
}

fn run_at(travel_micros: u64, seconds: u64, guests: &[Guest]) -> Vec<Seen> {
    let mut scheduler = Scheduler::new(Fairness::default());
    (0..guests.len() as u64).for_each(|it| scheduler.join(Time::ZERO, ClientId(it), &it.to_string(), None));
    let (mut seen, mut answers, mut free_at) = (vec![Seen::default(); guests.len()], VecDeque::new(), 0);
    for micros in (0..seconds * SECOND).step_by(10) {
        let (now, counts) = (Time::from_micros(micros), micros >= (seconds - 1) * SECOND);
        while let Some((_, guest, asked, sent)) =
            answers.pop_front_if(|&mut (at, ..): &mut (_, usize, _, (Class, Time))| at <= micros)
        {
            let work = guests[guest].1;
            scheduler.observe_link(now, SERVER, (work, now - sent.1));
            match sent {
                (Class::Quiet, _) => scheduler.throttle(now),
                (Class::Bulk, at) => scheduler.observe(now, Sample { kind: SERVER, work, took: now - at }),
                _ => {}
            }
            scheduler.end(now, FlowId(guest), work);
            let seen = &mut seen[guest];
            seen.outstanding -= 1;
            seen.work += if counts { guests[guest].1 } else { 0 };
            seen.longest_wait_micros = seen.longest_wait_micros.max(if counts { micros - asked } else { 0 });
        }
        for (guest, &(depth, weight)) in guests.iter().enumerate() {
            while seen[guest].outstanding < depth(micros) {
                seen[guest].outstanding += 1;
                let class = scheduler.classify(now, FlowId(guest), weight);
                scheduler.push(FlowId(guest), Job { weight, charged_bytes: Some(0), piece: (micros, class) });
            }
            while let Some((asked, class)) = scheduler.pop(now, FlowId(guest)) {
                free_at = micros.max(free_at) + weight * SERVICE_MICROS;
                answers.push_back((free_at + travel_micros, guest, asked, (class, now)));
            }
            seen[guest].held_back |= counts && scheduler.is_backed_up(ClientId(guest as u64));
        }
    }
    seen
}

const QUIET: Guest = (&|_| 1, 1);

#[test]
fn a_quiet_disk_waits_no_more_than_three_times_as_long_beside_any_busy_one() {
    let alone = run(&[QUIET])[0].longest_wait_micros;
    for weight in [1, 2, 6, 12] {
        let beside = run(&[QUIET, (&|_| 500, weight)])[0].longest_wait_micros;
        assert!(beside <= 3 * alone, "{beside} µs against {alone}, beside pieces of {weight}");
    }
}

#[test]
fn where_the_way_is_long_busy_disks_fill_it_and_a_quiet_one_hardly_notices_however_long_they_go_on() {
    let busy: Guest = (&|_| 500, 1);
    for count in [1, 8] {
        let seen = run_at(2000, 20, &[vec![QUIET], vec![busy; count]].concat());
        let work: u64 = seen.iter().map(|it| it.work).sum();
        assert!(work > SECOND / SERVICE_MICROS * 9 / 10 && seen[0].longest_wait_micros < 3500, "{seen:?}");
    }
}

#[test]
fn busy_disks_among_themselves_keep_the_server_busy_and_share_it_evenly() {
    let seen = run(&[(&|_| 5000, 1), (&|_| 600, 2), (&|_| 100, 12)]);
    let third = SECOND / SERVICE_MICROS / 3;
    assert!(seen.iter().all(|it| it.work.abs_diff(third) < third / 20), "{seen:?}");
}

#[test]
fn a_disk_that_is_deep_only_in_bursts_is_never_held_back() {
    let bursts = |micros| if micros % 50_000 < 2000 { 200 } else { 4 };
    assert!(!run(&[QUIET, (&bursts, 1)])[1].held_back);
}

#[test]
fn idle_disks_hold_no_busy_one_back_although_they_all_read_at_once() {
    let (idle, busy): (Guest, Guest) = ((&|micros| usize::from(micros % SECOND == 0), 1), (&|_| 500, 1));
    assert!(!run_at(TRAVEL_MICROS, 30, &[vec![busy], vec![idle; 20]].concat())[0].held_back);
}

#[test]
fn a_huge_request_makes_a_quiet_disk_busy_at_once_and_light_use_makes_it_quiet_again() {
    let mut scheduler = Scheduler::<()>::new(Fairness::default());
    scheduler.join(Time::ZERO, ClientId(0), "vm", None);
    let class_after = |(count, weight)| {
        Vec::from_iter((0..count).map(|_| scheduler.classify(Time::ZERO, FlowId(0), weight))).pop().unwrap()
    };
    assert_eq!(
        [(1, 1), (20, 1), (1, 86), (1, 2000), (10_000, 1)].map(class_after),
        [Class::Ordinary, Class::Quiet, Class::Quiet, Class::Bulk, Class::Quiet]
    );
}

#[test]
fn a_stream_is_busy_after_thirty_large_writes_although_they_come_one_at_a_time() {
    let (mut usage, fairness) = (Usage::default(), Fairness::default());
    for nth in 1..=30 {
        usage.note(Time::from_micros(2000 * nth), 172, 172, &fairness);
    }
    assert!(usage.is_busy(&fairness));
}

#[test]
fn a_popular_disk_with_a_few_large_requests_is_not_bulk_even_in_a_hiccup() {
    let (mut usage, fairness) = (Usage::default(), Fairness::default());
    let weight = |nth: u64| {
        [(200, 172), (67, 44), (13, 12), (1, 2)].iter().find(|it| nth.is_multiple_of(it.0)).unwrap().1
    };
    for nth in 16..50_000 {
        let depth = if nth % 10_000 < 600 { 16 } else { 4 };
        usage.note(Time::ZERO, weight(nth), (nth + 1 - depth..=nth).map(weight).sum(), &fairness);
        assert_ne!(usage.class(Time::ZERO, &fairness), Class::Bulk, "at request {nth}");
    }
}

#[test]
fn a_disk_gives_way_neither_while_it_works_off_a_stall_nor_below_its_usual_rate() {
    let (mut usage, fairness, mut now) = (Usage::default(), Fairness::default(), Time::ZERO);
    let mut is_busy_after = |requests, gap_micros, load| {
        for _ in 0..requests {
            now += Duration::from_micros(gap_micros);
            usage.note(now, 2, load, &fairness);
        }
        usage.is_busy(&fairness)
    };
    assert!(!is_busy_after(10_000, 1000, 8));
    // Nothing ends for three seconds, and the backlog then takes one more at the disk's peak.
    assert!(!is_busy_after(1, 3 * SECOND, 8));
    assert!(!is_busy_after(4000, 250, 500), "it is throttled before it has caught up");
    assert!(is_busy_after(8000, 250, 500), "it wants more than the stall explains");
    assert!(!is_busy_after(10, 1000, 500), "it is throttled so far that a backlog never shrinks");
    assert!(!is_busy_after(360_000, 10_000, 500));
    assert!(is_busy_after(10_000, 250, 500), "its neighbours go unprotected for as long as it was slow");
}

#[test]
fn a_disk_with_large_requests_gives_way_except_while_it_works_off_a_stall() {
    const WEIGHT: u64 = 172;
    let (mut usage, fairness, mut now) = (Usage::default(), Fairness::default(), Time::ZERO);
    let mut is_busy_after = |requests, working_micros, resting_micros| {
        for _ in 0..requests {
            now += Duration::from_micros(working_micros);
            if resting_micros > 0 {
                usage.note_last_answer(now);
                now += Duration::from_micros(resting_micros);
            }
            usage.note(now, WEIGHT, WEIGHT * if resting_micros > 0 { 1 } else { 6 }, &fairness);
        }
        usage.is_busy(&fairness)
    };
    assert!(is_busy_after(10_000, 2000, 400), "it never rests for long, so it has no usual rate");
    assert!(is_busy_after(2500, 2000, 2000), "it keeps up, and has nothing to make up for");
    assert!(!is_busy_after(1, 3 * SECOND, 0));
    assert!(!is_busy_after(1200, 1500, 0), "it is throttled before it has caught up");
    assert!(is_busy_after(4000, 1500, 0), "it wants more than the stall explains");
    assert!(!is_busy_after(10, 4000, 0), "it is throttled so far that a backlog never shrinks");
}

#[test]
fn a_steady_stream_that_seldom_rests_is_not_slowed_below_its_usual_rate() {
    const WEIGHT: u64 = 172;
    let (mut usage, fairness, mut now) = (Usage::default(), Fairness::default(), Time::ZERO);
    for _ in 0..2000 {
        usage.note(now, WEIGHT, WEIGHT, &fairness);
        usage.note_last_answer(now + Duration::from_millis(4));
        now += Duration::from_millis(5);
    }
    for _ in 0..100 {
        now += Duration::from_millis(20);
        usage.note(now, WEIGHT, 6 * WEIGHT, &fairness);
    }
    let is_busy = usage.is_busy(&fairness);
    paddock_known_issue::expect_failure("it is throttled", || assert!(!is_busy, "it is throttled"));
}

#[test]
fn a_disk_whose_answers_are_slow_is_not_taken_for_idle() {
    for (wait_micros, expected) in [(1000, Class::Ordinary), (SECOND - 1000, Class::Quiet)] {
        let mut scheduler = Scheduler::new(Fairness::default());
        scheduler.join(Time::ZERO, ClientId(0), "vm", Default::default());
        let read = |second: u64| {
            let [asked, answered] = [0, wait_micros].map(|it| Time::from_micros(second * SECOND + it));
            let class = scheduler.classify(asked, FlowId(0), 1);
            scheduler.push(FlowId(0), Job { weight: 1, charged_bytes: None, piece: () });
            scheduler.pop(asked, FlowId(0));
            scheduler.end(answered, FlowId(0), 1);
            class
        };
        assert_eq!(Vec::from_iter((0..20).map(read)).pop(), Some(expected));
    }
}
