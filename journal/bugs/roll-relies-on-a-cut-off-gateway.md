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

## `wait`

At first `wait` still succeeded after the grace period. A hostile gateway can drop its own packets, which looks just like a broken link, and we took that for a conflict of two promises.
But one says only that `wait` must end, and the other that it must not succeed. So it now fails with `gateway_cut_off`, as it does for a lost block.

After the grace period, the status names such gateways and is not settled. The command fails once all else has settled, and one gateway has been named throughout 15 s. A busy one is named only now and then.
The cost is that a hostile gateway with a disk makes `wait` fail until it is revoked and evicted.

## Test

`no_wait_is_so_long_that_a_wave_may_rely_on_a_gateway_s_broken_link` and `no_wait_succeeds_beside_a_gateway_that_is_cut_off_from_a_replica` fail without the fixes.
`a_gateway_that_says_that_a_node_misses_its_writes_holds_up_wait_only_for_the_grace_period` shows the command.
