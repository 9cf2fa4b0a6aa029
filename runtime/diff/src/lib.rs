//! The file format of incremental backups: a *diff* holds what changed between two snapshots of a disk.
//!
//! The file is a magic line followed by records. Each record is a length and an XXH3 checksum, both 64 bits and
//! little-endian, and then a [`Record`] in postcard's encoding. The first record is the header, and the last marks
//! the end. Each checksum is seeded with the one before it. So a file that is damaged, cut short or pieced together
//! is recognised before it is applied.

use std::io::{self, Read, Write};
use std::ops::Range;

use paddock_types::is_plain_name;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The most bytes that one record changes.
pub const MAX_RECORD_BYTES: u32 = 16 << 20;
const MAGIC: &[u8] = b"paddock diff 3\n";

#[derive(Debug, Serialize, Deserialize)]
pub enum Record<'a> {
    Header(Header),
    Data { offset: u64, data: &'a [u8] },
    Zeroes { offset: u64, length: u32 },
    End,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    /// The disk that the snapshots were of.
    pub source: String,
    pub from: String,
    pub to: String,
    /// The size of the snapshot `to`, in bytes.
    pub size: u64,
    pub check: Check,
    pub digest: u128,
}

/// How much of the snapshot `from` the header's digest covers. The digest proves that a diff is applied to
/// the data that it was made from. The snapshot's name cannot, because many disks have one called monday.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Check {
    Whole,
    /// Only the blocks that the diff replaces.
    Replaced,
}

impl Header {
    /// Whether the change lies within the disk and has a valid length. One that the gateway would refuse must
    /// be found before the first change is applied, or the disk would be left neither old nor new.
    fn allows(&self, range: Range<u64>) -> bool {
        range.end <= self.size && (1..=MAX_RECORD_BYTES.into()).contains(&(range.end - range.start))
    }
}

impl Record<'_> {
    /// The bytes of the disk that the record changes.
    pub fn range(&self) -> Range<u64> {
        match *self {
            Self::Data { offset, data } => offset..offset.saturating_add(data.len() as u64),
            Self::Zeroes { offset, length } => offset..offset.saturating_add(length.into()),
            Self::Header(_) | Self::End => 0..0,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum DiffError {
    #[error(
        "it is not a diff that this version can read\n  next:  make one with paddock disk export --since"
    )]
    Foreign,
    #[error("the diff is damaged or cut short\n  next:  export it again")]
    Damaged,
    #[error(
        "the file goes on after the diff's end\n  next:  keep each diff in a file of its own, and apply them one by one"
    )]
    Overlong,
    #[error(transparent)]
    File(io::Error),
}

pub struct Writer<W> {
    file: W,
    checksum: u64,
}

impl<W: Write> Writer<W> {
    pub fn new(mut file: W, header: Header) -> io::Result<Self> {
        file.write_all(MAGIC)?;
        let mut writer = Self { file, checksum: 0 };
        writer.push(&Record::Header(header)).map(|()| writer)
    }

    pub fn push(&mut self, record: &Record) -> io::Result<()> {
        let body = postcard::to_stdvec(record).expect("records are plain data");
        self.file.write_all(&(body.len() as u64).to_le_bytes())?;
        self.checksum = xxh3_64_with_seed(&body, self.checksum);
        self.file.write_all(&self.checksum.to_le_bytes())?;
        self.file.write_all(&body)
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.push(&Record::End)?;
        self.file.flush()
    }
}

/// Reads a diff. The whole file is known to be intact only once [`next_change`](Self::next_change) has
/// returned `None`.
pub struct Reader<R> {
    file: R,
    header: Header,
    body: Vec<u8>,
    fingerprint: u64,
}

impl<R: Read> Reader<R> {
    pub fn new(mut file: R) -> Result<Self, DiffError> {
        if read_bytes(&mut file, MAGIC.len()).ok().as_deref() != Some(MAGIC) {
            return Err(DiffError::Foreign);
        }
        let (body, fingerprint) = read_record(&mut file, 0)?;
        match postcard::from_bytes(&body) {
            Ok(Record::Header(header)) if is_plain_name(&header.to) => {
                Ok(Self { file, header, body: Vec::new(), fingerprint })
            }
            _ => Err(DiffError::Damaged),
        }
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    /// A hash of all the records so far. It tells whether two readings were of the same diff.
    pub fn fingerprint(&self) -> u64 {
        self.fingerprint
    }

    /// The next [`Record::Data`] or [`Record::Zeroes`], or `None` at a valid end of the file.
    pub fn next_change(&mut self) -> Result<Option<Record<'_>>, DiffError> {
        (self.body, self.fingerprint) = read_record(&mut self.file, self.fingerprint)?;
        match postcard::from_bytes(&self.body) {
            Ok(change @ (Record::Data { .. } | Record::Zeroes { .. }))
                if self.header.allows(change.range()) =>
            {
                Ok(Some(change))
            }
            Ok(Record::End) => match read_bytes(&mut self.file, 1) {
                Ok(_) => Err(DiffError::Overlong),
                Err(DiffError::Damaged) => Ok(None),
                Err(error) => Err(error),
            },
            _ => Err(DiffError::Damaged),
        }
    }
}

/// Returns the body and its checksum. `previous` is that of the record before.
fn read_record(file: &mut impl Read, previous: u64) -> Result<(Vec<u8>, u64), DiffError> {
    let (length, checksum) = (read_u64(file)?, read_u64(file)?);
    let length = usize::try_from(length).ok().filter(|&length| length <= 2 * MAX_RECORD_BYTES as usize);
    let body = read_bytes(file, length.ok_or(DiffError::Damaged)?)?;
    if xxh3_64_with_seed(&body, previous) == checksum {
        Ok((body, checksum))
    } else {
        Err(DiffError::Damaged)
    }
}

fn read_u64(file: &mut impl Read) -> Result<u64, DiffError> {
    Ok(u64::from_le_bytes(read_bytes(file, size_of::<u64>())?.try_into().expect("as many as were asked for")))
}

fn read_bytes(file: &mut impl Read, bytes: usize) -> Result<Vec<u8>, DiffError> {
    let mut buffer = vec![0; bytes];
    match file.read_exact(&mut buffer) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Err(DiffError::Damaged),
        result => result.map(|()| buffer).map_err(DiffError::File),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZE: u64 = 1 << 30;

    fn write(to: &str, changes: &[Record]) -> Vec<u8> {
        let (source, from, mut file) = ("vm".into(), "monday".into(), Vec::new());
        let header = Header { source, from, to: to.into(), size: SIZE, check: Check::Whole, digest: 0 };
        let mut writer = Writer::new(&mut file, header).unwrap();
        changes.iter().try_for_each(|change| writer.push(change)).and_then(|()| writer.finish()).unwrap();
        file
    }

    fn check(file: &[u8]) -> Result<(), DiffError> {
        let mut reader = Reader::new(file)?;
        while reader.next_change()?.is_some() {}
        Ok(())
    }

    fn read(to: &str, change: Record) -> Result<(), DiffError> {
        check(&write(to, &[change]))
    }

    /// A transfer that is resumed after its file was exported anew leaves such a mixture.
    #[test]
    fn the_beginning_of_one_diff_with_the_rest_of_another_is_refused() {
        let [old, new] = [b"old", b"new"]
            .map(|data| write("tuesday", &[0, 4096].map(|offset| Record::Data { offset, data })));
        for cut in 0..old.len() {
            let mixed = [&old[..cut], &new[cut..]].concat();
            assert_eq!(check(&mixed).is_ok(), mixed == old || mixed == new, "cut at byte {cut}");
        }
    }

    #[test]
    fn a_diff_with_more_bytes_after_its_end_is_refused() {
        let first = write("tuesday", &[]);
        for rest in [vec![0], write("wednesday", &[])] {
            assert!(check(&[&first[..], &rest].concat()).is_err());
        }
    }

    #[test]
    fn a_diff_that_could_be_applied_only_in_part_is_refused() {
        let zeroes = |offset, length| Record::Zeroes { offset, length };
        assert!(read("tuesday", zeroes(SIZE - 1, 1)).is_ok());
        assert!(read("no such/name", zeroes(0, 1)).is_err());
        for change in [zeroes(SIZE, 1), zeroes(0, 0), zeroes(0, MAX_RECORD_BYTES + 1), zeroes(u64::MAX, 1)] {
            let range = change.range();
            assert!(read("tuesday", change).is_err(), "{range:?} was accepted");
        }
    }
}
