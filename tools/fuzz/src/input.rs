//! The fuzzer's bytes, read as a series of choices. Once they are used up, every choice is the first.

#[derive(Clone, Copy)]
pub(crate) struct Input<'a>(pub(crate) &'a [u8]);

impl<'a> Input<'a> {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    /// The next bytes; fewer than were asked for if the input ends first.
    pub(crate) fn bytes(&mut self, count: usize) -> &'a [u8] {
        self.0.split_off(..count.min(self.0.len())).unwrap_or_default()
    }

    pub(crate) fn one_in(&mut self, count: u8) -> bool {
        self.byte() % count == count - 1
    }

    /// A number below `count`, which must be from 1 to 65,536.
    pub(crate) fn below(&mut self, count: usize) -> usize {
        let high = if count > 256 { self.byte() } else { 0 };
        usize::from(u16::from_be_bytes([high, self.byte()])) % count
    }

    pub(crate) fn choose<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.below(options.len())].clone()
    }

    /// A number of so many bits: mostly a small one, and otherwise a boundary value at which arithmetic tends to
    /// overflow.
    pub(crate) fn number(&mut self, bits: u32) -> u128 {
        let (kind, max) = (self.byte(), u128::MAX >> (u128::BITS - bits));
        let number = match kind {
            0..128 => u128::from(kind % 4),
            128..160 => self.byte().into(),
            160..192 => max - u128::from(kind % 2),
            192..240 => (1_u128 << (u32::from(self.byte()) % bits)) + u128::from(kind % 3) - 1,
            240.. => self.bytes(bits as usize / 8).iter().fold(0, |sum, &byte| sum << 8 | u128::from(byte)),
        };
        number & max
    }

    pub(crate) fn integer<T: TryFrom<u128>>(&mut self) -> T {
        let bits = u32::try_from(8 * size_of::<T>()).expect("it is an integer");
        T::try_from(self.number(bits)).ok().expect("it is unsigned")
    }

    /// Nearly always `usual`, and otherwise a number of the fuzzer's choice.
    pub(crate) fn mostly<T: TryFrom<u128>>(&mut self, usual: T) -> T {
        if self.one_in(16) { self.integer() } else { usual }
    }
}
