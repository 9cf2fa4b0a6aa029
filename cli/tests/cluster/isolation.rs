//! Runs a test in a process of its own.
//!
//! A gateway goes by a process's name. A test that plays a proxy gives its name up, and would so change how the clients
//! of every other test are treated.

use std::process::{Command, Stdio};
use std::{env, thread};

use crate::scratch::Scratch;

const ISOLATED: &str = "PADDOCK_TEST_ISOLATED";

/// Must be the whole of a test, since the new process runs that test from its start.
pub(crate) fn in_own_process(test: impl FnOnce()) {
    if env::var_os(ISOLATED).is_some() {
        return test();
    }
    let _permit = Scratch::new();
    let name = thread::current().name().expect("a test's thread has its name").to_owned();
    let mut process = Command::new(env::current_exe().unwrap());
    // Its standard error has the notes of expected failures.
    let output =
        process.args(["--exact", &name]).env(ISOLATED, "1").stderr(Stdio::inherit()).output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && said.contains("1 passed"), "{said}");
}

/// For whatever accepts connections.
#[track_caller]
pub(crate) fn assert_in_own_process() {
    assert!(env::var_os(ISOLATED).is_some(), "wrap this test in `isolation::in_own_process`");
}
