# Going on with two whole copies after a blackout

Some hosts never return from a real blackout. The other two drives of their slots cannot prove that they have every write, so reads wait for the operator.
The operator had to name each host with `accept-loss --node`. That removed the hosts. And naming two at once also gave up the slots that they shared, which cut guests off.

## Options

| | For | Against |
| --- | --- | --- |
| Status prints `accept-loss --node A --node B`, with a switch that skips the shared slots | It needs no new plan. | It removes hosts that may only be late, and begins to move all their data. It cannot name one dead drive of a running host. The line grows with the cluster. |
| `accept-loss --whole-copies`, which names nobody (chosen) | One fixed line. It changes only the slots that it frees, and the absent hosts keep their grace. | It is a second plan beside `plan_loss`. |

A slot is changed just as by any acceptance with two holders. The rule never needed the third drive to be `Out`, only to be absent.

A copy that lists a damaged block is not whole, since the third drive may have that block's last data. Nor is one that has not been verified since a forced quorum. A stand-in's copy never is.
The fingerprint covers the rejoins of all three drives, so a late command cannot vouch for a second blackout.

## The setting

`recovery whole-copies accept` has the leader give the same command, so it shows in the audit log. It is off by default, because it weakens a promise:
one drive that loses a synced write, together with one host that stays away, then gives older data with no error and no human decision.

The leader waits until every drive in the plan is `Out`. A drive that is back without its data never goes out, so the leader times its grace by itself, and a new leader begins that anew.

The simulator's operator gives the command at random moments among the faults.

## Its own delay

The grace period says when moving a host's data is cheaper than waiting, and is ten minutes. That is too long to leave guests stalled, so `--after` sets a delay for this policy alone.
It could count from the leader's start, or from each slot's first stall. It counts from the last departure or rejoin among the drives of the waiting slots. So it acts only once hosts have stopped coming back, and a second blackout begins it anew.
A host that flaps could put that off for ever, so the end of the grace period still acts too. Plain `accept` keeps its meaning, and `init --whole-copies accept` takes 30 s.
