//! What all structures on the device have in common.

/// The number of a 4 KiB page of the device.
pub type Page = u64;
