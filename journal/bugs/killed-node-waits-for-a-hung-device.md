# A node that is killed cannot restart while one of its devices hangs (open)

## How it showed

An independent review found it in [the entry on drives' threads](../a-thread-for-each-drive.md#a-thread-that-cannot-be-killed). In a test, the next process then ended with "the data folder is in use by another process".

## Cause

Linux closes a process's files only when its last thread has ended. So a thread that waits for the device keeps the node's port, its folders' locks and its other drives. After SIGTERM the node releases those itself, and after SIGKILL it cannot.

## What remains

No cure was tried. Breaking the folders' locks would not free the port or the other devices. It would take a process for each drive.
Meanwhile the node is `Away`, as after any crash, and no data is lost.

## Test

`as_root_a_node_that_is_killed_starts_while_its_threads_are_stuck_in_the_kernel_on_a_dead_drive` is expected to fail. It also starts the node once the device answers, and checks every block.
