# A gateway that ended during a live migration over vhost-user-blk left the guest with wrong data

[The keeper](../keeper.md) has since cured this, and replaced the notes that are described here. [A flag](#a-socket-that-closes-in-spite-of-the-keeper) covers most of what the keeper does not.

## How it showed

Found by a trial of the clients, with QEMU 10.0.2, first under a random load. The source's gateway was stopped or killed while QEMU copied the memory. The migration succeeded, but the buffer of an answered read
held at the destination what it had held before the read. A guest would use that, and could write it to its disk.

## Cause

QEMU collects the gateway's marks of written pages once in each pass. Going by its source, it throws the log away when the connection ends, without collecting them.

## Fix

- A device that is started during a migration marks all of the guest's memory, and answers the hypervisor only after that. This also covers pages that were written before QEMU had shared the new log.
- If the migration ends before that, only the used rings are sent again. So before the gateway answers a read during a migration, it notes the hypervisor in them, and it clears that when the rings are stopped or the migration is given up.
  Another hypervisor that brings such a note is not served until its guest resets the device. The gateway logs why.
- A guest can copy from one disk to another. So if its hypervisor has several devices and has read through this gateway, each gets the note as soon as the migration begins.

## Cost

- A migration sends all of the memory again whenever the device is started during it: after a gateway's restart, a pause or a guest's reboot.
- A guest that has read during its migration, and arrives while its last gateway is away, must be reset, or resumed at its source. That holds even if QEMU had already collected the marks, and for a guest with several disks even if it has not read since.
- The same goes for two guests whose memory is intact. One was paused while that gateway was away, since QEMU then never stops its queues. The other's migration was cancelled and repeated, with the gateway still down.

## What remains

That guest still has the wrong data in its memory until it is reset. Only its disk is protected, and not even that if its driver declines event indices, or if both hypervisors get the same note, as one pair in 127 does. Nor is a disk that it reaches in another way, such as NBD, or an idle second disk if its first read since the gateway started comes during the migration.

We tried the one full cure that the protocol allows: to hold a read's answer back until QEMU has collected its marks. A read in a guest of 128 MiB, migrating at 1 MiB a second, then took 12 s, until the migration had ended.
Since a queue answers in order, that would freeze every migrating guest's disk for a whole pass, with no fault at all. We did not keep it. The cure belongs in QEMU, which has only to collect the log before it drops it.

## Test

`a_gateway_that_is_restarted_during_a_migration_has_every_page_sent_again` and `a_guest_that_is_migrated_while_its_gateway_is_away_writes_no_stale_page_to_its_disk` fail without the fix.
`a_guest_that_is_migrated_while_its_gateway_is_away_has_all_that_it_has_read` is expected to fail. They use the tests' own hypervisor.
With QEMU, the trial's case now has the right data if the gateway is started again, after SIGTERM and SIGKILL. If it stays away, the guest is served only after a reset.

## Attack

A second trial compared the guest's memory after 203 migrations with QEMU whose gateway came back in time, and found no difference and no refusal. Of 446 whose gateway ended near the switch-over, 16 lost pages unnoticed: 12 had no event indices, and in two, probably four, the hypervisors had the same note.
The trial found the two refusals of intact guests above, and two gaps:

- A second disk took the stale pages. With QEMU it is now refused if the guest had read before the migration, as one that has booted has. The trial's own case had not, and still fails. Test: `a_guest_s_second_disk_is_protected_from_the_stale_pages_of_the_first`.
- A gateway that died between the stops of two queues left the first without a note. One note now stops the whole device. Test: `a_guest_whose_gateway_ends_between_the_stops_of_two_queues_writes_no_stale_page_to_its_disk`.

One older fault showed too. QEMU starts the queues of a paused VM when it reconnects, and if the gateway then answers a request, that VM's migration fails with an error from QEMU. Resume the VM before you migrate it.

A third trial migrated a VM with two disks 292 times without a fault, also paused, cancelled and reset, and 84 times with restarts of the gateway. None was refused, and no read was wrong.

## A socket that closes in spite of the keeper

A review of the stated limits found that nothing replaced the notes if the socket closed after all: at a `yank`, or if keeper and gateway were killed without systemd. 35 of 46 such guests had arrived with wrong memory, and were served.

**Fix.** Before it answers a request during a migration, the gateway sets a flag in the first used ring. It clears that at an orderly stop, or when the log is turned off. The keeper gets the memory's file too, and clears the flag when it takes an open socket over.
A guest that brings the flag to a new hypervisor is not served until it resets its device. A hypervisor is new if it asks for the disk's size first, which QEMU does only at its start. So there is no hash that can collide, and no need for event indices.

Failing the migration instead is not in the gateway's power: QEMU 10.0 takes the ring's index from the guest's memory once the socket has closed, and that is always consistent.

**Cost.** An intact guest is refused too, if its marks had been collected before the socket closed. So is one whose gateway died while a keeper of 0.2.0 ran. Each answer tests one more boolean.

That left two holes, which a second fix has closed:

- The keeper cleared the flag as it took the socket over, because the answer that it sends at once could let QEMU end the migration. If it was killed next, nothing showed.
  Now the gateway tells it whether a message may be unanswered, and it sends that answer only then. It clears the flag when QEMU begins to stop the device, or when it closes the socket itself.
- Only the devices that had answered a request during the migration had a flag. Now one flag refuses all devices of its hypervisor.
  Setting it on every device as the log is turned on was rejected. It misses the `yank` of one device, and would refuse a paused VM whose queues QEMU never stops.

If the gateway dies in the middle of a message, an intact guest can be refused. Each turn of a device reads one more counter.

A review of the proof named two more holes, which a third fix has closed:

- The same process's disks over NBD were served. Now all connections of a process share one record, and its requests fail while any device refuses the guest. The host notes that too, since after a gateway's restart NBD can reconnect before the device does. The requests must not wait, since QEMU finishes them before a reset.
- A request in one device's queue was started before a later device had shown its flag. Now the rings of a QEMU with `-incoming` first run when it heeds the announcement that follows each start. It does that in its main loop, and so after it has started all devices.
  Waiting for the other devices themselves was rejected, since a guest need not use them all.

Each request reads one more counter, and a switch-over takes one more exchange with QEMU.

An independent test of the clients restarted the destination's gateway before the guest arrived. The next gateway took the flag for that hypervisor's own, and the guest wrote 4,096 wrong blocks.
A flag now counts as a hypervisor's own only if its host has noted setting one there. The note lies among those of admissions. Without it, as for a hypervisor that the gateway cannot see, an intact guest must be reset at its source too.
A hash of the hypervisor in the flag was rejected, since only five bits are free.

**What remains.** The guest runs with its wrong memory, and can write that to a disk that it reaches over TCP or through the kernel. Such a client is this guest in one run, and a sound VM beside it in another. Over TCP and through the kernel, every process gets the same messages in both. With both processes dead, no process of Paddock takes any step at the source,
so the stream that QEMU sends can differ only by what they wrote beforehand. Holding each read back until its mark is collected [was tried](#what-remains), and freezes every migrating guest.

**Tests.** With QEMU, `a_guest_whose_socket_closes_during_its_migration_is_served_only_at_its_source`, `a_guest_whose_keeper_is_killed_after_its_gateway_is_served_only_at_its_source`
and `a_guest_that_may_have_wrong_memory_is_denied_its_idle_disk_too_until_it_is_reset`, with the tests after it. `a_guest_has_all_that_it_has_read_although_its_keeper_and_its_gateway_are_killed` is expected to fail.

## Check of the proof

An independent review (model-labelled, by reading) has checked the argument, and it holds for the guest's memory.

## A second gateway, and a reset that starts no device

A gateway that denies a guest now leaves an empty file for its process in `/dev/shm`. Every gateway looks for that before a guest's first write, which comes after the denial, since QEMU starts the devices before the guest.
An abstract socket would leave no file, but would end with its gateway. A gateway with another user, PID namespace or `/dev/shm` misses the mark. The mark of a VM that has ended stays until the next denial.

Three ways to reach such a gateway were weighed, and none was built:

- **Believe any user's mark.** Every local user could then fail a VM's writes.
- **Log the denial.** A gateway in another PID namespace has no name for the process that the first would know, and a hostile gateway could deny another host's VMs.
- **Lock the guest's shared memory,** which every gateway on vhost-user-blk gets as the same file. That needs no common user or folder. But it reaches no gateway that has only NBD disks of the guest, and ends with the gateway that holds it.

737327fe had kept the denial until a device started again, so a guest that boots only from its disk on NBD never got that far. An independent test of that fix found it.
Only writes fail now, since a read gives the right data whoever asks. They still fail until the guest starts a device.

66b6aa80 also offered `RESET_DEVICE`, and ended the denial at that message. But QEMU sends it too when a driver merely lets go of its device, and an independent test then wrote with the same memory. So that was taken out.

`a_guest_that_may_have_wrong_memory_writes_nothing_at_another_gateway` and `a_guest_that_is_denied_reads_its_disk_over_nbd` failed without the two cures. A guest's first write costs one more system call.

## Keeping the guest from running

Each cure above kept the guest from one more way to its disks, and a proof showed that none can reach TCP or the kernel. That proof assumes that the guest runs. It need not.

Since 8.2, QEMU awaits a confirmation when it has enabled a device's rings, and it starts all devices before any CPU. The gateway has seen the flag by then. So it now leaves that message unanswered.
The guest executes no instruction at its destination, and so writes nothing through any gateway, user or transport. It sends nothing on the network either. And a manager such as libvirt cannot finish the migration, which would end the source, the only place where the memory is sound.

| Option | Outcome |
| --- | --- |
| A lock on the guest's shared memory. | Not built. A gateway that serves the guest only over NBD never gets that file. |
| Answer the message with an error. | Not built. By its source, QEMU then drops the device and runs the guest. |
| Answer nothing more of a refused guest. | Not built. QEMU 7.2 would run the guest first, and hang at its reset. |
| Hold the guest only if it has disks elsewhere. | Not built. The gateway would have to guess that from QEMU's arguments. |
| **Withhold only an answer that QEMU awaits before it has run the guest.** | Chosen. It is one condition, and outlasts `gateway restart`. |

An older test then failed, and the product was wrong. A device that came after the held one was never started, so it never took the flag. After the gateway's stop it could reconnect first, and passed for a device that had been reset.
We first blamed a device that had been started earlier and got no further message. That gap was real too, so such a device now looks every 5 ms until the guest has arrived. We also tried to end a denial only at a ring that begins at zero, which an unused device does as well.
The hold now comes at the last device, when all have the flag. So a guest that has not started one of its devices is not held.

**Cost.** That QEMU's monitor hangs until it is killed. Stopping the gateway lets it go, for an operator whose source is lost and who wants to reset the guest.

**What remains.** QEMU runs the guest once the socket closes, so the hold ends with the gateway's process. A QEMU that has reconnected while it waited for its guest is not held either: it looks like one whose guest runs, which a hold would freeze.
QEMU 7.2 [awaits nothing](qemu-7-2-outruns-the-gateway.md) between naming the ring that has the flag and running the guest. We did not run this change under 7.2. The denial stays for those cases.

**Test.** `a_guest_that_may_have_wrong_memory_does_not_run_and_so_writes_nothing_anywhere`, with QEMU 10.0. Without the hold, the write over TCP lands.
