//! A set of small numbers whose lowest and highest are quickly found: a bitmap under a few levels of summaries.

const LEVELS: usize = 4;

#[derive(Debug, Default)]
pub(super) struct WordSet {
    /// Each level has a bit for each word of the level before, which is set if that word is not zero.
    levels: [Vec<u64>; LEVELS],
}

impl WordSet {
    /// Makes room for the numbers below this one.
    pub(super) fn grow(&mut self, mut end: usize) {
        for level in &mut self.levels {
            end = end.div_ceil(64);
            level.resize(end, 0);
        }
    }

    /// Adds the number, or removes it if it is in the set.
    pub(super) fn toggle(&mut self, mut number: usize) {
        for level in &mut self.levels {
            let (word, bit) = (&mut level[number / 64], 1 << (number % 64));
            *word ^= bit;
            if *word & !bit != 0 {
                return;
            }
            number /= 64;
        }
    }

    pub(super) fn first(&self) -> Option<usize> {
        let top = self.levels[LEVELS - 1].iter().position(|&word| word != 0)?;
        Some(self.descend(top, u64::trailing_zeros))
    }

    pub(super) fn last(&self) -> Option<usize> {
        let top = self.levels[LEVELS - 1].iter().rposition(|&word| word != 0)?;
        Some(self.descend(top, u64::ilog2))
    }

    fn descend(&self, top: usize, pick_bit: fn(u64) -> u32) -> usize {
        self.levels.iter().rfold(top, |word, level| word * 64 + pick_bit(level[word]) as usize)
    }
}
