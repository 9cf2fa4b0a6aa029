//! Seeded streams, valid and mangled. However a stream is cut up, it must mean the same.

use paddock_nbd::*;
use rand::prelude::*;

use crate::client::*;

const SEEDS: u64 = 20_000;

#[test]
fn no_handshake_panics_or_opens_a_disk_without_the_tls_it_requires() {
    let mut opened = 0;
    for seed in 0..SEEDS {
        let rng = &mut StdRng::seed_from_u64(seed);
        let security = if rng.random() { Security::Plain } else { Security::TlsRequired };
        let mut secure = security == Security::Plain;
        let mut handshake = greeted(security, 3);
        let stream = stream_of(rng, any_option);
        'stream: for piece in stream.chunks(rng.random_range(1..40)) {
            handshake.receive(piece);
            loop {
                let Ok(query) = handshake.poll() else { break 'stream };
                handshake.check_invariants();
                match query {
                    None => break,
                    Some(Query::Abort) => break 'stream,
                    Some(Query::StartTls) => secure = true,
                    Some(query) => {
                        assert!(secure, "seed {seed}: {query:?} before TLS");
                        opened += u32::from(matches!(query, Query::Open(_)));
                        if handshake.refuse(Refusal::NotFound("é".repeat(3000))).is_err() {
                            break 'stream;
                        }
                    }
                }
            }
        }
        option_replies(&mut handshake);
    }
    assert!(opened > 1000, "only {opened} streams got as far as opening");
}

#[test]
fn a_stream_of_requests_means_the_same_however_it_is_cut_or_held_up() {
    let mut served = 0;
    for seed in 0..SEEDS {
        let rng = &mut StdRng::seed_from_u64(seed);
        let terms = if rng.random() { SIMPLE } else { STRUCTURED };
        let stream = stream_of(rng, any_request);
        let whole = serve(terms, &stream, usize::MAX, rng);
        assert_eq!(whole, serve(terms, &stream, 40, rng), "seed {seed}");
        served += whole.0.len();
    }
    assert!(served > 20_000, "only {served} commands got through");
}

/// Returns the commands and the bytes sent, having checked that all admitted memory came back.
fn serve(terms: Terms, mut stream: &[u8], longest_piece: usize, rng: &mut StdRng) -> (Vec<Command>, Vec<u8>) {
    let mut transmission = Transmission::new(terms);
    let (mut commands, mut sent, mut held, mut last_cost) = (Vec::new(), Vec::new(), 0, 0);
    loop {
        let missing = transmission.payload().map_or(0, |payload| payload.buffer().len());
        let in_place = missing.min(stream.len()).min(rng.random_range(0..8));
        if let Some(payload) = transmission.payload() {
            payload.buffer()[..in_place].copy_from_slice(stream.split_off(..in_place).unwrap());
            payload.received(in_place);
        }
        let mut piece = &stream[..stream.len().min(rng.random_range(1..=longest_piece))];
        let offered = piece.len();
        let step = transmission.decode(&mut piece, |cost| {
            let admitted = rng.random();
            if admitted {
                (held, last_cost) = (held + cost.memory_bytes, cost.memory_bytes);
            }
            admitted
        });
        transmission.check_invariants();
        stream = &stream[offered - piece.len()..];
        match step {
            Ok(Step::Command(tag, command)) => {
                assert_eq!(transmission.complete(tag, Err(Failure::NoSpace)), None);
                commands.push(inside_the_disk(command));
            }
            Ok(Step::NeedsInput) if stream.is_empty() => break,
            Ok(Step::NeedsInput | Step::Deferred) => {}
            Ok(Step::Disconnect) | Err(_) => break,
        }
    }
    while !transmission.is_idle() {
        let piece = transmission.unsent().next().unwrap();
        let length = rng.random_range(1..=piece.len());
        sent.extend_from_slice(&piece[..length]);
        held -= transmission.sent(length);
        transmission.check_invariants();
    }
    assert!(held == 0 || held == last_cost, "only a write that was cut short may still hold memory");
    (commands, sent)
}

fn inside_the_disk(command: Command) -> Command {
    let (offset, length) = match command {
        Command::Write { offset, ref data } => (offset, data.len() as u64),
        Command::Read { offset, length }
        | Command::Zero { offset, length }
        | Command::Status { offset, length, .. } => (offset, length.into()),
    };
    assert!(length > 0 && offset + length <= DISK.size, "{offset}+{length} is not part of the disk");
    match command {
        // Comparing megabytes of zeroes would take most of the test's time.
        Command::Write { offset, data } if data.len() > 4096 => {
            Command::Write { offset, data: data.slice(..1) }
        }
        other => other,
    }
}

fn stream_of(rng: &mut StdRng, message: fn(&mut StdRng) -> Vec<u8>) -> Vec<u8> {
    let mut stream: Vec<u8> = (0..rng.random_range(1..12)).flat_map(|_| message(rng)).collect();
    for _ in 0..rng.random_range(0..3) {
        let at = rng.random_range(0..stream.len());
        stream[at] = rng.random();
    }
    stream
}

fn any_option(rng: &mut StdRng) -> Vec<u8> {
    let bodies = [vec![], vec![], named("web-1"), named(""), context_query("web-1", "base:allocation")];
    option(rng.random_range(0..13), bodies.choose(rng).unwrap())
}

fn any_request(rng: &mut StdRng) -> Vec<u8> {
    let kind =
        *[READ, READ, WRITE, WRITE, WRITE, FLUSH, TRIM, WRITE_ZEROES, BLOCK_STATUS, 5].choose(rng).unwrap();
    let flags = if rng.random() { 0 } else { 1 << rng.random_range(0..6) };
    let offsets = [
        0,
        rng.random_range(0..DISK.size),
        DISK.size - rng.random_range(0..100),
        u64::MAX - rng.random_range(0..100),
    ];
    let length = if kind == WRITE || rng.random() { rng.random_range(0..100) } else { rng.random() };
    let mut bytes = request(kind, flags, rng.random(), *offsets.choose(rng).unwrap(), length);
    if kind == WRITE {
        bytes.extend((0..length).map(|_| rng.random::<u8>()));
    }
    bytes
}
