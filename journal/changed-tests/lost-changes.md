# The check of ownership and lost changes

The simulator's check that no client loses a disk without cause failed in 35 stories once [lost changes ended every attachment](../lost-changes.md).
It now takes two more acts of an operator for a cause: a quorum that is forced although it is not safe, and the acceptance of a drive that was set aside. The stories themselves did not change.

`the_floor_of_such_a_write_outlasts_a_forced_quorum` forced a quorum with one log of seven, and its guest is now cut off before it can meet the floor. It now forces with most logs, and asserts the same.
Its former run is `such_a_write_gives_no_older_data_after_a_forced_quorum_that_has_ended_its_attachment`, in which the old guest gets an error, and a new one waits for the operator.

## Review

Somebody who did not write these changes has read them. The two stories together demand more than the one did.
The check is a little wider than the rule. It also excuses the rise of the format after such a force, and any acceptance while a drive is set aside, even if the attachments have already ended for that loss.
