# The store is not a local disk

## The problem

Outside testing of 0.4.0 found ten ways in which a bucket or a share made a backup command delete needed data, give old data, or hang. The bytes of each point were right. The code believed every answer that the library passed on, and the library is lenient.
It reads any XML as a listing, ends a listing where the token is missing, calls every 404 a missing object, and leaves out each file whose `stat` fails.

## Decisions

Only the chosen option of each was built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who judges S3's answers | A client of our own, with its own signatures. A probe of paging at `init`, which a proxy's bad minute passes. | A layer beneath the library, which sees the status and the body. |
| Folders | The library's, with a second listing to compare. Two listings can fail alike. | Our own calls. Only `ENOENT` is absence, and only while `_store` is there. |
| When a call is given up | A fixed time for each, which a slow link exceeds with 24 objects in transit. | After a time in which no object's data has moved. |
| How a restore knows that a listing is old | Writing a probe, which a key that only reads cannot. Refusing if `_data` has a later upload, which is just what a disaster leaves. | One object for each disk names its newest manifest, and is read by name. It is only a lower bound, so two runners may overwrite it in any order. |
| How `--leftovers` knows that a manifest is absent | Listing twice. | The disk's own listing must show a probe that was just written, and that sorts last. |
| The order of a deletion | A mark that hides the chain, and then the data. Undeleting brings the mark back too. Its age would not tell, if the mistake is noticed at once. | Manifests first. The mark hides nothing, and only lets the data of a chain without manifests go. |

## What it costs

Each look at a disk's points takes one more request, and each point one more write. `list` and `verify` list each disk again. A store that refuses connections is reported after 10 s, and not after 1 s. The benchmarks were not run again.

## What remains

- A point that 0.4.0 stored is not named under `_newest`, so an old listing can hide it until the disk's next backup.
- A cache that serves old contents as well as old listings shows a consistent earlier store. Nothing in the store can tell.

Two more gaps [were closed later](bugs/old-listing-hides-a-disk-or-a-point.md).
