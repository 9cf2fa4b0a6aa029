# One project's oversized commands stalled and filled all nodes

## How it showed

In outside testing, seven requests that each removed 50,000 labels stopped all commands for a minute. And each refused request for a pool with a name of 1.4 MB stayed in every node's state.

## Cause

The only bound was that of an entry, 1.5 MiB. The state remembers commands and refusals by their number, and compared each topic of a command with each topic of every later one.

## Fix

`Command::check_bounds` runs before any command is proposed, and knows none by name. It bounds the longest text, which is all that a refusal can quote; the bytes of a command that is remembered whole; and the topics of a command about one disk. The comparison of topics now uses a set.

| Option | Verdict |
| --- | --- |
| One bound on a command's bytes | A valid batch of 200 disks has 1.3 MB, so one disk of a batch could still bring a long name. |
| Refusals that cut their texts | That changes how a stored log replays, and the command would still fill the log. |
| A bound in each handler | The next handler forgets it. |

## Cost

Such a refusal is not in the audit log. The bounds still multiply: 65,536 remembered commands of 32 KiB would be 2 GiB, if a caller could have that many ordered within a minute. Valid labels alone reach a fifth of that.

## Test

The tests in `command_bounds.rs`, and `a_disk_that_is_made_if_absent_is_not_taken_from_a_project_and_oversized_requests_reach_no_log`.

## Attack

A tester stopped all commands for over 30 s with four new disks of 130,000 labels each. The first fix had spared the commands that the state does not remember, on the wrong guess that only remembering costs. But the audit log's text was built by copying it for each label.
That text is now built once, and the bound on bytes holds for every command, and for each disk of a batch. Test: `a_new_disk_with_thousands_of_labels_is_refused_alone_and_in_a_batch`.
