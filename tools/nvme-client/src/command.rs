//! Builds commands. Offsets and lengths are in bytes, and are multiples of 512.

use std::borrow::Cow;

use bytes::BufMut;

/// A submission queue entry, and the data in its capsule.
#[derive(Clone, Debug)]
pub struct Command<'a> {
    pub dwords: [u32; 16],
    pub data: Cow<'a, [u8]>,
}

impl<'a> Command<'a> {
    /// A command for the first namespace.
    pub fn new(opcode: u8) -> Self {
        const USES_DESCRIPTORS: u32 = 1 << 14;
        Self { dwords: [0; 16], data: Cow::default() }
            .with(0, u32::from(opcode) | USES_DESCRIPTORS)
            .with(1, 1)
            .expecting(0)
    }

    /// Asks for the I/O queue of a controller, or else for a new controller.
    pub fn connect(nqn: &str, controller: Option<u16>) -> Self {
        let mut data = vec![1; 16];
        data.put_u16_le(controller.unwrap_or(0xffff));
        for (at, name) in [(256, nqn), (512, "nqn.2027-01.localhost:test"), (1024, "")] {
            data.resize(at, 0);
            data.put_slice(name.as_bytes());
        }
        Self::new(0x7f).with(10, u32::from(controller.is_some()) << 16).with(11, 1023).carrying(data)
    }

    /// Sets the controller's configuration. Disabling it is a reset.
    pub fn enable(is_on: bool) -> Self {
        Self::new(0x7f).with(1, 0).with(11, 0x14).with(12, 0x46_0000 | u32::from(is_on))
    }

    /// Tells the controller that the host is done with it.
    pub fn shut_down() -> Self {
        Self::enable(true).with(12, 0x46_4001)
    }

    pub fn identify(page: u32) -> Self {
        Self::new(6).with(10, page).expecting(4096)
    }

    pub fn read(offset: u64, length: u32) -> Self {
        Self::new(2).at(offset, length).expecting(length)
    }

    pub fn write(offset: u64, data: &'a [u8]) -> Self {
        Self::new(1).at(offset, length_of(data)).carrying(data)
    }

    pub fn write_zeroes(offset: u64, length: u32) -> Self {
        Self::new(8).at(offset, length)
    }

    /// Takes offsets and lengths.
    pub fn deallocate(ranges: &[(u64, u32)]) -> Self {
        let mut data = Vec::new();
        for &(offset, length) in ranges {
            data.put_u32_le(0);
            data.put_u32_le(length / 512);
            data.put_u64_le(offset / 512);
        }
        Self::new(9).with(10, length_of(ranges) - 1).with(11, 4).carrying(data)
    }

    #[must_use]
    pub fn with(mut self, dword: usize, value: u32) -> Self {
        self.dwords[dword] = value;
        self
    }

    #[must_use]
    pub fn with_id(self, id: u16) -> Self {
        let first = self.dwords[0] & 0xffff | u32::from(id) << 16;
        self.with(0, first)
    }

    #[must_use]
    pub fn expecting(self, length: u32) -> Self {
        self.with(8, length).with(9, 0x5a << 24)
    }

    #[must_use]
    pub fn carrying(self, data: impl Into<Cow<'a, [u8]>>) -> Self {
        let data = data.into();
        Self { dwords: self.with(8, length_of(&data)).with(9, 1 << 24).dwords, data }
    }

    /// The capsule, up to its data.
    pub fn header(&self) -> [u8; 72] {
        let mut header = [0; 72];
        let mut out = &mut header[..];
        out.put_slice(&[4, 0, 72, if self.data.is_empty() { 0 } else { 72 }]);
        out.put_u32_le(72 + length_of(&self.data));
        for dword in self.dwords {
            out.put_u32_le(dword);
        }
        header
    }

    fn at(self, offset: u64, length: u32) -> Self {
        let sector = offset / 512;
        self.with(10, (sector & 0xffff_ffff) as u32)
            .with(11, (sector >> 32) as u32)
            .with(12, length / 512 - 1)
    }
}

fn length_of<T>(items: &[T]) -> u32 {
    items.len().try_into().expect("a capsule is short")
}
