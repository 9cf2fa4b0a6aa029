**Superseded by [one writer](../one-writer.md).** What this file leaves open is no longer so.

# A readmission let a replaced VM write again

## How it showed

A review of the known bugs listed two ways, and an independent test of the clients showed the first with QEMU under `hidepid`, where it overwrote its successor's data.

- A plain `readmit` let in every process that was not known as a hypervisor.
- A host with 64 absent or revoked names of a disk needed `readmit --force`, which forgets them all.

An independent check of the promises found a third bug in the same rule. A readmitted program's gateway still thought that it had lost a connection, so one orderly close at a migration's destination revoked it for good.

## Cause

The gateway guessed from a process's name whether it is a VM. And only forgetting a name made room for another.

## Fix

A plain `readmit` is now the command `LiftBars`. It marks the host's revoked keys as *stopped*. Those stay out, and count towards no limit. Absent keys that fill the limit are revoked and stopped too.
Gateways also refuse the keys that the old command has readmitted, so the first way is closed before the format rises. The third bug is gone with the readmission of programs, since `--force` leaves no trace of the key.

Forgetting only the oldest names was rejected, because an idle VM has the oldest. A higher limit would only put the same choice off.

## Cost

A program that has lost a disk needs a restart, a name or `--force`. Each `readmit` can add 64 names to what the state keeps for one disk and host. A gateway cannot add more by itself.

## `--force`

It still let a replaced VM in. It is now the command `ReadmitPrograms`, which forgets only the processes that are no hypervisors. A hypervisor ends with its VM, and a name is new at each start, so neither needs it.
Before format 3 it is refused if it would forget any other key. *cluster* `a_replaced_guest_beside_its_successor_gets_in_neither_by_force_nor_by_a_migration_from_their_host` fails without this.

## What remains

With `--force`, a program gets in although it may still work for its old guest. One that reconnects for that guest and one that opens the disk for the next send the same bytes from the same process.
For the same reason a plain `readmit` cannot let such a program in, although a script that plays many guests would like that.

## Test

*cluster* `a_program_that_outlives_its_guest_opens_the_disk_again_only_once_it_is_readmitted_by_force`, `a_replaced_guest_behind_a_tunnel_that_is_not_recognised_stays_out_at_a_readmission` and
`readers_that_were_killed_get_no_later_snapshot_and_leave_no_room_until_their_host_is_readmitted`, which fail without the fix.
*sim* `a_replaced_program_stays_out_after_a_readmission_of_either_format` and `a_program_that_was_readmitted_by_force_opens_a_migration_s_destination_again_after_closing_it`.

## Check of the proof

An independent review (model-labelled, by reading) has checked the argument about `--force`, and it holds for a program over NBD. Refusing both runs would cure it too, at the price of that program's restart.
