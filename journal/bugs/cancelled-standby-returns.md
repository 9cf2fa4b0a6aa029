# A cancelled standby takes the disk in the next migration

## How it showed

An independent test migrated a real QEMU over TCP, with the same token on both sides. It cancelled the migration, let the source write on, and restarted the destination's gateway.
A second `disk migrate` to that host succeeded. The old destination reconnected and wrote, and the rightful VM got `EIO`. The same happened with one name, and behind socat.
0.3.0 refused the second command for a name, and moved no token. A QEMU on the Unix socket or on vhost-user-blk stayed out, since its process is on record.

## Cause

A migration makes the writer's token or name work at the destination. A client whose process the gateway cannot see has nothing else, so the old standby looks like the new one.
The check before a migration skipped every loser at the destination, and every loser with the writer's key. In 0.3.0 the table of lost guests had covered this case.

## Options

| Option | Outcome |
| --- | --- |
| Never move a token or name to a host where it has lost the disk. | Not built. No VM over TCP could migrate back with its own settings. |
| Refuse the command while any such loser has not closed. | Not built. A source that is still connected is fenced, and a test demands that the way back can be prepared meanwhile. |
| **Refuse it without `--from`, if the loser has not closed and its gateway has restarted.** | Chosen first. The refusal says to stop that VM. With `--from`, or after a broken connection without a restart, the old client still got in. |
| **Move no token or name to a host where an unseen client has lost the disk with it, unless that client has closed.** | Chosen as well. It needs no sight of a process, and guesses nothing. |

## Cost

A VM over TCP whose source was killed, or had ever lost a connection, needs a new name or a standby's token to migrate back.

## Fix

The record of who has lost a disk already had such a client, but a migration overrode it. Now it does not.
A gateway also reported a token's loser as done as soon as that had no connection. For the writer's token it now waits for a close, as it does for a name.

## Tests

`a_disk_is_not_migrated_to_a_host_where_a_cancelled_standby_could_pass_for_its_guest`, `an_unseen_client_that_has_lost_a_disk_in_a_migration_does_not_get_it_in_the_next`, and for the way back `an_unseen_client_that_closes_after_a_migration_lets_its_token_or_name_move_back`.
