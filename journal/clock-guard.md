# The clock guard

## The problem

A host that is reverted together with its memory has old notes that agree with its old drive. One of three voters could then
[begin a second history](bugs/voter-reverted-with-its-memory.md), and a replica could [serve older data](bugs/reverted-host-serves-older-data.md).
Both files said that no fix is possible, since the reverted host's drive and memory equal those of a host that was only paused.

That proof is right, and its conclusion was wrong. It assumed that a pause must cost nothing. A pause of a whole virtual machine is rare,
and may cost a verification. So the node only has to notice that the machine did not run for a while, and need not know why.

## The options

| Evidence | Finding |
| --- | --- |
| The hypervisor's generation id | In an earlier trial under QEMU's emulation, Linux 6.12 told of it 20 to 68 ms after programs ran again, and only in the kernel's log. A vote fits into that gap. |
| The wall clock | It is in the reverted memory, and is corrected only when NTP gets to it. |
| **The hardware clock against the kernel's** | The hypervisor computes it at each reading, so the very first reading shows the jump. That trial measured 11 to 59 µs a reading. |

## What was built, and why

- The control and liveness threads read the clock between taking their messages and sending any. A message that was decided before the
  snapshot was also sent in the first history, so it is harmless. The data thread needs no check, since a new link waits for a heartbeat.
- The first sketch removed the notes on a jump. That leaves a moment in which a killed process has seen the jump and kept its notes.
  Now the process only stops updating the clock's note, and the next start sees the same jump. That one path also covers a host that is reverted while its node is down.
- A clean stop checks too, or it would close the old drive as complete.
- The kernel's clock is `CLOCK_MONOTONIC`. `CLOCK_BOOTTIME` is corrected from the hardware clock when a suspended machine wakes, and would hide a snapshot that was taken asleep.
- Physical hosts have no guard. There, setting the hardware clocks of a whole fleet would restart every node at once, for no gain.

## What was checked

`a_node_in_a_reverted_virtual_machine_stops_and_starts_again_as_after_a_loss_of_power` runs a node in Debian's kernel under QEMU, saves the machine, and loads it in another QEMU.
The node stops, and its next process waits for `force-quorum`, as a lone voter does after a loss of power. After a mere kill it votes at once.
The simulator has no hardware clock. Its stories stage what the guard does, with the data thread left running for any time.

## What remains

A revert of under three seconds can hide in the clock's resolution. So can any revert under `-rtc clock=vm`, or on a machine without that clock.
`loadvm` in the same emulator also moves an emulated TSC. Nothing was tried under KVM. The trail of heartbeats stays for those cases.
