# With a quota, each command of a project visited all its disks

**Found by** outside testing.

**How it showed.** A project had 100,000 disks and a quota that it was far below. Of 600 new tokens, 471 failed with 503, and an operator waited for 8 s.

**Cause.** Each command of the project added up its footprint anew, on every node's control thread. A pool's quota did the same to operators' commands.

**Fix.** The table of disks keeps [each project's totals in each pool](../cost-of-events.md#a-projects-totals).

**Cost.** An entry in a tree for each disk of a project, and a new count of a disk's layers after each event that changes it.

**Tests.** `a_label_costs_a_project_with_a_quota_no_more_for_its_other_disks`, which expected this failure, and `no_event_visits_the_disks_hosts_and_keys_that_it_does_not_name_unless_it_pays_for_them`.
