//! A guest's root disk and kernel. They are built once for each recipe, and kept in `~/.cache/paddock/guests`.

use std::env;
use std::path::PathBuf;
use std::process::Command;

use xxhash_rust::xxh3::xxh3_64;

const SCRIPT: &str = include_str!("build-image.sh");

pub struct Image(PathBuf);

impl Image {
    /// Every image has fio, nvme-cli and the tools of ext4 and XFS. `packages` are further ones of Debian's. `setup` is
    /// shell commands, which run in the image's root while that can still use this machine's network.
    ///
    /// The first call for a recipe needs root, and takes a minute or two.
    pub fn build(packages: &[&str], setup: &str) -> Self {
        let packages = packages.join(" ");
        let recipe = xxh3_64([SCRIPT, &packages, setup].join("\0").as_bytes());
        let folder = env::home_dir()
            .expect("there is no home folder")
            .join(format!(".cache/paddock/guests/{recipe:016x}"));
        crate::succeed(
            Command::new("sh").args(["-c", SCRIPT, "build-image.sh"]).arg(&folder).args([&packages, setup]),
        );
        Self(folder)
    }

    pub(crate) fn file(&self, name: &str) -> PathBuf {
        self.0.join(name)
    }
}
