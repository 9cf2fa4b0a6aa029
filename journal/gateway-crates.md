# The gateway's crates

## The problem

One crate of 12,000 lines had the quorum reads and writes, the admission of clients, the scheduler and the background jobs. Its shared context held floors, object maps and a pacer, and those imported the context back.
So nothing kept a key or a job out of the path of a write, and two people could seldom work in it at once.

## Options

| Option | Verdict |
| --- | --- |
| Give quorum I/O a context that dereferences to the common one. | Not built. It is the smallest change, but keeps the circle, and breaks the borrows of two fields at once. |
| Put floors and object maps into the tracker, which most functions get already. | Not built. The tracker would then know layers and disks. |
| A context of time, view and output, and a separate `QuorumIo` for what reads and writes share. | Chosen. About 80 calls changed, and no behaviour. |

The table of operations named the jobs that had started them. It now takes two opaque tags, which the jobs' crate defines.

The attachment stays in `core/gateway`. It is where clients, jobs and migrations meet, which is that crate's job.

## What it does not achieve

`Output` and `OpenError` lie in `gateway-types`, since all parts share one queue of outputs, whose order matters. So quorum I/O can name a refusal, although it has no use for one.
It also knows that a reader may have no attachment, which is how a migration's destination reads.
