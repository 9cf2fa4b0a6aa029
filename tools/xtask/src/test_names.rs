//! Fails if a test has been removed or renamed, and the journal does not name it. A fix that is reverted together with
//! its test would otherwise fail nothing.

use std::collections::BTreeSet;
use std::error::Error;

use xshell::{Shell, cmd};

/// Earlier commits were checked when they were new.
const COMMITS: &str = "200";

pub(crate) fn check(shell: &Shell) -> Result<(), Box<dyn Error>> {
    let patches = cmd!(shell, "git log --patch --unified=1 --max-count={COMMITS} -- *.rs").quiet().read()?;
    let word = "[a-z][a-z0-9_]*";
    let functions = cmd!(shell, "git grep -hoE 'fn '{word} -- *.rs").quiet().read()?;
    let journal = cmd!(shell, "git grep -hoE {word} -- journal/changed-tests").quiet().read()?;
    let known = BTreeSet::from_iter(functions.split_whitespace().chain(journal.lines()));
    let vanished = Vec::from_iter(removed_tests(&patches).difference(&known).copied());
    if vanished.is_empty() {
        return Ok(());
    }
    Err(format!(
        "these tests are gone; say in journal/changed-tests what replaces each:\n{}",
        vanished.join("\n")
    )
    .into())
}

fn removed_tests(patches: &str) -> BTreeSet<&str> {
    let (mut names, mut is_test) = (BTreeSet::new(), false);
    for line in patches.lines().filter(|line| !line.starts_with('+')) {
        let code = line.trim_start_matches(['-', ' ']).trim_start_matches("async ");
        if code.starts_with("#[") {
            is_test |= code == "#[test]" || code.starts_with("#[tokio::test");
        } else if std::mem::take(&mut is_test) && line.starts_with('-') {
            names.extend(code.strip_prefix("fn ").and_then(|rest| rest.split('(').next()));
        }
    }
    names
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_removed_or_renamed_test_is_found_and_a_helper_or_a_kept_test_is_not() {
        let patches = "-#[test]\n-#[ignore]\n-fn removed() {\n-}\n-fn helper() {}\n \
            #[tokio::test(start_paused = true)]\n-    async fn renamed() {\n+    async fn new_name() {\n \
            #[test]\n fn kept() {\n-    fn inner() {}\n";
        assert_eq!(removed_tests(patches), BTreeSet::from(["removed", "renamed"]));
    }
}
