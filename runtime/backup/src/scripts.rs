//! Restores what the nightly script in the manual of releases up to 0.3.0 has stored. Nothing here ever deletes any of it.
//!
//! `DISK/ID/NIGHT.list` has a line for each object that restores the night: a full backup and then diffs, each through
//! `zstd`. A line may end with `sum=` and the checksum of its snapshot.

use std::io::{self, Read};

use bytes::{Buf, Bytes};
use paddock_admin_types::{Kind, Problem};
use paddock_diff::{Changes, Merge, Reader};

use crate::restore::unreadable;
use crate::store::Store;
use crate::{Backups, Cluster, Restored, Result, damaged, during};

const MAX_LIST_BYTES: usize = 64 << 10;
const PIECE_BYTES: u64 = 8 << 20;

/// Reads an object piece by piece, since a server hangs up on a reader that pauses for long.
struct Pieces<'a> {
    store: &'a Store,
    name: String,
    unread: std::ops::Range<u64>,
    piece: Bytes,
}

impl Backups<'_> {
    /// `list` is `DISK/ID/NIGHT.list`.
    pub fn restore_list(&self, cluster: &dyn Cluster, list: &str, name: &str) -> Result<Restored> {
        let restore = || {
            let Some((folder, _)) = list.rsplit_once('/').filter(|_| list.ends_with(".list")) else {
                return Err(Problem::new(Kind::Invalid, "bad_list", "a list is named DISK/ID/NIGHT.list"));
            };
            let (text, mut chain) = (self.store.get(list, MAX_LIST_BYTES)?, Vec::new());
            for line in String::from_utf8_lossy(&text).lines() {
                let mut words = line.split_whitespace();
                let Some(object) = words.next() else { continue };
                let checksum = words.next().and_then(|word| word.strip_prefix("sum=")?.parse().ok());
                let name = format!("{folder}/{object}");
                let unread = 0..self.store.size_of(&name)?;
                let pieces = Pieces { store: &self.store, name, unread, piece: Bytes::new() };
                let decoder = zstd::Decoder::new(pieces).map_err(|error| unreadable(error.into()))?;
                chain.push((Reader::new(decoder).map_err(unreadable)?, checksum));
            }
            // A list that was cut at the end of a line would restore an earlier night.
            let night = &list[folder.len() + 1..list.len() - ".list".len()];
            if chain.last().and_then(|(reader, _)| reader.header().snapshot()) != Some(night) {
                return Err(damaged(list, "does not end with its own night"));
            }
            let id = cluster.import(name, &mut Merge::new(chain).map_err(unreadable)?, None)?;
            Ok(Restored { name: name.to_owned(), id, from: None })
        };
        restore().map_err(|problem| during(format!("cannot restore {name} from {list}"), problem))
    }
}

impl Read for Pieces<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.piece.is_empty() && !self.unread.is_empty() {
            let range = self.unread.start..self.unread.end.min(self.unread.start + PIECE_BYTES);
            self.unread.start = range.end;
            self.piece = self.store.persistent().get_range(&self.name, range).map_err(io::Error::other)?;
        }
        (&mut self.piece).reader().read(buffer)
    }
}
