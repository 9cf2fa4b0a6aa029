# Lost changes end every attachment

## The problem

A forced quorum can give up a take-over or a renaming. The replaced VM's token then counts again, or a name leads to another disk. Hosts kept notes of what each client had opened, which failed whenever a host lost them, or the client came through another host.
`a_guest_whose_replacement_was_given_up_does_not_get_its_disk_back` shows the first case, which no note covered.

## When to end them

| Option | Why not |
| --- | --- |
| At every forced quorum | A cluster of three needs one after an ordinary blackout with a dead node, and would restart every VM for nothing. |
| When a drive is set aside | A drive that returns a month late would stop every VM, with no operator. |
| When a host shows another history | A rehearsal's copy or a hostile gateway can cause that. |
| **When the operator confirms a loss, once for each loss** | Chosen: at a `force-quorum` that says "not safe", or else at the `accept-loss` of drives that were set aside. |

## How the log learns that the force was not safe

| Option | Why not |
| --- | --- |
| The command sends an event once there is a quorum | Guests reconnect first, and the command can be interrupted. |
| A forced voter proposes it when it leads | It may restart, or lose the election to a voter that the command never reached. |
| A flag in the voters' logs and messages | It needs a new encoding in format 3, which a cluster may still have. |
| **The term says so** | Chosen. Raft already makes a term durable before a vote, and passes it to every voter. |

Only the chosen options were built. Release 0.3.0 begins an era in the lower half of its terms, so its logs replay as before.
In format 3 the first entry does nothing new, since a node of 0.3.0 may still apply it. The leader's first event raises the format, and that ends the attachments.

The first layout gave each cause a sixteenth of the era, as a power of two. `two_forced_histories_do_not_pass_for_one_although_their_sessions_differ_in_only_one_of_forty_bits` failed, since three bits of the session no longer counted.
Each now has three sixteenths. So two forced histories are 2.7 times as likely as before to begin within a few terms of each other, which is still about one in 10^11, and an eighth of the era is left for elections, or two million cold starts.

A voter that was forced takes its log for a whole one. So if the voters lost power before the era began, the second `force-quorum` looked safe. A forced voter now keeps the cause of any era that has not begun.

## What remains

- A force that the command cannot call unsafe, because old drives look whole, ends nothing until those changes show and are accepted. Until then a token whose end was lost counts again. Names are therefore doubted after every forced quorum, since one could lead to another disk.
  No design can tell. Let A and B commit a token's end, which C lacks. A dies, and B's drive goes back to before it. In a second run the token never ends, and A dies in a blackout. B and C then have the same bytes in both runs, unless some other running host has seen the end, in which case the command does say "not safe".
  So the token either counts in both runs, or ends in both. The second choice is the first row above: it takes every disk from its writer after a fault that the promises cover, to limit the harm of one that they do not.
- A revoked node that can still mislead a voter can choose a term that ends every attachment. It could already begin an era.
