# Three tests that were written and replaced while the large cluster was tuned

| Test | What became of it |
| --- | --- |
| `a_host_that_is_always_busy_still_starts_all_its_tasks_within_a_minute` | It is `a_host_that_is_always_busy_still_starts_all_its_levellings_within_a_minute`. Other tasks may now take twelve times as long on a busy host, which no test bounds. |
| `only_the_first_epoch_beside_two_slow_hosts_waits_for_them_more_than_once` | It is `later_epochs_beside_two_slow_hosts_wait_less_than_half_as_long_as_the_first` (3fb54715). It compares the two waits with each other, and no longer with the hosts' lag, which is weaker. Its mutant is still caught. |
| `a_long_read_is_cut_into_as_many_pieces_for_each_replica` | It went with the trial that it tested (affaec46), which 0ee94baa took back. |

## Review

By an independent reader, who ran nothing. No release had these tests, and the table is right that the first two now demand less.
The second also no longer demands that the first epoch is slow. `first > 2 * LAG` could be put back as it was, beside a bound such as `second < 3 * LAG`; neither was tried.
