//! A column stores several numbers in the fewest bytes that all of them fit: their common high bytes once, and then
//! only the low bytes of each. Unlike numbers of varying length, any one can be found without reading the others.

use std::hint::black_box;

const CACHE_LINE_BYTES: usize = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C, packed)]
pub(crate) struct Column {
    /// Its low bytes are zero.
    common: u64,
    width: u8,
}

/// Finds the column for the numbers that it is shown.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Survey {
    in_any: u64,
    in_all: u64,
}

/// Writes numbers into a buffer that has eight bytes more than they need.
pub(crate) struct Writer<'a> {
    buffer: &'a mut [u8],
    length: usize,
}

impl Survey {
    pub(crate) const EMPTY: Self = Self { in_any: 0, in_all: u64::MAX };

    #[inline]
    pub(crate) fn add(&mut self, number: u64) {
        *self = Self { in_any: self.in_any | number, in_all: self.in_all & number };
    }

    pub(crate) fn column(self) -> Column {
        let width = width_of(self.in_any & !self.in_all);
        Column { common: self.in_any & !low_bytes(width), width }
    }
}

impl Column {
    /// The most that [`Writer::describe`] writes.
    pub(crate) const MAX_DESCRIPTION_BYTES: usize = 9;

    /// Reads what [`Writer::describe`] has written, and moves on behind it.
    pub(crate) fn take_description(bytes: &mut &[u8]) -> Option<Self> {
        let widths = *bytes.split_off_first()?;
        let (width, common_width) = (widths & 15, widths >> 4);
        (width + common_width <= 8).then_some(())?;
        let common = (first_word(bytes) & low_bytes(common_width)).unbounded_shl(8 * u32::from(width));
        bytes.split_off(..usize::from(common_width)).map(|_| Self { common, width })
    }

    /// The bytes that each number takes.
    #[inline]
    pub(crate) fn width(self) -> usize {
        self.width.into()
    }

    #[inline]
    pub(crate) fn fits(self, number: u64) -> bool {
        number & !low_bytes(self.width) == { self.common }
    }

    pub(crate) fn clear_common(&mut self) {
        self.common = 0;
    }

    /// The number that these bytes begin with.
    #[inline]
    pub(crate) fn read(self, bytes: &[u8]) -> u64 {
        self.common | first_word(bytes) & low_bytes(self.width)
    }
}

impl<'a> Writer<'a> {
    pub(crate) fn new(buffer: &'a mut [u8]) -> Self {
        Self { buffer, length: 0 }
    }

    /// One byte with the width and the number of common bytes, and then those.
    pub(crate) fn describe(&mut self, Column { common, width }: Column) {
        let common = common.unbounded_shr(8 * u32::from(width));
        self.bytes(&[width_of(common) << 4 | width]);
        self.number(Column { common: 0, width: width_of(common) }, common);
    }

    #[inline]
    pub(crate) fn number(&mut self, column: Column, number: u64) {
        self.buffer[self.length..][..8].copy_from_slice(&number.to_le_bytes());
        self.length += column.width();
    }

    #[inline]
    pub(crate) fn bytes(&mut self, bytes: &[u8]) {
        self.buffer[self.length..][..bytes.len()].copy_from_slice(bytes);
        self.length += bytes.len();
    }

    pub(crate) fn finish(self) -> &'a [u8] {
        &self.buffer[..self.length]
    }
}

/// Has the processor begin to fetch the memory at each `step` of these bytes.
#[inline]
pub(super) fn touch(bytes: &[u8], step: usize) {
    let (mut sum, mut at) = (0, 0);
    while let Some(byte) = bytes.get(at) {
        (sum, at) = (sum ^ byte, at + step.max(CACHE_LINE_BYTES));
    }
    black_box(sum);
}

fn width_of(number: u64) -> u8 {
    (u64::BITS - number.leading_zeros()).div_ceil(8).try_into().expect("a number has eight bytes")
}

#[inline]
fn low_bytes(count: u8) -> u64 {
    !u64::MAX.unbounded_shl(8 * u32::from(count))
}

/// Missing bytes count as zeroes.
#[inline]
fn first_word(bytes: &[u8]) -> u64 {
    match bytes.first_chunk() {
        Some(&word) => u64::from_le_bytes(word),
        None => bytes.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}
