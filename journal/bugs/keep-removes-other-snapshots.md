# `--keep` removed snapshots of another origin

## How it showed

An independent test ran `disk snapshot --all snapshot-2027-03-08 --keep 7` beside a snapshot named `snapshot-3f2b8c1e-…`, as Kubernetes and Cinder name theirs. That was removed for good, and nothing said so. `k8s-night-2027-01-01` likewise removed `k8s-golden`.

## Cause

A series was all names that agree up to their first digit.

## Fix

A series is the names that differ only in their numbers. A stored log must replay as before, so the old rule stays in the state for old events. The API server no longer asks for it, and orders a `RemoveSnapshot` for each snapshot instead.
The command rule already refuses that if the snapshot has got a reader or was taken anew meanwhile, and the audit log then names every removal.

A new command with the new rule would have needed one event for 256 disks. But a cluster could not use it before its format has risen, and would need this way too.

## During an upgrade

An independent test of the upgrade lost `n2-golden` to `disk snapshot e n3 --keep 1`, since a node of 0.2.0 had answered the new command. Before format 3, the command now looks for such a snapshot first.
It takes that disk's new snapshot without `keep`, and says so. That disk so keeps all its snapshots until the format rises, and each such command asks for the status. The old command and other callers of the API still meet the old rule at an old node.
`before_format_3_no_node_is_asked_to_prune_a_disk_whose_other_snapshot_begins_like_the_series` fails without this.

## Cost

Each removal is a command. A nightly job of 40,000 disks so adds 40,000 of the 250,000 records that the audit log keeps.
The first version removed 256 for each request, and a review found that a large backlog then crawled. It is now 2,048.
Names with a word that changes, such as `night-2027-Mar-14`, need `--prefix`.

## Test

`a_nightly_job_spares_the_snapshots_whose_names_only_begin_like_its_own`
