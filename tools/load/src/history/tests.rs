//! Tests of the history checker: some histories by hand, and random ones against an exhaustive search.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

const BLOCK: u32 = 4096;
const BLANK: [u8; 4096] = [0; 4096];

fn blank() -> History {
    History::new(7, 0, Value::Blank)
}

impl History {
    fn start(&mut self) -> (Operation, Vec<u8>) {
        let write = self.begin_write(0, BLOCK, false);
        let mut data = BLANK.to_vec();
        self.encode(&write, &mut data);
        (write, data)
    }

    fn write(&mut self) -> Vec<u8> {
        let (write, data) = self.start();
        self.end_write(&write, true);
        data
    }

    fn read(&mut self, data: &[u8]) -> Result<(), Anomaly> {
        let read = self.begin_read(0, BLOCK);
        self.end_read(&read, data).map_err(|finding| finding.anomaly)
    }
}

#[test]
fn a_read_never_returns_what_an_acknowledged_write_replaced() {
    let mut history = blank();
    let monday = history.write();
    let slow_read = history.begin_read(0, BLOCK);
    let tuesday = history.write();
    assert_eq!(history.read(&monday), Err(Anomaly::Stale));
    assert_eq!(history.read(&BLANK), Err(Anomaly::Stale));
    assert_eq!(history.read(&[&tuesday[..512], &monday[512..]].concat()), Err(Anomaly::Torn));
    assert_eq!(history.read(&[0xee; 4096]), Err(Anomaly::Corrupt));
    assert!(history.end_read(&slow_read, &monday).is_ok());
}

#[test]
fn a_write_in_progress_may_be_seen_but_never_unseen() {
    let mut history = blank();
    let old = history.write();
    let (_write, new) = history.start();
    assert_eq!(history.read(&old), Ok(()));
    assert_eq!(history.read(&new), Ok(()));
    assert_eq!(history.read(&old), Err(Anomaly::Unstable));
}

#[test]
fn the_first_read_decides_the_fate_of_a_write_that_got_no_answer() {
    for survives in [true, false] {
        let mut history = blank();
        let old = history.write();
        let (write, new) = history.start();
        history.end_write(&write, false);
        let (first, second) = if survives { (new, old) } else { (old, new) };
        assert_eq!(history.read(&first), Ok(()));
        assert_eq!(history.read(&second), Err(Anomaly::Unstable));
    }
}

#[test]
fn read_back_covers_what_was_written_or_zeroed_and_nothing_else() {
    let mut history = blank();
    for (offset, zeroes) in [(4096, false), (8192, true), (1 << 40, false)] {
        let write = history.begin_write(offset, BLOCK, zeroes);
        history.end_write(&write, true);
    }
    assert_eq!(history.next_written(0, 1 << 20), Some(4096..12288));
    assert_eq!(history.next_written(4608, 512), Some(4608..5120));
    assert_eq!(history.next_written(12288, 1 << 20), Some(1 << 40..(1 << 40) + 4096));
    assert_eq!(history.next_written((1 << 40) + 4096, 1 << 20), None);
}

/// An operation on one sector: when it began and ended, and the write that it is or returned.
#[derive(Clone, Copy)]
struct Span {
    begun: u64,
    ended: u64,
    is_write: bool,
    value: u64,
}

/// The definition, by brute force: some order of the operations respects time and explains every read.
fn is_linearizable(spans: &[Span], value: u64) -> bool {
    spans.is_empty()
        || spans.iter().enumerate().any(|(index, next)| {
            let may_go_first = spans.iter().all(|other| other.ended > next.begun);
            may_go_first
                && (next.is_write || next.value == value)
                && is_linearizable(&[&spans[..index], &spans[index + 1..]].concat(), next.value)
        })
}

/// Plays eight overlapping operations whose reads return recent writes at random.
fn play(rng: &mut SmallRng) -> (Vec<Span>, bool) {
    let mut history = blank();
    let (mut spans, mut in_flight, mut values, mut accepted) = (Vec::new(), Vec::new(), vec![0], true);
    while spans.len() < 8 {
        if in_flight.is_empty() || (spans.len() + in_flight.len() < 8 && rng.random()) {
            let is_write = rng.random();
            let operation =
                if is_write { history.begin_write(0, 512, false) } else { history.begin_read(0, 512) };
            if is_write {
                values.push(operation.begun.0);
            }
            in_flight.push((operation, is_write));
            continue;
        }
        let (operation, is_write) = in_flight.swap_remove(rng.random_range(0..in_flight.len()));
        let begun = operation.begun.0;
        let recent = values[rng.random_range(values.len().saturating_sub(3)..values.len())];
        if is_write {
            history.end_write(&operation, true);
        } else {
            let mut data = [0; 512];
            if recent != 0 {
                SectorTag { run: 7, disk: 0, sector: 0, write: recent }.encode(&mut data);
            }
            accepted &= history.end_read(&operation, &data).is_ok();
        }
        spans.push(Span {
            begun,
            ended: history.clock.0,
            is_write,
            value: if is_write { begun } else { recent },
        });
    }
    (spans, accepted)
}

#[test]
fn the_checker_agrees_with_an_exhaustive_search() {
    let mut legal = 0;
    for seed in 0..100_000 {
        let (spans, accepted) = play(&mut SmallRng::seed_from_u64(seed));
        assert_eq!(accepted, is_linearizable(&spans, 0), "seed {seed}");
        legal += u32::from(accepted);
    }
    assert!((20_000..80_000).contains(&legal), "{legal} legal histories: one verdict is hardly tested");
}
