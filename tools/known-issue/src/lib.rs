//! Expected failures: the tests that show the README's known issues.
//!
//! Such a test asserts the right behaviour, and runs like any other. Unlike `#[should_panic]` it may pass, because a
//! bug that depends on timing does not show in every run.

use std::any::Any;
use std::io::{Write, stderr};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::thread;

/// Runs `test`, which is expected to panic with a message that contains `reason`.
///
/// # Panics
///
/// If `test` fails for any other reason, such as a scene that could not be staged.
pub fn expect_failure(reason: &str, test: impl FnOnce()) {
    assert!(!reason.is_empty(), "an expected failure must state its reason");
    match catch_unwind(AssertUnwindSafe(test)) {
        Ok(()) => report(&format!("the known issue did not show ({reason})")),
        Err(panic) if message_of(&*panic).contains(reason) => {
            report(&format!("failed as expected ({reason})"))
        }
        Err(panic) => resume_unwind(panic),
    }
}

fn message_of(panic: &(dyn Any + Send)) -> &str {
    let formatted = panic.downcast_ref::<String>().map(String::as_str);
    formatted.or_else(|| panic.downcast_ref::<&str>().copied()).unwrap_or_default()
}

/// Writes to the stream itself, since the test harness hides what a passing test prints.
fn report(outcome: &str) {
    let line = format!("note: {}: {outcome}\n", thread::current().name().unwrap_or("a test"));
    stderr().write_all(line.as_bytes()).expect("standard error is open");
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
    fn a_test_that_passes_does_not_fail() {
        expect_failure("is stale", || {});
    }

    #[test]
    #[should_panic(expected = "no cluster")]
    fn a_failure_for_another_reason_is_a_failure() {
        expect_failure("is stale", || panic!("no cluster"));
    }
}
