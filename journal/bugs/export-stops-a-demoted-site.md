# After an export of a demoted disk, its site did not follow

The cluster makes a demoted disk a standby only if a snapshot was taken after its last client had left. An export is such a client, since a copy's connection may write. So the mirror lagged until the operator took a snapshot.

Letting the cluster trust a copy to be a reader would have weakened the rule that keeps divergent data. The runner now takes the snapshot itself, compares it with the point that stays, and removes it again if they are the same. If it is killed in between, a needless snapshot `diverged.TERM.TIME` stays.

Test: `a_site_follows_although_its_demoted_disks_were_opened_and_keeps_only_what_was_written`.
