# A node's note was believed, whoever had written it

## How it showed

In the first form of the notes, a local user could put back a stale note, forge one, or have the node write through a link. A full tmpfs stopped the node.
A process with another environment or user left the last note to go stale.
Found by an attack on the first draft of the rejoin rule.

## Cause

The notes lay in a folder that anybody could write, which each process chose anew.

## Fix

[One private folder](../voter-recovery.md#the-notes), which the configuration names, and which is checked and locked at each start.

## Cost

`node.toml` has the key `notes`. A configuration without it makes every crash count as a loss of power.

## Test

`notes_that_others_could_have_written_are_neither_believed_nor_left_to_go_stale`, `a_note_counts_only_for_its_store_or_its_credential`, and the other tests in `runtime/daemon/src/notes/tests.rs`.

## Attack

Changing `notes` in the configuration and back [left a stale note](notes-go-stale-when-their-folder-is-changed.md). Reading the checks of the folder showed nothing else.
