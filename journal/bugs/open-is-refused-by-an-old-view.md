# An open was refused as barred after `readmit` had returned

## How it showed

In three of about 2,000 seeds of `no_answer_is_wrong_whatever_happens_while_a_replica_is_excluded_or_left_out`. It was first taken for a race in that story, which was given a wait.
In each, the gateway's view lacked the one entry that had readmitted it. In the one that was traced, voters had just lost power, and the gateway got entries only after each heartbeat.

## Cause

An open that would be refused waits 400 ms for an entry that may be on its way. But the gateway only waited for its one source to push it. If that voter is silent, it finds out from its next heartbeat, up to 625 ms later.
The same went for every other refusal, such as that of a disk which has just been created.

## Fix

After a quarter of that wait, the gateway asks the other voters for the next entry.

A first version asked at once, and so for most opens of a new disk. With those messages `a_resync_gets_on_beside_a_rebalance_although_one_page_takes_longer_than_two_leases` stored five pages, where it needs six.
That story was not changed, and why its result depends so much on the timing of its start was not found out.

## Cost

An open that is refused causes up to about twenty small requests to the voters. A gateway that hears no voter with the entry within 400 ms still refuses by what it knows.

## Test

*sim* `a_host_that_has_been_readmitted_opens_the_disk_at_once_although_a_voter_has_just_fallen_silent`, with a mutant. The random story has lost its wait again.

## Attack

By reading only, and nothing was found. An open asks once, and is still refused at the same time as before.

## Since then

A review of the known bugs listed the cost above, and a story confirmed it with entries that came half a lease late. A disk is now refused as barred, revoked, unfinished or full of keys only once a probe has come back through the log, as it is for another owner.
So each such refusal costs an event, and takes three leases without a quorum. Test: *sim* `a_gateway_that_hears_late_of_its_readmission_refuses_no_guest`.

The voters drop the probes of a host that may not use the disk, and a snapshot has none. So for those refusals, and for an unknown name, the worker orders a barrier and asks the core again until that has passed, for at most ten seconds.
Such a refusal now takes 0.8 s, and costs an event. *cluster* `a_gateway_that_hears_late_that_a_disk_was_attached_to_it_refuses_no_guest` fails without that. It replaces the story of that name, since the simulator has no such worker.
An independent test then found the same with a project's trust, which was new, and is now among those refusals.
