//! Visits every state of a small model.

use std::collections::{BTreeSet, VecDeque};
use std::fmt::Debug;

/// Returns the number of states, or the fewest steps that break a promise. `take` returns whether the promises hold, or
/// `None` if the step is not possible.
pub(crate) fn visit_all<W: Clone + Ord, S: Copy + Debug>(
    first: W,
    steps: impl Fn(&W) -> Vec<S>,
    take: impl Fn(&mut W, S) -> Option<bool>,
) -> Result<usize, String> {
    let (mut seen, mut due) = (BTreeSet::from([first.clone()]), VecDeque::from([(first, Vec::new())]));
    while let Some((world, trail)) = due.pop_front() {
        for step in steps(&world) {
            let mut next = world.clone();
            let trail = || [trail.as_slice(), &[step]].concat();
            match take(&mut next, step) {
                Some(false) => return Err(format!("{:?}", trail())),
                Some(true) if seen.insert(next.clone()) => due.push_back((next, trail())),
                _ => {}
            }
        }
    }
    Ok(seen.len())
}
