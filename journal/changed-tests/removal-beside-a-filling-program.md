# A removal beside a program that fills the file system

`nodes_beside_a_program_that_keeps_filling_a_tmpfs_start_serve_reads_and_remove_a_disk_as_root` failed once, at aaf0a6a2 on a busy machine: `disk remove` said that the disk was in use.

The test drops its client, which awaits no answer to its close. It then asks once for status, and removes the disk. The gateway must log the release in that time, and nothing made it do so.
That is the [open bug of commands just after a VM has ended](../bugs/commands-refused-after-a-vm-has-ended.md), which has an expected failure of its own. It had been listed only for vhost-user-blk and lost connections.

The three tests of this scene now wait until the disk is free, as the known issue tells a script to. The removal is still not forced, and still comes while the file system is full.

An independent review found the test as strict about space, but the wait also hides a new cost. A release now waits, for up to a lease, until [the gateway has looked for its latest writes](../floors.md).
With 2,000 objects written before the nodes' restart, `disk remove` was refused for 150 to 200 ms in 12 of 12 runs, and in none of six at 3bfb29a2. With this test's eight objects it was not refused, so the cause of the one failure is unproved.
