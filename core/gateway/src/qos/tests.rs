//! Tests the scheduler in front of one server that works in order of arrival, as connections and nodes do.

use super::*;

/// What one unit of work takes the server, and what every request spends on its way besides.
const SERVICE_MICROS: u64 = 10;
const TRAVEL_MICROS: u64 = 200;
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
    (0..guests.len() as u64)
        .for_each(|it| scheduler.join(Time::ZERO, ClientId(it), &it.to_string(), Limits::default()));
    let (mut seen, mut answers, mut free_at) = (vec![Seen::default(); guests.len()], VecDeque::new(), 0);
    for micros in (0..seconds * SECOND).step_by(10) {
        let (now, counts) = (Time::from_micros(micros), micros >= (seconds - 1) * SECOND);
        while let Some((_, guest, asked)) =
            answers.pop_front_if(|&mut (at, ..): &mut (_, usize, _)| at <= micros)
        {
            scheduler.end(now, FlowId(guest), guests[guest].1);
            let seen = &mut seen[guest];
            seen.outstanding -= 1;
            seen.work += if counts { guests[guest].1 } else { 0 };
            seen.longest_wait_micros = seen.longest_wait_micros.max(if counts { micros - asked } else { 0 });
        }
        for (guest, &(depth, weight)) in guests.iter().enumerate() {
            while seen[guest].outstanding < depth(micros) {
                seen[guest].outstanding += 1;
                scheduler.expect(now, FlowId(guest), weight);
                scheduler.push(now, FlowId(guest), Job { weight, charged_bytes: Some(0), piece: micros });
            }
            while let Some(asked) = scheduler.pop(now, FlowId(guest)) {
                free_at = micros.max(free_at) + weight * SERVICE_MICROS;
                answers.push_back((free_at + travel_micros, guest, asked));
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
fn a_popular_disk_works_off_a_long_hiccup_at_full_depth() {
    let behind = |micros| if (SECOND..SECOND * 3 / 2).contains(&micros) { 200 } else { 24 };
    assert!(!run(&[QUIET, (&behind, 1)])[1].held_back);
}

#[test]
fn a_request_larger_than_the_shared_window_is_throttled_at_once_but_not_for_its_own_disk() {
    let (mut scheduler, now) = (Scheduler::new(Fairness::default()), Time::ZERO);
    let [first, second] = [0, 1].map(|it| {
        scheduler.join(now, ClientId(it), &it.to_string(), Limits::default());
        scheduler.flow_of(ClientId(it)).unwrap()
    });
    scheduler.push(now, first, Job { weight: 1, charged_bytes: None, piece: () });
    scheduler.pop(now, first);
    scheduler.end(now, first, 1);
    assert_eq!(scheduler.expect(now, second, 1000), None);
    assert_eq!(scheduler.expect(now, second, 2000), Some(8));
    assert_eq!(scheduler.expect(now, first, 2000), None);
}

#[test]
fn a_quiet_disk_whose_requests_pile_up_behind_its_neighbours_still_has_them_throttled() {
    let piles_up = |micros| if micros < SECOND * 9 / 10 { 1 } else { 40 };
    let mut guests: Vec<Guest> = vec![(&|_| 200, 8); 50];
    guests.push((&piles_up, 1));
    // The shared window would come on top of the neighbours' windows.
    let Fairness { window, shared_window, .. } = Fairness::default();
    assert!(run(&guests)[50].work > 30 * SECOND / SERVICE_MICROS / (50 * window + shared_window / 2));
}

#[test]
fn a_disk_whose_writes_are_slow_to_arrive_does_not_pass_for_one_that_keeps_up() {
    let mut scheduler = Scheduler::new(Fairness::default());
    scheduler.join(Time::ZERO, ClientId(0), "vm", Limits::default());
    scheduler.hear_of_quiet(Time::NEVER);
    let mut write = |number: u64| {
        let [begins, arrives, ends] = [0, 2000, 4000].map(|it| Time::from_micros(number * 4000 + it));
        scheduler.begin_receiving(begins, FlowId(0));
        let is_throttled = scheduler.expect(arrives, FlowId(0), 172).is_some();
        scheduler.push(arrives, FlowId(0), Job { weight: 172, charged_bytes: None, piece: () });
        scheduler.pop(arrives, FlowId(0));
        scheduler.end(ends, FlowId(0), 172);
        is_throttled
    };
    assert!((0..250).any(&mut write));
}
