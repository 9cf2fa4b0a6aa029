# A restore took the old site's points

Outside testing of 0.4.0 found this. After a mirror's move, a restore at the former site gave the last night before the move, although the store had the other site's newer ones.

**Cause.** The own cluster's points were always preferred.

**Fix.** The command asks for `--cluster` if another cluster has a newer point of the name or group. That also meets unrelated clusters with like names. A mirror's mark could not narrow it, since the mark goes when the mirror is given up.

**Test.** `another_cluster_s_newer_points_are_not_passed_over`.
