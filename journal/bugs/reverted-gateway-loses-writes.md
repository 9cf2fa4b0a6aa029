# A reverted gateway acknowledged writes that no drive kept

## How it showed

A gateway's host is put back to a snapshot with its memory. Its guest writes a block, gets an answer, and reads the data of a write that the gateway has forgotten.
A story found it while [a successor was attacked](../attacks-on-shorter-paths.md#a-successor-hid-a-revert). Every release has it.

## Cause

The gateway's counter of stamps goes back, and its generation stays. A drive keeps the higher version, and answered a write that had lost just as one that it had stored.
Only the answer to a heartbeat stopped the gateway. A gateway that cannot reach the voters goes on serving, so that could take any time.

## Options

| Option | Verdict |
| --- | --- |
| The gateway awaits a revert check before it uses a new link, as a drive does. | The guests of a gateway that is cut off from the grantors would stall at the first broken link. It also misses a revert that no heartbeat has preceded. Not built. |
| A drive names the highest stamp that it has seen, and the gateway stops if it has not drawn that. | The gateway draws stamps before any answer comes, and so can catch up with a short past. The model loses a write in eight steps (`ComparesCounters`). The drive also needs a table, which its restart loses. |
| A drive refuses a write that is below what it has. | Repairs and late third copies are below that in ordinary use, and must count as stored. |
| The gateway begins a new generation, and repeats the write. | A client on another host may have given that write up at the snapshot, and overwritten it since. Not built. |
| **A drive says that the write is outranked, and a gateway that still waits for that write stops.** | Built. |

## Fix

The store already compares each block's versions. It now says if a block keeps a higher one of the same generation, and the drive answers `DoneButOutranked`.
A guest's write holds its blocks' lock from the drawing of its stamp until a quorum has answered. So no sound gateway has a higher version of them meanwhile, and one that is told so ends as at a voter's word.
The answer to a repair, to a transfer or to a write that has been acknowledged counts as `Done`.

**The argument.** A forgotten write that was acknowledged is on two seats, and the new write needs two. So one of its answers comes from a drive with the forgotten write. Either the new write is higher, or that drive says so.
The evidence is in the store, so it outlasts restarts and moves. It needs no voter, no clock and no broken link, and it stops a successor too.
If both writes have one stamp, their tags decide, and the loser is outranked likewise.

[The model](../../tools/model/src/reverted_gateway.rs) visits 314,371 states, and catches four flaws. One of them is to believe the answer to a late copy, which would stop sound gateways.

## Cost

No message or byte is added. The store makes one more comparison for a block that a write does not replace, and the gateway one for each answer. That was not timed.
The drives say nothing until the format has risen to 4. A node whose own gateway is outranked stops as reverted, and its drives are rebuilt.

## What remains

**A forgotten write that was never acknowledged can still outrank a new one.** It must have reached a single drive, and the other two must answer the new write first. A later read that asks the first drive returns it.

No rule can always prevent that, if a write is to take one round trip to two drives. Take two runs that are the same up to a snapshot of the gateway's host.

1. The gateway sends a write to all three drives, and only C gets it. Before any other message has arrived anywhere, the host is reverted. C then falls silent.
2. The host is paused for as long, and C falls silent.

The gateway, A, B and the voters have the same memory in both runs, and get the same messages. In the second, the guest's next write to that block must be acknowledged by A and B (promise 4), so it is in the first.
The gateway draws its stamp before it hears from anybody, so that is the stamp that it would have drawn just after the snapshot. The forgotten write may have a later one.
Stamps could follow the drives' clocks, and a drive could refuse an old one. But to A and B a short revert looks like a delay in the network, after which every write would need a second round trip.

The proof does not cover a revert so long that a clock outside the host shows it, nor one whose forgotten past has reached A, B or a voter in another way. A voter stops that gateway at its next heartbeat, but not before every write.
Reading the hardware clock before each write would take 11 to 59 µs. The second option above would narrow the rest, and was left out as a second mechanism.

By reading, two more things can happen until the heartbeat, and no test shows them. A request that the gateway had received before the snapshot is served a second time, and lands on a later write if it gets a higher stamp than that had.
And a discard can skip an object that only forgotten writes have created, since the object map lacks it.

The guests of that host are reverted too. They reconnect to the next process, and find the disk as they left it before the revert, not as their memory has it. Nothing tells them from guests whose gateway has crashed.

## The clock and the guests

A review of the known issues noted that the proof covers only a revert that no clock shows, and that a gateway which stops as reverted does know about its guests.

**The clock.** Each thread of workers reads [the host's clocks](../../runtime/daemon/src/host_clocks.rs) after it has lost a link, and otherwise at most every 100 ms. A revert breaks the links that were in use, and a new link needs several turns.
After a jump the thread sends nothing until the grantors have answered a later heartbeat. The gateway must not just exit as a node does: its next process could not tell the revert from a pause, and would let the guests in.

**The guests.** A gateway that stops as reverted writes its boot's id to a file. While that names the present boot, its front ends do not listen.

| Option | Verdict |
| --- | --- |
| The next process evicts its host. | Not built. It needs a new event, and misses a guest that had ended in the forgotten past: the state has no record of that process, which then opens a free disk as a new client. |
| Refuse only processes that are older than the revert. | Not built. A proxy, a mapped device or a nested VM over TCP has no age that the gateway could see. |
| Serve nobody in this boot. | Built. It needs no format and no voter, and the front ends already retry each second and report to status. |

The cost: clients on other hosts wait for the operator too. A gateway that was paused for two seconds stalls its guests for one round trip, or for as long as most grantors are away.

A node's own gateway has only the first half. The node ends at the jump without asking anybody, since as a voter it must not answer. It also stops as reverted on the word of any gateway, which could then keep its guests out.

## Test

`a_gateway_that_has_stopped_as_reverted_admits_no_client_until_an_operator_says_so` puts a real successor's clock back.
No test has the clock's jump. By hand, an emulated machine with a gateway and a writing `qemu-io` was reverted by six seconds, once with each program. In the next twelve seconds the client reported 371 writes before this change, and after it one, ahead of the log's line about the jump. After a pause of three seconds it wrote on.

The stories in `old_drives/reverted_gateways.rs`. `a_reverted_gateway_stops_rather_than_acknowledge_a_write_that_a_forgotten_one_outranks` and the story of equal stamps have mutants.
`a_forgotten_write_that_reached_one_drive_does_not_outrank_a_reverted_gateway_s_next` is the first run above, and is expected to fail.
