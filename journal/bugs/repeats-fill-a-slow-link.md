# While epochs follow each other, a gateway's repeats fill its slow link

## How it showed

Seeded runs with a steady load found it. Eight writes took 400 ms to reach three replicas over one link, and the gateway's interval of resends was 50 ms. Snapshots made an epoch about every second.
The queue grew to several seconds, every request arrived stale, and no write ended for 20 s. With the real interval, of 500 ms, the link would have to be ten times as slow for its load.

## Cause

A request is not repeated while its replica has lately given a slow answer, but that lasted for one interval. On a shared link each replica is silent for longer, while the others' requests pass.
Each epoch also begins the back-off anew, so the repeats outgrow the link.

## What was tried

A slow refusal for being stale now holds repeats back for as long as it took. In the story, 34 writes then end in half a minute where none did, of the 300 that the link could carry.
That is in the code, but the bug is open: 1 of 100 fresh seeds with `--aim steady-load` still starves. Not tried: repeating a request only once a later one was answered, as a resync does.

## Cost

A request that is lost just after a slow refusal of that kind is repeated up to 10 s later.

## Test

`repeats_do_not_stop_all_writes_on_a_slow_link_while_epochs_follow_each_other`. For the rest, `repeats_leave_most_of_a_slow_link_to_the_guest_while_epochs_follow_each_other` is expected to fail.
