# Tests that changed with the readmission of programs

Each pinned [a way for a replaced VM to get back in](../bugs/readmission-lets-a-replaced-guest-in.md).

| Test | Before | Now |
| --- | --- | --- |
| `a_program_that_outlives_its_guest_*` | A plain `readmit` lets the program in. | It stays out until `--force`. |
| `a_replaced_guest_behind_a_tunnel_that_is_not_recognised_*` | It gets in unless it has a name. | It stays out either way. |
| `readers_that_were_killed_*` | The old names were tried before the command that makes room. | They are tried after it. |
| `a_host_with_64_revoked_names_*` | Only `--force` makes room. | A plain `readmit` does, and the old names stay out. |
| `only_a_forced_readmission_*` | The refusal advised `readmit`, and then `--force`. | It advises `--force` at once. |
| The audit's `stale_guests.py` and `layers.py` | Their own process got back in by a plain `readmit`. | They add `--force`, which has the same effect on it. |

`--force` now keeps names out, so the last step of `a_replaced_guest_stays_out_although_its_proxy_was_restarted` expects a refusal.
`a_disk_is_not_migrated_while_a_guest_that_has_lost_it_may_run` let a readmission allow the migration beside the running old guest, and now expects a refusal there. Its dead host has a test of its own.
