//! Which seeds the randomised tests run.

/// From this seed up, the engine's caches have a random size.
pub(crate) const SEEDS_WITH_VARIED_CACHE: u64 = 1_000_000_000;
/// From this seed up, whole objects are also overwritten sequentially. Such runs take far longer.
pub(crate) const SEEDS_WITH_STREAMS: u64 = 2_000_000_000;
/// From this seed up, layers are also merged, and only one run in four has streams.
pub(crate) const SEEDS_WITH_MERGES: u64 = 3_000_000_000;
/// From this seed up, blocks are also replaced by lower versions.
pub(crate) const SEEDS_WITH_REPLACEMENTS: u64 = 4_000_000_000;
/// These are of the same kind.
const MORE_SEEDS: u64 = 5_000_000_000;

/// Tries about this many seeds of each kind.
pub(crate) fn for_each_seed(usual: u64, test: impl Fn(u64)) {
    let usual = (0..usual)
        .chain(SEEDS_WITH_VARIED_CACHE..SEEDS_WITH_VARIED_CACHE + usual)
        .chain(SEEDS_WITH_STREAMS..SEEDS_WITH_STREAMS + usual / 10)
        .chain(SEEDS_WITH_MERGES..SEEDS_WITH_MERGES + usual / 5)
        .chain(SEEDS_WITH_REPLACEMENTS..SEEDS_WITH_REPLACEMENTS + usual / 3)
        .chain(MORE_SEEDS..MORE_SEEDS + usual / 3);
    for_seeds(usual, test);
}

/// Tries the usual seeds, unless `SEEDS=17` replays one, or `SEEDS=0..100000` asks for many.
pub fn for_seeds(usual: impl Iterator<Item = u64>, test: impl Fn(u64)) {
    let number = |text: &str| text.parse().expect("SEEDS is a number or a range");
    let seeds = std::env::var("SEEDS").map_or(usual.collect(), |seeds| match seeds.split_once("..") {
        Some((start, end)) => (number(start)..number(end)).collect(),
        None => vec![number(&seeds)],
    });
    for seed in seeds {
        let passed = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| test(seed))).is_ok();
        assert!(passed, "replay with SEEDS={seed}");
    }
}
