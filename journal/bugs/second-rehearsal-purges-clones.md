# A second rehearsal purged the first one's clones

Outside testing found it. If the group had gained a disk, or one clone had been renamed, `rehearse` took the other clones for what a killed command had left, and purged them with their snapshots.

It now deletes only clones that the same attempt has just made, and otherwise refuses. So after a killed `rehearse`, the operator may have to run `--end`. A disk of another project no longer passes for a clone, and a clone is never mirrored itself.

Test: `a_second_rehearsal_deletes_no_clone_of_the_first`.
