//! The store's promises, checked against a model on a device in memory.

mod bench;
mod crashes;
mod model;
mod races;
mod rot;
mod stories;
mod workload;

/// The seeds to try. `SEEDS=17` replays one, and `SEEDS=0..100000` tries many.
fn for_each_seed(usual: u64, test: impl Fn(u64)) {
    let number = |text: &str| text.parse().expect("SEEDS is a number or a range");
    let seeds = std::env::var("SEEDS").map_or(0..usual, |seeds| match seeds.split_once("..") {
        Some((start, end)) => number(start)..number(end),
        None => number(&seeds)..number(&seeds) + 1,
    });
    for seed in seeds {
        let passed = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| test(seed))).is_ok();
        assert!(passed, "replay with SEEDS={seed} cargo test -p paddock-store");
    }
}
