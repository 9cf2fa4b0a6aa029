# `disk import` took damaged raw images, and said nothing

## How it showed

A trial imported half of a LUKS image, and a GPT image whose second half was zeroes, as a download leaves it that has reserved its space. Both succeeded like any other import.

## Fix

- `--sha256` checks a file before any disk is made, and a pipe before its disk is finished. A file is read twice for that, since the copy skips its holes.
- Without it, the command says that it has not verified the contents, and its JSON has `"verified": false`.
- Both headers of a GPT are checked, by the crate `gptman`. LUKS, LVM and SquashFS now state a least length too.
- A pipe had only its first sector checked. It now gets every check, on the unfinished disk.

## What remains

LUKS records no length, so half of such an image is a valid one. Only a cut before the start of its data shows. Nothing but a checksum shows damage in the middle of any image.
Requiring `--sha256` was rejected. A disk that was just copied from a device has no published checksum, and one computed from the damaged file proves nothing.

## Tests

`an_image_whose_download_has_left_zeroes_for_its_end_is_refused_by_its_gpt`, `a_luks_image_that_ends_before_its_data_begins_is_refused` and `an_import_is_verified_by_a_checksum_and_says_so_if_it_has_none`. No test has an image of LVM or SquashFS. One of each was tried once, whole and cut.
