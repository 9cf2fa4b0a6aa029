# Two unrelated runs of fio wrote one disk

## How it showed

A review of the known bugs listed it, and a test confirmed it: a second run of fio opened and wrote the disk of the first.

## Cause

All of a host's processes of the programs in `shared_writers` had one key.

## Fix

The key of a job is now its run: its furthest ancestor in an unbroken line of processes with the same names. That key needs format 3.

fio stays exempt from the rule for late writes, which it cannot break. It never repeats a write on another connection, and the writes of jobs that run side by side have no order.
An ended run's late writes could land on the next run's, but that is now another key, which is admitted only once nothing more is read from the old connections.
Making fio an ordinary program was rejected, since its jobs would refuse each other.

## Cost

The handshake reads three files for each of a job's ancestors in its run. A job that opens the disk after its run's first process has died is refused.

## Test

*cluster* `a_second_run_of_fio_does_not_get_the_disk_of_the_first`, which fails without the fix.
