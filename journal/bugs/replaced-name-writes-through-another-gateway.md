**Superseded by [keys](../keys.md).** What this file leaves open is no longer so.

# A replaced VM that had named itself wrote again through another gateway

## How it showed

QEMU opened `d/vm-old` through a proxy that led to g1. g1 died, the disk was taken over, and a successor wrote it and closed. The proxy then failed over to g2.
The old VM was let in, and overwrote its successor's data with no error. Found by an attack on the promises to clients on real processes.

## Cause

A name is the same at every gateway, but was looked up only in the bar of the host that it came to. The same went for a reader of a removed snapshot.

## Fix

A name in any host's bar is refused at every host: `State::barred_elsewhere`. The gateway asks that before it lists a client, and so does the state, since a gateway's view may be behind.

A VM that keeps its name as it migrates is barred at its source. So another host's bar does not count against a name that this host has in its claim, nor at a destination against one that the source has in its claim.
Being a destination is not enough, or the old VM could come in by its successor's migration.

The error names the host whose bar it is, and `gateway readmit HOST --force` lifts that.

A client without a name still counts as new at another gateway, which is part of [the known issue](clients-at-one-address-cannot-be-told-apart.md#why-there-is-no-fix).

## Cost

A name that is used again after its VM was replaced needs `readmit --force`, at any host. So does a VM that fails over or migrates away from a dead gateway, and later fails over again: its name is still in the first bar.
No format changes, but the state refuses a list that it took before.

## Test

*sim* `a_replaced_guest_that_has_named_itself_stays_out_at_every_gateway_until_it_is_readmitted_by_force`, *membership* `no_host_lists_a_name_that_read_a_removed_snapshot_at_another`.
*sim* `a_guest_keeps_its_name_as_it_migrates_although_its_sources_are_barred` guards the exceptions.

## Attack

On real processes, a trial ran six random histories of seven minutes with QEMU's client, in which proxies were restarted or led to another gateway about 440 times, among take-overs, rollbacks, migrations and gateway faults.
No replaced VM was served again, not even at its successor's migration destination, and a VM that kept its name went on through two migrations. A VM that fails over for a second time is refused, as the cost says.
