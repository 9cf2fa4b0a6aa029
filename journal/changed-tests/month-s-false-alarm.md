# The month's false alarm raised no alarm

In "a false alarm" and "all at once", `paddock-bench month` dropped the packets between its victims and the voters, and waited until the victims were reported gone.
From ten nodes on, leases now come from [the grantors](../grantors.md), and only a majority of those reports a node gone. Most of them still heard the victims, which rightly kept their leases.
So `bench::a_small_month_loses_nothing_moves_nothing_needlessly_and_ends_on_one_history` gave up after ten minutes, with "gave up waiting until they are reported gone". It had seen no error and no wrong answer.

Both events now cut the victims off from the voters and the grantors. The victims, the seed, the load, the waits and the goals are the same.
The victims still run and the gateways still reach them, so a node that serves without a lease would still be found. The fault is wider than before, since the victims also lose their data links to the grantors.

Pausing the victims would have been simpler, but a paused node cannot give a stale answer. Waiting only for stand-ins would have left the departure and the rejoin untested.

## Still open: "the only way" has another way

That event stops two replicas of a slot, and times a read that should need the first of them back. A stand-in now takes the first one's seat, so the slot keeps its quorum.
In three runs the read was answered 0.01 s after the launch, too soon for a rejoin. The answer is still checked, but the goal "from its rejoin to the read" measures nothing. The event needs a slot that can get no stand-in.

## Review

An independent review, whose verdict is model-labelled, compared it with its former version. The two events are as strict as before, since their victims are again reported gone while the gateways reach them. Among twenty nodes or fewer, they now reach hardly any other node.
