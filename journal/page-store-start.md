# The page store's start and memory

## The problem

A full 15 TB drive took 57 s to start, where the target is 10. Its index took 138 MiB for each TiB, where the target is 128.

`write_dummy` now gives a sparse device the journal of such a drive, and the example `measure` starts it in a new process, reads included.
The dummy is harder than the first estimate: it is 95% full, and each TiB has 1.6 million leaves and 1.6 million objects. At 36 and 40 bytes each, that would have been 156 MiB.
It is easier in one way: its journal lies in long runs. A real one gets runs of eight pages or more only while the drive has such holes.

## Memory

| Option | Bytes for a leaf; an object |
| --- | --- |
| Plain arrays | 36; 40 |
| One map for each slot, with packed fields (reasoned) | 32; 33 |
| **Rows that leave out the high bytes which their 256 neighbours share** | about 22; 25 |

The same rows are the journal's images, so the sweep copies them and a start adopts them. The process then has 124 MiB for each TiB, of which the bitmap takes 35.

## Time

The roofline is about 2.5 s, to read, hash and place 2 GB. A miss of the processor's cache costs far more in a virtual machine than we had assumed, and the journal's order made several for each change.

| Step, on a shared machine | Seconds |
| --- | --- |
| Rows, unpacked and packed again, with records in the journal's order | 53 |
| Images adopted as they are; changes skipped if a later image covers them, and otherwise applied slot by slot; only the first leaves checked against the bitmap | 12.6 |
| Skipping the bitmap's covered changes too | 12.3 |
| A huge index is swept at five bytes for each byte of records, instead of three | 8.0 and 9.0 |

The second step was not timed in parts. By the profile before it, the check of all leaves took a fifth, the bitmap's changes 8%, and searches in the index 40%.
It also corrected the dummy, whose flushes had come in random order, and used a build with more inlining.
The third step took 17 s on another, freshly started virtual machine. We guess that its host had yet to supply the memory.

The last step costs each write about 0.3 KiB more on such a drive, which then writes about 5.1 KiB at depth. It begins at 32 million leaves and objects.

Each chunk of the journal linked only to the one before. A lightly used drive can have 65,000 small chunks, which would be 6.5 s of reads one after another (reasoned). A header now links to 32.

## Wrong guesses

- We expected a mutant that applies the bitmap's changes after a later image to fail. It cannot, because each change states its result, so that ordering was deleted. Only a drop must not be overtaken, and no test noticed that until one was written for it.
- A test that bounds the pages which a small store touches failed at 4.4 MB. Two rules for placing the journal did not cure it. A chunk of 512 KiB kept a whole old lap alive for the sake of its last records. With 128 KiB the store touches 3.7 MB.
