# Changed tests: the audit's hostile gateway

It had not failed for this. A review noticed that it had become empty in part.

| Test | Why it was wrong | What is stricter now |
| --- | --- | --- |
| *audit* `hostile_gateway` | Its control messages had version 1, so nodes had refused them unread ever since that version was raised. | They have the present version. The review's copy with that change passed twice, with over 4,000 messages answered instead of 477. |

Checked by a review that had no part in the change, by reading and on real processes at b65583a3. The replacement is at least as strict: no assertion or limit changed, 4 is the present version,
and it admits every message that version 1 did. It passed with seed 9799.

But the row overstates the fault. Nodes still accept a request without a provenance in version 1, so only the other messages were refused. Nor do the counts show a gain, since they vary widely.
A copy that attacks only the control lane got 492, 4,987 and 6,700 answers in version 1, and 27, 136 and 4,489 in version 4. The run with 27 failed the scenario's demand for over 100.
That demand counts both lanes together, so the test would still not notice if one of them fell silent.

The lanes are now counted apart. That demand stays, and before the revocation each lane must also have answered ten messages, for which it gets up to a minute more.

A review that had no part in that found it stricter, and it passed two runs. The attacker has since been kept at the nodes' version.
