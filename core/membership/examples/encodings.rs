//! Compares encodings of a state of 1,000 nodes and 200,000 disks.
//!
//! `cargo run --release -p paddock-membership --example encodings [DISKS]`
#![allow(clippy::disallowed_methods, reason = "a measurement needs a clock")]

#[path = "../tests/cluster/mod.rs"]
mod cluster;
mod fleet;

use std::time::{Duration, Instant};

use fleet::*;
use paddock_membership::State;
use paddock_types::encoding;

type Codec = (&'static str, fn(&State) -> Vec<u8>, fn(&[u8]) -> Option<State>);

const CODECS: [Codec; 6] = [
    ("postcard", |it| postcard::to_stdvec(it).unwrap_or_default(), |it| postcard::from_bytes(it).ok()),
    ("postbag, slim", |it| encoding::encode_numbered(it), |it| encoding::decode(it)),
    (
        "postbag, with names",
        |it| postbag::to_full_vec(it).unwrap_or_default(),
        |it| postbag::from_full_slice(it).ok(),
    ),
    (
        "MessagePack, arrays",
        |it| rmp_serde::to_vec(it).unwrap_or_default(),
        |it| rmp_serde::from_slice(it).ok(),
    ),
    (
        "CBOR by minicbor-serde",
        |it| minicbor_serde::to_vec(it).unwrap_or_default(),
        |it| minicbor_serde::from_slice(it).ok(),
    ),
    ("postcard, with added fields", |it| encoding::for_digest(it), |_| None),
];

fn main() {
    let disks = std::env::args().nth(1).map_or(200_000, |it| it.parse().expect("DISKS is a number"));
    let mut fleet = Fleet::new(disks);
    (0..KEEP).for_each(|night| _ = fleet.night(night));
    let state = &fleet.cluster.state;
    for (name, encode, decode) in CODECS.into_iter().take(2) {
        let (bytes, encoding) = best_of_three(|| encode(state));
        let (decoded, decoding) = best_of_three(|| decode(&bytes));
        let survives = decoded.as_ref() == Some(state);
        println!(
            "{name}: {} KiB, {encoding:.2?} and {decoding:.2?}, survives: {survives}",
            bytes.len() >> 10
        );
    }
}

fn best_of_three<T>(work: impl Fn() -> T) -> (T, Duration) {
    let timed = |_| {
        let start = Instant::now();
        (work(), start.elapsed())
    };
    (0..3).map(timed).min_by_key(|it| it.1).expect("there are three")
}
