//! What the build and the tests need besides Rust. Only what is missing gets installed.

use std::path::{Path, PathBuf};

use xshell::{Cmd, Shell, cmd};

/// Each program, and the Debian package that has it.
const PROGRAMS: &[(&str, &str)] = &[
    ("busybox", "busybox-static"),
    ("cc", "build-essential"),
    ("chromium", "chromium"),
    ("curl", "curl"),
    ("dpkg-shlibdeps", "dpkg-dev"),
    ("faketime", "faketime"),
    ("fio", "fio"),
    ("jq", "jq"),
    ("libvirtd", "libvirt-daemon"),
    ("cryptsetup", "cryptsetup-bin"),
    ("mkfs.btrfs", "btrfs-progs"),
    ("mkfs.exfat", "exfatprogs"),
    ("mkfs.ext4", "e2fsprogs"),
    ("mkfs.fat", "dosfstools"),
    ("mkfs.ntfs", "ntfs-3g"),
    ("mkfs.xfs", "xfsprogs"),
    ("sfdisk", "fdisk"),
    ("ip", "iproute2"),
    ("nbdcopy", "libnbd-bin"),
    ("nbdinfo", "libnbd-bin"),
    ("nft", "nftables"),
    ("nsenter", "util-linux"),
    ("promtool", "prometheus"),
    ("qemu-img", "qemu-utils"),
    ("qemu-io", "qemu-utils"),
    ("qemu-system-x86_64", "qemu-system-x86"),
    ("ss", "iproute2"),
    ("strace", "strace"),
    ("syslinux", "syslinux"),
    ("systemd-nspawn", "systemd-container"),
    ("systemd-socket-activate", "systemd"),
    ("time", "time"),
    ("virsh", "libvirt-clients"),
    ("zstd", "zstd"),
];

/// Later versions of these may need a later Rust, or have new lints.
const CARGO_TOOLS: [(&str, &str); 2] = [("nextest", "0.9.143"), ("deny", "0.22.3")];
const PYTHON_TOOLS: [&str; 2] = ["ruff==0.17.9", "mypy==2.5.0"];

pub(crate) fn install_missing(shell: &Shell) -> xshell::Result<()> {
    install_packages(shell, PROGRAMS)?;
    install_rust_tools(shell)?;
    install_s3_tools(shell)?;
    install_openstack(shell, &["cinder==29.0.0", "pytest"])?;
    install_python_tools(shell)
}

/// An S3 server and a client of it, for the test of backups. Debian has no such server that runs by itself.
fn install_s3_tools(shell: &Shell) -> xshell::Result<()> {
    install_from_conda_forge(shell, &shell.current_dir().join("target/s3"), &["seaweedfs", "rclone"])
}

/// Makes `folder` an environment with these packages, unless that has been done.
pub(crate) fn install_from_conda_forge(
    shell: &Shell,
    folder: &Path,
    packages: &[&str],
) -> xshell::Result<()> {
    let (record, wanted) = (folder.join("installed"), packages.join(" "));
    if shell.read_file(&record).is_ok_and(|installed| installed == wanted) {
        return Ok(());
    }
    cmd!(shell, "micromamba create --yes --quiet --prefix {folder} --channel conda-forge {packages...}")
        .run()?;
    shell.write_file(record, wanted)
}

fn install_rust_tools(shell: &Shell) -> xshell::Result<()> {
    for (subcommand, component) in [("fmt", "rustfmt"), ("clippy", "clippy")] {
        if cmd!(shell, "cargo {subcommand} --version").quiet().output().is_err() {
            cmd!(shell, "rustup component add {component}").run()?;
        }
    }
    for (subcommand, version) in CARGO_TOOLS {
        if cmd!(shell, "cargo {subcommand} --version").quiet().output().is_err() {
            cmd!(shell, "cargo install cargo-{subcommand}@{version} --locked").run()?;
        }
    }
    Ok(())
}

/// The path of a program in the checkout's own Python environment.
pub(crate) fn python_tool(shell: &Shell, name: &str) -> PathBuf {
    python_environment(shell).join("bin").join(name)
}

fn python_environment(shell: &Shell) -> PathBuf {
    shell.current_dir().join("target/python")
}

fn install_python_tools(shell: &Shell) -> xshell::Result<()> {
    pip_install(shell, &python_environment(shell), &PYTHON_TOOLS)
}

/// The Cinder driver's tests have an environment of their own, since OpenStack pins many libraries.
pub(crate) fn install_openstack(shell: &Shell, packages: &[&str]) -> xshell::Result<()> {
    pip_install(shell, &shell.current_dir().join("target/openstack"), packages)
}

fn pip_install(shell: &Shell, environment: &Path, packages: &[&str]) -> xshell::Result<()> {
    let pip = environment.join("bin/pip");
    if !pip.exists() {
        if cmd!(shell, "python3 -c 'import ensurepip'").quiet().output().is_err() {
            apt_get(shell)?.arg("update").run()?;
            install(shell, "python3-venv")?;
        }
        cmd!(shell, "python3 -m venv {environment}").run()?;
    }
    cmd!(shell, "{pip} install --quiet --disable-pip-version-check {packages...}").quiet().run()
}

pub(crate) fn install_packages(shell: &Shell, programs: &[(&str, &str)]) -> xshell::Result<()> {
    let missing = programs.iter().filter(|(program, _)| !is_installed(program));
    let mut packages: Vec<&str> = missing.map(|&(_, package)| package).collect();
    packages.dedup();
    if packages.is_empty() {
        return Ok(());
    }
    apt_get(shell)?.arg("update").run()?;
    packages.into_iter().try_for_each(|package| install(shell, package))
}

pub(crate) fn install_fuzzing_tools(shell: &Shell) -> xshell::Result<()> {
    // libFuzzer is written in C++.
    if !is_installed("c++") {
        apt_get(shell)?.arg("update").run()?;
        install(shell, "build-essential")?;
    }
    if cmd!(shell, "cargo fuzz --version").quiet().output().is_err() {
        cmd!(shell, "cargo install cargo-fuzz --locked").run()?;
    }
    Ok(())
}

fn is_installed(program: &str) -> bool {
    which::which(program).is_ok() || which::which_in(program, Some("/usr/sbin"), "/").is_ok()
}

/// `--no-remove`: better to fail than to take away something that the machine's owner installed.
const INSTALL: [&str; 3] = ["install", "--no-install-recommends", "--no-remove"];

fn install(shell: &Shell, package: &str) -> xshell::Result<()> {
    apt_get(shell)?.args(INSTALL).arg(package).run().or_else(|_| install_from_backports(shell, package))
}

/// Where part of QEMU came from backports, the rest must come from there too. The machine may not list
/// that source, so this uses a list of its own, with the machine's mirror, and leaves its settings alone.
fn install_from_backports(shell: &Shell, package: &str) -> xshell::Result<()> {
    let release = cmd!(shell, "sh -c '. /etc/os-release && echo $VERSION_CODENAME'").read()?;
    let (format, of_release) = ("$(REPO_URI)", format!("Codename: {release}"));
    let mirrors =
        cmd!(shell, "apt-get indextargets --format {format} 'Origin: Debian' {of_release}").read()?;
    let mirror = mirrors.lines().next().unwrap_or_default();
    let scratch = shell.create_temp_dir()?;
    let (list, lists) =
        (scratch.path().join("sources.list"), shell.create_dir(scratch.path().join("lists"))?);
    shell
        .write_file(&list, format!("deb {mirror} {release} main\ndeb {mirror} {release}-backports main\n"))?;
    let own = [
        format!("-oDir::Etc::sourcelist={}", list.display()),
        "-oDir::Etc::sourceparts=-".to_owned(),
        format!("-oDir::State::lists={}", lists.display()),
    ];
    apt_get(shell)?.args(&own).arg("update").run()?;
    apt_get(shell)?
        .args(&own)
        .args(INSTALL)
        .arg(package)
        .arg(format!("--target-release={release}-backports"))
        .run()
}

fn apt_get(shell: &Shell) -> xshell::Result<Cmd<'_>> {
    let command = if is_root(shell)? { cmd!(shell, "env") } else { cmd!(shell, "sudo env") };
    Ok(command.args(["DEBIAN_FRONTEND=noninteractive", "apt-get", "--yes", "--quiet"]))
}

pub(crate) fn is_root(shell: &Shell) -> xshell::Result<bool> {
    Ok(cmd!(shell, "id -u").read()? == "0")
}
