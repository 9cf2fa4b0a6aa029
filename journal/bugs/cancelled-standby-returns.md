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
| **Refuse it without `--from`, if the loser has not closed and its gateway has restarted.** | Chosen. The refusal says to stop that VM. |

## Cost

A VM over TCP whose source ended while that gateway was away needs `--from` to migrate back.

## What remains

With `--from`, or if the old client's connection broke without a restart, it still gets in. The gateway gets the same bytes from it as from the new destination. A separate token for each standby avoids that.

## Test

`a_disk_is_not_migrated_to_a_host_where_a_cancelled_standby_could_pass_for_its_guest`
