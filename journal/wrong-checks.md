# Seeds on which the simulator was wrong

Eleven fresh seeds failed although the cluster had kept its promises. We read each trace before we changed a check, and replaced
each check by one that is at least as exact about what it had been written to catch. Seeds from 100,000,000 replay at `e98529f`, and
those from 200,000,000 at `dff9497`.

| Seeds | What happened | The check now |
| --- | --- | --- |
| 100669220, 100871195, 200042789 | A guest wrote at a migration's destination. Before its request for the disk was ordered, one entry cancelled the migration and ordered it again. The claim and the write outlast that, but the check forgot who had written. | It requires a write under the very claim that the request names, whenever the request is ordered. |
| 100351235 | An inspector lost its connection, and was barred when a new guest on its host wrote. The guest closed, and the disk was released. | It leaves out an inspector that has no connection and is barred by name. |
| 100507663, 100507730, 100763034, 200205608 | A full replica had stamps without data, the drives with the data were wiped, and the loss was accepted. A read got `EIO`. | When a fault erases a drive, it records the versions of which no other replica has the data. It excuses the error only for such a block, after `accept-loss`, while a replica has that stamp and none has the data, and not for a write of the whole block. |
| 100726847 | Beside a hung replica, a guest's queue of 2,560 blocks was served in order, in slices of one block, at 13 ms each. That took more than 60 leases. | It allows the time that the seed's bounds need, while the oldest request of every disk sends a new piece in each lease. |
| 100891948 | One entry had a node's goodbye and then a wiped node's return, and a blackout followed. Promise 7 leaves that to an operator. The simulator took the first node for `Up`, from the state before the entry. | It followed the order of the events within the entry. That order [no longer matters](old-drives.md#a-verifier-that-is-wiped-while-the-other-replica-counts-as-running). |
| 100356760 | A gateway had seen a rollback, and the last copy was on a destroyed node. The runbook says to restart the gateway. The operator waited for the slot to move first, which a full newcomer prevented. | The operator also acts if another replica of that slot is gone for good. |

We had taken 100889737 for such a seed too, and had written a second trial for a node that begins it without a lease. That would have hidden
[a real wait](hung-replica-trials.md#a-second-replica-had-no-lease-fixed), so it was dropped.

After an accepted loss, a block whose data is gone could also be made to read as zeroes. An error is the only answer that does not pass for data,
so the cluster is unchanged.

## How we checked the new checks

With only these checks patched into the old commits, each of the eleven seeds repeated its trace up to the failure or the operator's
decision, and then passed. A first attempt also had a fix to the store in it, which changed most of the runs, and so proved nothing.

We then broke the code in three ways, and ran seeds from 0 until about 20 had failed. The old checks and the new failed the same seeds.

| The code was broken so that | Seeds run | Failed |
| --- | --- | --- |
| A migration's destination asks for the disk with no write. | 70 | 21 |
| A gateway does not list the clients that have yet to reconnect. | 57 | 21 |
| A catch-up waits for a hung replica. | 254 | 20 |

## A failure that looked the same, and was the gateway's

Two more seeds failed these checks at `54b9de7`. 310262666 was a switch-over like those above, and passes the new check. 310112652 was
another release beside a barred client, and the new check still failed it, because that client was a guest.

The guest had opened a disk whose hold had expired, so its first write had to bar the clients that were awaited. Its connection broke before that bar was ordered.
The gateway remembered only *that* it was to bar the awaited clients, and the guest was now one of them. So it was barred by its own write, within its hold.
In the story, with no other client, its reconnection was never answered. The gateway now remembers *which* clients were awaited at that write.

That wait had a sibling, which no seed showed. If the guest *closed* instead, and the list with the bar was then made void, the next list had no clients. A list with
no clients releases the disk, and so waits for the guest's write, which waited for that list. The guest now stays listed until the bar is ordered.

## Zeroes that two writes explain

In seed 400198361 at commit 10b6bd8 both replicas that a read heard said that the block had never been written. That was a stale read within the limit of
promise 7. But a zeroing of the same sector had failed before, so the checker blamed that write for reappearing, and looked for a rollback of the wrong write.
It now names both explanations. The run still fails unless a rollback took one of the two.

## An accepted loss whose slot goes out of use

Seed 73100018732, at 81fcd6f6, reported seats that were unverified without a fault. Its last entry had an `accept-loss`, which doubts the holders, and one of their slots was no longer in use at the end.
The check finds acceptances by their slots' records, which go with the slot. It now also allows for an entry that has the command and puts a slot out of use. The seed takes another course by now, so only its trace supports this.

## A slow link beside many nodes

Seed 92103152 (e6234d86) was the one failure in the first 6,000 fresh seeds with mixed aims. It drew `steady-load` and 18 nodes, and a read had not ended after 20 s.
In that time the link carried 1,938 padded probes and echoes outwards, and 116 reads and writes. With a lease of 500 ms the probes come ten times as often as in a real cluster, and alone exceed that link.
At first a run then drew that aim only with up to seven nodes, and an independent review noted that nothing as strict replaced the mix.
It is back: with more nodes, its gateways probe at a real cluster's pace. `--aim steady-load` is unchanged.

## Two excuses that were wider than they had to be

The same review found both.

- Once any block was lost, the simulated operator let every unreadable page be read again. Old copies and flattenings rightly wait for an unreadable copy of a lost block, which had failed six of the first 3,000 seeds.
  Now a page heals only if no running drive has a good copy of its version.
- After one skewed clock, any node could stop for lost time. Now its own clock must have been slow, or those of two other nodes fast.

## An unreadable page of zeroes

With the narrower excuse, seed 2644 of `--aim second-losses` failed: a node did not list a block as damaged whose page could not be read, and no scrub repaired it.
We first suspected a scrub that never got so far, and then a copy in memory. But the block was all zeroes. A store takes an unreadable page for zeroes and lets the tag judge those, so its answer was right.
The inspection of a stopped store had another rule, and now has the same.

## An operator who forced one old log

In seed 352 of `--aim busy-operator`, at f308db97, a voter returned with an old log and was cut off from both others. The simulated operator forced it alone, and a committed entry was lost.
The real command refuses while half the voters are silent. The simulated operator still forces such minorities, but none with a lost log in it. At first any lost log stopped it, which an independent review found too wide.
