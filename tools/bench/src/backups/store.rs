//! The rate and the memory of `paddock backup`, with data that does not compress.

use std::fs;

use super::Target::{AtLeast, AtMost};
use super::trials::{MIB, Trials};
use crate::Error;
use crate::error::cannot;
use crate::system::process;

const RUNNER_CORES: usize = 4;
/// Each diff changes one in so many MiB. Thirty of them then just fail to outweigh their full backup.
const CHANGED_ONE_IN: usize = 32;

impl Trials<'_> {
    pub(super) fn store(&mut self) -> Result<(), Error> {
        let (mut contents, _) = self.fill()?;
        let store = match (&self.args.bucket, &self.args.endpoint) {
            (Some(bucket), Some(endpoint)) => {
                format!("{bucket}/{:x} --endpoint {endpoint}", rand::random::<u64>())
            }
            _ => "store".to_owned(),
        };
        self.paddock.shell(&format!("paddock backup init {store} --key-copy copy.key"))?;
        self.time_runner("a full backup", "now vm")?;
        self.time_runner("its restore", "restore vm --as copy")?;
        self.check_all("copy", &contents)?;
        self.paddock.run("disk remove copy --force --purge --yes")?;
        self.time_runner("its verification", "verify vm")?;

        for night in 0..self.args.diffs.into() {
            let changed = (0..self.blocks()).filter(|block| block / 256 % CHANGED_ONE_IN == night);
            contents.write(&mut self.open("vm")?, &Vec::from_iter(changed.map(|block| block as u64)))?;
            self.paddock.run("backup now vm")?;
        }
        self.time_runner("the restore of a chain", "restore vm --as copy")?;
        self.check_all("copy", &contents)?;
        self.paddock.run("backup forget vm --yes")
    }

    /// Runs a command of `paddock backup` that moves the whole disk.
    fn time_runner(&mut self, name: &str, line: &str) -> Result<(), Error> {
        let cores = process::core_list(crate::cores().saturating_sub(RUNNER_CORES)..=crate::cores() - 1)?;
        let (seconds, _) = self
            .cost(&format!(r#"command time -o usage -f '%M %U %S' taskset -c {cores} "$0" backup {line}"#))?;
        let path = self.paddock.cluster().dir().join("usage");
        let usage = fs::read_to_string(&path).map_err(cannot("read", &path))?;
        let [kib, user, system] = Vec::from_iter(usage.split_whitespace().flat_map(str::parse::<f64>))[..]
        else {
            unreachable!("`time` follows its format")
        };
        let mib = self.args.disk_size as f64 / MIB;
        self.results.add(&format!("{name}, MiB/s"), mib / seconds, Some(AtLeast(500.0)));
        self.results.add(&format!("{name}, MiB of memory"), kib / 1024.0, Some(AtMost(512.0)));
        self.results.add(
            &format!("{name}, processor seconds for a GiB"),
            (user + system) * 1024.0 / mib,
            None,
        );
        Ok(())
    }
}
