//! Reads what Ceph's `rbd export-diff` and `rbd export --export-format 2` write.
//!
//! A *diff* is a banner, the records of its [`Heading`], its changes, and a last record. An *image* is a list of settings,
//! and then one diff for each snapshot and one for what was written since. Neither has a checksum, so a file that is cut
//! short is recognised, and one with damaged data is not.

use std::io::{self, BufRead, ErrorKind, Read};

use paddock_types::is_plain_name;
use xxhash_rust::xxh3::xxh3_64;

use crate::{MAX_RECORD_BYTES, Record, read_array};

pub const DIFF_SIGNATURE: &[u8] = b"rbd diff v";
pub const IMAGE_SIGNATURE: &[u8] = b"rbd image v";

const MAX_NAME_BYTES: u32 = 4096;
const PIECE_BYTES: u32 = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "it is in a format of rbd that this version cannot read\n  next:  export it with rbd export-diff"
    )]
    Foreign,
    #[error("the export is damaged or cut short\n  next:  export it again, and see that rbd succeeds")]
    Damaged,
    #[error("more bytes follow the export's end\n  next:  keep each export in a file of its own")]
    Overlong,
    #[error(transparent)]
    File(io::Error),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        if error.kind() == ErrorKind::UnexpectedEof { Self::Damaged } else { Self::File(error) }
    }
}

/// What a diff says of itself. The snapshots have their [names in Paddock](snapshot_name).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Heading {
    /// `None` if the diff has all of the image's data.
    pub from: Option<String>,
    /// `None` if it leads to the image as it was during the export.
    pub to: Option<String>,
    /// In bytes.
    pub size: u64,
    /// Whether each record states its length, as in the second version.
    has_lengths: bool,
}

/// Reads the start of an image, and returns how many diffs follow. Its settings describe Ceph's layout, and are dropped.
pub fn read_image_start(file: &mut impl BufRead) -> Result<u64, Error> {
    if read_array(file)? != *b"rbd image v2\n" {
        return Err(Error::Foreign);
    }
    while read_array(file)? != *b"E" {
        let length = read_u64(file)?;
        skip(file, length)?;
    }
    let has_banner = read_array(file)? == *b"rbd image diffs v2\n";
    Some(read_u64(file)?).filter(|&diffs| has_banner && diffs > 0).ok_or(Error::Damaged)
}

pub fn read_end(file: &mut impl BufRead) -> Result<(), Error> {
    if file.fill_buf()?.is_empty() { Ok(()) } else { Err(Error::Overlong) }
}

impl Heading {
    pub fn read(file: &mut impl BufRead) -> Result<Self, Error> {
        let has_lengths = match &read_array(file)? {
            b"rbd diff v1\n" => false,
            b"rbd diff v2\n" => true,
            _ => return Err(Error::Foreign),
        };
        let (mut from, mut to, mut size) = (None, None, None);
        while !matches!(file.fill_buf()?.first(), Some(b'w' | b'z' | b'e')) {
            let [tag] = read_array(file)?;
            let length = has_lengths.then(|| read_u64(file)).transpose()?;
            match (tag, length) {
                (b'f', _) => from = Some(read_name(file)?),
                (b't', _) => to = Some(read_name(file)?),
                (b's', _) => size = Some(read_u64(file)?),
                // Whether the snapshot is protected. Some releases state eight bytes, and all write one.
                (b'p', Some(_)) => skip(file, 1)?,
                (_, Some(length)) => skip(file, length)?,
                (_, None) => return Err(Error::Damaged),
            }
        }
        Ok(Self { from, to, size: size.ok_or(Error::Damaged)?, has_lengths })
    }

    /// Passes each of this diff's changes to `consume`, whose error is the inner one. Unlike those of a backup, they may
    /// begin and end at any byte, and come in any order.
    pub fn read_changes<E>(
        &self,
        file: &mut impl BufRead,
        mut consume: impl FnMut(Record) -> Result<(), E>,
    ) -> Result<Result<(), E>, Error> {
        let mut buffer = vec![0; PIECE_BYTES as usize];
        loop {
            let is_data = match read_array(file)? {
                [b'e'] => return Ok(Ok(())),
                [b'w'] => true,
                [b'z'] => false,
                _ => return Err(Error::Damaged),
            };
            if self.has_lengths {
                read_u64(file)?;
            }
            let mut offset = read_u64(file)?;
            let end = offset.checked_add(read_u64(file)?).filter(|&end| end <= self.size);
            let (end, most) =
                (end.ok_or(Error::Damaged)?, if is_data { PIECE_BYTES } else { MAX_RECORD_BYTES });
            while offset < end {
                let length = u32::try_from(end - offset).unwrap_or(most).min(most);
                let change = if is_data {
                    let data = &mut buffer[..length as usize];
                    file.read_exact(data)?;
                    Record::Data { offset, data }
                } else {
                    Record::Zeroes { offset, length }
                };
                if let Err(error) = consume(change) {
                    return Ok(Err(error));
                }
                offset += u64::from(length);
            }
        }
    }
}

/// Ceph allows any name. One that Paddock does not gets dashes for its other characters, and a hash to keep it apart.
/// A later diff finds its base by this, so it must never change.
fn snapshot_name(name: &[u8]) -> String {
    let text = String::from_utf8_lossy(name);
    if is_plain_name(&text) {
        return text.into_owned();
    }
    let start = text.trim_start_matches(|it: char| !it.is_ascii_alphanumeric()).chars().take(100);
    let start = String::from_iter(start.map(|it| if it.is_ascii_alphanumeric() { it } else { '-' }));
    format!("{start}.{:08x}", xxh3_64(name) >> 32).trim_start_matches('.').to_owned()
}

fn read_name(file: &mut impl Read) -> Result<String, Error> {
    let length = Some(u32::from_le_bytes(read_array(file)?)).filter(|&it| it <= MAX_NAME_BYTES);
    let mut name = vec![0; length.ok_or(Error::Damaged)? as usize];
    file.read_exact(&mut name)?;
    Ok(snapshot_name(&name))
}

fn read_u64(file: &mut impl Read) -> io::Result<u64> {
    read_array(file).map(u64::from_le_bytes)
}

fn skip(file: &mut impl Read, bytes: u64) -> Result<(), Error> {
    if io::copy(&mut file.take(bytes), &mut io::sink())? == bytes { Ok(()) } else { Err(Error::Damaged) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_paddock_does_not_allow_becomes_one_that_it_does_and_that_no_other_gets() {
        assert_eq!(snapshot_name(b"before_9.1"), "before_9.1");
        let long = [b'a'; 200];
        let names = [&b"a:b"[..], b"a b", b"a-b", b"__base__", b"\xff", b"", &long, &long[1..]];
        let names = std::collections::BTreeSet::from(names.map(snapshot_name));
        assert!(names.len() == 8 && names.iter().all(|name| is_plain_name(name)), "{names:?}");
    }
}
