# Changed tests: four mutants of levellings that survived

These stories still passed, but no longer staged their cases. No assertion or limit has changed. Each story was seen to fail with its mutant's edits, and to pass without them.

| Mutant | Story | Why it survived | What changed |
| --- | --- | --- | --- |
| `levelling_outlasts_its_holders` | `a_report_does_not_count_once_its_drive_has_gone_back` | The absence [got a stand-in](../unplanned-stand-ins.md), and the story looks for a vacant seat. | The cluster is `without_spares`. |
| `levelling_is_never_called_off` | `guests_go_on_if_a_holder_leaves_during_a_levelling_and_the_absent_one_returns` | With a drive to spare, the write did not stall. | The cluster is `without_spares`. |
| `vacant_seat_is_awaited` | `no_wait_when_a_second_node_loses_power_during_a_reboot` | The gateway lived, and could vouch for the drive. | It is played as before, and again with that gateway killed. |
| `report_waits_for_repairs` | `the_repairs_after_a_gateway_s_crash_do_not_keep_a_levelling_from_being_reported` | The levelling opens 50 ms after the goodbye, and the repairs had ended by then. The count of urgent moves also guards the same rule. | The gateway crashes once the levelling has opened. The mutant removes both guards. |

## Review

By an independent reader, who ran nothing. No assertion has changed. The two stories that now run `without_spares` no longer play their faults beside a stand-in, which is the default; the random runs do.
`report_waits_for_repairs` now removes both guards, so no story shows that either is needed by itself.
