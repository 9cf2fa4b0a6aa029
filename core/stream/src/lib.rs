//! The buffers of a server whose requests and replies travel in a byte stream, as with NBD and NVMe/TCP.

mod cover;
mod outbox;
mod payload;
mod portion;

pub use cover::Cover;
pub use outbox::Outbox;
pub use payload::Payload;
pub use portion::Portion;

/// Splits the first bytes off `input`.
pub fn take<'a>(input: &mut &'a [u8], at_most: usize) -> &'a [u8] {
    let (part, rest) = input.split_at(at_most.min(input.len()));
    *input = rest;
    part
}
