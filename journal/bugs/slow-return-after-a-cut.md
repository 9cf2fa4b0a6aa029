# Guests waited on after a cut from the grantors had healed

Outside testing found it, by cutting four nodes of four zones off from the voters and grantors for 9 s. Guests went on only 0.4 to 0.7 s after the healing, and later in a large cluster.

**Cause.** The nodes noticed the healing only with their next heartbeat's dial, and their other links were in TCP's back-off. The leader then gave their arrivals the gaps of a large cluster, and held all but the first back for a rehearsal.

**Fix.** Such a node knocks at the grantors' hosts, and its arrival waits for neither. [The design's entry](../false-alarms.md) has each step, the figures and the wrong guesses.

**Cost.** A node that most grantors leave unanswered sends 50 SYNs a second. A late arrival spoils a rehearsal.

**Tests.** `a_guest_goes_on_as_soon_as_a_cut_from_all_other_nodes_has_healed` and `a_stalled_slot_s_replicas_join_the_epoch_that_was_announced_for_an_earlier_arrival`, each with a mutant that takes its fix out. No test shows the shorter gap by itself.
