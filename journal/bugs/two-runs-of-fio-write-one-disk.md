**Superseded by [format 4](../format-4.md#the-wait-for-the-rise), which serves no disk before format 3.** What this file leaves open is no longer so.

# Two unrelated runs of fio wrote one disk

## How it showed

A review of the known bugs listed it, and a test confirmed it: a second run of fio opened and wrote the disk of the first.

## Cause

All of a host's processes of the programs in `shared_writers` had one key.

## Fix

The key of a job is now its run: its furthest ancestor in an unbroken line of processes with the same names. That key needs format 3.

fio stays exempt from the rule for late writes. It never repeats a write on another connection, and the writes of jobs that run side by side have no order.
An ended run's late writes could land on the next run's, but that is now another key, which is admitted only once nothing more is read from the old connections.
Making fio an ordinary program was rejected, since its jobs would refuse each other.

A killed job could still leave a write in its socket, which then landed on what another job of its run had written. fio awaits every answer before it closes, so the gateway now drops the writes that it reads from a job that has gone.
The end of a job is signalled before any write that follows it, so none is missed.

An independent test found that all runs through one `fio --server` had that server as their key. A run's key is now the server's child.

An independent test of this fix found that it broke a run that spans the rise to format 3. The first job held the host's one key, and a later job showed its run's, and was refused.
So a job now shows the host's one key for as long as its host has that key on the disk.

## Cost

A run that began before the rise shares its disk with the other runs on its host until they have all ended. Two jobs that open a free disk at the very moment of the rise can still show different keys.

The handshake reads three files for each of a job's ancestors in its run. A job that opens the disk after its run's first process has died is refused.

## Test

*cluster* `a_second_run_of_fio_does_not_get_the_disk_of_the_first`, which fails without the fix.
`a_run_of_fio_starts_another_job_after_the_format_has_risen` fails if the key changes at the rise.
`two_runs_through_one_server_of_fio_share_no_disk` and the story `a_write_that_a_dead_job_has_left_does_not_land_on_that_of_another_job_of_its_run` fail without the later fixes.
