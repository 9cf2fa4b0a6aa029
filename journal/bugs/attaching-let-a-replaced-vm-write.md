# `disk attach` let a replaced VM overwrite its successor's data

## How it showed

After a take-over the old QEMU kept trying. Attaching the disk to its host again lifted the bar, and its old write was acknowledged.

## Cause

A bar on a whole host forgot which clients had lost the disk.

## Fix

Every bar keeps those clients. `disk attach` and `gateway readmit` lift only the part that covers the host, and a process stays barred until its gateway has seen it close or end.
Clients over TCP have no identity but an address, which a new VM shares. So `attach` is refused while the bar lists one, and `readmit` remains the operator's word that they are gone.

## Cost

The state's and the command's formats changed. A long-lived process that lost a disk while it had no connection needs `gateway readmit --force` to open it again on that host.

## Test

`a_replaced_guest_that_still_runs_writes_nothing_after_its_host_has_been_let_back_in`, and the story `a_replaced_guest_stays_out_when_its_host_is_readmitted_or_has_the_disk_attached`, with two mutants.
The simulator's operator now readmits hosts whose old processes run.
