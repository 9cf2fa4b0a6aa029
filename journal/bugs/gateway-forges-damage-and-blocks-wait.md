# A gateway could hold up `wait` for ever, and status did not name it

## How it showed

A broken-into host wrote blocks of its own disk as damaged, and kept reading them. With a grace period of 15 s, `paddock wait` had not ended after 70 s.
Found by the outside check of cdf07e0.

## Cause

Each such read starts a repair, which counts as a missed write. `wait` overrules missed writes only if some gateway is seen to claim them, and this one
sent no hint.

## Fix

A repair that a gateway's read starts is charged to that gateway as a hint is. So it is limited in rate, `WRITES_MISSED` names the gateway, and it is overruled
after the grace period once the nodes have compared their copies.

The forged blocks still count as damaged, but [do not hide other disks'](forged-damage-hides-real-damage.md).

## Cost

`WRITES_MISSED` may name an honest gateway for a moment after it has read a damaged copy.

## Test

*sim* `a_repair_that_a_gateway_starts_by_reading_damage_of_its_own_making_counts_as_its_claim`

## Attack

Filling a node's list of damaged blocks [hid another disk's lost block](forged-damage-hides-real-damage.md), which is fixed.
