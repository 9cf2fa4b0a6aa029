# `roll` and `wait` went on beside a gateway that was cut off from a zone

## How it showed

A review of the stated limits listed it, and a story showed it. After the grace period, a wave was approved although a host with guests reached only one of the zones that stay. Those guests then stall.

## Cause

A gateway [may lie](../remaining-limits.md#a-claim-that-a-replica-missed-writes), so its word lasted only for the grace period.

## Fix

No length of waiting lets a wave overrule a gateway that has disks. `roll` fails at its `--timeout`, and names the gateway. The operator, who can look at that host, decides: `roll --force` goes on whatever a gateway says,
and so does a plain `roll` once the gateway is revoked and evicted.

## Cost

A hostile gateway with a disk makes a `roll` without `--force` fail. That breaks the promise that no gateway holds up a roll for ever, and `a_gateway_that_never_accounts_for_its_writes_does_not_hold_up_a_roll_for_ever` is expected to fail.
The two runs below show that no rule keeps both promises. We chose the refusal, which harms no guest.

## What remains

`wait` still succeeds after the grace period, once the nodes have compared all their copies. Every write from before the wait then has three copies, but the host's guests stall if the operator stops another zone without `maintenance begin`.

Two promises conflict here. A hostile gateway can drop its own packets to a zone, and every process then sees just what it sees of a broken link. `wait` must succeed in the first run, and must not in the second. Unlike `roll`, it has no option by which the operator could choose.

## Test

`no_wait_is_so_long_that_a_wave_may_rely_on_a_gateway_s_broken_link` fails without the fix. `no_wait_succeeds_beside_a_gateway_that_is_cut_off_from_a_replica` is expected to fail.
