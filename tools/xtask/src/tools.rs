//! What the build and the tests need besides Rust. Only what is missing gets installed.

use xshell::{Cmd, Shell, cmd};

/// Each program, and the Debian package that has it.
const PROGRAMS: &[(&str, &str)] = &[
    ("busybox", "busybox-static"),
    ("cc", "build-essential"),
    ("chromium", "chromium"),
    ("curl", "curl"),
    ("dpkg-shlibdeps", "dpkg-dev"),
    ("fio", "fio"),
    ("mkfs.ext4", "e2fsprogs"),
    ("ip", "iproute2"),
    ("nbdcopy", "libnbd-bin"),
    ("nbdinfo", "libnbd-bin"),
    ("nft", "nftables"),
    ("promtool", "prometheus"),
    ("qemu-img", "qemu-utils"),
    ("qemu-io", "qemu-utils"),
    ("qemu-system-x86_64", "qemu-system-x86"),
    ("syslinux", "syslinux"),
    ("systemd-nspawn", "systemd-container"),
];

pub(crate) fn install_missing(shell: &Shell) -> xshell::Result<()> {
    for (subcommand, component) in [("fmt", "rustfmt"), ("clippy", "clippy")] {
        if cmd!(shell, "cargo {subcommand} --version").quiet().output().is_err() {
            cmd!(shell, "rustup component add {component}").run()?;
        }
    }
    let missing = PROGRAMS.iter().filter(|(program, _)| !is_installed(program));
    let mut packages: Vec<&str> = missing.map(|&(_, package)| package).collect();
    packages.dedup();
    if packages.is_empty() {
        return Ok(());
    }
    apt_get(shell)?.arg("update").run()?;
    packages.into_iter().try_for_each(|package| install(shell, package))
}

fn is_installed(program: &str) -> bool {
    which::which(program).is_ok() || which::which_in(program, Some("/usr/sbin"), "/").is_ok()
}

fn install(shell: &Shell, package: &str) -> xshell::Result<()> {
    // `--no-remove`: better to fail than to take away something that the machine's owner installed.
    let arguments = ["install", "--no-install-recommends", "--no-remove", package];
    apt_get(shell)?.args(arguments).run().or_else(|_| {
        // Where part of QEMU came from backports, the rest must come from there too.
        let release = cmd!(shell, "sh -c '. /etc/os-release && echo $VERSION_CODENAME'").read()?;
        apt_get(shell)?.args(arguments).args(["--target-release", &format!("{release}-backports")]).run()
    })
}

fn apt_get(shell: &Shell) -> xshell::Result<Cmd<'_>> {
    let command = if is_root(shell)? { cmd!(shell, "env") } else { cmd!(shell, "sudo env") };
    Ok(command.args(["DEBIAN_FRONTEND=noninteractive", "apt-get", "--yes", "--quiet"]))
}

pub(crate) fn is_root(shell: &Shell) -> xshell::Result<bool> {
    Ok(cmd!(shell, "id -u").read()? == "0")
}
