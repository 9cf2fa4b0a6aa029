//! Sizes as operators write and read them. The command line and the configuration files share this parser,
//! so that `50G` is the same number of bytes everywhere.

#[derive(Debug, thiserror::Error)]
#[error("`{0}` is not a size; write one like 512, 4K, 64M or 50G")]
pub struct SizeError(String);

/// Parses a size in bytes. Every suffix is a power of 1024, so `1K`, `1KB` and `1KiB` are the same.
pub fn parse_size(text: &str) -> Result<u64, SizeError> {
    parse_size::Config::new().with_binary().parse_size(text).map_err(|_| SizeError(text.to_owned()))
}

/// Parses the size of a store or of its memory. One without a unit is in bytes, so `500` would make a drive that is always full.
pub fn parse_capacity(text: &str) -> Result<u64, String> {
    match parse_size(text).map_err(|error| error.to_string())? {
        bytes if bytes < 1 << 20 => Err(format!("that is only {}; give a size such as 500G", size(bytes))),
        bytes => Ok(bytes),
    }
}

/// Formats a number of bytes with a binary unit and at most one decimal place, such as `1.5 GiB`.
pub fn size(bytes: u64) -> String {
    humansize::format_size(bytes, humansize::BINARY.decimal_places(1))
}
