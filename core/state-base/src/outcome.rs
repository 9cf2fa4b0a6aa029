//! The outcome of an event, and the checks that every part of the state makes.

use paddock_types::is_plain_name;

use crate::Refusal;

pub type Outcome = Result<(), Refusal>;

/// Refuses the event as stale unless the condition holds.
pub fn require(still_holds: bool) -> Outcome {
    if still_holds { Ok(()) } else { Err(Refusal::Stale) }
}

/// Applies every item of a batch by itself. The batch is stale only if they all are.
pub fn apply_each<T>(items: &[T], mut apply: impl FnMut(&T) -> Outcome) -> Outcome {
    let mut has_applied = false;
    for item in items {
        has_applied |= apply(item).is_ok();
    }
    require(has_applied)
}

pub fn check_name(name: &str) -> Outcome {
    if is_plain_name(name) {
        Ok(())
    } else {
        Err(Refusal::BadName { name: name.chars().take(129).collect() })
    }
}
