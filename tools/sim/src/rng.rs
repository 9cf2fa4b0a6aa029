//! The only source of randomness in a run, so that a seed decides everything.

use std::ops::RangeInclusive;
use std::time::Duration;

/// A seeded random number generator, with the few distributions that the simulator needs.
#[derive(Clone, Debug)]
pub(crate) struct Rng(fastrand::Rng);

impl Rng {
    pub(crate) fn new(seed: u64) -> Self {
        // Forking mixes the seed, so that neighbouring seeds do not begin with similar numbers.
        Self(fastrand::Rng::with_seed(seed).fork())
    }

    /// An independent generator. Giving each part of a run its own keeps one part's draws from shifting another's.
    pub(crate) fn fork(&mut self) -> Self {
        Self(self.0.fork())
    }

    pub(crate) fn bits(&mut self) -> u64 {
        self.0.u64(..)
    }

    pub(crate) fn within(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.u64(range)
    }

    pub(crate) fn below(&mut self, bound: usize) -> usize {
        self.0.usize(..bound)
    }

    /// True with a probability of one in `n`; never if `n` is 0.
    pub(crate) fn one_in(&mut self, n: u32) -> bool {
        n > 0 && self.0.u32(..n) == 0
    }

    pub(crate) fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    pub(crate) fn any<T>(&mut self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        let mut choices: Vec<T> = choices.into_iter().collect();
        (!choices.is_empty()).then(|| choices.swap_remove(self.below(choices.len())))
    }

    /// Picks in proportion to the weights. `None` if they are all 0.
    pub(crate) fn weighted<T: Copy>(&mut self, choices: &[(T, u32)]) -> Option<T> {
        let total: u32 = choices.iter().map(|(_, weight)| weight).sum();
        let mut left = self.0.u32(..total.max(1));
        let lands_on = |&&(_, weight): &&(T, u32)| {
            let hit = left < weight;
            left = left.wrapping_sub(weight);
            hit
        };
        choices.iter().find(lands_on).map(|&(choice, _)| choice)
    }

    pub(crate) fn up_to(&mut self, longest: Duration) -> Duration {
        Duration::from_micros(self.within(0..=longest.as_micros().try_into().unwrap_or(u64::MAX)))
    }

    /// A random span whose order of magnitude is random too, since races occur at every time scale.
    pub(crate) fn any_scale(&mut self, longest: Duration) -> Duration {
        let scale = self.0.u32(..8);
        self.up_to(longest / (1 << scale))
    }
}
