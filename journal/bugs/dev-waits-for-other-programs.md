# `paddock dev` waited for other programs while it restarted a process

## How it showed

The tests that restart a gateway under QEMU failed in 4 of about 270 runs, all beside builds or seeds. The gateway was away for over a second, so QEMU's second try came too early, and its third after 3 s.

## Cause

At each step, `dev` read the arguments of every process on the machine, to find nodes that somebody else had started. That read waits for the lock on the process's memory. Two or three such scans lay between a gateway's end and its start.

650 restarts were timed beside builds, under a load average of about 55 on 32 cores. The gateway itself never took more than 79 ms from its launch until it listened, so it was not the question about revocations.
But `dev` took up to 509 ms to stop it, and single reads of a compiler's arguments took up to 529 ms. No run failed, so that this caused those four failures is inferred.

## Fix

`dev` reads each process's name, which takes no such lock, and then the arguments only of Paddock's.

## Cost

A node that is started by hand is found only if its program has the recorded file name, or is called `paddock`.

## Test

`the_arguments_of_other_programs_are_not_read`.

## Attack

By someone who had not written the fix, by reading. A process that `dev` has launched is found by its recorded id, and otherwise by a name that the manifest has, so none is lost. A name of over 15 bytes is cut as the kernel cuts it.

- The arguments of every other cluster's Paddock processes are still read, and the tests run hundreds. They do not hold that lock as a compiler does, but nothing bounds the wait.
- The cause is still only inferred, and the test shows the filter, not that a restart is quick.
- The test could fail beside a second run of itself, since the table keeps one process for each list of arguments. It now looks for its arguments, and not for its id.
