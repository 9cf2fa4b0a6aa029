//! The file that holds what changed between two snapshots.
//!
//! After the magic line come records: a length, a checksum, and the record in postcard's encoding. The
//! first is a header and the last says so, so that a file that is damaged or cut short is never applied.

use std::io::{self, Read, Write};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::PIECE_BYTES;

const MAGIC: &[u8] = b"paddock diff 2\n";

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Record<'a> {
    Header(Header),
    Data { offset: u64, data: &'a [u8] },
    Zeroes { offset: u64, length: u32 },
    End { records: u64 },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Header {
    /// The disk that the snapshots were of.
    pub source: String,
    pub from: String,
    pub to: String,
    pub size: u64,
    pub check: Check,
    pub digest: u128,
}

/// How much of the snapshot `from` the header's digest covers. A name proves nothing: every disk has a monday.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Check {
    Whole,
    /// Only the blocks that the diff replaces.
    Replaced,
}

impl Record<'_> {
    /// The bytes that it changes.
    pub(super) fn range(&self) -> Range<u64> {
        match *self {
            Self::Data { offset, data } => offset..offset.saturating_add(data.len() as u64),
            Self::Zeroes { offset, length } => offset..offset.saturating_add(length.into()),
            Self::Header(_) | Self::End { .. } => 0..0,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub(super) enum DiffError {
    #[error(
        "it is not a diff that this version can read\n  next:  make one with paddock disk export --since"
    )]
    Foreign,
    #[error("the diff is damaged or cut short\n  next:  export it again")]
    Damaged,
    #[error(transparent)]
    File(io::Error),
}

pub(super) struct Writer<W> {
    file: W,
    records: u64,
}

impl<W: Write> Writer<W> {
    pub(super) fn new(mut file: W, header: Header) -> io::Result<Self> {
        file.write_all(MAGIC)?;
        let mut writer = Self { file, records: 0 };
        writer.push(&Record::Header(header)).map(|()| writer)
    }

    pub(super) fn push(&mut self, record: &Record) -> io::Result<()> {
        let body = postcard::to_stdvec(record).expect("records are plain data");
        self.file.write_all(&(body.len() as u64).to_le_bytes())?;
        self.file.write_all(&xxh3_64(&body).to_le_bytes())?;
        self.records += 1;
        self.file.write_all(&body)
    }

    pub(super) fn finish(mut self) -> io::Result<()> {
        self.push(&Record::End { records: self.records })?;
        self.file.flush()
    }
}

/// Hands each change to `apply`, and returns the header once the whole file has proved sound.
pub(super) fn read<E: From<DiffError>>(
    mut file: impl Read,
    mut apply: impl FnMut(Record) -> Result<(), E>,
) -> Result<Header, E> {
    if take(&mut file, MAGIC.len()).ok().as_deref() != Some(MAGIC) {
        return Err(DiffError::Foreign.into());
    }
    let mut header = None;
    for count in 0.. {
        let (length, checksum) = (number(&mut file)?, number(&mut file)?);
        let length = usize::try_from(length).ok().filter(|&length| length <= 2 * PIECE_BYTES as usize);
        let body = take(&mut file, length.ok_or(DiffError::Damaged)?)?;
        let record = postcard::from_bytes(&body).ok().filter(|_| xxh3_64(&body) == checksum);
        match (record, &header) {
            (Some(Record::Header(first)), None) => header = Some(first),
            (Some(change @ (Record::Data { .. } | Record::Zeroes { .. })), Some(_)) => apply(change)?,
            (Some(Record::End { records }), Some(header)) if records == count => return Ok(header.clone()),
            _ => break,
        }
    }
    Err(DiffError::Damaged.into())
}

fn number(file: &mut impl Read) -> Result<u64, DiffError> {
    Ok(u64::from_le_bytes(take(file, size_of::<u64>())?.try_into().expect("as many as were asked for")))
}

fn take(file: &mut impl Read, bytes: usize) -> Result<Vec<u8>, DiffError> {
    let mut buffer = vec![0; bytes];
    match file.read_exact(&mut buffer) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Err(DiffError::Damaged),
        result => result.map(|()| buffer).map_err(DiffError::File),
    }
}
