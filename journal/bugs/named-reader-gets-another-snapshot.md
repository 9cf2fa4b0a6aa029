**Superseded by [keys](../keys.md).** What this file leaves open is no longer so.

# A reader that had named itself got another snapshot after its proxy restarted

## How it showed

QEMU read `d@nightly/vm-1234` through a proxy. The proxy ended, the snapshot was removed and taken again, and the proxy came back. QEMU reconnected and read the new snapshot with no error.
A named client that had a disk read-only could likewise find it rolled back. Found by an attack on the promises to clients on real processes.

## Cause

The end of any read-only connection counted as its client's close. The reader left the claim, so the removal barred nobody.

## Fix

A client that has named itself closes only by `NBD_CMD_DISC`, whether or not it may write.

One that is killed is then awaited for good, and no command takes a snapshot from its readers. So that these cannot fill a claim, a new reader that finds it full replaces one of them, which is barred.

Readers without a name stay as they were, and [a known issue](clients-at-one-address-cannot-be-told-apart.md#why-there-is-no-fix). One that was killed would keep every later backup at its address out, until `readmit --force`.

## Cost

A named reader that is killed leaves a disk held for two minutes after its last other client, as a writer does. Its host is barred if another host then takes the disk, [other than by a migration](killed-readers-shut-others-out.md). Beside a running VM, 79 such readers fill the claim.
After 160 such readers of one snapshot on one host, or more than 80 over several snapshots of one name, the host is barred from that name until `readmit`. Each further one bars it again, until `--force` forgets them.
The list of a snapshot's clients may now replace some. Its encoding is the same.

## Test

*cluster* `a_reader_that_has_named_itself_gets_no_later_snapshot_after_its_proxy_has_hung_up`, `a_disk_is_held_for_a_reader_that_has_named_itself_after_its_proxy_has_hung_up`,
`readers_that_were_killed_make_room_for_new_ones_and_get_no_later_snapshot`.

## Attack

On real processes, no named reader got a later snapshot or a rolled-back disk, also after it had failed over to another gateway or had been replaced in a full claim.
But a reader that was killed beside a VM cost more than is said above, in three runs of three each: after a restart of the gateway it held the disk past the hold, and it got the whole source host barred at the VM's next migration.
And a full claim replaced a live reader that was idle while its gateway restarted, and kept dead ones, for four names of eight.
