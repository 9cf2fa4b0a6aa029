# The field's own words

*5 January 2027.*

## The problem

A review found that Paddock was written in a private language. Well-known mechanisms had household names, the usual names
were absent, and at least fifteen words had two or more meanings. A *holder* was a replica, a disk's owner and a credential's subject, and a *disk* was both
a VM's and a node's. The code cited its rules by number.

## What we did

| Option | Verdict |
| --- | --- |
| Keep the names, and add a glossary | A reader would have to translate every line, and the words with two meanings would still mislead. |
| Rename by hand, one crate after another | The widespread words cross every crate, so each step would conflict with all the others. |
| **Rename the widespread words with a script, and then read each file** | Chosen. |

We checked the script by running seeds before and after. Seeds 0 to 60 gave the same totals, and a few in a hundred of the later ones did not. In the two that we traced,
a snapshot of the state had grown by one piece, because the state records each epoch's cause as text. The script also gave two variables one name in one function, which
the compiler caught only because their types differed. It could not tell a drive from a disk, or the noun *return* from the verb, so those were done by hand.

## Reading the older journal files

The journal keeps the words of its time. [The glossary](../docs/glossary.md) defines the current ones.

| Then | Now |
| --- | --- |
| group, seat, follower | consensus, voter, learner |
| witness, pledge, cleared, `vouch` | attester, attestation lease, recovered, `force-quorum` |
| pulse, beat | liveness, heartbeat |
| steward | balancer |
| holder | replica; owner (of a disk); subject (of a credential) |
| newcomer, leaver, tenure | incoming replica, outgoing replica, assignment |
| mark, return | watermark, rejoin |
| merge, fill, patrol | resync, backfill, anti-entropy |
| lone write, bury | orphan write, undo |
| sweep, swept, unswept | consistency check, clean, unclean |
| drain (a disk) | quiesce |
| caretaker, upkeep | background attachment, background jobs |
| fold | coalesce |
| room, promise (of space), ballast | space reservation, overflow area |
| journal (of the store), label, seal | write-ahead log, superblock, commit marker |
| disk (of a node) | drive |

| Rule | Name | Rule | Name |
| --- | --- | --- | --- |
| R1 | in-order-log | R8 | unclean-disk |
| R2 | lease | R9 | catch-up |
| R3 | voter-recovery | R10 | rejoin |
| R4 | fencing | R11 | joint-quorum |
| R5 | quorum-write | R12 | no-silent-loss |
| R6 | quorum-read | R13 | sealed-layer |
| R7 | write-barrier | R14 | reconciliation |
