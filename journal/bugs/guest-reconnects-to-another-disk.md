**Superseded by [lost changes](../lost-changes.md) and [one writer](../one-writer.md#forced-quorums).** What this file leaves open is no longer so.

# After `force-quorum`, a VM reconnected to another disk

## How it showed

It was a stated limit, which a review of the known bugs reopened. A name passed from one disk to another, a VM opened it, and a forced quorum gave both steps up. The VM then reconnected to the name's earlier disk, and could write it.

## Cause

Only the state knew which disk a key had, and that record went with the given-up entries.

## Fix

A gateway notes on its host which disk or snapshot each key has got, and at which entry. It refuses a key whose note names another disk, if that entry is no longer in the history.
The second condition makes an old note harmless, so none has to be removed when its client ends. The host keeps the latest 8,192.

At first nothing waited for the note, so a gateway that was killed within 100 ms of an open lost it. Now a client's first request waits until the note is in a second file, which is never synced and so is quick to write.
A process cannot outlast its host's power, so that is enough for it. The synced file follows as before.

Refusing every unknown process that is older than the era needs no wait. It was rejected, since it would also refuse a disk that is plugged into a running VM after any `force-quorum`.

A narrow form of that covers a host that has lost its notes. A gateway that knew the given-up entries has always restarted, so the client is older than its process.
Such a hypervisor is refused if the host has no note of it from before the forced quorum, the state has no record of it, and nobody has opened the disk since.

## Cost

Two files are written anew after each open, one of them at most ten times a second. A new client waits for the other, and its worker looks for that once a millisecond. The wait ends after a second, since a host's own drive may hang while its guests are well.
After a forced quorum, a running VM that is older than its gateway, and had no disk there before, cannot get a disk that nobody has opened since. Any other client's open ends that.

## What remains

A named client that reconnects through another gateway. Only its first host has seen its name. If that host is dead, cut off or slow, the second gets the same messages as for a new client of the name's earlier disk.
Asking the first host would not help then, and `force-quorum` is used just when hosts are gone for good, so the second cannot wait for all answers either. Asking those that do answer was not built.

The same holds at the first host if it has lost the note, unless the rule for hypervisors applies. Losing it takes a drive there that fails, is full or hangs before the gateway ends. For a client on another machine, a power cut before the sync does it too.

Refusing in both runs was tried in 7c691dbd: no name or process without a note got a disk whose name was older than the era. It cured the expected failure, but 8 of the 24 other stories of given-up changes failed, since no new VM could open an old disk.
A name has no start time, and only an operator could end that refusal, who knows no more than the cluster. The trial did not exempt processes by their start, which would spare new VMs but still refuse a running one any further disk.

The attempt 40580daf gave names the narrow rule too. It cured the expected failure, and only one other story failed, in which a new name opens such a disk.
But that is [the documented use](../../docs/ownership.md#names): a name is new at each start, and attaches itself by opening a free disk. After any `force-quorum`, even one that lost nothing, no named VM could have started.
A program that is no hypervisor is left out for the same reason, since it may serve one guest after another.

## Test

*sim* `a_guest_does_not_reconnect_to_another_disk_if_a_swap_of_their_names_was_given_up`, and *cluster* `a_restarted_gateway_keeps_a_client_from_the_disk_to_which_a_forced_quorum_has_given_its_disk_s_name` and the test after it, which undoes a removal and a creation.
`a_guest_reaches_no_other_disk_after_a_forced_quorum_although_its_host_has_lost_its_notes` fails without the rule for hypervisors.
`a_guest_reaches_no_other_disk_through_another_gateway_if_a_swap_of_their_names_was_given_up` is expected to fail.

## Check of the proof

An independent review (model-labelled, by reading) has checked the argument, and it holds for a named client whose first host is dead. It has not seen the rest.
