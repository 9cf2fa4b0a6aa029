# Two audit scenarios that changed after their first failure

- **`waves_in_a_mix_*`** let one host lose power while another lost its data, followed the runbook, and required that no guest was cut off. The design does not promise that.
  A round with a bad drive now has no other loss of power, and must heal with no operator. The combination is kept as the expected failure `one_dead_drive_beside_a_stand_in_that_has_lost_power_cuts_no_guest_off`.
- **`drive_changes_*`** used `dev fail-drive`, which goes by the configured path, and so failed the wrong drive after a swap of bays. It now sets the fault at the path that `drive list` shows.
