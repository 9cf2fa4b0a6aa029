//! Runs every target on the same seeded bytes each time, so that a target which has stopped working is noticed
//! without a fuzzer.

use std::panic;

use paddock_fuzz::Reached;

macro_rules! targets {
    ($($target:ident: $runs:expr,)*) => {$(
        #[test]
        fn $target() {
            passes_and_reaches_every_milestone(paddock_fuzz::$target::run, paddock_fuzz::$target::MILESTONES, $runs);
        }
    )*};
}

targets! {
    consensus: 300,
    diff: 5000,
    log: 5000,
    membership: 300,
    nbd: 3000,
    nvme: 3000,
    replica: 300,
    store: 200,
    virtqueue: 1000,
}

fn passes_and_reaches_every_milestone(run: fn(&[u8]) -> Reached, milestones: &[&'static str], runs: u64) {
    let mut reached = Reached::new();
    // A change of any message changes what every seed means, so a rare milestone may need further ones.
    for seed in 0..20 * runs {
        if seed >= runs && reached.len() == milestones.len() {
            break;
        }
        let mut random = fastrand::Rng::with_seed(seed);
        let mut bytes = vec![0; random.usize(..2048)];
        random.fill(&mut bytes);
        reached.extend(panic::catch_unwind(|| run(&bytes)).unwrap_or_else(|_| panic!("seed {seed} fails")));
    }
    assert_eq!(reached, Reached::from_iter(milestones.iter().copied()), "the target no longer gets deep");
}
