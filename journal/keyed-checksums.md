**Superseded in part by [tags](tags.md).** A block's tag has taken the place of its checksum.

# Keyed checksums and digests

## The problem

A guest chooses the bytes that a store writes, and a gateway chooses their stamps too. Three things that a node trusts were computed from those alone, with public functions:
[the checksum of a block](bugs/torn-write-passes-for-a-whole-one.md), [the checksum of a frame](bugs/gateway-forges-commits-of-the-write-ahead-log.md), and [digests](bugs/gateway-forges-digests.md).

| What | Function | Key | Who has the key |
| --- | --- | --- | --- |
| blocks, frames and table sectors | HighwayHash (`highway`) | 256 random bits, drawn when the store is formatted | that store's superblock |
| digests | SipHash-2-4 (`siphasher`) | 128 bits, derived from the authority's key | every node's credential, and its superblock |

Both are keyed pseudorandom functions. HighwayHash is the one made for long inputs. It has had less scrutiny than SipHash, and we ask less of it: none of its outputs ever leaves the drive.
Seeding the CRC would not have helped, since it is linear, and the seed of XXH3 is not meant to be a key.

## Blocks and frames

A block's checksum covers its data, its object, its number and its stamp. It is cut to 32 bits, which keeps the tables as they were. So wrong bytes pass once in 2^32 times, whatever they are.
The superblock alone keeps its public checksum, so that a program of any format can read the format's number. No guest's data is ever written there.

## Digests

A digest is still a sum, so that a write can update it. **A sum of known values can be steered**: Wagner's algorithm finds stamps that add up to zero from under a thousand hashes, as our tests do.
So the values must stay unknown, and the key is not enough for that. A gateway asks for its objects' digests when it checks an unclean disk. It could write a stamp to one replica, subtract
the digests before and after, and send the others only the stamps that it likes.

The check only compares digests. So a gateway gets a *blinded* digest: the SipHash of the object's name and its digest. Only nodes may ask for the sums themselves.

**Why the sum then cannot be steered.** To anybody without the key, the hashes of different versions are independent random numbers. Two different copies differ in at least one version, whose hash occurs in
only one of the two sums, and once. So the difference of the sums is uniform, and is zero with a chance of 2^-64, however the stamps were chosen. Blinded digests are independent random numbers as well, and
tell a gateway only whether two states of one object have the same digest. They say nothing about a sum with any other object, so each attempt on a slot, or at looking empty, has that same chance.

What is left is the birthday bound. After about 2^32 durable writes to one object, each followed by a query, a gateway can expect to have seen two states of it with one digest. That lets it make the replicas of
its own disk differ unnoticed, which it can do anyway by sending them different data under one stamp. Reconciliation then compared the data. It now [goes by digests too](powers-of-credentials.md#open).

**How nodes get the key.** Gateways follow the event log, so the key cannot be there. The authority derives it from its signing key, as it does the key of tokens, and puts it into every node's credential.
A node that is wiped, replaced or enrolled years later gets the same one, with no state to keep. Like the authority it cannot be changed, so a revoked node still knows it.

## What it costs

Processor time for each operation of the store alone, on tmpfs and an idle AMD EPYC: the median of three runs of
`cargo run --release -p paddock-device --example measure -- /dev/shm io 256`, and of `cold 128`.

| | before | after |
| --- | --- | --- |
| 4 KiB write, depth 32 | 4.9 µs | 5.5 µs |
| 4 KiB read, depth 32 | 2.4 µs | 2.6 µs |
| 1 MiB overwrite | 279 µs | 317 µs |
| 1 MiB read | 724 µs | 745 µs |
| 4 KiB write, no table page cached | 7.3 µs | 13.7 µs |
| 4 KiB read, no table page cached | 3.5 µs | 8.7 µs |

So the keyed functions cost about 0.15 µs a block, and small operations a tenth more. The last two rows also pay for [checking each table page](bugs/stale-table-page-is-believed.md) as it is loaded.
