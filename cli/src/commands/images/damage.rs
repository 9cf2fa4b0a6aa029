//! What shows that a raw image is damaged or cut short. It has no checksum of its own, so only its user's proves it sound.

use std::io::Cursor;
use std::path::Path;
use std::str::FromStr;

use gptman::GPTHeader;
use paddock_admin_types::{Kind, Problem};
use ring::digest::Context;

use super::ImportOptions;
use super::lengths::{HEADER_BYTES, gpt_sector, stated_length};
use crate::context::Outcome;

/// What `--sha256` names.
#[derive(Clone, Copy)]
pub(crate) struct Sha256([u8; 32]);

/// Also takes a whole line of `sha256sum`, and a digest as registries write it.
impl FromStr for Sha256 {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let word = text.trim_start_matches('\u{feff}').split_whitespace().next().unwrap_or_default();
        let digits = word.strip_prefix("sha256:").unwrap_or(word);
        hex::FromHex::from_hex(digits)
            .map(Self)
            .map_err(|_| "give the 64 hexadecimal digits that sha256sum prints")
    }
}

impl Sha256 {
    pub(super) fn check(self, path: &Path, hashed: Context) -> Outcome {
        let found = hashed.finish();
        if found.as_ref() == self.0 {
            return Ok(());
        }
        Err(Problem::new(
            Kind::Invalid,
            "wrong_checksum",
            format!("{} has another checksum", path.display()),
        )
        .because(format!("its SHA-256 is {}", hex::encode(found)))
        .next("fetch it again; if it was compressed or converted, check the original with sha256sum instead"))
    }
}

/// Checks an image of `length` bytes against what its own headers say. `read` is given an offset and a length within it.
pub(super) fn check_headers(
    path: &Path,
    length: u64,
    wanted: &ImportOptions,
    mut read: impl FnMut(u64, u32) -> Outcome<Vec<u8>>,
) -> Outcome {
    let head = read(0, length.min(HEADER_BYTES).try_into().expect("headers are short"))?;
    let needed = stated_length(&head);
    if needed == 0 && wanted.size.is_none() && wanted.sha256.is_none() {
        let message = format!("{} has no partition table or file system that Paddock knows", path.display());
        return Err(Problem::new(Kind::Invalid, "unknown_contents", message)
            .because("nothing shows that it is a raw image, or that it is whole")
            .next("give its checksum with --sha256, or its exact length with --size; or add --raw"));
    }
    if length < needed {
        return Err(cut_short(path, format!("its partitions, volumes or file system need {needed} bytes")));
    }
    let Some(sector) = gpt_sector(&head) else { return Ok(()) };
    let damaged = |cause| {
        Problem::new(Kind::Invalid, "damaged_image", format!("{} is damaged", path.display()))
            .because(cause)
            .next("fetch it again, and let the download finish; if it is meant to be so, add --raw")
    };
    let parse = |bytes: &[u8]| GPTHeader::read_from(&mut Cursor::new(bytes)).ok();
    let first = parse(&head[sector..]).ok_or_else(|| damaged("the first header of its GPT is wrong"))?;
    // A download that has had its space reserved has the whole length, and zeroes at its end.
    let place = first.backup_lba.checked_mul(sector as u64).filter(|&at| at <= length.saturating_sub(512));
    match place.map(|at| read(at, 512)).transpose()?.and_then(|bytes| parse(&bytes)) {
        Some(second) if second.primary_lba == first.backup_lba => Ok(()),
        _ => Err(damaged("the second header of its GPT, at its end, is missing or wrong")),
    }
}

pub(super) fn cut_short(path: &Path, cause: String) -> Problem {
    Problem::new(Kind::Invalid, "wrong_size", format!("{} is cut short", path.display()))
        .because(cause)
        .next("fetch it again; if it was shortened on purpose, add --raw")
}
