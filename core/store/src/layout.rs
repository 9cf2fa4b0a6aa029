pub(crate) const SECTOR_BYTES: usize = 512;
pub(crate) const PAGE_BYTES: usize = 4096;
pub(crate) const PAGE: u64 = 4096;
