//! Builds the fuzz targets with cargo-fuzz, and runs them under libFuzzer.

use std::error::Error;
use std::path::PathBuf;

use xshell::{Shell, cmd};

/// Each target's corpus and failing inputs are kept here too, so that a later run goes on from an earlier one.
const FOLDER: &str = "target/fuzz";

#[derive(clap::Args)]
pub(crate) struct Fuzz {
    /// One of the files in tools/fuzz/fuzz_targets, without `.rs`; all of them in turn if not given
    target: Option<String>,
    /// How long to run each target
    #[arg(long, default_value_t = 60)]
    seconds: u32,
    /// How many processes to run at once
    #[arg(long, default_value_t = 1)]
    jobs: u32,
    /// Run only this input, such as one that has failed
    #[arg(long, value_name = "FILE", requires = "target")]
    replay: Option<PathBuf>,
    /// Only build the programs, into target/fuzz/bin
    #[arg(long)]
    build: bool,
}

impl Fuzz {
    pub(crate) fn run(&self, shell: &Shell) -> Result<(), Box<dyn Error>> {
        let files = shell.read_dir("tools/fuzz/fuzz_targets")?;
        let all = Vec::from_iter(files.iter().filter_map(|file| file.file_stem()?.to_str()));
        let chosen = match self.target.as_deref() {
            Some(target) if all.contains(&target) => vec![target],
            Some(target) => return Err(format!("no target is named {target}; try {}", all.join(", ")).into()),
            None => all.clone(),
        };
        build(shell, &all)?;
        if self.build {
            return Ok(());
        }
        for target in chosen {
            let program = shell.current_dir().join(format!("{FOLDER}/bin/fuzz-{target}"));
            if let Some(input) = &self.replay {
                cmd!(shell, "{program}").arg(std::path::absolute(input)?).run()?;
                continue;
            }
            let corpus = shell.create_dir(format!("{FOLDER}/corpus/{target}"))?;
            let failures = shell.create_dir(format!("{FOLDER}/failures"))?;
            let mut options = vec![
                format!("-max_total_time={}", self.seconds),
                format!("-artifact_prefix={}/{target}-", failures.display()),
            ];
            if self.jobs > 1 {
                options.push(format!("-fork={}", self.jobs));
                options.extend(["-ignore_timeouts=0", "-ignore_ooms=0"].map(String::from));
            }
            // An input is a story of many steps, so it need not start short. One that takes long is a failure.
            cmd!(shell, "{program} {corpus} -max_len=1024 -len_control=0 -timeout=10 {options...}").run()?;
        }
        Ok(())
    }
}

fn build(shell: &Shell, targets: &[&str]) -> xshell::Result<()> {
    crate::tools::install_fuzzing_tools(shell)?;
    // The sanitizers need a nightly compiler, and the targets have no unsafe code of Paddock's for them to check.
    let options = ["--fuzz-dir", "tools/fuzz", "--features", "libfuzzer", "--sanitizer", "none"];
    cmd!(shell, "cargo fuzz build {options...} --codegen-units 16 --target-dir {FOLDER}/build")
        .env("CARGO_PROFILE_RELEASE_LTO", "off")
        .run()?;
    let (host, bin) =
        (cmd!(shell, "rustc --print host-tuple").read()?, shell.create_dir(format!("{FOLDER}/bin"))?);
    for target in targets {
        // A program that is running cannot be overwritten, but it can be removed.
        let program = bin.join(format!("fuzz-{target}"));
        shell.remove_path(&program)?;
        shell.hard_link(format!("{FOLDER}/build/{host}/release/fuzz-{target}"), program)?;
    }
    Ok(())
}
