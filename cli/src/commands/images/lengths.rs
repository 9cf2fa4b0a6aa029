//! How long a raw image must be, by its own partition table or file system.

/// The last header, which is that of btrfs, lies within this many bytes of an image's start.
pub(super) const HEADER_BYTES: u64 = 68 << 10;

/// Zero if nothing in the image's first bytes says.
pub(super) fn stated_length(head: &[u8]) -> u64 {
    [mbr, gpt, ext4, xfs, btrfs, ntfs, fat, exfat, iso_9660, squashfs, lvm, luks_1, luks_2]
        .into_iter()
        .filter_map(|length| length(head))
        .max()
        .unwrap_or(0)
}

fn field<const BYTES: usize>(head: &[u8], offset: usize) -> Option<[u8; BYTES]> {
    head.get(offset..)?.first_chunk().copied()
}

fn signature(head: &[u8], offset: usize, expected: &[u8]) -> Option<()> {
    head.get(offset..)?.starts_with(expected).then_some(())
}

fn mbr(head: &[u8]) -> Option<u64> {
    signature(head, 510, b"\x55\xaa")?;
    let entries = head[446..510].as_chunks::<16>().0;
    // The boot sector of a file system has the same mark, and code or text in this place.
    if entries.iter().any(|entry| !matches!(entry[0], 0 | 0x80)) {
        return None;
    }
    let end = |entry: &[u8; 16]| {
        let [start, sectors] = [2, 3].map(|word| u32::from_le_bytes(entry.as_chunks().0[word]));
        (entry[4] != 0 && sectors != u32::MAX).then_some((u64::from(start) + u64::from(sectors)) * 512)
    };
    entries.iter().filter_map(end).max()
}

/// The size of a sector, if the image has a GPT. Its header is in the second.
pub(super) fn gpt_sector(head: &[u8]) -> Option<usize> {
    [512, 4096].into_iter().find(|&sector| signature(head, sector, b"EFI PART").is_some())
}

/// The header's second copy is in the last sector.
fn gpt(head: &[u8]) -> Option<u64> {
    let sector = gpt_sector(head)?;
    u64::from_le_bytes(field(head, sector + 32)?).checked_add(1)?.checked_mul(sector as u64)
}

fn ext4(head: &[u8]) -> Option<u64> {
    const HAS_64_BITS: u64 = 0x80;
    signature(head, 1080, b"\x53\xef")?;
    let word = |offset: usize| Some(u64::from(u32::from_le_bytes(field(head, 1024 + offset)?)));
    let high = if word(0x60)? & HAS_64_BITS == 0 { 0 } else { word(0x150)? };
    // The signature is only two bytes, so the size of a block must be a possible one too.
    let shift = word(0x18).filter(|&shift| shift <= 6)?;
    (high << 32 | word(4)?).checked_mul(1024 << shift)
}

fn xfs(head: &[u8]) -> Option<u64> {
    signature(head, 0, b"XFSB")?;
    u64::from_be_bytes(field(head, 8)?).checked_mul(u32::from_be_bytes(field(head, 4)?).into())
}

/// The size of this device, and not of the whole file system.
fn btrfs(head: &[u8]) -> Option<u64> {
    signature(head, 0x1_0040, b"_BHRfS_M")?;
    field(head, 0x1_00d1).map(u64::from_le_bytes)
}

fn ntfs(head: &[u8]) -> Option<u64> {
    signature(head, 3, b"NTFS    ")?;
    u64::from_le_bytes(field(head, 40)?).checked_mul(u16::from_le_bytes(field(head, 11)?).into())
}

fn fat(head: &[u8]) -> Option<u64> {
    signature(head, 54, b"FAT1").or(signature(head, 82, b"FAT32"))?;
    let sectors = match u16::from_le_bytes(field(head, 19)?) {
        0 => u32::from_le_bytes(field(head, 32)?),
        few => few.into(),
    };
    Some(u64::from(sectors) * u64::from(u16::from_le_bytes(field(head, 11)?)))
}

fn exfat(head: &[u8]) -> Option<u64> {
    signature(head, 3, b"EXFAT   ")?;
    u64::from_le_bytes(field(head, 72)?).checked_mul(1_u64.checked_shl((*head.get(108)?).into())?)
}

fn iso_9660(head: &[u8]) -> Option<u64> {
    signature(head, 0x8000, b"\x01CD001")?;
    Some(u64::from(u32::from_le_bytes(field(head, 0x8050)?)) * 2048)
}

fn squashfs(head: &[u8]) -> Option<u64> {
    signature(head, 0, b"hsqs").and(signature(head, 28, &[4, 0]))?;
    field(head, 40).map(u64::from_le_bytes)
}

/// The size of a physical volume. Its label is in one of the first four sectors.
fn lvm(head: &[u8]) -> Option<u64> {
    let label = (0..4).map(|sector| sector * 512).find(|&at| signature(head, at, b"LABELONE").is_some())?;
    let header = label + usize::try_from(u32::from_le_bytes(field(head, label + 20)?)).ok()?;
    field(head, header + 32).map(u64::from_le_bytes)
}

/// LUKS takes whatever length its device has, so this is only where the encrypted data begins.
fn luks_1(head: &[u8]) -> Option<u64> {
    signature(head, 0, b"LUKS\xba\xbe\0\x01")?;
    Some(u64::from(u32::from_be_bytes(field(head, 104)?)) * 512)
}

/// Likewise, unless the data was given a fixed size.
fn luks_2(head: &[u8]) -> Option<u64> {
    signature(head, 0, b"LUKS\xba\xbe\0\x02")?;
    let text = head.get(4096..)?.split(|&byte| byte == 0).next()?;
    let metadata: serde_json::Value = serde_json::from_slice(text).ok()?;
    let ends = metadata["segments"].as_object()?.values().map(|segment| {
        let number = |name| segment[name].as_str().and_then(|it| it.parse::<u64>().ok()).unwrap_or(0);
        number("offset").saturating_add(number("size"))
    });
    ends.max()
}
