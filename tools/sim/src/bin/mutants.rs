//! `cargo sim-mutants`: mutation testing, which shows that the simulator's checks can fail.
//!
//! The program breaks a scratch copy of the code in each of the ways that `mutants.toml` lists, and prints which
//! story and which seed notice. No broken code is ever part of the real build.

use std::error::Error;
use std::num::NonZeroUsize;
use std::path::Path;
use std::process::ExitCode;
use std::thread;

use clap::Parser;
use regex::{NoExpand, Regex};
use serde::Deserialize;
use xshell::{Shell, cmd};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

/// Breaks a copy of the code in known ways, and shows that the simulator catches each.
#[derive(Parser)]
#[command(name = "cargo sim-mutants")]
struct Arguments {
    /// The mutants to try. Defaults to all of them.
    names: Vec<String>,
    // Off by default, because seeds need an optimised build of each mutant, which makes a whole run take hours. It
    // shows whether random runs find what a story stages. Use it on the mutants of a new rule. See journal/long-checks.md.
    /// Also try this many seeds on each.
    #[arg(long)]
    seeds: Option<u64>,
    /// How many copies to break side by side. Each takes about 2 GB.
    #[arg(long, default_value = "4")]
    jobs: NonZeroUsize,
    /// Where to keep the copies and their builds.
    #[arg(long, default_value = "target/mutants")]
    scratch: String,
}

#[derive(Deserialize)]
struct Table {
    mutant: Vec<Mutant>,
}

#[derive(Deserialize)]
struct Mutant {
    name: String,
    /// What the broken code does wrong, and which rule forbids that.
    breaks: String,
    /// The test that must fail.
    story: String,
    #[serde(default)]
    suite: Suite,
    /// A file under `core/`, the code to find, and what to put in its place.
    edits: Vec<[String; 3]>,
}

/// Where a mutant's story is.
#[derive(Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Suite {
    #[default]
    Stories,
    /// These tests can stage what the simulator cannot, such as two hosts of one name.
    Consensus,
    /// The page store's log, by itself on a simulated device.
    Log,
    /// The page store as a whole, on a simulated device.
    Engine,
}

impl Suite {
    fn cargo_arguments(self) -> [&'static str; 4] {
        match self {
            Self::Stories => ["--package", "paddock-sim", "--test", "stories"],
            Self::Consensus => ["--package", "paddock-consensus", "--test", "consensus"],
            Self::Log => ["--package", "paddock-page-store", "--test", "log"],
            Self::Engine => ["--package", "paddock-page-store", "--test", "engine"],
        }
    }
}

fn main() -> Result<ExitCode> {
    let Arguments { names, seeds, jobs, scratch } = Arguments::parse();
    let mut chosen = mutants()?;
    if let Some(name) = names.iter().find(|&name| chosen.iter().all(|mutant| mutant.name != *name)) {
        return Err(format!("mutants.toml has no mutant named {name}").into());
    }
    chosen.retain(|mutant| names.is_empty() || names.contains(&mutant.name));
    // Neighbours then break the same crate, so less is built again.
    chosen.sort_by(|one, other| one.edits.cmp(&other.edits));

    println!("| Mutant | Breaks | What its story says | First seed to fail |\n| --- | --- | --- | --- |");
    let survivors: usize = thread::scope(|scope| {
        let start = |job| {
            let share: Vec<_> = chosen.iter().skip(job).step_by(jobs.get()).collect();
            let folder = format!("{scratch}/{job}");
            scope.spawn(move || survivors_among(&share, &folder, seeds))
        };
        let jobs: Vec<_> = (0..jobs.get().min(chosen.len())).map(start).collect();
        jobs.into_iter().map(|job| job.join().expect("a job returns its errors")).sum::<Result<_>>()
    })?;
    eprintln!("{survivors} of {} survived", chosen.len());
    Ok(if survivors == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Tries each mutant on a copy of the tree in `scratch`, and prints its row.
fn survivors_among(mutants: &[&Mutant], scratch: &str, seeds: Option<u64>) -> Result<usize> {
    let shell = Shell::new()?;
    shell.change_dir(ROOT);
    copy_sources(&shell, scratch)?;
    shell.change_dir(scratch);
    shell.set_var("RUSTFLAGS", "--allow warnings");
    shell.set_var("CARGO_TARGET_DIR", "target");
    shell.set_var("CARGO_PROFILE_DEV_DEBUG", "false");
    shell.set_var("CARGO_PROFILE_DEV_OPT_LEVEL", if seeds.is_some() { "3" } else { "0" });
    let failed_seed = |count: Option<u64>| count.map_or(Ok(None), |count| failed_seed(&shell, count));
    let stories = mutants.iter().map(|mutant| failed_story(&shell, mutant));
    for failure in stories.chain([failed_seed(seeds.map(|_| 100))]) {
        if let Some(failure) = failure? {
            return Err(format!("the code fails before it is broken: {failure}").into());
        }
    }

    let mut survivors = 0;
    for mutant in mutants {
        let (story, seed) = mutant
            .applied(&shell, || Ok((failed_story(&shell, mutant)?, failed_seed(seeds)?)))
            .unwrap_or_else(|error| {
                eprintln!("{} was not tried: {error}", mutant.name);
                (None, None)
            });
        survivors += usize::from(story.is_none());
        let (story, seed) = (story.unwrap_or_else(|| "SURVIVED".into()), seed.unwrap_or_default());
        println!("| `{}` | {} | {story} | {seed} |", mutant.name, mutant.breaks);
    }
    Ok(survivors)
}

fn mutants() -> Result<Vec<Mutant>> {
    Ok(toml::from_str::<Table>(include_str!("../../mutants.toml"))?.mutant)
}

/// Copies the tree to `scratch`. Unchanged files keep their timestamps, so that cargo can reuse its last build.
fn copy_sources(shell: &Shell, scratch: &str) -> Result<()> {
    for file in cmd!(shell, "git ls-files --cached --others --exclude-standard").quiet().read()?.lines() {
        let copy = Path::new(scratch).join(file);
        if let Ok(bytes) = shell.read_binary_file(file)
            && shell.read_binary_file(&copy).ok().as_ref() != Some(&bytes)
        {
            shell.write_file(copy, bytes)?;
        }
    }
    Ok(())
}

/// Builds the copy, and runs the mutant's story. Returns its panic message, if any.
fn failed_story(shell: &Shell, Mutant { suite, story, .. }: &Mutant) -> Result<Option<String>> {
    let suite = suite.cargo_arguments();
    cmd!(shell, "cargo test --quiet --no-run {suite...}").quiet().run()?;
    let report =
        cmd!(shell, "cargo test --quiet {suite...} -- {story}").ignore_status().ignore_stderr().read()?;
    Ok(report.lines().skip_while(|line| !line.contains(" panicked at ")).nth(1).map(str::to_owned))
}

/// Runs the first `count` seeds on the copy. Returns the lowest that failed, with its violation.
fn failed_seed(shell: &Shell, count: u64) -> Result<Option<String>> {
    let seeds = format!("0..{count}");
    cmd!(shell, "cargo build --quiet --package paddock-sim --bin paddock-sim").quiet().run()?;
    let report = cmd!(shell, "target/debug/paddock-sim --max-failures 1 --seeds {seeds}")
        .ignore_status()
        .ignore_stdout()
        .read_stderr()?;
    let failures = report.lines().filter_map(|line| line.strip_prefix("seed ")?.split_once(" failed: "));
    let first = failures.min_by_key(|(seed, _)| seed.parse::<u64>().ok());
    Ok(first.map(|(seed, violation)| format!("{seed}: {violation}")))
}

impl Mutant {
    /// Runs `trial` on the broken code, and then restores the files.
    fn applied<T>(&self, shell: &Shell, trial: impl FnOnce() -> Result<T>) -> Result<T> {
        let mut originals = Vec::new();
        for [file, find, replacement] in &self.edits {
            let file = format!("core/{file}");
            let original = shell.read_file(&file)?;
            shell.write_file(&file, self.edit(&original, find, replacement)?)?;
            originals.push((file, original));
        }
        let outcome = trial();
        for (file, original) in originals.into_iter().rev() {
            shell.write_file(file, original)?;
        }
        outcome
    }

    /// Replaces the one occurrence of `find`. White space and trailing commas are ignored, so that reformatting the
    /// code does not invalidate a mutant.
    fn edit(&self, code: &str, find: &str, replacement: &str) -> Result<String> {
        let tokens: Vec<_> =
            Regex::new(r"\w+|\S")?.find_iter(find).map(|token| regex::escape(token.as_str())).collect();
        let pattern = Regex::new(&tokens.join(r"\s*(?:,\s*)?"))?;
        match pattern.find_iter(code).count() {
            1 => Ok(pattern.replace(code, NoExpand(replacement)).into_owned()),
            count => Err(format!(
                "{}: `{find}` occurs {count} times; make mutants.toml follow the code",
                self.name
            )
            .into()),
        }
    }
}

#[test]
fn every_mutant_still_fits_the_code() {
    let misfits: Vec<_> = mutants()
        .unwrap()
        .iter()
        .flat_map(|mutant| mutant.edits.iter().map(move |edit| (mutant, edit)))
        .filter_map(|(mutant, [file, find, replacement])| {
            let code = std::fs::read_to_string(format!("{ROOT}/core/{file}")).unwrap_or_default();
            mutant.edit(&code, find, replacement).err().map(|misfit| misfit.to_string())
        })
        .collect();
    assert!(misfits.is_empty(), "{}", misfits.join("\n"));
}

/// A filter that matches no story runs nothing, which only the slow run of all mutants would show.
#[test]
fn every_mutant_names_a_story_that_exists() {
    let shell = Shell::new().unwrap();
    let suites = ["tools/sim/tests/stories", "core/consensus/tests/consensus", "core/page-store/tests"];
    let (mut paths, mut code) = (Vec::from(suites.map(|suite| Path::new(ROOT).join(suite))), String::new());
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(shell.read_dir(path).unwrap());
        } else {
            code += &shell.read_file(path).unwrap();
        }
    }
    for Mutant { name, story, .. } in mutants().unwrap() {
        assert!(code.contains(&format!("#[test]\nfn {story}(")), "{name} names {story}, which is no story");
    }
}
