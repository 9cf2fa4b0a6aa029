//! Cuts the network between loopback addresses, with nftables. It needs `nft` and root.

use std::io::{self, BufRead, BufReader, Write};
use std::net::Ipv4Addr;
use std::process::{Child, Command, Stdio};

/// Packets are silently discarded until this value is dropped.
///
/// The rules are in a table of their own, which the kernel removes when the `nft` that made it ends.
/// That `nft` ends with its input, so not even a killed caller leaves a rule behind.
#[derive(Debug)]
pub struct Partition {
    nft: Child,
}

#[derive(Debug, thiserror::Error)]
pub enum PartitionError {
    #[error("cannot run nft: {0}\n  next:  install nftables")]
    Run(#[from] io::Error),
    #[error("nft refused to filter packets, and has said why\n  next:  run as root")]
    Refused,
}

impl Partition {
    pub fn between(one: &[Ipv4Addr], other: &[Ipv4Addr]) -> Result<Self, PartitionError> {
        Self::dropping(&[(one, other), (other, one)], "")
    }

    /// Drops only the packets that exceed Ethernet's usual MTU, as a switch port does that lacks jumbo frames.
    pub fn of_large_packets(one: &[Ipv4Addr], other: &[Ipv4Addr]) -> Result<Self, PartitionError> {
        Self::dropping(&[(one, other), (other, one)], "meta length > 1500")
    }

    /// Drops this share of the packets each way, at random.
    pub fn lossy(one: &[Ipv4Addr], other: &[Ipv4Addr], percent: u8) -> Result<Self, PartitionError> {
        Self::dropping(&[(one, other), (other, one)], &format!("numgen random mod 100 < {percent}"))
    }

    pub fn one_way(from: &[Ipv4Addr], to: &[Ipv4Addr]) -> Result<Self, PartitionError> {
        Self::dropping(&[(from, to)], "")
    }

    fn dropping(flows: &[(&[Ipv4Addr], &[Ipv4Addr])], condition: &str) -> Result<Self, PartitionError> {
        let list = |hosts: &[Ipv4Addr]| hosts.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ");
        let rule = |from, to| {
            format!("ip saddr {{ {} }} ip daddr {{ {} }} {condition} drop; ", list(from), list(to))
        };
        let rules: String = flows.iter().map(|&(from, to)| rule(from, to)).collect();
        let table = format!("ip paddock_{:016x}", rand::random::<u64>());

        // Without this HOME, `nft` would save a history of its input in the user's home folder.
        let nft = Command::new("nft")
            .arg("--interactive")
            .env("HOME", "/dev/null")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let mut partition = Self { nft };
        let input = partition.nft.stdin.as_mut().expect("piped above");
        // The rules are on the input hook, where dropping is silent. On the output hook the sender would get
        // an error.
        writeln!(
            input,
            "table {table} {{ flags owner; chain cut {{ type filter hook input priority 0; {rules}}}; }}"
        )?;
        writeln!(input, "list table {table}\ndescribe ip version")?;

        // The listing shows whether the rules are in force. The output of `describe` only marks where the
        // listing ends.
        let mut in_force = false;
        for line in BufReader::new(partition.nft.stdout.as_mut().expect("piped above")).lines() {
            let line = line?;
            in_force |= line.starts_with('\t') && line.ends_with(" drop");
            if line.contains("datatype") {
                break;
            }
        }
        if in_force { Ok(partition) } else { Err(PartitionError::Refused) }
    }
}

impl Drop for Partition {
    fn drop(&mut self) {
        // `wait` closes the input first. If it fails, there is no process and so no table.
        let _ = self.nft.wait();
    }
}
