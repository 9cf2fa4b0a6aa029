# Two slow hosts followed the log by chance

`later_epochs_beside_two_slow_hosts_wait_less_than_half_as_long_as_the_first` resumed its hosts for 100 µs in each 1.5 s. Whether they read their messages in that time depended on the simulator's draws.
[A new timer](../false-alarms.md), which does nothing in that story, shifted the draws. One host then needed three such turns for one barrier, and the story failed with 7.6 and 4.5 s.

Each host now runs until it has the entries that were committed when it was resumed, and no longer. The story keeps its assertion, and also demands that the second epoch waits for the hosts only once.
