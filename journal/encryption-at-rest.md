# Encryption at rest

A search of a store for a guest's text found it, also after a purge. The threat is a drive that leaves its host, above all a dead one that cannot be erased.

## Where to encrypt

dm-crypt needs root to unlock each drive, so drives would no longer rejoin by themselves. A key for each disk, in the gateway, would have to follow layers through clones and flattening, and a lost key would lose all three copies.
So the store encrypts, in the two functions through which its I/O passes. Checksums, tags and parity see plain pages. XTS spoils only the 16 bytes that are damaged, so a torn or rotten sector is repaired as before.

- **Nothing is sealed in the superblock.** The first design wrapped the store's secrets with AES-GCM. Deriving the checksums' secret, a mask for the digest key and a check value with HKDF needs no second cipher and no nonce.
- **A sector of zeroes gets no rule of its own.** We expected holes to need one. Only the search for a label looks for zeroes, and it reads the raw device.
- **The key is also the permission.** A joining node formats its drives before it knows the cluster's format, so the issuer withholds the key until format 4. `credential issue` cannot know the format while no node answers, and then gives the key, so [a node that holds format 3 does not use it](bugs/key-before-format-4.md).
- **Upgraded nodes ask for their keys.** To derive one from the digest key would need no asking, but that key lies on every plain drive.

## The mode

The best of 300 rounds for one page, on a busy Xeon with VAES and AVX-512:

| | µs |
| --- | --- |
| `xts-mode` 0.6 | 13.2; 9.4 with one codegen unit |
| `openssl speed`, a mean; the project links no OpenSSL | 0.71 |
| ours, each mask from the one before | 0.88 |
| eight chains of masks | 0.94 |
| **each mask by itself, inside the library's vector function** | 0.69 |
| half of them by the masks' linear recurrence | 0.70 |
| no masks at all | 0.63 |
| **the chosen one, with one codegen unit** | **0.41**; 0.36 without masks |
| the same with 256-bit vectors: encrypting; decrypting | 0.71; 0.66 |

We first blamed the masks. A profile then showed that the library's loads were function calls, unless the crate is one codegen unit.
To copy a page and then encrypt it took 0.53 µs into a warm buffer and 1.22 into a cold one. Doing both in one pass takes 0.41 and 0.99.

## What it costs

[The benchmarks](earlier-benchmarks.md#encryption) have the method. These are all runs, plain and then encrypted.

| | Loop devices | Files in memory |
| --- | --- | --- |
| µs of CPU for a 4 KiB write | 91.9, 83.4, 94.4; 89.0, 90.8, 92.4 | 82.5, 75.0, 79.1; 88.3, 87.8, 85.3 |
| for a 4 KiB read | 54.6, 52.8, 56.6; 56.2, 56.1, 58.0 | 41.7, 41.4, 41.9; 43.3, 44.3, 45.0 |
| MiB/s written, eight disks | 584, 1582, 1412; 1174, 1268, 1284 | 1401, 1493, 1612; 1380, 1230, 1216 |
| one disk | 822, 815, 800; 686, 682, 717 | 1216, 1190, 1125; 1105, 1029, 826 |
| MiB/s read, eight disks | 3644, 4077, 3759; 3368, 3182, 3493 | 3584, 3702, 3536; 2860, 3159, 2551 |
| one disk | 1669, 1740, 1719; 1509, 1634, 1563 | 1972, 1826, 1801; 1755, 1778, 1490 |

Four of the ten goals are missed. A stream pays 1.0 to 1.6 µs for each page and copy, where the cipher alone takes 0.4 to 0.7 on the Xeon. The EPYC was not profiled, so the rest is not explained.
Not tried: cheaper masks for 256-bit vectors (0.2 µs a page), encrypting straight into the ring's buffers, and checking a page's tag while it is still in the cache. AES-128 would spare four of the fourteen rounds.

## Converting

To encrypt in place would need a journal for the part that is being rewritten, in the data path, and would keep secrets that a plain drive has shown.
To remove, erase and add the drive from the command line cannot be repeated once its name is gone, and is refused for a node's only drive.
So the log records the conversion. The drive drains as for a removal, and its node erases it once the log has also recorded its departure. A label on the drive says that the erasing has begun.
The conversion has tests of the state and on real processes. It has no model, no story in the simulator and no mutant.
We broke five places by hand. The tests noticed an unchecked key, a key that came before format 4, a conversion that the old store ended, and an ignored suspicion. They missed an eraser that skipped the middle of a device, since a young store has nothing there, and now plant a marker.
No test covers the node's second look at the log, between closing a drive and erasing it.
