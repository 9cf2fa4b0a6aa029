//! Expected failures: the tests that show the bugs of `docs/known-issues.md`.
//!
//! Such a test asserts the right behaviour, and runs like any other.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

/// Runs `test`, which must panic with a message that contains `reason`.
///
/// # Panics
///
/// If `test` passes, since the bug is then cured or the test no longer reaches it. Also if it fails for any other
/// reason, such as a scene that could not be staged.
#[track_caller]
pub fn expect_failure(reason: &str, test: impl FnOnce()) {
    assert!(
        fails_for(reason, test),
        "the known issue did not show ({reason}): if it is cured, make this an ordinary test, and delete its entry"
    );
}

fn fails_for(reason: &str, test: impl FnOnce()) -> bool {
    assert!(!reason.is_empty(), "an expected failure must state its reason");
    match catch_unwind(AssertUnwindSafe(test)) {
        Ok(()) => false,
        Err(panic) if message_of(&*panic).contains(reason) => true,
        Err(panic) => resume_unwind(panic),
    }
}

fn message_of(panic: &(dyn Any + Send)) -> &str {
    let formatted = panic.downcast_ref::<String>().map(String::as_str);
    formatted.or_else(|| panic.downcast_ref::<&str>().copied()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::expect_failure;

    #[test]
    fn a_failure_for_the_stated_reason_is_expected() {
        let block = 7;
        expect_failure("is stale", || panic!("block {block} is stale"));
        expect_failure("is stale", || panic!("the block is stale"));
    }

    #[test]
    #[should_panic(expected = "did not show")]
    fn a_bug_that_does_not_show_is_a_failure() {
        expect_failure("is stale", || {});
    }

    #[test]
    #[should_panic(expected = "no cluster")]
    fn a_failure_for_another_reason_is_a_failure() {
        expect_failure("is stale", || panic!("no cluster"));
    }
}
