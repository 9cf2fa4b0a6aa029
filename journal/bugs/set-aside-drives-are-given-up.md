# The runbook for drives that are set aside zeroed parts of other disks

An independent test of the runbooks found this.

The runbook has the operator stop the named nodes and copy their drives, and then run `accept-loss`. Copying outlasts the grace period. The command accepted the lost changes, and went straight on to the slots that were lost.
Those were all the slots on the stopped nodes, which lay there whole. They read as zeroes for good, also in disks that the lost changes had never touched.

The cause is that a drive which the cluster itself keeps out counted like any drive that is out.

`GET /loss` now refuses while its plan would give up a drive that was set aside and has not rejoined, unless that drive's node is named. No caller can get that plan's fingerprint in another way.
That also covers a node that is slower to rejoin than the five seconds for which an acceptance waits. The cost is a second run of the command.

`drives_that_are_set_aside_are_not_given_up_while_their_nodes_are_stopped_to_be_copied` fails without the fix.
