//! Recognises files that are no raw images. A raw image has no signature, so any file would pass for one.

use std::path::Path;

use paddock_diff::{BARE_FULL_MAGIC, FULL_MAGIC, MARKED_FULL_MAGIC, rbd};

use self::Format::{Archive, Compressed, Diff, Full, Image, Other, RbdDiff, RbdImage};
use self::Place::{At, BeforeEnd};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Format {
    /// With the name by which `qemu-img` knows it.
    Image(&'static str),
    /// With the program that unpacks it.
    Compressed(&'static str),
    Archive(&'static str),
    /// What `disk export --since` writes.
    Diff,
    /// What `disk export` writes to a pipe.
    Full,
    /// What Ceph's `rbd export-diff` writes.
    RbdDiff,
    /// What `rbd export --export-format 2` writes.
    RbdImage,
    /// With what it is, and its article.
    Other(&'static str),
}

enum Place {
    At(usize),
    BeforeEnd(usize),
}

/// Every signature lies within this many bytes of a file's start or end.
pub(super) const SIGNATURE_BYTES: usize = 512;

const SIGNATURES: &[(Format, Place, &[u8])] = &[
    // These come first, because the data in a backup may have any other signature.
    (Diff, At(0), b"paddock diff "),
    (Full, At(0), b"paddock full "),
    (RbdDiff, At(0), rbd::DIFF_SIGNATURE),
    (RbdImage, At(0), rbd::IMAGE_SIGNATURE),
    (Image("qcow"), At(0), b"QFI\xfb\0\0\0\x01"),
    (Image("qcow2"), At(0), b"QFI\xfb"),
    (Image("qed"), At(0), b"QED\0"),
    (Image("vmdk"), At(0), b"KDMV"),
    (Image("vmdk"), At(0), b"COWD"),
    (Image("vmdk"), At(0), b"# Disk DescriptorFile"),
    (Image("vhdx"), At(0), b"vhdxfile"),
    (Image("vpc"), At(0), b"conectix"),
    (Image("vpc"), BeforeEnd(512), b"conectix"),
    (Image("vpc"), BeforeEnd(511), b"conectix"),
    (Image("vdi"), At(64), b"\x7f\x10\xda\xbe"),
    (Image("parallels"), At(0), b"WithoutFreeSpace"),
    (Image("parallels"), At(0), b"WithouFreSpacExt"),
    (Image("bochs"), At(0), b"Bochs Virtual HD Image"),
    (Image("cloop"), At(0), b"#!/bin/sh\n#V2.0 Format"),
    (Image("dmg"), BeforeEnd(512), b"koly\0\0\0\x04"),
    (Compressed("gzip"), At(0), b"\x1f\x8b\x08"),
    (Compressed("xz"), At(0), b"\xfd7zXZ\0"),
    (Compressed("lzma"), At(0), b"\x5d\0\0\x80\0"),
    (Compressed("zstd"), At(0), b"\x28\xb5\x2f\xfd"),
    (Compressed("zstd"), At(0), b"\x50\x2a\x4d\x18"),
    (Compressed("bzip2"), At(4), b"1AY&SY"),
    (Compressed("lz4"), At(0), b"\x04\x22\x4d\x18"),
    (Compressed("lz4"), At(0), b"\x02\x21\x4c\x18"),
    (Compressed("lzop"), At(0), b"\x89LZO\0"),
    (Compressed("lzip"), At(0), b"LZIP\x01"),
    (Archive("tar"), At(257), b"ustar"),
    (Archive("zip"), At(0), b"PK\x03\x04"),
    (Archive("7z"), At(0), b"7z\xbc\xaf\x27\x1c"),
    (Archive("rar"), At(0), b"Rar!\x1a\x07"),
    (Archive("cpio"), At(0), b"07070"),
    (Archive("vma"), At(0), b"VMA\0"),
    (Other("a Partclone image"), At(0), b"partclone-image"),
    (Other("a Windows image"), At(0), b"MSWIM\0"),
    (Other("an Android sparse image"), At(0), b"\x3a\xff\x26\xed"),
    (Other("an XML document"), At(0), b"<?xml "),
    (Other("a web page"), At(0), b"<!DOCTYPE "),
    (Other("a web page"), At(0), b"<!doctype "),
    (Other("a web page"), At(0), b"<HTML"),
    (Other("a web page"), At(0), b"<html"),
    (Full, BeforeEnd(FULL_MAGIC.len()), FULL_MAGIC),
    (Full, BeforeEnd(MARKED_FULL_MAGIC.len()), MARKED_FULL_MAGIC),
    (Full, BeforeEnd(BARE_FULL_MAGIC.len()), BARE_FULL_MAGIC),
];

/// The endings of names by which people and programs would take a file for something that Paddock does not write.
const EXTENSIONS: &[&str] = &[
    "qcow", "qcow2", "qed", "vmdk", "vhd", "vhdx", "vdi", "ova", "gz", "xz", "lzma", "zst", "bz2", "lz4",
    "lzo", "lz", "tar", "tgz", "zip", "7z",
];

impl Format {
    /// Goes by a file's first and last bytes. `None` for what may be a raw image.
    pub(super) fn of(head: &[u8], tail: &[u8]) -> Option<Self> {
        let found = SIGNATURES.iter().find(|(_, place, signature)| {
            let bytes = match *place {
                At(offset) => head.get(offset..),
                BeforeEnd(bytes) => tail.len().checked_sub(bytes).map(|offset| &tail[offset..]),
            };
            bytes.is_some_and(|bytes| bytes.starts_with(signature))
        });
        let is_cut_within_magic = FULL_MAGIC.starts_with(head) || BARE_FULL_MAGIC.starts_with(head);
        let unsigned = is_cut_within_magic.then_some(Full).or(is_tar_header(head).then_some(Archive("tar")));
        found.map(|&(format, ..)| format).or(unsigned)
    }

    /// What the file is, and how to get it into the disk `name`, which is at `uri`. `file` is quoted for a shell.
    pub(super) fn explain(self, file: &str, name: &str, uri: &str) -> (String, String) {
        match self {
            Image(format) => (
                format!("an image in the format {format}"),
                format!(
                    "paddock disk create {name} SIZE; qemu-img convert -n -f {format} -O raw {file} '{uri}'"
                ),
            ),
            Compressed(program) => (
                format!("compressed with {program}"),
                format!("{program} -dc < {file} > {name}.raw, and import that"),
            ),
            Archive(kind) => {
                (format!("a {kind} archive"), "unpack it, and import the image in it".to_owned())
            }
            Diff => ("a diff between two snapshots".to_owned(), format!("paddock disk apply {file} {name}")),
            Full | RbdDiff | RbdImage => unreachable!("these are imported"),
            Other(what) => (what.to_owned(), "get a raw image, and import that".to_owned()),
        }
    }
}

/// The oldest format of tar has no signature, but each header has the sum of its bytes, in octal.
fn is_tar_header(head: &[u8]) -> bool {
    let Some(field) = head.get(148..156) else { return false };
    let sum = |bytes: &[u8]| bytes.iter().map(|&byte| u32::from(byte)).sum::<u32>();
    let stated = u32::from_str_radix(String::from_utf8_lossy(field).trim_matches([' ', '\0']), 8);
    stated == Ok(sum(head) - sum(field) + sum(&[b' '; 8]))
}

/// The ending of the name, if that promises another format.
pub(super) fn misleading_extension(path: &Path) -> Option<&'static str> {
    let extension = path.extension()?;
    EXTENSIONS.iter().copied().find(|known| extension.eq_ignore_ascii_case(known))
}
