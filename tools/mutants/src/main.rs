//! `cargo sim-mutants`: mutation testing, which shows that the simulator's checks can fail.
//!
//! The program breaks a scratch copy of the code in each of the ways that `tools/sim/mutants` lists, and prints which
//! story and which seed notice. No broken code is ever part of the real build.

mod suites;
mod switches;

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::ops::Range;
use std::path::Path;
use std::process::ExitCode;

use clap::Parser;
use rayon::prelude::*;
use regex::Regex;
use serde::Deserialize;
use xshell::{Shell, cmd};

use crate::suites::{Programs, Suite};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

/// Breaks a copy of the code in known ways, and shows that the simulator catches each.
#[derive(Parser)]
#[command(name = "cargo sim-mutants")]
struct Arguments {
    /// The mutants to try. Defaults to all of them.
    names: Vec<String>,
    // Off by default, because a mutant that no seed finds costs all of them. It shows whether random runs find what a
    // story stages. Use it on the mutants of a new rule. See journal/long-checks.md.
    /// Also try this many seeds on each.
    #[arg(long, default_value_t = 0)]
    seeds: u64,
    /// Where to keep the copy and its build.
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

/// Files that differ from the real ones, by their paths from the root.
type Changes = BTreeMap<String, String>;

/// For each file, and each body in it by its start and end, what stands there in place of the original.
type Bodies = BTreeMap<(String, [usize; 2]), String>;

fn main() -> Result<ExitCode> {
    let Arguments { names, seeds, scratch } = Arguments::parse();
    let mutants = mutants()?;
    if let Some(name) = names.iter().find(|&name| mutants.iter().all(|mutant| mutant.name != *name)) {
        return Err(format!("no mutant is named {name}").into());
    }
    let shell = shell_in(&scratch)?;
    // All get their switches, so that the next run needs no build whichever it chooses.
    let (switched, apart) = with_switches(&mutants)?;
    copy_sources(&shell, &switched)?;
    let chosen = Vec::from_iter(mutants.iter().filter(|it| names.is_empty() || names.contains(&it.name)));
    let programs = Programs::build(&shell, &chosen.iter().map(|it| it.suite).collect())?;
    let stories = BTreeSet::from_iter(chosen.iter().map(|it| (it.suite, &it.story)));
    let when_sound =
        |(suite, story): (Suite, &String)| programs.failure_of(&shell_in(&scratch)?, suite, story);
    let failures: Vec<_> = stories.into_par_iter().map(when_sound).collect();
    for failure in failures.into_iter().chain([failed_seed(&shell, seeds.min(100))]) {
        if let Some(failure) = failure? {
            return Err(format!("the code fails before it is broken: {failure}").into());
        }
    }

    println!("| Mutant | Breaks | What its story says | First seed to fail |\n| --- | --- | --- | --- |");
    let (alone, together): (Vec<&Mutant>, Vec<_>) = chosen.iter().partition(|it| apart.contains(&it.name));
    let survivor = |it, programs: &Programs| mutant_survives(&scratch, programs, it, seeds).map(usize::from);
    let mut survivors = together.into_par_iter().map(|it| survivor(it, &programs)).sum::<Result<usize>>()?;
    for mutant in alone {
        copy_sources(&shell, &mutant.changes()?)?;
        survivors += survivor(mutant, &Programs::build(&shell, &[mutant.suite].into())?)?;
    }
    eprintln!("{survivors} of {} mutants survived", chosen.len());
    Ok(if survivors == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Runs the mutant's story and seeds on the copy, and prints its row.
fn mutant_survives(scratch: &str, programs: &Programs, mutant: &Mutant, seeds: u64) -> Result<bool> {
    let shell = shell_in(scratch)?;
    shell.set_var(switches::VARIABLE, &mutant.name);
    let story = programs.failure_of(&shell, mutant.suite, &mutant.story)?;
    let seed = failed_seed(&shell, seeds)?.unwrap_or_default();
    println!(
        "| `{}` | {} | {} | {seed} |",
        mutant.name,
        mutant.breaks,
        story.as_deref().unwrap_or("SURVIVED")
    );
    Ok(story.is_none())
}

fn shell_in(scratch: &str) -> Result<Shell> {
    let shell = Shell::new()?;
    shell.change_dir(shell.create_dir(Path::new(ROOT).join(scratch))?);
    shell.set_var("RUSTFLAGS", "--allow warnings");
    shell.set_var("CARGO_TARGET_DIR", "target");
    shell.set_var("CARGO_PROFILE_DEV_DEBUG", "false");
    Ok(shell)
}

fn mutants() -> Result<Vec<Mutant>> {
    let (shell, mut mutants) = (Shell::new()?, Vec::new());
    let files = shell.read_dir(Path::new(ROOT).join("tools/sim/mutants"))?;
    for file in files.iter().filter(|file| file.extension().is_some_and(|it| it == "toml")) {
        mutants.extend(toml::from_str::<Table>(&shell.read_file(file)?)?.mutant);
    }
    Ok(mutants)
}

fn original(file: &str) -> Result<String> {
    Ok(Shell::new()?.read_file(Path::new(ROOT).join(file))?)
}

/// The code with a switch for each mutant that can have one, and the names of the others, which need a build each.
fn with_switches(mutants: &[Mutant]) -> Result<(Changes, Vec<String>)> {
    let (mut bodies, mut apart) = (Bodies::new(), Vec::new());
    for mutant in mutants {
        let Some(broken) = mutant.bodies()? else {
            apart.push(mutant.name.clone());
            continue;
        };
        for ((file, [start, end]), broken) in broken {
            let sound = original(&file)?[start..end].to_owned();
            let body = bodies.entry((file, [start, end])).or_insert(sound);
            *body = switches::switch(&mutant.name, &broken, body);
        }
    }
    let mut changes = Changes::new();
    for ((file, [start, end]), body) in bodies.into_iter().rev() {
        let source = original(&file)?;
        changes.entry(file).or_insert(source).replace_range(start..end, &body);
    }
    eprintln!("these need a build each: {}", apart.join(" "));
    Ok((changes, apart))
}

/// Copies the tree to the shell's folder. Unchanged files keep their timestamps, so that cargo can reuse its last build.
fn copy_sources(shell: &Shell, changes: &Changes) -> Result<()> {
    let files = cmd!(shell, "git -C {ROOT} ls-files --cached --others --exclude-standard").quiet().read()?;
    for file in files.lines() {
        let changed = changes.get(file).map(|text| text.clone().into_bytes());
        if let Some(bytes) = changed.or_else(|| shell.read_binary_file(Path::new(ROOT).join(file)).ok())
            && shell.read_binary_file(file).ok().as_ref() != Some(&bytes)
        {
            shell.write_file(file, bytes)?;
        }
    }
    Ok(())
}

/// Runs the first `count` seeds on the copy. Returns the lowest that failed, with its violation.
fn failed_seed(shell: &Shell, count: u64) -> Result<Option<String>> {
    if count == 0 {
        return Ok(None);
    }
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
    /// The files with this mutant alone.
    fn changes(&self) -> Result<Changes> {
        let mut changes = Changes::new();
        for [file, find, replacement] in &self.edits {
            let file = format!("core/{file}");
            let source = original(&file)?;
            let code = changes.entry(file).or_insert(source);
            code.replace_range(self.find(code, find)?, replacement);
        }
        Ok(changes)
    }

    /// The bodies that it breaks. `None` if it changes anything else, such as a constant.
    fn bodies(&self) -> Result<Option<Bodies>> {
        let mut bodies = Bodies::new();
        for [file, find, replacement] in &self.edits {
            let file = format!("core/{file}");
            let source = original(&file)?;
            let edit = self.find(&source, find)?;
            let holds_it = |body: &Range<usize>| body.start <= edit.start && edit.end <= body.end;
            let Some(body) = switches::bodies(&source)?.into_iter().find(holds_it) else { return Ok(None) };
            let code =
                bodies.entry((file, [body.start, body.end])).or_insert_with(|| source[body].to_owned());
            code.replace_range(self.find(code, find)?, replacement);
        }
        Ok(Some(bodies))
    }

    /// The one occurrence of `find`. White space and trailing commas are ignored, so that reformatting the code does not
    /// invalidate a mutant.
    fn find(&self, code: &str, find: &str) -> Result<Range<usize>> {
        let tokens: Vec<_> =
            Regex::new(r"\w+|\S")?.find_iter(find).map(|token| regex::escape(token.as_str())).collect();
        let pattern = Regex::new(&tokens.join(r"\s*(?:,\s*)?"))?;
        match &Vec::from_iter(pattern.find_iter(code))[..] {
            [only] => Ok(only.range()),
            all => Err(format!(
                "{}: `{find}` occurs {} times; make the mutant follow the code",
                self.name,
                all.len()
            )
            .into()),
        }
    }
}

#[test]
fn every_mutant_still_fits_the_code() {
    let misfits =
        Vec::from_iter(mutants().unwrap().iter().filter_map(|it| Some(it.changes().err()?.to_string())));
    assert!(misfits.is_empty(), "{}", misfits.join("\n"));
}

/// A filter that matches no story runs nothing, which only the slow run of all mutants would show.
#[test]
fn every_mutant_names_a_story_that_exists() {
    let shell = Shell::new().unwrap();
    let suites = [
        "tools/sim/tests/stories",
        "tools/sim/src/run",
        "core/consensus/tests/consensus",
        "core/page-store/tests",
    ];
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
