# Format 5: what waits for the rise?

## The problem

Release 0.5.0 only cures bugs. But many cures add a rule to `apply`, a field or an event, and a log of 0.4.0 must replay to the same state.
So those cures wait for a format, and 0.4.0 must refuse a log that has risen, since it would take the new events for damage.

## The decision

Format 5 keeps [format 4's encoding](format-4.md), with numbered fields and named features. Its event log has version 12. It may change until 0.5.0 is released.

A feature is declared with the code that asks for it, so none exists unused. Two changes can then collide in only three ways:

| Collision | Rule |
| --- | --- |
| Both append to one enum or struct. | The later change goes last. No release has stored either yet. |
| Both convert the state at the rise. | Each has its own line in `convert_to_format_5`. |
| Both change one rule. | The table below gives each subject one feature. |

A refusal that is made before a command is proposed changes no replay, so it needs no feature, and protects a cluster during the roll too. Such a refusal is preferred where it is sound.

## The subjects

| Subject | Part of the state |
| --- | --- |
| A store is given up only on its own word that it is empty; a drive's life | topology |
| A drive that a gateway has seen reverted has no proof | topology |
| Ids of forced quorums and changed addresses | topology |
| Epochs wait for the grantors' pledges | none; only messages |
| A client ends only on evidence; tokens of saved guests; unseen writers | access |
| Marked disks refuse new clients; recoveries that wait | catalogue, access |
| A mirror's group as a record | catalogue |
| A credential's limit; replaced hosts; private disks | access |
| Excerpts in pieces; the bound on hidden layers | membership, catalogue |

## A trap: the digest of a state of format 4

Each revocation of a node records a digest of the whole state, and that digest had every added field, set or not. So the first field of format 5 would have changed the digests that a log of 0.4.0 records when it is replayed. During a roll, the two releases would have taken each other's states for false ones.
Nothing tested that, since the only stored histories were of format 3.

| Option | Verdict |
| --- | --- |
| A second attribute for the fields of format 5 | Whoever copies the usual attribute gets it wrong. |
| Leave every unset field out of the digest, from format 5 on | Two neighbouring fields could then swap a value unnoticed, and format 4's fields need their own rule all the same. |
| Mark the fields that format 4 has | Chosen. That set is closed, so new code needs to know nothing. |

`simulated_runs_lead_to_the_states_that_0_4_0_derived_and_those_rise_to_the_newest_format` replays 36 simulated runs of format 4, and compares a hash of the state after every entry. It fails for a field that enters the digest, which was tried, and for a rule that does not wait for its feature.
It has 448 of the 542 combinations of event, outcome and format that 389 runs showed. The simulator gives no command about mirrors, join tokens or conversions, so those have no such check.
The first choice of runs had some that one aim of the simulator had founded in format 5. Trying a new field showed that, since the test failed with the cure too.
