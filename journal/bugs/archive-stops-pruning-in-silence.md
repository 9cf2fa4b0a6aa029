# An archive stopped all pruning in silence

Outside testing of 0.4.0 found this. Once a bucket's rule had archived older data, no chain was deleted, and each retry downloaded the newest chain.

**Cause.** The runner read the newest points back first, and status looked only at the newest point.

**Fix.** The oldest is read first, so the refusal comes before the downloads. `backup status` names a disk whose closed chain outlasts a further point. The chains still stay, since nothing may be deleted for the sake of points that cannot be read. `paddock status` does not show it.

**Test.** `status_names_a_disk_whose_old_chains_stay_because_the_newer_ones_are_archived`.
