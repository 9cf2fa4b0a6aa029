//! Sizes and times as people write and read them.

use std::time::Duration;

#[derive(Debug, thiserror::Error)]
#[error("`{0}` is not a size; write one like 512, 4K, 64M or 50G")]
pub struct SizeError(String);

/// Reads a size whose suffix, if any, is a power of 1024.
pub fn parse_size(text: &str) -> Result<u64, SizeError> {
    parse_size::Config::new().with_binary().parse_size(text).map_err(|_| SizeError(text.to_owned()))
}

pub fn size(bytes: u64) -> String {
    humansize::format_size(bytes, humansize::BINARY.decimal_places(1))
}

pub fn milliseconds(span: Duration) -> f64 {
    span.as_micros() as f64 / 1e3
}

pub(crate) fn as_milliseconds<S: serde::Serializer>(span: &Duration, out: S) -> Result<S::Ok, S::Error> {
    out.serialize_f64(milliseconds(*span))
}
