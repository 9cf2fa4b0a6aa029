# The audit judged each stall by the last round's replicas

`two_of_three_beside_a_stand_in` failed at 7a540b45, with seed 1050004653: writes were "acknowledged with two replicas absent".

The scenario reserves a node and locates every object in each of three rounds, but the record was judged at the end, by the last round's locations.
The writes were from the first round, in which n4 was reserved, and n1 and n5 were paused. In the last round n2 was reserved, so n1 could hold seats that it had not held in the first.
The first round's locations were not kept, so those writes could not be judged again.

Each stall now keeps the locations of its own round. Faults, timing and load are unchanged.

An independent review (model-labelled) finds it as strict. Each round locates into a new table, so no later round can change an earlier one's, and each stall must still have a write that should wait.
The old form could also have missed a wrong acknowledgement in the first two rounds. The scenario passed with the seed that had failed, in one run of 58,740 requests.
