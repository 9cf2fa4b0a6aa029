//! Builds the test programs that have the mutants' stories, and runs one story.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use serde_json::Value;
use xshell::{Shell, cmd};

use crate::Result;

/// Where a mutant's story is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Suite {
    #[default]
    Stories,
    /// The seeds' loads, under one staged fault.
    Runs,
    /// These tests can stage what the simulator cannot, such as two hosts of one name.
    Consensus,
    /// The page store's log, by itself on a simulated device.
    Log,
    /// The page store as a whole, on a simulated device.
    Engine,
}

/// Every build names all of these, so that their dependencies have the same features, and are compiled once.
const PACKAGES: [&str; 3] =
    ["--package=paddock-sim", "--package=paddock-consensus", "--package=paddock-page-store"];

impl Suite {
    /// Cargo's name for the suite's target, and the argument that selects it.
    fn target(self) -> (&'static str, &'static str) {
        match self {
            Self::Stories => ("stories", "--test=stories"),
            Self::Runs => ("paddock_sim", "--lib"),
            Self::Consensus => ("consensus", "--test=consensus"),
            Self::Log => ("log", "--test=log"),
            Self::Engine => ("engine", "--test=engine"),
        }
    }
}

/// The path of each test program that was built, by its target's name.
pub(crate) struct Programs(BTreeMap<String, String>);

impl Programs {
    pub(crate) fn build(shell: &Shell, suites: &BTreeSet<Suite>) -> Result<Self> {
        let targets = suites.iter().map(|suite| suite.target().1);
        let build = cmd!(shell, "cargo test --quiet --no-run {PACKAGES...} {targets...}");
        let messages = build.arg("--message-format=json-render-diagnostics").quiet().read()?;
        let program = |line| {
            let message: Value = serde_json::from_str(line).ok()?;
            Some((message["target"]["name"].as_str()?.to_owned(), message["executable"].as_str()?.to_owned()))
        };
        Ok(Self(messages.lines().filter_map(program).collect()))
    }

    /// Runs a story. Returns its panic message, if it fails.
    pub(crate) fn failure_of(&self, shell: &Shell, suite: Suite, story: &str) -> Result<Option<String>> {
        let program = &self.0[suite.target().0];
        let run = cmd!(shell, "{program} --quiet {story}").ignore_status().output()?;
        let report = String::from_utf8_lossy(&run.stdout);
        match report.lines().skip_while(|line| !line.contains(" panicked at ")).nth(1) {
            _ if run.status.success() => Ok(None),
            Some(message) => Ok(Some(message.to_owned())),
            None => Err(format!("{story} did not run: {}", String::from_utf8_lossy(&run.stderr)).into()),
        }
    }
}
