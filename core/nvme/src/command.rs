//! Commands and their statuses, as the NVMe specifications number them.

pub(crate) const COMMAND_BYTES: usize = 64;

/// The opcode of the commands that only NVMe over Fabrics has, on any queue.
pub(crate) const FABRICS: u8 = 0x7f;

/// Kinds of descriptor, which say where a command's data is.
pub(crate) const IN_CAPSULE: u8 = 0x01;
const IN_DATA_PDUS: u8 = 0x5a;

/// A submission queue entry.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Command(pub(crate) [u8; COMMAND_BYTES]);

/// The status field of a completion, without its phase bit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status(pub u16);

impl Status {
    pub const SUCCESS: Self = Self(0);
    pub const INVALID_OPCODE: Self = Self::lasting(0x001);
    pub const INVALID_FIELD: Self = Self::lasting(0x002);
    pub const INVALID_NAMESPACE: Self = Self::lasting(0x00b);
    pub const OUT_OF_SEQUENCE: Self = Self::lasting(0x00c);
    pub const INVALID_DATA_LENGTH: Self = Self::lasting(0x00f);
    pub const INVALID_DESCRIPTOR: Self = Self::lasting(0x011);
    /// Linux turns this one into `EIO`.
    pub const DENIED: Self = Self::lasting(0x015);
    pub const INVALID_DATA_OFFSET: Self = Self::lasting(0x016);
    pub const WRITE_PROTECTED: Self = Self::lasting(0x020);
    pub const OUT_OF_RANGE: Self = Self::lasting(0x080);
    pub const CAPACITY_EXCEEDED: Self = Self::lasting(0x081);
    pub const TOO_MANY_EVENT_REQUESTS: Self = Self::lasting(0x105);
    pub const INVALID_LOG_PAGE: Self = Self::lasting(0x109);
    pub const INCOMPATIBLE_FORMAT: Self = Self::lasting(0x180);
    pub const BUSY: Self = Self(0x181);
    pub const INVALID_CONNECT: Self = Self::lasting(0x182);
    pub const INVALID_HOST: Self = Self::lasting(0x184);
    pub const UNRECOVERED_READ: Self = Self::lasting(0x281);

    const DO_NOT_RETRY: u16 = 1 << 14;

    const fn lasting(code: u16) -> Self {
        Self(code | Self::DO_NOT_RETRY)
    }

    #[must_use]
    pub const fn with_retry(self) -> Self {
        Self(self.0 & !Self::DO_NOT_RETRY)
    }
}

impl Command {
    pub(crate) fn opcode(&self) -> u8 {
        self.0[0]
    }

    /// Which command this is, if its opcode is [`FABRICS`].
    pub(crate) fn fabrics_kind(&self) -> u8 {
        self.0[4]
    }

    pub(crate) fn is_fused(&self) -> bool {
        self.0[1] & 0b11 != 0
    }

    pub(crate) fn id(&self) -> u16 {
        u16::from_le_bytes(self.field(2))
    }

    pub(crate) fn namespace(&self) -> u32 {
        self.dword(1)
    }

    pub(crate) fn dword(&self, number: usize) -> u32 {
        u32::from_le_bytes(self.field(4 * number))
    }

    /// The number in this double word and the next.
    pub(crate) fn qword(&self, number: usize) -> u64 {
        u64::from_le_bytes(self.field(4 * number))
    }

    pub(crate) fn field<const N: usize>(&self, at: usize) -> [u8; N] {
        field(&self.0, at)
    }

    /// Checks that the command brings just so many bytes, in a capsule that has `carried`.
    pub(crate) fn check_carries(&self, bytes: u32, carried: usize) -> Result<(), Status> {
        self.check_descriptor(IN_CAPSULE, bytes)?;
        if self.qword(6) != 0 {
            return Err(Status::INVALID_DATA_OFFSET);
        }
        if carried == bytes as usize { Ok(()) } else { Err(Status::INVALID_DATA_LENGTH) }
    }

    /// Checks that the host expects just so many bytes.
    pub(crate) fn check_expects(&self, bytes: u32) -> Result<(), Status> {
        self.check_descriptor(IN_DATA_PDUS, bytes)
    }

    fn check_descriptor(&self, kind: u8, bytes: u32) -> Result<(), Status> {
        if bytes > crate::MAX_DATA_BYTES {
            Err(Status::INVALID_FIELD)
        } else if self.0[39] != kind {
            Err(Status::INVALID_DESCRIPTOR)
        } else if self.dword(8) != bytes {
            Err(Status::INVALID_DATA_LENGTH)
        } else {
            Ok(())
        }
    }
}

pub(crate) fn field<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    *bytes[at..].first_chunk().expect("the caller has checked the length")
}
