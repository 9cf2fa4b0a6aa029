//! The store's promises, checked against a model on a device in memory.

mod bench;
mod crashes;
mod limits;
mod model;
mod notes;
mod races;
mod rot;
mod shadows;
mod stories;
mod workload;

/// From here up, the cache has a random size, which bounds the pages that may have notes.
const SEEDS_WITH_NOTES: u64 = 1_000_000_000;
/// From here up it has shadows too, and whole objects are written in order. That takes far longer.
const SEEDS_WITH_SHADOWS: u64 = 2_000_000_000;

/// The seeds to try. `SEEDS=17` replays one, and `SEEDS=0..100000` tries many.
fn for_each_seed(usual: u64, test: impl Fn(u64)) {
    let number = |text: &str| text.parse().expect("SEEDS is a number or a range");
    let usual = (0..usual)
        .chain(SEEDS_WITH_NOTES..SEEDS_WITH_NOTES + usual)
        .chain(SEEDS_WITH_SHADOWS..SEEDS_WITH_SHADOWS + usual / 10)
        .collect();
    let seeds = std::env::var("SEEDS").map_or(usual, |seeds| match seeds.split_once("..") {
        Some((start, end)) => (number(start)..number(end)).collect(),
        None => vec![number(&seeds)],
    });
    for seed in seeds {
        let passed = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| test(seed))).is_ok();
        assert!(passed, "replay with SEEDS={seed} cargo test -p paddock-store");
    }
}
