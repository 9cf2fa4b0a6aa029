# Restarts forget the write of a gateway that was reported gone, and `wait` passes with two copies (open)

## How it showed

Found by a tester who attacked [another fix](hint-for-a-new-slot-is-dropped.md#attack), on real processes. A gateway reached only two replicas, neither a voter, and was reported gone. Those two then acknowledged a write, and were restarted one after the other.
`paddock wait` succeeded, and the third replica lacked the block. No data was lost, and no read was wrong. Anti-entropy makes the third copy later.

## Cause

Only those two replicas know of such a write, and they keep that in memory. A catch-up fetches, and never tells the third.

## Why it is open

We built no fix. A restarted node cannot tell which disks of absent gateways it has taken writes for. If it counted all of them as behind, every roll would wait for dead hosts. If each rejoin had all of them compared again,
then after a blackout 600 rejoins would each list 40,000 disks. A cure needs a record in the store, made before the write is answered.

## Test

`a_cluster_is_not_settled_after_a_gone_gateway_s_write_although_both_replicas_that_have_it_restart` is expected to fail.
