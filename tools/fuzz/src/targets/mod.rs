pub mod consensus;
pub mod diff;
pub mod membership;
pub mod nbd;
pub mod replica;
pub mod store;
pub mod virtqueue;
