# A review of the tests that changed with vhost-user-blk's saves, Cinder's instances, `top` and the links' window

The reviewer wrote none of these changes, and judged them by reading.

| Commit | Test | Verdict |
| --- | --- | --- |
| 33cafaf8 | The two that ask `loses_a_stopped_device` | As strict from QEMU 8.2 on. Before that they show only three seconds without an answer, which says nothing of the gateway. |
| 33cafaf8 | `a_guest_has_all_that_it_has_read_although_its_keeper_and_its_gateway_are_killed` | Stricter: an expected failure became a check of the guest's memory. No test now shows the loss with `--without-systemd`, which stays a known issue. |
| 33cafaf8 | `a_guest_that_is_saved_while_its_gateway_restarts_is_restored` | Stricter: the guest must load, and read on. |
| 33cafaf8 | `a_paused_guest_is_migrated_although_its_gateway_has_restarted_and_answered_a_request` | Stricter: it must now succeed. Its expected failure lives on in `a_paused_guest_is_migrated_although_its_gateway_returns_during_the_copy`. |
| 84c7473f | The migrations and the repeated calls in `test_driver.py` | As strict about fences. They now make records as Cinder does, since a second host without one is refused on purpose. One had lost the only check of `target_nqn` in the driver's answer, which is back. |
| 84c7473f | The forgotten instance | Stricter: it is no longer an expected failure, and matches the refusal's words. |
| 485f85bc | `a_slow_drive_is_named_and_heads_top_and_only_its_own_zone_may_stop` | As strict. `--sort operations` asks for the order that it always checked. |
| 1bbc3e4c | The scheduler's unit tests | As strict. No limit or load changed, and the harness reports what the gateway does. |
