//! What a guest's request costs a gateway, in the same terms for every front end.

/// The most data that one request may read or write.
pub const MAX_REQUEST_BYTES: u32 = 32 << 20;

/// Charged for every request, so that a flood of requests without data is bounded too.
const OVERHEAD_BYTES: usize = 1024;
/// Roughly how many bytes of a disk are covered by one byte of stamps in memory.
const DISK_BYTES_PER_STAMP_BYTE: usize = 256;

/// What a request will take if it is admitted. A front end works this out from the request's header, before it
/// allocates anything for the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestCost {
    /// Held until the reply has been sent.
    pub memory_bytes: usize,
    /// False for a request that the front end answers by itself, such as a flush or an invalid request.
    pub needs_disk: bool,
}

impl RequestCost {
    /// The cost of a request that the front end answers by itself.
    pub const NO_IO: Self = Self { memory_bytes: OVERHEAD_BYTES, needs_disk: false };

    /// The cost of a read or a write.
    pub fn of_data(length: u32) -> Self {
        Self { memory_bytes: OVERHEAD_BYTES + length as usize, needs_disk: true }
    }

    /// The cost of a request that covers a range but carries none of its data: zeroing, or block status.
    pub fn of_range(length: u32) -> Self {
        Self { memory_bytes: OVERHEAD_BYTES + length as usize / DISK_BYTES_PER_STAMP_BYTE, needs_disk: true }
    }
}
