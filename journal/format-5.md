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
| Ids of forced quorums and changed addresses | topology |
| A client ends only on evidence; tokens of saved guests; unseen writers | access |
| Marked disks refuse new clients; recoveries that wait | catalogue, access |
| A mirror's group as a record | catalogue |
| A credential's limit; replaced hosts; private disks | access |
| Excerpts in pieces; the bound on hidden layers | membership, catalogue |
