# A standby's data reached gateways and projects that had no right to it

Outside testing found two forms. A project that reused the name of another's removed disk got the old copy's snapshots, since the runner overwrote and relabelled that copy. And a standby was closed only after all of its group's diffs, so a secret lay in an open disk meanwhile.

A standby of another project now counts as another disk of that name, and the group waits. So does a closed one with snapshots of its own, if a full copy would open it. A standby is closed before it gets any data, and opened only afterwards.
The standby does not know its source's id, so the group also waits if an operator gives the same disk to another project. The refusal names the command that ends the wait.

Tests: `an_old_copy_s_snapshots_do_not_go_to_whoever_uses_its_name_next`, `a_standby_is_closed_before_it_gets_a_closed_disk_s_data`.
