# Tests that open a marked disk, and an import under its own name

A disk that may have lost data now [refuses new clients](../binding-marks.md).

- The simulator's operator acknowledges a disk's loss when it starts a new client on that disk. It does not for a copy or a reconnection. A story that checks the mark does so before that start, or calls `leave_losses_unacknowledged`.
- The tests with real processes, and the audit, run `disk acknowledge-loss` before they open such a disk. One reads the disk by a raw export, since it checks the mark later.
- The fuzzer of the state lets a gateway's report that marks a disk also change the two fields that go with the mark.

`an_import_of_ceph_s_snapshots_that_is_killed_leaves_nothing_under_the_disk_s_name` demanded that a disk with a temporary name stays. It is now `an_import_of_ceph_s_snapshots_is_unfinished_between_them_and_leaves_nothing_if_it_is_killed`, which demands that no disk stays.

Tests that import a file without a partition table now give `--raw`, and the shared image of `images.rs` has got a partition table. Tests that apply Ceph's diffs from `monday` give `--force`. `a_diff_of_ceph_that_may_be_another_image_s_is_refused` no longer needs a second disk to get its refusal.

`the_api_s_description_has_the_body_of_every_request_that_takes_one` lists the requests that take no body. It now has the one by which a copy marks its disk.

The fuzz target `replica` opened the attacker's snapshots at its end, which a mark that the attacker had raised now refused (seed 66). It acknowledges the marks of the attacker's two disks first. A mark on the victim's disk still fails it.

An independent review found these as strict as before, with two gaps. The audit's operator acknowledged any mark, and now does so only after a forced quorum or an accepted loss. The seeded runs cannot see a false mark, which they never could.
