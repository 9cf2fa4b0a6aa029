# What did the checks show after the first cures of format 5?

All ran on a busy machine, in the `trial` profile, so their stalls are no benchmarks.

## Testers

Three testers looked for new bugs in 0.4.0, and found 16. Five more attacked the cures, and found 22. The mirrors' model found one more loss. Each find is cured or is a known issue.
The cures for a large group's backups, and all those after 23569140, have had no such attack.

## The recorded check

It needed a port for the new refusals: marked disks, imports without headers, and an unseen writer's second connection. Someone who had written none of those cures made that port.

| Run | Commit | Requests | Held | Did not hold |
| --- | --- | --- | --- | --- |
| Every scenario once | 23569140 | 1.7 million | 80 of 90 | Nine stage known issues, and fail on 0.4.0 too. In one, the script took a refusal for a list; three more seeds of it held. |
| Every kill as a loss of power | 7674ec11 | 0.8 million | 24 of 25 | `accept-loss` cut guests off, which is a known issue. No read was wrong. |

`xtask upgrade-from` rolled a loaded cluster from 0.4.0 to 23569140 with no error.

## A chance failure that is not explained

`a_running_guest_s_disks_follow_through_a_cut_link_and_take_over_at_one_moment_and_fail_back` failed once, at a load of about 90 on 32 cores: the way back had read 100 blocks or more. It then passed 26 times, beside the same load. Sixteen of those runs counted 36 or 48 blocks, where the guest's writes account for 24, so the service and the command seem to send some diffs twice.
Whether the failing run made a full copy or more such repeats is not known. The test's limit is unchanged, and its message now has the count.
