# An import made its disk while the founder was the only voter

## How it showed

By reading, during the attack on [another fix](node-that-skips-its-join-never-votes.md), and then in a test. Three nodes had joined, and the founder was cut off before it had made the other two voters. It still ordered the beginning of an import.

## Cause

A founder puts off new disks until there are more voters, so that no data depends on events that only its own drive has. It knew only `disk create` for such a command.
An import has had [a command of its own](failed-import-removes-another-disk.md) for a while, which was missed there and in the leader's bound on an entry's work.

## Fix

`Event::creates_a_disk` names both commands, and the leader and the proposer both ask it. A clone needs a disk that exists already. An import counts as the same work as a creation.

## Cost

An import in a cluster's first moment waits for the voters, as a creation does.

## Test

`no_import_begins_while_the_founder_is_the_only_voter`, which fails without the fix.

## Attack

By reading only, and nothing was found. The only other command that makes a disk is a clone. The two lists that still name a creation without an import are about voiding commands, where leaving it out is the safe side.

A trial began an import on a real founder while three zones had joined, one other node was dead and the third was paused. No disk was made while there was one voter. The import ended with the right data once the others ran, in both runs.
