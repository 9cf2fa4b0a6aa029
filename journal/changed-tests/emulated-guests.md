# Changed tests: emulated guests

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| The five tests that boot a guest directly in QEMU | In one run of CI, QEMU 10.0.2 aborted in `iotlb_to_section` as a guest booted, before any fault. We take that for a race between the emulator's threads. It was too rare to repeat, so the cure is not proved. | The guest's two processors share one thread. Limits, workload, faults and the two queues are unchanged. 15 runs of the five passed. |

## Review

A reviewer found them as strict, by reading. Two processors no longer submit at the very same instant. The two tests through libvirt still have a thread for each, and could meet the same abort.
