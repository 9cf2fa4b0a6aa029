# A gateway that kept opening a disk for new clients kept its eviction out of date

## How it showed

By reading, and then in its test. An eviction or take-over is refused if a client has come since it was given, and a hostile gateway can list a new one all the time. A VM that keeps
crashing does the same while an operator sits at the prompt.
Found by an attack on [another fix](late-command-discards-newer-writes.md).

## Cause

[The command rule](../../docs/design.md#the-command-rule) spares whatever was opened since.

## Fix

No rule can mend the plain command. Take two runs. In one, a hostile gateway lists a new client just before the eviction is logged. In the other, the eviction is held up, the operator gives up
on it and starts a VM on that host, and then it is logged. Both have the same log. The first needs the eviction applied, and the second needs it refused.

Nor can the command line mend it, although it knows whether its operator still waits. Take a third run, in which the operator does wait, and a control plane starts a VM on that host just after the prompt has been confirmed.
The command line gets the same refusal as in the first run, and that VM must be spared, since nobody has agreed to end it. Repeating the command on a newer state would end it, and would lose the same race to the hostile gateway each time.
Closing the host to new clients first, and then evicting it, wins the race but ends that VM too. Only the gateway says who its clients are, so nothing shows whether one is real.

So the operator says which is meant. `gateway evict --force` spares no client. Nothing that a gateway can propose voids it, and a later `readmit`, `attach` or `migrate` to that host does.
The refusal of a command that is out of date names it.

## Cost

One more field in the command. A forced eviction that got no answer can still hit a VM that is started on that host later, unless the host is readmitted first. There is no forced `take-over` of one disk: a
late one could hit a guest on another host, which the operator never meant.

## Test

`a_gateway_that_keeps_opening_a_disk_for_new_clients_can_be_evicted_by_force`, `a_readmission_calls_off_a_forced_eviction_that_is_still_on_its_way`

The two runs above have one test, `a_late_eviction_or_take_over_spares_a_guest_that_its_caller_did_not_see_and_names_force`. The refusal breaks no promise: the manual says that a plain eviction spares a client that has just opened the disk.

## Attack

By reading only: no event of the gateway voids a forced eviction. Nothing was found. The seeds give only plain evictions.
