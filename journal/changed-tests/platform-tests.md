# Platform tests that were wrong

- `a_project_s_unmapping_does_not_wait_for_a_stalled_device_from_outside_the_project` waits until two or more requests are in flight. Its pattern missed ten, so it once waited for 13 minutes. It now takes any such number.
- Tempest failed in two of two runs, on Cinder's own "database is locked". The services now have MySQL in place of SQLite. The tests are the same.
