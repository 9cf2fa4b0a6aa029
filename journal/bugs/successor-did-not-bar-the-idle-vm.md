# A client that took a disk after the hold did not always bar the idle VM on its host

## How it showed

The newcomer wrote on its second connection, came after an inspection, or saw the gateway restart first. The old VM then read the new data with no error.
Found by the outside check of cdf07e0.

## Cause

Being a successor was a flag on one connection, in one process's memory, until its first write.

## Fix

That flag is gone. [An idle VM's hold no longer expires](idle-vm-lost-its-disk.md), and a newcomer [only reads](second-process-wrote-a-disk.md) beside it. Only a TCP client whose connection broke can still be replaced on its own host, and the
event that admits the newcomer bars it.

## Cost

After the hold, a mere look from the same host bars such a client, as one from another host always did.

## Test

The stories `a_second_process_of_the_host_only_reads_whether_the_guest_is_connected_or_idle` and `a_client_that_opens_after_the_hold_bars_an_unreachable_one_of_its_host_at_once`, each with a mutant.

## Attack

The ported script fails on the old program in the same three cases, and behaves on the new.
