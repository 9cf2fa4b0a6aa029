//! The format of backups. A *full backup* holds the data of a disk or snapshot, and a *diff* what changed between two
//! snapshots. Either is written and read from start to end, so it can go through a pipe.
//!
//! A backup is a magic line followed by records. Each record is a length and an XXH3 checksum, both 64 bits and
//! little-endian, and then a [`Record`] in postcard's encoding. The first record is a header, the changes follow in the
//! order of their offsets, and the last marks the end. Each checksum is seeded with the one before it. So a backup that is
//! damaged, cut short or pieced together is recognised.
//!
//! A full backup ends with its magic line again. Otherwise damage to the first would make it pass for a raw image.
//! A guest can fill its disk with the bytes of a backup, so no backup is written with the length of a disk: whole sectors.

mod checksum;
mod merge;
pub mod rbd;
mod settings;

use std::io::{self, Read, Write};
use std::ops::Range;

use paddock_types::{BLOCK_BYTES, is_plain_name};
use serde::{Deserialize, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::checksum::Checksum;
pub use self::merge::Merge;
pub use self::settings::{Privacy, Settings};

/// The most bytes that one record changes.
pub const MAX_RECORD_BYTES: u32 = 16 << 20;
pub const FULL_MAGIC: &[u8; MAGIC_BYTES] = b"paddock full 4\n";
/// Up to release 0.3.0, a full backup had no [`Settings`].
pub const BARE_FULL_MAGIC: &[u8; MAGIC_BYTES] = b"paddock full 3\n";
const DIFF_MAGIC: &[u8; MAGIC_BYTES] = b"paddock diff 3\n";
/// Releases up to 0.4.0 would drop the mark of a disk that may have lost data. These make them refuse such a backup.
pub const MARKED_FULL_MAGIC: &[u8; MAGIC_BYTES] = b"paddock full 5\n";
const MARKED_DIFF_MAGIC: &[u8; MAGIC_BYTES] = b"paddock diff 5\n";
const MAGIC_BYTES: usize = 15;
/// A record's length and checksum.
const FRAME_BYTES: usize = 16;
const SECTOR_BYTES: u64 = 512;

/// Whether a file of this length could be the raw image of a disk.
pub fn is_whole_sectors(length: u64) -> bool {
    length.is_multiple_of(SECTOR_BYTES)
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Record<'a> {
    Diff(Diff),
    Data {
        offset: u64,
        #[serde(serialize_with = "all_at_once")]
        data: &'a [u8],
    },
    Zeroes {
        offset: u64,
        length: u32,
    },
    End,
    /// The header that follows [`BARE_FULL_MAGIC`].
    BareFull {
        source: String,
        snapshot: Option<String>,
        size: u64,
    },
    Full(Full),
}

/// Serde would otherwise encode a slice byte by byte.
fn all_at_once<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Header {
    Diff(Diff),
    Full(Full),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Diff {
    /// The disk that the snapshots were of.
    pub source: String,
    pub from: String,
    pub to: String,
    /// The size of the snapshot `to`, in bytes.
    pub size: u64,
    pub check: Check,
    pub checksum: Checksum,
    /// Of the snapshot `to`.
    pub may_have_lost_data: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Full {
    pub source: String,
    /// `None` if the disk itself was exported.
    pub snapshot: Option<String>,
    /// In bytes.
    pub size: u64,
    /// `None` if the release that made the backup kept none.
    pub settings: Option<Settings>,
    pub may_have_lost_data: bool,
}

/// How much of the snapshot `from` a diff's checksum covers. The checksum proves that a diff is applied to
/// the data that it was made from. The snapshot's name cannot, because many disks have one called monday.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Check {
    Whole,
    /// Only the blocks that the diff replaces. `export --quick` wrote this up to release 0.2.0.
    Replaced,
}

impl Header {
    /// The size of the disk that the backup restores.
    pub fn size(&self) -> u64 {
        let (Self::Diff(Diff { size, .. }) | Self::Full(Full { size, .. })) = self;
        *size
    }

    /// The snapshot that the backup restores.
    pub fn snapshot(&self) -> Option<&str> {
        match self {
            Self::Diff(diff) => Some(&diff.to),
            Self::Full(full) => full.snapshot.as_deref(),
        }
    }

    /// Whether the disk that the backup restores must be marked.
    pub fn may_have_lost_data(&self) -> bool {
        let (Self::Diff(Diff { may_have_lost_data, .. }) | Self::Full(Full { may_have_lost_data, .. })) =
            self;
        *may_have_lost_data
    }

    /// What comes before the records, and what comes after them.
    fn magic(&self) -> (&'static [u8], &'static [u8]) {
        match (self, self.may_have_lost_data()) {
            (Self::Diff(_), false) => (DIFF_MAGIC, &[]),
            (Self::Diff(_), true) => (MARKED_DIFF_MAGIC, &[]),
            (Self::Full(_), false) => (FULL_MAGIC, FULL_MAGIC),
            (Self::Full(_), true) => (MARKED_FULL_MAGIC, MARKED_FULL_MAGIC),
        }
    }

    /// The names are repeated in messages, as parts of commands.
    fn has_plain_names(&self) -> bool {
        self.snapshot().is_none_or(is_plain_name)
            && match self {
                Self::Diff(diff) => is_plain_name(&diff.source) && is_plain_name(&diff.from),
                Self::Full(full) => is_plain_name(&full.source),
            }
    }

    /// Whether the change is one request's worth of whole blocks of the disk. A [`Checksum`] can follow no other.
    fn allows(&self, range: &Range<u64>) -> bool {
        let is_boundary = |offset: u64| offset.is_multiple_of(BLOCK_BYTES as u64) || offset == self.size();
        range.end <= self.size()
            && (1..=MAX_RECORD_BYTES.into()).contains(&(range.end - range.start))
            && is_boundary(range.start)
            && is_boundary(range.end)
    }
}

impl Record<'_> {
    /// The bytes of the disk that the record changes.
    pub fn range(&self) -> Range<u64> {
        match *self {
            Self::Data { offset, data } => offset..offset.saturating_add(data.len() as u64),
            Self::Zeroes { offset, length } => offset..offset.saturating_add(length.into()),
            Self::Diff(_) | Self::BareFull { .. } | Self::Full(_) | Self::End => 0..0,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum DiffError {
    #[error("it is not a backup that this version can read\n  next:  make one with paddock disk export")]
    Foreign,
    #[error("the backup is damaged or cut short\n  next:  fetch it again, or export it again")]
    Damaged,
    #[error(
        "more bytes follow the backup's end\n  next:  keep each backup in a file of its own, and restore them one by one"
    )]
    Overlong,
    #[error("its parts are not a full backup and whole diffs of one disk")]
    NoChain,
    #[error("its parts do not add up to the snapshot that was backed up")]
    OtherContents,
    #[error(transparent)]
    File(io::Error),
}

impl From<io::Error> for DiffError {
    fn from(error: io::Error) -> Self {
        if error.kind() == io::ErrorKind::UnexpectedEof { Self::Damaged } else { Self::File(error) }
    }
}

pub struct Writer<W> {
    file: W,
    trailer: &'static [u8],
    body: Vec<u8>,
    checksum: u64,
    written: u64,
}

impl<W: Write> Writer<W> {
    pub fn new(mut file: W, header: Header) -> io::Result<Self> {
        let (magic, trailer) = header.magic();
        file.write_all(magic)?;
        let mut writer = Self { file, trailer, body: Vec::new(), checksum: 0, written: magic.len() as u64 };
        writer.push(&match header {
            Header::Diff(diff) => Record::Diff(diff),
            Header::Full(full) => Record::Full(full),
        })?;
        Ok(writer)
    }

    pub fn push(&mut self, record: &Record) -> io::Result<()> {
        self.encode(record);
        self.write_body()
    }

    fn encode(&mut self, record: &Record) {
        self.body.clear();
        postcard::to_io(record, &mut self.body).expect("records are plain data");
    }

    fn write_body(&mut self) -> io::Result<()> {
        self.file.write_all(&(self.body.len() as u64).to_le_bytes())?;
        self.checksum = xxh3_64_with_seed(&self.body, self.checksum);
        self.file.write_all(&self.checksum.to_le_bytes())?;
        self.written += (FRAME_BYTES + self.body.len()) as u64;
        self.file.write_all(&self.body)
    }

    /// Without this, no reader accepts the backup.
    pub fn finish(mut self) -> io::Result<()> {
        self.encode(&Record::End);
        if is_whole_sectors(self.written + (FRAME_BYTES + self.body.len() + self.trailer.len()) as u64) {
            // The readers of all releases ignore what follows a record in its body.
            self.body.push(0);
        }
        self.write_body()?;
        self.file.write_all(self.trailer)?;
        self.file.flush()
    }
}

/// A backup that is being read. Each change that it hands over is intact, but the backup is known to be whole only once
/// [`next_change`](Self::next_change) has returned `None`.
pub trait Changes {
    fn header(&self) -> &Header;

    /// The next [`Record::Data`] or [`Record::Zeroes`], or `None` at a valid end of the backup.
    fn next_change(&mut self) -> Result<Option<Record<'_>>, DiffError>;
}

pub struct Reader<R> {
    file: R,
    header: Header,
    trailer: &'static [u8],
    body: Vec<u8>,
    checksum: u64,
    /// Where the last change ended.
    reached: u64,
}

impl<R: Read> Reader<R> {
    pub fn new(mut file: R) -> Result<Self, DiffError> {
        let (magic, mut body) = (read_array(&mut file)?, Vec::new());
        if ![DIFF_MAGIC, MARKED_DIFF_MAGIC, FULL_MAGIC, MARKED_FULL_MAGIC, BARE_FULL_MAGIC].contains(&&magic)
        {
            return Err(DiffError::Foreign);
        }
        let checksum = read_record(&mut file, &mut body, 0)?;
        // An earlier release's header ends before the pool or the mark, which then read as `None` and `false`.
        body.extend([0; 2]);
        let (header, bare_magic) = match postcard::from_bytes(&body) {
            Ok(Record::Diff(diff)) => (Header::Diff(diff), None),
            Ok(Record::Full(full)) => (Header::Full(full), None),
            Ok(Record::BareFull { source, snapshot, size }) => {
                let full = Full { source, snapshot, size, settings: None, may_have_lost_data: false };
                (Header::Full(full), Some(&BARE_FULL_MAGIC[..]))
            }
            _ => return Err(DiffError::Damaged),
        };
        let (expected, trailer) = bare_magic.map_or(header.magic(), |it| (it, it));
        if magic != expected || !header.has_plain_names() {
            return Err(DiffError::Damaged);
        }
        Ok(Self { file, header, trailer, body, checksum, reached: 0 })
    }
}

impl<R: Read> Changes for Reader<R> {
    fn header(&self) -> &Header {
        &self.header
    }

    fn next_change(&mut self) -> Result<Option<Record<'_>>, DiffError> {
        self.checksum = read_record(&mut self.file, &mut self.body, self.checksum)?;
        match postcard::from_bytes(&self.body) {
            Ok(change @ (Record::Data { .. } | Record::Zeroes { .. }))
                if self.header.allows(&change.range()) && self.reached <= change.range().start =>
            {
                self.reached = change.range().end;
                Ok(Some(change))
            }
            Ok(Record::End) => {
                let (trailer, mut rest) = (self.trailer, Vec::new());
                self.file.by_ref().take(trailer.len() as u64 + 1).read_to_end(&mut rest)?;
                match rest.strip_prefix(trailer) {
                    Some([]) => Ok(None),
                    Some(_) => Err(DiffError::Overlong),
                    None => Err(DiffError::Damaged),
                }
            }
            _ => Err(DiffError::Damaged),
        }
    }
}

/// Fills `body`, and returns its checksum. `previous` is that of the record before.
fn read_record(file: &mut impl Read, body: &mut Vec<u8>, previous: u64) -> Result<u64, DiffError> {
    let (length, checksum) = (u64::from_le_bytes(read_array(file)?), u64::from_le_bytes(read_array(file)?));
    let length = usize::try_from(length).ok().filter(|&length| length <= 2 * MAX_RECORD_BYTES as usize);
    body.resize(length.ok_or(DiffError::Damaged)?, 0);
    file.read_exact(body)?;
    if xxh3_64_with_seed(body, previous) == checksum { Ok(checksum) } else { Err(DiffError::Damaged) }
}

fn read_array<const BYTES: usize>(file: &mut impl Read) -> io::Result<[u8; BYTES]> {
    let mut bytes = [0; BYTES];
    file.read_exact(&mut bytes).map(|()| bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZE: u64 = 1 << 30;

    fn write(to: &str, changes: &[Record]) -> Vec<u8> {
        let (source, from, checksum) = ("vm".into(), "monday".into(), Checksum::default());
        let diff = Diff {
            source,
            from,
            to: to.into(),
            size: SIZE,
            check: Check::Whole,
            checksum,
            may_have_lost_data: false,
        };
        write_with(Header::Diff(diff), changes)
    }

    fn full(may_have_lost_data: bool) -> Header {
        Header::Full(Full {
            source: "vm".into(),
            snapshot: None,
            size: SIZE,
            settings: None,
            may_have_lost_data,
        })
    }

    fn write_with(header: Header, changes: &[Record]) -> Vec<u8> {
        let mut file = Vec::new();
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
        let [old, new] = [&[1; 4096], &[2; 4096]]
            .map(|data| write("tuesday", &[0, 4096].map(|offset| Record::Data { offset, data })));
        for cut in 0..old.len() {
            let mixed = [&old[..cut], &new[cut..]].concat();
            assert_eq!(check(&mixed).is_ok(), mixed == old || mixed == new, "cut at byte {cut}");
        }
    }

    #[test]
    fn no_backup_has_the_length_of_a_raw_image() {
        for length in 1..=1024 {
            let Header::Full(full) = full(false) else { unreachable!() };
            let header = Header::Full(Full { size: length as u64, ..full });
            let file = write_with(header, &[Record::Data { offset: 0, data: &vec![1; length] }]);
            assert!(!is_whole_sectors(file.len() as u64), "{length} bytes of data");
            check(&file).unwrap();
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
        assert!(read("tuesday", zeroes(SIZE - 4096, 4096)).is_ok());
        assert!(read("no such/name", zeroes(0, 4096)).is_err());
        assert!(check(&write("tuesday", &[zeroes(0, 8192), zeroes(4096, 4096)])).is_err());
        for (offset, length) in
            [(SIZE, 4096), (0, 0), (0, MAX_RECORD_BYTES + 4096), (u64::MAX, 1), (0, 512), (512, 3584)]
        {
            assert!(
                read("tuesday", zeroes(offset, length)).is_err(),
                "{length} bytes at {offset} were accepted"
            );
        }
    }

    #[test]
    fn a_backup_that_is_cut_or_damaged_at_any_byte_is_refused() {
        let changes = [Record::Data { offset: 4096, data: &[1; 4096] }];
        let [plain, marked] = [false, true].map(|mark| write_with(full(mark), &changes));
        for mut file in [write("tuesday", &changes), plain, marked] {
            check(&file).unwrap();
            for at in 0..file.len() {
                assert!(check(&file[..at]).is_err(), "cut at byte {at}");
                file[at] ^= 1;
                assert!(check(&file).is_err(), "damaged at byte {at}");
                file[at] ^= 1;
            }
        }
    }
}
