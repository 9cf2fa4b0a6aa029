# Changed tests: emulated guests

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| The five tests that boot a guest directly in QEMU | In one run of CI, QEMU 10.0.2 aborted in `iotlb_to_section` as a guest booted, before any fault. We take that for a race between the emulator's threads. It was too rare to repeat, so the cure is not proved. | The guest's two processors share one thread. Limits, workload, faults and the two queues are unchanged. 15 runs of the five passed. |
| The two tests that boot a guest through libvirt | They had not failed. But libvirt starts the same QEMU with `-accel tcg` and two processors, so they could meet the same abort. | libvirt runs QEMU through a script that adds `thread=single`, and changes nothing else. A running guest was seen to have two processors on one thread. |
| All seven | `a_running_guest_sees_a_disk_grow_*` failed once under a load average of 240. The guest's kernel panicked as it booted, with "IO-APIC + timer doesn't work", before it had a driver for its disks. It counts timer interrupts for a moment, and QEMU was late with them. | The kernel gets `no_timer_check`, and nothing else changes. With QEMU's main thread at the lowest priority and no Paddock, 3 of 24 boots panicked so without it, and none of 24 with it. |

## Review

A review found the first change as strict, by reading. Two processors no longer submit at the very same instant.

A review that had no part in the changes to libvirt's emulator and the timer check read them, and found the tests as strict. The guest's two processors no longer run at the same instant.
