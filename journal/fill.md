# The fill

A drive that returns, is put back or moves in may hold writes that nobody acknowledged, and the last good copy of others.
It used to empty the slot, and lists of damage, kept copies and witnesses decided what to spare. Each of those had a case that it missed.
Now it deletes nothing up front. [A fill](../docs/design.md#resyncing) makes each object equal to what two verified seats hold, and the drive's own data serves wherever it has the chosen version.

## Options

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How are two sources combined? | Each step hears all of its sources about the same objects, and then decides once. | A session for each source, followed by a phase that lowers. No session knows the verdict, so the drive would first store what it must then take back. |
| How are equal objects skipped? | Objects fall into groups by a hash, so every drive's digests cover the same objects. A source that is alike answers for the other. | Pages of a listing. Each drive cuts them elsewhere, so three listings cannot be compared. |
| What is the unit of a step? | All layers of an object. | One layer. A coalesce moves a block to a layer that the walk has passed. |
| What does the drive have that no source has? | It lists its old copy after a barrier in the store, and visits those objects too. | Asking only the sources. An orphan write in an object of its own would stay. |
| What cures an unreadable page of stamps? | The seat is levelled away, and the fill replaces the object whole. | Losing the seat. Two such drives then left one source, and needed an operator. |
| When is an old copy deleted? | After it has been offered to three holders that are running and verified. | When the move is complete. Damage that nobody has found is then found too late. |

## What failed

- **Keeping a lower version of the drive's own beneath a mark.** It may be an orphan that reads have gone without. Only a source's data may lie beneath a mark.
- **An offer that compared digests first.** A rotten block has the same stamp as a good one, so the digests matched and the good copy was deleted. The holder now reads its data first.
- **Holding every request until its object is filled, on a full drive.** The fill never fitted, and the requests never ended. An object's own task now leaves out the blocks that the drive never had.
- **Retiring a removed node as soon as its seats had moved.** It could hold the last good copy. A running node now retires once it is empty, and one that was absent may return while a block is lost.

## A returning drive answered reads with what it lacked

The outside check asks each node directly. It found that a wiped drive, while its fill was open, answered that blocks were unwritten. No guest got that answer,
since the gateway counts it for no seat. But a node must catch up before it answers, and the old rules refused such reads.

Refusing them again would have made a read of a damaged block wait for the whole fill, since that hears every replica. So the drive first fetches the object from every holder, as a catch-up does.
Test: `a_drive_that_returns_answers_no_read_of_an_object_before_it_has_fetched_that`.
