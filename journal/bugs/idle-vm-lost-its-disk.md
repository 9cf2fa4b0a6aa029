# An idle VM lost its disk two minutes after its gateway had restarted

## How it showed

QEMU reconnects only at its next request. Its hold expired, a look from another host barred it, and `disk remove` needed no `--force`.
Shown by the outside check of cdf07e0, and known in part before it.

## Cause

A hold ran whenever no client was connected.

## Fix

A hold runs only while the gateway is absent, or has seen the network break every client's connection. Otherwise it is suspended, and the gateway releases the disk when the client's process ends.

## Cost

The state's format changed. A disk stays held until `take-over` if a TCP client ends, or a process gives the disk up and lives on, before it has reconnected. So it does if an unrelated process gets the client's id
before the gateway has looked. A gateway that keeps restarting keeps its running VMs' disks.

## Test

`an_idle_guest_keeps_its_disk_from_every_other_client_once_its_gateway_is_back`, and the stories `an_idle_guest_*`, with a mutant.

## Attack

Both scripts fail on the old program and behave on the new. By reading: a process id that is reused while the gateway is down keeps a disk held or a stranger barred,
or makes a stranger the writer of a disk whose writer has ended. None of those gives a wrong answer.
