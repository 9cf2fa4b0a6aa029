# Restarts forget the write of a gateway that was reported gone, and `wait` passes with two copies

## How it showed

Found by an attack on [another fix](hint-for-a-new-slot-is-dropped.md#attack), on real processes. A gateway reached only two replicas, neither a voter, and was reported gone. Those two then acknowledged a write, and were restarted one after the other.
`paddock wait` succeeded, and the third replica lacked the block. No data was lost, and no read was wrong. Anti-entropy makes the third copy later.

## Cause

Only those two replicas know of such a write, and they keep that in memory. A catch-up fetches, and never tells the third.

## Cure

When a node rejoins, its peers repair the slots that they share with it, of the disks whose gateway is reported gone. Until a peer's report shows that it has
heard of the rejoin, `wait` counts those gateways as unreported.

We first thought that a cure needed a record in the store, made before the write is answered. Two cheaper ones had looked bad:

- The restarted node counts all such disks as behind. Every roll would then wait for dead hosts.
- Applying the rejoin lists those disks in the state. After a blackout, 600 rejoins would each list 40,000 disks.

The peers need no list in the state, since each can find the disks itself. The repairs count against the gateway's rate limit for hints.

## Test

`a_cluster_is_not_settled_after_a_gone_gateway_s_write_although_both_replicas_that_have_it_restart`, and the story after it.
