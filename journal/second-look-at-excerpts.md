# A second look at excerpts, and at other new rules

We read the newest mechanisms for lost data, wrong answers, replaced clients and hangs, and wrote a test for each suspicion that the reading did not settle.
We found no lost data, and no wrong answer without a stolen key.

## Bugs in excerpts

| Bug | How it showed | Now |
| --- | --- | --- |
| A worker can open a disk on a view that still covers the name, while the next view, which does not, is being installed. It took the disk for gone, and forgot that it had asked to attach it. If the client then gave up, nothing detached the disk. | A story that pauses the control thread between the two. | An attachment waits for a view that covers its name. |
| A voter cut a whole excerpt in one turn, and any gateway may ask all voters for 32,768 disks. | The example `excerpts` at 40,000 disks, in the dev profile on a busy machine: turns of 384 and 495 ms. | A cut pauses after each MiB of new parts. The longest turns took 34 and 39 ms. Encoding the catalogue is charged too. |
| Each new name began the lookup again, at the gateway's source. With that voter hung and names under 50 ms apart, the lookup asked no other. | A test with a name every 20 ms. | A lookup begins again only when a node has supplied a name, and then at that node. |
| All the revoked keys of a disk's snapshots were in one part. A host with 64 named readers adds 2.5 KB with each snapshot that is removed. By arithmetic, after 840 of those no gateway that uses the disk would get any excerpt. | Reading. | Each export's revoked keys are a part. |

For the first, we considered having the worker skip such a view. But if it then released the name, no later view might come, and it would stay in an old epoch.

## Limits that we left

- **A voter that a revoked node has misled can give a false state to a running gateway,** even one that knows of the revocation. Before, that gateway took only entries from it. A cure needs a hash of all entries in the state.
  The test is `a_gateway_that_runs_gets_a_false_state_from_a_voter_that_was_misled_before_the_revocation`.

The rest come from reading alone.

- An excerpt is installed whole, so an epoch waits while a gateway fetches the catalogue for an NBD list. At 200,000 disks that is a few messages of a MiB.
- One export's revoked keys are still one part, which about 50,000 of them would make too large. The limit on the number of parts counts these exports too.
- A worker now uses several links to one drive, so a revert of that drive's host need not break the one that it reads on next. The worker still sees the watermark fall, unless other workers' writes have raised it again.
  The clock guard and the next heartbeat remain, as the promises say.

## What held

| Suspicion | Why not |
| --- | --- |
| A read outlasts a coalesce that changes what it shows. | The layer that keeps its id gets a new `coalesced_at`, and the other has no revision. A roll-back changes no sealed layer. `reads_alike` follows every base. |
| Such a read adds to an object map that is out of date. | It keeps its own maps, and the next reader replaces them because the disk's revision has changed. |
| A first pass loses the writes that it refuses, or gets no hints for. | It never ends in a handover, and counts in no quorum. The second pass is a fill of its own, in a later epoch. |
| A ping overtakes a request on another link. | The request is sent again with its stamp, or becomes a hint. The write barrier and the watermark check go by epochs and request ids, not by order. |
| An unzeroed buffer shows another guest's bytes. | Its length grows only by what the kernel has read, and the rest is zeroed. |
| Merged partial writes cross a snapshot or a fence, or share an `ENOSPC`. | They merge only within one generation and before the write is sent. Only success ends the others, and each keeps its own piece for a new start. |
| A base that is read together with its clone is out of date after a flattening or a removal. | Either changes what `reads_alike` compares, if it concerns the read, and both halves then start again. |

We also ran five real nodes and two gateways for 90 s, before the fixes. One node after another was paused or killed for 4 s, and one gateway was killed during every other fault.
That gateway served three loads of `paddock verify`, one with bursts of large requests. The other served 1,435 lists, 248 rounds of closing and opening, and 9,566 reads of clones of clones whose ancestors were being renamed and removed.
No answer was wrong, and no request failed. The longest stall was 0.9 s, and the longest open 0.6 s. After the fixes, 60 s gave the same stall and no error. We did not trace that stall, which is about as long as an election.
One disk with 32 requests of 1 MiB kept two gateway threads at work while each of three nodes was killed, and all its 9,832 answers were right. NVMe and vhost-user-blk were only read.

With each node in turn paused for 2 s, a gateway that was started again took 60 to 90 ms to its first write in the dev profile. The release build of f77e60a8 took 30 to 70 ms.

## The changed tests

[Those six](changed-tests/excerpts.md) keep their assertions and limits. The fork test fails when a node installs all the entries that it is offered.
Two no longer show what they did, because the product has changed: a gateway that no control message reaches is not told of its fencing by a refusal, but waits, and the limit above is wider than its test said.
