# A resumed roll rebooted a node again that had just gone down, and two zones were down at once

## How it showed

Found by a trial of the operator's tools, on real processes, with a command that queues the restart. The roll was killed after its command for n1, and run again just after n1 was reset. It ran the command again, took the first restart for the answer, and went on. The second restart then took n1 down beside n2.

## Cause

A node that ends without a goodbye is listed as up for a lease, and the roll took that for proof that it still ran.

## Fix

A node that has had its command gets it again only if its listed process answers. The roll asks once more after it has renewed the reservation, which can take long.

That still queued a second reboot for a node whose first was only queued. So the roll now notes each command that ends well, as soon as it does, and never repeats it. It renews the reservation, and waits.

### A command that failed or was cut short

Such a command may never have reached the host, or may have queued a reboot, and the roll cannot see that queue. Repeating it took two zones down at once in a trial's runs.
Never repeating it would leave the roll waiting for a reboot that never comes, also for a node that is down because its new program did not start.
So the roll renews the reservation, and then asks. Without a terminal it stops, unless it is given `--yes`. It asks nothing about a node that has rebooted meanwhile.

## Cost

A resumed roll asks such nodes directly, also with `--no-reboot`. One that does not answer is waited for, until `--timeout`.
A command that ends well and does nothing is not tried again. The roll says so, and the operator reboots the node by hand or adds `--restart`. The progress file has one more field, and is written once more for each node.

## Test

`a_resumed_roll_does_not_reboot_a_node_again_that_has_gone_down_and_is_still_listed_as_up`, `a_resumed_roll_does_not_repeat_a_command_whose_reboot_is_still_queued` and `a_command_that_hangs_does_not_make_a_resumed_roll_repeat_the_others_of_its_wave`.
For the question: `a_resumed_roll_does_not_repeat_a_command_that_was_cut_short_after_it_had_queued_a_reboot`.

## Attack

On real processes, with `--no-reboot`, a trial resumed a roll just after its node was killed, also one that was back at once, and the node got one command. With the node paused, the roll timed out, and finished when run again.
But if the first command exits with an error although its restart happens, the resumed roll repeats it for the node that is down, and two zones were then down at once, in two runs of two.

On real processes, a trial interrupted three rolls with `--no-reboot` 49 times at random, with SIGINT, SIGTERM and SIGKILL, while the command only queued a restart. Each node got one command, and no two zones were stopped together. After a command that did nothing, the roll timed out even with a corrected `--exec`, as it says, and `--restart` finished it.
