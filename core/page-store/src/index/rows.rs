//! Items of a sorted map as rows of [columns](super::column). Neighbours have much in common, so a row takes about 25
//! bytes. Memory and the journal's images both have them so.

use std::ops::Range;
use std::{array, iter};

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::column::{Column, Survey, Writer, touch};

const KEY_FIELDS: usize = 3;
const VALUE_FIELDS: usize = 4;
const FIELDS: usize = KEY_FIELDS + VALUE_FIELDS;
const MAX_ROW_BYTES: usize = 8 * FIELDS;
/// The rows' memory grows by this many at a time.
const SPARE_ROWS: usize = 8;
const STEPS_PER_TOUCH: usize = 4;

pub(crate) type Row = [u64; FIELDS];
/// Tuples compare faster than arrays.
pub(crate) type RowKey = (u64, u64, u64);

/// Something that consists of a few numbers. A key sorts as its numbers do.
pub(crate) trait Fields<const N: usize>: Copy {
    fn to_fields(self) -> [u64; N];

    /// Takes any numbers, since a drive may hold any. Bits that mean nothing are dropped.
    fn from_fields(fields: [u64; N]) -> Self;
}

#[inline]
pub(crate) fn to_key(key: impl Fields<KEY_FIELDS>) -> RowKey {
    key.to_fields().into()
}

#[inline]
pub(crate) fn to_row<K: Fields<KEY_FIELDS>, V: Fields<VALUE_FIELDS>>(&(key, value): &(K, V)) -> Row {
    let ([a, b, c], [d, e, f, g]) = (key.to_fields(), value.to_fields());
    [a, b, c, d, e, f, g]
}

#[inline]
pub(crate) fn from_row<K: Fields<KEY_FIELDS>, V: Fields<VALUE_FIELDS>>([a, b, c, value @ ..]: Row) -> (K, V) {
    (K::from_fields([a, b, c]), V::from_fields(value))
}

#[derive(Clone, Debug)]
pub(crate) struct Rows {
    bytes: Vec<u8>,
    len: usize,
    columns: [Column; FIELDS],
    /// Where each column begins in a row, and where the row ends.
    offsets: [u8; FIELDS + 1],
}

impl Rows {
    pub(crate) fn pack(rows: &[Row]) -> Self {
        let mut surveys = [Survey::EMPTY; FIELDS];
        rows.iter().for_each(|&row| iter::zip(&mut surveys, row).for_each(|(survey, it)| survey.add(it)));
        let mut packed = Self::new(surveys.map(Survey::column), rows.len());
        let length = packed.len * packed.row_bytes();
        let mut bytes = vec![0; length + 8];
        let mut writer = Writer::new(&mut bytes);
        rows.iter().for_each(|row| packed.write(row, &mut writer));
        bytes.truncate(length);
        packed.bytes = bytes;
        packed
    }

    /// The number of rows, the columns, and the rows.
    fn encode(&self) -> Vec<u8> {
        let mut buffer = [0; 4 + FIELDS * Column::MAX_DESCRIPTION_BYTES + 8];
        let mut head = Writer::new(&mut buffer);
        head.bytes(&u32::try_from(self.len).expect("a record is short").to_le_bytes());
        self.columns.into_iter().for_each(|column| head.describe(column));
        [head.finish(), &self.bytes].concat()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let ((&len, mut bytes), mut columns) = (bytes.split_first_chunk()?, [Column::default(); FIELDS]);
        for column in &mut columns {
            *column = Column::take_description(&mut bytes)?;
        }
        let rows = Self::new(columns, u32::from_le_bytes(len) as usize);
        // Rows without bytes are all the same, so there can be only one.
        let is_whole = bytes.len() == rows.len * rows.row_bytes() && rows.len <= bytes.len().max(1);
        is_whole.then_some(Self { bytes: bytes.to_vec(), ..rows })
    }

    pub(crate) fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub(crate) fn key(&self, at: usize) -> RowKey {
        self.first_fields(at).into()
    }

    #[inline]
    pub(crate) fn row(&self, at: usize) -> Row {
        self.first_fields(at)
    }

    pub(crate) fn range(&self, range: Range<usize>) -> impl ExactSizeIterator<Item = Row> {
        range.map(|at| self.row(at))
    }

    /// A copy of some of the rows.
    pub(crate) fn slice(&self, range: Range<usize>) -> Self {
        let bytes = self.bytes[range.start * self.row_bytes()..range.end * self.row_bytes()].to_vec();
        Self { bytes, len: range.len(), ..*self }
    }

    /// Sets one field of every value to zero.
    pub(crate) fn clear_field(&mut self, field: usize) {
        let (column, row_bytes) = (KEY_FIELDS + field, self.row_bytes());
        let place = usize::from(self.offsets[column])..self.offsets[column + 1].into();
        self.columns[column].clear_common();
        if !place.is_empty() {
            self.bytes.chunks_mut(row_bytes).for_each(|row| row[place.clone()].fill(0));
        }
    }

    /// How many rows there are before the first that `is_before` does not hold for.
    pub(crate) fn partition_point(&self, is_before: impl Fn(RowKey) -> bool) -> usize {
        let (mut low, mut high) = (0, self.len);
        while low < high {
            // Each step waits for the memory of its row. So the rows that the next few may need are fetched side by side.
            let rows = &self.bytes[low * self.row_bytes()..high * self.row_bytes()];
            touch(rows, rows.len() >> STEPS_PER_TOUCH);
            for _ in 0..STEPS_PER_TOUCH {
                let middle = usize::midpoint(low, high);
                if middle < high && is_before(self.key(middle)) { low = middle + 1 } else { high = middle }
            }
        }
        low
    }

    /// Whether the row can be stored without widening a column.
    pub(crate) fn fits(&self, row: &Row) -> bool {
        iter::zip(&self.columns, row).all(|(column, &number)| column.fits(number))
    }

    /// Puts rows that [fit](Self::fits) in the place of others.
    pub(crate) fn splice(&mut self, old: Range<usize>, new: &[Row]) {
        let (row_bytes, old_end) = (self.row_bytes(), self.bytes.len());
        if new.len() != old.len() {
            self.len = self.len + new.len() - old.len();
            let (end, spare) = (self.len * row_bytes, SPARE_ROWS * row_bytes);
            if end > self.bytes.capacity() {
                self.bytes.reserve_exact(end + spare - old_end);
            }
            self.bytes.resize(end.max(old_end), 0);
            self.bytes.copy_within(old.end * row_bytes..old_end, (old.start + new.len()) * row_bytes);
            self.bytes.truncate(end);
            if self.bytes.capacity() > end + 2 * spare {
                self.bytes.shrink_to_fit();
            }
        }
        for (at, row) in (old.start..).zip(new) {
            let mut buffer = [0; MAX_ROW_BYTES + 8];
            let mut writer = Writer::new(&mut buffer);
            self.write(row, &mut writer);
            self.bytes[at * row_bytes..][..row_bytes].copy_from_slice(writer.finish());
        }
    }

    fn new(columns: [Column; FIELDS], len: usize) -> Self {
        let width_before = |field| columns[..field].iter().map(|column| column.width()).sum::<usize>();
        let offsets = array::from_fn(|field| width_before(field).try_into().expect("a row is short"));
        Self { bytes: Vec::new(), len, columns, offsets }
    }

    #[inline]
    fn row_bytes(&self) -> usize {
        self.offsets[FIELDS].into()
    }

    #[inline(always)]
    fn first_fields<const N: usize>(&self, at: usize) -> [u64; N] {
        let (row, mut fields) = (&self.bytes[at * self.row_bytes()..], [0; N]);
        for (nth, field) in fields.iter_mut().enumerate() {
            *field = self.columns[nth].read(&row[self.offsets[nth].into()..]);
        }
        fields
    }

    #[inline]
    fn write(&self, row: &Row, writer: &mut Writer) {
        iter::zip(&self.columns, row).for_each(|(&column, &number)| writer.number(column, number));
    }
}

impl Serialize for Rows {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.encode())
    }
}

impl<'de> Deserialize<'de> for Rows {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::decode(Deserialize::deserialize(deserializer)?)
            .ok_or_else(|| D::Error::custom("malformed rows"))
    }
}
