**Superseded by [one writer](../one-writer.md).** What this file leaves open is no longer so.

# Clients that had lost nothing counted as replaced guests

## How it showed

Independent tests of the clients and of the upgrade found migrations and restores refused, and hosts barred, where no disk had been taken from anybody.

## Causes and fixes

| Who counted | Cause | Fix |
| --- | --- | --- |
| A VM that ran through the upgrade from 0.1.0 | Its shortened key made way for its whole one. That noted a loss, revoked a standby, and barred a host whose gateway had yet to register. | The key is completed first. A gateway reports such a client only once it has registered. |
| A client that had once reconnected, and then closed | It only lapses, and the next writer revoked it like a replaced one. | Such a revocation has the new state `Closed`. The key is still refused. A name then holds nothing up, and a process no migration with `--from`. |
| A destination that had ended just before `--cancel` | The command overtook the gateway's report. | It waits for up to three seconds. |
| A guest of another disk | A renamed disk counted every revocation from before its renaming. | It counts only those at a host where its own loss is noted. |
| A name whose host was readmitted under 0.2.0 | That had only lifted the bar, which format 3 does not heed. | `WatchLosses` calls such names stopped. |

Entries from before `WatchLosses` replay as they did. So while the format is held at 2, the first case can still revoke a standby.

## Cost

A `--cancel` under a running destination without a token takes three seconds. A client that shares its name with another, or has a second connection that is idle, can pass for closed.

## Test

These failed without the fixes:

- *membership* `a_client_from_before_an_upgrade_that_reconnects_during_its_migration_displaces_nobody`, `a_readmission_from_before_format_3_still_counts_after_the_rise`
- *cluster* `a_client_that_has_closed_its_disk_after_a_reconnection_does_not_count_as_replaced`, `a_process_that_has_closed_its_disk_after_a_reconnection_does_not_keep_the_next_from_migrating`, `a_destination_that_has_ended_just_before_the_cancellation_does_not_count_as_replaced`, `a_renamed_disk_migrates_although_a_guest_has_lost_another_that_is_gone`

Only the finder's script, with 40 busy guests, checked the wait for the gateway's registration.
