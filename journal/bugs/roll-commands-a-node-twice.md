# A resumed roll rebooted a node again that had just gone down, and two zones were down at once

## How it showed

Found by a tester of the operator's tools, on real processes, with a command that queues the restart. The roll was killed after its command for n1, and run again just after n1 was reset. It ran the command again, took the first restart for the answer, and went on. The second restart then took n1 down beside n2.

## Cause

A node that ends without a goodbye is listed as up for a lease, and the roll took that for proof that it still ran.

## Fix

A node that has had its command gets it again only if its listed process answers. The roll asks once more after it has renewed the reservation, which can take long.

### What remains

A node that still runs gets the command again, because the first may have been cut short or have done nothing. If the first reboot is only queued, and the queue does not merge the two, the node can still go down during the next wave.
The roll cannot see that queue. It could refuse to repeat any command, but every roll that is interrupted before a reboot begins would then need the operator. That was not tried.

So does a node whose command failed, even if it is down: it may be down because its new program did not start, and the command is then the way back. A tester showed that this too can take two zones down, if the command queues a restart and then fails.

## Cost

A resumed roll asks such nodes directly, also with `--no-reboot`. One that does not answer is waited for, until `--timeout`.

## Test

`a_resumed_roll_does_not_reboot_a_node_again_that_has_gone_down_and_is_still_listed_as_up`. For what remains, expected to fail: `a_resumed_roll_does_not_repeat_a_command_whose_reboot_is_still_queued`.

## Attack

On real processes, with `--no-reboot`, a tester resumed a roll just after its node was killed, also one that was back at once, and the node got one command. With the node paused, the roll timed out, and finished when run again.
But if the first command exits with an error although its restart happens, the resumed roll repeats it for the node that is down, and two zones were then down at once, in two runs of two.
