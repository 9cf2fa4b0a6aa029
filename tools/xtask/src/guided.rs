//! Builds a release that is guided by a profile of real clusters. journal/short-path.md says what that gains.
//!
//! The compiler makes whatever the profile has not seen small instead of fast. So the training has waves too,
//! or a gain for the usual request would lengthen a stall.

use xshell::{Shell, cmd};

use crate::tools;

const PROGRAMS: [&str; 3] = ["--package=paddock", "--package=paddock-bench", "--bins"];
/// A profile of values is written only at an orderly exit, and one that lacks it cannot be read.
const ONLY_COUNTERS: &str = "-Cllvm-args=-disable-vp";
/// Arguments of `paddock-bench`. They need neither root nor Vitastor.
const TRAINING: [&str; 2] = [
    "compare --nodes 6 --system vhost,paddock --runs 1 --duration 700ms --disk-size 32M --drive-size 1G --dir",
    "wave --quick --dir",
];

/// Leaves the programs where `cargo build --release` does, and `cargo xtask deb --guided` packs them.
pub(crate) fn build(shell: &Shell, target: &str) -> xshell::Result<()> {
    let folder = shell.current_dir().join(target).join("guided");
    let (counts, profile, llvm) =
        (folder.join("counts"), folder.join("paddock.profdata"), folder.join("llvm"));
    tools::install_packages(shell, &[("fio", "fio")])?;
    tools::install_from_conda_forge(shell, &llvm, &[&format!("llvm-tools={}", llvm_version(shell)?)])?;

    // The two builds must differ in nothing else, or their functions would get other names. The benchmarks kill their
    // clusters, so the counters must lie in a file all the time (`%c`).
    cmd!(shell, "cargo build --release --locked {PROGRAMS...} --target-dir {folder}")
        .env(
            "RUSTFLAGS",
            format!("-Cprofile-generate -Cllvm-args=-runtime-counter-relocation {ONLY_COUNTERS}"),
        )
        .env("LLVM_PROFILE_FILE", "/dev/null")
        .run()?;
    shell.remove_path(&counts)?;
    for arguments in TRAINING.map(|it| it.split(' ')) {
        cmd!(shell, "{folder}/release/paddock-bench {arguments...} {folder}")
            .env("LLVM_PROFILE_FILE", counts.join("%c%8m.profraw"))
            .ignore_stdout()
            .run()?;
    }
    cmd!(shell, "{llvm}/bin/llvm-profdata merge --output {profile} {counts}").run()?;
    cmd!(shell, "cargo build --release --locked {PROGRAMS...}")
        .env("RUSTFLAGS", format!("-Cprofile-use={} {ONLY_COUNTERS}", profile.display()))
        .run()
}

/// Only the tools of the compiler's own major version can read its counts.
fn llvm_version(shell: &Shell) -> xshell::Result<String> {
    let about = cmd!(shell, "rustc --version --verbose").read()?;
    let version = about.lines().find_map(|line| line.strip_prefix("LLVM version: ")?.split('.').next());
    Ok(version.expect("rustc names its LLVM").to_owned())
}
