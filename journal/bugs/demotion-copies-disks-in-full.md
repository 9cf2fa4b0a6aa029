# A demotion beside the service copied its disks in full

- **Found by** `a_running_guest_s_disks_follow_through_a_cut_link_and_take_over_at_one_moment_and_fail_back`, which failed once under load.
- **Cause.** A survey lists the disks before the store, so that it knows the acknowledgement of the oldest snapshot. But `demote` looks the disks up again after it has closed them, and after its snapshot. If the service had dropped the acknowledged point meanwhile, the command's old listing acknowledged no snapshot that was left. It took the next point for a first one.
- **Wrong guess.** That both had sent the same diff. Twice the diffs are still far below the test's limit.
- **Fix.** Before any full copy, the sender looks up the disks and then the store once more.
- **Cost.** One more listing for each point with a full copy.
- **Test.** `a_demotion_sends_only_changes_although_the_service_drops_their_bases_at_any_of_its_steps`.
