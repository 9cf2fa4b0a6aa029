//! An ordered map for things that are numbered as they begin, and that mostly end soon.
//!
//! Each request is looked up about ten times on its way, so recent entries lie in a queue that is indexed by
//! their number. An entry that lingers moves to a tree, so that one stalled request cannot make the queue
//! grow without bound.

use std::collections::{BTreeMap, VecDeque};

const MAX_RECENT: usize = 1024;

#[derive(Debug)]
pub struct Numbered<T> {
    lingering: BTreeMap<u64, T>,
    /// Its first place is never empty.
    recent: VecDeque<Option<T>>,
    /// The number of the first place in `recent`. Those that linger are all lower.
    start: u64,
    len: usize,
}

impl<T> Default for Numbered<T> {
    fn default() -> Self {
        Self { lingering: BTreeMap::new(), recent: VecDeque::new(), start: 0, len: 0 }
    }
}

impl<T> Numbered<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The number must be higher than all before it.
    pub fn insert(&mut self, number: u64, value: T) {
        assert!(number >= self.start + self.recent.len() as u64, "a number was used twice");
        while !self.recent.is_empty() && number - self.start >= MAX_RECENT as u64 {
            self.advance();
        }
        self.drop_gaps_at_front();
        if self.recent.is_empty() {
            self.start = number;
        }
        while self.start + (self.recent.len() as u64) < number {
            self.recent.push_back(None);
        }
        self.recent.push_back(Some(value));
        self.len += 1;
    }

    pub fn get(&self, number: u64) -> Option<&T> {
        match self.place(number) {
            Some(place) => self.recent.get(place)?.as_ref(),
            None => self.lingering.get(&number),
        }
    }

    pub fn get_mut(&mut self, number: u64) -> Option<&mut T> {
        match self.place(number) {
            Some(place) => self.recent.get_mut(place)?.as_mut(),
            None => self.lingering.get_mut(&number),
        }
    }

    pub fn remove(&mut self, number: u64) -> Option<T> {
        let value = match self.place(number) {
            Some(place) => self.recent.get_mut(place)?.take(),
            None => self.lingering.remove(&number),
        }?;
        self.drop_gaps_at_front();
        self.len -= 1;
        Some(value)
    }

    pub fn first(&self) -> Option<(u64, &T)> {
        match self.lingering.first_key_value() {
            Some((&number, value)) => Some((number, value)),
            None => Some((self.start, self.recent.front()?.as_ref()?)),
        }
    }

    /// The first from this number on.
    pub(crate) fn first_from(&self, number: u64) -> Option<(u64, &T)> {
        let Some(place) = self.place(number) else {
            return if self.lingering.is_empty() { self.first() } else { self.iter_from(number).next() };
        };
        (place..self.recent.len()).find_map(|at| Some((self.start + at as u64, self.recent[at].as_ref()?)))
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &T)> {
        self.iter_from(0)
    }

    /// In order, from this number on.
    pub(crate) fn iter_from(&self, number: u64) -> impl Iterator<Item = (u64, &T)> {
        let skipped = self.place(number).unwrap_or(0).min(self.recent.len());
        let recent = (self.start + skipped as u64..).zip(self.recent.range(skipped..));
        let lingering = self.lingering.range(number..).map(|(&number, value)| (number, value));
        lingering.chain(recent.filter_map(|(number, value)| Some((number, value.as_ref()?))))
    }

    fn place(&self, number: u64) -> Option<usize> {
        number.checked_sub(self.start)?.try_into().ok()
    }

    fn drop_gaps_at_front(&mut self) {
        while let Some(None) = self.recent.front() {
            self.recent.pop_front();
            self.start += 1;
        }
    }

    #[cold]
    fn advance(&mut self) {
        if let Some(Some(value)) = self.recent.pop_front() {
            self.lingering.insert(self.start, value);
        }
        self.start += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_an_ordered_map_whatever_lingers() {
        let (mut numbered, mut model, mut next) = (Numbered::default(), BTreeMap::new(), 0);
        let mut random = fastrand::Rng::with_seed(1);
        for step in 0..20_000 {
            next += if step % 5000 == 0 { 3000 } else { random.u64(1..3) };
            numbered.insert(next, step);
            model.insert(next, step);
            for reach in [4, 4, 8, 2000] {
                let number = (next + 1).saturating_sub(random.u64(..reach));
                assert_eq!(numbered.get(number), model.get(&number));
                assert_eq!(numbered.get_mut(number), model.get_mut(&number));
                let expected = model.range(number..).map(|(&number, value)| (number, value));
                assert!(numbered.iter_from(number).take(20).eq(expected.take(20)));
                let first_from =
                    |number| model.range(number..).next().map(|(&number, value)| (number, value));
                assert_eq!(
                    (numbered.first(), numbered.first_from(number)),
                    (first_from(0), first_from(number))
                );
                assert_eq!(numbered.remove(number), model.remove(&number));
            }
            assert!(numbered.len() == model.len() && numbered.recent.len() <= MAX_RECENT);
        }
        assert!(!numbered.lingering.is_empty());
    }
}
