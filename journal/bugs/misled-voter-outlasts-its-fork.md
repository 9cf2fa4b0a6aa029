# A misled voter outlasted its fork

**Found** when suspicions put two more entries into the log of `a_voter_whose_false_entries_hide_or_put_off_a_revocation_is_stopped_and_misleads_nobody`. The voter that had taken false entries from a revoked node then ran on.

A process stops for a fork only if it has no quorum. The voter still counted as having one when it first met the others again. The true log then grew past its own, and only the side that is ahead can compare revocations.
So it accepted the leader's heartbeats, which kept its quorum alive, although each of its answers was met with `Forked`. Any two entries would have done that. The test's cluster had been idle.

**The cure.** For three seconds after a node has shown another history, a process takes nothing from it that it cannot compare. The voter loses its leader, and stops at the next `Forked`.
Answering those messages with `Forked` too was rejected, since that could stop a node that has just been wiped.
