# A project could lift an operator's limits, and store far more than its quota

## How it showed

Both were stated limits, which a review of the known bugs reopened. `disk limit --none` worked with a project's credential. A disk of the quota's size could have 256 full snapshots, go to the trash, and be followed by the next.

## Cause

The state did not know who had set a limit or taken a snapshot, and the quota counted only disks that were not removed.

## Fix

The state keeps an operator's limits as a ceiling, and lowers the project's to it. Refusing would fail every attachment of a Cinder volume whose type allows more than the ceiling.

A project's own commands are held to its [footprint](../../docs/access.md#projects-and-quotas).

| Other cure | Why not |
| --- | --- |
| Count every snapshot. This was written first. | An operator's seven nightly snapshots would take seven eighths of the quota. |
| Hold operators to the footprint too. | One full project would fail a batch of snapshots for all. |
| Count used bytes. | They are not in the state, and change after the check. |

An independent test of this fix found that `--keep` then stopped for good at a full quota. It now removes the oldest snapshots first, if a dry run shows that the new ones will fit.
The test is *cluster* `a_nightly_job_makes_room_in_a_full_quota_but_removes_nothing_in_vain`.

Another test found two faults in that. A late repeat of the request got the remembered `over_quota`, and made room again for a snapshot that it would not take, which removed a night that was to stay. It now makes room only once. The first cure recorded no outcome if there was no room, so a third test had a refused night take effect later.
And one disk whose oldest night was being read cost every disk its night. Such a disk is now refused by itself.
The tests are `a_late_repeat_of_a_night_makes_no_room_in_the_quota_again` and `a_reader_of_an_old_night_costs_only_its_own_disk_the_new_one_in_a_full_quota`.

The same review shed a ceiling by cloning the disk, removing it, and giving the clone its name. We gave a project's clone its origin's ceiling, through the event `ProjectCreation`, and that was a mistake.
It broke the promise that a clone inherits no limits, as a review of the promises found. It also guarded nothing, since the project can copy its data to a blank disk. A ceiling binds one disk.
`PrivateCreation` has replaced that event, which stays so that stored logs replay.

## Cost

A project with a quota needs room for its snapshots and its trash, however little was written. Each of its commands visits all its disks, which was not timed.
Limits and snapshots from before format 3 have no known author: such a limit is no ceiling, and such a snapshot does not count.

## Test

*cluster* `a_project_can_lower_the_limits_that_an_operator_set_and_cannot_lift_them`, `a_project_s_clone_is_private_and_inherits_no_limits` and `no_way_of_adding_bytes_passes_a_quota`; *membership* `a_project_s_snapshots_and_trash_count_against_its_quota_until_they_are_gone`.
