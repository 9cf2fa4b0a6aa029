//! Bounds every command before it is proposed. Each node remembers thousands of commands with their refusals, and
//! compares them with later ones. So one caller's oversized commands would fill and stall all nodes.
//!
//! A new command has the bounds too, unless it is named here. They are no part of `apply`, since stored logs may
//! have larger commands.

use paddock_types::encoding;
use thiserror::Error;

use crate::Command;

/// A refusal may quote any text of its command. No valid name or label is half as long.
const MAX_TEXT_BYTES: usize = 1024;
/// For a command, or for each disk of a batch that makes disks. It has room for the ids of 3,000 nodes.
const MAX_BYTES: usize = 32 << 10;
/// Four times the labels that a disk can have.
const MAX_TOPICS_OF_A_DISK: usize = 64;

/// Why a command is not proposed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
pub enum Oversize {
    #[error("it has a name or other text of {0} bytes, and the limit is {MAX_TEXT_BYTES}")]
    Text(usize),
    #[error("it has {0} bytes, and the limit is {MAX_BYTES}")]
    Bytes(usize),
    #[error("it changes {0} things about one disk, and the limit is {MAX_TOPICS_OF_A_DISK}")]
    Topics(usize),
}

impl Command {
    pub fn check_bounds(&self) -> Result<(), Oversize> {
        let terms = self.rules().terms;
        let (text, topics) = (encoding::longest_text(self), terms.decides.len().max(terms.depends_on.len()));
        let bytes = match self {
            Self::CreateDisks(disks) => disks.iter().map(encoding::size_of).max().unwrap_or(0),
            _ => encoding::size_of(self),
        };
        // The node has worded that refusal, and has cut what it quotes.
        if text > MAX_TEXT_BYTES && !matches!(self, Self::Refuse { .. }) {
            Err(Oversize::Text(text))
        } else if topics > MAX_TOPICS_OF_A_DISK && terms.target.disk().is_some() {
            Err(Oversize::Topics(topics))
        } else if bytes > MAX_BYTES {
            Err(Oversize::Bytes(bytes))
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use paddock_catalogue::{Label, Labels, NewDisk};
    use paddock_types::{DiskId, NodeId};

    use super::*;

    fn labelling(set: Labels, unset: impl Iterator<Item = String>) -> Command {
        Command::LabelDisk { disk: DiskId(1), set, unset: unset.collect() }
    }

    fn end_of_maintenance(nodes: usize) -> Command {
        Command::EndMaintenance { nodes: (0..nodes).map(|node| NodeId::of(&format!("n{node}"))).collect() }
    }

    #[test]
    fn the_largest_valid_commands_pass() {
        let key = |number| format!("{number:0128}");
        let labels = Labels::from_iter((0..16).map(|number| Label::new(&key(number), &"v".repeat(255))));
        let disk = NewDisk { labels: labels.clone(), pool: Some(key(0)), ..NewDisk::new(&key(0), 1 << 30) };
        let commands = [
            labelling(labels, (16..32).map(key)),
            Command::CreateDisks(vec![disk; 200]),
            end_of_maintenance(3000),
        ];
        assert_eq!(commands.map(|it| it.check_bounds()), [Ok(()); 3]);
    }

    #[test]
    fn a_long_text_is_found_in_an_added_field_of_one_disk_of_a_batch() {
        let mut disks = vec![NewDisk::new("web", 1 << 30); 200];
        disks[77].pool = Some("x".repeat(1025));
        assert_eq!(Command::CreateDisks(disks).check_bounds(), Err(Oversize::Text(1025)));
    }

    #[test]
    fn a_new_disk_with_thousands_of_labels_is_refused_alone_and_in_a_batch() {
        let labels = Labels::from_iter((0..10_000).map(|number| Label::new(&format!("k{number}"), "")));
        let disk = NewDisk { labels, ..NewDisk::new("web", 1 << 30) };
        for command in
            [Command::CreateDisks(vec![NewDisk::new("db", 1 << 30), disk.clone()]), Command::CreateDisk(disk)]
        {
            assert!(matches!(command.check_bounds(), Err(Oversize::Bytes(_))));
        }
    }

    #[test]
    fn long_lists_are_refused() {
        let keys = (0..65).map(|number| format!("k{number}"));
        assert_eq!(labelling(Labels::default(), keys).check_bounds(), Err(Oversize::Topics(65)));
        assert!(matches!(end_of_maintenance(50_000).check_bounds(), Err(Oversize::Bytes(_))));
    }
}
